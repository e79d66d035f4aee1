"""Forces the form of a job's masks, and the price of a comparator's round trip (journal/arithmetic-tournament.md).

    PYTHONPATH=$PWD/experiments/mask_forms MASK_FORM=leader ROUND_TRIP_PRICE_BYTES=0 python -m tests.sites ...

MASK_FORM is value or leader.
"""

import os
import sys

if any("coded" in argument for argument in sys.orig_argv):
    from coded_kmeans.mpc.masks import comparisons
    from coded_kmeans.planning import mask_choice

    form = os.environ["MASK_FORM"]
    mask_choice.prefers_leader_masks = lambda *_: form == "leader"
    comparisons.ROUND_TRIP_PRICE_BYTES = int(
        os.environ.get("ROUND_TRIP_PRICE_BYTES", comparisons.ROUND_TRIP_PRICE_BYTES)
    )
