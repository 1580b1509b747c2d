"""Runs the first example of each document, one after another on one server, as a new user would.

A link type can never be redefined, so this fails if two documents define a type differently.
`scripts/test/clients.sh examples` starts the server. Only the ports are changed: clients use PORT, and HTTP uses PORT + 1.
"""

import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

import redis

ROOT = Path(__file__).resolve().parent.parent
PORT = int(os.environ.get("PORT", "14000"))


def examples(markdown, language):
    blocks = re.findall(rf"```{language}\n(.*?)```", markdown, re.S)
    return [block.replace(":7379", f":{PORT}").replace(":7380", f":{PORT + 1}") for block in blocks]


def first_example(document, language):
    blocks = examples((ROOT / document).read_text(), language)
    assert blocks, f"{document} has no {language} example"
    return blocks[0]


def output_of(*command, folder=ROOT):
    environment = os.environ | {"no_proxy": "localhost"}
    result = subprocess.run(command, cwd=folder, env=environment, capture_output=True, text=True, timeout=60)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def run_python(document):
    return output_of(sys.executable, "-c", first_example(document, "python"))


def run_javascript(document):
    # Node.js lets a package import itself by name, so the example runs in the client's own folder.
    code = first_example(document, "js")
    return output_of("node", "--input-type=module", "--eval", code, folder=ROOT / "clients/typescript")


def run_shell(document):
    return output_of("bash", "-ec", first_example(document, "sh"))


def run_redis_commands(document, server):
    commands = re.findall(r"^> (.*)", first_example(document, "console"), re.M)
    return [server.execute_command(*shlex.split(command)) for command in commands]


def test_the_examples_run_one_after_another_on_one_server():
    server = redis.Redis(port=PORT, decode_responses=True)

    assert run_python("README.md") == '{"text": "Hello"} 1\n'

    person, followers = run_redis_commands("docs/reference/protocol.md", server)[-1]
    assert person[1:] == ["person", '{"name":"Ada"}']
    assert [id2 for id2, _time, _data in followers[2]] == [7]

    *_, read_response, plan_response, block_response = run_shell("docs/reference/http.md").splitlines()
    assert '"each":[{"id":"2"' in plan_response and '"data":"Hello"' in plan_response
    assert '"data":"Hello"' in read_response and '"count":1' in read_response
    assert block_response.count('"result":"1"') == 2

    assert re.fullmatch(r"7 \d+\n", run_python("clients/python/README.md"))
    # Its plan prints the new post first, and then those that the earlier examples liked.
    assert re.fullmatch(r"Hello 1 true\nHello 1\n(.+ 1\n)+7n \d+n\n", run_javascript("clients/typescript/README.md"))

    # The examples agree with the tutorial, which defines these types.
    types = dict(server.execute_command("LINK.TYPES"))
    assert types == {
        "follows": "followed_by",
        "followed_by": "follows",
        "likes": "liked_by",
        "liked_by": "likes",
    }
