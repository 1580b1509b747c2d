# A cut-off follower went back to its slow clock, and answered `MAXAGE` with stale data

**How it showed.** A follower's clock was an hour behind, and outvoted. After a minute of being cut off, it answered `MAXAGE 500` without an acknowledged write (`testing/defects/operate/slow_clock_defeats_maxage_in_partition.py`).

**Cause.** The samples of the peers' clocks expired, and with them the bounds. The simulator excused every `MAXAGE` read by the largest jump of any clock in the run, whether or not that clock was outvoted.

**Fix.** A node with too few samples keeps its last bounds, and widens them by 100 ppm for the drift of its steady clock.
The simulator now excuses only the error that is left after correction, and only that of a primary that is ahead or a follower that is behind. A node that has forgotten its bounds has no excuse.
That still excused the rest of a run once all clocks had jumped ahead together. So a write must now also be seen once the follower's own time is more than the limit past every time that a primary had read before its acknowledgment.

**Test.** The story `a_follower_whose_slow_clock_was_outvoted_keeps_the_true_time_however_long_it_is_cut_off`, with the planted defect `outvoted-clock-forgotten`.

**Cost.** A node that is cut off ignores a change of its clock until it has reached its peers again, or has restarted.

**Review.** An independent reviewer read the change and reran the script, which held.

**Review.** A second reviewer set a right clock and a slow one back by ten minutes while their followers were cut off, and both refused `MAXAGE` after 15 s and after 80 s. A [stop of the machine](slow-clock-hides-stop.md) did defeat it, which is fixed.
