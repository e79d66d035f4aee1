import numpy as np
import pytest
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from hypothesis import given, settings, strategies

from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME, PRIME_FIELD
from coded_kmeans.fields.random import SEED_BYTES, RandomStream

SEED = bytes(range(SEED_BYTES))


def test_stream_is_the_encrypted_counter_sequence_for_any_read_sizes():
    stream = RandomStream(SEED)
    chunks = [stream.read(byte_count) for byte_count in (0, 1, 15, 17, 9_000_001, 14)]
    counters = np.zeros((sum(map(len, chunks)) // 16, 2), ">u8")
    counters[:, 1] = np.arange(len(counters)) + 2
    assert b"".join(chunks) == Cipher(algorithms.AES(SEED), modes.ECB()).encryptor().update(counters.tobytes())
    assert all(chunk.flags.writeable and chunk.dtype == np.uint8 for chunk in chunks)


@settings(deadline=None)
@given(
    boundary=strategies.sampled_from([0, 2**12, 2**20, 2**32, 2**36, 2**63]),
    distance=strategies.integers(-200, 200),
    byte_counts=strategies.lists(strategies.integers(0, 300), min_size=1, max_size=3),
)
def test_offset_selects_a_part_of_the_encrypted_counter_sequence(boundary, distance, byte_counts):
    """The counter carries into a further byte at the boundaries."""
    offset, byte_count = abs(boundary + distance), sum(byte_counts)
    counters = b"".join((index + 2).to_bytes(16) for index in range(offset // 16, (offset + byte_count) // 16 + 1))
    expected = Cipher(algorithms.AES(SEED), modes.ECB()).encryptor().update(counters)[offset % 16 :][:byte_count]
    assert b"".join(map(RandomStream(SEED, offset).read, byte_counts)) == expected


@settings(deadline=None)
@given(skipped_count=strategies.integers(0, 1000), element_count=strategies.integers(0, 100))
def test_prime_sample_can_be_recomputed_from_an_offset(skipped_count, element_count):
    expected = PRIME_FIELD.sample(RandomStream(SEED), skipped_count + element_count)[skipped_count:]
    actual = PRIME_FIELD.sample(RandomStream(SEED, 8 * skipped_count), element_count)
    np.testing.assert_array_equal(actual, expected)


def test_negative_offset_is_refused():
    with pytest.raises(OverflowError):
        RandomStream(SEED, -1)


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


@pytest.mark.parametrize("byte_count", [1, 16, 17, 2**22 - 1, 2**22, 2**22 + 1])
def test_first_read_excludes_the_tag_and_the_second_continues_its_counter(byte_count):
    """The first read uses GCM up to 4 MiB. Its hash key and its tag's mask are the encrypted counters 0 and 1."""
    stream, encryptor = RandomStream(SEED), Cipher(algorithms.AES(SEED), modes.CTR(bytes(16))).encryptor()
    chunks = [bytes(stream.read(count).data) for count in (byte_count, 0, 40)]
    assert b"".join(chunks) == encryptor.update(bytes(32 + byte_count + 40))[32:]
