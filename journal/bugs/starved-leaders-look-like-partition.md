# Remote leaders that get no CPU look like a partition

**This is within the contract.** A paused leader is a fault, so the five seconds of promise 4 had not begun. `a_follower_serves_no_stale_copy_once_starved_remote_leaders_are_heard_again` demands no stale answer
from five seconds after they resume, even if they then run for only a tenth of each second.

**How it shows.** A region has missed a write. The network heals while the other regions' leaders get no CPU. Six seconds later its follower still serves the stale copy. Promise 4 allows only `OVERLOADED` for a lack of CPU.

**Cause.** A follower listens only to leaders, and takes 2.4 s of silence from all the remote ones for a partition.

**It is impossible only in part.** In one execution the region is cut off, and promise 7 demands an answer. In the other every remote machine is stalled, kernel included, and promise 4 forbids that answer. The region receives nothing in both.
But if only the leaders' processes are starved, their kernels still accept connections and acknowledge packets, and the remote followers still answer. Either would show that the region is not cut off.

**Not tried.** A follower could hold its reads on such a sign. That needs the state of its sockets or a new message. A follower that is not behind could not tell so, and would then refuse its hits whenever the remote leaders hang.
