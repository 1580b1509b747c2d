# Retiring format 12

**The problem.** Two wrong answers needed a node that served in format 12, which is frozen. A recovery that could not write to the catalog left [`NX` misjudging links](bugs/nx-misjudges-one-sided-link.md), and [a cleared counter counted on](bugs/cleared-counter-counts-on.md). Its feed's ids also [had no stamps](bugs/lost-position-reused.md).

**The choice** is the one that [retired format 11](retiring-format-11.md). The other way, to have the controller record the loss once the catalog is back, would have left a window, and fixed only the first.

A migrated cluster runs in format 13 before its config says so, and its catalog then records a lineage in that config. So the validation no longer goes by the format that a config names.

We first deleted the rule by which format 12 skips a vacant seat when its voters restart. The saved cluster of format 11 then never served, since format 13 awaits every seat that it has not forgotten. The rule now holds until the config names format 13.

**What went.** Every choice between formats 12 and 13 outside the state machine, and the record that `liana recover` made in the config. A record that format 12 has left is still honoured.
The stories that ran a live cluster of format 12 went too. The golden transcripts and the saved servers, clusters and backups of formats 8 to 12 still check those formats' log entries and rows.

**What is left.** A recovery that format 12 did not record cannot be told from a cluster's first history. `liana recover` warned of it then, and the migration's steps end with `liana check --repair`.
