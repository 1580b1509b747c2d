"""Runs the two targets that check the dependencies, with a `cargo` of which some commands fail."""

import os
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


def passes(target, failing, folder):
    cargo = folder / "cargo"
    cargo.write_text(f'#!/bin/sh\ncase "$*" in {failing}) exit 1;; esac\n')
    cargo.chmod(0o755)
    environment = {"PATH": f"{folder}:{os.environ['PATH']}", "HOME": str(folder)}
    return subprocess.run(["make", target], cwd=ROOT, env=environment, check=False).returncode == 0


@pytest.mark.parametrize(
    ("failing", "expected"),
    [
        ("nothing", [True, True]),
        ("*fetch*", [False, True]),
        ("*", [False, True]),
        ("*advisories", [False, False]),
    ],
)
def test_only_the_step_of_make_test_may_skip_a_check(failing, expected, tmp_path):
    assert [passes(target, failing, tmp_path) for target in ["advisories", "step-dependencies"]] == expected


@pytest.mark.parametrize("workflow", ["nightly", "release"])
def test_the_workflow_runs_the_check_that_may_not_skip(workflow):
    lines = (ROOT / f".github/workflows/{workflow}.yml").read_text().splitlines()
    assert {"- advisories", "- run: make advisories"} & {line.strip() for line in lines}
