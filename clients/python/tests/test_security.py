"""Against a cluster of its own, made by `liana init`, which has TLS and passwords."""

import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest
from conftest import ADDRESS

import liana
from liana import query

LIANA = os.environ["LIANA_BIN"]
PORT = int(ADDRESS.rpartition(":")[2]) + 1000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("closed")
    init = f"init --survive nothing --follower a=127.0.0.1:{PORT} --leader a=127.0.0.1:{PORT + 2}"
    advice = subprocess.check_output([LIANA, *init.split()], cwd=folder, text=True)
    nodes = [
        subprocess.Popen([LIANA, *flags.split()], cwd=folder)
        for flags in re.findall(r"^liana (serve .*?) +#", advice, re.M)
    ]
    subprocess.run([LIANA, "bootstrap"], cwd=folder, check=True, timeout=120)
    yield folder, nodes, dict(re.findall(r"^  (\w+) +(\w+)$", advice, re.M))
    for node in nodes:
        node.terminate()
        node.wait()


@pytest.fixture
def closed(cluster):
    folder, _, passwords = cluster
    return str(folder / "cluster.keys/ca.pem"), passwords


def rotate_authority(cluster, step):
    """Takes one step, and waits until both nodes have loaded its files."""
    folder, nodes, passwords = cluster
    environment = os.environ | {"LIANA_CA": "cluster.keys/ca.pem", "LIANA_PASSWORD": passwords["read"]}

    def run(*arguments):
        return subprocess.run(
            [LIANA, *arguments], cwd=folder, env=environment, capture_output=True, text=True
        ).stdout

    def loaded():
        return re.findall(
            r"^all 2 +(Liana .*\S) +\d+ +\d+ +\w+$",
            run("status", "--keys", "--connect", f"127.0.0.1:{PORT}"),
            re.M,
        )

    before = loaded()
    assert run("keys", "ca", step)
    for node in nodes:
        node.send_signal(signal.SIGHUP)
    deadline = time.monotonic() + 60
    while loaded() in ([], before):
        assert time.monotonic() < deadline


@pytest.mark.parametrize("patch_at", range(3))
def test_tls_works_under_gevent_whenever_that_patches(closed, id, patch_at):
    lines = [
        "import liana, sys",
        f"graph = liana.Client('127.0.0.1:{PORT}', ssl_ca_certs=sys.argv[1], password=sys.argv[2])"
        "; graph.topology()",
        f"graph.session().put_object({id}, 'post', 'x' * 500_000)",
        f"assert len(graph.session().get(liana.query.obj({id}), fresh=True).data) == 500_000",
    ]
    lines.insert(patch_at, "from gevent import monkey; monkey.patch_all()")
    command = [sys.executable, "-W", "ignore", "-c", "\n".join(lines), closed[0], closed[1]["write"]]
    subprocess.run(command, check=True, timeout=60)


def test_passwords_roles_and_certificates_are_all_checked(connect, closed, id):
    authority, passwords = closed

    def session(**options):
        return connect(f"127.0.0.1:{PORT}", ssl=True, **{"ssl_ca_certs": authority} | options).session()

    writer = session(username="write", password=passwords["write"], retry_for=60)
    writer.put_object(id, "post", "secret")
    reader = session(password=passwords["read"])
    assert reader.get(query.obj(id), fresh=True).data == b"secret"

    with pytest.raises(liana.NoPermission):
        reader.delete_object(id)
    block = reader.block()
    block.delete_object(id)
    with pytest.raises(liana.NoPermission):
        block.commit()
    with pytest.raises(liana.NoAuth):
        session().get(query.obj(id))
    with pytest.raises(liana.WrongPassword):
        session(username="write", password="guess").delete_object(id)
    with pytest.raises(liana.Unavailable, match="certificate"):
        session(ssl_ca_certs=None, password=passwords["read"], retry_for=0).get(query.obj(id))


def test_an_authority_alone_turns_tls_on(connect, closed, id):
    authority, passwords = closed
    client = connect(f"127.0.0.1:{PORT}", ssl_ca_certs=authority, password=passwords["write"], retry_for=60)
    client.session().put_object(id, "post", "secret")


def test_a_bundle_of_two_authorities_works_through_a_rotation(connect, cluster, closed, id, tmp_path):
    authority, passwords = closed
    rotate_authority(cluster, "add")
    bundle = tmp_path / "bundle.pem"
    bundle.write_text(Path(authority).read_text())
    options = {"ssl": True, "ssl_ca_certs": str(bundle), "password": passwords["write"]}
    lasting = connect(f"127.0.0.1:{PORT}", **options).session()
    lasting.put_object(id, "post", "add")
    for step in ["switch", "retire"]:
        rotate_authority(cluster, step)
        lasting.put_object(id, "post", step)
        assert (
            connect(f"127.0.0.1:{PORT}", **options).session().get(query.obj(id), fresh=True).data
            == step.encode()
        )


def test_an_old_revocation_list_lets_a_new_authority_pass(connect, cluster, closed, id, tmp_path):
    authority, passwords = closed
    shutil.copy(Path(authority).with_suffix(".crl"), tmp_path)
    for step in ["add", "switch", "retire"]:
        rotate_authority(cluster, step)
        options = {"ssl_ca_certs": shutil.copy(authority, tmp_path), "password": passwords["read"]}
        assert connect(f"127.0.0.1:{PORT}", **options).session().get(query.obj(id)) is None


@pytest.mark.parametrize("hindrance", ["slow clock", "authority without a list", "no temporary files"])
def test_a_carried_list_refuses_no_follower_that_it_does_not_name(
    connect, cluster, id, tmp_path, monkeypatch, hindrance
):
    original, _, passwords = cluster
    keys = shutil.copytree(original / "cluster.keys", tmp_path / "cluster.keys")
    for command in ["revoke a-leader-1", "ca add"]:
        subprocess.run([LIANA, "keys", *command.split()], cwd=tmp_path, check=True)
    text = (keys / "ca.pem").read_text()
    of_follower = max(re.findall(r"Revocation list: \w+", text), key=len)
    if hindrance == "slow clock":
        # Each time in the list gets the year 2049.
        text = text.replace(of_follower, re.sub(r"170d3\d3\d", "170d3439", of_follower))
    elif hindrance == "authority without a list":
        text = text.replace(of_follower, "")
    else:
        monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "missing"))
    assert "Revocation list" in text
    (tmp_path / "ca.pem").write_text(text)
    client = connect(f"127.0.0.1:{PORT}", password=passwords["read"], ssl_ca_certs=str(tmp_path / "ca.pem"))
    assert client.session().get(query.obj(id)) is None


@pytest.mark.parametrize(("file", "length"), [("ca.crl", 0), ("ca.crl", 100), ("ca.pem", None)])
def test_a_file_without_a_whole_list_is_an_error(connect, closed, id, tmp_path, file, length):
    authority, passwords = closed
    (tmp_path / "ca.crl").write_bytes(Path(authority).with_name(file).read_bytes()[:length])
    options = {
        "ssl_ca_certs": shutil.copy(authority, tmp_path),
        "password": passwords["read"],
        "retry_for": 0,
    }
    with pytest.raises(liana.Unavailable, match=r"PEM|crl"):
        connect(f"127.0.0.1:{PORT}", **options).session().get(query.obj(id))


def test_a_revoked_follower_gets_no_password(connect, cluster, closed, id, tmp_path):
    original, _, passwords = cluster
    folder = tmp_path
    shutil.copytree(original / "cluster.keys", folder / "cluster.keys")
    shutil.copy(original / "cluster.toml", folder)
    subprocess.run([LIANA, "keys", "ca", "add"], cwd=folder, check=True)
    options = {"ssl_ca_certs": closed[0], "ssl_crl": str(folder / "cluster.keys/ca.crl")}

    def read(retry_for):
        client = connect(f"127.0.0.1:{PORT}", password=passwords["read"], retry_for=retry_for, **options)
        client.session().get(query.obj(id))

    read(60)
    subprocess.run([LIANA, "keys", "revoke", "a-follower-1"], cwd=folder, check=True)
    with pytest.raises(liana.Unavailable, match="revoked"):
        read(0)

    options = {"ssl_ca_certs": str(folder / "cluster.keys/ca.pem")}
    with pytest.raises(liana.Unavailable, match="revoked"):
        read(0)

    (folder / "cluster.keys/ca.crl").unlink()
    with pytest.raises(liana.Unavailable, match="revoked"):
        read(0)


@pytest.mark.parametrize("stale", ["ca.pem", "ca.crl"])
def test_the_newer_of_two_revocation_lists_counts(connect, cluster, id, tmp_path, stale):
    original, _, passwords = cluster
    keys = shutil.copytree(original / "cluster.keys", tmp_path / "cluster.keys")
    subprocess.run([LIANA, "keys", "revoke", "a-leader-1"], cwd=tmp_path, check=True)
    older = (keys / stale).read_bytes()
    subprocess.run([LIANA, "keys", "revoke", "a-follower-1"], cwd=tmp_path, check=True)
    (keys / stale).write_bytes(older)
    client = connect(
        f"127.0.0.1:{PORT}", password=passwords["read"], retry_for=0, ssl_ca_certs=str(keys / "ca.pem")
    )
    with pytest.raises(liana.Unavailable, match="revoked"):
        client.session().get(query.obj(id))


def test_revocations_need_no_hook_of_the_ssl_module(connect, cluster, id, tmp_path):
    """gevent, eventlet and truststore each make their own kind of socket."""

    class Context(ssl.SSLContext):
        sslsocket_class = property(lambda _: ssl.SSLSocket, lambda *_: None)
        sslobject_class = property(lambda _: ssl.SSLObject, lambda *_: None)

    original, _, passwords = cluster
    keys = shutil.copytree(original / "cluster.keys", tmp_path / "cluster.keys")
    subprocess.run([LIANA, "keys", "revoke", "a-follower-1"], cwd=tmp_path, check=True)
    context = Context(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(keys / "ca.pem")
    options = {"ssl": context, "ssl_ca_certs": shutil.copy(keys / "ca.pem", tmp_path), "retry_for": 0}
    with pytest.raises(liana.Unavailable, match="revoked"):
        connect(f"127.0.0.1:{PORT}", password=passwords["read"], **options).session().get(query.obj(id))
