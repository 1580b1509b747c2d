# An intruder on a follower made up an admin's commands, and falsified the config that the admin signed

**Who found it.** A review of [what a follower's key can do](../limits-of-a-followers-key.md).

**How it showed.** With the password that `liana status` had logged in with, a follower defined types, reserved ids, paused shards and loaded rows. And when it lied about a node's address to `liana reconfigure add`, the admin signed the lie.

**The cause.** Only a new config took a signature, and that did not say what the config had been made from.

**The fix.** From format 14 on, [each command that changes a shard or the catalog](../../core/protocol/src/resp/signed_commands.rs) takes a signature of its words. That of a config also covers a digest of the config that was edited, and the leader checks it with its own.
A follower that claims an earlier format gets a signature of the old kind, which leaders no longer take.

A leader in another epoch cannot check the signature. If it is ahead it answers `CONFLICT`, as the catalog would, and if it is behind, `OVERLOADED`. Neither counts as a forbidden message.
The digest leaves out the catalog's position and the fractions of round-trip times, in which honest copies of one config can differ. It has the addresses, since those are what an intruder would falsify. So a new cluster whose nodes were given differing cluster files now refuses its first change, until the follower has the leaders' file.

**The tests.** `what_a_follower_sees_of_an_admins_commands_gives_no_command_for_a_shard` and `a_follower_cannot_falsify_the_config_that_an_admin_changes`, which were expected failures, and `a_signature_allows_its_own_command_and_no_other`.

**The cost.** An `AUTH`, a signature and its check for each such command, and two more passes of SHA-256 over a bulk load. On a standalone server with keys and four cores of a busy machine, two million links with inverses loaded in 5.2, 4.9 and 5.1 s, and in 4.6, 4.3 and 4.1 s with a password that signs nothing. Reads and writes are untouched.
In a cluster with keys, the last release's commands cannot define types, follow PostgreSQL, load or back up once format 14 is finalised. If the first cluster files of a follower and its leader differ, as in an address, the first change through that follower is refused until they are equal.
