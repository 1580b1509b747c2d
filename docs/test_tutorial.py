"""Types the tutorial's `sh` blocks into one shell, and waits for the lines of the `text` block after each.

In those lines, `...` stands for anything. The ports are changed, to start at PORT.
"""

import contextlib
import json
import os
import re
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

import pytest

DOCS = Path(__file__).resolve().parent
PORT = int(os.environ.get("PORT", "14000"))
PAGE_PORT = PORT + 1000
STEP = re.compile(r"```sh\n(.*?)```\n(?:\n```text\n(.*?)```)?", re.S)


class Terminal:
    def __init__(self, folder):
        self.script, self.screen = folder / "step.sh", folder / "screen"
        path = f"{Path(os.environ['LIANA_BIN']).parent}:{os.environ['PATH']}"
        with self.screen.open("a") as screen:
            self.shell = subprocess.Popen(
                ["bash", "-eo", "pipefail"],
                cwd=DOCS.parent,
                env=os.environ | {"PATH": path, "TMPDIR": str(folder)},
                stdin=subprocess.PIPE,
                stdout=screen,
                stderr=screen,
                start_new_session=True,
            )

    def type(self, commands, expected):
        self.screen.write_text("")
        self.script.write_text(commands)
        self.shell.stdin.write(f". '{self.script}' </dev/null; echo step over\n".encode())
        self.shell.stdin.flush()
        for line in [*expected.splitlines(), "step over"]:
            pattern = re.compile("^" + ".*".join(map(re.escape, line.split("..."))) + "$", re.M)
            deadline = time.monotonic() + (600 if line == "step over" else 60)
            while not pattern.search(screen := self.screen.read_text()):
                assert self.shell.poll() is None and time.monotonic() < deadline, f"no {line!r} in:\n{screen}"
                time.sleep(0.05)


@pytest.fixture
def terminal(tmp_path):
    terminal = Terminal(tmp_path)
    yield terminal
    with contextlib.suppress(ProcessLookupError):
        os.killpg(terminal.shell.pid, signal.SIGTERM)
    terminal.shell.wait()


def steps():
    text = (DOCS / "use/tutorial.md").read_text()
    for old, new in {
        "liana dev ": f"liana dev --port {PORT} ",
        "liana import --": f"liana import --connect 127.0.0.1:{PORT} --",
        'app.py" ': f'app.py" --connect 127.0.0.1:{PORT} --port {PAGE_PORT} ',
        ":7379": f":{PORT}",
        ":8500": f":{PAGE_PORT}",
    }.items():
        text = text.replace(old, new)
    # `make test` has built the program. Building it with other features would replace it under the other tests.
    if "MAKELEVEL" in os.environ:
        text = text.replace("make build\n", "make --assume-old=build build\n")
    return STEP.findall(text)


def call_app(method, path):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    request = urllib.request.Request(f"http://127.0.0.1:{PAGE_PORT}/api/{path}", method=method)
    with direct.open(request, timeout=30) as response:
        return json.load(response)


def wait_until_mina_sees(part, fields, expected):
    deadline = time.monotonic() + 30
    while True:
        shown = [tuple(item[field] for field in fields) for item in call_app("GET", "virginia/11/feed")[part]]
        if shown == expected:
            return
        assert time.monotonic() < deadline, f"Mina's {part} are {shown}"
        time.sleep(0.1)


def test_the_tutorial_goes_from_nothing_to_a_feed(terminal):
    *lessons, stop = steps()
    for lesson in lessons:
        terminal.type(*lesson)

    expected = [
        ("Noor Haddad", "The swifts are nesting.", 0),
        ("Tomás Vega", "Bread, attempt nine: edible.", 1),
        ("Mina Park", "Repotted the fern. It has not forgiven me.", 0),
    ]
    wait_until_mina_sees("posts", ["author", "text", "likes"], expected)

    call_app("PUT", "frankfurt/12/posts/101/like")
    wait_until_mina_sees("notifications", ["author", "action"], [("Tomás Vega", "liked your post")])

    terminal.type(*stop)
