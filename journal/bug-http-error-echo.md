# An HTTP error quotes the whole request, outside any budget

**How it showed.** 48 requests of 7 MiB took a follower to 2.5 GB (`http_error_echo_exhausts_memory`).

**Cause.** serde quotes a string of the wrong kind with escapes, and the response was charged to no budget.

**Fix.** Every error's message is cut to 1,024 characters. So that the long message is not even built, a scan before parsing refuses a string of over 1 KiB
anywhere but in `data`, `data_base64` or a patch.

**Test.** `http_memory::a_body_that_would_be_far_larger_once_parsed_or_quoted_gets_a_short_refusal`.

**Cost.** One more pass over each body.

**Review.** The script held again, but the limit on strings could be passed: in `{"items":[["range","1","data","..."]]}` the value `data` was taken for a field's name. One request of 7 MiB then took a follower from 50 to 215 MiB for a moment, outside every budget. A comma now ends a name, and the same request takes it to 78 MiB. `a_string_that_follows_the_value_data_is_not_data` fails without that.

**A bug of the first fix.** A string that was too long got the status 400, although the OpenAPI document allows any string as a position in the feed. The test of that document found it in one random run of twelve. Such a string now gets 422, as any other invalid position does.
