"""Pipelined writers that are cheap enough for Python to keep a cluster busy."""

import multiprocessing as mp

from harness import C


def _write(port, make, start, stop, step, results):
    c = C(port, timeout=60)
    c.many((make(i) for i in range(start, stop, step)), batch=1000)
    results.put(True)


def write_all(ports, make, count, writers=6):
    "Sends make(0) to make(count - 1), and sends refused ones again."
    results = mp.Queue()
    ps = [
        mp.Process(target=_write, args=(ports[k % len(ports)], make, k, count, writers, results), daemon=True)
        for k in range(writers)
    ]
    [p.start() for p in ps]
    [results.get(timeout=240) for _ in ps]
    [p.join() for p in ps]
