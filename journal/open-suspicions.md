# Suspected bugs that have no script yet

The authors and reviewers of the fixes found these by reading the code, or saw them once. Each needs a reproduction, and then a place in [the known issues](../README.md#known-issues) or a fix.

## Wrong answers

- After a handover, a former primary might acknowledge [a retype whose data was lost and replaced](bug-retry-of-superseded-retype-acknowledged.md).
- A follower might take [a corrected clock for a second stop](bug-slow-clock-hides-second-stop.md), if its lower bound is over 500 ms too early.

## Refusals and delays

- Five consumers of the feed saturate a disk of 50 ms, and [a third of their reads](bug-slow-feed-pages-never-arrive.md) then get `UNAVAILABLE`, where `OVERLOADED` would be true.
- A leader that was stuck in a hung read, or waited for an unreadable file at its start, did not stop on SIGTERM.
- `a_cluster_grows_and_shrinks…` failed once on a machine with a load of 400.
- In one of five runs of `conditional_block_kills_every_leader.py`, on busy cores, a leader's process had ended by the time that the objects were written, before the block. Its log was not kept. The kernel's log shows no kill for memory and no crash then. It did not recur in 19 more runs of that set-up, some with random pauses of the leaders or a full disk. The script now prints the logs if it does.
