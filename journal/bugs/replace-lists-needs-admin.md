# `liana import --replace-lists` needed an admin

**Status: fixed.**

**How it showed.** Found by an independent test that followed the manual as a new user. The nightly job of the manual got `NOPERM` with the role `write` (`testing/defects/tools/replace_lists_needs_admin.py`). A job that failed had also defined its type for good.

**Cause.** It shared the bulk load's way to list the link types, which first sends an admin's write to catch up with the catalog.

**Fix.** It reads a count of the type instead, which a follower refuses only once it has caught up. It defines a new type only after every row has proved valid.

**Tests.** `the_tools_log_in_with_a_password_and_the_console_reaches_other_nodes_with_its_certificate`, which fails on 1d5d46e6.

**Cost.** None.
