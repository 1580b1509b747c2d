"""Runs a story of the simulator that is ignored because it fails. LIANA_SOURCE names the checkout, whose stories must have been built."""

from harness import *

SOURCE = os.environ.get("LIANA_SOURCE") or os.path.dirname(BIN) + "/../.."


def judge(story, text, binary="stories"):
    "The story shows the defect only if it fails in the assertion whose message begins with `the defect`. A unit test names its crate's `binary`."
    built = [path for path in glob.glob(f"{SOURCE}/target/release/deps/{binary}-*") if "." not in os.path.basename(path)]
    run = lambda path, *args: subprocess.run([path, "--include-ignored", "--exact", story, *args], capture_output=True, text=True)
    having = [path for path in built if story in run(path, "--list").stdout]
    assert having, "set-up: run `cargo test --release --workspace --no-run --lib --test stories` first"
    result = run(max(having, key=os.path.getmtime))
    is_shown = "the defect" in result.stdout
    assert is_shown or result.returncode == 0, "set-up: " + result.stdout
    verdict(is_shown, text if is_shown else "the story passes")
