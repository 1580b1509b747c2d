"""Three regions with no proxy between them. Regions a and b share this network namespace, and c has its own.
A thread carries the packets between the two, which takes 20 ms each way. It needs root and /dev/net/tun."""

import atexit
import collections
import ctypes
import fcntl
import os
import select
import signal
import socket
import struct
import subprocess
import threading
import time

from harness import BIN, TMP, C, Err, liana, verdict

CLONE_NEWNET, TUNSETIFF, BARE_TUN, DELAY = 0x40000000, 0x400454CA, 0x1001, 0.02
HOSTS = {"a": "10.9.0.1", "b": "10.9.0.2", "c": "10.9.0.3"}
libc, is_cut, nodes = ctypes.CDLL(None), threading.Event(), {}
# If this has any ports, a cut drops only their packets.
blocked_ports = set()
atexit.register(lambda: [(node.kill(), node.wait()) for node in nodes.values()])


def new_namespace(regions):
    assert libc.unshare(CLONE_NEWNET) == 0, "this script needs root"
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH22x", b"wan", BARE_TUN))
    addresses = "".join(f"addr add {HOSTS[region]}/24 dev wan\n" for region in regions)
    subprocess.run(["ip", "-batch", "-"], input=f"link set lo up\n{addresses}link set wan up\n".encode())
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY), tun


def carry(first, second):
    packets = collections.deque()
    while True:
        wait = max(0, packets[0][0] - time.monotonic()) if packets else None
        for tun in select.select([first, second], [], [], wait)[0]:
            packet = os.read(tun, 2048)
            is_spared = blocked_ports and blocked_ports.isdisjoint(struct.unpack("!HH", packet[20:24]))
            if is_spared or not is_cut.is_set():
                packets.append((time.monotonic() + DELAY, second if tun == first else first, packet))
        while packets and packets[0][0] <= time.monotonic():
            os.write(*packets.popleft()[1:])


def connect(region):
    client = C.__new__(C)
    client.s = socket.create_connection((HOSTS[region], 7379), 30)
    client.f = client.s.makefile("rb")
    return client


def save(client, value):
    assert any(not isinstance(client("OBJ.PUT", 1, "t", value), Err) or time.sleep(0.5) for _ in range(60))


def cut_off_c(c_leader=BIN):
    "Region c is cut off, and misses a write. Returns a client of c."
    (far, far_tun), (near, near_tun) = new_namespace("c"), new_namespace("ab")
    threading.Thread(target=carry, args=(far_tun, near_tun), daemon=True).start()
    os.chdir(TMP)
    with open("rtt.json", "w") as file:
        file.write("[[0, 2, 40], [2, 0, 40], [40, 40, 0]]")
    places = [f"--{role}={it}={HOSTS[it]}" for role in ("leader", "follower") for it in HOSTS]
    subprocess.run([c_leader, "init", "--insecure", "--rtt=rtt.json", "--shards=3", *places], check=True)
    for region in "cab":
        libc.setns(far if region == "c" else near, CLONE_NEWNET)
        for name in f"{region}-leader-1", f"{region}-follower-1":
            flags = (
                f"--cluster cluster.toml --node {name} --data {name} --threads 1 --memory 32MiB --insecure"
            )
            program, log = c_leader if name == "c-leader-1" else BIN, open(f"{name}.log", "w")
            nodes[name] = subprocess.Popen([program, "serve", *flags.split()], stdout=log, stderr=log)
    status, output = liana("bootstrap", "--cluster", "cluster.toml")
    assert status == 0, output
    writer = connect("a")
    libc.setns(far, CLONE_NEWNET)
    reader = connect("c")
    libc.setns(near, CLONE_NEWNET)
    save(writer, "old")
    time.sleep(3)
    is_cut.set()
    time.sleep(6)
    save(writer, "new")
    return reader


def hang_remote_leaders(c_leader=BIN):
    reader = cut_off_c(c_leader)
    assert reader("OBJ.GET", 1)[2] == b"old", "the control failed"
    for region in "ab":
        nodes[f"{region}-leader-1"].send_signal(signal.SIGSTOP)
    return reader


def count_answers(reader, seconds):
    answers, end = collections.Counter(), time.monotonic() + seconds
    while time.monotonic() < end:
        reply = reader("OBJ.GET", 1)
        answers[reply.split()[0] if isinstance(reply, Err) else reply[2].decode()] += 1
        time.sleep(0.25)
    return dict(answers)


def heal_and_judge(reader):
    "Region c may not answer with its stale copy after the heal, and must when it is cut off again."
    is_cut.clear()
    time.sleep(5)
    healed = count_answers(reader, 15)
    is_cut.set()
    cut = count_answers(reader, 6)
    is_wrong = set(healed) != {"OVERLOADED"} or set(cut) != {"old"}
    verdict(is_wrong, f"from 5 s after the heal the answers were {healed}, and after a new cut {cut}")
