# A cluster client split a block by slot, and half of it was saved

**How it showed.** With go-redis 9.7's `TxPipelined`, a sign-up's claim of a handle got `CONFLICT`, and its person was saved all the same.

**Cause.** That client sends one `MULTI` for each slot, and says nothing. Each piece is a valid block, so no follower can tell it from a whole one. Refusing only the blocks that span slots would therefore not help.

**Fix.** A cluster port answers every block of writes with `EXECABORT`, and names the ordinary port. A block of reads is no snapshot, so splitting it does no harm.

**Test.** `a_cluster_port_refuses_a_block_of_writes_and_names_the_ordinary_port`. With go-redis 9.7.0, both sign-ups now get that error, and nothing is saved.

**Cost.** An application that uses a cluster client needs a plain one too, for its blocks. A follower whose cluster file gives it no `cluster_client` used to be named by its ordinary port, which lacks this guard. `CLUSTER SLOTS`, `SHARDS` and `NODES` now fail instead.
