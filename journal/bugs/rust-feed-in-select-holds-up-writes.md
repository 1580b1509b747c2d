# A Rust feed in a `select!` held up writes

**Status: fixed.**

**How it showed.** Found by an independent test of the clients and connectors. With 500 events a second on another branch, and a quiet feed of 255 shards, the client's writes took up to 3.7 s (`testing/defects/tools/rust_feed_in_select_holds_up_writes.py`).

**Cause.** Each call sent an `XREAD BLOCK`, and a dropped one stayed at the follower. With enough of those, the follower stopped reading the connection, which also carries the writes.

**Fix.** A feed has at most one request, which a dropped call leaves to the next. It runs as a task. A future that was merely kept would not be polled between calls, so its timeout would blame a healthy follower.

**Tests.** `calls_of_a_feed_that_are_dropped_share_one_request`, which fails without the fix.

**Cost.** A task, and a copy of the positions, for each page. That was not timed.
