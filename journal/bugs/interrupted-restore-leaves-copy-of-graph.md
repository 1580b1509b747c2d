# An interrupted restore leaves a copy of the whole graph

**It is fixed.**

**Found by** an independent test of the operator's tools.

**How it showed.** After Ctrl-C, the temporary folder kept every row, and no later run deleted it. An undo had the same folder.

**Cause.** The folder went only when it was dropped, and signals were handled only once the load had begun.

**Fix.** A thread deletes it at SIGINT or SIGTERM, and ends the process unless the load must first open the cluster. The folder is locked, so the next command can tell that of a killed one, and deletes it.

**Tests.** `an_interrupted_restore_leaves_no_copy_of_the_graph_and_the_next_deletes_that_of_a_killed_one`, which fails with the old program, and `interrupted_restore_leaves_copy_of_graph.py`.

**Cost.** A thread.

**Found later.** That test failed once in CI. The command had also failed by itself, and ended while the signal's thread was still deleting the copy. The two now take turns. The test had caused that failure by closing its listener, which could also have ended the command before it was killed, so it now keeps the listener. No test forces the race.
