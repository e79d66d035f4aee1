"""The entry point of the summary heuristics."""

from collections.abc import Callable, Iterable, Iterator
from typing import TypeAlias

from coded_kmeans.client.sources.csv.context import CsvContext
from coded_kmeans.client.sources.csv.summaries.sums import Values
from coded_kmeans.client.sources.csv.summaries.totals import TotalsCheck, UploadTotals
from coded_kmeans.client.sources.csv.texts import Texts
from coded_kmeans.client.sources.tables import RowBlock

DescribedBlocks: TypeAlias = Iterable[tuple[RowBlock, Texts]]
RowReader: TypeAlias = Callable[[], Iterable[Values]]
SummaryCheck: TypeAlias = Callable[[str, list[str], int, DescribedBlocks, RowReader], Iterator[RowBlock]]


def create_summary_check(context: CsvContext) -> SummaryCheck:
    """Return a function that yields the blocks of one file of `context`, and raises InvalidInputError for a summary.

    Its parameters are the file's name, its text column names, its feature count, its blocks, and a function that reads
    its rows again. Weak evidence is judged after the last file. With `context.allow_totals`, it checks nothing.
    """
    upload = UploadTotals(context)

    def check_blocks(
        source_name: str, text_names: list[str], feature_count: int, blocks: DescribedBlocks, read_rows: RowReader
    ) -> Iterator[RowBlock]:
        if context.allow_totals or source_name in upload.files:
            yield from (block for block, _ in blocks)
        else:
            check = TotalsCheck(source_name, text_names, feature_count, upload)
            for block, texts in blocks:
                check.add_block(block[0], texts)
                yield block
            check.finish_file(read_rows)
        upload.check_files()

    return check_blocks
