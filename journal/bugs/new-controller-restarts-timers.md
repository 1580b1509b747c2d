# A new controller started a dead leader's timer again

**Found by** a reading of the code, after a trial in which a dead leader kept its votes for 90 s.

**How it showed.** While the catalog's primary changed more often than every 30 s, as in a rolling restart, a dead leader never became away, and so was never replaced. That breaks promise 10. One that returned was likewise never back.

**Cause.** Until a leader is marked as away, the time for which it has been missed was only in the controller's memory.

**Fix.** After each round the controller sends its timers to the catalog's other replicas, and the next one goes on from them. They go only to a peer that knows format 12, but need no finalising.
To record the first miss in the config was rejected, since every restart would then make two configs.

**Test.** The story `a_dead_leader_is_replaced_and_taken_back_although_no_controller_lasts_ten_seconds` fails without it.

**Cost and limits.** A few bytes a round, while some leader is missed or away. The time without any controller is not counted, and after 30 s of that the timers are dropped.
