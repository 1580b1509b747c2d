# Strangers get logged-in clients disconnected

**How it showed.** 400 connections that pipelined wrong passwords made a follower close real clients (`strangers_get_clients_disconnected`).

**Cause.** Their waiting input filled `--client-memory`, and the budget closed the largest connection, which was a real client's.

**Fix.** Those who have not logged in are read in pieces of 16 KiB, share a quarter of the budget, and are closed first when the whole budget is exceeded.

**Test.** `security::strangers::strangers_that_hold_much_are_closed_long_before_a_port_is_full_and_before_any_client`.

**Cost.** None for a client that has logged in.

**Review.** The script held again, and 500 honest clients that connected at once all logged in.

**Further review.** Beside 6,500 strangers with unfinished handshakes, or huge and pipelined logins, a client kept its connection, and new logins and probes succeeded.
