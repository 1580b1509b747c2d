# A restart between very distant regions refuses dependent writes

**It is open.** The simulator found it, in rolling restarts under pipelines of eight puts, links and blocks on three ids.

**How it shows.** With one leader in each region and 350 ms between all of them, 45 of those writes got `UNAVAILABLE` or `OVERLOADED` in three restarts, at 400 writes a second. None did in three runs at 250 ms, or in one at 280 ms.
With `survive = "node"` and 250 ms, one was refused while every home moved. At 520 ms, some also ended in `UNKNOWN`.

**Cause.** Most of the refusals say that the write waited too long for its turn. A relayed link is allowed eight round trips, and the turn before it takes several more, so little of its 4.2 s is left for a handover or a change of source.
We traced only the refusal during the move, and that only as far as a handover after its turn.

**Test.** The expected failure `no_dependent_write_fails_while_very_distant_leaders_restart`.

**Not tried.** Couriers usually halve those round trips, so the follower could send such a write later. Whenever they do not, it would end in `UNKNOWN`.
