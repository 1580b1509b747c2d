"""A region whose leaders cannot write beside their cluster files, as under systemd or Kubernetes, is retired. `liana reconfigure` asks only the remaining
leaders for a record of the moves. The retired region later comes back on disks from before, and is cut off. Its leaders elect one of themselves, answer
`FRESH` with replaced values, and acknowledge writes that the cluster never gets. CONTROL=1 lets them write their records.
If the command asks for a new cluster file, the script takes that step before the restore."""

from operator_tools import *

IDS, LEADERS = range(1, 121), [f"a-leader-{n}" for n in (1, 2, 3)]
REGION = [*LEADERS, "a-follower-1"]
if not os.environ.get("CONTROL"):
    # Root may write to any folder, so a folder is put in the way of each record's temporary file.
    [os.mkdir(f"cluster.toml.{name}.tmp") for name in LEADERS]
cluster = Nodes("ab", 3, "--survive", "node", "--shards", 4).boot()
atexit.register(cluster.kill)
other = cluster.port["b-follower-1"]
put(PORT, IDS, "old")
cluster.kill(*REGION)
for name in REGION:
    shutil.copytree(name, f"copies/{name}")
    cluster.start(name)
assert healthy(), "set-up: the region did not come back"

rc, out = tool("reconfigure", "retire-region", "a", port=other)
if rc:
    assert "the change is not done" in out, "set-up: " + out
    file = must(tool("reconfigure", "file", port=other))
    open("cluster.toml", "w").write(file)
    assert until(lambda: tool("reconfigure", "resume", port=other)[0] == 0, 30), "set-up: the change was never done"
put(other, IDS, "new")
until(lambda: all(cluster.running[name].poll() is not None for name in REGION), 10)
cluster.kill(*REGION)
for name in REGION:
    shutil.rmtree(name)
    shutil.copytree(f"copies/{name}", name)

# Pauses stand in for the partition.
others = list(cluster.running)
cluster.signal(signal.SIGSTOP, *others)
[cluster.start(name) for name in REGION]
time.sleep(8)
seen = tally(PORT, IDS, "FRESH")
pipeline = until(C, 1)
pipeline and pipeline.s.sendall(b"".join(enc("OBJ.PUT", 1000 + i, "t", "restored") for i in IDS))
acked = [1000 + i for i in IDS if pipeline and not isinstance(pipeline.read(), Err)]
cluster.signal(signal.SIGCONT, *others)

until(lambda: tally(other, IDS, "FRESH") == {"new": len(IDS)}, 15)
after, kept = tally(other, IDS, "FRESH"), tally(other, acked, "FRESH")
verdict(
    "old" in seen or set(kept) - {"restored"} or after != {"new": len(IDS)},
    f"the retired region's FRESH reads gave {seen}, and it acknowledged {len(acked)} writes; the cluster then gives {kept} for those, and {after} for the earlier ones",
)
