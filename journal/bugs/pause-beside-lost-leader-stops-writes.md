# A long pause beside a lost leader stops writes

**Found by** an independent check of the promises, at 1c1d8044. With one region down, another region's leader was paused for 8 s. Every write was still refused 30 s later. 0404238f does not do that.

**Cause.** A stop of over 5 s [counts as a sign of a snapshot](resumed-snapshot-votes-unnoticed.md), so the leader starts again without its proof, and waits for the absent voter.

**It is open,** and no fix was tried. It is the price of that rule, which prevents a lost write.

**Test.** `known/pause_beside_lost_region_stops_writes_for_good.py`, an expected failure.
