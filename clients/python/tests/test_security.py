"""Against a cluster of its own, made by `liana init`, which has TLS and passwords."""

import os
import re
import subprocess

import pytest
from conftest import ADDRESS

import liana
from liana import query

LIANA = os.environ["LIANA_BIN"]
PORT = int(ADDRESS.rpartition(":")[2]) + 1000


@pytest.fixture(scope="module")
def closed(tmp_path_factory):
    folder = tmp_path_factory.mktemp("closed")
    init = f"init --survive nothing --follower a=127.0.0.1:{PORT} --leader a=127.0.0.1:{PORT + 2}"
    advice = subprocess.check_output([LIANA, *init.split()], cwd=folder, text=True)
    nodes = [
        subprocess.Popen([LIANA, *flags.split()], cwd=folder)
        for flags in re.findall(r"^liana (serve .*?) +#", advice, re.M)
    ]
    subprocess.run([LIANA, "bootstrap"], cwd=folder, check=True, timeout=120)
    yield str(folder / "cluster.keys/ca.pem"), dict(re.findall(r"^  (\w+) +(\w+)$", advice, re.M))
    for node in nodes:
        node.terminate()
        node.wait()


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
