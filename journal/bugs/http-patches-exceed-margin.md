# A flood of large `PATCH` requests took a follower beyond its margin

**It is fixed.**

**Found by** an independent test of the clients and connectors.

**How it showed.** 1,800 connections sent patches of 2 MB, and the follower reached 610 to 650 MiB where 576 are allowed.

**Cause.** The budget counts a body once. This route borrowed the body to build its command, and so kept it until the follower had answered. Every other route gives its body away.

**Fix.** So does this one.

**Test.** `http_patches_exceed_followers_memory.py`, in `make defects`. It is too heavy for `make test`.

**Cost.** None.
