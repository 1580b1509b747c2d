"""After a power cut, a follower serves stale data for over 5 s, beside a restarted voter that has the write
in its log.

Promise 4: "Once faults heal (links restored, processes started), every follower's answers match the home
copy within 5 seconds", or are OVERLOADED, and never the stale copy.

Trigger: region c is cut off, and misses a write. Regions a and b lose power just after its
acknowledgment: their logs are cut back to what they had synced, and they have no proofs. The network
heals, and both start again. b's leader is slow to open its store, because its syncs take 400 ms. In the
control, the logs keep what was not synced. It needs `cc`.

Cause: the commit index is not synced, and a heartbeat reports only the applied position. So
`known_behind_at` (core/source/src/health.rs) finds no replica that is ahead, and c's follower goes on as
if it were cut off.
"""

import collections
import glob
import json
import shutil
import signal
import subprocess
import time

from harness import PORT, TMP, C, dev, fault, os, pid, verdict
from nodes import ask, data, healthy, saved, until

CONTROL = bool(os.environ.get("CONTROL"))
os.environ["LIANA_SAVED_CACHE"] = "none"

SOURCE = r"""#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>
#include <unistd.h>
// Keeps a copy of each write-ahead log as it was at its last sync.
static int recorded(long call, int file) {
    char link[40], path[999] = "", next[1010], last[1010];
    sprintf(link, "/proc/self/fd/%d", file);
    int length = readlink(link, path, sizeof path - 1);
    if (strstr(path, "/b-leader-1/") && !access(FOLDER "/slow", F_OK)) usleep(400000);
    if (length < 4 || strcmp(path + length - 4, ".log")) return syscall(call, file);
    sprintf(next, "%s.next", path);
    sprintf(last, "%s.synced", path);
    int from = open(path, O_RDONLY), to = open(next, O_WRONLY | O_CREAT | O_TRUNC, 0600);
    while (sendfile(to, from, 0, 1 << 20) > 0) {}
    close(from);
    close(to);
    int result = syscall(call, file);
    rename(next, last);
    return result;
}
int fsync(int file) { return recorded(SYS_fsync, file); }
int fdatasync(int file) { return recorded(SYS_fdatasync, file); }
"""
subprocess.run(
    ["cc", "-shared", "-fPIC", f'-DFOLDER="{TMP}"', "-o", "syncs.so", "-x", "c", "-"],
    input=SOURCE,
    text=True,
    check=True,
)
json.dump([[20 * (x != y) for x in "abc"] for y in "abc"], open("rtt.json", "w"))
dev(
    "--regions",
    "a,b,c",
    "--rtt",
    "rtt.json",
    "--shards",
    3,
    env={**os.environ, "LIANA_PROOF": "none", "LD_PRELOAD": f"{TMP}/syncs.so"},
)
port = {n[2].decode(): int(n[3].split(b":")[1]) for n in C()("TOPOLOGY") if n[1] == b"follower"}
id = next(i for i in range(1, 99) if C()("LOCATE", i)[1] == b"b")


def strike(*actions):
    for action in actions:
        rc, out = fault(*action.split())
        assert rc == 0, out


def lose_unsynced():
    for copy in glob.glob("dev/[ab]-leader-1/data/store/*.log.synced"):
        if os.path.exists(log := copy.removesuffix(".synced")):
            print(
                log, "loses nothing" if open(log, "rb").read() == open(copy, "rb").read() else "loses its end"
            )
            shutil.copyfile(copy, log)


saved(port["b"], "OBJ.PUT", id, "t", "old")
healthy(PORT)
until("c has the old value", lambda: data(ask(port["c"], "OBJ.GET", id)) == "old")
strike("isolate c")
time.sleep(6)
victims = [pid(f"{region}-{role}-1") for region in "ab" for role in ("leader", "follower")]
saved(port["b"], "OBJ.PUT", id, "t", "new")
time.sleep(0.05)
[os.kill(victim, signal.SIGKILL) for victim in victims]
time.sleep(1)
CONTROL or lose_unsynced()
open("slow", "w").close()
strike("heal", "start b", "start a")
healed, stale_until, seen = time.time(), 0, []
while (age := time.time() - healed) < 90 and "new" not in seen:
    seen.append(data(ask(port["c"], "OBJ.GET", id)))
    stale_until = age if seen[-1] == "old" else stale_until
    time.sleep(0.2)
os.remove("slow")
print(dict(collections.Counter(seen)), f"in {age:.1f} s")
assert "new" in seen, "set-up: the shard did not come back"
verdict(
    stale_until > 5,
    f"region c gave the replaced value until {stale_until:.1f} s after every link was restored and every "
    f"process started",
)
