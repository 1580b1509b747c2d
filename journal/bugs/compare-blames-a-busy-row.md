# `liana follow --compare` reported a busy row as a difference

**Problem.** The test that kills each side under writes failed once on a loaded machine, where the stream lagged by 5 s. `--compare` found a like that PostgreSQL lacked.

**Cause.** An examination reads the row before and after it waits out the lag. A row that is inserted and deleted in between looks unchanged, while Liana rightly shows the insert. The comparison
demanded three such failures in a row, and with 441 keys that each change every few seconds, a long lag makes that likely. The change feed of the failed run confirmed it: the like had been deleted next.

**Fix.** A suspect is a difference only if Liana's item is also the same in all three examinations. A change that was really missed leaves it so.

**What is left.** A row that keeps returning with the very same value can still be reported, if it does so in step with all three examinations. No test stages the race.
