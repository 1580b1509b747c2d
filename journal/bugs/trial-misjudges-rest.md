# The simulator misjudged when the controller had come to rest

**Status: fixed**, in the simulator. The server was right in these runs.

The trial demanded six seconds without a new config, within 120 s.

| Seeds | Cause | The demand now |
|---|---|---|
| 440010853, 450001803, and `--controller` 986 | The shards rested within a minute. But slots are handed over at a 32nd of a region's every four seconds, so all of them take 128 s. | The deadline is the same. A later config must change nothing but slots, and leave fewer to hand over. |
| 440009403, 450003353 | The trial did not look again after its last 250 ms. A balancing began in those, and the members were then compared with a target that was under 50 ms old. | It looks last, and then decides. |

With only those changes, seed 440003753 passed although [its shards swung](chance-swings-shards.md). The old trial had caught that swing only because moving slots filled the pauses.
So a wait may now see four balancings at most. That seed had six, and with the fix none of 1,719 waits in 700 seeds had more than two.
No slot may be left to hand over at the end either. A handover that had stalled used to pass for rest.

In seed 440010853 two followers exchanged about 13,000 slots, where an exchange of their cells would have moved under 4,000. A new plan starts from the heirs, and not from the owners. That costs only misses, and is unchanged.
