"""Cryptographically secure random bytes for shares and pads."""

import functools
import os

import numpy as np
import numpy.typing as npt
from cryptography.hazmat.primitives.ciphers import Cipher, CipherContext, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

SEED_BYTES = 32
_BLOCK_BYTES = _TAG_BYTES = 16
_GCM_NONCE, _FIRST_COUNTER = bytes(12), 2

# The plaintext of every stream. It is never written, so the operating system backs it with one shared page.
_ZEROS = memoryview(bytes(1 << 22))


class RandomStream:
    """The AES-256-CTR keystream of `seed`, from byte `offset`. One stream must not be read by two threads at once.

    The counter starts at 2, as in AES-GCM with a zero nonce. Most streams are read once, from their start, and OpenSSL
    sets up and computes that mode faster (journal/follower-work.md). Its tag is discarded.
    """

    def __init__(self, seed: bytes | None = None, offset: int = 0) -> None:
        if seed is None:
            seed = os.urandom(SEED_BYTES)
        if len(seed) != SEED_BYTES:
            raise ValueError(f"seed has {len(seed)} bytes, expected {SEED_BYTES}")
        if offset < 0:
            raise OverflowError(f"offset is {offset}, expected at least 0")
        self._seed, self._offset = seed, offset

    @functools.cached_property
    def _encryptor(self) -> CipherContext:
        block_index, skipped_count = divmod(self._offset, _BLOCK_BYTES)
        counter = (_FIRST_COUNTER + block_index).to_bytes(_BLOCK_BYTES)
        encryptor = Cipher(algorithms.AES256(self._seed), modes.CTR(counter)).encryptor()
        encryptor.update(_ZEROS[:skipped_count])
        return encryptor

    def read(self, byte_count: int) -> npt.NDArray[np.uint8]:
        """Return the next `byte_count` bytes in a new array. The stream does not depend on how reads are split."""
        output = np.empty(byte_count + _TAG_BYTES, np.uint8)
        if not self._offset and byte_count <= len(_ZEROS):
            AESGCM(self._seed).encrypt_into(_GCM_NONCE, _ZEROS[:byte_count], None, output.data)
        else:
            for start in range(0, byte_count, len(_ZEROS)):
                self._encryptor.update_into(_ZEROS[: byte_count - start], output.data[start:])
        self._offset += byte_count
        return output[:byte_count]
