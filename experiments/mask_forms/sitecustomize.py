"""Forces the form of a job's masks, the price of a comparator's round trip, and the omission of optimizations.

    PYTHONPATH=$PWD/experiments/mask_forms MASK_FORM=leader-standby ROUND_TRIP_PRICE_BYTES=0 python -m tests.sites ...

MASK_FORM is value or leader. Each suffix -standby, -packing or -overlap omits that (journal/full-uplinks.md).
"""

import os
import sys

if any("coded" in argument for argument in sys.orig_argv):
    from coded_kmeans.mpc.masks import comparisons
    from coded_kmeans.mpc.slices import agreement, leader_runs, standby, wire_format
    from coded_kmeans.planning import mask_choice, masks

    form, *omitted = os.environ["MASK_FORM"].split("-")
    mask_choice.prefers_leader_masks = lambda *_: form == "leader"
    comparisons.ROUND_TRIP_PRICE_BYTES = int(
        os.environ.get("ROUND_TRIP_PRICE_BYTES", comparisons.ROUND_TRIP_PRICE_BYTES)
    )
    if "standby" in omitted:
        standby.SPARE_FOLLOWER_FRACTION = 1.0
    if "packing" in omitted:
        wire_format.MINIMUM_ELEMENT_COUNT = sys.maxsize
    if "overlap" in omitted:
        masks.RUNS_PER_SITE = 0
        leader_runs.SingleEpochAgreement.runs_per_leader = agreement.RUNS_PER_LEADER
        leader_runs.SingleEpochAgreement.stagger_fraction = agreement.STAGGER_FRACTION
