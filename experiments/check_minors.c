/* Tests every 7 x 7 minor of a matrix over F_p[i], p = 2**61 - 1, for prove_distance.py.
 *
 * Input: column_count, then the reduced (real, imaginary) entries, column by column.
 * Output: the number of minors if all are nonzero, and otherwise 0. Invalid input exits with status 2.
 */
#include <inttypes.h>
#include <stdbool.h>
#include <stdio.h>

#define PRIME ((UINT64_C(1) << 61) - 1)
#define ROW_COUNT 7
#define MAXIMUM_COLUMN_COUNT 64

typedef unsigned __int128 uint128;
typedef struct {
    uint64_t real, imaginary;
} Element;

/* levels[depth] holds the columns modulo the span of the `depth` chosen columns. */
static Element levels[ROW_COUNT][MAXIMUM_COLUMN_COUNT][ROW_COUNT];
static int column_count;
static uint64_t minor_count;

/* Needs total < 2**124. */
static inline uint64_t reduce_sum(uint128 total) {
    uint64_t result = ((uint64_t)total & PRIME) + (uint64_t)(total >> 61);
    result = (result & PRIME) + (result >> 61);
    return result >= PRIME ? result - PRIME : result;
}

/* The two components of a * b - c * d. */
static inline uint64_t compute_real(Element a, Element b, Element c, Element d) {
    return reduce_sum((uint128)a.real * b.real + (uint128)a.imaginary * (PRIME - b.imaginary) +
                      (uint128)(PRIME - c.real) * d.real + (uint128)c.imaginary * d.imaginary);
}

static inline uint64_t compute_imaginary(Element a, Element b, Element c, Element d) {
    return reduce_sum((uint128)a.real * b.imaginary + (uint128)a.imaginary * b.real +
                      (uint128)(PRIME - c.real) * d.imaginary + (uint128)(PRIME - c.imaginary) * d.real);
}

/* Returns whether every choice of the remaining columns from `start` upwards is independent. */
static bool check_subsets(int depth, int start) {
    int dimension = ROW_COUNT - depth;
    for (int column = start; column <= column_count - dimension; column++) {
        Element *vector = levels[depth][column];
        if (dimension == 2) {
            for (int other = column + 1; other < column_count; other++, minor_count++) {
                Element *source = levels[depth][other];
                if (!compute_real(source[0], vector[1], vector[0], source[1]) &&
                    !compute_imaginary(source[0], vector[1], vector[0], source[1]))
                    return false;
            }
            continue;
        }
        int pivot = 0;
        while (pivot < dimension && !(vector[pivot].real | vector[pivot].imaginary)) pivot++;
        if (pivot == dimension) return false;
        for (int other = column + 1; other < column_count; other++) {
            Element *source = levels[depth][other], *target = levels[depth + 1][other];
            for (int index = 0; index < dimension; index++)
                if (index != pivot)
                    *target++ =
                        (Element){compute_real(source[index], vector[pivot], vector[index], source[pivot]),
                                  compute_imaginary(source[index], vector[pivot], vector[index], source[pivot])};
        }
        if (!check_subsets(depth + 1, column + 1)) return false;
    }
    return true;
}

int main(void) {
    if (scanf("%d", &column_count) != 1 || column_count < ROW_COUNT || column_count > MAXIMUM_COLUMN_COUNT) return 2;
    for (int column = 0; column < column_count; column++)
        for (int row = 0; row < ROW_COUNT; row++) {
            Element *entry = &levels[0][column][row];
            if (scanf("%" SCNu64 " %" SCNu64, &entry->real, &entry->imaginary) != 2) return 2;
            if (entry->real >= PRIME || entry->imaginary >= PRIME) return 2;
        }
    printf("%" PRIu64 "\n", check_subsets(0, 0) ? minor_count : 0);
    return 0;
}
