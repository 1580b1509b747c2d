"""Runs each stock client's example against a cluster of its own, and sees where its reads arrive.

scripts/test/clients.sh installs the clients, and sets LIANA_BIN, LIBRARIES and PORT.
"""

import base64
import binascii
import contextlib
import os
import random
import re
import shutil
import ssl
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from pathlib import Path

import pytest
import redis

HERE = Path(__file__).parent
LIBRARIES = Path(os.environ["LIBRARIES"])
PORT = int(os.environ["PORT"])
JAVA = ["java", "-cp", f"{LIBRARIES}/java/*"]
EXAMPLES = {
    "redis_py": [sys.executable, HERE / "python/example.py"],
    "ioredis": ["node", HERE / "node/example.mjs"],
    "go_redis": [LIBRARIES / "go-example"],
    "jedis": [*JAVA, HERE / "java/JedisExample.java"],
    "lettuce": [*JAVA, HERE / "java/LettuceExample.java"],
}
FOLLOW_WITHIN_SECONDS = 10
STORED_IDS = random.sample(range(2**63 - 1), 3000)


@contextlib.contextmanager
def running(command, **options):
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


class Cluster:
    """One region. Its first follower is the one that stays up, and answers this test's own questions."""

    def __init__(self, folder):
        self.folder, settings = folder, folder / "client.env"
        self.secrets = dict(re.findall(r"(\w+)='(.*)'", settings.read_text())) if settings.exists() else {}
        self.authority, self.password = self.secrets.get("LIANA_CA"), self.secrets.get("LIANA_PASSWORD")
        security = {"ssl": True, "ssl_ca_certs": self.authority} if self.authority else {}
        self.db = redis.Redis("127.0.0.1", PORT, password=self.password, decode_responses=True, **security)
        writes = self.db.pipeline(transaction=False)
        for id in STORED_IDS:
            writes.execute_command("OBJ.PUT", id, "post", f"post {id}")
        writes.execute()

    def fault(self, *words):
        subprocess.run([os.environ["LIANA_BIN"], "fault", "--dir", self.folder, *words], check=True)

    def owners(self):
        """The port of each slot's owner."""
        ranges = self.db.execute_command("CLUSTER", "SLOTS")
        return [port for first, last, (_, port, _) in ranges for _ in range(first, last + 1)]

    def reads(self, ports):
        """How many items each of the followers with these cluster ports has read."""
        config = self.db.execute_command("CONFIG.GET")
        nodes = re.findall(r'"cluster_client":"[^"]*:(\d+)","http":"([^"]*)"', config)
        return Counter({int(port): self._reads_at(http) for port, http in nodes if int(port) in ports})

    def _reads_at(self, http):
        tls = urllib.request.HTTPSHandler(context=self.authority and self._trust())
        request = urllib.request.Request(f"{'https' if self.authority else 'http'}://{http}/metrics")
        if self.password:
            request.add_header(
                "Authorization", "Basic " + base64.b64encode(f":{self.password}".encode()).decode()
            )
        with urllib.request.build_opener(urllib.request.ProxyHandler({}), tls).open(
            request, timeout=10
        ) as page:
            return sum(map(int, re.findall(r"^liana_reads_total\S+ (\d+)$", page.read().decode(), re.M)))

    def _trust(self):
        return ssl.create_default_context(cafile=self.authority)


@pytest.fixture(params=["plain", "secure"])
def cluster(request, tmp_path):
    flags = f"--port {PORT} --regions a --survive nothing --followers 3 --threads 1".split()
    flags += ["--secure"] if request.param == "secure" else []
    with running([os.environ["LIANA_BIN"], "dev", "--dir", tmp_path / "dev", *flags]) as dev:
        assert any(line.startswith("ready") for line in dev.stdout)
        yield Cluster(tmp_path / "dev")


def in_rotation(authority, keys):
    """Gives a `ca.pem` with a revocation and two authorities, of which the second has signed the nodes."""
    shutil.copytree(Path(authority).parent, keys)
    for words in ["ca", "add"], ["revoke", "a-leader-1"]:
        subprocess.run([os.environ["LIANA_BIN"], "keys", *words, "--keys", keys], check=True)
    first, second = re.findall(r".*?END CERTIFICATE-----\n", (keys / "ca.pem").read_text(), re.S)
    (keys / "ca.pem").write_text(second + first)
    return str(keys / "ca.pem")


@pytest.fixture(params=EXAMPLES)
def example(request, cluster, tmp_path):
    # Its only seed is the follower that will die.
    command, environment = (
        [*EXAMPLES[request.param], "127.0.0.1", str(PORT + 2)],
        os.environ | cluster.secrets,
    )
    if cluster.authority:
        environment["LIANA_CA"] = in_rotation(cluster.authority, tmp_path / "keys")
    with running(command, stdin=subprocess.PIPE, env=environment) as process:
        assert process.stdout.readline() == "liked by 9007199254740993\n"
        yield process


def is_routed(example, cluster, followers):
    """Makes the example read 200 objects. Returns whether each read reached its slot's owner."""
    ids, owners = random.sample(STORED_IDS, 200), cluster.owners()
    before = cluster.reads(set(owners))
    print(*ids, sep="\n", file=example.stdin, flush=True)
    answers = [example.stdout.readline().strip() for _ in ids]
    assert all(
        answer == f"post {id}" or answer.startswith("error") for id, answer in zip(ids, answers, strict=True)
    )
    expected = Counter(owners[binascii.crc_hqx(b"%d" % id, 0) % 16384] for id in ids)
    return len(expected) == followers and cluster.reads(set(owners)) - before == expected


def seconds_to_follow(example, cluster, followers):
    """Returns how long the client takes to reroute. One batch could match by chance, so three must match."""
    began, in_a_row = time.monotonic(), 0
    while in_a_row < 3:
        try:
            in_a_row = in_a_row + 1 if is_routed(example, cluster, followers) else 0
        except OSError:  # The follower that has just died was still listed, and has no metrics.
            in_a_row = 0
        if in_a_row <= 1:
            seconds = time.monotonic() - began
            assert seconds < FOLLOW_WITHIN_SECONDS
    return round(seconds, 1)


def test_a_client_reads_from_the_owners_while_followers_die_return_and_are_added(example, cluster):
    assert is_routed(example, cluster, followers=3)
    seconds = {}
    for *fault, followers in [
        ("kill", "a-follower-3", 2),
        ("start", "a-follower-3", 3),
        ("add", "a", "follower", 4),
    ]:
        cluster.fault(*fault)
        seconds[fault[0]] = seconds_to_follow(example, cluster, followers)
    print("seconds to follow:", seconds)


def test_the_document_quotes_the_examples_as_they_are():
    document = HERE / "../../docs/use/cluster-clients.md"
    quotes = re.findall(r"^From \[.*?\]\((.*?)\).*?```\w+\n(.*?)```", document.read_text(), re.M | re.S)
    assert len(quotes) == len(EXAMPLES)
    for path, code in quotes:
        assert " ".join(code.split()) in " ".join((document.parent / path).read_text().split())
