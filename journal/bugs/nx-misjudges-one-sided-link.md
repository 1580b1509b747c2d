# `NX` and `LINK.RETYPE` misjudge a link that has one side

**Status: fixed.** Format 12 fixed it unless the recovery could not write to the catalog, and format 13 [needs no catalog](#in-format-13). An independent test of the suspected cases showed that remainder, with 94 of 501 links overwritten, so [no node serves in format 12](../retiring-format-12.md) any more.

**Found by** an independent test of the operator's tools.

**How it shows.** In [a reproduction](../../testing/defects/tools/nx_refuses_one_sided_link.py), a recovery gives up a disk. `NX` then adds 207 of 800 links that `FRESH` has just shown. In another run, `NX` answered 0 and left the named list without the link, and `LINK.RETYPE` moved a link that the named list lacked.

**Cause.** The shard that orders a link [decides from its own side](../../core/state/src/links.rs), which need not be the list that the command names. The sides differ only after a recovery that has lost writes, until `liana check --repair`.
`FRESH` reads of the two lists then contradict each other, so any result contradicts one of them. But the named list's is the one that a client expects.

Only one of the cases contradicts both the acknowledged writes and the named list: the ordering side has lost writes, and the command names the other. If the named list has lost them, the answer is the one that a cluster without the loss would give, or agrees with that list.

**Fix.** `liana recover` [records in the cluster config](../../core/model/src/cluster/aftermath.rs) which shards may lose writes, before it orders anything. A recovered catalog begins with that record. Followers refuse these commands in that one case, also in blocks, until `liana check --repair` has matched every link and cleared the record.
A first version left out a copy that had all that any node had seen. An independent test of it showed a loss that had no witness, after a power cut, so every recovered shard is now recorded.

**Test.** `a_shard_that_has_lost_its_side_of_some_links_does_not_judge_them_until_the_repair`, with and without the catalog's loss. It fails with the program of 6c20c262, as does `nx_refuses_one_sided_link.py`.

**Cost.** Between a recovery and the end of the repair, which scans the whole graph, about half of these commands are refused where the inverse is on such a shard. Nearly all of them would have been judged rightly. `liana check --repair` now needs the catalog to take writes.

**What that left.** A config of format 11 has no room for the record. And a recovery must work while the catalog is down or the follower is cut off, so it then goes on with a warning. A later recovery of the catalog makes the record after all. A follower that has not yet got the config does not refuse.
That test also showed that the record can take the epoch of a silent leader's config, and strand that leader, so a catalog that is recovered beside one makes none. And the repair sees no lists of a lost type, but clears the record.

| Considered, and not built | Why |
|---|---|
| The recovered shard refuses by itself. | A block's part must be applied once another shard has decided the block. |
| The ordering shard asks the other side first. | Every such write would take another round trip, and hold up its link meanwhile. |
| It adds the link, and takes that back if the other side has one. | Its own list would show data that no write ever stored. |
| `liana recover` repairs by itself. | The repair can bring back a deleted link, and must follow the unapplied writes. The answers would still be wrong while it ran. |

## In format 13

The config [records the repairs](../config-lineage.md#repairs) instead, with the link types that each has seen. A bulk import into an empty cluster records one too, as a restore does. Before, it left these commands refused after `liana recover --all --empty`.

**Tests.** The story and the three tests of real processes in `one_sided_links`, `a_bulk_import_into_an_emptied_cluster_leaves_no_link_to_repair`, and the planted defect `unrepaired-history-trusted`. The seeds with `--damage` demand the refusal until their operator has recorded a repair.
