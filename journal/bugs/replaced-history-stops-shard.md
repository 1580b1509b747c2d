# A replaced history with a higher id stopped a recovered shard

It was found after [an earlier fix](outbox-numbers-used-again.md).

- **Symptom.** A shard was recovered with a clock that was ahead, and again after the correction, without the leader of a cursor. Once the clock had passed the first history's id, the next link made the shard lost (`replaced_history_makes_recovered_shard_lost.py`).
- **Fix.** The probes reach the cursor as soon as it returns, and move it to the present history while its id still lies in the future. The replica from which the history began needs no clock for that, until it meets a restarted voter or the voters change:
  a history now delivers nothing before most of its voters have joined it, so a later one cannot exist without their knowledge.
- **Test.** `a_replaced_history_does_not_stop_the_shard_once_the_clock_has_passed_its_id`.
- **Cost.** A recovered shard delivers the rows that it has inherited only once its voters are back.
- **What remains is [a refusal](replaced-history-stops-restarted-shard.md).** Suppose that the cursor returns only after the clock has passed its id, and that replica has restarted or is not the primary. In one execution, history A begins at 12:00 with a clock that says 12:30, delivers, and is replaced from an empty disk by B at 12:10.
  In the other, B begins at 12:10, is replaced from an empty disk by A at 12:30, which delivers, and then B's disk is put back. In both, the voter has B, and the cursor has A with the id 12:30. The second has lost writes, so the shard stops, and one more recovery ends that.
