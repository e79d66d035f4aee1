/* Python binding: acquires buffers, validates every size and index, and calls the selected instruction set.
 *
 * The caller allocates each output, which must not overlap an input. _kernels.pyi documents the functions.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "kernels.h"

/* Reacquiring a contended GIL can take milliseconds, so calls below about 0.3 ms keep it. One unit of work
 * is one byte of an elementwise operation, or PRODUCTS_PER_WORK_UNIT bytes of multiply-adds in a matrix product. */
#define MIN_WORK_WITHOUT_GIL 4194304.0
#define PRODUCTS_PER_WORK_UNIT 16.0

#define RUN_KERNEL(work, ...)                                                                   \
    do {                                                                                        \
        const struct instruction_set *kernels __attribute__((unused)) = selected_set;           \
        PyThreadState *state = (work) >= MIN_WORK_WITHOUT_GIL ? PyEval_SaveThread() : NULL;     \
        __VA_ARGS__;                                                                            \
        if (state) PyEval_RestoreThread(state);                                                 \
    } while (0)

#define REQUIRE(condition, ...) \
    if (!(condition)) return PyErr_Format(PyExc_ValueError, __VA_ARGS__)

/* Variables of these types are released when they go out of scope. */
#define BUFFER(name) __attribute__((cleanup(PyBuffer_Release))) Py_buffer name = {0}
#define ROWS(name) __attribute__((cleanup(release_rows))) struct rows name = {0}
#define ALLOCATION(type, name, size) __attribute__((cleanup(free_memory))) type *name = PyMem_Malloc(size)
#define METHOD(name) static PyObject *name(PyObject *Py_UNUSED(module), PyObject *arguments)

static const struct instruction_set *const instruction_sets[] = {
#ifdef __x86_64__
    &avx512_kernels, &avx2_kernels,
#endif
    &portable_kernels, NULL};
static const struct instruction_set *selected_set;
static const Py_ssize_t element_sizes[FIELD_COUNT] = {[BINARY_FIELD] = 1, [PRIME_FIELD] = 8};

static void free_memory(void *pointer) { PyMem_Free(*(void **)pointer); }

/* Rows of `size` bytes each, from one 2-D buffer or from a sequence of contiguous buffers. */
struct rows {
    Py_ssize_t count, size, view_count;
    const uint8_t **starts;
    Py_buffer *views;
};

static void release_rows(struct rows *rows) {
    for (Py_ssize_t index = 0; index < rows->view_count; index++) PyBuffer_Release(&rows->views[index]);
    PyMem_Free(rows->views);
    PyMem_Free(rows->starts);
}

static bool raise_error(PyObject *type, const char *message) {
    PyErr_SetString(type, message);
    return false;
}

static bool acquire_array_rows(PyObject *array, struct rows *rows) {
    Py_buffer *view = rows->views = PyMem_New(Py_buffer, 1);
    if (!view) return PyErr_NoMemory();
    if (PyObject_GetBuffer(array, view, PyBUF_STRIDES) < 0) return false;
    rows->view_count = 1;
    if (view->ndim != 2 || !view->strides) return raise_error(PyExc_ValueError, "rows must have 2 dimensions");
    if (view->len && view->shape[1] > 1 && view->strides[1] != view->itemsize)
        return raise_error(PyExc_BufferError, "each row must be contiguous");
    rows->count = view->shape[0];
    rows->size = view->shape[1] * view->itemsize;
    if (!(rows->starts = PyMem_New(const uint8_t *, rows->count))) return PyErr_NoMemory();
    for (Py_ssize_t index = 0; index < rows->count; index++)
        rows->starts[index] = (const uint8_t *)view->buf + index * view->strides[0];
    return true;
}

static bool acquire_tuple_rows(PyObject *tuple, struct rows *rows) {
    rows->count = PyTuple_GET_SIZE(tuple);
    rows->views = PyMem_New(Py_buffer, rows->count);
    rows->starts = PyMem_New(const uint8_t *, rows->count);
    if (!rows->views || !rows->starts) return PyErr_NoMemory();
    for (Py_ssize_t index = 0; index < rows->count; index++) {
        Py_buffer *view = &rows->views[index];
        if (PyObject_GetBuffer(PyTuple_GET_ITEM(tuple, index), view, PyBUF_STRIDES) < 0) return false;
        rows->view_count++;
        if (!PyBuffer_IsContiguous(view, 'C')) return raise_error(PyExc_BufferError, "each row must be contiguous");
        if (index && view->len != rows->size) {
            PyErr_Format(PyExc_ValueError, "row %zd has %zd bytes, expected %zd", index, view->len, rows->size);
            return false;
        }
        rows->size = view->len;
        rows->starts[index] = view->buf;
    }
    return true;
}

/* Converter for the "O&" format. */
static int acquire_rows(PyObject *object, void *rows) {
    return PyTuple_Check(object) ? acquire_tuple_rows(object, rows) : acquire_array_rows(object, rows);
}

/* Tests size == first * second * third without overflow. */
static bool is_product(Py_ssize_t size, Py_ssize_t first, Py_ssize_t second, Py_ssize_t third) {
    Py_ssize_t product;
    return first >= 0 && second >= 0 && third >= 0 && !__builtin_mul_overflow(first, second, &product) &&
           !__builtin_mul_overflow(product, third, &product) && product == size;
}

static bool is_period(Py_ssize_t period, Py_ssize_t size, Py_ssize_t element_size) {
    return size == 0 || (period > 0 && period % element_size == 0 && size % period == 0);
}

METHOD(apply_elementwise) {
    unsigned char field, operation;
    BUFFER(output); BUFFER(left); BUFFER(right);
    if (!PyArg_ParseTuple(arguments, "bbw*y*y*", &field, &operation, &output, &left, &right)) return NULL;
    REQUIRE(field < FIELD_COUNT && operation < OPERATION_COUNT, "unknown field %d or operation %d", field, operation);
    REQUIRE(is_period(left.len, output.len, element_sizes[field]) &&
                is_period(right.len, output.len, element_sizes[field]),
            "operands of %zd and %zd bytes must be whole elements and divide the output of %zd bytes", left.len,
            right.len, output.len);
    RUN_KERNEL(output.len, apply_periodic(kernels->elementwise[field][operation], output.buf, output.len, left.buf,
                                          left.len, right.buf, right.len));
    Py_RETURN_NONE;
}

METHOD(add_in_place) {
    unsigned char field;
    BUFFER(values); BUFFER(addend);
    if (!PyArg_ParseTuple(arguments, "bw*y*", &field, &values, &addend)) return NULL;
    REQUIRE(field < FIELD_COUNT, "unknown field %d", field);
    REQUIRE(addend.len <= values.len && addend.len % element_sizes[field] == 0,
            "addend of %zd bytes must be whole elements and fit the values of %zd bytes", addend.len, values.len);
    RUN_KERNEL(addend.len, kernels->elementwise[field][ADD](values.buf, values.buf, addend.buf, addend.len));
    Py_RETURN_NONE;
}

METHOD(reduce_axis) {
    unsigned char field, operation;
    Py_ssize_t row_count, row_size;
    BUFFER(output); BUFFER(values);
    if (!PyArg_ParseTuple(arguments, "bbw*y*nn", &field, &operation, &output, &values, &row_count, &row_size))
        return NULL;
    REQUIRE(field < FIELD_COUNT && (operation == ADD || operation == MULTIPLY), "unknown field %d or reduction %d",
            field, operation);
    REQUIRE(row_count > 0 && is_period(row_size, output.len, element_sizes[field]) &&
                is_product(values.len, output.len, row_count, 1),
            "values of %zd bytes and output of %zd bytes do not match row_count %zd and row_size %zd", values.len,
            output.len, row_count, row_size);
    RUN_KERNEL(values.len, for (Py_ssize_t offset = 0; offset < output.len; offset += row_size)
        reduce_rows(kernels->elementwise[field][operation], (uint8_t *)output.buf + offset,
                    (uint8_t *)values.buf + offset * row_count, row_count, row_size));
    Py_RETURN_NONE;
}

METHOD(matmul) {
    unsigned char field;
    int bit_transposed;
    Py_ssize_t output_count, first_byte, row_size, gap = 0;
    BUFFER(output); BUFFER(matrix); ROWS(rows); ROWS(addends); BUFFER(form); BUFFER(digests);
    if (!PyArg_ParseTuple(arguments, "bw*y*O&nnnp|O&ny*w*", &field, &output, &matrix, acquire_rows, &rows, &output_count,
                          &first_byte, &row_size, &bit_transposed, acquire_rows, &addends, &gap, &form, &digests))
        return NULL;
    REQUIRE(field < FIELD_COUNT, "unknown field %d", field);
    Py_ssize_t element_size = element_sizes[field], size_multiple = bit_transposed ? 8 : element_size;
    REQUIRE(is_product(matrix.len, output_count, rows.count, element_size) &&
                gap >= 0 && row_size >= 0 && is_product(output.len, output_count, row_size + gap, 1),
            "matrix of %zd bytes and output of %zd bytes do not match output_count %zd, row_size %zd and %zd rows",
            matrix.len, output.len, output_count, row_size, rows.count);
    REQUIRE(first_byte >= 0 && first_byte <= rows.size - row_size,
            "first_byte %zd and row_size %zd exceed rows of %zd bytes", first_byte, row_size, rows.size);
    REQUIRE(rows.size % element_size == 0 && row_size % size_multiple == 0,
            "rows of %zd bytes must be whole elements, and row_size %zd a multiple of %zd", rows.size, row_size,
            size_multiple);
    REQUIRE(!addends.count || (addends.count == output_count && addends.size == row_size && rows.count),
            "%zd addends of %zd bytes do not match the output, or there are no rows", addends.count, addends.size);
    Py_ssize_t point_count = (form.len - (Py_ssize_t)sizeof(struct cauchy_form)) / 2;
    REQUIRE(!form.len || (field == BINARY_FIELD && !bit_transposed && !addends.count && point_count > rows.count &&
                          MAX(rows.count, output_count) <= 256), "cauchy_form does not match the other arguments");
    REQUIRE(!digests.len || digests.len == 8 * (rows.count + output_count), "digests needs a word per input and output");
    if (rows.count == 0) memset(output.buf, 0, output.len);
    for (Py_ssize_t index = 0; index < rows.count; index++) rows.starts[index] += first_byte;
    struct matmul_task task = {output.buf, matrix.buf, rows.starts, output_count, rows.count, row_size, row_size + gap,
                               bit_transposed, addends.count ? addends.starts : NULL};
    bool succeeded = true;
    RUN_KERNEL(row_size / PRODUCTS_PER_WORK_UNIT * MAX(output_count, 16) * rows.count,
        if (form.len) kernels->multiply_cauchy(task, form.buf, point_count, digests.len ? digests.buf : NULL);
        else if (output_count && row_size && rows.count) succeeded = kernels->matmul[field](&task);
        for (Py_ssize_t row = 0; !form.len && row < digests.len / 8; row++)
            store_word((uint8_t *)digests.buf + 8 * row, kernels->compute_digest[field](
                row < rows.count ? rows.starts[row] : task.output + (row - rows.count) * task.output_stride, row_size)));
    return succeeded ? Py_NewRef(Py_None) : PyErr_NoMemory();
}

METHOD(multiply_transposed) {
    BUFFER(output); ROWS(left); ROWS(right);
    if (!PyArg_ParseTuple(arguments, "w*O&O&", &output, acquire_rows, &left, acquire_rows, &right)) return NULL;
    REQUIRE(left.size == right.size && left.size % 8 == 0,
            "left rows of %zd bytes and right rows of %zd bytes must have the same whole number of elements", left.size,
            right.size);
    REQUIRE(is_product(output.len, left.count, right.count, 8), "output of %zd bytes does not match shape (%zd, %zd)",
            output.len, left.count, right.count);
    bool succeeded;
    RUN_KERNEL(left.size / PRODUCTS_PER_WORK_UNIT * left.count * right.count,
               succeeded = kernels->multiply_transposed(output.buf, left.starts, left.count, right.starts, right.count,
                                                        left.size));
    return succeeded ? Py_NewRef(Py_None) : PyErr_NoMemory();
}

static bool are_writable(const struct rows *rows) {
    for (Py_ssize_t index = 0; index < rows->view_count; index++)
        if (rows->views[index].readonly) return false;
    return true;
}

METHOD(combine_lines) {
    unsigned char field, set_count, set_size;
    ROWS(outputs); BUFFER(table); BUFFER(weights); BUFFER(skipped_sets); BUFFER(totals);
    if (!PyArg_ParseTuple(arguments, "bO&y*y*y*bbw*", &field, acquire_rows, &outputs, &table, &weights, &skipped_sets,
                          &set_count, &set_size, &totals))
        return NULL;
    REQUIRE(field < FIELD_COUNT && set_count && set_size, "unknown field %d, or set_count or set_size is 0", field);
    Py_ssize_t row_count = table.len / (set_count * set_size * LINE_BYTES);
    REQUIRE(are_writable(&outputs) && is_product(outputs.size, row_count, set_count - 1, LINE_BYTES),
            "outputs of %zd bytes must be writable and match %zd rows of %d sets", outputs.size, row_count, set_count);
    REQUIRE(is_product(weights.len, outputs.count, set_count * set_size, element_sizes[field]) &&
                skipped_sets.len == outputs.count && PyBytes_Check(skipped_sets.obj),
            "weights and the bytes skipped_sets must match %zd outputs", outputs.count);
    for (Py_ssize_t index = 0; index < outputs.count; index++)
        REQUIRE(((uint8_t *)skipped_sets.buf)[index] < set_count, "a skipped set is not one of %d sets", set_count);
    REQUIRE(totals.len == outputs.count * LINE_BYTES, "totals must have one line per output");
    struct line_task task = {(uint8_t *const *)outputs.starts, table.buf, weights.buf, skipped_sets.buf, outputs.count,
                             row_count, set_count, set_size, totals.buf};
    RUN_KERNEL(table.len / PRODUCTS_PER_WORK_UNIT * outputs.count, kernels->combine_lines[field](task));
    Py_RETURN_NONE;
}

METHOD(find_line_offset) {
    BUFFER(values);
    return PyArg_ParseTuple(arguments, "y*", &values) ? PyLong_FromSize_t(-(uintptr_t)values.buf % LINE_BYTES) : NULL;
}

METHOD(compute_digests) {
    unsigned char field;
    ROWS(rows);
    if (!PyArg_ParseTuple(arguments, "bO&", &field, acquire_rows, &rows)) return NULL;
    REQUIRE(field < FIELD_COUNT, "unknown field %d", field);
    ALLOCATION(uint64_t, words, rows.count * sizeof(uint64_t));
    if (!words) return PyErr_NoMemory();
    RUN_KERNEL(rows.count * rows.size / 4.0, for (Py_ssize_t index = 0; index < rows.count; index++)
        words[index] = kernels->compute_digest[field](rows.starts[index], rows.size));
    PyObject *digests = PyList_New(rows.count);
    for (Py_ssize_t index = 0; digests && index < rows.count; index++) {
        PyObject *digest = PyLong_FromUnsignedLongLong(words[index]);
        if (digest) PyList_SET_ITEM(digests, index, digest);
        else Py_CLEAR(digests);
    }
    return digests;
}

static PyObject *map_words(PyObject *arguments, void (*kernel)(uint8_t *, const uint8_t *, size_t)) {
    BUFFER(output); BUFFER(values);
    if (!PyArg_ParseTuple(arguments, "w*y*", &output, &values)) return NULL;
    REQUIRE(output.len == values.len && values.len % 8 == 0,
            "values of %zd bytes and output of %zd bytes must be the same multiple of 8", values.len, output.len);
    RUN_KERNEL(values.len, kernel(output.buf, values.buf, values.len));
    Py_RETURN_NONE;
}

METHOD(invert_words) { return map_words(arguments, invert_prime); }

METHOD(reduce_random_words) { return map_words(arguments, selected_set->reduce_random_words); }

METHOD(transpose_bits) { return map_words(arguments, selected_set->transpose_bits); }

METHOD(apply_linear_map) {
    BUFFER(output); BUFFER(table); BUFFER(values);
    if (!PyArg_ParseTuple(arguments, "w*y*y*", &output, &table, &values)) return NULL;
    REQUIRE(table.len == 256, "table has %zd entries, expected 256", table.len);
    REQUIRE(output.len == values.len, "output has %zd bytes, expected %zd", output.len, values.len);
    const uint8_t *images = table.buf;
    for (int value = 1; value < 256; value++)
        REQUIRE(images[value] == (images[value & (value - 1)] ^ images[value & -value]),
                "table is not F_2-linear at index %d", value);
    RUN_KERNEL(values.len, kernels->apply_linear_map(output.buf, images, values.buf, values.len));
    Py_RETURN_NONE;
}

static bool has_row(const Py_ssize_t sizes[MATRIX_COUNT], wide_word width, uint32_t row) {
    uint32_t matrix = row / MATRIX_STRIDE;
    return matrix < MATRIX_COUNT && (row % MATRIX_STRIDE + 1) * width <= (wide_word)sizes[matrix];
}

METHOD(run_gates) {
    Py_ssize_t row_count, width;
    BUFFER(wires); BUFFER(encoded); BUFFER(checksums); BUFFER(products); BUFFER(reshared);
    if (!PyArg_ParseTuple(arguments, "w*nny*w*|w*y*", &wires, &row_count, &width, &encoded, &checksums, &products,
                          &reshared))
        return NULL;
    REQUIRE(is_product(wires.len, row_count, width, 1), "wires of %zd bytes do not match shape (%zd, %zd)", wires.len,
            row_count, width);
    REQUIRE(encoded.len % sizeof(struct gate) == 0, "gates has %zd bytes, expected a multiple of 16", encoded.len);
    REQUIRE(2 * checksums.len == encoded.len && (uintptr_t)checksums.buf % sizeof(uint64_t) == 0,
            "checksums has %zd bytes, expected one aligned word per gate", checksums.len);
    /* The copy is aligned, and no other thread can modify it after validation. */
    struct gate *gates = PyMem_Malloc(encoded.len);
    if (!gates) return PyErr_NoMemory();
    memcpy(gates, encoded.buf, encoded.len);
    size_t gate_count = encoded.len / sizeof(struct gate), valid_count = 0;
    uint8_t *matrices[MATRIX_COUNT] = {wires.buf, products.buf, reshared.buf};
    Py_ssize_t sizes[MATRIX_COUNT] = {wires.len, products.len, reshared.len};
    for (const struct gate *gate = gates; valid_count < gate_count; gate++, valid_count++) {
        int is_rotation = gate->opcode == ROTATE_GATE;
        uint32_t right_row = is_rotation ? COMPLEMENT_ROW : gate->right;
        if (gate->opcode >= OPCODE_COUNT || gate->destination / MATRIX_STRIDE >= RESHARED_MATRIX) break;
        if (!has_row(sizes, width, gate->destination) || !has_row(sizes, width, gate->left)) break;
        if (!has_row(sizes, width, right_row)) break;
        if (is_rotation && (width % ROTATION_PERIOD || gate->right >= 2 * ROTATION_PERIOD)) break;
    }
    if (valid_count == gate_count)
        RUN_KERNEL((double)gate_count * width, kernels->run_gates(matrices, width, gates, gate_count, checksums.buf));
    PyMem_Free(gates);
    REQUIRE(valid_count == gate_count,
            "gate %zu has an unknown opcode, an invalid rotation or a row outside its matrix", valid_count);
    Py_RETURN_NONE;
}

/* Returns word `indexes[position]` of `words`, or NULL if there is none. */
static uint8_t *select_word(const Py_buffer *words, const Py_buffer *indexes, Py_ssize_t position) {
    uint64_t index = load_word((const uint8_t *)indexes->buf + 8 * position);
    return index < (uint64_t)words->len / 8 ? (uint8_t *)words->buf + 8 * index : NULL;
}

METHOD(update_checksums) {
    BUFFER(stored); BUFFER(computed); BUFFER(verified_rows); BUFFER(verifying_gates); BUFFER(saved_rows);
    BUFFER(saving_gates);
    if (!PyArg_ParseTuple(arguments, "w*y*y*y*y*y*", &stored, &computed, &verified_rows, &verifying_gates, &saved_rows,
                          &saving_gates))
        return NULL;
    REQUIRE(verified_rows.len == verifying_gates.len && saved_rows.len == saving_gates.len,
            "each of verified_rows and saved_rows must have one gate");
    const Py_buffer *rows[] = {&verified_rows, &saved_rows}, *gates[] = {&verifying_gates, &saving_gates};
    uint64_t differences = 0;
    for (int is_saving = 0; is_saving < 2; is_saving++)
        for (Py_ssize_t position = 0; position < rows[is_saving]->len / 8; position++) {
            uint8_t *destination = select_word(&stored, rows[is_saving], position);
            const uint8_t *source = select_word(&computed, gates[is_saving], position);
            REQUIRE(destination && source, "row or gate %zd has no checksum", position);
            if (is_saving) store_word(destination, load_word(source));
            else differences |= load_word(destination) ^ load_word(source);
        }
    return PyBool_FromLong(!differences);
}

METHOD(add_rotations) {
    unsigned short row_count;
    BUFFER(output); ROWS(inputs); BUFFER(encoded_sums); BUFFER(encoded_outputs);
    if (!PyArg_ParseTuple(arguments, "w*O&y*y*H", &output, acquire_rows, &inputs, &encoded_sums, &encoded_outputs,
                          &row_count))
        return NULL;
    size_t sum_count = encoded_sums.len / sizeof(struct rotated_sum), output_count = encoded_outputs.len / 4;
    REQUIRE(inputs.size % PERIOD_SIZE == 0 && inputs.count <= row_count &&
                is_product(output.len, output_count, inputs.size, 1),
            "%zd inputs of %zd bytes must be whole periods, and match row_count %d and an output of %zd bytes",
            inputs.count, inputs.size, row_count, output.len);
    /* The copies are aligned, and no other thread can modify them after validation. */
    ALLOCATION(struct rotated_sum, sums, encoded_sums.len);
    ALLOCATION(uint32_t, output_rows, encoded_outputs.len);
    ALLOCATION(uint8_t *, rows, row_count * sizeof(uint8_t *));
    ALLOCATION(uint8_t, scratch, (row_count - inputs.count) * PERIOD_SIZE + 64);
    if (!sums || !output_rows || !rows || !scratch) return PyErr_NoMemory();
    memcpy(sums, encoded_sums.buf, encoded_sums.len);
    memcpy(output_rows, encoded_outputs.buf, encoded_outputs.len);
    for (const struct rotated_sum *sum = sums; sum < sums + sum_count; sum++)
        REQUIRE(MAX(sum->destination, MAX(sum->left, sum->right)) < row_count && sum->destination >= inputs.count &&
                    sum->destination != sum->right && sum->delay < 2 * ROTATION_PERIOD,
                "sum %zd has an invalid row or delay", sum - sums);
    for (size_t index = 0; index < output_count; index++)
        REQUIRE(output_rows[index] < row_count, "output %zu has a row outside [0, %d)", index, row_count);
    for (Py_ssize_t row = inputs.count; row < row_count; row++)
        rows[row] = scratch + -(uintptr_t)scratch % 64 + (row - inputs.count) * PERIOD_SIZE;
    RUN_KERNEL((double)sum_count * inputs.size, for (Py_ssize_t offset = 0; offset < inputs.size; offset += PERIOD_SIZE) {
        for (Py_ssize_t row = 0; row < inputs.count; row++) rows[row] = (uint8_t *)inputs.starts[row] + offset;
        add_rotated_periods(kernels->elementwise[PRIME_FIELD], rows, sums, sum_count);
        for (size_t index = 0; index < output_count; index++)
            memcpy((uint8_t *)output.buf + index * inputs.size + offset, rows[output_rows[index]], PERIOD_SIZE);
    });
    Py_RETURN_NONE;
}

METHOD(pack_lanes) {
    Py_ssize_t block_count, width, first_bit, bit_count;
    BUFFER(output); BUFFER(values);
    if (!PyArg_ParseTuple(arguments, "w*y*nnnn", &output, &values, &block_count, &width, &first_bit, &bit_count))
        return NULL;
    REQUIRE(first_bit >= 0 && bit_count >= 0 && first_bit <= 64 - bit_count,
            "first_bit %zd and bit_count %zd must select bits within [0, 64)", first_bit, bit_count);
    REQUIRE(is_product(values.len, block_count, width, 8 * LANE_COUNT) &&
                is_product(output.len, block_count, width, bit_count),
            "values of %zd bytes and output of %zd bytes do not match block_count %zd and width %zd", values.len,
            output.len, block_count, width);
    RUN_KERNEL(values.len, for (Py_ssize_t block = 0; output.len && block < block_count; block++)
        kernels->pack_lanes((uint8_t *)output.buf + block * bit_count * width,
                            (uint8_t *)values.buf + block * width * 8 * LANE_COUNT, width, first_bit, bit_count));
    Py_RETURN_NONE;
}

static PyObject *list_instruction_sets(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(arguments)) {
    PyObject *names = PyList_New(0);
    for (const struct instruction_set *const *set = instruction_sets; names && *set; set++) {
        if (!(*set)->is_supported()) continue;
        PyObject *name = PyUnicode_FromString((*set)->name);
        if (!name || PyList_Append(names, name) < 0) Py_CLEAR(names);
        Py_XDECREF(name);
    }
    return names;
}

/* Returns the supported set called `name`, or the fastest one if `name` is NULL. */
static const struct instruction_set *find_instruction_set(const char *name) {
    const struct instruction_set *const *set = instruction_sets;
    while (*set && !((*set)->is_supported() && (!name || strcmp(name, (*set)->name) == 0))) set++;
    return *set;
}

METHOD(select_instruction_set) {
    const char *name;
    if (!PyArg_ParseTuple(arguments, "s", &name)) return NULL;
    const struct instruction_set *set = find_instruction_set(name), *previous = selected_set;
    REQUIRE(set, "instruction set '%s' is unknown or not supported by this CPU", name);
    selected_set = set;
    return PyUnicode_FromString(previous->name);
}

#define EXPORT(name) {#name, name, METH_VARARGS, NULL}

static PyMethodDef methods[] = {
    EXPORT(apply_elementwise), EXPORT(reduce_axis), EXPORT(matmul), EXPORT(multiply_transposed), EXPORT(invert_words),
    EXPORT(transpose_bits), EXPORT(apply_linear_map), EXPORT(run_gates), EXPORT(add_rotations), EXPORT(pack_lanes),
    EXPORT(combine_lines), EXPORT(compute_digests), EXPORT(reduce_random_words), EXPORT(find_line_offset),
    EXPORT(add_in_place), EXPORT(update_checksums), EXPORT(list_instruction_sets), EXPORT(select_instruction_set), {0},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_kernels", .m_size = -1, .m_methods = methods};

PyMODINIT_FUNC PyInit__kernels(void) {
    selected_set = find_instruction_set(NULL);
    PyObject *module = PyModule_Create(&definition);
    if (module && (PyModule_AddIntMacro(module, BINARY_FIELD) || PyModule_AddIntMacro(module, PRIME_FIELD) ||
                   PyModule_AddIntMacro(module, ADD) || PyModule_AddIntMacro(module, SUBTRACT) ||
                   PyModule_AddIntMacro(module, MULTIPLY) || PyModule_AddIntMacro(module, XOR_GATE) ||
                   PyModule_AddIntMacro(module, MULTIPLY_GATE) || PyModule_AddIntMacro(module, ROTATE_GATE) ||
                   PyModule_AddIntMacro(module, CHECKSUM_GATE) || PyModule_AddIntMacro(module, ROTATION_PERIOD) ||
                   PyModule_AddIntMacro(module, ACCUMULATE_GATE) || PyModule_AddIntMacro(module, MATRIX_STRIDE) ||
                   PyModule_AddIntMacro(module, LINE_BYTES)))
        Py_CLEAR(module);
    return module;
}
