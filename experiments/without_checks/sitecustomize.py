"""Removes every check against corruption, to measure their cost (journal/checks-cost.md). Never use it on real data.

With this directory on PYTHONPATH, `coded-kmeans benchmark` and benchmarks/local_work.py run without surplus answers,
repeated operations, checksums in memory, digests, and checks of dealings and results. Uploads are still validated.
"""

import sys

if any("coded" in argument or "local_work" in argument for argument in sys.orig_argv[1:]):
    import numpy as np

    from coded_kmeans.circuits import schedule
    from coded_kmeans.coding.group import GroupParameters
    from coded_kmeans.fields.binary import BinaryField
    from coded_kmeans.fields.field import Field
    from coded_kmeans.fields.prime import PrimeField
    from coded_kmeans.mpc.primitives import opening
    from coded_kmeans.mpc.runtime import dealing, execution

    build_layer = schedule._Scheduler.build_layer

    def build_unchecked_layer(scheduler, *arguments):
        gates, no_rows = np.array(scheduler.gates, np.int32).reshape(-1, 4), np.empty(0, np.intp)
        layer = build_layer(scheduler, *arguments)
        return schedule.Layer(gates, layer.product_count, *[no_rows] * 4, layer.row_count)

    def deal_unchecked_translation(deal_round, part, secrets, translate, _verify_secrets):
        return deal_round.deal(part, translate(secrets))

    def add_zero_digests(table, _pads, weights, boundaries):
        table._digests.append(np.zeros((len(weights), len(boundaries)), np.uint64))

    GroupParameters.add_surplus = lambda group: group
    schedule._Scheduler.build_layer = build_unchecked_layer
    dealing.verify_dealing = dealing.verify_polynomials = lambda *_: None
    dealing.DealRound.deal_translation = deal_unchecked_translation
    execution._checks_inputs = lambda *_: False
    opening.verify_shares = lambda *_, **__: None
    from coded_kmeans.mpc.runtime import codeword
    from coded_kmeans.mpc.slices.pads import PadTable

    codeword.SURPLUS_COUNT = 0
    Field.compute_digests = lambda _, rows: [0] * len(rows)
    BinaryField.add_digests = PrimeField.add_digests = lambda *_: 0
    PadTable._add_digests = add_zero_digests
    from coded_kmeans.lloyd import assignment

    assignment.plan_batch = lambda group, parameters, block_count, mask_format=None: assignment._plan_copy(
        group, parameters, block_count, mask_format
    )
    from coded_kmeans.mpc.primitives.evaluator import Wires
    from coded_kmeans.mpc.runtime.program import Program
    from coded_kmeans.planning import programs

    programs._create_program = lambda group, _: Program(group)
    Wires._compute_checksums = lambda wires, shares: np.zeros(shares.size // wires._rows.shape[1], np.uint64)
