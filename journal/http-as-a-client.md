# The HTTP interface is a client of the follower

Teams want `curl` and JSON, and the feed benchmark must not pay for them. The greater risk is a second interface with its own rules for sessions, limits and errors.

| Option | Verdict |
|---|---|
| The follower's serving threads parse HTTP themselves | Not tried. It would be the fastest, but it would put JSON and slow browsers on the threads that serve hits. |
| HTTP handlers call the follower's logic | Not tried. The parsing, the check against the catalog and the deadlines would all exist twice. |
| A gateway that connects to the client port | Not tried. With TLS and passwords, the node would have to log in to itself. |
| A gateway that hands one end of a socket pair to a serving thread | Chosen. To that thread, the gateway is a client like any other. |

The cost is CPU. A hit took 40 µs of the node's CPU over HTTP, and 4 µs over the Redis protocol, neither of them pipelined (`wrk -c32` and `redis-benchmark -c32` on one object of `liana serve`, on a busy machine). So HTTP is meant for scripts
and small services, and the manual says so.

Each of the gateway's connections carries one request at a time, since otherwise a hit could wait behind a write to another continent. We expected to need a connection for each user, so that users would see their own writes. We did not: a follower acknowledges a write only when
its own watermark covers that write, so every one of its connections sees it. But [promise 8 later did need](source-selection-rule.md) a connection to the follower for each HTTP connection.

## What schemathesis found

- JSON Schema counts `2273.0` as an integer, and serde does not. We now accept it.
- We had added `GET /objects/{id}/version` for the console, and it answered 0 for an absent object. Schemathesis reported that as a deleted resource that is still there, and we agreed that it is odd. We removed it from the public interface.
- No schema can say that a link type must be defined, or that a token's checksum must be valid. We did not want the test to accept any 400, so we split the status: 400 for what the OpenAPI document forbids, and 422 for what only the follower can know. The test
  allows a valid request to get 422, and never 400. With its default settings, schemathesis would count those 422s as failures too.

## Protecting a node from web pages

A node on loopback has no password, and a web page in a browser on the same machine can reach loopback too. Requiring `application/json` stops forms, and sending no CORS headers stops scripts. But neither stops DNS rebinding, in which a site points its own name at
127.0.0.1. So there are two more rules. No request with an `Origin` may write, not even the console's. And on loopback, the `Host` must be an address or one of the node's own names. A test carries out that attack in Chromium.
