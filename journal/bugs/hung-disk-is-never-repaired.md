# A leader whose disk hung was never repaired

**Found by** an independent check of recorded requests.

**How it showed.** One leader's disk took 65 s for each operation. The controller decided nothing, and the later loss of a region stopped half of the shards. That breaks promise 10. Such a leader also held up another's repair.

**Cause.** A leader told the controller only whether its store had been opened for writing. And one that did not answer at all was not missed, as long as its connections stayed up.

**Fix.** A leader is missed while a sync or a read has waited for 5 s. So is one that has answered no survey for 5 s, although it is connected to a leader that does. No format changes.

**Tests.** The story `a_leader_whose_disk_hangs_is_replaced_and_one_whose_disk_is_slow_is_not`, which fails without the fix, and the unit test `a_leader_that_stays_connected_and_never_answers_is_away`.

**Cost and limits.** A disk that is that slow because of its load also loses its votes after 30 s. One whose operations take under 10 s each is missed for less than half of the time, and so stays.
