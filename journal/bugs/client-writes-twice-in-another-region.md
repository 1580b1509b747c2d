# A client could send a write again in another region, where it took effect twice

**How it showed.** The Rust client had addresses in two regions, and its follower died between a write's commit and its reply. One `add_object` made two objects. All three clients did the same if a name or a load balancer moved to another region.

**Cause.** `ONCE` keys are good in one region. The Rust client accepted any region when it looked for followers again, and no client looked where a new connection led.

**Fix.** A client keeps its first region, and asks a new connection for `INFO` before it writes on it. `liana changes`, which writes nothing, changes region by making a new client.

**Test.** `no_write_goes_to_another_region_by_a_second_address_or_by_one_that_has_moved`, and the tests of a moved address in `test_connections.py` and `connections.test.ts`.

**Cost.** One more command for each connection. An application must make a new client to use another region, also that of a restored cluster with other names.

**Review.** An independent reviewer had a proxy drop the reply to an add, a block and a batch of the Python and TypeScript clients, and then lead to another region, for good or for two seconds. The Python client also had an address there. Each object was made once.

**Review.** A second reviewer did the same to an add of the Rust client. It made one object, and returned its id or an unknown outcome.
