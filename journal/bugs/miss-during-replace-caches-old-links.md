# A miss during a large `LINK.REPLACE` cached the deleted links

**Status: fixed.**

**Found by** an independent test of features that meet.

**How it showed.** With no fault, a list of 10,000 links was replaced while another client missed it. Reads then had the replacement's version, the deleted links and a wrong count, even with `FRESH`, until the entries were evicted. That befell 8 to 13 of 60 lists.

**Cause.** [A pending fill](../../core/leader/src/fills/pending.rs) kept the first 8,192 changes of its list and the last, and left it to each change's `follows` to show the gap. All the changes of a replacement have one version, and all but the first follow that very version, so no gap showed.

**Fix.** At its limit the fill drops all its changes, and records the version of the last. It is shed unless its read has seen that version, and the follower asks again. A plain flag would also have shed the fills whose reads began after the replacement.
The changes now have a limit of 8 MiB too, since 8,192 links can have 512 MiB of data.

**The same mistake elsewhere.** Each bounded buffer between a change and an answer was read. None of the others infers its overflow from versions.

| Buffer | What records its overflow |
|---|---|
| A stream's replay buffer | `start` becomes the version of the last change dropped. A replay needs only the changes after the follower's version, so a write that is cut in two is never replayed. |
| An update that is too large, and a paced replay | The change becomes an invalidation, which no state follows. The entry is removed, so the write's later changes find none. |
| A merged run | It is replaced by the leader's cached state, which is at the same watermark. |
| A Bloom filter of a list | It is dropped if a step of its scan is shed, and only grows less selective when it is full. |
| A detour's changes | The item goes into the filter of forgotten items, also at an invalidation. |
| Kept items | A list keeps all of an advance's changes or none. The next write's first change then follows another version. |
| A patched query's margin | It is cut between two versions. |
| Seen versions | Floors, with filters of the dropped items. Unsent versions count as seen at once. |
| Remembered lookups | Each entry names its list's version, and a truncated answer shows no absence. [A batch of gets hid its cut](lookup-of-many-links-omits-existing-ones.md). |

**Test.** `a_fill_that_has_no_room_for_the_changes_of_a_replacement_is_shed`, and `reads/miss_during_replace_caches_old_links.py`. The planted defect is *fill-drops-changes-silently*.

**Cost.** One addition and one comparison for each change to an item that is being read. A miss that overlaps such a replacement waits for one more tick.
