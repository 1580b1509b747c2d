"""Servers for the tests. LIANA names the program, and PORT the first of the ports that they may use."""

import contextlib
import os
import re
import subprocess
import time
from dataclasses import dataclass

import pytest
import requests

LIANA = os.environ["LIANA"]
PORT = int(os.environ["PORT"])


@dataclass
class Server:
    url: str
    clients: str
    folder: str

    def __call__(self, method, path, body=None, **query):
        return requests.request(method, self.url + path, json=body, params=query, timeout=10)

    @contextlib.contextmanager
    def with_fault(self, fault, target):
        liana("fault", "--dir", self.folder, fault, target).check_returncode()
        try:
            yield
        finally:
            liana("fault", "--dir", self.folder, *(["start", target] if fault == "kill" else ["heal"]))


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
        url = re.search(r"console at (http://[^/\s]+)", process.stdout.readline())[1]
        server = Server(url, f"127.0.0.1:{port}", folder)
        for name, inverse in [("friend", "friend"), ("close-friend", "close-friend"), ("likes", "liked-by")]:
            assert server("PUT", f"/v1/link-types/{name}", {"inverse": inverse}).status_code == 200
        yield server
    finally:
        process.terminate()
        process.wait()


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with running(PORT, str(tmp_path_factory.mktemp("serve")), "serve", "--data") as server:
        yield server


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = str(tmp_path_factory.mktemp("dev") / "cluster")
    with running(PORT + 10, folder, "dev", "--regions", "east,west,south", "--followers", "1", "--dir") as server:
        yield server
