# Making the code readable by a stranger

**Problem.** The first version was written in a private vocabulary. A Bloom filter was a "roster", an outbox row a "duty", and a replay buffer "the past". A reviewer who knew TAO and Raft had to guess about 60 words in the
documents alone. The target was that such a reader, given only the repository, explains a miss, a write with an inverse, a failover and a recovery, and has to guess fewer than ten words.

## The layout

We considered one flat `crates/` folder, with only the clients and the tests moved out. We chose folders that state the rule which matters most: `core/` does no I/O, `server/` does, `tools/` are the binary's other commands, and
nothing in `testing/` is shipped. We did not give the cluster config a crate of its own, because tokens need it, and tokens belong to the data model.

## Showing that behaviour did not change

The simulator prints a fingerprint of every packet's bytes and time of arrival. Each rewrite of a crate in `core/` had to leave the fingerprint of at least 300 seeds unchanged. The history checker had to give the same verdicts on one
recorded history and three corrupted copies, and the model checker the same counts of states. [The servers' CPU for a render](waking-threads.md#measured-again-after-the-load-generator-came-to-behave-like-the-client) did not change either.

## Four readings

Each reader was new to the repository, and read the main documents and at least 60 source files. All four explained the four events correctly, as far as we could find.

| Before the reading, we had | Words to guess |
|---|---|
| Written a glossary, and rewritten every crate, document and journal entry against it | 22, and 14 with two meanings |
| Fixed those, and searched the whole tree for the old words | 25 |
| Fixed those, and had three more newcomers read every comment in `core/` and `server/` and reword what they could not follow | 11 |
| Fixed those. The reader's sample included much of the new code for blocks, purges and `liana follow` | 15 |

**So we missed the target**, although the last list has been fixed too. Our wrong guess was that the list was finite, and that fixing one reader's words would shorten the next reader's. The second and later lists hardly overlap.
Each reader samples other files, and finds about one such word in every seven files. What changed is the kind of word. The first version's words named its main mechanisms. Those that remain are local, such as a field whose meaning is given in a neighbouring file.

The readers were also useful for something else. They found about twenty statements that the code contradicted, most of them simplifications in the glossary and the tour.

## Import cycles

Blocks, the feed, purges, upgrades and keys left nine groups of files that imported each other. Most had one cause. A type such as `Session` or `Applier` has its methods spread over several files, and a feature's file
both added methods to that type and defined a field's type for it. We moved each such field's type into a file of its own, and no cycle is left among sibling files. The cost is some fields that their parent module can now see.
The fingerprints of 300 seeds, and of 100 with `--damage`, did not change.

## What is left

- *Source*, *rank*, *window*, *position*, *backlog* and *history* each have more than one meaning, which the glossary gives.
- The log lines "link up" and "link down", and the file `shape.toml`, keep their old words, because scripts that read the logs, and the disk format, depend on them.
