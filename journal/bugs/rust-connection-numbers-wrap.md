# The Rust client could take a new connection for an old one

**Who found it.** A reading of the client. It has not shown on real processes.

**How it would show.** A read goes back. The table of versions accepts an older answer from the connection that gave the newer one, and knows connections by their numbers.

**The cause.** The numbers had 16 bits, and each failed probe took one. A follower that was down for nine hours went through them all.

**The fix.** They have 64 bits.

**The test.** `no_later_connection_passes_for_the_one_that_gave_a_newer_answer`.

**The cost.** Each table takes 128 KiB more, and so do the floors.
