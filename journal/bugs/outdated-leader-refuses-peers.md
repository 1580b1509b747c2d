# A leader with an outdated config refused the leaders that were added since

**How it showed.** A leader with an empty disk and its first cluster file was never rebuilt (`empty_leader_refuses_newer_peers`), and in damage seed 40403740 a recovered shard took no writes.
A server that had grown, and came back on an old disk, went on as a cluster of its own although its peers dialled it all the time.

**Cause.** The handshake refused every node that the config did not name. It could not do otherwise, because a certificate did not say whether it was a leader's or a follower's.

**Fix.** A leader's certificate has the name `leader.invalid`. A leader greets a stranger that has such a certificate, and asks for its config by the usual gossip. It adopts a valid successor that names
the stranger as a leader, and closes the connection. The stranger is then admitted when it dials again. A node's host may no longer end in `.invalid`, since it would become a name in its certificate.

**Tests.** The story `an_empty_leader_whose_cluster_file_names_none_of_its_peers_is_rebuilt_by_them`, the planted defect `stranger-not-asked`, and
`an_empty_leader_takes_the_config_from_a_leader_that_its_file_does_not_name`, which uses keys.

**Cost.** No format changes. Earlier certificates work as before, and gain the role only from `liana keys node`.

**Review.** An independent reviewer read who may send a config as a visitor, found no way in without the certificate of a leader that has not been removed, and reran the script.
