"""Servers for the tests. LIANA names the program, and PORT the first of the ports that they may use.

If KEYS names a key folder, `server` uses it and has SHARDS shards, and each request has the least role that it needs.
"""

import contextlib
import itertools
import os
import re
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import pytest
import redis
import requests

LIANA = os.environ["LIANA"]
PORT = int(os.environ["PORT"])
KEYS = os.environ.get("KEYS")
NUMBERS = itertools.count(1_000_000)


def is_missing(program):
    """CI skips nothing, so there a test fails for lack of its program."""
    return not shutil.which(program) and "CI" not in os.environ


def least_role(method, path):
    """As docs/operate/security.md gives it."""
    if method == "GET" or path in ("/v1/read", "/v1/plan", "/v1/changes/read"):
        return "read"
    return "admin" if path.startswith("/v1/link-types/") else "write"


@dataclass
class Server:
    url: str
    clients: str
    folder: str

    def __call__(self, method, path, body=None, **query):
        return self.send(method, path, json=body, params=query)

    def send(self, method, path, role=None, headers=(), **options):
        headers = dict(headers)
        if KEYS:
            password = os.environ[f"LIANA_{(role or least_role(method, path)).upper()}_PASSWORD"]
            headers["authorization"], options["verify"] = f"Bearer {password}", f"{KEYS}/ca.pem"
        return requests.request(method, self.url + path, headers=headers, timeout=10, **options)

    def redis(self, **options):
        """One connection of a stock client to the first follower."""
        return redis.Redis.from_url(f"redis://{self.clients}", decode_responses=True, single_connection_client=True, **options)

    def status(self, *flags):
        return liana("status", "--connect", self.clients, *flags)

    def node_url(self, name):
        return "http://" + next(node["http"] for node in self("GET", "/v1/topology").json()["nodes"] if node["name"] == name)

    def metric(self, node, series):
        """A series that has not appeared yet counts as zero."""
        found = re.search(f"^{re.escape(series)} (.*)", requests.get(self.node_url(node) + "/metrics", timeout=10).text, re.M)
        return float(found[1]) if found else 0

    @contextlib.contextmanager
    def with_fault(self, fault, target, *flags):
        liana("fault", "--dir", self.folder, fault, target, *flags).check_returncode()
        try:
            yield
        finally:
            undo = {"kill": ["start", target], "pause": ["resume", target]}
            liana("fault", "--dir", self.folder, *undo.get(fault, ["heal"]))


@contextlib.contextmanager
def repeating(action):
    """Calls the action again and again on another thread, with a number that is new each time."""
    is_over = threading.Event()

    def repeat():
        while not is_over.wait(0.01):
            action(next(NUMBERS))

    with ThreadPoolExecutor() as pool:
        running = pool.submit(repeat)
        try:
            yield
        finally:
            is_over.set()
        running.result()


def eventually(holds):
    deadline = time.monotonic() + 30
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def liana(*arguments):
    return subprocess.run([LIANA, *arguments], capture_output=True, text=True, timeout=120)


@contextlib.contextmanager
def running(port, folder, *arguments):
    process = subprocess.Popen([LIANA, *arguments, folder, "--port", str(port)], stdout=subprocess.PIPE, text=True)
    try:
        url = re.search(r"console at (https?://[^/\s]+)", process.stdout.readline())[1]
        server = Server(url, f"127.0.0.1:{port}", folder)
        for name, inverse in [("friend", "friend"), ("close-friend", "close-friend"), ("likes", "liked-by")]:
            assert server("PUT", f"/v1/link-types/{name}", {"inverse": inverse}).status_code == 200
        yield server
    finally:
        process.terminate()
        process.wait()


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    flags = ["--keys", KEYS, "--shards", os.environ["SHARDS"]] if KEYS else []
    with running(PORT, str(tmp_path_factory.mktemp("serve")), "serve", *flags, "--data") as server:
        yield server


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = str(tmp_path_factory.mktemp("dev") / "cluster")
    with running(PORT + 10, folder, "dev", "--regions", "east,west,south", "--followers", "1", "--dir") as server:
        yield server
