"""A real Prometheus ($PROMETHEUS, or else on the PATH) with the shipped rules, unchanged."""

import json
import os
import subprocess
import time
import urllib.parse
import urllib.request

import harness as h

ADDRESS = f"127.0.0.1:{h.PORT + 990}"


def start(jobs, every="5s"):
    """`jobs` maps a job's name to its targets, or to its whole config."""
    rules = {"liana": "alerts.yml", "liana-backup": "backup-alerts.yml"}
    config = {
        "global": {"scrape_interval": every, "evaluation_interval": "5s"},
        "rule_files": [f"{os.environ['LIANA_SOURCE']}/deploy/{rules[job]}" for job in jobs],
        "scrape_configs": [
            {"job_name": job, **(it if isinstance(it, dict) else {"static_configs": [{"targets": it}]})}
            for job, it in jobs.items()
        ],
    }
    with open(f"{h.TMP}/prometheus.yml", "w") as file:
        json.dump(config, file)
    flags = [
        f"--config.file={h.TMP}/prometheus.yml",
        f"--storage.tsdb.path={h.TMP}/tsdb",
        f"--web.listen-address={ADDRESS}",
    ]
    log = open(f"{h.TMP}/prometheus.log", "wb")
    h._procs.append(
        subprocess.Popen([os.environ.get("PROMETHEUS", "prometheus"), *flags], stdout=log, stderr=log)
    )
    for _ in range(400):
        time.sleep(0.2)
        try:
            if query("up"):
                return
        except OSError:
            pass
    raise RuntimeError("Prometheus did not start")


def query(text):
    url = f"http://{ADDRESS}/api/v1/query?" + urllib.parse.urlencode({"query": text})
    return json.load(urllib.request.urlopen(url, timeout=5))["data"]["result"]


def firing(state="firing"):
    return sorted({it["metric"]["alertname"] for it in query(f'ALERTS{{alertstate="{state}"}}')})
