# Every entry hashed all of its shard's backlogs

Fixed. It was found in the review of [the backlogs' checksum](lost-outbox-rows-shift-numbers.md), and was never released.

- **Symptom.** Each entry of format 10 took about 29 ns more for each destination with a backlog, on a busy machine: 29 µs with 1,000 of them, and 120 µs with 4,095. A region that is cut off leaves a backlog for each of its shards.
- **Cause.** The checksum was worked out anew whenever the counters were saved.
- **Fix.** It is a sum, so [each new row and each trim](../../core/state/src/outbox.rs) replaces one term. The stored value is the same.
- **Test.** No test asserts the speed. `an_intact_copy_knows_its_numbers_and_has_the_same_counters_as_any_other` compares the running sum with one that is worked out from the rows, and failed when a recovery's renumbering left the sum alone.
- **Cost.** Two hashes for each row of the outbox.
