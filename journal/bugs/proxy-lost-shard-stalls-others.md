# Through a proxy, writes to a lost shard shed other clients' writes

**Who found it.** An independent test of the clients and connectors.

**How it showed.** Thirty clients each waited for one write of 500 KB to a shard that was cut off. Another client's write of one byte to a healthy shard took up to 2.7 s, and eight got `OVERLOADED`.

**The cause.** All of them shared one link, and a follower stops reading a connection that has too much in unanswered writes. The proxy limited only each client.

**The fix.** The proxy counts each shared link's unanswered writes. A client whose write of 64 KiB or more would take that over 128 KiB uses its private link instead. One that has writes on the link already may go on to 8 MiB, since it could leave only by waiting for them.

**A failed attempt.** A single limit of 8 MiB changed nothing. A follower lowers each connection's limit as its large clients grow in number, down to 128 KiB, and the private links were such clients.

**The test.** `large_writes_that_wait_for_a_lost_shard_hold_up_no_other_clients_write`.

**A second.** At first small writes left a full link too. An independent test then sent one from each of 3,000 clients, and hundreds failed while the proxy shook hands for as many links.

**Smaller writes.** Three hundred of 50 KB still filled the link. A client with no write in flight now takes the first of up to 256 shared links that stays within 128 KiB. About 200 tiny writes share one, so a burst of 6,000 opened some 30.
The test is `many_smaller_writes_that_wait_for_a_lost_shard_hold_up_no_other_clients_write`.

**The cost.** A client's first large write opens a connection, and a busy proxy keeps more links. A client must stay on its link while it has writes in flight, so another's pipeline can still fill that link meanwhile.
