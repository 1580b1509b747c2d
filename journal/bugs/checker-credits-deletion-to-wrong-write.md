# The check of the promises credits a deletion to the wrong write

**Status: fixed where a block's other writes show whose deletion it was.** It is a mistake of the checker, which then reports a violation although the server was right. Two fixes made the checker looser, and were undone.

**How it showed.** In [the check of the promises](../../testing/promises/PROMISES.md), `failing`, seed 904432, reported that a block's `OBJ.DEL` with `IFVERSION` had taken effect on another version, 66 s after it had been sent.
That block's retry had got `CONFLICT`, and its tagged put is not in the feed. The deletion is dated 0.12 s after a block without a condition was sent, whose tagged link is in the feed 48 ms later. A reviewer confirmed that.
`libraries`, seed 511569, showed the same. In `far`, seed 911957, three reads seemed to see half of a block, which had been credited with another write's `LINK.DEL` of 17.8 s later.

**Cause.** A deletion in the feed carries no tag, so [the checker](../../testing/promises/judge.py) gives it to the earliest write that had asked for it and had ended in `UNKNOWN`.

**Failed attempts.** The checker first preferred a write whose condition held. A delete that was sent long afterwards could then take the credit, and hide a real violation.
It then also demanded that the write had been sent by a second after the deletion's date. A delete within that second, or a block of which nothing else had appeared, could still hide one.

**Fix.** A deletion goes first to a block that had been sent by its date, and whose tagged changes lie within a second of it. Such a block has run its own delete, so this does not rest on a guess that it might have.
Three of the next sixteen runs had shown the mistake, and none of them does now.

**A second check.** In a history of `short` (seed 622830), 30% of the acknowledged writes with a deletion were turned into `UNKNOWN`. The earlier checker then raised 50 false alarms, and this one none.
Both found the same 69 changes of writes that were falsely called refused. Of 39 deletes with a false `IFVERSION`, the earlier one caught all, and this one 38. In the last, another unanswered write had asked for the same deletion.
Neither objected to crediting a write that was sent 1,000 s later, so the order of real time is now checked for unanswered writes too.

The 30 runs at 0bda35e1 and c1588989 were judged with the first attempt. The 15 at 8a44cad4 were judged with the second, and again with the checker as it is now, which found nothing more than the mistake in seed 511569.

**What remains.** A single delete has no tagged change. In `power`, seed 62146, a deletion was credited to a delete with `IFVERSION` that had ended in `UNKNOWN` 84 s earlier.
It is dated 52 ms after a delete without a condition was sent, which ended in `UNKNOWN` too.

**Test.** None. A violation that rests on a deletion after an `UNKNOWN` must still be traced by hand.
