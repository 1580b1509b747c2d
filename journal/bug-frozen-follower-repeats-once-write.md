# A follower that woke from a long freeze or a suspend made a `ONCE` write again

**How it showed.** A follower was stopped for longer than a key lasts, with writes in its sockets or in its queue. The clients retried elsewhere, and wrote newer values. The follower woke, and made the old writes over them
(`frozen_follower_applies_once_write_twice.py` and `suspended_follower_applies_once_write_twice.py` in `testing/defects`).

**Cause.** The minute in which an attempt expires began anew whenever the follower sent it. A command's wait in its socket was not counted, and the steady clock did not count a suspend.

**Fix.** Each place in which an attempt can wait now has a bound.

- In a socket or a listener's backlog: a worker that has not run for 30 s closes each of its connections at its next write, and the node closes the connections that it accepts in the next second. That includes the HTTP server's.
- In the follower: the steady clock is `CLOCK_BOOTTIME`, and a write that is past its deadline is never sent.
- Anywhere after that: the expiry is fixed by the shard's age when the write arrives, and is never extended. This holds even if a hypervisor stops all of the machine's clocks.

**What is left.** If all clocks are stopped, a write whose shard has no stream yet gets its expiry when it is first sent. And no follower can tell how long a network, a proxy, or a client that does not read its replies has delayed a command.

**Tests.** `freezes::a_follower_makes_no_write_that_has_waited_in_a_socket_or_a_backlog_through_a_long_suspend`, and the story `a_write_does_not_outlive_its_key_in_a_follower_whose_clocks_were_stopped` with the planted defect `expiry-extended`.

**Cost.** Clients that write must reconnect after a follower's freeze of over 30 s. A write that reaches a follower whose copy of the shard is about a minute behind is refused, where it used to wait for the follower to catch up.

**Review.** An independent reviewer read the change, and did not rerun its two long scripts. A client that stops reading does get its write made twice: `testing/defects/uptime/unread_replies_delay_once_write_past_its_key.py`.
No fix was tried. Closing such a connection would not cover a client that reads slowly, or one that freezes just before it sends.

**A bug of the first fix.** It closed every connection, also those that only read. `a_paused_follower_costs_its_leader_bounded_memory_and_catches_up_when_it_resumes` then failed whenever a busy machine
stretched its pause beyond 30 s. A late read is harmless, so only a write now closes the connection.

**Review.** A reviewer froze a real follower for 32 s with writes waiting in blocks (one begun before the freeze), behind tickets, behind a miss or a blocking `XREAD`, in a paused pipeline, in a half-received command,
and on HTTP connections that were kept alive. None was made. Each RESP connection got the replies to its earlier commands, and was then closed. The HTTP connections were reset with no response.
