"""What the client checks for each connection, and before it sends."""

import socket
import threading
import time
from contextlib import closing, suppress

import pytest

import liana
from liana import query
from liana._core.reads import Reads
from liana._core.sessions import next_round
from liana._core.writes import Write
from liana._io.connection import encode


class Tunnel:
    """An address that can be moved to another follower, as a name or a load balancer can."""

    def __init__(self, target):
        self._target, self._streams, self.passed = target, [], []
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def move(self, target):
        self._target, streams, self._streams = target, self._streams, []
        for stream in streams:
            with stream, suppress(OSError):
                stream.shutdown(socket.SHUT_RDWR)

    def close(self):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()
        self.move(None)

    def _accept(self):
        with suppress(OSError):
            while near := self._listener.accept()[0]:
                far = socket.create_connection(self._target.split(":"))
                self._streams += [near, far]
                for ends in (near, far), (far, near):
                    threading.Thread(target=self._copy, args=ends, daemon=True).start()

    def _copy(self, source, sink):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                self.passed.append(data)
                sink.sendall(data)


def test_a_write_waits_for_the_reply_to_a_recent_lease(connect, followers, monkeypatch):
    """So the follower can refuse a write that a proxy has held, whatever the client's clocks say."""
    with closing(Tunnel(followers[0].address)) as tunnel:
        session, now = connect(tunnel.address, retry_for=30).session(), time.time
        for ahead in 0, 16:
            monkeypatch.setattr(time, "time", lambda ahead=ahead: now() + ahead)
            tunnel.passed.clear()
            while sum(b"OBJ.NEWID" in data for data in tunnel.passed) < 3:
                session.new_id()
            first = next(at for at, data in enumerate(tunnel.passed) if b"OBJ.NEWID" in data)
            assert tunnel.passed[first - 2 : first] == [encode(("CLIENT", "LEASE")), b"+OK\r\n"]


def test_no_write_goes_to_an_address_that_has_moved_to_another_region(connect, nodes, followers):
    with closing(Tunnel(followers[0].address)) as tunnel:
        graph = connect(tunnel.address, retry_for=30)
        graph.topology()
        tunnel.move(next(node.address for node in nodes if node.region == "oregon" and node.address))
        ids = [graph.session().new_id() for _ in range(20)]
        assert {graph.locate(id).home for id in ids} == {"virginia"}


def test_no_read_goes_to_an_address_that_has_moved_to_another_region(connect, nodes, followers, id):
    with closing(Tunnel(followers[0].address)) as tunnel:
        graph = connect(tunnel.address, retry_for=30)
        graph.topology()
        tunnel.move(next(node.address for node in nodes if node.region == "oregon" and node.address))
        time.sleep(0.1)
        assert graph.session().read(*map(query.obj, range(id, id + 100))) == (None,) * 100
        assert b"\r\nREAD\r\n" not in b"".join(tunnel.passed)


def test_a_fresh_read_and_a_plain_read_have_different_origins(graph, id, monkeypatch):
    """Otherwise the plain read would be allowed an older answer, as reads of one connection are."""
    origins, admit = set(), Reads._admit
    monkeypatch.setattr(Reads, "_admit", lambda *args: origins.add((args[3], bool(args[4]))) or admit(*args))
    for fresh in (False, True) * 3:
        graph.session().get(query.obj(id), fresh=fresh)
    assert len({origin for origin, _ in origins}) == len(origins)


def test_a_write_that_cannot_be_sent_fails_alone_however_late_in_its_batch(connect, id):
    batch = connect(retry_for=60).session().batch()
    for each in range(id, id + 1000):
        batch.delete_object(each)
    batch.put_object(id, "post", "cut short \ud83d")
    batch.put_object(id, "post", b"x" * (17 << 20))
    batch.delete_object(id, once="\ud83d")
    batch.put_object(id, "post", "fine")
    kinds = [liana.Changed] * 1000 + [liana.InvalidCommand] * 3 + [liana.Put]
    assert list(map(type, batch.send())) == kinds


def test_arguments_that_hiredis_would_crash_on_or_garble_are_refused(connect, id):
    batch = connect().session().batch()
    batch.delete_object(id, if_version=1 << 20_000)
    batch.put_object(id, "post", memoryview(b"abcd")[::2])
    with pytest.raises(liana.InvalidCommand):
        batch.delete_object(1 << 20_000)
    assert list(map(type, batch.send())) == [liana.InvalidCommand] * 2


def test_a_batch_of_large_writes_is_sent_a_few_megabytes_at_a_time():
    writes = [Write(1, ("OBJ.PUT", 1, "post", "x" * size), None, liana.Put) for size in [1 << 20] * 20]
    assert [len(next_round(writes, start, 4)) for start in (0, 8, 16)] == [8, 8, 4]
