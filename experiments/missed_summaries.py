"""Which generated uploads with summary lines are refused (journal/csv-summary-lines.md). It prints one CSV line each.

It also runs with release 0.3.0. With --ordinary, the uploads have no summary lines.
"""

import argparse
import tempfile
from pathlib import Path

import numpy as np
from export_features import FEATURE_GENERATORS, MERCHANTS

from coded_kmeans.client.sources.source_files import open_sources
from coded_kmeans.errors import InvalidInputError

STATISTICS = {
    "sum": np.sum,
    "mean": np.mean,
    "weighted mean": lambda rows, axis: np.average(rows, axis, 1 + np.arange(len(rows))),
    "median": np.median,
    "maximum": np.max,
    "standard deviation": np.std,
}
CHOICES = {
    "features": list(FEATURE_GENERATORS),
    "statistic": ["sum", "sum", *STATISTICS],
    "label": ["Total", "Total", "Subtotal", "Итого", "ALDI"],
    "ids": ["none", "none", "records", "all lines"],
    "section_row_count": [3, 6, 20, 60, 400],
    "section_count": [1, 1, 3],
    "file_count": [1, 1, 1, 3, 10, 60],
    "is_in_all_files": [True, False],
}


def format_lines(rows: np.ndarray, texts: list[str]) -> list[str]:
    return [",".join([text, *map(str, row)]) for text, row in zip(texts, rows.round(2).tolist(), strict=True)]


def check_upload(seed: int, directory: Path, is_ordinary: bool) -> None:
    generator = np.random.default_rng(seed)
    case = {name: values[generator.integers(len(values))] for name, values in CHOICES.items()}
    summary_file_index = generator.integers(case["file_count"])
    for file_index in range(case["file_count"]):
        lines = []
        for _ in range(case["section_count"]):
            rows = FEATURE_GENERATORS[case["features"]](generator, case["section_row_count"])
            texts = generator.choice(MERCHANTS, len(rows)).tolist()
            if case["ids"] != "none":
                texts = [f"T{index},{text}" for index, text in enumerate(texts, len(lines))]
            lines += format_lines(rows, texts)
            if not is_ordinary and (case["is_in_all_files"] or file_index == summary_file_index):
                text = {"none": "", "records": ",", "all lines": f"T{len(lines)},"}[case["ids"]] + case["label"]
                lines += format_lines(STATISTICS[case["statistic"]](rows, axis=0)[np.newaxis], [text])
        names = [f"f{index}" for index in range(rows.shape[1])]
        header = ",".join(["merchant" if case["ids"] == "none" else "id,merchant", *names])
        (directory / f"part-{file_index:02}.csv").write_text("\n".join([header, *lines, ""]))
    is_refused = False
    try:
        for source in open_sources(directory, names):
            list(source.read_chunks(10_000))
    except InvalidInputError:
        is_refused = True
    print(seed, *case.values(), is_refused, sep=",")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--uploads", type=int, default=2000)
    parser.add_argument("--ordinary", action="store_true")
    arguments = parser.parse_args()
    print("seed", *CHOICES, "is_refused", sep=",")
    for seed in range(arguments.first_seed, arguments.first_seed + arguments.uploads):
        with tempfile.TemporaryDirectory() as directory:
            check_upload(seed, Path(directory), arguments.ordinary)


if __name__ == "__main__":
    main()
