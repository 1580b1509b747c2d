"""The Helm chart is checked against Kubernetes's schemas, and Podman then runs the pods that it describes.

No Kubernetes takes part, so these tests do not cover scheduling, disruption budgets or volume claims.
"""

import re
import shlex
import shutil
from pathlib import Path

import pytest
import yaml
from harness import artifact, documented, eventually, inside, passwords, run, run_failing

CHART = f"{artifact('*-chart.tgz')} --set image.repository=localhost/liana"
RELEASE = f"liana {CHART} --set-file clusterFile=cluster.toml"


@pytest.fixture(autouse=True)
def admin_password(prefix, tmp_path, monkeypatch):
    """Makes the cluster file and the keys as the documents say."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATH", str(prefix / "bin"), prepend=":")
    return passwords(run(documented("virginia=virginia-leader-1")))["admin"]


def render(flags=""):
    return [resource for resource in yaml.safe_load_all(run(f"helm template {RELEASE} {flags}")) if resource]


def named(resources, kind):
    return {resource["metadata"]["name"]: resource for resource in resources if resource["kind"] == kind}


@pytest.mark.parametrize("flags", [
    "",
    "--set insecure=true,leader.storage.className=fast,follower.extraArgs={--max-clients=9}",
    "--set service.type=LoadBalancer,nodeSelectors.oregon.zone=a,image.pullSecrets[0].name=registry",
])
def test_the_resources_are_valid(flags):
    run(f"helm lint --strict {CHART} --set-file clusterFile=cluster.toml {flags}")
    Path("resources.yaml").write_text(yaml.safe_dump_all(render(flags)))
    assert "WARN" not in run("kubernetes-validate --strict resources.yaml")


def test_nothing_bootstraps_and_an_upgrade_restarts_nothing():
    assert "bootstrap" not in run(f"helm template {RELEASE} --set podMonitor.enabled=true")
    assert {it["spec"]["updateStrategy"]["type"] for it in named(render(), "StatefulSet").values()} == {"OnDelete"}


def test_a_release_runs_its_regions_without_their_removed_nodes():
    assert set(named(render("--set regions={oregon}"), "StatefulSet")) == {"oregon-leader-1", "oregon-follower-1"}
    with open("cluster.toml", "a") as file:
        file.write("[changes]\nremoved = [0]\n")
    assert set(named(render("--set regions={virginia}"), "StatefulSet")) == {"virginia-follower-1"}


def test_a_regions_seats_are_one_stateful_set_that_is_autoscaled_and_each_pod_gets_only_its_own_key():
    seats = " ".join(f"--seat eu=eu-seat-{number}" for number in (1, 2, 3))
    run(f"liana init --cluster seats.toml --survive nothing --leader eu=eu-leader-1 --follower eu=eu-follower-1 {seats}")
    resources = render("--set-file clusterFile=seats.toml")
    Path("resources.yaml").write_text(yaml.safe_dump_all(resources))
    assert "WARN" not in run("kubernetes-validate --strict resources.yaml")
    assert set(named(resources, "StatefulSet")) == {"eu-leader-1", "eu-follower-1", "eu-seat"}
    assert named(resources, "HorizontalPodAutoscaler")["eu-seat"]["spec"]["maxReplicas"] == 3
    assert named(resources, "Service")["eu-seat-2"]["spec"]["selector"]["statefulset.kubernetes.io/pod-name"] == "eu-seat-2"
    pod = named(resources, "StatefulSet")["eu-seat"]["spec"]["template"]["spec"]
    [mount] = [it for it in pod["containers"][0]["volumeMounts"] if it["name"] == "keys"]
    [files] = [it["secret"]["items"] for it in pod["volumes"] if it["name"] == "keys"]
    own = {it["key"] for it in files if it["path"].startswith(mount["subPathExpr"].replace("$(SEAT)", "eu-seat-2/"))}
    assert own == {"ca.pem", "ca.crl", "users.toml", "eu-seat-2.node"}


def test_an_applications_chart_gets_the_proxy_as_a_sidecar_and_no_node():
    page = (Path(__file__).parents[4] / "docs/use/proxy.md").read_text()
    values, pod = re.findall(r"```yaml\n(.*?)```", page, re.S)
    for folder in ("app/charts", "app/templates"):
        Path(folder).mkdir(parents=True)
    shutil.copy(artifact("*-chart.tgz"), "app/charts")
    Path("app/Chart.yaml").write_text("{apiVersion: v2, name: app, version: 1.0.0}")
    Path("app/values.yaml").write_text(values)
    Path("app/templates/pod.yaml").write_text(pod)
    Path("resources.yaml").write_text(run("helm template app app"))
    assert "WARN" not in run("kubernetes-validate --strict resources.yaml")
    [pod] = filter(None, yaml.safe_load_all(Path("resources.yaml").read_text()))
    [sidecar] = pod["spec"]["initContainers"]
    assert sidecar["restartPolicy"] == "Always" and sidecar["volumeMounts"][0]["name"] == pod["spec"]["volumes"][0]["name"]
    run(f"liana {shlex.join(sidecar['args'])} --help")


def test_wrong_values_are_refused():
    assert "give the cluster file" in run_failing(f"helm template liana {CHART}")
    assert "not a cluster file" in run_failing(f"helm template liana {CHART} --set clusterFile=cluster.toml")
    assert "no region mars" in run_failing(f"helm template {RELEASE} --set regions={{mars}}")
    assert "insecur" in run_failing(f"helm template {RELEASE} --set insecur=true")


def write_projected_volume(folder, volume, resources):
    """Lays out the files of a projected volume, with the Secret standing for the key folder."""
    for source in volume["sources"]:
        if "configMap" in source:
            files = named(resources, "ConfigMap")[source["configMap"]["name"]]["data"]
        else:
            files = {it["path"]: Path("cluster.keys", it["key"]).read_text() for it in source["secret"]["items"]}
        for name, text in files.items():
            path = folder / name
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(text)
            path.chmod(volume["defaultMode"])


def start_pod(name, resources):
    """Does the kubelet's work for one StatefulSet, and lets other pods find it by the name of its Service."""
    template = named(resources, "StatefulSet")[name]["spec"]["template"]
    pod, (container,) = template["spec"], template["spec"]["containers"]
    services = named(resources, "Service").items()
    (service,) = [key for key, it in services if it["spec"]["selector"].items() <= template["metadata"]["labels"].items()]
    config = Path(name).absolute()
    write_projected_volume(config, pod["volumes"][0]["projected"], resources)
    security = pod["securityContext"]
    run(f"chgrp -R {security['fsGroup']} {config}")
    mounts = {it["name"]: it["mountPath"] for it in container["volumeMounts"]}
    environment = " ".join(f"-e {it['name']}={it['value']}" for it in container["env"])
    record = f"-v record-{name}:{mounts['record']}:U" if "record" in mounts else ""
    proof = f"--tmpfs {mounts['proof']}:mode=1777" if "proof" in mounts else ""
    run(f"podman run -d --name {name}-0 --network pods --network-alias {service}.liana.svc {environment} {record} {proof} "
        f"--user {security['runAsUser']}:{security['runAsGroup']} --read-only --read-only-tmpfs=false --cap-drop ALL "
        f"--memory {container['resources']['limits']['memory'].removesuffix('i')} "
        f"-v {config}:{mounts['config']}:ro -v {name}:{mounts['data']} {container['image']} {shlex.join(container['args'])}")


def probe(name, kind, resources):
    """A command that succeeds if the pod passes that probe."""
    (container,) = named(resources, "StatefulSet")[name]["spec"]["template"]["spec"]["containers"]
    request = container[kind]["httpGet"]
    (port,) = [it["containerPort"] for it in container["ports"] if it["name"] == request["port"]]
    address = run(f"podman inspect {name}-0 --format '{{{{.NetworkSettings.Networks.pods.IPAddress}}}}'").strip()
    return f"curl --noproxy '*' -fsk {request['scheme'].lower()}://{address}:{port}{request['path']}"


def test_the_pods_serve_once_the_command_in_the_notes_has_bootstrapped_them(admin_password):
    resources = render("--set leader.threads=1,follower.threads=1")
    nodes = named(resources, "StatefulSet")
    run("podman network create pods")
    for node in nodes:
        start_pod(node, resources)
    for node in nodes:
        eventually(probe(node, "startupProbe", resources))
        keys = run(inside(f"{node}-0", "ls /etc/liana/cluster.keys")).split()
        assert [key for key in keys if key.endswith(".node") or key == "ca.key"] == [f"{node}.node"]
    run_failing(probe("oregon-leader-1", "readinessProbe", resources))

    notes = run(f"helm install {RELEASE} --namespace liana --dry-run=client").partition("NOTES:")[2]
    bootstrap, status = [
        f"ADMIN_PASSWORD={admin_password}; " + re.sub(r"kubectl -n liana exec -i (\S+) --", r"podman exec -i \1", line)
        for line in notes.splitlines() if "kubectl" in line
    ]
    assert "Bootstrapped the cluster" in run(bootstrap)
    eventually(status)
    for node in nodes:
        eventually(probe(node, "readinessProbe", resources))
    assert "already has a history" in run_failing(bootstrap)
    assert "Done in" in run(status.removesuffix("status") + "reconfigure drain frankfurt")

    # A leader's pod comes back at a new address, and without its disk.
    run("podman rm --force oregon-leader-1-0; podman volume rm oregon-leader-1")
    shutil.rmtree("oregon-leader-1")
    start_pod("oregon-leader-1", resources)
    eventually(probe("oregon-leader-1", "readinessProbe", resources))
    eventually(status)
