# A follower's key made a restarted replica apply an uncommitted entry

**How it showed.** A leader logged writes that reached no other voter, and restarted. A forged reminder named those entries. The leader applied them, and an honest
follower showed them to clients. Once the other voters had elected a primary, the shards were reported lost (`follower_key_commits_entry_on_restarted_replica`).
In the same way, an invented low position let a replica answer from an old disk.

**Cause.** A replica does not sync its commit index, so after a restart it takes a follower's word for what it had reported. That keeps a cut-off region serving
after a power cut, so reminders cannot simply be ignored.

**Fix.** From format 10, a leader *seals* each position that it reports, with a MAC whose key never leaves its disk. A reminder counts only with that seal. The seal is
sent just before the position, so a follower can prove all that it has been told. A replica that may not answer seals nothing.

A seal also lets a reminder count against the replica. If the log lacks a sealed entry, the disk is old, and the replica answers nobody until it has applied that entry.
Before, the first reminder that it satisfied settled the matter.

**What cannot be fixed.** A thief can replay a seal that it got before an old disk was copied, while no honest follower remembers a later one. These two executions
give the restarted replica the same disk and the same messages:

1. The replica seals P for the follower F, and nothing more is written. It restarts on its own disk in a partition, and the region's other followers restart too.
   F sends P. Promise 7 demands answers.
2. The replica seals P for F, its disk is copied, and it goes on to Q. It restarts on the copy in a partition, and the other followers restart too. F knows of Q, and sends P.

The answers in the second are stale, and were all committed. An honest F that was disconnected after P has the same effect, and promise 7 allows that.

**Tests.** `a_follower_cannot_make_a_restarted_secondary_commit_an_entry` and
`an_old_disk_answers_on_no_invented_position_and_on_no_old_seal_that_a_later_one_contradicts`.

**Cost.** Two messages, a stream event and a row in format 10. Each advance of a stream to a new version takes about 40 more bytes, and so does each entry of a heartbeat
within a region. A replica that has lost its key to damage, or that restarts within a second of the finalisation, answers only once it has caught up. Until format 10 is finalised,
any reminder is believed.

**Review.** On real processes, a thief sent a restarted leader later positions with real, empty and random seals, other shards' seals, and replays of old ones. Nothing uncommitted was applied, and
an honest follower showed the last acknowledged values. The two executions above are indeed the same to the replica.

**Found later.**

- [A faulty leader could crash a primary, or mislead a follower](faulty-leader-crashes-primary.md)
