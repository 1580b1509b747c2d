# The long checks of format 11

These seeds of [the simulator](simulator.md) were new. A seed can give another run on another commit.

| Seeds | Plain | With `--damage` | Commit |
|---|---|---|---|
| From 410000000 | 20,000 | 10,000 | 29eaef6f |
| From 430000000 | about 8,000 | about 2,400 | eb644e75 |
| From 440000000 | 30,000 | 9,000 | d3a02707 |
| From 450000000 | about 6,000 | 1,500 | ed53cd5e |
| From 451000000 | 18,000 | 5,400 | 7da34aef |
| From 460000000 | 20,000 | 6,000 | 98715fb3 |
| From 460020000, and 8,000 and 2,400 of the row above again | 38,000 | 11,400 | 13c6edfe |

## The failures

| Seeds | Cause | Status |
|---|---|---|
| 430005184, damage | [One empty entry hid a loss](bugs/empty-entry-hides-a-loss.md). | Fixed |
| 460006292, damage | [A former primary showed its uncommitted writes before it found a loss](bugs/replaced-entries-shown-before-the-verdict.md). | Fixed |
| 440008281, damage | [A lost shard was no longer called lost once it was told to move](bugs/move-hides-lost-shard.md). | Fixed |
| 410004186, damage | A recovery replayed a `KEEP`, whose search scanned the unreadable rows that the batch had already cleared. So the recovery failed. | Fixed |
| 410001148, 410010736, 410010878, 410018719, 440023778 | A node that was rolled back during the finalising [got messages of the new format](bugs/new-messages-reach-rolled-back-node.md). | Fixed |
| 440003753, 440012953, 440018653 | [Chance swung shards between leaders](bugs/chance-swings-shards.md). | Fixed |
| 410019923 | [Reads were held twice](bugs/first-stream-leaves-reads-held.md). | Fixed |
| 410004959, 460021685 | [A relayed write expires in a handover](bugs/relayed-write-expires-in-handover.md). | Known issue |
| 450003209, 460031789 | In format 10, [a handover ends before a trim](bugs/handover-ends-before-trim.md). | Known issue |
| 460001663 | [A held pipeline gives up while its leader restarts](bugs/held-pipeline-gives-up-in-restart.md). | Known issue |
| 460011507 | [An overlapping append is dropped](bugs/overlapping-append-is-dropped.md). | Known issue |
| 410002343, 410010723, 410014443 | The model merged into a loaded object that was not JSON. The store rightly refused. | The simulator is fixed |
| 430005809, 430007423, 440011727, 450005064 | The simulator closed outdated connections one iteration later than the server. | The simulator is fixed |
| 440009403, 440010853, 450001803, 450003353 | [The trial of repair misjudged when the cluster was at rest](bugs/trial-misjudges-rest.md). | The simulator is fixed |
| 460004243 | [The model executed a block on a closed shard](bugs/model-executes-block-on-closed-shard.md). | The simulator is fixed |
| 460046168, damage | [The model compared indexes across histories](bugs/model-compares-indexes-across-histories.md). | The simulator is fixed |

We froze the server after 18,000 seeds in a row had passed, and the next 7,000 had three failures. At about one failure in 7,000, such a stretch says little.

## The other checks

| Check | Commit | Result |
|---|---|---|
| `make model-check` | ed53cd5e, whose model is the present one | Nothing found |
| `make disk-trials` | 13c6edfe | One of 1,000 trials of damage failed, by [a bug that is fixed](bugs/cut-identity-names-format-1.md), and none of 100 of power cuts. |
| | 2acc6a22 | Two of 1,000 trials of damage did not heal in 90 s. Both ran at a load average of about 400, and ended with nodes "over 2 s behind". In the one whose logs we read, each sync took 0.6 to 1.1 s. |
| `make fuzz` | 13c6edfe | It found [two bugs](bugs/receipts-bounce-after-a-handover.md) in messages between peers. That target passes at 2acc6a22. |
| `make defects` | 13c6edfe | 249 of 250 held. `blocking_clients_slow_down` [fails on contended cores](contended-cores.md). |

[Upgrades, old data and installs](release-checks.md) have their own page. At ae507b94 and a load average of about 300, five reproductions had not held:

- `lost_position_passes_after_recovery` showed [a real wrong answer](bugs/lost-position-reused.md), which is fixed. We had first blamed the script.
- `autoscaling_exhausts_the_node_table` had a race in its set-up, by our reading.
- `twice_recovered_shard_drops_inverses` had every link refused, and `retypes_across_shards_exceed_leader_margin` timed out in its set-up. Slow syncs, a starved core or a full disk give the same messages, but the runs had not kept their replies. They now do.
- `blocking_clients_slow_down` hung, probably while it ended its pool of processes. That is corrected.
