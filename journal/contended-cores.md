# Scripts that fail on contended cores

## `blocking_clients_slow_down.py`

The script times 1, 2, 4, 8 and 16 blocking clients for 2 s each, and fails if a doubling leaves under 0.9 of the rate. It failed in each of three runs of all the reproductions:

| Commit | Load average, on 32 cores | The step that failed, in commands a second |
|---|---|---|
| 59ea7688 | 50 to 130 | 1,066 writes with two clients, and 696 with four |
| 13c6edfe | About 200 | 7,571 misses with one client, and 3,618 with two |
| 2acc6a22 | 200 to 340 | 19 writes with one client, 2 with two, 3 with four, and then 307 with eight |

It held twice by itself on earlier commits, at loads of 14 to 90, and has not run on an idle machine. Its limits are unchanged.

The first step of the misses was then timed alone, on three busy cores at loads of 190 to 640. Each start had a new cluster, and the builds and the order of the two measurements alternated. Rates and costs are medians, and the CPU time includes the clients'.

| Placement | Build | Starts under 0.9 | Worst ratio | Misses a second, one and two clients | CPU for a miss, one and two clients |
|---|---|---|---|---|---|
| Left to the kernel | 2acc6a22 | 5 of 40 | 0.51 | 4,800 and 6,700 | 68 and 59 µs |
| | d155d02d | 10 of 40 | 0.24 | 4,400 and 5,200 | 85 and 79 µs |
| All on one core | 2acc6a22 | 2 of 12 | 0.50 | 5,500 and 6,900 | 67 and 61 µs |
| | d155d02d | 1 of 12 | 0.66 | 3,200 and 4,200 | 101 and 79 µs |
| Clients, follower and leader on a core each | 2acc6a22 | 0 of 12 | 1.17 | 830 and 1,200 | 263 and 203 µs |
| | d155d02d | 0 of 12 | 1.04 | 540 and 900 | 346 and 249 µs |

- The rate follows the CPU time that the kernel grants, with a correlation of at least 0.92 in each row. One client alone got from 651 to 10,324 misses a second, where the script allows a fall of a tenth.
- A miss costs about four times the CPU when its processes are on different cores. In the two worst unpinned starts of 2acc6a22 the cost rose by more than half, which fits a move to another core. The cores were not recorded.
- The original defect, loops that slept for 6 to 9 ms, did not show. Unpinned, no start of 2acc6a22 had a median miss over 0.22 ms.
- Whether this release suffers more is open. At a load of 140, 15 of 34 starts of 13c6edfe were under 0.9, and 2 of 34 of d155d02d: the reverse of the table. The suspect was 1ee1549c, which answers misses on the leader's worker. No build without it was timed.
- The failures of the writes are untraced. Other programs were syncing to the same disk.

There is no expected failure, since no placement failed reliably. The next step is to alternate both builds on an idle machine, and then beside a constant load.

## Others, at 2acc6a22

No script was changed.

- `noisy_neighbour.py` allows 5% of another client's misses to take over 100 ms. It failed in four of six runs, at loads of about 230 to 400, with up to 11% late beside the merges and 23% beside the crawler. No read was refused.
  Four of the runs were made beside 13c6edfe while the load fell from 320 to 170. 2acc6a22 failed in the first two, and 13c6edfe in the first.
- `accept_stalls_others.py` found stalls near connection 788 in all three of its servers, at a load over 200. The table of open files does not double there, and stalls were frequent everywhere. It held in a second run.
- `maxage_after_pause_is_stale.py` gave no verdict in two runs, because it could not pause the follower in the middle of an iteration. The follower had nearly always read all 500 sockets before the script ran again, as had that of 13c6edfe. A copy that keeps the two on different cores held.
- `stale_bookkeeping_undoes_later_writes.py` gave no verdict once, because no purge came back. They may have finished before the kill, which was not checked. It held in a second run.
- Five scripts of restored and retired regions timed out in their set-up while the load rose to 600. The nodes' logs were not kept. Each held in a second run, at about 230.

## A test of processes

`a_cluster_grows_and_shrinks…` failed once on a machine with a load of 400.
