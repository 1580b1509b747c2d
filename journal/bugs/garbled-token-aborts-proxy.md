# One command with a garbled token aborted the proxy

**Status: fixed.**

**How it showed.** Found by an independent test of the clients. `READ COUNT 1 upto TIMEOUT 500 SESSION timeout UPTO 1`, from a reader, ended the process (`testing/defects/tools/garbled_token_aborts_proxy.py`).

**Cause.** The proxy gives each attempt its own `TIMEOUT` and `UPTO`, and searched the words for the client's. It took the token for the first, cut `UPTO` out with it, and then took the link type for the second.

**Fix.** The parser records which words are options, and which belong to those two. Both searches are gone, and so is the plan's own count of its options.

**What else was tried.** Our first test of the real proxy passed without the fix: it had the token, but not the link type called `upto`.

**Tests.** `a_type_or_a_token_is_not_taken_for_the_option_that_it_looks_like`, and `proxy::reads::a_token_that_looks_like_an_option_gets_the_followers_error`, which fails on 1d5d46e6.

**Cost.** Two small fields in a parsed read, and an addition for each option.
