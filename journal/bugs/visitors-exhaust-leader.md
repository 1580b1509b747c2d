# A removed follower's key fills a leader's memory

**How it showed.** With the key of a follower that was removed and not revoked, 4,000 connections took a leader from 44 to 381 MiB
(`removed_follower_visits_exhaust_memory`).

**Cause.** A leader completes the handshake with a visitor, and buffers 64 KiB of its input. An admitted node has one connection, but a visitor could have 4,096.

**Fix.** A visitor's new connection replaces its earlier one. The same script now adds 1 MiB. In a cluster without keys a caller can choose any name, so there
the bound is still the number of connections.

**Test.** `security::hostile_follower::a_key_that_the_config_does_not_admit_keeps_only_one_connection`, which fails without the fix.

**Cost.** None.

**Review.** A removed follower's key made 100 visits, each with 400,000 pings or 20 MiB of one message. The leader's memory did not grow, and it took writes.
