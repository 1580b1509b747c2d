"""Reads figures from running nodes: from their metrics pages, and from /proc."""

import os
import re
import urllib.request
from pathlib import Path


def nodes_in(cluster_file):
    """Returns the role and the HTTP address of each node."""
    return re.findall(r'^role = "(\w+)".*?^http = "(.*?)"', Path(cluster_file).read_text(), re.MULTILINE | re.DOTALL)


def metrics(address):
    """Returns the value of each series on a node's metrics page. The request bypasses any HTTP proxy."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/metrics", timeout=10) as reply:
        lines = [line.rsplit(" ", 1) for line in reply.read().decode().splitlines() if not line.startswith("#")]
    return {series: float(value) for series, value in lines}


def sum_of(page, name):
    """Adds up the series of one metric in the result of `metrics`, whatever their labels are."""
    values = [value for series, value in page.items() if series.partition("{")[0] == name]
    assert values, f"the node has no metric called {name}"
    return sum(values)


def cpu_seconds(pid):
    """Returns the user and system time that a process has used so far."""
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def proc_field(path, name):
    """Returns a number from a file of `name: value` lines, such as /proc/PID/status or /proc/PID/io."""
    return int(re.search(rf"^{name}:\s+(\d+)", Path(path).read_text(), re.MULTILINE)[1])
