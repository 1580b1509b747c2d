# A saved cache stopped a bootstrap, and nothing said so

**Status: fixed.**

**Found by** an independent test of the changes to operation.

**How it showed.** A cluster was stopped, all its data folders were deleted, and it was started from the same file. `liana bootstrap` said that a follower with an empty folder already had a history.

**Cause.** [A saved cache is a witness](saved-cache-is-no-witness.md), and each orderly stop saves its positions again. The refusal is right, since the same follows from a loss of all disks.

**Fix.** Where the node is a follower, [the refusal](../../tools/admin/src/bootstrap.rs) names the saved cache, its place and the remedy. It costs nothing.

**Test.** `a_bootstrap_that_a_saved_cache_stops_names_a_remedy_that_works`, which also follows the advice. It replaces the tester's script, which demanded that the bootstrap succeed.
