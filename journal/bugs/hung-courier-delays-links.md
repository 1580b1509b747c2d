# Every link waited for a courier whose reads hung

In the check of the promises, three writes failed 18 s after one leader's reads began to hang. In 36 more such faults none failed, but 7% of the writes took over a second, and the slowest 4.3 s.

Such a leader still acknowledges the log, so it passes for a healthy [courier](../local-commits.md), although it applies and delivers nothing. The primary took over after 1.2 s, and noted that in the channel.
But a channel is dropped once its outbox is empty, so the next link waited again. Our story sent a link every 20 ms, and so never emptied the outbox.

| Option | Verdict |
|---|---|
| Keep the channels that distrust their courier | Not built. With many shards, most links are the first of their pair, and idle channels would pile up. |
| Say in each acknowledgement how much has been applied | Not built. It changes a message of a frozen format. |
| **Remember the source and the region, until a delivery is reported from there** | Chosen. Each source waits once. |

A destination's failover looks the same to the primary. That costs duplicate deliveries until the courier's next report.

In `hung_courier_delays_every_link.py`, a block long after the fault began took 1.33 s, and now takes 0.08 s. The story is `only_the_first_link_waits_for_a_courier_that_applies_nothing`, and the planted defect *silent-courier-forgotten*.
