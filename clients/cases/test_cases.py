"""Plays cases.toml through every client. `scripts/test/clients.sh cases` builds the drivers first."""

import contextlib
import json
import os
import random
import re
import subprocess
import sys
import time
import tomllib
from pathlib import Path

import pytest
from relay import Relay

CLIENTS = Path(__file__).resolve().parent.parent
CASES = tomllib.loads((CLIENTS / "cases/cases.toml").read_text())["case"]
LIANA = os.environ["LIANA_BIN"]
PYTHON = [sys.executable, CLIENTS / "python/tests/driver.py", "{}"]
GO = [os.environ["GO_DRIVER"], "{}"]
# Each client's command, and what it lacks of the cases' `needs`.
DRIVERS = {
    "python": ([*PYTHON, "blocking"], set()),
    "gevent": ([*PYTHON, "gevent"], set()),
    "asyncio": ([*PYTHON, "asyncio"], set()),
    "typescript": (["node", CLIENTS / "typescript/dist/test/driver.js", "{}"], set()),
    "rust": ([os.environ["RUST_EXAMPLES"] + "/cases", "{}"], set()),
    "go": (GO, {"batches", "feed", "idle checks"}),
    "proxy": (GO, {"batches", "feed", "no proxy"}),
}
EXPECTATIONS = {"gives", "fails", "with_once", "sent", "session"}


@contextlib.contextmanager
def running(*command):
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def address_of(server):
    return re.search(r"127\.0\.0\.1:\d+", next(it for it in server.stdout if it.startswith("ready")))[0]


@pytest.fixture(scope="module", params=DRIVERS)
def client(request, tmp_path_factory):
    """Gives a function that makes a call, and the relay behind the client. Each has a server of its own."""
    command, lacks = DRIVERS[request.param]
    with contextlib.ExitStack() as stack:
        data = tmp_path_factory.mktemp("data")
        server = stack.enter_context(running(LIANA, "serve", "--data", data, "--port", "0", "--threads", "1"))
        relay = Relay(address_of(server))
        address = relay.address
        if request.param == "proxy":
            address = address_of(
                stack.enter_context(running(LIANA, "proxy", "--connect", address, "--port", "0"))
            )
        driver = stack.enter_context(running(*[str(word).format(address) for word in command]))

        def call(fields):
            print(json.dumps(fields), file=driver.stdin, flush=True)
            return json.loads(driver.stdout.readline())

        for type, inverse in (
            ("likes", {"inverse": "liked_by"}),
            ("loves", {"inverse": "loved_by"}),
            ("saved", {}),
        ):
            assert "value" in call({"call": "define_link", "type": type, "token": ""} | inverse)
        yield call, relay, lacks


def filled_in(value, variables):
    """A variable that has no value yet becomes an id that nobody has used."""
    if isinstance(value, dict):
        return {name: filled_in(each, variables) for name, each in value.items()}
    if isinstance(value, list):
        lists = [[{**it, "id2": n} for n in range(it["times"])] if "times" in it else [it] for it in value]
        return [
            filled_in({n: v for n, v in it.items() if n != "times"}, variables)
            for each in lists
            for it in each
        ]
    if isinstance(value, str) and value.startswith("$"):
        return variables.setdefault(value, str(1 << 62 | random.getrandbits(62)))
    return value if isinstance(value, bool) else str(value)


def matches(expected, got, variables):
    """A variable that has no value yet takes the one that it meets."""
    if expected == "*":
        return True
    if isinstance(expected, dict) and "length" in expected:
        return isinstance(got, list) and len(got) == expected["length"]
    if isinstance(expected, dict):
        return isinstance(got, dict) and all(
            matches(it, got.get(name), variables) for name, it in expected.items()
        )
    if isinstance(expected, list):
        is_as_long = isinstance(got, list) and len(got) == len(expected)
        return is_as_long and all(matches(*pair, variables) for pair in zip(expected, got, strict=True))
    got = "nil" if got is None else str(int(got) if isinstance(got, bool) else got)
    return got == (variables.setdefault(expected, got) if str(expected).startswith("$") else str(expected))


@pytest.mark.parametrize("case", CASES, ids=[case["name"] for case in CASES])
def test_case(client, case, request):
    call, relay, lacks = client
    if missing := lacks.intersection(case.get("needs", [])):
        pytest.skip(f"it lacks {missing}")
    request.addfinalizer(lambda: relay.inject({"fault": "heal"}))
    variables, tokens = {}, {}
    for step in case["steps"]:
        if "fault" in step:
            relay.inject(step)
            continue
        if "wait_ms" in step:
            time.sleep(step["wait_ms"] / 1000)
            continue
        session, seen_before = step.get("session", ""), relay.seen.copy()
        fields = filled_in({name: it for name, it in step.items() if name not in EXPECTATIONS}, variables)
        reply = call({"token": tokens.get(session, "")} | fields)
        where = f"{step} got {str(reply)[:500]}, with {variables}"
        assert reply.get("error") == step.get("fails"), where
        assert matches(step.get("gives", "*"), reply.get("value"), variables), where
        if step.get("fails") == "UNKNOWN":
            assert reply["once"] and matches(step.get("with_once", "*"), reply["once"], variables), where
        for command, count in step.get("sent", {}).items():
            assert relay.seen[command] - seen_before[command] == count, where
        if "token" in reply:
            assert re.fullmatch(r"[\w.-]{0,1024}", reply["token"]), where
            tokens[session] = reply["token"]
