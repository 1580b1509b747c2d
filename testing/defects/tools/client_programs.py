"""What these scripts share: a `liana dev`, and small programs that are built on the checkout's own,
unchanged clients.
"""

import json
import shutil
import subprocess
import tomllib

from harness import PORT, TMP, os, ready, spawn

CONTROL = bool(os.environ.get("CONTROL"))
SOURCE = os.environ.get("LIANA_SOURCE") or os.path.abspath(f"{os.path.dirname(__file__)}/../../..")
os.chdir(TMP)


def start(*flags, regions="a,b,c", rtt=40, threads=1, memory="64MiB"):
    "Returns each node's table of the cluster file, by name, with `port` and `http_port` for a follower."
    n = len(regions.split(","))
    json.dump([[0 if i == j else rtt for j in range(n)] for i in range(n)], open("rtt.json", "w"))
    os.environ["LIANA_SAVED_CACHE"] = TMP
    small = ("--threads", threads, "--follower-memory", memory, "--leader-memory", memory)
    cluster = ready(
        spawn(
            [
                "dev",
                "--dir",
                f"{TMP}/dev",
                "--port",
                PORT,
                "--regions",
                regions,
                "--rtt",
                "rtt.json",
                *small,
                *flags,
            ],
            "dev.log",
        ),
        120,
    )
    assert cluster.ok, cluster.log()
    nodes = {it["name"]: it for it in tomllib.load(open(f"{TMP}/dev/cluster.toml", "rb"))["node"]}
    for it in nodes.values():
        it["http_port"] = int(it["http"].rsplit(":", 1)[1])
        if it["role"] == "follower":
            it["port"] = int(it["client"].rsplit(":", 1)[1])
    return nodes


def rust(name, text):
    "Builds offline, so the crates must have been fetched. CARGO_TARGET_DIR saves a minute on later runs."
    os.makedirs(f"{name}/src")
    open(f"{name}/src/main.rs", "w").write(text)
    open(f"{name}/Cargo.toml", "w").write(
        f'[package]\nname = "{name}"\nversion = "0.0.0"\nedition = "2024"\n[workspace]\n'
        "[profile.dev]\ndebug = false\nopt-level = 1\n[dependencies]\n"
        f'liana-client = {{ path = "{SOURCE}/clients/rust" }}\n'
        'tokio = { version = "1", features = ["macros", "rt-multi-thread", "time", "sync"] }\n'
    )
    shutil.copy(f"{SOURCE}/Cargo.lock", name)
    target = os.environ.get("CARGO_TARGET_DIR", f"{TMP}/target")
    subprocess.run(["cargo", "build", "-q", "--offline", "--target-dir", target], cwd=name, check=True)
    return shutil.copy(f"{target}/debug/{name}", f"{TMP}/{name}.bin")


def go(name, text):
    "Builds in a copy of clients/go, whose modules must have been fetched."
    shutil.copytree(f"{SOURCE}/clients/go", name)
    os.makedirs(f"{name}/main")
    open(f"{name}/main/main.go", "w").write(text)
    subprocess.run(
        ["go", "build", "-o", f"{TMP}/{name}.bin", "./main"],
        cwd=name,
        check=True,
        env={**os.environ, "GOPROXY": "off"},
    )
    return f"{TMP}/{name}.bin"


def output(*command, timeout=120, **kw):
    r = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=timeout, **kw)
    assert r.returncode == 0, f"set-up: {r.stdout}{r.stderr}"
    return r.stdout.strip()
