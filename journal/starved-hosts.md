# What failed on starved hosts in five regions

These come from [one run on 534 cores](large-leaders.md#five-regions-on-534-cores), at 8bc01bd3. None has been reproduced on one machine, so none has a test.

- **Followers answered `OVERLOADED` for over 30 s with no fault in their region**, at 252,000 renders a second, and `liana verify` found [convergence violated](../docs/results/machines/scarce-servers/8bc01bd3/verify-4200.txt) 4,731 times. The five cases that it printed were refusals, and no read was stale for over a second.
  In São Paulo two leaders lost 60% of their time, and the third had 3.7 idle cores and a disk at a quarter of its limit. The followers shed 2.5 million reads as `misses`. With three leaders, a third of the shards have both copies on the starved two.
- **Those followers refused writes too**, 55,000 in two regions. One probe's writes paused for 31 s, although no write found its shard without a primary.
- Stops of one machine have since reproduced [shedding for stolen time](bugs/stolen-time-sheds-renders.md), and [for another leader](bugs/slow-leader-sheds-for-all.md), and both are fixed. No run on such hosts has shown whether that was all. A leader that lacks the time for its own shards is still shed, as it should be.
- Once `liana status` showed three shards without a primary before any fault, while [the controller was swinging](bugs/slow-machines-swing.md).
