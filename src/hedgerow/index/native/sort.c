/* Sorting claims by key. Words lie in a cluster for each producer, so each round divides only the span that they have. */
#include "index.h"

#define MOST_BITS 11
#define FEW 24

static inline void insert_each(Claim *claims, size_t count) {
    for (size_t i = 1, at; i < count; i++) {
        Claim claim = claims[i];
        for (at = i; at && claims[at - 1].key > claim.key; at--) claims[at] = claims[at - 1];
        claims[at] = claim;
    }
}

/* Each round moves them to the other array. They end in `spare` if `moves`. */
static void sort(Claim *claims, Claim *spare, size_t count, int moves) {
    u64 least = UINT64_MAX, most = 0, falls = 0;
    for (size_t i = 0; i < count; i++) {
        falls |= claims[i].key < most;
        least = Py_MIN(least, claims[i].key); most = Py_MAX(most, claims[i].key);
    }
    if (!falls) {
        if (moves) memcpy(spare, claims, count * sizeof(Claim));
        return;
    }
    u64 bits = Py_MIN(MOST_BITS, bit_length(count) + 1), shift = Py_MAX(bit_length(most - least), bits) - bits;
    size_t ends[(1 << MOST_BITS) + 1], parts = ((most - least) >> shift) + 1;
    memset(ends, 0, (parts + 1) * sizeof *ends);
    for (size_t i = 0; i < count; i++) ends[((claims[i].key - least) >> shift) + 1]++;
    for (size_t part = 1; part < parts; part++) ends[part] += ends[part - 1];
    for (size_t i = 0; i < count; i++) spare[ends[(claims[i].key - least) >> shift]++] = claims[i];
    /* Small parts that are neighbours are finished together. */
    for (size_t part = 0, done = 0, start = 0; part <= parts; start = ends[part++]) {
        size_t size = part < parts ? ends[part] - start : 0;
        if (part < parts && size <= FEW) continue;
        insert_each(spare + done, start - done);
        if (!moves) memcpy(claims + done, spare + done, (start - done) * sizeof(Claim));
        sort(spare + start, claims + start, size, !moves);
        done = start + size;
    }
}

int sort_claims(Claim *claims, size_t count, Buffer *scratch) {
    scratch->used = 0;
    Claim *spare = reserve(scratch, count * sizeof(Claim));
    if (spare) sort(claims, spare, count, 0);
    return spare ? DONE : FAILED;
}
