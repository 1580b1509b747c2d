"""A follower is cut off, and its thread for the leaders then gets the CPU only now and then, though never 1.5 s late. After the heal each of its handshakes times out.
The other threads take that for a network partition, and answer hits, where promise 4 demands the newer object or OVERLOADED.
"""

import ctypes
import struct
from pathlib import Path

from cluster import *

THREADS, PAUSE = 3, 1
PTRACE_SYSCALL, PTRACE_SEIZE, PTRACE_INTERRUPT, PTRACE_DETACH, PTRACE_GET_SYSCALL_INFO = 24, 0x4206, 0x4207, 17, 0x420E
TRACE_SYSGOOD, ENTRY, ALL_THREADS = 1, 1, 0x40000000
EPOLL_WAITS = {"x86_64": (232, 281, 441), "aarch64": (22, 441)}[os.uname().machine]


def starve(thread, is_over):
    "Pauses the thread before each iteration of its event loop."
    ptrace, info = ctypes.CDLL(None).ptrace, ctypes.create_string_buffer(32)
    assert ptrace(PTRACE_SEIZE, thread, 0, TRACE_SYSGOOD) == 0 and ptrace(PTRACE_INTERRUPT, thread, 0, 0) == 0
    while os.waitpid(thread, ALL_THREADS) and not is_over.is_set():
        assert ptrace(PTRACE_GET_SYSCALL_INFO, thread, len(info), info) > 0
        kind, call = struct.unpack("B23xQ", info)
        if kind == ENTRY and call in EPOLL_WAITS:
            time.sleep(PAUSE)
        ptrace(PTRACE_SYSCALL, thread, 0, 0)
    ptrace(PTRACE_DETACH, thread, 0, 0)


start("--threads", THREADS, "--follower-memory", "256MiB")
ids = [id for id, _ in ids_by_shard(C()).values()]
readers = [(C(ports("c-follower-1")[0]), id) for id in ids[:10] for _ in range(THREADS)]
for id in ids:
    saved(C(), "OBJ.PUT", id, "t", "old")
assert all(reader("OBJ.GET", id, "FRESH")[2] == b"old" for reader, id in readers)
must("isolate", "c-follower-1")
time.sleep(4)
tasks = Path(f"/proc/{open(f'{TMP}/dev/c-follower-1/pid').read().strip()}/task").iterdir()
thread = min(int(task.name) for task in tasks if (task / "comm").read_text().strip() == "follower")
is_over = threading.Event()
starver = threading.Thread(target=starve, args=(thread, is_over))
starver.start()
for id in ids:
    saved(C(), "OBJ.PUT", id, "t", "new")
must("heal")
time.sleep(8)
for reader, id in readers:
    reader.s.sendall(enc("OBJ.GET", id))
time.sleep(2)
is_over.set()
starver.join()
answers = [reader.read() for reader, _ in readers]
stale = sum(not isinstance(answer, Err) and answer[2] == b"old" for answer in answers)
verdict(stale, f"{stale} of {len(answers)} answers were stale, 8 s after the heal")
