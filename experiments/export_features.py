"""Features and merchants of generated exports, for the experiments on summary lines."""

from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

MERCHANTS = ["ALDI", "LIDL", "REWE", "BOOK SHOP", "BURGER KING", "Edeka", "Tesco", "Shell 24", "Aral 1077", "Pizza Hut"]
COUNT_MEANS = np.array([1, 3, 0.5, 10, 0.3, 0.2, 0.1, 0.05])


def generate_amounts(generator: Generator, row_count: int, feature_count: int = 1) -> NDArray[Any]:
    return generator.lognormal(3.5, 1.3, (row_count, feature_count)).round(2)


def generate_counts(generator: Generator, row_count: int, feature_count: int = 1) -> NDArray[Any]:
    means = np.resize(COUNT_MEANS, feature_count)
    return generator.negative_binomial(0.5, 0.5 / (0.5 + means), (row_count, feature_count))


def generate_mixed_features(generator: Generator, row_count: int) -> NDArray[Any]:
    ratios, flags = generator.random((2, row_count, 8))
    amounts, counts = generate_amounts(generator, row_count, 8), generate_counts(generator, row_count, 8)
    return np.hstack([amounts, ratios.round(4), flags < np.geomspace(0.01, 0.5, 8), counts])


def generate_list_prices(generator: Generator, row_count: int) -> NDArray[Any]:
    return np.outer(generator.integers(1, 5, row_count) * 9.99, [1, 1.0837, 161.23]).round(2)


FEATURE_GENERATORS: dict[str, Callable[[Generator, int], NDArray[Any]]] = {
    "32 mixed": generate_mixed_features,
    "an amount and a count": lambda *arguments: np.hstack([generate_amounts(*arguments), generate_counts(*arguments)]),
    "one count": generate_counts,
    "three counts": partial(generate_counts, feature_count=3),
    "16 counts": partial(generate_counts, feature_count=16),
    "four Poisson counts": lambda generator, row_count: generator.poisson([1, 2, 3, 5], (row_count, 4)),
    "one amount": generate_amounts,
    "four amounts": partial(generate_amounts, feature_count=4),
    "list prices in three currencies": generate_list_prices,
}
