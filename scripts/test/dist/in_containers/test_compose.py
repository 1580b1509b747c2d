"""The compose file runs under podman-compose. Grafana is left out, because its image would have to be downloaded."""

import json
import os

import pytest
import redis
import yaml
from harness import artifact, eventually, inside, run, run_failing

REGIONS = ["virginia", "oregon", "frankfurt"]
LEADERS = [f"{region}-leader-1" for region in REGIONS]
FOLLOWERS = [f"{region}-follower-1" for region in REGIONS]
COMPOSE = "podman-compose --in-pod false"
CLI = f"{COMPOSE} --profile cli run --rm -T cli"


@pytest.fixture(autouse=True)
def unpacked(tmp_path, monkeypatch):
    run(f"tar -xf {artifact('*-compose.tar.gz')} -C {tmp_path}")
    monkeypatch.chdir(tmp_path / "liana-compose/compose")
    monkeypatch.setenv("PROMETHEUS_IMAGE", "localhost/prometheus")


def container(service):
    return f"liana_{service}_1"


def volume(name):
    return run(f"podman volume inspect liana_{name} --format '{{{{.Mountpoint}}}}'").strip()


def up():
    """Starts every service but Grafana, and returns what the service `bootstrap` printed."""
    run(f"{COMPOSE} up -d init bootstrap prometheus {' '.join(LEADERS + FOLLOWERS)}")
    assert run(f"podman wait {container('bootstrap')}") == "0\n"
    return run(f"podman logs {container('bootstrap')}")


def down():
    run(f"{COMPOSE} down")


def connect(port, role):
    """Connects from outside the containers, through a published port."""
    run(f"{CLI} cat cluster.keys/ca.pem >ca.pem 2>/dev/null")
    password = run(f"{CLI} cat passwords/{role} 2>/dev/null").strip() if role else None
    return redis.Redis(port=port, ssl=True, ssl_ca_certs="ca.pem", password=password)


def test_three_regions_serve_securely_and_are_monitored():
    assert "Bootstrapped the cluster" in up()
    eventually(f"{CLI} liana status")
    token = connect(7379, "write").execute_command("OBJ.PUT", 7, "post", "hello")[2]
    for port in [7479, 7579]:
        assert connect(port, "read").execute_command("OBJ.GET", 7, "SESSION", token)[2] == b"hello"
    with pytest.raises(redis.AuthenticationError):
        connect(7379, None).execute_command("OBJ.GET", 7)

    reader = run(f"{CLI} liana keys user reader --role read 2>/dev/null").split()[0]
    run(f"{COMPOSE} run --rm -T init; {COMPOSE} kill -s HUP {' '.join(LEADERS + FOLLOWERS)}")
    eventually(f"{CLI} env LIANA_PASSWORD={reader} liana status")

    keys = run(inside(container(FOLLOWERS[0]), "ls /etc/liana/cluster.keys"))
    assert "ca.key" not in keys and "leader" not in keys

    query = "promtool query instant http://localhost:9090 'sum(up{job=\"liana\"})'"
    eventually(inside(container("prometheus"), query), "=> 6 ")

    run(f"podman stop {container(LEADERS[0])} {container(FOLLOWERS[0])}")
    alerts = "promtool query instant http://localhost:9090 'count(ALERTS{alertname=\"LianaNodeDown\"})'"
    eventually(inside(container("prometheus"), alerts), "=> 2 ")
    connect(7479, "write").execute_command("OBJ.PUT", 8, "post", "written without Virginia")


def test_only_the_first_start_bootstraps_whatever_is_lost():
    up()
    connect(7379, "write").execute_command("OBJ.PUT", 7, "post", "hello")

    down()
    run(f"podman volume rm liana_{LEADERS[0]}")
    assert "not new" in up()
    eventually(f"{CLI} liana status")
    assert connect(7379, "read").execute_command("OBJ.GET", 7)[2] == b"hello"

    down()
    run("podman volume rm " + " ".join(f"liana_{node}" for node in LEADERS + FOLLOWERS))
    assert "not new" in up()
    eventually(f"! {CLI} liana status", "history")
    with pytest.raises(redis.ResponseError, match="UNAVAILABLE"):
        connect(7379, "read").execute_command("OBJ.GET", 7)

    down()
    run("podman volume rm liana_operator")
    assert "Restore that volume" in run_failing(f"{COMPOSE} run --rm -T init")


def test_grafana_is_given_a_password_the_dashboard_and_its_data_source():
    run(f"{COMPOSE} run --rm -T init")
    password = os.stat(f"{volume('grafana-config')}/password")
    assert (password.st_uid, password.st_size) == (472, 41)

    grafana = yaml.safe_load(open("compose.yaml"))["services"]["grafana"]
    files = {mount.split(":")[1]: mount.split(":")[0] for mount in grafana["volumes"] if mount.startswith(".")}
    assert all(os.path.isfile(path) for path in files.values())
    assert json.load(open(files[grafana["environment"]["GF_DASHBOARDS_DEFAULT_HOME_DASHBOARD_PATH"]]))["panels"]
