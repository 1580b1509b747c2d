# A lost position in the feed passes if a new change gets its version

**This bug is still open.**

**How it shows.** A clock that is not outvoted runs ahead, a recovery loses the changes that it dated, and no survivor has seen them. If a change of the new history gets the same version as a consumer's position, or the next,
that consumer goes on from there, and is never told `TRIMMED`.

**Cause.** A position is only a version and a count, so it does not say which history gave it out.

**What was considered.** The [gaps](bug-token-of-lost-write.md) that catch a rollback do not help, because the new history has really used the version. Each history could keep its versions to one residue modulo a small number.
That needs a format, makes versions rise several times faster than writes, and needs a residue that differs from those of lost histories that no survivor knows. It has not been tried.

**Test.** `testing/defects/known/lost_position_passes_after_recovery.py` is expected to fail.

**Review.** An independent reviewer showed it on real processes, where 23 of 300 lost positions were accepted. That script replaces the story that was expected to fail.
