# A block's update let its condition on a lost object pass

- **Symptom.** A block updated an object, and put it with `KEEPTYPE` and another type, so it was refused. The object was lost, and [the recovery](recovered-log-makes-refused-write.md) made the block.
- **Cause.** Any earlier write of the block counted as having settled the object, even an update that found nothing.
- **Fix.** Only a put or a delete does.
- **Test.** `an_update_of_a_lost_object_does_not_let_its_blocks_condition_pass`, which failed without the fix.
- **Cost.** None.
