#!/usr/bin/env bash
# Runs the test of each bug that is still open, and reports whether the bug showed. No verdict fails the run.
#
# With --check, it only makes sure that the list of those tests and the README's known issues name the same scripts.
set -euo pipefail
cd "$(dirname "$0")/../.."

list=testing/defects/expected-failures.txt
listed() { awk '/^[a-z]/ { print $1 }' $list | sort; }
described() { sed -n '/^## Known issues/,/^## /p' README.md | { grep -oP '\(testing/defects/\K[^)]+\.py' || true; } | sort -u; }

if [ "${1:-}" = --check ]; then
    diff <(listed) <(described) || { echo "error: $list (<) and the README's known issues (>) differ" >&2 && exit 1; }
elif unshare --net --mount true 2>/dev/null; then
    echo "Running the tests of the known issues, each of which is expected to say DEFECT:"
    scripts/test/defects.sh --expected-failures
else
    echo "error: the tests of the known issues need root for their network namespaces" >&2 && exit 1
fi
