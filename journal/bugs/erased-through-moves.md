# The metric that proves that deleted bytes are gone moved with no compaction

- **How it showed.** After a data folder was copied, or an upgrade finalised, the metric jumped to that moment, and the deadline started again (`erased_through_moves_without_compaction.py`).
- **Cause.** The time of the last full compaction was the time of modification of an empty file, or else of the identity file.
- **Fix.** The time is written into the file, with a checksum, also when the folder is made. Without a valid record, the metric is zero and a compaction is due.
- **Test.** `a_copy_of_the_folder_neither_moves_the_time_of_the_last_pass_nor_puts_off_the_next`.
- **Cost.** A leader makes one full compaction straight after its upgrade from an earlier release, whose record cannot be trusted.

**Review.** An independent reviewer read the changed script. It asks whether the old tables are gone, which is at least as strict as asking for the program's own marker. A busy data folder of format 9 went back and forth between this release and the one before eight times, through kills and stops, and lost nothing.
