/* Sorting claims by key. Words lie in a cluster for each producer, so each round divides only the span that they have. */
#include "index.h"

#define MOST_BITS 11
#define FEW 24
#define MANY 1024
#define MOST_DIGITS 3

static inline void insert_each(Claim *claims, size_t count) {
    for (size_t i = 1, at; i < count; i++) {
        Claim claim = claims[i];
        for (at = i; at && claims[at - 1].key > claim.key; at--) claims[at] = claims[at - 1];
        claims[at] = claim;
    }
}

/* For many claims in a narrow span. It sorts 8 bytes for each, from the lowest digit up, and then moves each claim once. */
FOR_EACH_PROCESSOR static void sort_by_digits(const Claim *claims, Claim *to, size_t count, u64 least, u64 span_bits, u64 *items) {
    u64 digits = (span_bits + MOST_BITS - 1) / MOST_BITS, bits = (span_bits + digits - 1) / digits, *spare = items + count;
    u64 index_bits = bit_length(count);
    u32 starts[MOST_DIGITS][1 << MOST_BITS];
    for (u64 digit = 0; digit < digits; digit++) memset(starts[digit], 0, sizeof(u32) << bits);
    for (size_t i = 0; i < count; i++) {
        u64 offset = claims[i].key - least;
        items[i] = offset << index_bits | i;
        for (u64 digit = 0; digit < digits; digit++) starts[digit][low_bits(offset >> digit * bits, bits)]++;
    }
    for (u64 digit = 0, *sorted; digit < digits; digit++, sorted = spare, spare = items, items = sorted) {
        u32 *next = starts[digit], sum = 0;
        for (u32 part = 0, size; part < 1U << bits; part++, sum += size) size = next[part], next[part] = sum;
        for (size_t i = 0; i < count; i++) {
            u64 item = items[i], *place = spare + next[low_bits(item >> (index_bits + digit * bits), bits)]++;
            __builtin_prefetch(place + 8, 1);
            *place = item;
        }
    }
    for (size_t i = 0; i < count; i++) {
        if (i + AHEAD < count) __builtin_prefetch(claims + low_bits(items[i + AHEAD], index_bits));
        to[i] = claims[low_bits(items[i], index_bits)];
    }
}

/* Each round moves them to the other array. They end in `spare` if `moves`. */
static void sort(Claim *claims, Claim *spare, size_t count, int moves, u64 *items) {
    u64 least = UINT64_MAX, most = 0, falls = 0;
    for (size_t i = 0; i < count; i++) {
        falls |= claims[i].key < most;
        least = Py_MIN(least, claims[i].key); most = Py_MAX(most, claims[i].key);
    }
    if (!falls) {
        if (moves) memcpy(spare, claims, count * sizeof(Claim));
        return;
    }
    if (count >= MANY && count <= INT32_MAX && bit_length(most - least) <= MOST_DIGITS * MOST_BITS) {
        sort_by_digits(claims, spare, count, least, bit_length(most - least), items);
        if (!moves) memcpy(claims, spare, count * sizeof(Claim));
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
        sort(spare + start, claims + start, size, !moves, items);
        done = start + size;
    }
}

int sort_claims(Claim *from, Claim *to, size_t count, Buffer *scratch) {
    scratch->used = 0;
    u64 *items = reserve(scratch, 2 * count * sizeof(u64));
    if (items) sort(from, to, count, 1, items);
    return items ? DONE : FAILED;
}
