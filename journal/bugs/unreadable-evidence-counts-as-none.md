# A file of evidence that could not be read counted as empty

It was found after [an earlier fix](read-only-leader-forgets-evidence.md).

- **How it showed.** By reading. A read error made the file count as empty, and damage to the newer slot brought back older evidence. The shard then served from its old disk.
- **Fix.** The evidence is written to both slots, which are read separately, and a start rewrites a slot that differs. A leader that can read neither does not start.
- **Tests.** `damage_to_either_slot_loses_no_evidence_even_twice_in_a_row` and `a_file_that_cannot_be_read_is_not_taken_for_an_empty_one`.
- **Cost.** A second sync when the evidence changes. A file that is wholly unreadable must be moved away by an operator.
- **What remains.** A file that is deleted, or has garbage in both slots, is a witness that has not survived.
