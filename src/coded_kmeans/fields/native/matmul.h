/* The blocked matrix product that all fields and instruction sets share.
 *
 * The matrix is cut into blocks, whose coefficients are converted once to the tile kernel's format. The input rows are
 * cut into narrow column panels. Each panel is packed into contiguous memory that stays in the L1 cache, and is then
 * multiplied by the block one register tile at a time, while the next panel is prefetched.
 */
#pragma once

#include <stdlib.h>

#include "vector.h"

enum { BLOCK_OUTPUTS = 240, BLOCK_INPUTS = 192, MAX_TILE_ROWS = 8, MAX_TILE_VECTORS = 4, CACHE_LINE_SIZE = 64 };

typedef vector tile[MAX_TILE_ROWS][MAX_TILE_VECTORS];

/* Every member is a compile-time constant, so that the driver and the callbacks compile to one function. */
struct tiling {
    size_t element_size;
    size_t rows, vectors;  /* Shape of the register tile. */
    size_t depth_multiple; /* The number of inputs is padded with zero coefficients to a multiple of this. */
    size_t prepared_size;  /* Bytes that `prepare` writes per coefficient. Zero bytes must represent zero. */
    size_t packed_vectors; /* Vectors that `pack` writes, `stride` apart, per input vector. */
    void (*prepare)(void *restrict prepared, const uint8_t *restrict coefficients, size_t count);
    void (*pack)(vector *packed, size_t stride, vector value);
    void (*multiply)(tile result, const void *prepared, const vector *panel, size_t depth, size_t vectors);
    vector (*add)(vector left, vector right);
};

struct block {
    uint8_t *output;
    const uint8_t *const *rows;
    size_t output_count, input_count, depth, row_size;
    bool bit_transposed, accumulate;
    uint8_t *prepared;
    vector *panel;
};

INLINE size_t round_up(size_t value, size_t multiple) { return (value + multiple - 1) / multiple * multiple; }

INLINE void prefetch_range(const uint8_t *start, size_t size) {
    UNROLL for (size_t offset = 0; offset < size; offset += CACHE_LINE_SIZE) __builtin_prefetch(start + offset, 0, 2);
}

/* Computes `vectors` vectors of every output row from byte `offset`. Each vector has `size` valid bytes. */
INLINE void multiply_panel(struct block block, struct tiling tiling, size_t offset, size_t vectors, size_t size) {
    size_t panel_size = vectors * VECTOR_SIZE, prefetched = 0;
    size_t prefetch_count = offset + 2 * panel_size <= block.row_size ? block.input_count : 0;
    size_t prefetch_step = block.input_count * tiling.rows / block.output_count + 1;
    for (size_t input = 0; input < block.depth; input++) {
        const uint8_t *source = block.rows[MIN(input, block.input_count - 1)] + offset;
        UNROLL for (size_t column = 0; column < vectors; column++) {
            vector value = load_vector(source + column * VECTOR_SIZE, size);
            tiling.pack(block.panel + input * tiling.packed_vectors * vectors + column, vectors,
                        block.bit_transposed ? transpose_words(value) : value);
        }
    }
    for (size_t first = 0; first < block.output_count; first += tiling.rows) {
        tile result;
        for (size_t end = MIN(prefetched + prefetch_step, prefetch_count); prefetched < end; prefetched++)
            prefetch_range(block.rows[prefetched] + offset + panel_size, panel_size);
        tiling.multiply(result, block.prepared + first * block.depth * tiling.prepared_size, block.panel, block.depth,
                        vectors);
        UNROLL for (size_t row = 0; row < tiling.rows; row++) {
            if (first + row >= block.output_count) break;
            uint8_t *destination = block.output + (first + row) * block.row_size + offset;
            if (prefetch_count) prefetch_range(destination + panel_size, panel_size);
            UNROLL for (size_t column = 0; column < vectors; column++, destination += VECTOR_SIZE) {
                vector value = block.bit_transposed ? transpose_words(result[row][column]) : result[row][column];
                if (block.accumulate) value = tiling.add(value, load_vector(destination, size));
                store_vector(destination, value, size);
            }
        }
    }
}

INLINE void multiply_block(struct block block, struct tiling tiling) {
    size_t offset = 0, panel_size = tiling.vectors * VECTOR_SIZE;
    for (; offset + panel_size <= block.row_size; offset += panel_size)
        multiply_panel(block, tiling, offset, tiling.vectors, VECTOR_SIZE);
    for (; offset < block.row_size; offset += VECTOR_SIZE)
        multiply_panel(block, tiling, offset, 1, block.row_size - offset);
}

/* Requires nonzero dimensions. Returns false if the scratch memory cannot be allocated. */
INLINE bool multiply_blocks(const struct matmul_task *task, struct tiling tiling) {
    size_t max_depth = round_up(MIN(task->input_count, BLOCK_INPUTS), tiling.depth_multiple);
    size_t max_rows = round_up(MIN(task->output_count, BLOCK_OUTPUTS), tiling.rows);
    size_t panel_vectors = max_depth * tiling.packed_vectors * tiling.vectors;
    void *scratch = malloc(CACHE_LINE_SIZE + panel_vectors * VECTOR_SIZE + max_rows * max_depth * tiling.prepared_size);
    if (!scratch) return false;
    struct block block = {.row_size = task->row_size,
                          .bit_transposed = tiling.element_size == 1 && task->bit_transposed,
                          .panel = (vector *)round_up((uintptr_t)scratch, CACHE_LINE_SIZE)};
    block.prepared = (uint8_t *)(block.panel + panel_vectors);
    for (size_t first_output = 0; first_output < task->output_count; first_output += BLOCK_OUTPUTS)
        for (size_t first_input = 0; first_input < task->input_count; first_input += BLOCK_INPUTS) {
            block.output = task->output + first_output * task->row_size;
            block.rows = task->rows + first_input;
            block.output_count = MIN(task->output_count - first_output, BLOCK_OUTPUTS);
            block.input_count = MIN(task->input_count - first_input, BLOCK_INPUTS);
            block.depth = round_up(block.input_count, tiling.depth_multiple);
            block.accumulate = first_input > 0;
            for (size_t row = 0; row < round_up(block.output_count, tiling.rows); row++) {
                uint8_t *prepared = block.prepared + row * block.depth * tiling.prepared_size;
                size_t count = row < block.output_count ? block.input_count : 0;
                size_t first = (first_output + row) * task->input_count + first_input;
                if (count) tiling.prepare(prepared, task->matrix + first * tiling.element_size, count);
                if (count < block.depth)
                    memset(prepared + count * tiling.prepared_size, 0, (block.depth - count) * tiling.prepared_size);
            }
            multiply_block(block, tiling);
        }
    free(scratch);
    return true;
}
