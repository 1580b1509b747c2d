# Large leaders on real machines

## The questions

We wrote these down before renting the machines. [The last runs](where-the-time-goes.md) left both, and one machine cannot answer either: its packets never leave it, and its wake-ups and disk are its own.

1. **Why did leaders of eight cores cost 64 µs for each further render?** Their stores were in the page cache, and on one machine deep stores with direct I/O cost 44.
2. **Did the highest rate really fall from 64,000 renders a second at d8c3579b to 36,000?** That was one search for each build, of 8 s a step, and the later build's compiler profile was out of date.

The smallest cluster for both is one region of 114 cores. Four leaders of eight cores get as many renders and replicas each as in the run that gave 64 µs. The 24 followers of two cores and eight application hosts of four are those of the run that gave 36,000.
The builds take turns on the same machines, each with its own proxy, and the rule for void seconds is unchanged.
