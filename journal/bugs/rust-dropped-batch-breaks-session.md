# A dropped batch left a Rust session unusable

**Status: fixed.**

**How it showed.** Found by an independent test of the clients and connectors. After `tokio::time::timeout` around a batch, the token had 53,999 characters, and every later call was `Invalid` (`testing/defects/tools/rust_dropped_batch_breaks_session.py`).

**Cause.** The batch stored its writes' joined tokens in the session before it awaited their merge.

**Fix.** The session changes only once the merge has ended, as in Python. A dropped batch has reported no write, so the session need not cover any.

**Tests.** `a_batch_that_is_dropped_while_its_tokens_are_merged_leaves_the_session_as_it_was`, which fails without the fix.

**Cost.** None.
