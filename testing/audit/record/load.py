"""Runs the clients, and the feed benchmark as further load."""

import contextlib
import multiprocessing
import random
import subprocess

from .clients import INVERSES
from .recorder import Recorder


def run_client(kind, cluster, number, seed, stop):
    recorder = Recorder(cluster.folder / "history", f"{kind.__name__}{number}", cluster.ports)
    client = kind(cluster, recorder, random.Random(f"{seed} {number}"), number)
    try:
        while not stop.is_set():
            client.step()
    finally:
        client.finish()


@contextlib.contextmanager
def clients(cluster, recorder, kinds, seed, first_number=0):
    definitions = [["LINK.DEFINE", type, "INVERSE", inverse] for type, inverse in INVERSES.items()]
    recorder.call("define", cluster.followers[0], definitions)
    stop = multiprocessing.Event()
    processes = [
        multiprocessing.Process(target=run_client, args=(kind, cluster, number, seed, stop))
        for number, kind in enumerate(kinds, first_number)
    ]
    for process in processes:
        process.start()
    try:
        yield
    finally:
        stop.set()
        for process in processes:
            process.join()
    if any(process.exitcode for process in processes):
        raise RuntimeError("a client crashed, so the history is incomplete")


@contextlib.contextmanager
def renders(cluster, rate=1000):
    """The benchmark is only load here. The audit neither records nor trusts its verdict."""
    graph = ["--address", cluster.address, "--users", "300"]
    cluster.run("bench", "load", *graph).check_returncode()
    flags = ["--route", "--no-metrics", "--rate", str(rate), "--seconds", "900"]
    with open(cluster.folder / "bench.log", "w") as log:
        bench = subprocess.Popen([cluster.program, "bench", "run", *graph, *flags], stdout=log, stderr=log)
    try:
        yield
        if bench.poll() is not None:
            raise RuntimeError("the benchmark ended early, so the faults had too little load")
    finally:
        bench.kill()
        bench.wait()
