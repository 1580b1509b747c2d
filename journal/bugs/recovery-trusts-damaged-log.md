# A recovery misreported what its log could restore, and trusted a log that was damaged meanwhile

It was found after [an earlier fix](recovery-ignores-complete-log.md).

`liana recover` listed the restored rows as a loss. It no longer does, and takes the copy's position from its second record. A recovery that counted on the log also went ahead if the log was damaged while it ran,
and then deleted the readable rows in the lost ranges too. It is now declined. The tests are `rows_that_the_log_restores_are_not_listed_as_a_loss` and `a_recovery_that_counted_on_the_log_is_declined_if_the_log_is_damaged_meanwhile`.

**Cost.** Such a recovery must be run again.
