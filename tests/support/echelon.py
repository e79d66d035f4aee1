"""Incremental Gaussian elimination over F_p and over F_2."""

import numpy as np

from coded_kmeans.fields.prime import PRIME, PRIME_FIELD


class PrimeBasis:
    def __init__(self):
        self._rows = {}

    def __len__(self):
        return len(self._rows)

    def add_vector(self, vector):
        """Return whether the buffer `vector` was outside the span, which now includes it."""
        vector = np.frombuffer(bytes(vector), np.uint64)
        for pivot, row in self._rows.items():
            if factor := int(vector[pivot]):
                vector = PRIME_FIELD.subtract(vector, PRIME_FIELD.multiply(row, factor))
        if not vector.any():
            return False
        pivot = int(np.flatnonzero(vector)[0])
        self._rows[pivot] = PRIME_FIELD.multiply(vector, pow(int(vector[pivot]), -1, PRIME))
        return True


class BinaryBasis:
    """Spans over F_2, because the RMFE and the bit transposition are not GF(2**8)-linear."""

    def __init__(self):
        self._rows = {}

    def __len__(self):
        return len(self._rows)

    def add_vector(self, vector):
        """Return whether the buffer `vector` was outside the span, which now includes it."""
        bits = int.from_bytes(bytes(vector))
        while row := self._rows.get(bits.bit_length()):
            bits ^= row
        if bits:
            self._rows[bits.bit_length()] = bits
        return bool(bits)


def create_basis(field):
    return PrimeBasis() if field is PRIME_FIELD else BinaryBasis()
