# A node that was rolled back during the finalising was sent messages that it could not decode

**Status: fixed.**

**How it showed.** The simulator's transport caught `Attendance`, `KeepOpen`, `Relay` and `FollowersOf` on connections of format 10.
A real leader of d155d02d that is sent `KeepOpen` logs "a peer sent a malformed message", closes that connection, and accepts the next.

**Causes.** There were two.

| Seeds | Cause |
|---|---|
| 430005809 and 430007423 at eb644e75, 440011727 at d3a02707, and 450005064 at ed53cd5e | The sender adopted the new config and wrote the message in one iteration. The server closes its connections to older releases before it sends, but the simulator did so only in the next iteration. |
| 440023778 at d3a02707, and 410001148 at 29eaef6f | The sender had not heard of the finalising, so it was rightly connected to the old node. It passed on what a third node had said in format 11. The server did that too. |

**Fix.** The simulator now closes when the server does. And each connection's buffer records the newest format that its messages need. If the peer lacks that format, the driver closes the connection instead of sending.

| Other option | Why not |
|---|---|
| A check in each sender | Our first fix did that for the news of other cells, and missed relays. It is deleted. |
| A rule in the handshake | That was our guess. But the connection can be older than the finalising, and neither end has heard of it. |
| Dropping only the message | A stream would go on after a gap. |
| Sending the config before any new message | Every leader would send a whole config to every peer at once, which the gossip is built to avoid. |

**Tests.** `upgrades::a_leader_that_has_not_heard_of_the_finalising_passes_nothing_new_to_the_previous_release` catches the planted defect *new-message-passed-to-old-release*, and a unit test of the mesh uses a real socket.
The simulator still fails if such a message is written before the finalising, so the rule cannot hide a broken upgrade.

**Limit.** The rule goes by the kind of a message, and does not look into a forwarded command. For those, the old node closes the connection itself.
