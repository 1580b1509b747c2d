# Through a proxy, writes to a lost shard shed other clients' writes

**Who found it.** An independent test of the clients and connectors.

**How it showed.** Thirty clients each waited for one write of 500 KB to a shard that was cut off. Another client's write of one byte to a healthy shard took up to 2.7 s, and eight got `OVERLOADED`.

**The cause.** All of them shared one link, and a follower stops reading a connection that has too much in unanswered writes. The proxy limited only each client.

**The fix.** The proxy counts each shared link's unanswered writes. A client whose write of 64 KiB or more would take that over 128 KiB uses its private link instead. One that has writes on the link already may go on to 8 MiB, since it could leave only by waiting for them.

**A failed attempt.** A single limit of 8 MiB changed nothing. A follower lowers each connection's limit as its large clients grow in number, down to 128 KiB, and the private links were such clients.

**The test.** `large_writes_that_wait_for_a_lost_shard_hold_up_no_other_clients_write`.

**A second.** At first small writes left a full link too. An independent test then sent one from each of 3,000 clients, and hundreds failed while the proxy shook hands for as many links.

**The cost.** A client's first large write opens a connection. Very many smaller writes to a lost shard, or one client's pipeline of them, can still fill a shared link.
