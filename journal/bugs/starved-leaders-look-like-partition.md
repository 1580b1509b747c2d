# Remote leaders that got no CPU looked like a partition

**Found by** a review of what the documents admit. An earlier entry had called it within the contract, and its story's assertion had been removed.

**How it showed.** Region c misses a write. The network heals while the other regions' leaders run for 20 ms in every 4 s. In `slow_remote_leaders_leave_stale_reads.py`, all 60 reads from 5 s to 20 s after the heal got the old value. Promise 4 allows only `OVERLOADED`.

**Cause.** A follower listened only to the heartbeats of the shard's replicas, and took 2.4 s without a timely remote one for a partition.

**Fix.** Reads are held while [a remote voter is slow](../../core/source/src/contacts.rs): it owes a heartbeat, its machine accepts connections, and some node of its region is heard in the follower's region. The leaders' network threads report the last of these.

| Option | Result |
|---|---|
| Hold reads whenever a dial is accepted. | Not built. A proxy on this side of a partition accepts too, as the relay of `liana dev` does, so no region behind one would keep promise 7. |
| Hold reads whenever the voter's region is heard. | Not built. Two dead leaders would stop the third region's reads. |
| Count a leader as down after one refused dial. | The stories passed, but the script still got 49 to 60 old values. A leader that wakes drops the dials that have waited. The refusals must now last for 1.5 s. |

**Tests.** `a_follower_serves_no_stale_copy_once_starved_remote_leaders_are_heard_again` has its assertion back. `a_follower_refuses_while_remote_leaders_hang_until_its_region_is_cut_off` catches *slow-voter-taken-for-partition*.
The script holds with pauses of 2.6, 4 and 8 s. `slowly_opening_leaders_leave_stale_reads.py` holds too, but it also did before the fix.

**Cost.** While a remote voter hangs and the shard has no current replica, reads get `OVERLOADED` from the third second on, even if the follower lacks nothing. It cannot tell. Behind a TCP proxy, so they do for a voter that alone is cut off.

## What cannot be told

If every process of a region stops for over 2.4 s, followers included, the other regions receive what they would in a partition behind a proxy, and promise 7 demands an answer.
So no fix is possible. Take two runs in which c has missed a write. In one the partition lasts, and a proxy on c's side accepts each dial. In the other it heals while every process of a and b is stopped, and their kernels accept each dial. c's nodes receive the same bytes in both, and so give one reply, which promise 7 says is the old value.
A stopped process is a fault that has not healed, so promise 4 sets no bound for it. Only processes that all run, but get no CPU for over 2.4 s at a time, break that promise. `a_follower_refuses_while_every_process_of_the_other_regions_hangs` is the expected failure.

Without a proxy, the kernels' answers tell of the heal. A rule that went by them was built for the upgrade below, and had to be narrowed. One could narrow it further, to dials that are accepted from afar after they had gone unanswered, and both stories would then pass.
That was not built, because the same pair of runs exists for it. In the first, the region's link returns through a tunnel that drops large packets, so TCP's handshakes pass and those of TLS do not. The region is still cut off, and the rule would refuse its reads for as long as that lasted.
Any rule thus breaks promise 4 in one run or promise 7 in the other. [The fault model](../../docs/reference/fault-model.md#what-liana-cannot-prevent) lists the case, and keeps promise 7.

## During an upgrade

A leader of the release of format 11 reports no contacts, so a follower beside one still served its stale copy. On real processes, with that release's leader in region c and 40 ms between the regions, 60 of 60 reads were stale.

**Fix.** The kernel says how long an accepted dial's round trip was. If that is at least 5 ms and half the configured one, no proxy on this side has accepted it, so the voter's region counts as heard.
This needs no message and no format. The same run then gave only `OVERLOADED`, and the old value again once the region was cut off.

**Test.** `a_follower_beside_a_leader_of_the_last_release_refuses_while_remote_leaders_hang` was an expected failure.

**Cost.** Beside such a leader, a region all of whose processes hang counts as slow too, and so does one whose path passes only TCP's handshakes. After a cut, a hold can last for one handshake's timeout longer.
At first the rule applied beside every leader. An independent test showed both refusals on a cluster of one release, so it was narrowed. `a_region_all_of_whose_processes_hang_holds_no_reads_elsewhere` tests that.

**No fix is possible for the rest.**

- *The follower and its leader both run the old release.* The hung leaders run nothing, and a follower connects only to leaders. So no new code takes part in the answer.
  Beside a new leader, an old follower holds reads only for a current or a remote replica that is ahead of it. The leader would have to claim writes that it knows nothing of.
- *A new follower and an old leader reach the other regions through a proxy on their own side.* The follower's dials are accepted at once and stay silent, in a hang and in a partition alike, and its leader's replica is behind in both.
  Promise 4 forbids the old value in the first, and promise 7 demands it in the second.
