#!/usr/bin/env bash
# Latency against load, as CSV in the file CSV (default latency.csv). `benchmarks/python/plot.py` draws it.
. "$(dirname "$0")/../lib/measure.sh"

start_and_load
find_peak

csv=${CSV:-latency.csv}
echo "renders_per_s,p50_ms,p99_ms,p999_ms,write_p50_ms,server_cores" >"$csv"
for percent in 2 10 25 40 55 70 85 100 115; do
    offer $percent 10 | awk -v OFS=, '$1 == "all" { print $2, $5, $6, $7, $10, $12 }' | tee -a "$csv"
done
