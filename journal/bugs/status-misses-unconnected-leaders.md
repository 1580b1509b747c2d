# `liana status` passes although two leaders cannot connect to each other

**How it showed.** In an operator's trial, one leader lacked the new authority, and the status showed only a warning because every shard was current.

**Cause.** No report said which connections a node lacked.

**Fix.** A leader reports up to 16 peers that it has dialled in vain for ten seconds. The status fails if both ends answer and have no other problem.

**Test.** `two_leaders_that_answer_and_cannot_connect_to_each_other_are_a_problem` and `a_peer_is_missing_only_while_it_has_long_been_wanted`.

**Cost.** One more field in a report, with a default.

**Review.** The unit test fails without the fix.
