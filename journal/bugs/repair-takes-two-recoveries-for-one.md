# A repair takes two recoveries for one, and brings back a deleted link

**Status: open.**

**Who found it.** An independent test of [the fix for a delete between two recoveries](repair-revives-link-deleted-between-recoveries.md).

**How it shows.** A shard loses an add, and is recovered. A client deletes the link. The other shard loses that delete, and is recovered. `liana check --repair` brings the link back and exits with 0,
if the recoveries were under three seconds apart, or if the clocks were ahead at the first and have been corrected since.

**Cause.** Nothing records which shards one command has recovered. [`is_recovered_after`](../../tools/admin/src/recover/unrepaired.rs) infers that from the times in the histories' ids.
Its comment had called three seconds too short for a second loss and recovery, but a script is that quick. And an id is never below the one before it, so after clocks are set back the next is only microseconds later.

**Why it is open.** These were weighed, and none was built.

| Fix | Why not |
|---|---|
| Record each command's shards | It is exact, but needs a new format. |
| Let `liana recover` wait for three seconds | It does nothing for corrected clocks, and lengthens the outage at every recovery. |
| Shorten the pause | It does nothing for corrected clocks, and one slow command would count as several. |
| Take all recoveries for separate ones | No lost add would come back after `liana recover --restored --all`. |

A repair that passes between the two recoveries avoids the bug.

**Tests.** The expected failures are `repair_revives_link_after_clocks_are_corrected.py` and `repair_revives_link_between_quick_recoveries.py`.
