"""The release history of `Reference`, in plaintext. `history.py` defines it."""

import hashlib
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from coded_kmeans.lloyd.parameters import POWER_SUM_COUNT, JobParameters

MODULUS = 2**61 - 1
LOW_BITS = 31
LOW_MASK = 2**LOW_BITS - 1


def generate_fingerprint_coefficients(parameters: JobParameters) -> NDArray[np.uint64]:
    """Return coefficients[1, feature]. They are the same in all jobs of a chain, and keep a fingerprint below 2**60."""
    feature_count = parameters.feature_count
    bit_count = MODULUS.bit_length() - 1 - parameters.precision_bits - (feature_count - 1).bit_length()
    words = np.frombuffer(hashlib.shake_128(b"release history").digest(8 * feature_count), "<u8")
    return np.asarray(words[None] >> np.uint64(64 - bit_count))


def _multiply_residues(left: NDArray[np.uint64], right: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """Return the products modulo MODULUS, in which 2**61 is 1. No intermediate value reaches 2**64."""
    left_high, left_low, right_high, right_low = left >> LOW_BITS, left & LOW_MASK, right >> LOW_BITS, right & LOW_MASK
    middle = left_high * right_low + left_low * right_high
    shifted_middle = (middle >> 30) + ((middle & 2**30 - 1) << LOW_BITS)
    return np.asarray((2 * left_high * right_high + shifted_middle + left_low * right_low) % np.uint64(MODULUS))


def sum_powers(fingerprints: NDArray[np.uint64], labels: NDArray[np.intp], cluster_count: int) -> NDArray[Any]:
    """Return the power sums[cluster, power] of at most 2**22 rows, as Python integers."""
    sums, powers = np.zeros((cluster_count, POWER_SUM_COUNT), object), np.ones_like(fingerprints)
    for exponent in range(POWER_SUM_COUNT):
        for shift in (0, LOW_BITS):
            part_sums = np.bincount(labels, powers >> shift & LOW_MASK, cluster_count)
            sums[:, exponent] += part_sums.astype(np.int64).astype(object) << shift
        powers = _multiply_residues(powers, fingerprints)
    return sums


class ReleaseHistory(NamedTuple):
    foreign_sums: NDArray[Any]
    """[holder, cluster, power], as Python integers. The job's holders come first, in the order of their rows."""
    absent_holders: tuple[str, ...] = ()
    """The names of the further ones, which had rows only in earlier jobs of the chain."""

    @classmethod
    def create(cls, sums: Mapping[str, Sequence[Sequence[int]]], holders: Sequence[str], cluster_count: int) -> Self:
        """Return the history of a job of `holders`, from its source's `list_sums`. It may add clusters."""
        absent_holders = tuple(sorted(set(sums).difference(holders)))
        foreign_sums = np.zeros((len(holders) + len(absent_holders), cluster_count, POWER_SUM_COUNT), object)
        for index, holder in enumerate([*holders, *absent_holders]):
            if holder in sums:
                foreign_sums[index, : len(sums[holder])] = sums[holder]
        return cls(foreign_sums, absent_holders)

    def list_sums(self, holders: Sequence[str]) -> dict[str, list[list[int]]]:
        """Return `foreign_sums` by name, if the job has `holders`."""
        return dict(zip([*holders, *self.absent_holders], self.foreign_sums.tolist(), strict=True))

    def find_exposing_clusters(self, holder_sums: NDArray[Any]) -> NDArray[np.bool_]:
        """Return which clusters of holder_sums[holder, cluster, power] differ in one or two foreign rows."""
        changes = (holder_sums.sum(axis=0) - holder_sums - self.foreign_sums[: len(holder_sums)]) % MODULUS
        s0, s1, s2, s3, s4 = np.moveaxis(changes, 2, 0)
        determinants = (s0 * s2 * s4 + 2 * s1 * s2 * s3 - s2**3 - s0 * s3**2 - s1**2 * s4) % MODULUS
        is_exposing = (determinants == 0) & ((s0 + 2) % MODULUS <= 4) & ((s0 != 0) | (s1 != 0))
        return np.asarray(is_exposing.any(axis=0), bool)

    def record_release(self, holder_sums: NDArray[Any], is_released: NDArray[np.bool_]) -> Self:
        foreign_sums = self.foreign_sums.copy()
        foreign_sums[: len(holder_sums), is_released] = (holder_sums.sum(axis=0) - holder_sums)[:, is_released]
        return self._replace(foreign_sums=foreign_sums % MODULUS)
