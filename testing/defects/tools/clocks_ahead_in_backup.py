"""Begins a backup in format 9 while every clock is ahead, and recovers the shards from an older copy with the clocks put right."""

from recovered_in_backup import *

sys.path.insert(0, os.path.dirname(__file__) + "/../known")
from shifted_clock import clock_shifted_by

FLAGS = "--regions", "a,b,c", "--rtt", f"{TMP}/rtt.json", "--shards", SHARDS, "--format", 9
SURVIVOR, AHEAD = f"{TMP}/dev/c-leader-1/data", 15


def stop(cluster):
    cluster.terminate()
    cluster.wait()


def judge_with_clocks_ahead(is_ahead_again):
    with open(f"{TMP}/rtt.json", "w") as file:
        file.write(str([[2 * (x != y) for y in range(3)] for x in range(3)]))
    cluster, c = dev(*FLAGS), C()
    for shard in range(SHARDS):
        saved(c, "SHARD.RESERVE", shard, int(time.time() * 1e6))  # As `liana restore` does.
    time.sleep(1)
    stop(cluster)
    shutil.copytree(SURVIVOR, f"{TMP}/older")
    cluster, c = dev(*FLAGS, env=clock_shifted_by(AHEAD * 1000)), C()
    for id in range(OBJECTS):
        saved(c, "OBJ.PUT", id, "user", "name")
    at_cut = threading.Event()

    def stop_before_cut(data, _):
        if b"SHARD.OPENCUT" in data and not at_cut.is_set():
            backup.send_signal(signal.SIGSTOP)
            at_cut.set()
        return data

    start_proxy(PROXY_PORT, stop_before_cut, lambda data: data.replace(b":%d\r" % PORT, b":%d\r" % PROXY_PORT))
    backup = spawn(["backup", "--connect", f"127.0.0.1:{PROXY_PORT}", f"{TMP}/copy"], "backup.log")
    assert at_cut.wait(30), backup.log()
    lost_until = time.time() + AHEAD
    time.sleep(0.5)
    stop(cluster)
    for region in "abc":
        shutil.rmtree(f"{TMP}/dev/{region}-leader-1/data")
    shutil.copytree(f"{TMP}/older", SURVIVOR)
    cluster = spawn(["dev", "--dir", f"{TMP}/dev", "--port", PORT, "--followers", 1, "--threads", 1, *FLAGS], "dev.log")
    time.sleep(5)
    must(liana("recover", "--all", "--accept-loss", "--connect", f"127.0.0.1:{PORT}"))
    assert time.time() < lost_until - 2, "set-up: the recovery came after the lost versions"
    if is_ahead_again:
        time.sleep(1)
        stop(cluster)
        dev(*FLAGS, env=clock_shifted_by(AHEAD * 1000))
    time.sleep(max(0, lost_until - time.time()))
    backup.send_signal(signal.SIGCONT)
    code = backup.wait(120)
    assert code == 0 or "recovered meanwhile" in backup.log(), (code, backup.log())
    rows = sum(1 for name in glob.glob(f"{TMP}/copy/*.gz") for _ in gzip.open(name))
    verdict(code == 0 and rows < OBJECTS, f"the backup exited with {code}, and has {rows} of {OBJECTS} objects")
