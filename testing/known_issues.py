"""Reads known-issues.toml, checks it against the source, and generates the documents that list it."""

import re
import sys
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
LIST = ROOT / "testing/known-issues.toml"
PAGE = ROOT / "docs/known-issues.md"
README = ROOT / "README.md"
README_LIST = re.compile(r"(?<=<!-- Generated from testing/known-issues.toml. -->\n\n).*?(?=\n## )", re.S)
FAULT_MODEL = ROOT / "docs/reference/fault-model.md"

# The worst come first.
KINDS = ["lost data", "wrong answer", "security", "memory", "refusal", "delay", "not built"]
# These are no bugs to fix, so the fault model describes them, and the page only links there.
UNPREVENTABLE = "cannot be prevented"
LIKELIHOODS = {
    "common": "Over 30% in a year. These come with large imports, pipelines, restarts and moves.",
    "occasional": "From 3% to 30% in a year. Most need one partition, a slow disk, or unusual use.",
    "rare": "From 0.1% to 3% in a year. Most need a restored volume, or damage to a shard's only copy.",
    "very rare": "Under 0.1% in a year. These need several rare events together.",
}
INTRODUCTION = """\
<!-- Generated from testing/known-issues.toml by `scripts/test/known-issues.sh --write`. -->

# Known issues

These bugs are open, and the likeliest come first. The chances are estimates for one operator, and not measurements.
`make test` runs [the tests of each](../testing/known-issues.toml) as expected failures.
`make heavy-known-issues` runs those that need idle cores or much disk.
Until [format 14 is finalised](operate/runbook.md#upgrade), a cluster also keeps the bugs whose fixes [need it](../CHANGELOG.md).
The journal lists [further suspicions that have no test](../journal/open-suspicions.md).
The fault model has [the losses and wrong answers that Liana cannot prevent](reference/fault-model.md#what-liana-cannot-prevent)."""  # noqa: E501


@dataclass(frozen=True)
class Issue:
    title: str
    kind: str
    likelihood: str = ""
    when: str = ""
    then: str = ""
    scripts: list[str] = field(default_factory=list)
    heavy_scripts: list[str] = field(default_factory=list)
    rust: list[str] = field(default_factory=list)


def load() -> list[Issue]:
    return [Issue(**block) for block in tomllib.loads(LIST.read_text()).get("issue", [])]


def page(issues: list[Issue]) -> str:
    parts = [INTRODUCTION]
    for likelihood, meaning in LIKELIHOODS.items():
        if group := [issue for issue in issues if issue.likelihood == likelihood]:
            parts += [f"## {likelihood.capitalize()}", meaning]
        for issue in group:
            parts += [f"### {issue.title}", f"**{issue.kind.capitalize()}.** {issue.when} {issue.then}"]
    return "\n\n".join(parts) + "\n"


def readme(issues: list[Issue]) -> str:
    """The README, with a line for each issue."""
    order = [*KINDS[:2], UNPREVENTABLE, *KINDS[2:]]
    labels = {UNPREVENTABLE: "Loss or wrong answer that cannot be prevented"}
    lines = [
        f"- **{labels.get(kind, kind.capitalize())}:** {issue.title}.\n"
        for kind in order
        for issue in issues
        if issue.kind == kind
    ]
    text, found = README_LIST.subn(lambda _: "".join(lines), README.read_text())
    if found != 1:
        sys.exit("error: README.md has lost the comment that marks its list of known issues")
    return text


GENERATED = {PAGE: page, README: readme}


def ignored_functions() -> set[str]:
    folders = [folder for folder in ROOT.iterdir() if folder.name not in ("target", ".git")]
    pattern = re.compile(r'#\[ignore = "a known issue.*?\bfn (\w+)', re.S)
    sources = (path.read_text() for folder in folders for path in folder.rglob("*.rs"))
    return {name for source in sources for name in pattern.findall(source)}


def description_problems(issue: Issue) -> Iterator[str]:
    if issue.kind == UNPREVENTABLE:
        if issue.likelihood or issue.when or issue.then or f"**{issue.title}" not in FAULT_MODEL.read_text():
            yield f"'{issue.title}' must be described under that title in {FAULT_MODEL.name}, and only there"
        return
    if issue.kind not in KINDS:
        yield f"the kind of '{issue.title}' must be one of {[*KINDS, UNPREVENTABLE]}"
    if issue.likelihood not in LIKELIHOODS:
        yield f"the likelihood of '{issue.title}' must be one of {list(LIKELIHOODS)}"
    if not (issue.when and issue.then):
        yield f"'{issue.title}' needs both `when` and `then`"


def problems(issues: list[Issue]) -> Iterator[str]:
    for issue in issues:
        yield from description_problems(issue)
        if not (issue.scripts or issue.heavy_scripts or issue.rust):
            yield f"'{issue.title}' has no test"
        for script in issue.scripts + issue.heavy_scripts:
            if not (ROOT / "testing/defects" / script).is_file():
                yield f"testing/defects/{script} is listed, and does not exist"
    listed = {name.rpartition("::")[2] for issue in issues for name in issue.rust}
    ignored = ignored_functions()
    for name in sorted(listed - ignored):
        yield f'{name} is listed, but no Rust test of that name has #[ignore = "a known issue"]'
    for name in sorted(ignored - listed):
        yield f"{name} is ignored as a known issue, and is not listed"
    for path, generate in GENERATED.items():
        if path.read_text() != generate(issues):
            yield f"{path.relative_to(ROOT)} is out of date; run `scripts/test/known-issues.sh --write`"


if __name__ == "__main__":
    if sys.argv[1:] == ["--write"]:
        for path, generate in GENERATED.items():
            path.write_text(generate(load()))
    sys.exit("\n".join(f"error: {LIST.name}: {problem}" for problem in problems(load())) or 0)
