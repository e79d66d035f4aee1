#!/bin/bash
# Runs one job of `python -m tests.sites` for each FORM[:PRICE] at once, each on its own cores (journal/arithmetic-tournament.md).
# Usage: experiments/mask_forms/compare.sh "value leader leader:0" [OPTIONS OF tests.sites]
# The form "released" takes the program in $RELEASED_PROGRAM.
first_core=${FIRST_CORE:-0} core_count=${CORE_COUNT:-8}
for variant in $1; do
  form=${variant%:*} options=(--list-sites) environment=("PYTHONPATH=$PWD/experiments/mask_forms" "MASK_FORM=${variant%:*}")
  [[ $variant == *:* ]] && environment+=("ROUND_TRIP_PRICE_BYTES=${variant#*:}")
  [[ $form == released ]] && options=(--program "$RELEASED_PROGRAM") environment=()
  env "${environment[@]}" taskset -c "$first_core-$((first_core + core_count - 1))" .venv/bin/python -m tests.sites \
    --control-sites 1 --fault-threshold 3 --stored-masks "${options[@]}" "${@:2}" 2>&1 | sed "s/^/$variant /" &
  first_core=$((first_core + core_count))
done
wait
