"""Cryptographically secure random bytes for shares and pads."""

import os

import numpy as np
import numpy.typing as npt

SEED_BYTES = 32

# The plaintext of every stream. It is never written, so the operating system backs it with one shared page.
_ZEROS = memoryview(bytes(1 << 22))


class RandomStream:
    """The AES-256-CTR keystream of `seed`, from byte `offset`. One stream must not be read by two threads at once."""

    def __init__(self, seed: bytes | None = None, offset: int = 0) -> None:
        # Imported here so that processes that only do arithmetic start faster.
        from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

        if seed is None:
            seed = os.urandom(SEED_BYTES)
        if len(seed) != SEED_BYTES:
            raise ValueError(f"seed has {len(seed)} bytes, expected {SEED_BYTES}")
        counter, skipped_count = divmod(offset, 16)
        self._encryptor = Cipher(algorithms.AES256(seed), modes.CTR(counter.to_bytes(16))).encryptor()
        if skipped_count:
            self.read(skipped_count)

    def read(self, byte_count: int) -> npt.NDArray[np.uint8]:
        """Return the next `byte_count` bytes in a new array. The stream does not depend on how reads are split."""
        output = np.empty(byte_count, np.uint8)
        view = output.data
        for offset in range(0, byte_count, len(_ZEROS)):
            self._encryptor.update_into(_ZEROS[: byte_count - offset], view[offset:])
        return output
