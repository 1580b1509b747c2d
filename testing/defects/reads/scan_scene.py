"""Three regions and a proxy in a. Shard 1 is homed in b."""

import glob
import json
import os
import threading
import time
import tomllib

from harness import PORT, TMP, C, Err, enc, fault, ready, spawn, timed

CONTROL = os.environ.get("CONTROL")
PROXY = PORT + 1500


def start(*more, followers=1, rtt=20):
    json.dump([[rtt * (i != j) for j in range(3)] for i in range(3)], open(f"{TMP}/rtt", "w"))
    p = ready(
        spawn(
            [
                "dev",
                "--dir",
                f"{TMP}/dev",
                "--port",
                PORT,
                "--regions",
                "a,b,c",
                "--shards",
                3,
                "--followers",
                followers,
                "--threads",
                1,
                "--follower-memory",
                "32MiB",
                "--leader-memory",
                "64MiB",
                "--rtt",
                f"{TMP}/rtt",
                *more,
            ],
            "dev.log",
        )
    )
    assert p.ok, p.log()
    spawn(["proxy", "--port", PROXY, "--threads", 1, "--connect", f"127.0.0.1:{PORT}"], "proxy.log")
    until(lambda: C(PROXY)("PING") == "PONG")
    return followers


def until(f, secs=40):
    end = time.time() + secs
    while time.time() < end:
        try:
            if f():
                return
        except OSError:
            pass
        time.sleep(0.1)
    raise AssertionError("set-up timed out")


def retried(c, *words):
    for _ in range(10):
        r = c(*words)
        if not isinstance(r, Err):
            return r
        assert not r.startswith("ERR"), r
    raise AssertionError(r)


def must(*a):
    rc, out = fault(*a)
    assert rc == 0, out


def detour(leaders=("a-leader-1",)):
    for leader in leaders:
        for r in "bc":
            must("cut", r, leader)


def together(jobs):
    out = {}
    ts = [threading.Thread(target=lambda k=k, j=j: out.__setitem__(k, timed(j))) for k, j in jobs.items()]
    [t.start() for t in ts]
    [t.join() for t in ts]
    return {k: out[k] for k in jobs}


def port_of(name):
    cfg = tomllib.load(open(glob.glob(f"{TMP}/dev/*.toml")[0], "rb"))
    return int(
        next(x for x in cfg.get("nodes", cfg.get("node")) if x["name"] == name)["client"].split(":")[1]
    )


def graph(*more, **kw):
    "Returns a client in b, shard 1's ids, and each id's commands for a page of its object and of its link."
    start(*more, **kw)
    a = C()
    retried(a, "LINK.DEFINE", "tag")
    a.many(
        x
        for i in range(1, 60)
        for x in (enc("OBJ.PUT", i, "post", "before"), enc("LINK.ADD", i, "tag", 1, "DATA", "before"))
    )

    def pages(cmd, t):
        cur, out = "0", {}
        while cur is not None:
            page = [cmd, t, cur, "COUNT", 1, "PART", 1, 3]
            cur, items = retried(a, *page)
            if items:
                out[items[0][0]] = page
        return out

    objects, links = pages("OBJ.SCAN", "post"), pages("LINK.SCAN", "tag")
    time.sleep(1)
    return C(port_of("b-follower-1")), list(objects), objects, links


def reach(i, port=PORT):
    until(lambda: "during" in str(C(port)("OBJ.GET", i)))
    time.sleep(3)


def fall_back(page):
    must("isolate", "a")
    until(lambda: "before" in str(C()(*page)))
    time.sleep(2)
