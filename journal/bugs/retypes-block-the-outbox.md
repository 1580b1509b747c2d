# Blocks of large retypes held up other clients' links

**It is fixed**, from format 10 on.

**How it showed.** In `retypes_block_the_outbox.py`, about two thirds of another client's links ended in `UNKNOWN`, for 22 s.

**Cause.** Their inverse writes waited in the same outbox, behind the 128 MB that 100 KB of retypes had put there.

**Fix.** The inverse of a retype of over 256 bytes is [a move](../../core/state/src/moves.rs): it carries a digest, and the destination takes the data from its own old list. If a recovery has left it with other data or with none, it [asks the
source for the link](retype-after-loss-ends-unknown.md). A limit on the backlog's bytes would not have been enough, since one legal block moves 64 MB.

**Tests.** `core/state/src/tests/moves.rs`. The simulator's model knows moves, and some of its seeds have links that are large enough.

**Cost.** Two kinds of outbox row in format 10. The destination reads the link that it moves. Other clients' inverses still wait while it applies the moves before them.

**Review.** Large retypes raced with purges, relayed writes and failovers in `crowded_pipelines.rs` and on real processes, and both sides always agreed. We only read the path that follows a recovery.

**Found later.**

- [The retry of a large retype was acknowledged before its other side was saved](retried-retype-acknowledged-early.md)
