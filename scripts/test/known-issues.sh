#!/usr/bin/env bash
# Runs the tests of each bug in testing/known-issues.toml, as expected failures.
#
# With --check, it only makes sure that the list, the tests, docs/known-issues.md and the README agree. With --write, it first generates their text.
set -euo pipefail
cd "$(dirname "$0")/../.."

case "${1:-}" in
--check | --write) exec python3 -B testing/known_issues.py "$1" ;;
esac
unshare --net --mount true 2>/dev/null || { echo "error: the tests of the known issues need root for their network namespaces" >&2 && exit 1; }
echo "Running the tests of the known issues, each of which is expected to say DEFECT:"
exec scripts/test/defects.sh --expected-failures "$@"
