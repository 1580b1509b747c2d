"""Each client's package is tried in a new project, outside the repository."""

import re
import subprocess

import pytest
from harness import DIST, VERSION, artifact, run


@pytest.fixture(scope="module")
def address(prefix, tmp_path_factory):
    command = [prefix / "bin/liana", "serve", "--port", "0", "--threads", "1", "--memory", "256MiB"]
    with subprocess.Popen(command, cwd=tmp_path_factory.mktemp("server"), stdout=subprocess.PIPE, text=True) as server:
        ready = next(line for line in server.stdout if line.startswith("ready"))
        yield re.search(r"127\.0\.0\.1:\d+", ready)[0]
        server.terminate()


@pytest.mark.parametrize("package", ["liana_client-*.whl", "liana_client-*.tar.gz"])
def test_python(address, package, tmp_path):
    (tmp_path / "app.py").write_text(f"""
from liana import Client, query
session = Client("{address}").session()
print(session.read(query.obj(session.add_object("post", "hello").id))[0].data.decode())
""")
    run(f"twine check --strict {artifact(package)}")
    run(f"python3 -m venv venv; venv/bin/pip install {artifact(package)}", cwd=tmp_path)
    assert run("venv/bin/python app.py", cwd=tmp_path) == "hello\n"


def test_typescript(address, tmp_path):
    (tmp_path / "app.mjs").write_text(f"""
import {{ Client, query }} from "liana-client";
const session = new Client("{address}").session();
const [post] = await session.read([query.obj((await session.addObject("post", "hello")).id)]);
console.log(post.data.toString());
process.exit();
""")
    run(f"echo {{}} >package.json; npm install {artifact('liana-client-*.tgz')}", cwd=tmp_path)
    assert run("node app.mjs", cwd=tmp_path) == "hello\n"
    assert (tmp_path / "node_modules/liana-client/dist/src/index.d.ts").exists()


def test_the_rust_crate_compiles_outside_the_workspace(address, tmp_path):
    run(f"tar -xf {DIST}/liana-client-{VERSION}.crate --strip-components 1; cargo check --locked", cwd=tmp_path)
    assert run(f"cargo run --quiet --locked --example readme {address}", cwd=tmp_path).endswith("Hello 1 true\n")
