#!/usr/bin/env bash
# Offers one rate after another, as one of several load generators. Run it on each with the same START and RATES.
#
#   offer.sh LIANA FOLDER START WARM_UP SECONDS "RATE..." [flags of `liana bench run`]
#
# START is a Unix time. A RATE is that of one region, so pass --regions, and --part if load generators share one.
# The reports are FOLDER/STEP-RATE.json; join those of one step with `liana bench merge`.
set -euo pipefail
liana=$1 folder=$2 start=$3 warm_up=$4 seconds=$5 rates=$6
shift 6

# A step is one rate. Its late answers must have arrived before the next step begins.
pause=3
step=0
mkdir -p "$folder"
for rate in $rates; do
    report=$folder/$((++step))-$rate
    "$liana" bench run "$@" --rate "$rate" --start-at "$start" --warm-up "$warm_up" --seconds "$seconds" \
        --json "$report.json" >"$report.txt" 2>&1
    start=$((start + warm_up + seconds + pause))
done
