# `NX` and `LINK.RETYPE` misjudge a link that has one side

**Status: open.** No fix has been built.

**Found by** an independent test of the operator's tools.

**How it shows.** In `nx_replaces_one_sided_link.py`, a recovery gives up a disk. `NX` then adds 207 of 800 links that `FRESH` has just shown. In another run, `NX` answered 0 and left the named list without the link, and `LINK.RETYPE` moved a link that the named list lacked.

**Cause.** The shard that orders a link [decides from its own side](../../core/state/src/links.rs), which need not be the list that the command names. The sides differ only after a recovery that has lost writes, until `liana check --repair`.
`FRESH` reads of the two lists then contradict each other, so any result contradicts one of them. But the named list's is the one that a client expects.

| Left to try | Its difficulty |
|---|---|
| An `NX` that finds its link sends that link to the other side. | It must not save the link from an unfinished purge, nor give an unchanged list a version. It does not help if the ordering side is the lost one. |
| The ordering shard asks the other side first. | Every such write would take another round trip, and hold up its link meanwhile. |
| A recovered shard refuses these commands until the repair. | Every other shard must refuse them too, for the links that it shares with that one, and must learn that the repair has ended. |
