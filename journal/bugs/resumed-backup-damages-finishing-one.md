# A resumed backup damages one that is finishing, and trusts what it takes over

**It is fixed.**

**Found by** an independent test of backups, and a reading of the design.

**How it showed.** Two processes finished one backup together, and both exited with 0. `--verify` then failed, and a restore refused. A resumed backup also copied a damaged file and reported success, and made a predecessor fail that was only slow.

**Cause.** The successor looked for the other's manifest, and then deleted its files, in separate requests. In an archive it never read the files that it kept.

**Fix.** Both take the manifest's name with a conditional write, and only the winner goes on. The successor deletes its claim last, so a writer that comes later finds its rows gone.
A process that fails looks for a complete backup of the same plan, and succeeds if there is one. Each kept file is read and compared with the note's hash before it is copied, and is otherwise taken from the cluster again.

**Not chosen.** To resume only a predecessor that is known to be dead. No sign tells a paused process from a dead one.

**Tests.** `a_backup_that_finishes_while_its_successor_discards_it_is_whole_or_gone` runs 500 pairs with random delays. `a_backup_that_is_resumed_while_it_is_only_paused_succeeds_too` and `a_continuous_backup_finishes_the_full_backup_of_a_killed_process_and_has_the_writes_since` fail with the old program. The script is `resumed_backup_damages_finishing_one.py`.

**Cost.** A resumed backup downloads the files that it keeps once.
