# `liana reconfigure add-region` never returned for some round trips, and committed configs without end

**How it showed.** With `--rtt a=97.33333333333333` (`add_region_never_returns`).

**Cause.** The number came back from JSON with another last digit, so the command never saw its edit as made.

**Fix.** The edit rounds a round trip to a microsecond, which every release reads back exactly.

**Test.** `a_region_counts_as_added_once_its_config_has_been_sent_however_many_digits_its_round_trip_has`.

**Cost.** None.

**Review.** A reviewer tried eleven more round trips, among them `1e-9`, `-0`, `1e308`, `NaN` and one halfway between two microseconds. Each was refused, or committed exactly one config. A cluster whose own file had all the digits could be reconfigured too.
