# Reading long lists: from the end, since a time, and by id

A trial that put Bluesky's pages on Liana found three reads that were slow or awkward:

| Read | At d8c3579b |
|---|---|
| A thread, oldest first | Only by an offset from the newest link, which each new link shifts. It took 14 to 16 ms at 50,000 links. |
| A badge of unread notifications | It fetched them all: 930 KB and 20 to 23 ms, and it stopped at 10,000. |
| "Have I liked this?" | It missed every time once the list had over 128 links. A viewer with 3,000 likes had 170 misses on each warm timeline. |

## `REVRANGE`, `REVPAGE` and `SINCE`

A cache holds a prefix of each list. A list of up to 1,280 links is fetched whole for a read from its end, and is then patched like any other. We did not add a cached suffix for longer lists: every patch, fill and replay would need a second case, for a read that the store answers with one seek.

A count rarely reaches its maximum, so fetching `max` links would waste memory on most lists. The follower fetches eight times as many as it holds, until it meets an old link.

An answer from a leader is a list's state whose links are in the order of the reply. So paging needs no new rule, and [patching after a fallback](../core/follower/src/fallback/patched_queries.rs) only turns its order round. A count travels as a state that claims to hold that many links, and has none.

| Reading the store backwards | Why not |
|---|---|
| Turn the offset into one from the top | It walks the whole list: 0.2 s for a million links. |
| Search the keys with forward scans | Up to 128 seeks, though no engine would change. |
| **A reverse iterator** | Chosen. It begins where a capped list leaves its tombstones, so it reports a slow range as a forward scan does. After 58,000 evictions in a burst, such a read took 46 ms, and 0.4 ms three seconds later, once that range had been compacted. |

On a list of 50,000 links, from Python on a busy machine, the oldest 20 took 0.7 ms, against 11 ms by offset. A count of up to 100 took 0.06 ms, and one of 10,000 took 2.6 ms.

Leaders of format 12 cannot decode the new queries. Short lists could have been answered before the upgrade is finalised, but a command that works until a list grows is worse than one that is refused.

## Lookups by id

| Option | Why not |
|---|---|
| Fetch lists of up to 10,000 links whole | One lookup would bring 170 KB or more, each like would copy it, and each lookup would walk it. Links with data would not fit at all. |
| Keep only the ids of such a list | Still 80 KB for 50 questions, and a link that is found still needs its time and data. |
| Put each answer in the cache of items | Most lookups in a popular post's likes are never repeated, and would push out items. |
| **A small cache of answers, each with its list's version** | Chosen. |

We reasoned these out, and built only the last. An answer counts only while the list's cached state has its version, so the stream need not touch it, and the gate judges the state as it always does. The cache of items is not touched either. On a small copy of the feed benchmark (one region, 10,000 users, 4,000 renders a second), 89.5% of reads hit in both of two runs, against d8c3579b's 89.5% and 89.7%.

The price is that any change to a list forgets all its answers. After each like, the viewer's next page asks the leader once, for all its ids together. Carrying answers over a change would need an entry for each list, which a popular list would rewrite on every lookup.
