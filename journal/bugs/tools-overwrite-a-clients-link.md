# `check --repair` and `import --keep-existing` could overwrite a client's write

**How it showed.** It was found by reading. A proxy that makes a client's write just before it passes on the tool's shows it every time.

**Cause.** Both tools read a link, and then wrote it with no condition.

**Fix.** `LINK.ADD` takes `IFLINK`, with a digest of each side as the tool saw it, and the ordering shard compares the sides that it holds. A condition on the list's version was rejected, since a busy list could never be repaired, and each repair would conflict with the next of its list.

**Review.** A reviewer ran the repair during an unfinished purge, and found that [it saved a purged link](repair-saves-purged-link.md).

**Found later.**

- [`liana check --repair` could bring back a link that a client had deleted](repair-brings-back-deleted-link.md)
