"""Search for conversion codes that need fewer word additions than the Reed-Muller code.

A code is an addition network whose outputs are plain sums of `distance` coordinates. All codes here are Plotkin sums
`(u, u + v)`, whose distance is `min(2 d_u, d_v)` over every field, of leaves with a known distance. The distance-4
leaves hold over F_p only, so they serve the conversion to binary and not the conversion to F_p.

Run `python -m experiments.conversion_code_search`.
"""

import functools
import itertools
import random
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import TypeVar

import numpy as np

from coded_kmeans.coding.conversion_code import MAXIMUM_INSTANCE_COUNT, ConversionCode
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD
from experiments.consortium import CLUSTER_COUNT, GROUP, add_conversion, predict_row_cost

Term = TypeVar("Term")
Pair = tuple[int, int]

COORDINATE_COST = 0.62
"""The bytes that opening and dealing one coordinate take, in word additions."""
LEAF_REDUNDANCY = 4
MAXIMUM_LEAF_LENGTH = 36


@dataclass(frozen=True)
class Network:
    """Terms are the `length` coordinates, followed by one term per addition."""

    length: int
    additions: tuple[Pair, ...] = ()
    outputs: tuple[int, ...] = ()
    structure: str = ""

    def apply(self, terms: Sequence[Term], add: Callable[[Term, Term], Term]) -> list[Term]:
        terms = list(terms)
        for left, right in self.additions:
            terms.append(add(terms[left], terms[right]))
        return [terms[output] for output in self.outputs]

    def build_generator(self) -> Array:
        return np.array(self.apply(list(np.eye(self.length, dtype=np.int64)), np.add))

    @property
    def total_cost(self) -> float:
        return len(self.additions) + COORDINATE_COST * self.length

    @property
    def output_cost(self) -> float:
        return self.total_cost / len(self.outputs)


class _NetworkBuilder:
    def __init__(self, length: int) -> None:
        self._length = length
        self._terms: dict[Pair, int] = {}

    def add_terms(self, left: int, right: int) -> int:
        return self._terms.setdefault((left, right), self._length + len(self._terms))

    def build_network(self, outputs: Sequence[int], structure: str) -> Network:
        return Network(self._length, tuple(self._terms), tuple(outputs), structure)


def build_plotkin_sum(inner: Network, outer: Network) -> Network:
    """Return the code `(u, u + v)` for `u` in `inner` and `v` in `outer`. Requires `inner.length <= outer.length`."""
    builder = _NetworkBuilder(inner.length + outer.length)
    right = range(inner.length, inner.length + outer.length)
    outputs = inner.apply(list(map(builder.add_terms, range(inner.length), right)), builder.add_terms)
    outputs += outer.apply(right, builder.add_terms)
    return builder.build_network(outputs, f"({inner.structure} {outer.structure})")


def _find_independent(points: Array, candidates: Array) -> Array:
    """Return whether each of the F_p `candidates` is outside the span of every two of the independent `points`."""
    field = PRIME_FIELD
    left, right = points[np.array(np.triu_indices(len(points), 1))]
    is_independent = np.zeros((len(left), len(candidates)), bool)
    for axes in itertools.combinations(range(points.shape[1]), 3):  # Some 3 x 3 minor is not zero.
        first, second = np.roll(axes, -1), np.roll(axes, -2)
        normals = field.subtract(
            field.multiply(left[:, first], right[:, second]), field.multiply(left[:, second], right[:, first])
        )
        is_independent |= field.matmul(normals, candidates[:, axes].T) != 0
    return np.asarray(is_independent.all(axis=0))


def generate_leaf_rows(seed: int) -> Iterator[tuple[Pair, Pair]]:
    """Yield the rows of a distance-4 code over F_p. Row `i` is two pairs, and ends with coordinate `i + 4`.

    `points` are the columns of a parity-check matrix, and a row says that four points add up to zero. The distance is
    4 because any three points are independent. A row that reuses a pair costs two additions, and otherwise three.
    """
    generator = random.Random(seed)
    points = np.eye(LEAF_REDUNDANCY, dtype=np.uint64)
    pairs: list[Pair] = []
    while True:
        for choices in (pairs, list(itertools.combinations(range(len(points)), 2))):
            triples = [(*pair, third) for pair in choices for third in range(len(points)) if third not in pair]
            if seed:
                generator.shuffle(triples)
            candidates = PRIME_FIELD.subtract(0, PRIME_FIELD.sum(points[np.array(triples, int).reshape(-1, 3)], 1))
            if triples and (is_valid := _find_independent(points, candidates)).any():
                break
        else:
            return
        first, second, third = triples[index := int(is_valid.argmax())]
        row = (first, second), (third, len(points))
        pairs += [pair for pair in row if pair not in pairs]
        points = np.vstack([points, candidates[index]])
        yield row


@functools.cache
def search_leaves(seed_count: int) -> dict[int, Network]:
    """Return the cheapest distance-4 leaf of each length. Its pivots are its first coordinates, one per row."""
    leaves: dict[int, Network] = {}
    for seed in range(seed_count):
        rows = list(itertools.islice(generate_leaf_rows(seed), MAXIMUM_LEAF_LENGTH - LEAF_REDUNDANCY))
        for row_count in range(1, len(rows) + 1):
            length = row_count + LEAF_REDUNDANCY
            builder = _NetworkBuilder(length)
            outputs = [
                builder.add_terms(*(builder.add_terms(length - 1 - left, length - 1 - right) for left, right in row))
                for row in rows[:row_count]
            ]
            leaf = builder.build_network(outputs, f"leaf{length}:{seed}")
            if length not in leaves or leaf.total_cost < leaves[length].total_cost:
                leaves[length] = leaf
    return leaves


def _optimize_network(length: int, distance: int, leaves: dict[int, Network], output_value: float) -> Network:
    """Return the Plotkin sum of `length` coordinates that minimizes `additions - output_value * outputs`."""

    @functools.cache
    def choose_split(length: int, distance: int) -> tuple[float, int]:
        """Return the objective and the inner length: 0 for no outputs, and `length` for a leaf."""
        if distance == 1:
            return -output_value * length, length
        options = [(0.0, 0)]
        if distance == 4 and length in leaves:
            options.append((len(leaves[length].additions) - output_value * len(leaves[length].outputs), length))
        for split in range(length // 2, 0, -1):
            objective = split + choose_split(split, distance // 2)[0] + choose_split(length - split, distance)[0]
            options.append((round(objective, 6), split))
        return min(options, key=lambda option: option[0])

    def build_block(length: int, distance: int) -> Network:
        split = choose_split(length, distance)[1]
        if distance == 1:
            return Network(length, (), tuple(range(length)))
        if split == 0:
            return Network(length, structure=f"empty{length}")
        if split == length:
            return leaves[length]
        block = build_plotkin_sum(build_block(split, distance // 2), build_block(length - split, distance))
        return block if distance > 2 else Network(length, block.additions, block.outputs, f"parity{length}")

    return build_block(length, distance)


def search_network(length: int, distance: int, leaves: dict[int, Network]) -> Network:
    """Return the Plotkin sum with the lowest cost per output, by Dinkelbach's iteration."""
    best = _optimize_network(length, distance, leaves, output_value=4.0 * distance)
    while (candidate := _optimize_network(length, distance, leaves, best.output_cost)).outputs:
        if candidate.output_cost >= best.output_cost:
            break
        best = candidate
    return best


def build_halving_network(length: int, distance: int, leaves: dict[int, Network], dropped_length: int = 0) -> Network:
    """Return the Reed-Muller network with `leaves` as its distance-4 blocks of at least 16 coordinates.

    The block of the full `distance` over the last `dropped_length` coordinates gets no outputs.
    """
    if distance == 1:
        return Network(length, (), tuple(range(length)))
    if distance > length or length == dropped_length:
        return Network(length)
    if distance == 4 and length >= 16 and length in leaves:
        return leaves[length]
    inner = build_halving_network(length // 2, distance // 2, leaves)
    return build_plotkin_sum(inner, build_halving_network(length // 2, distance, leaves, dropped_length))


class NetworkCode(ConversionCode):
    """A network behind the product's interface. The first coordinate of each row must be a distinct pivot."""

    def __init__(self, group: GroupParameters, network: Network) -> None:
        self._network = network
        self.length, self.distance, self.generator = network.length, 1 << group.guard_bits, network.build_generator()
        self.pivots = self.generator.argmax(axis=1).tolist()
        self.free_coordinates = [index for index in range(self.length) if index not in self.pivots]
        self.instance_count = min(group.quorum // len(self.free_coordinates), MAXIMUM_INSTANCE_COUNT)

    def apply(
        self, coordinates: Sequence[Term], add: Callable[[Term, Term], Term], rotate: object = None
    ) -> list[Term]:
        return self._network.apply(coordinates, add)


def print_predictions() -> None:
    leaves = search_leaves(1)
    networks = {
        "Reed-Muller": build_halving_network(128, 16, {}),
        "without 16": build_halving_network(128, 16, {}, 16),
        "without 32": build_halving_network(128, 16, {}, 32),
        "leaves": build_halving_network(128, 16, leaves),
        "leaves, without 16": build_halving_network(128, 16, leaves, 16),
        "leaves, without 32": build_halving_network(128, 16, leaves, 32),
        "search, 128": search_network(128, 16, search_leaves(100)),
        "search, 135": search_network(135, 16, search_leaves(100)),
    }
    for name, network in networks.items():
        code = NetworkCode(GROUP, network)
        row_bytes, hop_count = predict_row_cost(functools.partial(add_conversion, value_count=CLUSTER_COUNT, code=code))
        print(
            f"{name}: {len(network.outputs)} outputs, {len(network.additions)} additions, "
            f"cost {network.output_cost:.3f}, {code.instance_count} instances, "
            f"conversion {row_bytes:.0f} bytes per row in {hop_count} hops"
        )


def print_search() -> None:
    for seed_count in (0, 1, 100):
        leaves = search_leaves(seed_count)
        print(f"seed_count {seed_count}: leaf additions", {size: len(leaf.additions) for size, leaf in leaves.items()})
        for length, distance in [(128, 16), (130, 16), (132, 16), (135, 16), (64, 8), (32, 8), (16, 4), (21, 4)]:
            network = search_network(length, distance, leaves)
            print(
                f"  [{length}, {len(network.outputs)}, {distance}]: {len(network.additions)} additions, "
                f"cost {network.output_cost:.3f}  {network.structure}"
            )


if __name__ == "__main__":
    print_search()
    print_predictions()
