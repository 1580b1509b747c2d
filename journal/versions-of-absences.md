# An absent object gets its shard's version, on request

## The problem

Liana's clients read from several followers, and discard an answer that is older than one that they have returned. An absent object's reply was nil, which cannot be compared with anything.
So a client that had only seen an object absent [returned it again](bugs/client-forgets-absence.md) from a follower that was behind. A script showed that on real processes.

## Options

| Option | Result |
|---|---|
| Record a nil as the lowest state. | Tried in the Python client, and never committed. The entry was forgotten after 40,000 other items, and a new object looked like a deleted one, so common reads were repeated. |
| Keep a tombstone with the deletion's version. | Not built. Every deleted id would cost a row for ever, in a new format. |
| Report the shard's watermark, at which the object was absent. | Chosen. The follower already has it, since it keeps one connection's reads monotonic with it. |

There were two ways to ask. An older follower would fail each read that had a new option, so a client would have to know each follower's release. A command of the connection, `CLIENT ABSENCES`, fails once,
and the client ignores that. The reply is `[version, nil, nil]`, because a bare integer would be taken for a ticket.

## The clients' tables

- **Absences need a table of their own.** The table forgets its lowest versions first, on the ground that those items were written longest ago. A watermark is always recent, although the object may never have existed.
  In one table, reads of 16,000 unused ids would have pushed out every item that had just been written. Only the first absence of an object that was there goes in the first table, since it shows a write.
- **An absence is never discarded after another absence.** Two followers' watermarks nearly always differ, so comparing them would repeat reads whose answers are the same.
- **The rule for nil stays**, since a client meets both releases during an upgrade.

## Evidence

Half of the simulator's connections ask for these versions, and the model checks that the object was absent at each. The Python and TypeScript suites were also run against commit d155d02d: 133 of 135 and 68 of 69 tests passed,
and those that failed are the tests of this fix.
