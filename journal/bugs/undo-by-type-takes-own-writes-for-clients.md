# An undo of links kept the undo of their objects from making those expire

**It is fixed.**

**Found by** an independent test of the operator's tools.

**How it showed.** A bad deploy took the TTL off stories, and deleted their links. After an undo of the links' `--type`, that of the objects' left all 100 with the bad data, as "written since".

**Cause.** An object is not made to expire if a later write has named it. Only one of the two rules for that asked whether the write was an undo's.

**Fix.** Both do.

**Tests.** `the_links_of_an_earlier_run_keep_no_object_from_expiring`, and `undo_by_type_takes_own_writes_for_clients.py`. `an_id_stays_erased_for_its_earlier_ttl_only_if_its_object_is_gone` had demanded the old behaviour, with an earlier run as its later writer. It now has a client as that writer.

**Cost.** None.
