# A handover to a voter that needs a snapshot leaves its follower stale

**It is open,** and no fix was tried. It has been seen only in the simulator.

**Found by** one of 7,000 new seeds with shrunk limits, 270115675.

**How it showed.** Five seconds after a heal, a follower answered with a list that lacked a write of 1.2 s before. Promise 4 demands that write, or `OVERLOADED`.

**Cause, from the trace.** The log keeps two entries, and the regions are 220 ms apart. The primary hands over to a voter before it learns that the voter has rejected its entries, and that those are gone from the log. The voter begins an election in the next term, and so refuses the snapshot that follows. It loses that election, and still calls its replica current. The seed ends there, so how long that lasts is not known.

**Test.** `failed_handover_leaves_replica_stale.py` replays the seed, as an expected failure.
