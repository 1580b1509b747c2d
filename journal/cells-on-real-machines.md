# Cells on real machines

## The questions

We wrote these down before renting a machine. [Cells](cells.md) and [fewer connections between leaders](connections-between-leaders.md) were measured with processes on one machine, which counts packets well.
But 32 cores cannot give 250 nodes a core each, so those runs were slowed down, and say nothing about latency.

1. **Does the rate for each core hold at 25, 100 and 250 nodes?** The target is within 20% of the smallest size, with 99.9% on time in four trials of five. [Last time](a-thousand-nodes.md) it fell by 62%.
2. **Do cells make renders late?** One pair of runs on an overloaded machine had 23% on time with cells, and 57% without.
3. **Do 250 nodes survive under load** the loss of a home region, a power cut of a tenth of the machines, a leader that is gone for good, and a celebrity's post?
   The targets are no broken promise, writes again within 5 s, and 99.9% on time elsewhere.
4. **If so, do 1,000?** Last time they collapsed, and [the fix](bugs/collapse-at-scale.md) has never carried renders at that size.
