# Through a proxy, writes to a lost shard shed other clients' writes

**Who found it.** An independent test of the clients and connectors.

**How it showed.** Thirty clients each waited for one write of 500 KB to a shard that was cut off. Another client's write of one byte to a healthy shard took up to 2.7 s, and eight got `OVERLOADED`.

**The cause.** All of them shared one link, and a follower stops reading a connection that has too much in unanswered writes. The proxy limited only each client.

**The fix.** The proxy counts each shared link's unanswered writes. A client whose write would take that over 128 KiB uses its private link instead. One that has writes on the link already may go on to 8 MiB, since it could leave only by waiting for them.

**A failed attempt.** A single limit of 8 MiB changed nothing. A follower lowers each connection's limit as its large clients grow in number, down to 128 KiB, and the private links were such clients.

**The test.** `large_writes_that_wait_for_a_lost_shard_hold_up_no_other_clients_write`.

**The cost.** A client's first large write opens a connection, as does any write while about 200 are unanswered on its link. A client that has a write on a link when another's deep pipeline fills it can still be held up.
