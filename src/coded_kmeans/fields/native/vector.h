/* Vector types and arithmetic, in GCC/Clang vector extensions.
 *
 * Each instruction set's source file defines VECTOR_SIZE, SPLIT_VECTORS and TARGET, includes this header, and then
 * defines the primitives that are declared here.
 */
#pragma once

#include "kernels.h"

#define INLINE static inline __attribute__((always_inline)) TARGET
#define KERNEL static TARGET
#define UNUSED __attribute__((unused))
#define UNROLL _Pragma("GCC unroll 16")

typedef uint64_t vector __attribute__((vector_size(VECTOR_SIZE), may_alias));
typedef int64_t signed_vector __attribute__((vector_size(VECTOR_SIZE)));
typedef uint8_t byte_vector __attribute__((vector_size(VECTOR_SIZE)));
typedef int8_t signed_byte_vector __attribute__((vector_size(VECTOR_SIZE)));

/* A vector in the form that a product with a constant of GF(2**8) reads. Several products can share it. */
struct split_vector {
    vector parts[SPLIT_VECTORS];
};

/* Primitives. Loads and stores access only `size` <= VECTOR_SIZE bytes; a load fills the remainder with zeros. */
INLINE vector load_partial(const uint8_t *source, size_t size);
INLINE void store_partial(uint8_t *destination, vector value, size_t size);
INLINE void stream_vector(uint8_t *destination, vector value); /* Aligned. It may bypass the cache. */
INLINE vector multiply_low_halves(vector left, vector right); /* 32 x 32 -> 64 bits in each word. */
INLINE vector multiply_binary(vector left, vector right);
INLINE struct split_vector split_binary(vector value);
INLINE vector scale_split(struct split_vector value, uint8_t coefficient);
INLINE vector transpose_words(vector value); /* Each word is an 8x8 bit matrix, most significant bit first. */

INLINE vector load_vector(const uint8_t *source, size_t size) {
    vector value;
    if (__builtin_expect(size < VECTOR_SIZE, false)) return load_partial(source, size);
    memcpy(&value, source, VECTOR_SIZE);
    return value;
}

INLINE void store_vector(uint8_t *destination, vector value, size_t size) {
    if (__builtin_expect(size < VECTOR_SIZE, false)) store_partial(destination, value, size);
    else memcpy(destination, &value, VECTOR_SIZE);
}

INLINE vector broadcast_word(uint64_t word) { return (vector){0} + word; }

INLINE vector add_binary(vector left, vector right) { return left ^ right; }

INLINE vector scale_binary(vector value, uint8_t coefficient) { return scale_split(split_binary(value), coefficient); }

/* Maps -PRIME <= value < PRIME to its canonical representative. */
INLINE vector reduce_signed(vector value) { return value + ((vector)((signed_vector)value < 0) & PRIME); }

INLINE vector reduce_prime(vector value) { return reduce_signed((value & PRIME) + (value >> PRIME_BITS) - PRIME); }

/* Returns a value that is congruent to value * 2**shift and below 2**61 + 2**(shift + 3). It is canonical if `value`
 * is, because the operation is then a rotation of 61 bits. */
#define SHIFT_PRIME(value, shift) ((((value) << (shift)) & PRIME) + ((value) >> (PRIME_BITS - (shift))))

INLINE vector add_prime(vector left, vector right) { return reduce_signed(left + right - PRIME); }

INLINE vector subtract_prime(vector left, vector right) { return reduce_signed(left - right); }

INLINE vector multiply_prime(vector left, vector right) {
    vector low = multiply_low_halves(left, right), high = multiply_low_halves(left >> 32, right >> 32);
    vector middle = multiply_low_halves(left >> 32, right) + multiply_low_halves(left, right >> 32);
    return reduce_prime(SHIFT_PRIME(low, 0) + SHIFT_PRIME(middle, 32) + (high << 3));
}

/* Adds the words of `sums`, each below 2**64, to the element of F_p at `destination`. */
INLINE void accumulate_words(uint8_t *destination, vector sums) {
    uint64_t low = load_word(destination), high = 0;
    for (size_t lane = 0; lane < VECTOR_SIZE / 8; lane++) {
        low += sums[lane] & UINT32_MAX;
        high += sums[lane] >> 32;
    }
    store_word(destination, reduce_wide(low + SHIFT_PRIME(high, 32)));
}
