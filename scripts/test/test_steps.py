"""Runs steps.py with a `make` that only prints, and with outputs and machines that misbehave."""

import os
import subprocess
import sys
import time
from pathlib import Path

import pytest

LINES = 2000
LAST_STEP = b"step-assertions"


@pytest.fixture
def start(tmp_path):
    (tmp_path / "make").write_text(f"#!{sys.executable}\nprint(('x' * 200 + '\\n') * {LINES}, end='')\n")
    (tmp_path / "make").chmod(0o755)

    def start(stdout, gigabytes_needed=0):
        program = (
            f"import steps; steps.ROOM_FOR_BUILDS = steps.ROOM_FOR_TESTS = {gigabytes_needed}; steps.main()"
        )
        environment = {"PATH": str(tmp_path), "PYTHONPATH": str(Path(__file__).parent)}
        return subprocess.Popen([sys.executable, "-B", "-c", program], stdout=stdout, env=environment)

    return start


def row_of(step, output):
    return next(line for line in output.splitlines() if line.startswith(step + b" "))


def test_a_full_pipe_that_does_not_block_loses_no_line(start):
    reader, writer = os.pipe()
    os.set_blocking(writer, False)
    run = start(writer)
    os.close(writer)
    time.sleep(1)
    with open(reader, "rb") as pipe:
        output = pipe.read()
    assert run.wait() == 0
    assert output.count(LAST_STEP + b": " + b"x" * 200 + b"\n") == LINES
    assert row_of(LAST_STEP, output).endswith(b"passed")


def test_a_closed_output_fails_no_step(start):
    run = start(subprocess.PIPE)
    run.stdout.close()
    assert run.wait() == 0


def test_a_step_that_cannot_start_fails_in_the_table(start, tmp_path):
    (tmp_path / "make").unlink()
    run = start(subprocess.PIPE)
    output = run.communicate()[0]
    assert run.returncode == 1
    assert row_of(b"step-compile", output).endswith(b"FAILED")
    assert row_of(LAST_STEP, output).endswith(b"NOT RUN")


def test_a_lack_of_disk_is_named_before_anything_runs(start):
    run = start(subprocess.PIPE, gigabytes_needed=10**9)
    output = run.communicate()[0]
    assert run.returncode == 1
    assert b"GB free" in output and b"xxx" not in output
