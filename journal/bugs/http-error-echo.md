# An HTTP error quotes the whole request, outside any budget

**How it showed.** 48 requests of 7 MiB took a follower to 2.5 GB (`http_error_echo_exhausts_memory`).

**Cause.** serde quotes a string of the wrong kind with escapes, and the response was charged to no budget.

**Fix.** Every error's message is cut to 1,024 characters. So that the long message is not even built, a scan before parsing refuses a string of over 1 KiB
anywhere but in `data`, `data_base64` or a patch.

**Test.** `http_memory::a_body_that_would_be_far_larger_once_parsed_or_quoted_gets_a_short_refusal`.

**Cost.** One more pass over each body.

**Review.** The script held again, but the limit on strings could be passed.

**Found later.**

- [An HTTP request passed the limit on strings with the value `data`](http-value-taken-for-field.md)
- [A position in the feed that was too long got the wrong HTTP status](http-long-position-gets-400.md)
