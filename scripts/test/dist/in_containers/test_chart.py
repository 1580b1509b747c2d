"""The Helm chart is checked against Kubernetes's schemas, and Podman then runs the pods that it describes.

No Kubernetes takes part, so these tests do not cover scheduling, disruption budgets or volume claims.
"""

import base64
import gzip
import json
import re
import shlex
import shutil
import subprocess
from pathlib import Path

import pytest
import yaml
from harness import ROOT, artifact, documented, eventually, inside, passwords, run, run_failing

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
    "--set backup.place=s3://bucket/liana,backup.connect={a:1},backup.parts=2",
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
    [files] = [it["projected"]["sources"] for it in pod["volumes"] if it["name"] == "keys"]
    files = [file for source in files for file in source["secret"]["items"]]
    own = {it["key"] for it in files if it["path"].startswith(mount["subPathExpr"].replace("$(SEAT)", "eu-seat-2/"))}
    assert own == {"ca.pem", "ca.crl", "users.toml", "eu-seat-2.node"}


def test_a_thousand_nodes_fit_and_each_finds_its_key_in_a_secret():
    leaders, seats = "--leader=eu=eu-leader-{1..300}.liana.svc", "--seat=eu=eu-seat-{1..400}.liana.svc"
    run(f"liana init --cluster big.toml --survive node {leaders} --follower=eu=eu-follower-{{1..300}}.liana.svc {seats}")
    secrets = named(yaml.load_all(run(f"{ROOT}/deploy/helm/liana/key-secrets.sh big.toml"), yaml.CSafeLoader), "Secret")
    files = {(name, key): base64.b64decode(text) for name, it in secrets.items() for key, text in it["data"].items()}
    assert all(content == Path("big.keys", key).read_bytes() and key != "ca.key" for (_, key), content in files.items())
    assert all(sum(len(content) for (name, _), content in files.items() if name == it) < 1 << 20 for it in secrets)

    text = run(f"helm template {RELEASE} --set-file clusterFile=big.toml")
    resources = [it for it in yaml.load_all(text, yaml.CSafeLoader) if it]
    volumes = [it for each in named(resources, "StatefulSet").values() for it in each["spec"]["template"]["spec"]["volumes"]]
    sources = [it["secret"] for volume in volumes for it in volume.get("projected", {}).get("sources", []) if "secret" in it]
    assert {(it["name"], file["key"]) for it in sources for file in it["items"]} == files.keys()
    assert max(len(json.dumps(it)) for it in resources) < 1 << 20
    # Helm keeps the release in a Secret too.
    assert len(base64.b64encode(gzip.compress(text.encode()))) < 1 << 19


def test_a_stand_in_is_ready_only_while_a_dead_leaders_replicas_are_on_others():
    leaders = " ".join(f"--leader a=a-leader-{number}" for number in range(1, 5))
    run(f"liana init --cluster four.toml --survive node {leaders} --follower a=a-follower-1")
    resources = render("--set-file clusterFile=four.toml")
    Path("resources.yaml").write_text(yaml.safe_dump_all(resources))
    assert "WARN" not in run("kubernetes-validate --strict resources.yaml")
    budget = named(resources, "PodDisruptionBudget")["liana-leaders"]["spec"]
    first, second = [it["spec"]["jobTemplate"]["spec"]["template"] for it in named(resources, "CronJob").values()]
    assert budget["minAvailable"] == 3 and budget["selector"]["matchLabels"].items() <= first["metadata"]["labels"].items()

    def in_pod(template, followers="127.0.0.1:1 127.0.0.1:7400"):
        """Gives the pod's command and its probe's, for a cluster without keys."""
        [container] = template["spec"]["containers"]
        variables = [f"{it['name']}={it['value']}" for it in container["env"] if not it["name"].startswith("LIANA")]
        commands = container["command"], container["readinessProbe"]["exec"]["command"]
        return [shlex.join(["env", *variables, f"FOLLOWERS={followers}", *command]) for command in commands]

    command, probe = in_pod(first)
    flags = "--dir dev --port 7400 --regions a --survive node --leaders 4 --followers 1 --threads 1"
    with subprocess.Popen(["liana", "dev", *flags.split()], stdout=subprocess.PIPE, text=True) as dev:
        try:
            next(line for line in dev.stdout if line.startswith("ready"))
            run("liana reconfigure repair-after 5s --connect 127.0.0.1:7400")
            run(command)
            run_failing(in_pod(first, "127.0.0.1:1")[0])
            run("liana fault --dir dev kill a-leader-4")
            run_failing(probe)
            eventually(probe)
            run_failing(in_pod(second)[1])
            run("liana fault --dir dev start a-leader-4")
            eventually("liana status --nodes --connect 127.0.0.1:7400 | grep '^a-leader-4 *healthy' || [ ${PIPESTATUS[1]} = 0 ]")
            run_failing(probe)
        finally:
            dev.terminate()


def test_a_restore_is_a_job_with_room_to_work():
    flags = documented("restore.yaml").partition("deploy/helm/liana")[2].partition("|")[0].replace("\\\n", " ")
    job = yaml.safe_load(run(f"helm template {RELEASE} {flags} --set image.repository=localhost/liana"))
    job["metadata"]["name"] = "restore"
    Path("resources.yaml").write_text(yaml.safe_dump(job))
    assert "WARN" not in run("kubernetes-validate --strict resources.yaml")
    pod = job["spec"]["template"]["spec"]
    [container] = pod["containers"]
    [scratch] = [it["name"] for it in container["volumeMounts"] if it["mountPath"] == "/tmp"]
    assert any(it["name"] == scratch and "ephemeral" in it for it in pod["volumes"])
    run(f"liana {shlex.join(container['args'])} --help")
    assert "Job" not in {it["kind"] for it in render()}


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
