"""Every disk takes 50 ms for each read, and the leaders have restarted. Consumers follow the feed through each follower in turn, while a backup is made.
The pages of some streams then take over a second and are left out of their reply, so more than 1% of the changes come late.
"""

from cluster import *

start("--disk-faults", "--leader-memory", "1MiB")
for _ in range(3):
    C().many(enc("OBJ.PUT", id, "t", os.urandom(300)) for id in range(6000))
    for action in ("kill", "start"):
        for region in "abc":
            must(action, f"{region}-leader-1")
    healthy()
for region in "abc":
    must("slow-disk", region, "--ms", 50)
followers = [ports(f"{region}-follower-1")[0] for region in "abc"]
streams = [f"changes:{shard}" for shard in range(12)]
acknowledged, delays, is_running = {}, [], True


def write(first):
    c = C()
    for id in range(first, first + 1000):
        if is_running and not isinstance(c("OBJ.PUT", id, "t", os.urandom(300)), Err):
            acknowledged[b"%d" % id] = time.time()


def consume(turn):
    clients = [*map(C, followers)]
    ends = [clients[0]("XINFO", "STREAM", stream) for stream in streams]
    positions = {stream.encode(): end[end.index(b"last-generated-id") + 1] for stream, end in zip(streams, ends)}
    while is_running:
        turn += 1
        reply = clients[turn // 8 % 3]("XREAD", "COUNT", 200, "BLOCK", 1000, "STREAMS", *positions, *positions.values())
        for stream, entries in [] if isinstance(reply, Err) else reply or []:
            positions[stream] = entries[-1][0]
            delays.extend(time.time() - acknowledged.get(fields[fields.index(b"id") + 1], time.time()) for _, fields in entries)
        time.sleep(0.1)


threads = [threading.Thread(target=consume, args=(8 * n,)) for n in range(2)]
threads += [threading.Thread(target=write, args=(10_000 + 1000 * n,)) for n in range(20)]
for thread in threads:
    thread.start()
    time.sleep(0.3)
delays.clear()
status, output = admin("backup", f"{TMP}/backup")
assert status == 0, output
time.sleep(8)
is_running = False
late = sum(delay > 1 for delay in delays)
verdict(late > len(delays) / 100, f"{late} of {len(delays)} changes came over a second late, the last after {max(delays):.1f} s")
