# A standalone server that stops just after a change of its config names its former ports

**It is open.** The previous release does it too.

**Found by** an independent test of the operator's tools. It had been seen twice before, with no script.

**How it showed.** `liana reconfigure`, and then SIGTERM at once. After the restart the server takes writes, but `liana status` says that no node answers.

**Cause.** A standalone server puts its present addresses into the config that it saved last. That is saved only after the command has its answer. If the store has a later one, it replaces the first, with the former process's ports.

**Not tried.** Saving the config on SIGTERM would leave the same bug after a crash. The whole fix is to put the addresses into every config that the server takes from its store.

**Test.** `restarted_standalone_takes_old_addresses.py` is an expected failure.
