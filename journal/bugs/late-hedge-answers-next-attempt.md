# The late hedge of an atomic read answers its next attempt

**How it showed.** `liana-sim --isolation`, at 77575d1c, broke `WholeBlocks` in seeds 226 and 265 of 900: with no fault, an atomic read was `UNAVAILABLE`, since its item "was read at a newer version".

**The cause.** A hedge finds its read by the client and the id of the read's first reply. Each attempt of an `ATOMIC` command numbers its reads from 0 again. So a hedge that came after its own read had been answered
found the next attempt's read, if that waited for the same item. The gate refused the old state there. But in a plan the two reads may ask for different links of one list, and the answer would then have been wrong. That needs a region with two copies, and was never seen.

**The fix.** A read carries its attempt, and a hedge must match that too. The ids themselves have no bits to spare.

**Its test.** Both seeds fail without the fix and pass with it. Any change to the simulator moves such seeds, so a unit test in `hedged_misses.rs` keeps the rule. No story stages the race.
