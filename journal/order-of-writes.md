# Keeping a pipeline's writes in order

**Problem.** A connection's writes to one item must take effect in the order sent, across a link of 150 ms, and
through changes of leader. Each must also be answered within 5 seconds.

**Options.**

- *Hold each write until the last one to its item is answered.* Simple, but 40 writes to one object take 6 seconds.
- *Number them, and let the state machine reject gaps.* It would also allow safe resends, but every shard would keep
  replicated state for every follower.
- *One route at a time.* A route is a relay and a term. It can lose writes, but not reorder them. The lane drains
  before it takes another, and a refused write that a later one has overtaken is failed.

**Chosen:** one route. Writes in flight at a failover end in `UNKNOWN`, which `ONCE` makes safe to retry.

**The inverse link** is ordered by one of its two shards, so the list that the client named is on the other half the
time, and its version is known only there. The far shard reports it with the duty, and remembers it under the `ONCE`
key. Storing every report until it was confirmed would have avoided an `UNKNOWN` when that answer is lost, at the
price of another row for each write.

**`ONCE` keys** expire by the shard's *age*: the sum of the steady time that its leaders saw pass between entries. It
can run slow but never fast, so no clock can shorten a key's life.
