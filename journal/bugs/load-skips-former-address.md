# A bulk load skipped a follower at its former address

**Status: fixed from format 12 on.**

**Found by** an independent test of [the fix for seats and removed nodes](load-skips-former-members.md).

**How it showed.** A follower was cut off. `liana reconfigure add` gave its name new addresses, and a second process started there. A bulk load exited with 0, and the first process showed all 100 loaded objects absent.

**Cause.** The config forgot a node's former addresses, so the load could not ask there.

**Fix.** The config keeps them, and the load treats each as it does a removed node. A config of format 11 has no room for them, so a move from before the finalising is not known.

**Test.** `a_load_waits_for_a_follower_at_its_former_address_unless_it_has_stopped_there`, and `testing/defects/known/load_skips_follower_at_former_address.py`.

**Cost.** Once a node has moved between machines, every load needs `--stopped` with its name.
