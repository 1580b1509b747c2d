# A plan over HTTP needed an admin

**Status: fixed.**

**How it showed.** Found by an independent test of the clients. With keys, `POST /v1/plan` was 403 for the roles `read` and `write` (`testing/defects/tools/http_plan_needs_admin.py`).

**Cause.** HTTP had a list of paths and roles of its own, apart from its routes and from the commands' roles. The new route was in neither branch.

**Fix.** One table has every route, with an example of the command that it sends. The route's role is whatever the Redis protocol demands for that command, so a route cannot exist without one.

**Tests.** `only_a_route_that_changes_something_needs_more_than_a_reader`, and `over_http_blocks_and_purges_need_the_write_role_and_plans_and_the_feed_need_the_read_role`, which fails on 1d5d46e6.

**Cost.** Each check of a role matches the path once more. That was not measured.
