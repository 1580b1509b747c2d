#!/usr/bin/env python3
"""Checks that every relative link in the Markdown files leads to a file, and to a heading if it names one."""

import os
import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SKIPPED_FOLDERS = {"target", "node_modules", ".git"}


def markdown_files():
    for folder, subfolders, names in os.walk(ROOT):
        subfolders[:] = [name for name in subfolders if name not in SKIPPED_FOLDERS]
        yield from (Path(folder, name) for name in names if name.endswith(".md"))


def prose(path):
    return re.sub(r"^```.*?^```", "", path.read_text(), flags=re.S | re.M)


def anchors(path):
    """The anchors that GitHub gives to a file's headings."""
    headings = re.findall(r"^#+ +(.*)$", prose(path), flags=re.M)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def is_broken(path, link):
    name, _, anchor = link.partition("#")
    target = path.parent / name if name else path
    return not target.exists() or (anchor and target.suffix == ".md" and anchor not in anchors(target))


broken = [
    f"{path.relative_to(ROOT)}: {link}"
    for path in sorted(markdown_files())
    for link in re.findall(r"\]\(([^)\s]+)\)", prose(path))
    if ":" not in link and is_broken(path, link)
]
if broken:
    sys.exit("error: these links lead nowhere:\n" + "\n".join(broken))
