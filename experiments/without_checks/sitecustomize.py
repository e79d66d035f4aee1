"""Removes every check against corruption, to measure their cost (journal/checks-cost.md). Never use it on real data.

With this directory on PYTHONPATH, `coded-kmeans benchmark` and benchmarks/local_work.py run without surplus answers,
repeated operations, checksums in memory, and checks of dealings and results. Uploads are still validated.
"""

import sys

if any("coded" in argument or "local_work" in argument for argument in sys.orig_argv[1:]):
    import numpy as np

    from coded_kmeans.circuits import schedule
    from coded_kmeans.coding.group import GroupParameters
    from coded_kmeans.mpc.primitives import opening
    from coded_kmeans.mpc.runtime import dealing, execution

    build_layer = schedule._Scheduler.build_layer

    def build_unchecked_layer(scheduler, *arguments):
        gates, no_rows = np.array(scheduler.gates, np.int32).reshape(-1, 4), np.empty(0, np.intp)
        layer = build_layer(scheduler, *arguments)
        return schedule.Layer(gates, layer.destinations, *[no_rows] * 4, layer.product_start)

    def deal_unchecked_translation(deal_round, part, secrets, translate, _verify_secrets):
        return deal_round.deal(part, translate(secrets))

    GroupParameters.add_surplus = lambda group: group
    schedule._Scheduler.build_layer = build_unchecked_layer
    dealing.DealRound.verify = lambda *_: None
    dealing.DealRound.deal_translation = deal_unchecked_translation
    execution._checks_inputs = lambda *_: False
    opening.verify_shares = lambda *_, **__: None
    from coded_kmeans.mpc.runtime import codeword

    codeword.SURPLUS_COUNT = 0
