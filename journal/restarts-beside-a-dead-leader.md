# Restarts while another leader is down

## The problem

[A restarted voter counts only in a unanimous vote](recovering-voters.md), and that counted only while every leader of the cluster was connected. With 400 leaders, one is down most of the time.
Commit d155d02d holds that design. With one leader dead, on real processes:

| Event | Result at d155d02d |
|---|---|
| Two voters crash and are back at once. | Six shards with all of their voters up stopped, for a leader that had never held them. |
| Another region restarts, as for an upgrade. | 24 of 80 shards stopped, and `liana reconfigure remove` was refused. |
| One leader restarts after a region's loss. | 24 of 80 shards stopped, and `retire-region` was refused. |
| A power cut, with 19 of 20 leaders back | All 80 shards refused reads and writes. |

Three rules answer that, each for a case in which less is known. In one run of each event, no shard now stayed stopped in the first three, and both commands succeeded. In the fourth, one command ended the wait of all 80.

## 1. A process proves that its disk is current

A disk cannot show that it is not an old copy. The machine's memory can, for as long as the machine stays up.

| What goes into tmpfs | Verdict |
|---|---|
| A flag that the last stop was clean | Not built. It covers no crash, and no disk that is swapped while the process is down. |
| The engine's synced position | Not built, though it was the first plan. It says nothing of which replicas had caught up, so a process on an old disk would vouch for that disk. And the simulator has no such engine. |
| **Each replica's term, vote and last synced entry** | Chosen. It is exactly what Raft must not forget, and the simulator runs the same code. |

| The restarted process's incarnation | Verdict |
|---|---|
| A new one, from the clock | Loses writes in the model (`ResumeKeepsIncarnation`). The leader runs on a second machine for a while, and the first then starts with a true proof and the higher number. |
| One just above its predecessor's | Not built. A snapshot of the whole machine would escape the peers' [marks](bugs/two-processes-one-voter.md), which belong to one incarnation. |
| **The same, with its marks** | Chosen. To its peers the process has only been paused, so no message changes, and it works in format 10. |

The proof is a log that the dispatcher extends with one `write` before it sends, and replaces every 64 KiB. A mapped file would save that call, but a full tmpfs would then kill the process with SIGBUS.
After a failed write the file is deleted, and the leader goes on. By itself, an append of 40 bytes took 0.8, 1.0 and 1.0 µs of CPU in three runs. Its share of a leader's CPU under load has not been measured.

**A wrong guess: "as if paused" is not quite enough.** Two stories of resumed primaries lost an acknowledged write. In both, a machine is resumed from a snapshot while it is cut off, and its process then restarts.
That restart used to cure it, and the proof now carried the amnesia across. But such a machine loses every connection. So a replica withdraws its state while no connection has lasted since it was last current, and both stories pass unchanged.
To withdraw it whenever the replica is not current would have been simpler, and would fail in the very case that matters: beside a dead voter, the survivor of a restart is not current.

What remains is a snapshot of memory that is taken while the leader is stopped, or a restart in the moment before the connections break. Any peer that has heard the leader since still notices. With none in reach, it is [the limit](../docs/reference/fault-model.md#what-liana-cannot-prevent) that a running process already had.

A third story showed that the logs stayed long for 20 s after a returning voter had caught up, because only an entry tells the others to truncate. Recovery had always supplied one. The primary now proposes it.

## 2. The catalog confirms the config

*This rule [has been removed](bugs/old-majority-overlooks-absent-witness.md), because of what it gave up.*

After a reboot the wait is for a leader that may know of a move. The catalog knows of every move, so it can answer for all that do not hold the shard.
A model showed a fork without any one of three conditions: the catalog commits an entry after the question, the asker has that epoch, and the answer expires when another voter turns out to have restarted.

- To take any current replica of the catalog at its word would save the entry, but "current" rests on a clock.
- The voters dial every leader for two seconds first. [The inquiry](cursor-inquiries.md) skips a leader that is not connected, so without that wait it would skip nearly all.
- It gives up one thing. If the voters' disks are old, and only an absent leader's cursor shows it, the shard now serves until that leader returns.

## 3. An operator excuses the leader

| Option | Verdict |
|---|---|
| Record it in the config. | Not built. The catalog is among the shards that wait. |
| Have the tool run an empty stand-in. | Not built. It needs the leader's key and address, and would be needed after each later power cut. |
| Fence the leader for good in the dispatcher. | Not built. A shard could then never be recovered from its disk. |
| **Spread it as the highest incarnation, and let each replica drop the messages.** | Chosen. Saving and gossip existed already. A history that begins from the excused copy hears it until the other voters have joined. |

An excused voter acts as one that is wiped before each message, which the model's `one-fault-at-a-time` covers, so it has no model of its own.

The simulator's `absent_leader` runs found one bug, in 2 of the first 50. A primary with one dead voter and one rebooted one did not know that it was waiting, so the status named no remedy.

## What is left

- In format 10, `liana reconfigure` may still send a shard to a second dead leader, and wait for that. Format 11 has [the controller](controller.md).
- `--may-stop` takes the voters from the primaries' reports, which the previous release does not have.
