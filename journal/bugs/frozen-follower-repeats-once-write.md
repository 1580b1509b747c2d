# A follower that woke from a long freeze or a suspend made a `ONCE` write again

**How it showed.** A follower was stopped for longer than a key lasts, with writes in its sockets or in its queue. The clients retried elsewhere, and wrote newer values. The follower woke, and made the old writes over them
(`frozen_follower_applies_once_write_twice.py` and `suspended_follower_applies_once_write_twice.py` in `testing/defects`).

**Cause.** The minute in which an attempt expires began anew whenever the follower sent it. A command's wait in its socket was not counted, and the steady clock did not count a suspend.

**Fix.** Each place in which an attempt can wait now has a bound.

- In a socket or a listener's backlog: a worker that has not run for 30 s closes each of its connections at its next write, and the node closes the connections that it accepts in the next second. That includes the HTTP server's.
- In the follower: the steady clock is `CLOCK_BOOTTIME`, and a write that is past its deadline is never sent.
- Anywhere after that: the expiry is fixed by the shard's age when the write arrives, and is never extended. This holds even if a hypervisor stops all of the machine's clocks.

**What is left.** If all clocks are stopped, a write whose shard has no stream yet [is dated by the follower's wall clock](stopped-follower-without-stream-repeats-write.md), which a leader must have checked. And no follower can tell [how long a proxy has held a stock client's command](#what-no-follower-can-tell).

**Tests.** `freezes::a_follower_makes_no_write_that_has_waited_in_a_socket_or_a_backlog_through_a_long_suspend`, and the story `a_write_does_not_outlive_its_key_in_a_follower_whose_clocks_were_stopped` with the planted defect `expiry-extended`.

**Cost.** Clients that write must reconnect after a follower's freeze of over 30 s. A write that reaches a follower whose copy of the shard is about a minute behind is refused, where it used to wait for the follower to catch up.

**Review.** An independent reviewer read the change, and did not rerun its two long scripts.

**Review.** A reviewer froze a real follower for 32 s with writes waiting in blocks (one begun before the freeze), behind tickets, behind a miss or a blocking `XREAD`, in a paused pipeline, in a half-received command,
and on HTTP connections that were kept alive. None was made. Each RESP connection got the replies to its earlier commands, and was then closed. The HTTP connections were reset with no response.

## A write that waited for its own client

**How it showed.** A client stopped reading its replies, with a keyed write behind them. A quarter of an hour later the follower made that write, for the second time (`testing/defects/uptime/unread_replies_delay_once_write_past_its_key.py`).
Reading the clients showed two more ways. One that was frozen or suspended between two attempts sent the next however late it was. And a connection that they had given up went on delivering from its kernel's buffer.

**Cause.** A command's time began when the session took it, and the clients checked their deadline only before a pause, by a clock that stops in a suspend.

**Fix.**

- The follower bounds the age of each connection's oldest input. Input that arrives at an empty socket is new. While the socket is left unread, the next 16 MiB may be as old as the input before them. Once that bound passes 45 s,
  the connection is closed at its next keyed write. This covers a client that reads slowly, and a command that has half arrived.
- Over HTTP, a write is refused if its socket has not been empty for 45 s.
- The follower probes a silent connection, and closes any connection once the client has been out of reach for 45 s.
- The three clients begin no retry after 270 s, by either clock, and send nothing on a connection that took 20 s to open. They reset a connection that they give up, so its kernel drops what it holds.

**Tests.** `freezes::a_follower_makes_no_keyed_write_that_has_waited_for_its_client_to_read_or_to_send_the_rest`, the unit test of `input_age.rs`, and a test of the retries in each client. The unit test of `socket.rs` checks only the options, and `testing/defects/uptime/partition_delays_once_write.py` drops the packets. Nothing covers the resets.

**Cost.** A connection that keeps its socket full of keyed writes, and gets through less than about 0.5 MiB a second, is closed after 45 s. So is one that takes that long to send one keyed write, or that leaves its buffers full of replies for that long. The TypeScript client reads TLS through a stream, and no longer through its shared buffer.

### What no follower can tell

1. A client sends a keyed write through a proxy, which holds it. The client gives up, makes the write through another connection, and then writes a newer value. After a quarter of an hour the proxy opens a connection, and delivers the write. It must not be made.
2. The same, but the proxy drops the write. After a quarter of an hour the client sends the same command with the same key, as a new write. The key has expired, so it must be made.

Every node gets the same bytes at the same times. The same holds if the client itself is frozen just before it sends a retry.
So the five minutes of a key end where an attempt reaches the follower, and a proxy must give a command up within 45 s. A script that demanded the first outcome after 15 minutes asked for more than those five. `proxy_delays_once_write_within_its_key.py` demands it after 295 s.
A command that carried the time of its sending would differ, and so does one under `CLIENT LEASE`, but stock clients send neither.
Keeping keys for longer only moves the limit. So this is listed among the cases that cannot be prevented, with `testing/defects/tools/delayed_once_write_overwrites_newer.py` as its expected failure.

**Review.** The argument holds for stock clients, given that a shard cannot keep every key for ever. It does not hold for Liana's own, and a stalled proxy made the Python client write twice (`testing/defects/tools/proxy_delays_clients_write_past_its_key.py`).
That is [now fixed](proxy-delays-clients-write.md).
The bound of 16 MiB was only read. It assumes Linux's usual socket buffers, and larger ones stretch the 45 s in proportion.

**Second review.** With 20 MB of replies due, a client that read 1 kB a second lost its connection, and one that read 10 kB a second kept it. So did one that waited 65 s in `XREAD`.

**Found later.**

- [A follower that woke from a freeze closed its readers' connections too](freeze-closes-readers.md)
- [A partition could hold a keyed write for longer than its key lasts](partition-delays-once-write.md)
