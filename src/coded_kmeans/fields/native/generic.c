/* Algorithms that do not depend on the instruction set. */
#include "kernels.h"

#define BUFFER_SIZE 4096

/* Replaces a short periodic operand with several periods in `buffer`, so that each kernel call covers many vectors. */
static void extend_period(const uint8_t **operand, size_t *period, size_t size, uint8_t *buffer) {
    if (*period == size || *period > BUFFER_SIZE / 2) return;
    size_t extended = MIN(size, BUFFER_SIZE / *period * *period);
    memcpy(buffer, *operand, *period);
    for (size_t filled = *period; filled < extended; filled *= 2)
        memcpy(buffer + filled, buffer, MIN(filled, extended - filled));
    *operand = buffer;
    *period = extended;
}

/* Applies `kernel` to operands that repeat with periods `left_size` and `right_size`, which divide `size`. */
void apply_periodic(elementwise_kernel *kernel, uint8_t *output, size_t size, const uint8_t *left, size_t left_size,
                    const uint8_t *right, size_t right_size) {
    _Alignas(64) uint8_t left_buffer[BUFFER_SIZE], right_buffer[BUFFER_SIZE];
    if (size == 0) return;
    extend_period(&left, &left_size, size, left_buffer);
    extend_period(&right, &right_size, size, right_buffer);
    for (size_t offset = 0, step; offset < size; offset += step) {
        size_t left_offset = offset % left_size, right_offset = offset % right_size;
        step = MIN(size - offset, MIN(left_size - left_offset, right_size - right_offset));
        kernel(output + offset, left + left_offset, right + right_offset, step);
    }
}

/* Combines `row_count` >= 1 consecutive rows with an associative, commutative `kernel`. Short rows are accumulated
 * several at a time, and the partial results are then combined pairwise. */
void reduce_rows(elementwise_kernel *kernel, uint8_t *output, const uint8_t *rows, size_t row_count, size_t row_size) {
    _Alignas(64) uint8_t buffer[BUFFER_SIZE];
    size_t partial_count = MAX(1, MIN(row_count, BUFFER_SIZE / row_size));
    uint8_t *partials = partial_count > 1 ? buffer : output;
    memcpy(partials, rows, partial_count * row_size);
    for (size_t row = partial_count; row < row_count; row += partial_count)
        kernel(partials, partials, rows + row * row_size, MIN(partial_count, row_count - row) * row_size);
    while (partial_count > 1) {
        size_t pair_count = partial_count / 2;
        partial_count -= pair_count;
        kernel(partial_count > 1 ? partials : output, partials, partials + partial_count * row_size,
               pair_count * row_size);
    }
}

/* Runs `sums` on rows of one period. A destination must differ from its right operand. */
void add_rotated_periods(elementwise_kernel *const kernels[], uint8_t *const *rows, const struct rotated_sum *sums,
                         size_t sum_count) {
    for (const struct rotated_sum *sum = sums; sum < sums + sum_count; sum++) {
        uint8_t *destination = rows[sum->destination];
        const uint8_t *left = rows[sum->left], *right = rows[sum->right];
        size_t wrapped_size = sum->delay % ROTATION_PERIOD * UNIT_SIZE, kept_size = PERIOD_SIZE - wrapped_size;
        bool is_negated = sum->delay >= ROTATION_PERIOD;
        kernels[is_negated ? ADD : SUBTRACT](destination, left, right + kept_size, wrapped_size);
        kernels[is_negated ? SUBTRACT : ADD](destination + wrapped_size, left + wrapped_size, right, kept_size);
    }
}

static uint64_t multiply_scalars(uint64_t left, uint64_t right) { return reduce_wide((wide_word)left * right); }

/* Montgomery's batch inversion: prefix products, one exponentiation, and a backward pass. Zeros map to zero. */
void invert_prime(uint8_t *output, const uint8_t *values, size_t size) {
    uint64_t product = 1, inverse = 1;
    for (size_t offset = 0; offset < size; offset += 8) {
        uint64_t value = reduce_wide(load_word(values + offset));
        store_word(output + offset, value ? product : 0);
        product = multiply_scalars(product, value ? value : 1);
    }
    for (uint64_t exponent = PRIME - 2; exponent; exponent >>= 1) {
        if (exponent & 1) inverse = multiply_scalars(inverse, product);
        product = multiply_scalars(product, product);
    }
    for (size_t end = size; end; end -= 8) {
        uint64_t value = reduce_wide(load_word(values + end - 8));
        store_word(output + end - 8, multiply_scalars(inverse, load_word(output + end - 8)));
        inverse = multiply_scalars(inverse, value ? value : 1);
    }
}
