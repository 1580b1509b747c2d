# A closed output or terminal kept an undo or a bulk load from cleaning up

**It is fixed.** Found by an independent test of `liana undo`.

**How it showed.** After one Ctrl-C of `liana undo 2>&1 | tee log`, the command ended at once, and purged ids [kept links](stopped-undo-leaves-link-of-purged-id.md). A bulk load had the same mistake, and did not abandon its load, so the cluster stayed closed.

**Cause.** Ctrl-C ends `tee` too. The command's next `eprintln!` panics, and ends the process. SIGHUP had no handler at all.

**Fix.** Their messages, and all lines of progress, are [dropped if they cannot be written](../../tools/data/src/terminal.rs). SIGHUP counts as a first signal, and never as a second, since a terminal that closes may send two. A load that is being committed finishes.

**Cost.** A handler would defeat `nohup`, so there is one only if `/proc` says that SIGHUP is not ignored. On other systems than Linux, SIGHUP still acts like a kill.

**Tests.** `nor_does_it_stop_sooner_if_its_output_or_its_terminal_is_closed`, `an_interrupted_import_opens_the_cluster_although_its_output_or_its_terminal_is_closed` and `undo_piped_to_tee_leaves_links_of_purged_ids.py`.
