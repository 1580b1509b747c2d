"""`liana status`, the probes, the metrics and the alerts, on a cluster of three regions."""

import json
import re
import subprocess
from pathlib import Path

import pytest
import requests
from conftest import LIANA, PORT, eventually, is_missing, liana, repeating

HERE = Path(__file__).parent
needs_promtool = pytest.mark.skipif(is_missing("promtool"), reason="promtool is not installed")


def status(cluster, *flags):
    return liana("status", "--connect", cluster.clients, *flags)


def get(cluster, node, path):
    nodes = cluster("GET", "/v1/topology").json()["nodes"]
    return requests.get(f"http://{next(n['http'] for n in nodes if n['name'] == node)}{path}", timeout=10)


def metric(cluster, node, name):
    return float(re.search(f"^{re.escape(name)} (.*)", get(cluster, node, "/metrics").text, re.M)[1])


def test_status_fails_while_a_leader_is_down_and_says_what_that_means(cluster):
    eventually(lambda: status(cluster).returncode == 0)
    with cluster.with_fault("kill", "west-leader-1"):
        eventually(lambda: "0 lost, 0 without a primary, 13 under-replicated, 4 with their primary outside the home" in status(cluster).stdout)
        unhealthy = status(cluster, "--json")
        assert unhealthy.returncode == 1 and "node west-leader-1: no answer" in json.loads(unhealthy.stdout)["problems"]
    eventually(lambda: "The cluster is healthy" in status(cluster).stdout)


def test_status_fails_when_no_follower_answers():
    nobody = liana("status", "--connect", f"127.0.0.1:{PORT + 9}")
    assert nobody.returncode == 1 and "cannot reach a follower" in nobody.stderr


def test_a_region_that_is_cut_off_goes_on_serving_and_its_lag_shows(cluster):
    probes = lambda: [get(cluster, "south-follower-1", path).ok for path in ["/health", "/serving", "/ready"]]
    lag = lambda: metric(cluster, "south-follower-1", 'liana_lag_seconds{home="east",tier="follower"}')
    eventually(lambda: probes() == [True, True, True] and lag() < 2)
    with cluster.with_fault("isolate", "south"):
        eventually(lambda: probes() == [True, True, False] and lag() > 2)
    with cluster.with_fault("isolate", "south-follower-1"):
        eventually(lambda: probes() == [True, False, False])
    eventually(lambda: probes() == [True, True, True])


def test_writes_errors_and_audits_are_counted(cluster):
    count = lambda name: metric(cluster, "east-follower-1", name)
    eventually(lambda: status(cluster).returncode == 0)
    before = count("liana_writes_total")
    for expected in [201, 409]:
        assert cluster("PUT", "/v1/objects/5", {"type": "post", "data": ""}, if_version=0).status_code == expected
    eventually(lambda: count("liana_writes_total") == before + 2 and count("liana_audits_total") > 0)
    assert count('liana_errors_total{code="CONFLICT",operation="write"}') == 1
    assert count("liana_audit_mismatches_total") == 0
    assert metric(cluster, "east-leader-1", 'liana_peer_sent_bytes_total{to_region="west"}') > 0


def test_every_metric_that_an_alert_or_the_manual_names_exists(cluster):
    texts = (HERE.parents[2] / name for name in ["deploy/alerts.yml", "docs/operate/monitoring.md", "docs/operate/troubleshooting.md"])
    assert cluster("GET", "/v1/lists/1/likes/count").ok
    scrape = lambda: "".join(get(cluster, node, "/metrics").text for node in ["east-follower-1", "east-leader-1"])
    eventually(lambda: 'command="link.count"' in scrape())
    served = scrape()
    for name in re.findall(r"liana_\w+", "".join(text.read_text() for text in texts)):
        assert re.search(rf"\b{name}\b", served), name


@needs_promtool
def test_promtool_accepts_the_metrics_and_the_alerts_fire_when_they_should(cluster):
    for node in ["east-follower-1", "east-leader-1"]:
        subprocess.run(["promtool", "check", "metrics"], input=get(cluster, node, "/metrics").content, check=True)
    subprocess.run(["promtool", "test", "rules", *HERE.glob("*alerts.test.yml")], check=True)


def test_the_log_can_be_json(tmp_path):
    command = [LIANA, "serve", "--data", tmp_path, "--port", str(PORT), "--log-format", "json"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, stdout=subprocess.DEVNULL) as node:
        line = node.stderr.readline()
        node.terminate()
    assert {"timestamp", "level", "message"} <= json.loads(line).keys()


def test_the_first_line_of_a_log_says_what_runs_and_where(cluster):
    version = liana("--version").stdout.split()[1]
    for node in cluster("GET", "/v1/topology").json()["nodes"]:
        fields = dict(re.findall(r"(\w+)=(\S+)", Path(cluster.folder, node["name"], "log").read_text().splitlines()[0]))
        assert (fields["version"], fields["node"], fields["http"]) == (version, node["name"], node["http"])
        assert fields["clients"] == node["client"] if node["role"] == "follower" else "peers" in fields


def test_a_quiet_cluster_has_no_lag_and_a_write_shows_its_way_to_another_region(cluster):
    lag = lambda: json.loads(status(cluster, "--json").stdout)["total"]["lag_ms"]
    eventually(lambda: lag() == 0)
    with repeating(lambda id: cluster("PUT", f"/v1/objects/{id}", {"type": "post", "data": ""})):
        eventually(lambda: 10 < lag() < 1000)
    eventually(lambda: lag() == 0)
