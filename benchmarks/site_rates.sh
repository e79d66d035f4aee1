#!/bin/bash
# Runs one job for each target rate under faults, and one without a fault, each on its own cluster and a fifth of the
# cores. It needs root and about 30 cores. The arguments go to `python -m tests.sites`.
set -eu
cd "$(dirname "$0")/.."
faults=(none paused threshold-paused site-down-paused slow-site)
core_count=${CORES_PER_CLUSTER:-$(($(nproc) / ${#faults[@]}))}
for index in "${!faults[@]}"; do
    taskset -c $((index * core_count))-$(((index + 1) * core_count - 1)) .venv/bin/python -m tests.sites \
        --fault "${faults[index]}" --list-sites --fault-threshold 3 --uplink-megabits-per-second 25 \
        --worker-memory 512 --slice-factor 4 --stored-masks --rows 100000 --features 4 "$@" &
done
wait
