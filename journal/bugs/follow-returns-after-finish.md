# A `liana follow` that returned after `--finish` overwrote the application's writes

**It is fixed.**

**Found by** an independent test of the connectors.

**How it showed.** A command was cut off, another took over, and the migration was finished. After the heal, the first copied PostgreSQL's old rows over the application's writes.

**Cause.** `--finish` deleted the slot and the checkpoint, which is just what a first run finds.

**Fix.** The checkpoint stays, and says that the migration is finished. Only a process that has just been started with `--copy-again` goes past it. That also stops a supervisor's restart.

**Test.** `no_command_that_returns_after_the_finish_overwrites_the_applications_writes`.

**Cost.** One small object stays for each name. A second migration with that name needs `--copy-again`.
