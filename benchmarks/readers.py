"""Time and peak memory of the CSV and Parquet readers, compared with pyarrow alone.

Usage: python benchmarks/readers.py [--rows 1500000] [--repeats 3] [--memory-factor 10] [--content floats]
Each measurement runs in a new process, on a file of 32 float32 features and a text id in the page cache.
"""

import argparse
import multiprocessing
import statistics
import tempfile
import time
from collections import deque
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

from coded_kmeans.client.sources.formats import open_source

FEATURE_NAMES = [f"feature_{index}" for index in range(32)]
BLOCK_ROW_COUNT = 500_000
CSV_OPTIONS = pa.csv.ConvertOptions(include_columns=FEATURE_NAMES)


def write_file(path: Path, row_count: int, content: str) -> None:
    values = np.random.default_rng(0).standard_normal((len(FEATURE_NAMES), BLOCK_ROW_COUNT), np.float32)
    ids = pa.array(np.arange(BLOCK_ROW_COUNT)).cast(pa.string())
    columns = list((values * 1000).astype(np.int32) if content == "integers" else values)
    if content == "nulls":
        columns = [pa.array(column, mask=np.arange(BLOCK_ROW_COUNT) % 5000 == 0) for column in columns]
    elif content == "booleans":
        columns[:4] = values[:4] > 0
    table = pa.table([ids, *columns], names=["id", *FEATURE_NAMES])
    with (pa.csv.CSVWriter if path.suffix == ".csv" else pq.ParquetWriter)(path, table.schema) as writer:
        for start in range(0, row_count, BLOCK_ROW_COUNT):
            writer.write_table(table.slice(0, row_count - start))


def read_source(path: Path) -> None:
    deque(open_source(path, FEATURE_NAMES, set(range(len(FEATURE_NAMES)))).read_chunks(8192), maxlen=0)


def read_pyarrow_stream(path: Path) -> None:
    if path.suffix == ".csv":
        deque(pa.csv.open_csv(path, convert_options=CSV_OPTIONS), maxlen=0)
    else:
        deque(pq.ParquetFile(path).iter_batches(columns=FEATURE_NAMES), maxlen=0)


def read_pyarrow_table(path: Path) -> None:
    if path.suffix == ".csv":
        pa.csv.read_csv(path, convert_options=CSV_OPTIONS)
    else:
        pq.ParquetFile(path).read(columns=FEATURE_NAMES)


def measure_reader(reader, path: Path, thread_count: int) -> tuple[float, float, float]:
    """Return wall seconds, CPU seconds and peak resident MiB. Unlike ru_maxrss, VmHWM is not inherited."""
    pa.set_cpu_count(thread_count)
    start_time, start_cpu_time = time.perf_counter(), time.process_time()
    reader(path)
    seconds, cpu_seconds = time.perf_counter() - start_time, time.process_time() - start_cpu_time
    return seconds, cpu_seconds, int(Path("/proc/self/status").read_text().split("VmHWM:")[1].split()[0]) / 1024


def run_in_process(*arguments) -> tuple[float, float, float]:
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        return pool.apply(measure_reader, arguments)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=1_500_000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--memory-factor", type=int, default=10)
    parser.add_argument("--threads", type=int, default=4, help="The size of pyarrow's thread pool.")
    parser.add_argument("--formats", nargs="+", default=["csv", "parquet"])
    parser.add_argument(
        "--content",
        choices=["floats", "integers", "nulls", "booleans"],
        default="floats",
        help="`nulls` has one row of null features per 5,000, and `booleans` has 4 boolean features.",
    )
    options = parser.parse_args()
    readers = read_source, read_pyarrow_stream, read_pyarrow_table
    for suffix in options.formats:
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory, f"rows.{suffix}")
            write_file(path, options.rows, options.content)
            print(f"{suffix}: {options.rows} rows, {path.stat().st_size / 2**20:.0f} MiB")
            runs = [[run_in_process(each, path, options.threads) for each in readers] for _ in range(options.repeats)]
            for reader, measurements in zip(readers, zip(*runs, strict=True), strict=True):
                seconds, cpu_seconds, peaks = zip(*measurements, strict=True)
                summary = f"{statistics.median(seconds):.2f} s ({min(seconds):.2f} to {max(seconds):.2f})"
                summary += f", CPU {statistics.median(cpu_seconds):.2f} s"
                print(f"  {reader.__name__:20} {summary}, peak {max(peaks):.0f} MiB", flush=True)
            if options.memory_factor > 1:
                write_file(path, options.rows * options.memory_factor, options.content)
                seconds, _, peak = run_in_process(read_source, path, options.threads)
                print(f"  read_source, {options.memory_factor} times the rows: {seconds:.2f} s, peak {peak:.0f} MiB")


if __name__ == "__main__":
    main()
