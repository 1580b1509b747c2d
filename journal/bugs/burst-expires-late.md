# Objects that were due together were read long after their TTL

**Status: fixed, from format 12 on.**

**Found by** an independent test of writes, and for large objects by one of the limits.

**How it showed.** With no fault, 200,000 small objects of one shard were due at one moment. `FRESH` reads found over half of the samples 20 s later.

**Cause.** Three fixed rates. A worker read at most 2,048 deadlines in a tick, and a large object counted once for each 2 KiB. Each expiry begins a purge, and a worker ended only 2,500 of those
a second. And a shard with 65,536 unfinished ones deletes no more objects.

**Fix.** One read of the deadlines follows another while fewer than 16 of their commands are on their way (`core/leader/src/purges/expiry.rs`). The purges' budget grows with the number of
expired objects that wait, up to 128 times. It falls back while every purge waits for another shard. Neither changes a format.

That alone left the script 4.8 and 5.1 s late, in two runs on a busy machine, and no rate is enough for a burst of any size. So from format 12 on, an object is absent once its shard's age is 2.5 s past its
deadline, deleted or not. The script then read none over 2.4 s late. That also covers a full set of purges that wait for another shard, and `SHARD.PAUSE`.

- The object's state holds its deadline, and a follower compares that with the age in its watermark. A hedge's answer may be older than the watermark, so it is not used if it looks overdue.
- A write that names the id, or adds a link to it, purges the object first. Otherwise an update would find what a read had not, and the late purge would take a link that was added afterwards.
- That needs a read of the object for each link. So the primary logs how far it has come (`Command::ExpiredUpTo`), and writes look only while the shard is behind.
- `liana export` leaves out the objects whose time has passed.

To refuse puts whose deadline is crowded would rest on a guess at the machine's speed, and was not built.

**Cost.** During a burst a worker deletes as fast as it can, and a client's write may wait behind 16 such commands. Other purges of the worker then run at once too, each at the old rate.
An object with a TTL takes 8 bytes more, and a shard with deadlines logs a small command every second or two.

**Objects from format 11** at first had only the faster deletes, even after the upgrade. Now a leader adds the deadline to such a row's state as it reads it. Caches that lack it [are dropped when it matters](cached-object-outlives-ttl-after-finalising.md). Rewriting the rows would have changed their versions.
The tests are `objects_from_format_11_are_hidden_once_they_are_overdue_whether_cached_or_not` and `objects_of_format_11_expire_late.py`.

**Tests.** The two stories `expiries::a_burst_of_*`, in format 11, and the process test `an_overdue_object_is_absent_for_reads_and_writes_before_it_has_been_deleted`.

## Before the finalising

No fix is possible in format 11. Any replica or follower may still run the old release, and any node may be rolled back to it. That release shows an object until an entry of the log has deleted it.

1. **An object cannot be absent before that entry.** If a new follower answered nil, a later `FRESH` read at an old one, or at the same one after a rollback, would show the object again. A put would find it, and keep its links. That undoes a read, which promise 3 forbids.
2. **The entry cannot always come in time.** Every replica must apply it as the old release does, with one read, one delete and one purge for each object, and none before its deadline. Clients may give any number of objects one deadline, so no machine is fast enough.
   That release also skips the expiries of a shard that is paused, or has 65,536 unfinished purges.
3. **No other command of format 11 does the same.** A conditional delete passes a pause and that limit, but forgets the deadline and leaves the links. A later purge would take the links that were added in between, and would be lost with its primary.

What is left is to refuse the read, which breaks the same promise in another way. An old follower does not know the deadline, so its leader would have to empty its cache of the shard every few seconds of a burst. That was not built.
