/* Reading squeezed claims, which `squeeze` in _native.c writes. The index reads them without unpacking them first. */
#pragma once
#include <stdint.h>
#include <string.h>

#define MANY_BITS 64
#define MIX 0x9E3779B97F4A7C15
#define UNMIX 0xF1DE83E19937733D

/* An id's claim becomes its key and 22 bits of its detail. Seven bits give the step to its position: five in place of its
 * slot, and two above the detail. If they are 0, its slot and its position follow.
 * A value's claim becomes the steps to its word and its position, and then its bits. */
#define SQUEEZED_ID_BYTES 11

/* What is left to read, and the last claim. `word` starts as the producer's seed. */
typedef struct { const uint8_t *at, *end; uint64_t word, key, detail, position; } Unsqueezing;

/* As `_scramble` in format/claims.py. */
static inline uint64_t scramble(uint64_t value, uint64_t multiplier) {
    value = (value ^ value >> 32) * multiplier;
    value = (value ^ value >> 32) * multiplier;
    return value ^ value >> 32;
}

/* All of these say whether the bytes were well formed. A number takes seven bits a byte, and this adds it to another. */
static inline int read_number(const uint8_t **at, const uint8_t *end, uint64_t *number) {
    for (int shift = 0; *at < end && shift < 64; shift += 7) {
        *number += (uint64_t)(**at & 127) << shift;
        if (*(*at)++ < 128) return 1;
    }
    return 0;
}

/* A word's bits take one byte if only one of them is set. */
static inline int read_bits(const uint8_t **at, const uint8_t *end, uint64_t *bits) {
    if (*at < end && **at < MANY_BITS) return *bits = (uint64_t)1 << *(*at)++, 1;
    if (end - *at <= 8 || **at != MANY_BITS) return 0;
    return memcpy(bits, *at + 1, 8), *at += 9, 1;
}

static inline int read_id(Unsqueezing *it) {
    if (it->end - it->at < SQUEEZED_ID_BYTES) return 0;
    uint64_t key, slot = it->key % 32;
    uint32_t detail;
    memcpy(&key, it->at, 8), memcpy(&detail, it->at + 7, 4);
    uint64_t step = key % 32 + (detail >> 30) * 32;
    it->at += SQUEEZED_ID_BYTES, it->position += step;
    if (__builtin_expect(!step, 0)) {
        if (it->end - it->at < 3) return 0;
        slot = *it->at % 32, it->position = it->at[1] | it->at[2] << 8, it->at += 3;
    }
    it->key = key - key % 32 + slot, it->detail = (detail >> 8) % (1 << 22);
    return 1;
}

static inline int read_value(Unsqueezing *it) {
    if (!read_number(&it->at, it->end, &it->word) || !read_number(&it->at, it->end, &it->position)) return 0;
    it->key = scramble(it->word, MIX);
    return read_bits(&it->at, it->end, &it->detail);
}
