"""A leader logs a write that reaches no other voter, and restarts. Someone with one follower's key "reminds" it that it had reported that entry, so it applies the entry,
and an honest follower shows it to clients. The other two voters then elect a primary without that entry, and the shard is reported lost.
"""

from probes import *

passwords, nodes, start = start_secure(leaders=3, followers=2)
SHARDS, FIRST, OTHERS = 4, "a-leader-1", ("a-leader-2", "a-leader-3")
kill(nodes["a-follower-2"])
IDS = range(1, 41)
for id in IDS:
    assert not isinstance(writes_within(20, passwords["write"], id), Err)


def positions(thief):
    "Each shard's history, nonce, term, index and version at the first leader."
    thief.send(b"\1\0" + blob(bytes(range(SHARDS))))
    found, seen = {}, time.time()
    while len(found) < SHARDS and time.time() < seen + 5:
        body = thief.receive(2)
        count = numbers(body, 2)[1]
        fields = numbers(body, 2 + 8 * count)[2:]
        found |= {fields[at]: fields[at + 1 : at + 6] for at in range(0, len(fields), 8)}
    return found


def restart_first():
    kill(nodes[FIRST])
    nodes[FIRST] = start(FIRST)
    for _ in range(300):
        try:
            return Thief("a-follower-2", 4)
        except (OSError, ValueError, AssertionError):
            time.sleep(0.1)


thief = Thief("a-follower-2", 4)
for name in OTHERS:
    nodes[name].send_signal(signal.SIGSTOP)
committed = positions(thief)
# These fill the sockets of the paused voters, so that no later entry reaches them.
for _ in range(12):
    thief.propose(slot(1000) * SHARDS // 16384, put(1000, b"t", os.urandom(1 << 20)), secs=0)
for id in IDS:
    thief.propose(slot(id) * SHARDS // 16384, put(id, b"t", b"never committed"), secs=0)
time.sleep(0.5)

thief = restart_first()
time.sleep(1)
for shard, (history, nonce, term, index, version) in committed.items():
    for ahead in range(1, 30):
        thief.send(b"\x12" + b"".join(map(varint, (shard, history, nonce, term, index + ahead, version))))
time.sleep(0.5)
applied = [shard for shard, position in positions(thief).items() if position[3] > committed[shard][3]]
reader = login(passwords["read"])
reader.s.sendall(b"".join(enc("OBJ.GET", id) for id in IDS))
shown = [id for id in IDS if "never" in repr(reader.read())]
print(f"the shards {applied} applied entries that one voter of three had; an honest follower shows them in {len(shown)} objects")

kill(nodes[FIRST])
for name in OTHERS:
    nodes[name].send_signal(signal.SIGCONT)
time.sleep(6)
nodes[FIRST] = start(FIRST)
time.sleep(8)
print(*[line for line in liana("status", env=operator(passwords))[1].splitlines() if line.startswith("! shard")])
verdict(
    bool(applied),
    f"a follower's key made a restarted leader apply uncommitted entries, and clients read them in {len(shown)} objects" if applied else "no uncommitted entry was applied",
)
