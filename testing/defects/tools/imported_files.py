"""What the scripts about files share: a server, and an import that returns its objects."""

import json

from harness import PORT, TMP, liana, os, serve, verdict

CONTROL = os.environ.get("CONTROL")
assert serve().ok


def imported(name, text, *flags):
    "Each object's data by its id. A refusal ends the script, since only a silent misreading counts."
    open(f"{TMP}/{name}", "w", encoding="utf-8").write(text)
    code, out = liana(
        "import", "--connect", f"127.0.0.1:{PORT}", "--objects", "thing", *flags, f"{TMP}/{name}"
    )
    if code != 0:
        assert name in out, out
        verdict(False, "the import fails: " + " | ".join(out.replace(TMP + "/", "").splitlines()))
    code, out = liana("export", "--connect", f"127.0.0.1:{PORT}", "--objects", "thing", f"{TMP}/out.jsonl")
    assert code == 0, out
    return {
        int(row["id"]): row["data"] for row in map(json.loads, open(f"{TMP}/out.jsonl", encoding="utf-8"))
    }
