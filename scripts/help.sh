#!/usr/bin/env bash
# Lists the Makefile's tasks from their `##` comments. A task that ends in `%` is followed by the names that it takes.
set -euo pipefail
cd "$(dirname "$0")/.."

while IFS= read -r line; do
    case $line in
    '##@ '*) printf '\n%s\n' "${line#'##@ '}" ;;
    [a-z]*:*' ## '*)
        task=${line%%:*}
        printf '  make %-22s %s\n' "${task/\%/NAME}" "${line#* ## }"
        if [[ $task == *-% ]]; then
            basename -s .sh "benchmarks/${task%-%}"/*.sh | paste -sd ' ' | fold -sw 80 | sed 's/^/                                /'
        fi
        ;;
    esac
done <Makefile
