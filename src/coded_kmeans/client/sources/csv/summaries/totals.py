"""Refusal of the summary lines and footers in the CSV files of an upload (journal/csv-summary-lines.md).

Values that match more closely than chance allows are sufficient. Weaker evidence is judged after the last file, by how
often the upload's other rows have it.
"""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import chain, takewhile
from math import prod
from typing import NamedTuple

import numpy as np

from coded_kmeans.client.sources.csv.context import CsvContext
from coded_kmeans.client.sources.csv.records import RecordError
from coded_kmeans.client.sources.csv.summaries.candidates import CandidateSearch
from coded_kmeans.client.sources.csv.summaries.footers import FooterSearch
from coded_kmeans.client.sources.csv.summaries.sections import SectionSearch
from coded_kmeans.client.sources.csv.summaries.statistics import OUTLIER_RATIO, FileStatistics, Outliers
from coded_kmeans.client.sources.csv.summaries.sums import (
    CLOSE_PROBABILITY,
    EDGE_ROW_COUNT,
    REFERENCE_ROW_COUNT,
    SECTION_SEARCH_ROW_COUNT,
    Candidates,
    Match,
    SumSearch,
    Values,
    find_matches,
)
from coded_kmeans.client.sources.csv.texts import (
    RecordShapes,
    RowShape,
    Texts,
    find_keyless_rows,
    has_key_column,
    is_caption,
    remove_initials,
)
from coded_kmeans.errors import InvalidInputError

DECISIVE_PROBABILITY = 1e-6
"""For an upload. It is divided among the files."""
LABEL_PROBABILITY = 1e-4
"""The limit for the values, and that for the positions, of all labelled rows of an upload together."""
ISOLATED_FILE_RATIO = 50
"""Suspects are isolated if the upload has this many files for each. An exporter writes summary lines to most files."""
ISOLATED_PROBABILITY = 1e-5
"""The limit for isolated suspects whose texts may be the names of merchants."""
LOOSE_PROBABILITY = 1e-2
"""The limit on `digit_probability` for a complete match that counts together with other evidence."""
MINIMUM_WEAK_SUM_COUNT = 3
WEAK_SUM_FACTOR = 10
"""The limit for a sum is this much looser if MINIMUM_WEAK_SUM_COUNT files have one at the same position."""
SMALL_COUNTS = 1, 2, 3
"""As a feature's largest value, they count as one more: a record of 4 among zeros and ones is no outlier."""
UPLOAD_EDGE_ROW_COUNT = 3
"""This many rows at each end of a file are also compared with the rows of all files."""
_SUM_CAUSE = "equals the mean or the sum of other rows, like a line of totals"
_STATISTIC_CAUSE = "has the medians, extremes, variances or standard deviations of other rows, like a summary line"
_SECTION_CAUSE = "has the sums, means, medians, extremes or dispersions of other rows, like a summary line"
_LABEL_CAUSE = "has the label of a line of totals and also its values or its missing fields"
_LAST_LABEL_CAUSE = "ends the file and has the label of a line of totals"
_SHAPE_CAUSE = "has a count, a sum or a mean of other rows and a text unlike theirs, like a trailer or a line of totals"
_CAPTION_CAUSE = "has a word in place of an id or a date and no other text, like a line of totals"
_NULL_CAUSE = "has no feature values and a text unlike that of the records, like a footer or a line of a header"
_ADVICE = (
    "delete such lines; if they are records, pass the source query's --record-count (record_count=), or --allow-totals "
    "(allow_totals of CsvFiles)"
)
_CENTERS_ADVICE = "delete such lines, or use a .npy or .parquet file if they are withheld centers"


def _format_message(source_name: str, row_index: int, cause: str, advice: str = _ADVICE) -> str:
    return RecordError(f"{cause}; {advice}", row_index).format_message(source_name, 0)


@dataclass
class _Suspect:
    """A row with evidence that is insufficient by itself."""

    source_name: str
    row_index: int
    shape: RowShape
    has_label: bool
    has_reserved_label: bool
    is_at_edge: bool = False
    """Whether only other suspects are between it and the start or the end of its file."""
    is_null: bool = False
    is_caption: bool = False
    is_margin: bool = False
    has_index_label: bool = False
    has_match: bool = False
    probability: float = 1.0
    """That of its closest match."""
    row_count: int = 1
    """It stands for this many rows of its shape."""

    @property
    def has_close_match(self) -> bool:
        return self.probability <= CLOSE_PROBABILITY

    def has_evidence(self) -> bool:
        return self.has_label or self.is_null or self.is_caption or self.has_match

    def format_message(self, cause: str) -> str:
        return _format_message(self.source_name, self.row_index, cause)


class FileEvidence(NamedTuple):
    row_count: int
    totals: Values
    edge_candidates: Candidates
    suspects: list[_Suspect]
    label_count: int
    has_match: bool
    sum_probabilities: dict[int, float]
    """The `digit_probability` of each complete sum at an edge, by its row index and also by its negative index."""
    outliers: Outliers
    label_matches: list[Match]
    label_sum_counts: Values
    null_row_count: int
    ends_in_whole_label: bool


class UploadTotals:
    """The evidence from the files that have been read completely."""

    def __init__(self, context: CsvContext) -> None:
        self._context, self._shapes, self.sample = context, RecordShapes(), np.empty(0)
        self.files: dict[str, FileEvidence] = {}

    def add_file(self, source_name: str, evidence: FileEvidence, shapes: RecordShapes, sample: Values) -> None:
        self.files[source_name] = evidence
        self.sample = np.concatenate([self.sample.reshape(-1, sample.shape[1]), sample])[:REFERENCE_ROW_COUNT]
        self._shapes.add_counts(shapes)

    def check_matches(self, source_name: str, matches: list[Match], cause: str = _SUM_CAUSE) -> None:
        limit = DECISIVE_PROBABILITY / len(self._context.source_names)
        row_indexes = [
            each.row_index for each in matches if each.probability <= limit and (each.has_sum or each.is_majority)
        ]
        if row_indexes and self._context.has_options:
            raise InvalidInputError(_format_message(source_name, min(row_indexes), cause))

    def check_files(self) -> None:
        """Do nothing until every file has been added."""
        if len(self.files) == len(self._context.source_names) and self._refusal_message:
            raise InvalidInputError(self._refusal_message)

    @cached_property
    def _refusal_message(self) -> str | None:
        if not self._context.has_options:
            return next(chain(self._find_labelled_lines(), self._find_null_lines()), None)
        self._check_upload_sums()
        messages = chain(
            self._find_common_sums(),
            self._find_labelled_lines(),
            self._find_null_lines(),
            self._find_unusual_lines(),
            self._find_outlying_sums(),
            self._find_labelled_matches(),
            self._find_labelled_feature_sums(),
            self._find_last_labels(),
        )
        return next(messages, None)

    def _check_upload_sums(self) -> None:
        if len(self.files) > 1:
            totals = np.sum([file.totals for file in self.files.values()], axis=0)
            for name, file in self.files.items():
                (sums, counts), edges = totals - file.totals, file.edge_candidates
                candidates = edges._replace(sums=edges.sums + sums, counts=edges.counts + counts)
                self.check_matches(name, find_matches(candidates, self.sample))

    def _find_common_sums(self) -> Iterator[str]:
        """An export has its totals at the same position in each file, unlike sums by chance."""
        limit = LOOSE_PROBABILITY if self.sample.shape[-1] > 1 else CLOSE_PROBABILITY
        for index in sorted({index for file in self.files.values() for index in file.sum_probabilities}):
            matches = {name: file.sum_probabilities.get(index, 1) for name, file in self.files.items()}
            names = [name for name in matches if matches[name] <= limit * WEAK_SUM_FACTOR]
            if len(names) < MINIMUM_WEAK_SUM_COUNT:
                names = [name for name in names if matches[name] <= limit]
            if names and 2 * sum(self.files[name].row_count for name in names) >= self._count_rows():
                yield _format_message(names[0], index % self.files[names[0]].row_count, _SUM_CAUSE)

    def _find_outlying_sums(self) -> Iterator[str]:
        """A sum by chance is as large as other records, at least those of other files."""
        magnitudes = np.max([file.outliers.record_magnitudes for file in self.files.values()], axis=0)
        limits = OUTLIER_RATIO * (magnitudes + np.isin(magnitudes, SMALL_COUNTS))
        for name, file in self.files.items():
            for row_index, sums in file.outliers.sums_by_row_index.items():
                if ((sums > 0) & (sums >= limits)).any():
                    yield _format_message(name, row_index, _SUM_CAUSE)

    def _count_rows(self) -> int:
        return sum(file.row_count for file in self.files.values())

    def _count_labels(self) -> int:
        return sum(file.label_count for file in self.files.values())

    def _find_labelled_matches(self) -> Iterator[str]:
        """Each labelled row is one trial, whatever the number of files, and the closest matches multiply."""
        matches = sorted(
            (match.probability, name, match.row_index)
            for name, file in self.files.items()
            for match in file.label_matches
            if match.has_sum or match.is_majority
        )
        label_count = self._count_labels()
        limit = ISOLATED_PROBABILITY if len(self.files) >= ISOLATED_FILE_RATIO else LABEL_PROBABILITY
        if prod(min(1, probability * label_count) for probability, _, _ in matches) <= limit:
            yield _format_message(*matches[0][1:], _LABEL_CAUSE)

    def _find_labelled_feature_sums(self) -> Iterator[str]:
        """Sums in the same feature need one choice of a feature, and few trials if most labelled rows have them."""
        matches = [(name, match) for name, file in self.files.items() for match in file.label_matches]
        if len(matches) > 1:
            label_count = self._count_labels()
            sum_counts = np.sum([file.label_sum_counts for file in self.files.values()], axis=0)
            trial_counts = label_count / np.maximum(1, sum_counts / np.e)  # comb(n, k) <= (e * n / k) ** k
            factors = np.fmin(np.array([match.sum_probabilities for _, match in matches]) * trial_counts, 1)
            probabilities = factors.prod(axis=0) * len(sum_counts) ** 2
            if probabilities.min() <= DECISIVE_PROBABILITY:
                name, match = matches[factors[:, probabilities.argmin()].argmin()]
                yield _format_message(name, match.row_index, _LABEL_CAUSE)

    def _find_last_labels(self) -> Iterator[str]:
        """A weighted mean can have the id and the values of a record, so only a record count shows that it is none."""
        files = [file for file in self.files.values() if file.label_count]
        if all(file.ends_in_whole_label for file in files) and 2 * self._count_labels() <= self._count_rows():
            for file in files:
                yield max(file.suspects, key=lambda each: each.row_index).format_message(_LAST_LABEL_CAUSE)

    def _has_labels_only_at_edges(self) -> bool:
        """Return whether every labelled row is at an end of its file, and the files are too long for that by chance."""
        files = [file for file in self.files.values() if file.label_count]
        edge_fraction = 2 * len(self.files) / max(1, self._count_rows())
        return min(1, edge_fraction) ** len(files) <= LABEL_PROBABILITY and all(
            file.row_count > file.label_count == sum(each.has_label and each.is_at_edge for each in file.suspects)
            for file in files
        )

    def _list_suspects(self) -> list[_Suspect]:
        return [suspect for file in self.files.values() for suspect in file.suspects]

    def _has_usual_keys(self, suspect: _Suspect) -> bool:
        return bool(keys := self._shapes.select_keys(suspect.shape)) and not self._shapes.has_new_classes(keys)

    def _may_name_merchant(self, suspect: _Suspect) -> bool:
        shapes, shape = self._shapes, suspect.shape
        has_unusual_keys = shapes.has_new_classes(shapes.select_keys(shape))
        return not (has_unusual_keys or shapes.has_only_one_text(shape) or shapes.has_other_record_type(shape))

    def _are_isolated_records(self, suspects: list[_Suspect]) -> bool:
        """Among hundreds of files, a rare merchant at an end of one has nulls or a loose match by chance."""
        if ISOLATED_FILE_RATIO * len(suspects) > len(self.files) or not all(map(self._may_name_merchant, suspects)):
            return False
        row_count, last_name = self._count_rows(), self._context.source_names[-1]
        null_fraction = (sum(file.null_row_count for file in self.files.values()) - len(suspects)) / row_count
        probability = prod(max(0, null_fraction) if each.is_null else each.probability for each in suspects)
        last_position = last_name, self.files[last_name].row_count - 1
        if any((each.source_name, each.row_index) == last_position for each in suspects):
            probability /= row_count
        return probability > ISOLATED_PROBABILITY

    def _exceed_chance(self, suspects: list[_Suspect]) -> bool:
        """Loose matches are no evidence in an upload in which many files have one, as with small counts."""
        if self._are_isolated_records(suspects):
            return False
        matching_file_count = sum(file.has_match for file in self.files.values())
        return any(each.has_close_match for each in suspects) or 2 * len(suspects) >= matching_file_count

    def _find_labelled_lines(self) -> Iterator[str]:
        labelled = [each for each in self._list_suspects() if each.has_label]
        label_count, has_only_edge_labels = self._count_labels(), self._has_labels_only_at_edges()
        has_few_labels = 2 * label_count <= self._count_rows()
        has_only_margins = label_count == sum(each.is_margin for each in labelled)
        has_only_index_labels = label_count == sum(each.has_index_label for each in labelled) > len(self.files) / 2
        for each in labelled:
            has_missing_texts = each.is_at_edge and self._shapes.has_only_one_text(each.shape)
            is_margin = (each.is_margin and has_only_margins) or (each.has_index_label and has_only_index_labels)
            is_margin |= (each.is_at_edge and has_only_edge_labels) or (each.has_reserved_label and has_few_labels)
            if (
                has_missing_texts
                or (each.has_reserved_label and has_few_labels and each.is_at_edge)
                or (is_margin and not self._has_usual_keys(each))
                or self._shapes.lacks_keys(each.shape)
            ):
                yield each.format_message(_LABEL_CAUSE)
        matching_by_position = {
            (each.source_name, each.row_index): each
            for each in sorted(labelled, key=lambda each: each.row_count)
            if each.has_match and (each.has_close_match or each.is_at_edge or not self._has_usual_keys(each))
        }
        matching = [matching_by_position[position] for position in sorted(matching_by_position)]
        if matching and 2 * sum(each.row_count for each in matching) >= label_count and self._exceed_chance(matching):
            yield matching[0].format_message(_LABEL_CAUSE)

    def _select_filled_keys(self, suspect: _Suspect) -> RowShape:
        return tuple(field for field in self._shapes.select_keys(suspect.shape) if field[1])

    def _find_null_lines(self) -> Iterator[str]:
        shapes, advice = self._shapes, _ADVICE if self._context.has_options else _CENTERS_ADVICE
        footers = []
        for each in (each for each in self._list_suspects() if each.is_at_edge and each.is_null):
            is_unusual = shapes.has_other_record_type(each.shape) or shapes.has_new_classes(each.shape)
            if shapes.has_new_classes(keys) if (keys := self._select_filled_keys(each)) else is_unusual:
                footers.append(each)
        if footers and not self._are_isolated_records(footers):
            yield _format_message(footers[0].source_name, footers[0].row_index, _NULL_CAUSE, advice)

    def _find_unusual_lines(self) -> Iterator[str]:
        shapes, matching = self._shapes, []
        for each in (each for each in self._list_suspects() if each.is_at_edge):
            has_other_type = shapes.has_other_record_type(each.shape)
            is_unusual = has_other_type or shapes.has_new_classes(each.shape)
            has_caption_shape = shapes.has_only_one_text if len(each.shape) > 1 else shapes.has_new_letters
            if each.is_caption and shapes.lacks_keys(self._select_filled_keys(each)) and has_caption_shape(each.shape):
                yield each.format_message(_CAPTION_CAUSE)
            if each.has_match and is_unusual and (has_other_type or not self._has_usual_keys(each)):
                matching.append(each)
        if matching and self._exceed_chance(matching):
            yield matching[0].format_message(_SHAPE_CAUSE)


class TotalsCheck:
    """Collects the evidence of one file."""

    def __init__(self, source_name: str, text_names: list[str], feature_count: int, upload: UploadTotals) -> None:
        self._source_name, self._text_names, self._upload = source_name, text_names, upload
        self._search, self._shapes = SumSearch(feature_count, upload.sample), RecordShapes()
        self._statistics, self._footers = FileStatistics(feature_count), FooterSearch(feature_count)
        self._sections = SectionSearch(feature_count, self._footers, self._search.keyless_row_indexes)
        self._candidates = CandidateSearch(feature_count, self._search)
        self._label_count, self._null_row_count, self._has_match = 0, 0, False
        self._ends_in_margin = self._ends_in_index_label = self._ends_in_whole_label = False
        self._pending_blocks: list[tuple[Values, Texts]] = []
        self._pending_row_count = 0
        self._mean_matches: list[tuple[Match, Values]] = []
        """Each with its row. They are judged at the end of the file, whose means may have been imputed."""
        self._edge_rows: dict[int, _Suspect] = {}
        self._labelled_rows: dict[bytes, _Suspect] = {}
        """By shape, by kind of label, and by whether they sum the rows since the preceding labelled row."""

    def add_block(self, rows: Values, texts: Texts) -> None:
        self._pending_blocks.append((rows, texts))
        self._pending_row_count += len(rows)
        if self._pending_row_count >= SECTION_SEARCH_ROW_COUNT:
            self._search_pending_blocks()

    def _search_pending_blocks(self) -> None:
        columns = zip(
            *((rows, texts.shapes, texts.has_label, texts.has_reserved_label) for rows, texts in self._pending_blocks),
            strict=True,
        )
        rows, shapes, has_label, is_reserved = (np.concatenate(each) if len(each) > 1 else each[0] for each in columns)
        _, last_texts = self._pending_blocks[-1]
        self._ends_in_margin, self._ends_in_index_label = last_texts.ends_in_margin, last_texts.ends_in_index_label
        self._ends_in_whole_label = last_texts.ends_in_whole_label
        self._pending_blocks, self._pending_row_count, offset = [], 0, self._search.row_count

        def describe_row(index: int) -> _Suspect:
            shape = tuple(zip(self._text_names, shapes[index].tolist(), strict=True))
            return _Suspect(self._source_name, offset + index, shape, bool(has_label[index]), bool(is_reserved[index]))

        if len(keyless_indexes := self._search.keyless_row_indexes) < REFERENCE_ROW_COUNT:
            keyless_indexes.update((offset + find_keyless_rows(shapes)).tolist())
        # One feature of a record may be a sum, as in a repayment. Only a text can show that the row is a subtotal.
        sums_need_majority = not self._text_names or has_key_column(shapes)
        matches, is_sum = self._search.add_rows(rows, label_indexes := np.flatnonzero(has_label), sums_need_majority)
        for match in sorted(matches, key=lambda each: each.row_index):
            index = match.row_index - offset
            if match.has_sum or index < 0 or has_label[index]:
                self._upload.check_matches(self._source_name, [match])
            elif match.probability <= DECISIVE_PROBABILITY:
                self._mean_matches.append((match, rows[index].copy()))
        self._statistics.add_rows(rows)
        self._footers.add_rows(rows)
        self._sections.add_rows(rows)
        self._candidates.add_rows(rows)
        self._null_row_count += int(np.isnan(rows[np.isnan(rows[:, 0])]).all(axis=1).sum())
        self._has_match |= any(match.is_complete for match in matches)
        self._shapes.add_rows(self._text_names, shapes[~has_label])
        self._label_count += len(label_indexes)
        if len(label_indexes):
            kinds = np.column_stack([remove_initials(shapes[label_indexes]), is_reserved[label_indexes], is_sum])
            _, positions, counts = np.unique(kinds, axis=0, return_index=True, return_counts=True)
            for position, count in zip(positions, counts.tolist(), strict=True):
                row = replace(describe_row(int(label_indexes[position])), has_match=bool(is_sum[position]), row_count=0)
                self._labelled_rows.setdefault(kinds[position].tobytes(), row).row_count += count
        end = self._search.row_count
        self._edge_rows = {
            index: self._edge_rows.get(index) or describe_row(index - offset)
            for index in (*range(end)[:EDGE_ROW_COUNT], *range(end)[-EDGE_ROW_COUNT:])
        }

    def finish_file(self, read_blocks: Callable[[], Iterable[Values]]) -> None:
        """Each result of `read_blocks` reads the file's rows again, if it is consumed."""
        if self._pending_blocks:
            self._search_pending_blocks()
        search, rows = self._search, self._edge_rows
        sum_probabilities: dict[int, float] = {}
        matches = [each for each, values in self._mean_matches if not search.has_imputed_means(each.row_index, values)]
        self._upload.check_matches(self._source_name, matches)
        self._upload.check_matches(self._source_name, matches := search.find_edge_matches())
        statistic_matches = self._statistics.find_matches(search) + self._footers.find_matches()
        self._upload.check_matches(self._source_name, statistic_matches, _STATISTIC_CAUSE)
        self._upload.check_matches(self._source_name, self._sections.find_matches(read_blocks()), _STATISTIC_CAUSE)
        self._upload.check_matches(self._source_name, self._candidates.find_matches(read_blocks), _SECTION_CAUSE)
        label_matches = {match.row_index: match for match in search.label_matches}
        for match in matches:
            row = rows[match.row_index]
            if row.has_label:
                label_matches.setdefault(match.row_index, match)
            is_loose_match = match.is_complete and match.digit_probability <= LOOSE_PROBABILITY
            row.probability = min(row.probability, match.probability)
            row.has_match |= row.has_close_match or is_loose_match
            row.has_match |= row.has_label and match.is_complete and (match.has_sum or match.digit_probability < 1)
            if match.is_complete and match.has_sum:
                for index in (match.row_index, match.row_index - search.row_count):
                    sum_probabilities[index] = min(sum_probabilities.get(index, 1), match.digit_probability)
        for row_index in search.find_control_records():
            rows[row_index].has_match = True
        edges = search.list_edge_candidates()
        for row_index in edges.row_indexes[np.isnan(edges.rows).all(axis=1)]:
            rows[row_index].is_null = True
        if last_row := rows.get(search.row_count - 1):
            last_row.is_caption = is_caption(last_row.shape) and (
                len(last_row.shape) > 1 or search.ends_near_averages()
            )
            last_row.is_margin, last_row.has_index_label = self._ends_in_margin, self._ends_in_index_label
        suspects = list(filter(_Suspect.has_evidence, rows.values()))
        for edge in (rows.values(), reversed(rows.values())):
            for row in takewhile(_Suspect.has_evidence, edge):
                row.is_at_edge = True
        self._shapes.remove_rows(row.shape for row in suspects if not row.has_label)
        for row in suspects:  # One match explains a footer's other labels, such as `Min` and `Max`.
            row.row_count = sum(each.has_label for each in suspects) if row.has_close_match else 1
        suspects += self._labelled_rows.values()
        has_match = self._has_match or any(row.has_match for row in suspects)
        edges = search.list_edge_candidates(UPLOAD_EDGE_ROW_COUNT)
        evidence = FileEvidence(
            search.row_count,
            search.totals,
            edges,
            suspects,
            self._label_count,
            has_match,
            sum_probabilities,
            self._statistics.find_outliers(search),
            list(label_matches.values()),
            search.label_sum_counts,
            self._null_row_count,
            self._ends_in_whole_label,
        )
        self._upload.add_file(self._source_name, evidence, self._shapes, search.reference_rows)
