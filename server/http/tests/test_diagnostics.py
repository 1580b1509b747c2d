"""`SLOWLOG`, `CLIENT LIST` and the metrics of each command, as a stock Redis client and an operator see them."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis
from conftest import NUMBERS, eventually, repeating

FOLLOWER, LEADER = "east-follower-1", "east-leader-1"


def newest_entry(cluster, start):
    """The newest entry of the slow log whose command begins so, and its explanation as a dictionary."""
    entry = next(entry for entry in cluster.redis().slowlog_get(-1) if entry["command"].startswith(start.encode()))
    words = entry["command"].decode().rpartition("(")[2].rstrip(")").split()
    return entry, dict(word.partition("=")[::2] for word in words)


def line_of(cluster, name):
    return next((line for line in cluster.redis().client_list() if line["name"] == name), None)


@pytest.mark.parametrize("protocol", [2, 3])
def test_a_read_that_waits_for_a_leader_is_one_entry_which_names_the_client_the_item_and_the_leader(cluster, protocol):
    eventually(lambda: cluster.status().returncode == 0)
    db, name, id = cluster.redis(protocol=protocol), f"feed-{protocol}", next(NUMBERS)
    db.client_setname(name)
    db.execute_command("OBJ.GET", 1)
    with ThreadPoolExecutor() as pool, cluster.with_fault("pause", LEADER):
        pool.submit(db.execute_command, "READ", "OBJ", 1, "RANGE", id, "likes", 0, 10, "COUNT", id, "likes", "SESSION", "")
        eventually(lambda: line_of(cluster, name)["oll"] == "1")
        time.sleep(0.2)

    entry, explanation = newest_entry(cluster, f"READ OBJ 1 RANGE {id} likes 0 10 COUNT {id} likes SESSION (redacted) (leader=")
    assert (entry["client_name"].decode(), entry["client_address"].decode()) == (name, line_of(cluster, name)["addr"])
    assert 200_000 <= entry["duration"] < 5_000_000 and abs(entry["start_time"] - time.time()) < 60
    assert (explanation["id"], explanation["shard"]) == (str(id), str(db.execute_command("LOCATE", id)[0]))
    assert "-leader-" in explanation["node"]
    assert sum(b"%d" % id in entry["command"] for entry in db.slowlog_get(-1)) == 1
    eventually(lambda: int(line_of(cluster, name)["slow-cmds"]) >= 1)


def test_a_read_that_crosses_regions_says_why_and_the_cluster_stays_healthy(cluster):
    db = cluster.redis()
    # The round trip alone is about 85 ms, and a read is late only from 100.
    with cluster.with_fault("degrade", "--jitter-ms", "60"), repeating(lambda id: db.execute_command("OBJ.GET", id, "FRESH")):
        eventually(lambda: all(text in cluster.status().stdout for text in ["ask for FRESH", "The cluster is healthy"]))
    assert "freshness" in newest_entry(cluster, "OBJ.GET")[1]

    eventually(lambda: cluster.status().returncode == 0)
    id = next(NUMBERS)
    db.pipeline(transaction=False).execute_command("OBJ.PUT", id, "post", "").execute_command("OBJ.GET", id).execute()
    assert "own_writes" in newest_entry(cluster, f"OBJ.GET {id}")[1]


def test_a_slow_write_is_logged_with_its_data_shortened(cluster):
    eventually(lambda: cluster.status().returncode == 0)
    db, id = cluster.redis(client_name="writer"), next(NUMBERS)
    with ThreadPoolExecutor() as pool, cluster.with_fault("pause", LEADER):
        pool.submit(db.execute_command, "OBJ.PUT", id, "post", "x" * 5000)
        eventually(lambda: line_of(cluster, "writer")["cmd"] == "obj.put")
        time.sleep(1.1)
    explanation = newest_entry(cluster, f"OBJ.PUT {id} post {'x' * 128}... (4872 more bytes)")[1]
    assert {"commit", "write_queue"} & explanation.keys()


def test_hits_behind_a_stalled_thread_are_late_until_the_stalls_end(cluster):
    db = cluster.redis()
    with cluster.with_fault("stall", FOLLOWER, "--ms", "400", "--every-ms", "600"):
        with repeating(lambda _: db.execute_command("LINK.COUNT", 7, "likes")):
            eventually(lambda: f"node {FOLLOWER}: reads are late, waiting for the follower's threads" in cluster.status().stdout)
    assert "follower" in newest_entry(cluster, "LINK.COUNT 7 likes")[1]
    with repeating(lambda _: db.execute_command("LINK.COUNT", 7, "likes")):
        eventually(lambda: cluster.status().returncode == 0)


def test_the_log_is_counted_and_reset_and_a_blocking_read_of_the_feed_is_not_in_it(cluster):
    db = cluster.redis()
    for _ in range(2):
        db.execute_command("OBJ.GET", 1, "FRESH")
    newer, older = db.slowlog_get(2)
    assert newer["id"] == older["id"] + 1 and db.slowlog_len() >= 2
    assert db.slowlog_reset()
    db.xread({"changes:0": "$"}, block=1100)
    assert (db.slowlog_len(), db.slowlog_get()) == (0, [])
    with pytest.raises(redis.ResponseError, match="SLOWLOG takes"):
        db.execute_command("SLOWLOG", "NONSENSE")


def test_every_thread_lists_every_connection_until_it_closes(server):
    clients = [server.redis(client_name=f"app-{number}") for number in range(8)]
    clients[0].execute_command("HELLO", 3, "SETNAME", "a name\nid=7")
    names = {"a_name_id_7", *(f"app-{number}" for number in range(1, 8))}
    for db in clients:
        assert {line["name"] for line in db.client_list()} >= names
    [line] = clients[1].client_list(client_id=[str(clients[2].client_id())])
    assert (line["name"], line["laddr"], line["lib-ver"]) == (clients[2].client_getname(), server.clients, redis.__version__)

    clients[3].execute_command("OBJ.GET", 1)
    eventually(lambda: line_of(server, "app-3")["cmd"] == "obj.get")
    clients[3].connection.disconnect()
    eventually(lambda: line_of(server, "app-3") is None)


def test_each_command_is_counted_once_however_it_ends(server):
    db = server.redis()
    count = lambda name, command: server.metric("local-follower-1", f'liana_command{name}{{command="{command}"}}')
    for _ in range(3):
        db.execute_command("LINK.PAGE", 1, "likes", 5, 5, 5)
    db.pipeline().execute_command("LINK.PAGE", 2, "likes", 5, 5, 5).execute()
    db.pipeline().execute_command("LINK.DEL", 1, "likes", 2).execute()
    for command in ["LINK.PAGE 1", "OBJ.DEL 1 IFVERSION 5", "NONSENSE"]:
        with pytest.raises(redis.ResponseError):
            db.execute_command(*command.split())

    expected = {"link.page": (5, 1, 4), "exec": (2, 0, 1), "obj.del": (1, 1, 1), "unknown": (1, 1, 0)}
    counts = lambda command: tuple(count(name, command) for name in ["s_total", "_errors_total", "_duration_seconds_count"])
    eventually(lambda: {command: counts(command) for command in expected} == expected)
