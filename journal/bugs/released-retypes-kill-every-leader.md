# Blocks of retypes that were set off together killed every replica, at every start

**Status: fixed.** Memory is bounded in every format, and an entry's time from format 14 on.

**Who found it.** An independent test of transactions.

**How it showed.** 24 legal blocks each retype a link of 64 KiB 998 times. They [wait for one lock](../../testing/defects/blocks/parked_retypes_kill_every_leader.py), or are isolated and [get their commits together](../../testing/defects/blocks/commits_of_retypes_kill_every_leader.py).
Every replica with `--memory 256MiB` passed 1,200 MiB, and did so again at each start.

**Cause.** An entry was limited, and taken for a large one, by its own commands. A commit has a few bytes, and the entry that releases a lock makes all that has waited for it.

**Fix.** [The design](../bounded-blocks.md) has it, with the options that lost. The scripts now peak below 70 MiB.

**A store that was left in the loop.** The program of 1d5d46e6 was killed at 556 MiB in three starts in a row, for each of the two triggers with 12 blocks. On copies of those stores, it then needed 2,357 and 2,355 MiB, and this one 105 and 86.
Both gave every list the same links and version. They served after 5.7 and 5.6 s, and after 5.0 and 4.5 s. Each is one run on four cores of a shared machine.

**Tests.** `blocks_of_retypes_that_have_waited_for_one_lock_keep_a_leader_within_its_margin` and `isolated_blocks_of_retypes_that_are_committed_together_keep_a_leader_within_its_margin` move 6,000 different links in format 13. The old program reaches 2,414 MiB in each.
`tests::isolation::pacing` shows the limit of format 14, and `spill::tests` the scratch file.

**Cost.** An entry of over 68 MiB writes its values to disk once more, and its worker waits until the store has them. Caches drop what an entry changes after its first 32 MiB.
While a shard's locks could write over 8 MiB, as with 128 waiting increments, its entries take turns with the node's other large ones.
