"""Installs each client in a new project, as its README says, and runs all of the README's examples there."""

import os
import re
import shutil
import subprocess
import sys

import pytest
from test_cases import CLIENTS, LIANA, address_of, running


@pytest.fixture(scope="module")
def address(tmp_path_factory):
    with running(
        LIANA, "serve", "--data", tmp_path_factory.mktemp("data"), "--port", "0", "--threads", "1"
    ) as it:
        yield address_of(it)


def blocks(client, language):
    return re.findall(rf"```{language}\n(.*?)```", (CLIENTS / client / "README.md").read_text(), re.S)


def run(command, folder):
    done = subprocess.run(["bash", "-ec", command], cwd=folder, capture_output=True, text=True, timeout=300)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def install(client, folder):
    """The clone is a copy, since an installation may write to it."""
    ignored = shutil.ignore_patterns("node_modules", "dist")
    shutil.copytree(CLIENTS / client, folder / "clone/clients" / client, ignore=ignored)
    commands = (
        blocks(client, "sh")[0].replace("LIANA/", f"{folder}/clone/").replace("./clients", "../clone/clients")
    )
    run(f"[ ! -d venv ] || . venv/bin/activate\n{commands}", folder / "app")


@pytest.fixture
def app(tmp_path):
    (tmp_path / "app").mkdir()
    return tmp_path / "app"


def test_python(address, app):
    run(f"{sys.executable} -m venv venv", app)
    install("python", app.parent)
    (app / "app.py").write_text("".join(blocks("python", "python")).replace("127.0.0.1:7379", address))
    assert re.fullmatch(r"7 \d+\n(.*\n)*(put|link) \d+ \w+\n", run("venv/bin/python app.py", app))


def test_typescript(address, app):
    (app / "package.json").write_text("{}")
    install("typescript", app.parent)
    outputs = []
    for example in blocks("typescript", "js"):
        (app / "app.mjs").write_text(example.replace("127.0.0.1:7379", address))
        outputs.append(run("node app.mjs", app))
    assert [output.splitlines()[0] for output in outputs] == ["Hello 1 true", "0 failed"]


def test_go(address, app):
    (app / "main.go").write_text(blocks("go", "go")[0].replace("127.0.0.1:7379", address))
    run("go mod init app", app)
    install("go", app.parent)
    assert run("CGO_ENABLED=0 go run .", app).startswith("Hello 1 true\nHello 1\n")


def test_rust(address, app):
    """Compiling it anew takes minutes, so `make test-dist` does that, and this runs the workspace's build."""
    assert blocks("rust", "rust") == [(CLIENTS / "rust/examples/readme.rs").read_text()]
    assert run(f"{os.environ['RUST_EXAMPLES']}/readme {address}", app) == "Hello 1 true\n"
