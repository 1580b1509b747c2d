# Where a leader records the config

## The problem

A leader [keeps each config outside its data folder](bugs/former-voters-elect.md), and `liana reconfigure` is not done until it has. The place was beside the cluster file, which our own systemd unit, chart and compose file all mount read-only.
So in every deployment that we ship, each change ended by asking for new files.

That exposed a second fault. One step of a change both removed the emptied leaders and began the next moves, and a removal waits for the records. After a leader had been replaced, a drain
therefore moved nothing, while its error said "the shards have moved". The region had 5 primaries before it, and 5 after it.

## The order of the steps

A leader is now removed only in a step of its own, when no shard is left to move. No move waits for a record, and the sentence is true wherever it can be printed.

## The place

None of the options that lost was built, except the first, which is commit d155d02d.

| Option | Verdict |
|---|---|
| Ask for new cluster files | It stays as the last resort. |
| Make `/etc/liana` writable | The node could then replace its own keys and users, and a ConfigMap cannot be written at all. |
| A second folder on the data volume | A snapshot restores it with the disk, which is the case that it exists for. |
| An `emptyDir` | To restore a volume one deletes the pod, and the record with it. |
| A second `volumeClaimTemplate` | Kubernetes lets no upgrade add one to a StatefulSet. |
| **`--record DIR`**, with a second state folder under systemd, and a plain claim in the chart | Chosen. |

The deployment files set `LIANA_RECORD` and not the flag, so that the previous release still starts from them after a rollback.
A node refuses a `--record` that is missing, or is inside its data folder. It cannot tell whether two folders will be restored together, so the runbook says what to keep apart.
