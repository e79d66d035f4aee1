/* The product by a scaled Cauchy matrix over GF(2**8). fields/cauchy.py has the theory.
 *
 * The rows are processed in blocks of columns. For each, the kernel interpolates the cosets of the sources, combines
 * those polynomials for each coset of the targets, evaluates the combinations, and adds the matrix's other entries.
 * shared.h includes this file after `compute_binary_digest`.
 */
#pragma once

#include "matmul.h"

enum { POINT_COUNT = 256, COSET_COUNT = POINT_COUNT / COSET_SIZE };
/* The vectors of a block share the loads of a row's address, point and factor. */
enum { CAUCHY_BLOCK_SIZE = 128, CAUCHY_BLOCK_VECTORS = CAUCHY_BLOCK_SIZE / VECTOR_SIZE };
/* A tile's sums stay in registers. Its cosets share each `split_binary`, and its terms share each constant. */
enum { COSET_TILE_ROWS = 5, COSET_TILE_TERMS = VECTOR_SIZE > 32 ? 4 : 2 };

#define FOR_EACH_TERM UNROLL for (size_t term = 0; term < COSET_SIZE; term++)
#define FOR_EACH_COLUMN UNROLL for (size_t column = 0; column < CAUCHY_BLOCK_VECTORS; column++)

/* The values on one coset, or the coefficients of their polynomial. */
typedef vector coset_block[CAUCHY_BLOCK_VECTORS][COSET_SIZE];

/* The distinct cosets of some points. */
struct coset_list {
    size_t count;
    uint8_t cosets[COSET_COUNT], indexes[COSET_COUNT]; /* `indexes` inverts `cosets`. */
    coset_block blocks[COSET_COUNT];
};

struct cauchy_product {
    const struct cauchy_form *form;
    size_t target_count;
    size_t column_count;                       /* The vectors of the current block. */
    size_t starts[COSET_COUNT + 1];            /* The index of each coset's first input. */
    uint8_t weights[COSET_COUNT][COSET_COUNT]; /* By the indexes of a source coset and a target coset. */
    struct coset_list sources, targets;
    vector inputs[POINT_COUNT][CAUCHY_BLOCK_VECTORS], sums[2 * POINT_COUNT]; /* `sums` give the digests. */
};

INLINE void list_cosets(struct coset_list *list, const struct cauchy_form *form, size_t first_row, size_t row_count) {
    bool has_coset[COSET_COUNT] = {0};
    for (size_t row = first_row; row < first_row + row_count; row++)
        has_coset[form->rows[row].point / COSET_SIZE] = true;
    list->count = 0;
    for (size_t coset = 0; coset < COSET_COUNT; coset++)
        if (has_coset[coset]) list->indexes[coset] = list->count, list->cosets[list->count++] = coset;
}

INLINE void transform_coset(vector *values, const uint8_t *constants, bool is_inverse) {
    vector terms[COSET_SIZE];
    FOR_EACH_TERM terms[term] = values[term];
    UNROLL for (size_t level = 0; level < 4; level++) FOR_EACH_TERM {
        size_t half = is_inverse ? 1 << level : 8 >> level;
        if (term & half && is_inverse) terms[term] ^= terms[term - half];
        if (term & half) terms[term - half] ^= scale_binary(terms[term], constants[term & -half]);
        if (term & half && !is_inverse) terms[term] ^= terms[term - half];
    }
    FOR_EACH_TERM values[term] = terms[term];
}

INLINE void transform_block(const struct cauchy_product *product, coset_block block, size_t coset, bool is_inverse) {
    for (size_t column = 0; column < product->column_count; column++)
        transform_coset(block[column], product->form->constants[coset], is_inverse);
}

/* Returns the number of a block's `size` bytes that belong to the vector `column`, or more for a whole vector. */
INLINE size_t count_column_bytes(size_t size, size_t column) { return size - MIN(size, column * VECTOR_SIZE); }

INLINE void interpolate_sources(struct cauchy_product *product, struct matmul_task task, size_t offset, size_t size) {
    const struct cauchy_form *form = product->form;
    for (size_t index = 0; index < product->sources.count; index++) {
        vector(*block)[COSET_SIZE] = product->sources.blocks[index], zero = {0};
        size_t coset = product->sources.cosets[index];
        __asm__("" : "+m"(zero)); /* Otherwise these stores become a string instruction, which starts slowly. */
        FOR_EACH_COLUMN FOR_EACH_TERM block[column][term] = zero;
        for (size_t row = product->starts[coset], end = product->starts[coset + 1]; row < end; row++) {
            const uint8_t *source = task.rows[row] + offset;
            uint8_t term = form->rows[row].point % COSET_SIZE, factor = form->rows[row].factor;
            vector inputs[CAUCHY_BLOCK_VECTORS], scaled[CAUCHY_BLOCK_VECTORS], sum = product->sums[row];
            for (size_t line = 0; line < CAUCHY_BLOCK_SIZE; line += CACHE_LINE_SIZE)
                __builtin_prefetch(source + line + 4 * CACHE_LINE_SIZE, 0, 2);
            FOR_EACH_COLUMN {
                sum ^= inputs[column] = load_vector(source + column * VECTOR_SIZE, count_column_bytes(size, column));
                scaled[column] = scale_binary(inputs[column], factor);
            }
            FOR_EACH_COLUMN product->inputs[row][column] = inputs[column], block[column][term] = scaled[column];
            product->sums[row] = sum;
        }
        transform_block(product, block, coset, true);
    }
}

/* Sets the polynomials of `row_count` target cosets from `first_row`. */
INLINE void combine_polynomials(struct cauchy_product *product, size_t first_row, size_t row_count) {
    for (size_t column = 0; column < product->column_count; column++)
        for (size_t first_term = 0; first_term < COSET_SIZE; first_term += COSET_TILE_TERMS) {
            vector sums[COSET_TILE_ROWS][COSET_TILE_TERMS];
            UNROLL for (size_t row = 0; row < row_count; row++)
                UNROLL for (size_t term = 0; term < COSET_TILE_TERMS; term++) sums[row][term] = (vector){0};
            for (size_t index = 0; index < product->sources.count; index++)
                UNROLL for (size_t row = 0; row < row_count; row++)
                    UNROLL for (size_t term = 0; term < COSET_TILE_TERMS; term++)
                        sums[row][term] ^= scale_binary(product->sources.blocks[index][column][first_term + term],
                                                        product->weights[index][first_row + row]);
            UNROLL for (size_t row = 0; row < row_count; row++)
                UNROLL for (size_t term = 0; term < COSET_TILE_TERMS; term++)
                    product->targets.blocks[first_row + row][column][first_term + term] = sums[row][term];
        }
}

INLINE void evaluate_targets(struct cauchy_product *product) {
    for (size_t first = 0; first < product->targets.count; first += COSET_TILE_ROWS)
        UNROLL for (size_t count = 1; count <= COSET_TILE_ROWS; count++) /* `count` is a constant in each copy. */
            if (count == MIN(product->targets.count - first, COSET_TILE_ROWS))
                combine_polynomials(product, first, count);
    for (size_t index = 0; index < product->targets.count; index++)
        transform_block(product, product->targets.blocks[index], product->targets.cosets[index], false);
}

INLINE void write_outputs(struct cauchy_product *product, struct matmul_task task, size_t offset, size_t size) {
    for (size_t row = 0, index = task.input_count; row < task.output_count; row++, index++) {
        vector values[CAUCHY_BLOCK_VECTORS] = {0}, sum = product->sums[index];
        size_t input = 0, end = task.input_count;
        if (row < product->target_count) {
            size_t point = product->form->rows[index].point, coset = point / COSET_SIZE, term = point % COSET_SIZE;
            const vector(*block)[COSET_SIZE] = product->targets.blocks[product->targets.indexes[coset]];
            FOR_EACH_COLUMN if (count_column_bytes(size, column))
                values[column] = scale_binary(block[column][term], product->form->rows[index].factor);
            input = product->starts[coset], end = product->starts[coset + 1];
        }
        for (const uint8_t *entries = task.matrix + row * task.input_count; input < end; input++)
            FOR_EACH_COLUMN values[column] ^= scale_binary(product->inputs[input][column], entries[input]);
        uint8_t *output = task.output + row * task.output_stride + offset;
        for (size_t line = 0; line < CAUCHY_BLOCK_SIZE; line += CACHE_LINE_SIZE)
            __builtin_prefetch(output + line + 4 * CACHE_LINE_SIZE, 1, 2);
        FOR_EACH_COLUMN {
            store_vector(output + column * VECTOR_SIZE, values[column], count_column_bytes(size, column));
            sum ^= values[column];
        }
        product->sums[index] = sum;
    }
}

/* `form` has `count` rows. */
KERNEL void multiply_cauchy(struct matmul_task task, const struct cauchy_form *form, size_t count, uint8_t *digests) {
    struct cauchy_product product;
    product.form = form;
    product.target_count = MIN(count - task.input_count, task.output_count);
    memset(product.starts, 0, sizeof product.starts);
    memset(product.sums, 0, (task.input_count + task.output_count) * sizeof(vector));
    for (size_t row = 0; row < task.input_count; row++)
        for (size_t coset = form->rows[row].point / COSET_SIZE; coset < COSET_COUNT; coset++)
            product.starts[coset + 1]++;
    list_cosets(&product.sources, form, 0, task.input_count);
    list_cosets(&product.targets, form, task.input_count, product.target_count);
    for (size_t source = 0; source < product.sources.count; source++)
        for (size_t target = 0; target < product.targets.count; target++) {
            size_t difference = product.sources.cosets[source] ^ product.targets.cosets[target];
            product.weights[source][target] = difference ? form->constants[difference][0] : 0;
        }
    for (size_t offset = 0; offset < task.row_size; offset += CAUCHY_BLOCK_SIZE) {
        size_t size = task.row_size - offset;
        product.column_count = MIN(round_up(size, VECTOR_SIZE) / VECTOR_SIZE, CAUCHY_BLOCK_VECTORS);
        /* A constant size removes the partial loads and stores. */
        if (size >= CAUCHY_BLOCK_SIZE) interpolate_sources(&product, task, offset, CAUCHY_BLOCK_SIZE);
        else interpolate_sources(&product, task, offset, size);
        evaluate_targets(&product);
        if (size >= CAUCHY_BLOCK_SIZE) write_outputs(&product, task, offset, CAUCHY_BLOCK_SIZE);
        else write_outputs(&product, task, offset, size);
    }
    for (size_t row = 0; digests && row < task.input_count + task.output_count; row++)
        store_word(digests + 8 * row, compute_binary_digest((const uint8_t *)&product.sums[row], VECTOR_SIZE));
}
