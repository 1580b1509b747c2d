# Two false alarms of the check of isolated blocks

**How it showed.** `liana-sim --isolation`, at 77575d1c, found no serial order in seeds 789 and 886 of 900. Both histories have one.

**Seed 789.** A block added a link with `LIMIT 2`, and deleted another link of that list. A purge had just deleted the first link, and had yet to delete the second, so the limit rightly refused it.
The search made both of the purge's deletes or neither. It now keeps a link that a refused block deletes, as it kept those that the block does not name. That only changes what it tries, and each step is judged as before.

**Seed 886.** The seed lets a leader purge three links a tick, and its clients had left about 800 purges and expiries. The check came 63 s after the last write, while those were still being worked off, and took a link for one that is never deleted.
It now waits for another minute for as long as the number of unfinished purges falls. A purge that is stuck still fails it.
