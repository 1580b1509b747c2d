"""Three leaders that cannot write beside their cluster files, as under systemd or Kubernetes, go from surviving nothing to surviving a node. One is down when
the operator replaces the files, and `liana reconfigure resume` prints "Done" without it. It comes back on a disk from before, and is cut off. That is one
old disk of three, but it elects itself, answers `FRESH` with replaced values, and acknowledges writes that the cluster never gets.
Its shards are then lost until an operator runs `liana recover`. If the command asks for that leader, the script takes that step before the restore."""

from operator_tools import *

IDS, OLD, OTHERS = range(1, 121), "a-leader-1", ["a-leader-2", "a-leader-3"]
for name in (OLD, *OTHERS):
    # Root may write to any folder, so a folder is put in the way of each record's temporary file.
    os.mkdir(f"cluster.toml.{name}.tmp")
cluster = Nodes("a", 3, "--survive", "nothing", "--shards", 3, followers=2).boot()
atexit.register(cluster.kill)
other = cluster.port["a-follower-2"]
put(PORT, IDS, "old")
cluster.kill(OLD)
shutil.copytree(OLD, "copy")
shutil.copy("cluster.toml", f"{OLD}.toml")
shutil.copy("cluster.toml", "a-follower-1.toml")
os.mkdir(f"{OLD}.toml.{OLD}.tmp")
cluster.start(OLD)
assert healthy(), "set-up: the leader did not come back"

assert "the change is not done" in tool("reconfigure", "survive", "node")[1], "set-up: the leaders could write their records"
cluster.kill(OLD, "a-follower-1")
put(other, IDS, "new")
file = must(tool("reconfigure", "file", port=other))
open("cluster.toml", "w").write(file)
if tool("reconfigure", "resume", port=other)[0]:
    # The command asks for the silent leader, which then needs the new file too. Its follower keeps the old one.
    open(f"{OLD}.toml", "w").write(file)
    cluster.start(OLD)
    assert until(lambda: tool("reconfigure", "resume", port=other)[0] == 0, 60), "set-up: the change was never done"
    cluster.kill(OLD)

shutil.rmtree(OLD)
shutil.copytree("copy", OLD)
shutil.rmtree("a-follower-1")
# Pauses stand in for the partition.
cluster.signal(signal.SIGSTOP, *OTHERS, "a-follower-2")
[cluster.start(name) for name in (OLD, "a-follower-1")]
time.sleep(8)
seen, c = tally(PORT, IDS, "FRESH"), C()
c.s.sendall(b"".join(enc("OBJ.PUT", 1000 + i, "t", "restored") for i in IDS))
acked = [1000 + i for i in IDS if not isinstance(c.read(), Err)]
cluster.signal(signal.SIGCONT, *OTHERS, "a-follower-2")

time.sleep(8)
until(lambda: tally(other, IDS, "FRESH") == {"new": len(IDS)}, 15)
print(*[line for line in tool("status", port=other)[1].splitlines() if line.startswith("!")][:2], sep="\n")
after, kept = tally(other, IDS, "FRESH"), tally(other, acked, "FRESH")
verdict(
    "old" in seen or set(kept) - {"restored"} or after != {"new": len(IDS)},
    f"the old disk's FRESH reads gave {seen}, and it acknowledged {len(acked)} writes; the cluster then gives {kept} for those, and {after} for the earlier ones",
)
