# Retiring formats 8 and 9

## The problem

A format is frozen, so a bug that is fixed in format 10 stays open in formats 8 and 9. Nine of the 65 known issues at d155d02d were of that kind, and five of those
lost data or gave a wrong answer. Several fixes had been built a second time within the old rules, such as proposals that waited for a probe, merges that were worked out
ahead of their entry, and a backup that paused blocks. The code chose between the formats in 64 places. Commit d155d02d has all of that.

The old folders must still open whole. What makes that hard is that a stopped cluster's logs are unequal. One replica has applied an entry under the old release, a second
has only logged it, and a third lacks it. A fourth has an entry that will never be committed.

## The options

| Option | Result |
|---|---|
| Go on serving in the old formats | The nine issues stay, and each later change must work in four formats. |
| Refuse old folders, and have the operator finalise with d155d02d, or export and import | It needs no code, but the data would open only with a second program. |
| An offline tool that converts each folder | Not built. A node cannot tell alone which of its entries were committed, so the tool would have to gather the folders, or hold an election of its own. |
| Start in the old format, and finalise before the first client is served | Not built. It keeps every old message between nodes. |
| Read a config of format 8 or 9 as one of format 10 | **Kept** ([format.rs](../core/model/src/format.rs)). It is the state just after a finalisation that every node has heard of. Raft makes the logs equal, and each shard changes at its next primary's first entry. |

The migration ends in format 10 and not in 11. A node with an empty disk starts from the first cluster file, which may say 8 in a cluster that has finalised only 10.

Three details keep an operator from migrating by accident, or by half:

- A cluster's node needs `--migrate`. Otherwise the first step of an ordinary rolling upgrade would leave a node that can neither reach its peers nor go back. A standalone
  server and `liana dev` start their whole cluster, so they need no flag.
- A peer that still serves in format 9 is refused, even if it knows format 10. Its writes with `ONCE` would be turned away for ever.
- The config keeps its old number, and only `Topology::format` translates it. The first plan changed the number while parsing. Then the new `liana reconfigure`, pointed at a
  running cluster of format 9, would have finalised format 10 along with its own change.

## What stays

The state machine keeps its old rules, which [one file](../core/state/src/old_rules.rs) lists. Each is a line or two beside the present rule. A frozen copy of the old
state machine would have put them all in one place, at the cost of thousands of lines. The old decoders and message variants stay too, since format 10 shares their numbering.
With their tests, the deletions came to about 1,550 lines.

## How it was checked

The simulator can no longer run the old formats, so real builds wrote the test data. [Three saved clusters](../cli/tests/processes/cluster_fixtures.rs) were killed
under load: a2adec98 ran those of formats 8 and 9, and d155d02d that of format 10. With the old rules turned off, the test fails: the replica that was behind gives an object a
version that is 5 higher than the acknowledged one.

Larger runs had 12 nodes in three regions on four shared cores, under the feed benchmark and `liana verify`. Each ran once.

| Run | Result |
|---|---|
| a2adec98 in format 8, with about 430,000 objects and links. One region's leaders were killed 6 s before all other nodes. | Ready 4.2 s after the new build started. 26 promises kept and none violated across the migration. `liana check` found no difference, nor after a finalisation and another kill of every node. |
| The same in format 9 | The same. |
| `make upgrade-trial` from d155d02d: an upgrade, a rollback, a second upgrade and the finalisation, at 3,000 renders a second for 200 s | No wrong answer and no failed render, with 99.89% on time. 26 promises kept and none violated. |

## Wrong guesses

- **That the stories of format 9 tested only format 9.** Without them, four planted defects went uncaught. Format 10 has a second safeguard in front of each of those rules, so its
  stories never needed the first. Three now have stories that defeat the second safeguard, such as by damaging both copies of a position. The fourth rule, by which a new history
  never reuses its outbox's numbers, is needed for cursors that an old format wrote, and the state machine's unit tests cover it.
- **That a build with its newest format compiled out stands for the previous release.** It shares every accidental change with the build under test. The trial now builds the real commit.
