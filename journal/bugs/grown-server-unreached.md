# A grown server that no peer reaches starts a second graph on an empty disk

**The contract demands this.** `known/grown_server_hides_second_graph_while_peers_are_away.py` checks what it does promise: the server says that it bootstraps, stops at a peer's first contact, and never bootstraps with `--cluster`.

**How it shows.** A standalone server has grown into three regions. It loses its disk, and starts with its old command line while its peers are down. All 100 saved objects read as absent, even with `FRESH`.

**Cause.** [Only a peer can stop it](grown-server-second-graph.md). The runbook has the operator replace that command line before the cluster grows, which prevents this.

**Review** of the argument in that entry. It holds. In one execution this is a first start, and in the other the disk was replaced. The command, the empty folder and the silence are the same, and the contract says that the first must bootstrap.
