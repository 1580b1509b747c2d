# A follower's key could pose as a leader over HTTP

**Who found it.** A review of how a follower's key can get an admin's password.

**How it showed.** A listener at a leader's HTTP address, with a follower's certificate, was sent the admin's password by `liana recover`.
By reading, it could also have forged that leader's inventory, or the reports by which another leader decides that a damaged copy is not the last.

**The cause.** The port for peers checks a node's name. Over HTTP, commands and nodes accepted the certificate of any node.

**The fix.** A leader must prove its own name there too.

**The test.** `a_followers_key_cannot_pose_as_a_leader_to_get_an_admins_password`.

**The cost.** None. A follower still [sees the passwords that are sent to it](../limits-of-a-followers-key.md).
