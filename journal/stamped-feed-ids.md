# A stamp in every id of the feed

**The problem.** An id was a version and a count from 0. After old disks and a fast clock, a new change could get the id of a lost one, and 79 of 300 lost positions passed (`lost_position_passes_by_chance_on_old_disks.py`).
The rules that lowered that chance also refused every position between two changes once a server had restarted, so nobody could seek by time. [The bug's file](bugs/lost-position-reused.md) proves that neither can be avoided while the id keeps that form.

**The choice.** From format 13 on, `SEQ` is a set bit, the 32-bit nonce of the change's primary, and a count of 20 bits. A position with a stamp is good if the shard's history has that version under that stamp.
Memory normally knows that, so the row that each page of a restarted shard used to read for the check is no longer read.

| Option | Why not, or why |
|---|---|
| The nonce in the top 32 bits of 64 | `SEQ` would pass 2^53, where JavaScript, Lua and `jq` round it, and 2^63, where a SQL `bigint` refuses it. No version has a million changes, so 53 bits are enough. |
| Add the stamp only in replies | Nothing stored would change. But each reply would need the nonce of every kept term, and the version at which the shard was finalised, so that old ids stay the same. The stored id needs neither. |
| Store the stamp in every entry | It would add 7 bytes to each. A row's entries share one stamp, so only the first has it, and the others are XORed with it. For old rows that changes nothing, so there is no new kind of row. |

None of the others was built, and their costs are counted, not measured.

**Cost.** One build served one shard in each format, alternately and three times, on a busy machine. A row with one empty put grew from 27.3 to 34.3 bytes, and an entry of a pipeline stayed at 8.9.
A Python consumer read 191,000 to 194,000 entries a second in format 12, and 170,000 to 191,000 in format 13, where its ids are 15 characters longer. Python was the limit. A client's cursor grows by half.

**Result.** The reproduction, which now takes its ids from the feed, still shows 79 of 300 at d8c3579b, and none here.

**Made-up positions.** A position whose `SEQ` is 0 has not come from a shard in format 13, so it cannot be a lost id, and is accepted.
That gives something up. A consumer could make `VERSION-0` from a write's reply, and that was the change's id. If that write is then lost with no witness, the position used to be refused, and now passes.
No node can tell it from a seek by time. Such a position lives only until the consumer's first entry, while the refusal met everybody who sought by time on a server that had ever restarted. So the documents now say to save only what the feed has given.

The old rules stay where an id of the old form may still come: on a shard that has been recovered or restored, whose lost history may have had format 12, and on one whose feed still has such ids.

**Details that we first missed.**

- The position just before an id, which a client gets by subtracting 1, would have the stamp below. So the stamp is read from `SEQ + 1`.
- The start of a feed after a recovery or a bulk load is given out too, so it has a stamp. A new history has had no primary, and takes the low bits of its id.
- A row with only marks is filed above every change of its version, which was 2^32, and is now 2^53.
- A position with a stamp beside it, as `XINFO POSITION` gives, relied on the refusal of skipped versions. The follower now refuses a stamp for a version that no primary has had.

A lost id can still pass if two primaries draw the same nonce and use the same version, which is a chance of one in four billion on top of the old one.
