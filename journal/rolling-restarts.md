# Rolling restarts

## The problem

An upgrade was a shell loop around `liana status --may-stop`. That took 6.9 s for each leader and 0.55 s for each follower, so 400 leaders needed 46 minutes, and 28 followers lost their caches within 15 s.
The loop could also stop the next node before the last one's stop had shown in any report, or stop both of a region's copies in a row.

## Who decides

| Option | Verdict |
|---|---|
| The controller grants restarts, and nodes exit when they are told | It would keep two rolls apart. But it needs a new format, so it could not serve the upgrade to that format, and a node cannot install its own program. |
| A command that speaks to systemd and to Kubernetes | Each site reaches its machines in its own way. In Kubernetes it would need the right to delete pods, which no pod of the chart has. |
| **A command that only decides, and runs the operator's command or prints names** | Chosen. It learns of a restart from the node's uptime, so it trusts no supervisor, and works with the last release's nodes. |

It keeps no state. The uptimes are the record, so `--since` continues a roll from any machine. That also lets the chart's script run it in one pod for all other nodes, and then in a second.

## What it waits for

Safety is a hard condition, and ends the roll when its time is up. Warmth cannot be: the traffic may have changed, and a fixed time would be too short for a cold cache of 24 GB and too long for a saved one.
So the roll waits for as long as the region is getting nearer to its state before the roll. That state is the first wave's, and not the last one's, or each wave could lose another point.

The hit rate alone was not enough. It can be back while clients still avoid the restarted follower, and the next wave would then leave them two short.

Our first version read the rates as soon as a node was back. They are means over three seconds, so they still showed the time before the restart, and a region's two followers went 0.4 s apart.
It also judged `--since` only once, and so restarted a node again that had been starting just then.

## A trial

Three regions of two leaders and two followers, with keys and two copies, were upgraded from d8c3579b by the chart's script in 119 s, finalised, and rolled again in 76 s, under `liana verify`.
Of 823,868 operations none broke a promise, except that 593 commands lost their connections to stopping followers, which that checker counts unless it has injected the fault itself.

## Not done

Nothing keeps two rolls apart. Each checks the cluster just before a wave, but both could choose at the same moment. The chart's script has run only against a stand-in for `kubectl`.
