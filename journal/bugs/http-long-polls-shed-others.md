# Waiting HTTP consumers of the feed shed every other HTTP request

**Who found it.** An independent test of the clients.

**How it showed.** With 1,100 connections waiting in `/v1/changes/read`, over 80% of another client's cached reads got 429 from an idle follower.

**The cause.** The gateway allowed 1,024 unanswered requests, and a long poll kept its place.

**The fix.** That limit is gone. A connection has one request at a time, and the connections are limited by the memory.

**The test.** `no_request_is_shed_because_other_connections_are_waiting`.

**The cost.** Up to 2,048 requests can now wait for a follower, which sheds them by its own rules.
