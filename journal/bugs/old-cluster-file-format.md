# A node would refuse a cluster file that named a format which the cluster had left

- **How it showed.** By reading. The runbook says to leave `format` in the file alone after an upgrade, so the first release to drop that format would have started on no node.
- **Cause.** The file's format was checked before the saved config was looked at.
- **Fix.** The newer of the two configs is checked. A node with an empty disk has only the file, and still needs one whose format it knows.
- **Test.** `a_node_starts_from_a_cluster_file_of_a_forgotten_format_if_its_saved_config_is_newer`.
- **Cost.** None.

**Review.** An independent reviewer started a follower as well as a leader from such a file, and sent both a SIGHUP. The cluster was healthy and took a write. An empty node refuses, and names the formats that it knows.
