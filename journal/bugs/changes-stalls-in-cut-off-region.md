# `liana changes` stalled silently in a region that was cut off

**How it showed.** It had been given followers of two regions, and printed nothing for as long as the first was cut off.

**Cause.** Such a region answers `XREAD` with nil, as a quiet cluster does.

**Fix.** After five seconds of silence the command makes a `FRESH` read. If that fails, or anything else does, it says so and connects to the next address, which must be of the same cluster.

**Test.** `the_command_carries_on_when_its_region_is_cut_off`.

**Cost.** An idle command reads eight ids with `FRESH` every five seconds.

**Review.** An independent reviewer ran the reproduction again, and it held. No new attack was tried.

**Review.** A second reviewer read the change and ran its tests, and tried no new attack.

**Found later.**

- [`liana changes` stayed in a region that was cut off, if that region's own shards were busy](changes-stalls-beside-busy-shards.md)
