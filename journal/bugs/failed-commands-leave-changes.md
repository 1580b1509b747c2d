# `reconfigure add` and `init` failed, and had changed something

**Status: fixed.**

**Found by** an independent test of the manual, as a new user follows it.

**How it showed.** `add` could not write the node's file, and had added the node, for which a later power cut then waited. `init` refused a host only after it had written the cluster file and half of the keys, and then refused the corrected command.

**Cause.** Both did the step that can fail last.

**Fix.** `add` and `add-region` try the file before they record anything. They cannot write it first, since a node that started from a config which was never committed would spread it. If the write still fails, the error says that the change was recorded. `init` deletes what it has made.

**Tests.** `a_node_is_not_added_if_its_cluster_file_cannot_be_written`, `a_host_that_no_certificate_can_name_leaves_no_file_behind`, and the scripts `failed_add_still_adds_the_node.py` and `failed_init_leaves_half_its_files.py`.

**Cost.** None.
