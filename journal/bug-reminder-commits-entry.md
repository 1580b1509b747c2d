# A follower's key makes a restarted replica apply an uncommitted entry

**How it showed.** A leader logged writes that reached no other voter, and restarted. A forged reminder named those entries. The leader applied them, and an honest
follower showed them to clients. Once the other voters had elected a primary, the shards were reported lost (`follower_key_commits_entry_on_restarted_replica`).

**Cause.** A replica does not sync its commit index, so after a restart it takes a follower's word for what it had reported. That keeps a cut-off region serving
after a power cut.

**Not fixed.** A replica that has caught up ignores reminders (`a_follower_cannot_make_a_running_secondary_commit_an_entry`), but one that has just restarted cannot tell
a true one from a false one. To ignore them all would break the promise about cut-off regions. A fix needs a new format: the replica adds a MAC to each position that it
reports, with a key on its own disk, and the reminder carries the MAC back. Here a lost key does no harm, since an empty disk has nothing to commit. It has not been tried.
