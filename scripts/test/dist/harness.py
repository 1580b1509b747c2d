"""What the tests of a release share. scripts/test/dist.sh sets their environment."""

import os
import re
import shlex
import subprocess
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
DIST = Path(os.environ["DIST"])
VERSION = os.environ["VERSION"]
IMAGE = f"localhost/liana:{VERSION}"


def artifact(pattern):
    (path,) = DIST.glob(pattern)
    return path


def attempt(command, **options):
    """Runs a shell command. Returns whether it succeeded, and all that it printed."""
    ended = subprocess.run(["bash", "-eo", "pipefail", "-c", command], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                           stderr=subprocess.STDOUT, text=True, timeout=400, **options)
    return ended.returncode == 0, ended.stdout


def run(command, **options):
    succeeded, output = attempt(command, **options)
    assert succeeded, f"{command} failed:\n{output}"
    return output


def run_failing(command, **options):
    succeeded, output = attempt(command, **options)
    assert not succeeded, f"{command} succeeded:\n{output}"
    return output


def eventually(command, expected="", **options):
    """Repeats a command until it succeeds and prints `expected`."""
    deadline = time.monotonic() + 120
    while True:
        succeeded, output = attempt(command, **options)
        if succeeded and expected in output:
            return output
        assert time.monotonic() < deadline, f"{command} never printed {expected!r}:\n{output}"
        time.sleep(0.5)


def inside(container, command):
    return f"podman exec {container} bash -eo pipefail -c {shlex.quote(command)}"


def passwords(output_of_init):
    return dict(re.findall(r"^ +(read|write|admin) +(\w+)$", output_of_init, flags=re.M))


def documented(marker):
    """The block of commands in docs/operate/install.md that contains `marker`."""
    blocks = re.findall(r"^```sh\n(.*?)^```", (ROOT / "docs/operate/install.md").read_text(), flags=re.S | re.M)
    (block,) = [block for block in blocks if marker in block]
    return block
