# The check of the promises credits a deletion to the wrong write

**Status: fixed.** It was a mistake of the checker, and the server was right.

**How it showed.** In [the check of the promises](../testing/promises/PROMISES.md), `failing`, seed 904432, reported that a block's `OBJ.DEL` with `IFVERSION` had taken effect on another version, 66 s after it had been sent.

**Cause.** A deletion in the feed carries no tag, so the checker gave it to the earliest write that had asked for it and had ended in `UNKNOWN`. There were two here.
The first was the conditional block. Its retry got `CONFLICT`, and its tagged put is not in the feed.
The second was a block without a condition. The deletion is dated 0.12 s after that block was sent, and its tagged link is in the feed 48 ms later.

**Fix.** [The checker](../testing/promises/judge.py) prefers the earliest such write whose condition held, and that had been sent by a second after the deletion's date. If there is none, it takes the earliest as before, and reports the violation.

**Test.** The same history now passes. When the second block is changed to delete another object, the violation is reported again. Both were run by hand, since CI does not run this checker.

**Cost.** None.

**Review.** A reviewer confirmed from the history that the server was right, but found that the first fix was looser than the old checker: a delete that was sent long afterwards could take the credit, and hide a violation.
The condition on the time of sending closes that. The 30 runs at 0bda35e1 and c1588989 that came first were judged without it.
