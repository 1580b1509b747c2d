# A new server was stopped by a cluster that had retired its address, and called its shards lost

It was found after [an earlier fix](grown-server-second-graph.md). The fault lay in how a server listens for its former cluster.

A removed node is sent configs for ever, so a cluster that had retired its first server stopped every new one at that address. And during its wait, every new server logged an error that its shards
were lost, with the advice to run `liana recover`. Both are fixed, and tested.

**Cost.** None.
