# A reader's connections make a healthy node fail its liveness probe

**How it showed.** Once logged-in connections filled the HTTP port, `/health` was closed at once (`readers_connections_fail_liveness_probe`).

**Cause.** Only a connection that had not logged in could be evicted, and every connection could log in.

**Fix.** Logging in takes a place, and there are a sixteenth fewer places than connections. A request that finds none gets 429, and its connection stays
evictable. Probes take no place, with or without keys.

**Test.** `security::strangers::connections_that_have_logged_in_do_not_keep_out_a_probe`.

**Cost.** 1,920 HTTP connections can be logged in, where 2,048 could.

**Review.** The script held again.

**Further review.** Busy connections, unlike idle ones, [still delayed the probe](readers-requests-delay-probes.md). That is fixed.
