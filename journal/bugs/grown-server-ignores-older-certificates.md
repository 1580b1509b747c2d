# A grown server went on with a second graph if the certificates named no role

It was found after [an earlier fix](grown-server-second-graph.md).

With keys, only a certificate that named a leader's role stopped the server, so the second graph went on if the certificates were older, or if only followers had joined. Any node's certificate now does,
as `a_server_with_keys_is_stopped_by_any_node_of_its_former_cluster_and_by_no_stranger` shows. A line without TLS does not stop a server with keys. Without keys, one forged greeting or config does,
but its sender could as well change every item. The server may thus be the wrong one, so its error no longer asks for an empty folder without saying to keep the old one.

**Cost.** None.
