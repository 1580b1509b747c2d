# `check --repair` and `import --keep-existing` could overwrite a client's write

**How it showed.** It was found by reading. A proxy that makes a client's write just before it passes on the tool's shows it every time.

**Cause.** Both tools read a link, and then wrote it with no condition.

**Fix.** `LINK.ADD` takes `IFLINK`, with a digest of each side as the tool saw it, and the ordering shard compares the sides that it holds. A condition on the list's version was rejected, since a busy list could never be repaired, and each repair would conflict with the next of its list. The digest misses only writes that end with the ordering side as it was: a link that lacks that side, and is both added and deleted between the last reading and the repair, comes back.

**Test.** `a_repair_keeps_what_a_client_writes_after_the_check_has_looked` and `an_import_that_keeps_what_exists_keeps_a_link_that_is_added_after_it_has_looked`.

**Cost.** A new kind of write in format 10. In earlier formats both commands refuse to write links, unless `--no-other-writers` is given.

**Review.** An independent reviewer reproduced a gap that is still open, in `testing/defects/tools/repair_brings_back_deleted_link.py`. If a link lacks its ordering side, a delete between the check's last reading and the repair changes nothing that the condition sees, so the link comes back. A condition on the list's version would not help, since a delete that finds nothing leaves that unchanged too.
