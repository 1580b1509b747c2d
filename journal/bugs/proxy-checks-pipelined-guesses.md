# A proxy checked pipelined guesses without their delay

**Who found it.** A reading of the proxy's logins.

**How it showed.** The right password, pipelined behind six wrong ones, was accepted. A follower refuses it unchecked, since its delay would not end within the deadline.

**The cause.** The proxy prepared that refusal, but sent the password to a follower all the same, and a success came first.

**The fix.** A login that has its refusal is not checked.

**The test.** `a_proxy_does_not_check_a_password_that_is_pipelined_behind_many_wrong_ones`.

**The cost.** None.
