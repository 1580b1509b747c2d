# A server that had grown started a second graph on an empty disk

**How it showed.** A standalone server grew into three regions, lost its disk, and restarted with its usual command line. It bootstrapped a new graph on the same port, where every object was absent
and writes were acknowledged (`grown_server_starts_second_graph`).

**Cause.** Only its data folder said that it had grown. Its peers dialled it all the time, but it took them for another cluster's nodes, and refused them.

**Fix.** [No move is done until the server runs with `--cluster`](former-voters-elect.md), with which it never bootstraps itself. If the old command line is used all the same, the server stops with an error
as soon as another cluster's node dials it by its name. With `--peer-port`, it waits 1.5 s for that before it bootstraps.

**Test.** `a_grown_server_that_starts_on_an_empty_disk_with_its_old_command_line_is_stopped_by_its_peers`.

**Cost.** The first start takes 1.5 s longer. Without keys, whoever can reach that port can stop a standalone server.

**Without `--peer-port`.** The default port for peers derived from the cluster's id, so nobody dialled the new graph (`grown_server_without_peer_port_starts_second_graph`). It now follows from the port for clients, and every
new server waits the 1.5 s, unless that port is 0. For a cluster that grew with the old default, the catalog's primary checks the server's HTTP address twice a second, and posts its config, which stops the server too.
The test is `a_grown_server_is_stopped_by_its_peers_even_if_it_was_given_no_port_for_them`. A server that no peer reaches within that time has the inputs of a first start, which the contract says must bootstrap, so it [serves until one does](grown-server-unreached.md).

**Review.** With keys, too few certificates stopped the server.

**Second review.** The path over HTTP now has a test, `a_grown_server_whose_port_for_peers_has_changed_is_stopped_over_http`. It helps only a server that was given `--http-port`, since the default is any free port.

**Found later.**

- [A grown server went on with a second graph if the certificates named no role](grown-server-ignores-older-certificates.md)
- [A new server was stopped by a cluster that had retired its address, and called its shards lost](new-server-stopped-by-retired-address.md)
