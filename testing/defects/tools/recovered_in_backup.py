"""Recovers the shards of a restored cluster from an older copy, just before a backup asks for its cut."""

import gzip
from harness import *
from proxy import start_proxy

SHARDS, OBJECTS, PROXY_PORT = 3, 60, PORT + 1000


def must(result):
    assert result[0] == 0, result[1]


def saved(c, *words):
    end = time.time() + 30
    while isinstance(reply := c(*words), Err):
        assert time.time() < end, reply
        time.sleep(0.1)


def lose_and_recover():
    for leader in "a-leader-1", "b-leader-1":
        must(fault("kill", leader))
        shutil.rmtree(f"{TMP}/dev/{leader}/data")
    must(fault("heal"))
    for leader in "a-leader-1", "b-leader-1":
        must(fault("start", leader))
    time.sleep(4)
    must(liana("recover", "--all", "--accept-loss", "--connect", f"127.0.0.1:{PORT}"))


def start():
    "Starts a cluster that looks restored, and in which region c falls behind."
    with open(f"{TMP}/rtt.json", "w") as file:
        file.write(str([[20 * (x != y) for y in range(3)] for x in range(3)]))
    dev("--regions", "a,b,c", "--rtt", f"{TMP}/rtt.json", "--shards", SHARDS)
    c = C()
    for shard in range(SHARDS):
        saved(c, "SHARD.RESERVE", shard, int(time.time() * 1e6))  # As `liana restore` does.
    must(fault("isolate", "c-leader-1"))
    time.sleep(3)
    return c


def judge():
    c, recovered = start(), threading.Event()
    for id in range(OBJECTS):
        saved(c, "OBJ.PUT", id, "user", "name")

    def recover_before_cut(data, _):
        if b"SHARD.OPENCUT" in data and not recovered.is_set():
            lose_and_recover()
            recovered.set()
        return data

    start_proxy(PROXY_PORT, recover_before_cut, lambda data: data.replace(b":%d\r" % PORT, b":%d\r" % PROXY_PORT))
    code, output = liana("backup", "--connect", f"127.0.0.1:{PROXY_PORT}", f"{TMP}/copy")
    assert recovered.is_set() and (code == 0 or "recovered meanwhile" in output), output
    rows = sum(1 for name in glob.glob(f"{TMP}/copy/*.gz") for _ in gzip.open(name))
    verdict(code == 0 and rows < OBJECTS, f"the backup exited with {code}, and has {rows} of {OBJECTS} objects")
