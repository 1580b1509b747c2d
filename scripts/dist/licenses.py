#!/usr/bin/env python3
"""Prints the licences of the libraries that are linked into `liana`. Most of them must accompany the binary."""

import json
import re
import subprocess
from collections import defaultdict
from pathlib import Path

LICENSE_FILE = re.compile(r"(licen[cs]e|copying|notice)", re.IGNORECASE)


def output(command):
    return subprocess.check_output(command.split(), text=True)


def linked_packages():
    tree = output("cargo tree --quiet --locked --package liana --edges normal,no-proc-macro --prefix none")
    linked = {tuple(line.split()[:2]) for line in tree.splitlines()}
    metadata = output("cargo metadata --quiet --locked --format-version 1 --filter-platform host-tuple")
    packages = json.loads(metadata)["packages"]
    return [it for it in packages if it["source"] and (it["name"], "v" + it["version"]) in linked]


def license_texts(package):
    """Searches subfolders too, since a crate such as librocksdb-sys carries other projects' sources."""
    folder = Path(package["manifest_path"]).parent
    files = sorted(path for path in folder.rglob("*") if LICENSE_FILE.match(path.name) and path.is_file())
    texts = {path.read_text(errors="replace").strip(): None for path in files}
    return list(texts) or [f"Licensed under {package['license']}. See {package['repository']}."]


users = defaultdict(list)
for package in linked_packages():
    for text in license_texts(package):
        users[text].append(f"{package['name']} {package['version']} ({package['license']})")

print("Liana includes these libraries. Where a library offers several licences, any one of them applies.")
for text, names in users.items():
    print("", "=" * 100, *names, "-" * 100, text, sep="\n")
