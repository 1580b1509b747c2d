"""After a pause, a leader must open its store again, and first waits for a read that its client gave up
long ago. It is away meanwhile.

Promises: promise 6: long after the fault has healed, every shard still lacks a voter, so the loss of any
one other leader stops all writes. Trigger: the READ of read_of_reverse_offsets_blocks_long_reads.py, and
then a pause of that region's leader for 7 s. The control uses RANGE, with the same pause. Cause:
`run_threads` (server/node/src/leader/startup.rs) joins the "slow-read" thread, and nothing interrupts a
job.
"""

import time

from harness import PORT, TMP, C, dev, fault, liana, os, timed, verdict

LINKS, CONTROL = 1_000_000, os.environ.get("CONTROL")
with open(f"{TMP}/rtt", "w") as file:
    file.write("[[0,2,2],[2,0,2],[2,2,0]]")
dev("--regions", "a,b,c", "--rtt", f"{TMP}/rtt")
client = C()
assert client("LINK.DEFINE", "likes") == "OK"
client.many(b"LINK.ADD 1 likes %d TIME %d\r\n" % (n, n) for n in range(LINKS))
time.sleep(3)
reply, ms = timed(
    client,
    "READ",
    *(
        word
        for at in range(0, LINKS, LINKS // 1000)
        for word in ("RANGE" if CONTROL else "REVRANGE", 1, "likes", at, 1)
    ),
)
print(f"the READ took {ms:.0f} ms, and its first item was {reply[0]}", flush=True)
assert fault("pause", "a-leader-1")[0] == 0
time.sleep(7)
assert fault("resume", "a-leader-1")[0] == 0
resumed, status = time.time(), lambda: liana("status", "--connect", f"127.0.0.1:{PORT}")
time.sleep(3)
while (last := status())[0] and time.time() < resumed + int(os.environ.get("WATCH", 45)):
    time.sleep(1)
waited = time.time() - resumed
problems = [line for line in last[1].splitlines() if line.startswith("!")]
verdict(
    waited > 30,
    f"{waited:.0f} s after the leader's pause had ended, the status said: {problems or 'healthy'}",
)
