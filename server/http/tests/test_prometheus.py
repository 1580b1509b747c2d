"""The Grafana dashboard's queries and the alert rules, against a real Prometheus that scrapes a real cluster."""

import contextlib
import json
import math
import re
import subprocess
from pathlib import Path

import pytest
import redis
import requests
from conftest import PORT, eventually, is_missing, repeating

pytestmark = pytest.mark.skipif(is_missing("prometheus"), reason="Prometheus is not installed")

DEPLOY = Path(__file__).parents[3] / "deploy"
DASHBOARD = json.loads((DEPLOY / "grafana/liana.json").read_text())
ADDRESS = f"127.0.0.1:{PORT + 8}"


def api(path, **parameters):
    reply = requests.get(f"http://{ADDRESS}/api/v1/{path}", params=parameters, timeout=10).json()
    assert reply["status"] == "success", (reply, parameters)
    return reply["data"]


def query(expression):
    return api("query", query=expression)["result"]


def rules():
    return [rule for group in api("rules")["groups"] for rule in group["rules"]]


def is_up():
    with contextlib.suppress(requests.ConnectionError):
        return requests.get(f"http://{ADDRESS}/-/ready", timeout=10).ok


@pytest.fixture(scope="module", autouse=True)
def prometheus(cluster, tmp_path_factory):
    """Prometheus scrapes every node, while a client reads, writes and makes mistakes."""
    folder, db = tmp_path_factory.mktemp("prometheus"), cluster.redis()
    targets = [node["http"] for node in cluster("GET", "/v1/topology").json()["nodes"]]
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(DEPLOY / "alerts.yml")],
        "scrape_configs": [{"job_name": "liana", "static_configs": [{"targets": targets}]}],
    }
    (folder / "prometheus.yml").write_text(json.dumps(config))

    def use(id):
        for command in [f"OBJ.GET {id}", "LINK.COUNT 1 likes", f"OBJ.PUT {id} post text", "OBJ.GET nonsense"]:
            with contextlib.suppress(redis.ResponseError):
                db.execute_command(*command.split())

    flags = [f"--config.file={folder}/prometheus.yml", f"--storage.tsdb.path={folder}/data", f"--web.listen-address={ADDRESS}"]
    with subprocess.Popen(["prometheus", "--log.level=error", *flags]) as server, repeating(use):
        try:
            eventually(lambda: is_up() and len(query("liana_node_info")) == len(targets))
            yield
        finally:
            server.kill()


def with_variables(text, variables):
    return re.sub(r"\$(\w+)", lambda name: variables[name[1]], text)


def choose_all():
    """Gives each of the dashboard's variables all of its values, as Grafana does when the dashboard is opened."""
    variables = {"__rate_interval": "30s"}
    for variable in DASHBOARD["templating"]["list"]:
        if variable["type"] == "query":
            selector, label = re.fullmatch(r"label_values\((.*), (\w+)\)", variable["query"]).groups()
            values = api(f"label/{label}/values", **{"match[]": with_variables(selector, variables)})
            assert values, variable["name"]
            variables[variable["name"]] = "|".join(values)
    return variables


@pytest.mark.parametrize("panel", [panel for panel in DASHBOARD["panels"] if panel["type"] != "row"], ids=lambda panel: panel["title"])
def test_each_query_of_a_panel_gives_numbers_with_the_labels_of_its_legend(panel):
    for target in panel["targets"]:
        expression = with_variables(target["expr"], choose_all())
        eventually(lambda: any(math.isfinite(float(series["value"][1])) for series in query(expression)))
        for series in query(expression):
            assert set(re.findall(r"{{(\w+)}}", target["legendFormat"])) <= series["metric"].keys()


def test_every_selector_of_an_alert_matches_something_that_a_node_serves():
    eventually(lambda: all(rule["health"] == "ok" for rule in rules()))
    for rule in rules():
        for selector in re.findall(r"\bliana_\w+(?:{[^}]*})?", rule["query"]):
            assert query(selector), (rule["name"], selector)


def test_a_region_that_is_cut_off_raises_alerts_which_end_when_it_returns(cluster):
    raised = lambda: {alert["labels"]["alertname"] for alert in api("alerts")["alerts"]}
    of_a_partition = {"LianaShardsUnwritable", "LianaFollowerStale", "LianaUnderReplicated"}
    eventually(lambda: not of_a_partition & raised())
    with cluster.with_fault("isolate", "south"):
        eventually(lambda: of_a_partition <= raised())
    eventually(lambda: not of_a_partition & raised())
