# HTTP is one more client

Teams want `curl` and JSON, and the main job must not pay for them. The harder risk is a second front door with
its own idea of sessions, limits and errors.

| Option | Verdict |
|---|---|
| Workers parse HTTP themselves | Not tried. It would be the fastest, and would put JSON and slow browsers on the threads that serve hits. |
| Handlers call the follower's logic | Not tried. Parsing, the catalog check and the deadlines would exist twice. |
| A gateway that dials the client port | Not tried. With TLS and passwords, the node would have to log in to itself. |
| A gateway whose socket pairs are handed to a worker | Chosen. To the worker it is a client like any other. |

The price: a hit took 40 µs of the node's CPU over HTTP, and 4 µs over the Redis protocol, neither pipelined
(`wrk -c32` and `redis-benchmark -c32` on one object of `liana serve`, on a busy machine). So HTTP is for scripts
and small services, and the manual says so.

A connection carries one request at a time, or a hit would wait behind a write to another continent. We expected
to need a connection for each user, for "your own writes". We do not: a follower acknowledges a write only when
its own watermark covers it, so every one of its connections sees it. [Promise 8 later did need](source-selection-rule.md) a connection
for each HTTP connection.

## What schemathesis taught us

- JSON Schema counts `2273.0` as an integer, and serde does not. We now accept it.
- We had added `GET /objects/{id}/version` for the console, answering 0 for an absent object. Schemathesis called
  that a deleted resource that is still there, and was right that it is odd. It left the public interface.
- No schema can say that a link type is defined or that a token's checksum holds. Rather than let any 400 pass,
  we split the status: 400 for what the document forbids, 422 for what only the follower can know. The test
  allows valid requests 422 and never 400. With its default settings schemathesis would count those 422s too.

## Browsers

A node on loopback has no password, and a visitor's browser is on loopback too. Asking for `application/json`
stops forms, and sending no CORS headers stops scripts, but neither stops a site that points its own name at
127.0.0.1. So there are two more rules: no request with an `Origin` may write, the console's included, and on
loopback the `Host` must be an address or a name of the node's. The test plays that attack in Chromium.
