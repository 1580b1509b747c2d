# Suspected bugs that have no script yet

The authors and reviewers of the fixes found these by reading the code, or saw them once. Each needs a reproduction, and then a place in [the known issues](../README.md#known-issues) or a fix.

## Refusals and delays

- `a_cluster_grows_and_shrinks…` failed once on a machine with a load of 400.
- In one of five runs of `conditional_block_kills_every_leader.py`, on busy cores, a leader's process had ended by the time that the objects were written, before the block. Its log was not kept. The kernel's log shows no kill for memory and no crash then. It did not recur in 19 more runs of that set-up, some with random pauses of the leaders or a full disk. The script now prints the logs if it does.
