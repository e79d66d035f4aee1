/* The blocked matrix product that all fields and instruction sets share.
 *
 * The matrix is cut into blocks, whose coefficients are converted once to the tile kernel's format. The input rows are
 * cut into column strips. Each strip is packed into contiguous panels, one register tile wide, that stay in the L2
 * cache. One tile row of the block at a time is multiplied by all panels, so the output is written in long runs. The
 * next strip is prefetched meanwhile, because the hardware prefetcher cannot follow a hundred rows.
 */
#pragma once

#include <stdlib.h>

#include "vector.h"

enum { BLOCK_OUTPUTS = 240, BLOCK_INPUTS = 192, STRIP_SIZE = 128 << 10 };
enum { MAX_TILE_ROWS = 8, MAX_TILE_VECTORS = 4, CACHE_LINE_SIZE = 64 };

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
    const uint8_t *const *rows, *const *addends;
    size_t output_count, input_count, depth, row_size, output_stride;
    bool bit_transposed, accumulate;
    uint8_t *prepared;
    vector *strip;
};

INLINE size_t round_up(size_t value, size_t multiple) { return (value + multiple - 1) / multiple * multiple; }

INLINE void pack_unchanged(vector *packed, UNUSED size_t stride, vector value) { *packed = value; }

/* Position in the input of the next strip, which is prefetched a few cache lines per tile. */
struct prefetcher { size_t input, offset, start, end, lines_per_tile; };

INLINE void prefetch_inputs(struct prefetcher *next, struct block block) {
    for (size_t line = 0; line < next->lines_per_tile && next->input < block.input_count; line++) {
        __builtin_prefetch(block.rows[next->input] + next->offset, 0, 2);
        next->offset += CACHE_LINE_SIZE;
        if (next->offset >= next->end) next->input++, next->offset = next->start;
    }
}

/* Computes `panel_count` panels of every output row from byte `offset`. A panel is `vectors` vectors wide, and each
 * vector has `size` valid bytes. */
INLINE void multiply_strip(struct block block, struct tiling tiling, size_t offset, size_t panel_count, size_t vectors,
                           size_t size) {
    size_t panel_size = vectors * VECTOR_SIZE, panel_stride = block.depth * tiling.packed_vectors * vectors;
    for (size_t input = 0; input < block.depth; input++) {
        const uint8_t *source = block.rows[MIN(input, block.input_count - 1)] + offset;
        vector *packed = block.strip + input * tiling.packed_vectors * vectors;
        for (size_t panel = 0; panel < panel_count; panel++, packed += panel_stride)
            UNROLL for (size_t column = 0; column < vectors; column++, source += VECTOR_SIZE) {
                vector value = load_vector(source, size);
                tiling.pack(packed + column, vectors, block.bit_transposed ? transpose_words(value) : value);
            }
    }
    size_t end = offset + panel_count * panel_size;
    size_t start = end + CACHE_LINE_SIZE - 1; /* In an unaligned row, the line at `end` is already loaded. */
    struct prefetcher next = {.offset = start, .start = start, .end = MIN(2 * end - offset, block.row_size)};
    if (end < block.row_size)
        next.lines_per_tile = block.input_count * tiling.rows * panel_size / (CACHE_LINE_SIZE * block.output_count) + 1;
    for (size_t first = 0; first < block.output_count; first += tiling.rows)
        for (size_t panel = 0; panel < panel_count; panel++) {
            tile result;
            uint8_t *output = block.output + first * block.output_stride + offset + panel * panel_size;
            prefetch_inputs(&next, block);
            tiling.multiply(result, block.prepared + first * block.depth * tiling.prepared_size,
                            block.strip + panel * panel_stride, block.depth, vectors);
            UNROLL for (size_t row = 0; row < tiling.rows; row++) {
                if (first + row >= block.output_count) break;
                UNROLL for (size_t column = 0; column < vectors; column++) {
                    uint8_t *destination = output + row * block.output_stride + column * VECTOR_SIZE;
                    vector value = block.bit_transposed ? transpose_words(result[row][column]) : result[row][column];
                    if (block.accumulate) value = tiling.add(value, load_vector(destination, size));
                    else if (block.addends) {
                        const uint8_t *addend = block.addends[first + row] + offset + panel * panel_size;
                        value = tiling.add(value, load_vector(addend + column * VECTOR_SIZE, size));
                    }
                    store_vector(destination, value, size);
                }
            }
        }
}

INLINE void multiply_block(struct block block, struct tiling tiling, size_t strip_panels) {
    size_t offset = 0, panel_size = tiling.vectors * VECTOR_SIZE;
    while (offset + panel_size <= block.row_size) {
        size_t panel_count = MIN((block.row_size - offset) / panel_size, strip_panels);
        multiply_strip(block, tiling, offset, panel_count, tiling.vectors, VECTOR_SIZE);
        offset += panel_count * panel_size;
    }
    for (; offset < block.row_size; offset += VECTOR_SIZE)
        multiply_strip(block, tiling, offset, 1, 1, block.row_size - offset);
}

/* Requires nonzero dimensions. Returns false if the scratch memory cannot be allocated. */
INLINE bool multiply_blocks(const struct matmul_task *task, struct tiling tiling) {
    size_t max_depth = round_up(MIN(task->input_count, BLOCK_INPUTS), tiling.depth_multiple);
    size_t max_rows = round_up(MIN(task->output_count, BLOCK_OUTPUTS), tiling.rows);
    size_t panel_vectors = max_depth * tiling.packed_vectors * tiling.vectors;
    size_t row_panels = task->row_size / (tiling.vectors * VECTOR_SIZE);
    size_t strip_panels = MAX(1, MIN(row_panels, STRIP_SIZE / (panel_vectors * VECTOR_SIZE)));
    size_t strip_vectors = strip_panels * panel_vectors;
    void *scratch = malloc(CACHE_LINE_SIZE + strip_vectors * VECTOR_SIZE + max_rows * max_depth * tiling.prepared_size);
    if (!scratch) return false;
    struct block block = {.row_size = task->row_size, .output_stride = task->output_stride,
                          .bit_transposed = tiling.element_size == 1 && task->bit_transposed,
                          .strip = (vector *)round_up((uintptr_t)scratch, CACHE_LINE_SIZE)};
    block.prepared = (uint8_t *)(block.strip + strip_vectors);
    for (size_t first_output = 0; first_output < task->output_count; first_output += BLOCK_OUTPUTS)
        for (size_t first_input = 0; first_input < task->input_count; first_input += BLOCK_INPUTS) {
            block.output = task->output + first_output * task->output_stride;
            block.rows = task->rows + first_input;
            block.addends = task->addends ? task->addends + first_output : NULL;
            block.output_count = MIN(task->output_count - first_output, BLOCK_OUTPUTS);
            block.input_count = MIN(task->input_count - first_input, BLOCK_INPUTS);
            block.depth = round_up(block.input_count, tiling.depth_multiple);
            block.accumulate = first_input > 0;
            for (size_t row = 0; row < round_up(block.output_count, tiling.rows); row++) {
                uint8_t *prepared = block.prepared + row * block.depth * tiling.prepared_size;
                size_t count = row < block.output_count ? block.input_count : 0;
                size_t first = (first_output + row) * task->input_count + first_input;
                if (count) tiling.prepare(prepared, task->matrix + first * tiling.element_size, count);
                memset(prepared + count * tiling.prepared_size, 0, (block.depth - count) * tiling.prepared_size);
            }
            multiply_block(block, tiling, strip_panels);
        }
    free(scratch);
    return true;
}
