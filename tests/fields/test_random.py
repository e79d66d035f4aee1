import numpy as np
import pytest
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME, PRIME_FIELD
from coded_kmeans.fields.random import SEED_BYTES, RandomStream

SEED = bytes(range(SEED_BYTES))


def test_stream_is_the_encrypted_counter_sequence_for_any_read_sizes():
    stream = RandomStream(SEED)
    chunks = [stream.read(byte_count) for byte_count in (0, 1, 15, 17, 9_000_001, 14)]
    counters = np.zeros((sum(map(len, chunks)) // 16, 2), ">u8")
    counters[:, 1] = np.arange(len(counters))
    assert b"".join(chunks) == Cipher(algorithms.AES(SEED), modes.ECB()).encryptor().update(counters.tobytes())
    assert all(chunk.flags.writeable and chunk.dtype == np.uint8 for chunk in chunks)


def test_default_seeds_differ():
    assert bytes(RandomStream().read(32)) != bytes(RandomStream().read(32))


@pytest.mark.parametrize("seed", [b"", bytes(16), bytes(33)])
def test_seed_size_is_validated(seed):
    with pytest.raises(ValueError, match="expected 32"):
        RandomStream(seed)


@pytest.mark.parametrize("field", [PRIME_FIELD, BINARY_FIELD], ids=lambda field: field.name)
@pytest.mark.parametrize("shape", [(), (0, 3), (5, 7)])
def test_sample_is_deterministic(field, shape):
    values = field.sample(RandomStream(SEED), *shape)
    assert (values.shape, values.dtype) == (shape, field.dtype)
    np.testing.assert_array_equal(values, field.sample(RandomStream(SEED), *shape))


@pytest.mark.parametrize(("field", "bit_count"), [(PRIME_FIELD, 61), (BINARY_FIELD, 8)], ids=["prime", "binary"])
def test_sample_bits_are_balanced(field, bit_count):
    values = field.sample(RandomStream(SEED), 100_000)
    assert int(values.max()).bit_length() == bit_count
    assert all(abs((values >> bit & 1).mean() - 0.5) < 0.01 for bit in range(bit_count))


def test_prime_sample_is_canonical_when_all_bits_are_set():
    class SaturatedStream:
        def read(self, byte_count):
            return np.full(byte_count, 255, np.uint8)

    assert (PRIME_FIELD.sample(SaturatedStream(), 9) < PRIME).all()
