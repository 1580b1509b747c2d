# A restore after faults seemed to lack an object

**No bug was found.**

**Found by** an independent test of the tools, once. Its checker crashed on an absent object, and the data was not kept.

**What we ran.** That test begins its faults together with its writers, and restores moments from two seconds later on. With a region cut off from the start, such moments lacked objects in both of two runs,
and so did one in an unchanged run. In every case the object's writer had no acknowledgment yet. In 105 random moments of three unchanged runs, no acknowledged write was missing.
