# The long checks of format 11

These seeds of [the simulator](simulator.md) were new. A seed can give another run on another commit.

| Seeds | Plain | With `--damage` | Commit |
|---|---|---|---|
| From 410000000 | 20,000 | 10,000 | 29eaef6f |
| From 430000000 | about 8,000 | about 2,400 | eb644e75 |
| From 440000000 | 30,000 | 9,000 | d3a02707, after the last change to the server |

## The failures

| Seeds | Cause | Status |
|---|---|---|
| 430005184, damage | [One empty entry hid a loss](bugs/empty-entry-hides-a-loss.md). | Fixed |
| 410004186, damage | A recovery replayed a `KEEP`, whose search scanned the unreadable rows that the batch had already cleared. So the recovery failed. | Fixed |
| 410002343, 410010723, 410014443 | The model merged into a loaded object that was not JSON. The store rightly refused. | The simulator is fixed |
| 410001148, 410010736, 410010878, 410018719 | A follower that was rolled back during the finalising got news of other cells. | Fixed |
| 430005809, 430007423, 440011727, 440023778 | A node got other messages that it cannot decode, probably in the same way. Our fix covered one sender, and the rule belongs where a connection comes up. | Known issue |
| 440003753, 440009403, 440010853, 440012953, 440018653; 440008281, damage | A repair or a move did not finish. None is traced. | Known issue, whose test replays the first and the last |
| 410004959, 410019923 | A write and a read were refused without a cause. Neither is traced. | Counted with the known rare refusals, but not in their test |

## The other checks

| Check | Commit | Result |
|---|---|---|
| `make model-check` | 53e41471 and 123f6232 | Nothing found |
| `make disk-trials` | ae507b94 and eb644e75 | None of 1,000 trials of damage and 100 of power cuts failed |
| `make planted-defects` | 02334403 | All 221 were caught |
| `make upgrade-trial` | eb644e75 | It passed. Two earlier runs, at load averages over 250, outlasted their load. |
| `make defects` | ae507b94 | All held but four, at a load average of about 300 |

- `lost_position_passes_after_recovery` had 2 of 300 positions accepted. It counts an empty reply as accepted. A lost position beyond the newest change does get one, and then `TRIMMED` after the next write, as in d155d02d. That fits, but the run did not keep its replies.
- `twice_recovered_shard_drops_inverses` had every link refused, and `retypes_across_shards_exceed_leader_margin` timed out in its set-up. All three had held at 53e41471.
- `blocking_clients_slow_down` hung. In both runs two clients got under half as many misses as one. d155d02d also fails that script on a busy machine, and it has not run on an idle one.
