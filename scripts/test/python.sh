#!/usr/bin/env bash
# Checks the format and lints of every Python file that exempt-python.txt does not list, and the types of those that
# are not tests. It then runs the tests of this folder's scripts. With --fix, it first formats the files and applies ruff's safe fixes.
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/lib/venv.sh

use_venv clients scripts/test/requirements.txt
export RUFF_NO_CACHE=true MYPYPATH=testing

tests='^testing/(conformance|defects|promises)/.*\.py$|/tests/|/(test_[^/]*|conftest)\.py$'
files=$(find ./* \( -name target -o -name node_modules -o -name build -o -name '*venv' \) -prune -o -name '*.py' -print |
    cut -c3- | grep -vxFf scripts/test/exempt-python.txt)
files+=$'\ntesting/defects/run'

if [ "${1:-}" = --fix ]; then
    "$venv/bin/ruff" check --quiet --fix-only $files
    "$venv/bin/ruff" format --quiet $files
fi
"$venv/bin/ruff" format --quiet --check $files || { echo "error: run scripts/test/python.sh --fix" >&2 && exit 1; }
"$venv/bin/ruff" check --quiet $files
# Each is checked alone, since scripts in different folders may share a name. It may call exempt code, which has no types.
for file in $(grep -vE "$tests" <<<"$files"); do
    "$venv/bin/mypy" --strict --allow-untyped-calls --follow-imports silent --no-error-summary --cache-dir "$venv/mypy-new" "$file"
done
"$venv/bin/python" -B -m pytest -q -p no:cacheprovider scripts/test
