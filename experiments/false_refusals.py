"""How often the search for summary lines refuses an ordinary export of 200 small parts (journal/csv-summary-lines.md).

Parts go through the search without parsing. A base night has only common merchants, so only its values can get it
refused. The output counts the base nights that looser limits would refuse. Each variant of a base night adds new parts
with a merchant that is named like a total, or whose name has a unique shape. Only those trigger the rules for texts.
"""

import argparse
import copy
import time
from collections import Counter, defaultdict
from itertools import count
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from export_features import FEATURE_GENERATORS, MERCHANTS
from numpy.random import Generator

from coded_kmeans.client.sources.csv.context import CsvContext
from coded_kmeans.client.sources.csv.summaries.statistics import OUTLIER_RATIO
from coded_kmeans.client.sources.csv.summaries.sums import RELATIVE_TOLERANCE, Match
from coded_kmeans.client.sources.csv.summaries.totals import DECISIVE_PROBABILITY, TotalsCheck, UploadTotals
from coded_kmeans.client.sources.csv.texts import Texts, describe_texts

PART_COUNT = 200
LIMIT_FACTORS = 1, 10, 100, 1000, 10_000, 100_000
LABEL_MERCHANTS = ["TOTAL", "Total", "Suma", "TOTAL WINE & MORE", "GOLDEN DIM SUM HOUSE"]
RARE_MERCHANTS = ["Café Noir", "7-ELEVEN", "amazon.de", "H&M", "76", "dm"]
PART_SIZES = {
    "5": np.full(PART_COUNT, 5),
    "3 to 20": 3 + np.arange(PART_COUNT) % 18,
    "400 / rank": 400 // np.arange(1, PART_COUNT + 1),
    "3000 / rank": 3000 // np.arange(1, PART_COUNT + 1),
}


class Layout(NamedTuple):
    features: str
    part_sizes: str
    has_ids: bool
    is_sorted: bool
    null_fraction: float


class RecordingTotals(UploadTotals):
    """Records the smallest factor on DECISIVE_PROBABILITY that refuses the upload, instead of applying that limit."""

    limit_factor = np.inf
    is_variant = False

    def check_matches(self, source_name: str, matches: list[Match], cause: str = "") -> None:
        for match in matches:
            if match.has_sum or match.is_majority:
                self.limit_factor = min(self.limit_factor, match.probability * PART_COUNT / DECISIVE_PROBABILITY)

    def _check_upload_sums(self) -> None:
        if not self.is_variant:  # It only calls `check_matches`.
            super()._check_upload_sums()

    def create_variant(self) -> "RecordingTotals":
        variant = copy.copy(self)
        variant.files, variant._shapes, variant.is_variant = dict(self.files), copy.deepcopy(self._shapes), True
        del variant._refusal_message
        return variant

    def find_refusal_message(self, generator: Generator) -> str | None:
        self._context.source_names = generator.permutation(list(self.files)).tolist()
        return self._refusal_message


def generate_rows(generator: Generator, layout: Layout, row_counts: np.ndarray) -> np.ndarray:
    """Return the rows of consecutive parts."""
    rows = FEATURE_GENERATORS[layout.features](generator, row_counts.sum()).astype(float)
    rows[generator.random(len(rows)) < layout.null_fraction] = np.nan
    part_indexes = np.repeat(np.arange(len(row_counts)), row_counts)
    return rows[np.lexsort([rows[:, 0], part_indexes])] if layout.is_sorted else rows


def may_have_outlying_sum(rows: np.ndarray, row_counts: np.ndarray) -> bool:
    """A necessary condition: a feature's largest value is an outlying sum of its part's earlier or later rows."""
    offsets, rows = np.append(0, row_counts.cumsum()), np.nan_to_num(rows)
    for values, index in zip(rows.T, rows.argmax(axis=0), strict=True):
        part_index = offsets.searchsorted(index, "right")
        for terms in (values[offsets[part_index - 1] : index], values[index + 1 : offsets[part_index]]):
            is_sum = abs(values[index] - terms.sum()) < RELATIVE_TOLERANCE * values[index]
            if is_sum and values[index] >= OUTLIER_RATIO * terms.max():
                return True
    return False


def generate_texts(generator: Generator, layout: Layout, row_count: int, merchant: str = "") -> Texts:
    merchants = generator.choice(MERCHANTS, row_count).tolist()
    if merchant:
        merchants[generator.integers(row_count)] = merchant
    texts = {"id": [f"T{index}" for index in range(row_count)]} if layout.has_ids else {}
    table = pa.table(texts | {"merchant": merchants})
    return describe_texts(table, list(range(table.num_columns)))


def add_part(upload: UploadTotals, layout: Layout, rows: np.ndarray, texts: Texts) -> None:
    text_names = ["id", "merchant"] if layout.has_ids else ["merchant"]
    check = TotalsCheck(f"part-{len(upload.files)}", text_names, rows.shape[1], upload)
    check.add_block(rows, texts)
    check.finish_file(lambda: [rows])


def simulate_night(seed: int, variant_count: int, has_outlier_filter: bool) -> tuple[Layout, Counter[str]]:
    generator = np.random.default_rng(seed)
    layout = Layout(
        features=list(FEATURE_GENERATORS)[seed % len(FEATURE_GENERATORS)],
        part_sizes=str(generator.choice(list(PART_SIZES))),
        has_ids=generator.random() < 0.5,
        is_sorted=generator.random() < 0.25,
        null_fraction=0.01 * (generator.random() < 0.25),
    )
    base, row_counts = RecordingTotals(CsvContext()), generator.permutation(PART_SIZES[layout.part_sizes])
    rows = generate_rows(generator, layout, row_counts)
    if has_outlier_filter and not may_have_outlying_sum(rows, row_counts):
        return layout, Counter({"filtered nights": 1})
    texts = generate_texts(generator, layout, len(rows))
    for part in map(slice, row_counts.cumsum() - row_counts, row_counts.cumsum()):
        add_part(
            base, layout, rows[part], Texts(texts.shapes[part], texts.has_label[part], texts.has_reserved_label[part])
        )
    messages = [base.find_refusal_message(generator)]
    for _ in range(variant_count):
        variant, mean_label_count = base.create_variant(), generator.choice([1, 3, 30], p=[0.7, 0.28, 0.02])
        labels = generator.choice(LABEL_MERCHANTS, generator.poisson(mean_label_count))
        for merchant in (*labels, *generator.choice(RARE_MERCHANTS, generator.poisson(1))):
            rows = generate_rows(generator, layout, generator.choice(row_counts, 1, p=row_counts / row_counts.sum()))
            add_part(variant, layout, rows, generate_texts(generator, layout, len(rows), str(merchant)))
        base.limit_factor = min(base.limit_factor, variant.limit_factor)
        messages.append(variant.find_refusal_message(generator))
    if any(messages) or base.limit_factor <= 100:
        causes = [message.split(";")[0] for message in messages if message]
        print(f"seed {seed}, {layout}: limit factor {base.limit_factor:.2g}, {causes}", flush=True)
    counts = Counter({"base nights": 1} | {f"limit x {each}": int(base.limit_factor <= each) for each in LIMIT_FACTORS})
    counts.update({"other rules": int(bool(messages[0])), "variants": variant_count})
    counts.update({"refused variants": sum(map(bool, messages[1:]))})
    return layout, counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seconds", type=float, default=600)
    parser.add_argument("--variants", type=int, default=30, help="for each base night")
    parser.add_argument("--outlier-filter", action="store_true", help="skip nights that can have no outlying sum")
    arguments = parser.parse_args()
    deadline = time.monotonic() + arguments.seconds
    totals: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for seed in count(arguments.first_seed):
        layout, counts = simulate_night(seed, arguments.variants, arguments.outlier_filter)
        for name in ("all", layout.features):
            totals[name].update(counts)
        if time.monotonic() > deadline:
            break
    for name, counts in totals.items():
        print(name, dict(counts))


if __name__ == "__main__":
    main()
