# Plans in the clients

[`PLAN`](plans.md) numbers its steps, and hides some of what it reads. The clients had to make it pleasant to write, and to keep their promise that [no item goes back](hedging.md), whichever follower answers.

## The builder

| Option | Why not |
|---|---|
| A plan object, to which steps are added and which returns handles | Each page needs a mutable object, and the caller must still say which steps are `QUIET`. |
| A ref as the id of an ordinary query, given to `read` | The answer's type would depend on an argument's type, and `read` would have two sets of limits. |
| **A step holds the query that gives its ids** | Chosen. |

`each(source).obj()` is a value, as a query is. The client numbers the steps by following each to its source, and finds equal ones by their words, so it needs no identity. A source that the caller has not asked for becomes `QUIET`.
TypeScript and Rust return a typed tuple. Python can type a tuple only by an overload for each length, so it returns an object that is indexed by the step, and can also be unpacked.

## What a plan hides

A client discards an answer that is older than one which it has returned. But a `QUIET` step shows no version, and a `MERGE` shows none for a list that gives no link. A stale follower could bring back an unfollowed account's posts, or a deleted post, with every version in the reply in order.

| Option | Cost |
|---|---|
| Never send `QUIET`, and merge in the client | All the links of 1,000 lists cross the network, and are decoded. |
| Add a `COUNT` of the same lists in the same round | Each list is looked up twice, and the limits on steps and items halve. |
| Demand, with `UPTO`, the highest version that the client has seen | Every remote shard waits for a local write. It also does not learn what a hidden read has seen. |
| **`VERSIONS`: the reply ends with the ids and versions of the hidden lists** | Two integers for each list, and 20 lines in the interpreter. |

The tests that stop one follower and cut the other off fail if the client ignores that element.

## After a discarded answer

The first idea was to fall back on one `READ` for each round. That needs an interpreter in each client, with `MERGE` and the limits, and could never give `ATOMIC`. So a plan is retried as a read is: twice at the follower that was ahead, and then with `FRESH`.

The price is in the floors, which stand for the versions that a client has forgotten. A read demands its own slot's floor. A plan's ids are not known, so it demands the highest of all. That is older than the 16,000 items that were written last, so it is normally free.
But if one shard's copy is stuck for longer than that while others go on, plans that read it are refused, and plain reads are not. A reply that gave each shard's watermark would remove the demand, for reads too. We have not built that.

A `FRESH` answer may lower what a client knows, after a recovery, if nothing has been recorded since it was sent. A plan knows its items only from an earlier attempt, so only a retry can do that.

## The outside checkers

Both expand a plan into a read for each round, so all their checks apply. [The check of the promises](../testing/promises/plans.py) rebuilds each hidden answer from the final feed, at the version that `VERSIONS` gives.
[`liana verify`](../tools/verify/src/record/plan.rs) has no such model, so it gives each hidden step a twin in the same round, which must be answered from the same versions.
