# A parsed HTTP body takes fifteen times what the budget counted

**How it showed.** Seventeen reads of the feed, each naming 560,000 shards, took a follower to 1.7 GB (`http_feed_request_exhausts_memory`).

**Cause.** Each JSON value takes tens of bytes once parsed, and the parsed body, the command and its encoding were all kept until the answer came.

**Fix.** A scan before parsing refuses more than 20,000 values, on every route. A block's patches stay unparsed. Only the encoded command is kept while it is
sent.

**Test.** `http_memory::a_body_that_would_be_far_larger_once_parsed_or_quoted_gets_a_short_refusal`.

**Cost.** One more pass over each body.

**Review.** The script held again, and the unit test fails once the limit on values is raised.

**Further review.** A reviewer put strings and numbers of 7 MB in thirteen places of the bodies of four routes, around fields named `data`. The follower went no higher than 95 MiB.
