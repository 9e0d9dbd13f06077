/* The values of a run. In each slot they lie in the order of their *words*, and so by producer and address.
 *
 * Neighbouring words make a block, which has a stretch in each of three parts of the file:
 *   entries   For each word, the size of its claims, and then the bits and the address of each. A check ends them.
 *   coverage  For each word, the step from the one before, and all the bits that its claims have.
 *   fences    The block's first word, and where its other two stretches start. One more ends each slot.
 * A probe reads entries only where it meets a bit of the coverage, so an attach that has no rival reads none.
 */
#pragma once
#include "run.h"

#define FULL_COVERAGE_BYTES 96 /* A block ends at either size. */
#define FULL_ENTRIES_BYTES 1024
#define MOST_NUMBER_BYTES 10
#define MOST_BITS_BYTES 9
#define MOST_COVERAGE_BYTES 128
#define PADDING_BYTES MOST_COVERAGE_BYTES /* Whatever reads a stretch may read this far beyond it. */
#define CHECK_BYTES 4

/* The check covers this fence, the next, and the coverage between them. */
typedef struct __attribute__((packed)) { u64 word, coverage : 48, entries : 48; u32 check; } Fence;
_Static_assert(sizeof(Fence) == 24, "a fence has no padding");

static inline u64 first_fence(const Run *run, int slot) { return slot ? run->header.fence_ends[slot - 1] : 0; }

static inline u64 block_count(const Run *run, int slot) {
    return Py_MAX(1, run->header.fence_ends[slot] - first_fence(run, slot)) - 1;
}

static inline u32 bytes_check(u64 salt, const u8 *at, size_t bytes) {
    u64 sum = mix(salt ^ bytes, ODD), tail[2];
    for (; bytes >= 16; at += 16, bytes -= 16, salt += ODD) sum += mix(load(at) ^ salt, load(at + 8) - salt);
    tail[0] = bytes >= 8 ? load(at) : low_bits(load(at), 8 * bytes);
    tail[1] = low_bits(load(at + 8), bytes >= 8 ? 8 * (bytes - 8) : 0);
    return sum + mix(tail[0] ^ salt, tail[1] - salt);
}

static inline u32 fence_check(const Run *run, u64 index, const Fence pair[2], const u8 *coverage) {
    u64 salt = run->header.seed + index * ODD;
    for (int i = 0; i < 2; i++) salt += mix(pair[i].word ^ salt, (u64)pair[i].coverage + ((u64)pair[i].entries ^ ~salt) * ODD);
    return bytes_check(salt, coverage, pair[1].coverage - pair->coverage);
}

/* Whether a block's stretches lie within the file, and so may be read. */
static inline int is_within(const Run *run, const Fence pair[2]) {
    return pair->coverage < pair[1].coverage && pair[1].coverage <= Py_MIN(run->header.coverage_bytes, (u64)pair->coverage + MOST_COVERAGE_BYTES)
           && pair->entries <= pair[1].entries && pair[1].entries <= run->header.entries_bytes;
}

static inline u32 entries_check(const Run *run, u64 offset, const u8 *entries, size_t bytes) {
    return bytes_check(~run->header.seed + offset * ODD, entries, bytes);
}

static inline int are_entries_sound(const Run *run, u64 offset, const u8 *entries, size_t bytes) {
    return bytes >= CHECK_BYTES && (u32)load(entries + bytes - CHECK_BYTES) == entries_check(run, offset, entries, bytes - CHECK_BYTES);
}

/* A number takes seven bits a byte. Most take one byte or two, which needs no branch. */
#define MORE 0x80

static inline u8 *put_number(u8 *to, u64 number) {
    for (; number >> 14; number >>= 7) *to++ = number | MORE;
    u64 more = number >= MORE;
    to[0] = number | more << 7; to[1] = number >> 7;
    return to + 1 + more;
}

static inline u64 take_number(const u8 **from) {
    const u8 *at = *from;
    u64 more = at[0] >> 7, number = (at[0] & 127) | ((at[1] & 127) << 7 & -more);
    at += more;
    for (int shift = 14; *at & MORE && shift < 64; shift += 7) number |= (u64)(*++at & 127) << shift;
    *from = at + 1;
    return number;
}

/* Bits take one of three forms, of which the last byte alone lacks MORE:
 *   the number of each, if they are few;   LOW_BITS and the number of the highest;   LOW_BITS alone, and then 8 bytes. */
#define LOW_BITS 0x40

static inline u8 *put_bits(u8 *to, u64 bits) {
    if (is_one_bit(bits)) return *to = __builtin_ctzll(bits), to + 1;
    if (!(bits & (bits + 1))) return *to = LOW_BITS | (bit_length(bits) - 1), to + 1;
    u8 *next = to;
    for (u64 left = bits; next < to + 8;) {
        *next++ = MORE | __builtin_ctzll(left);
        if (!(left &= left - 1)) return next[-1] ^= MORE, next;
    }
    return *to = LOW_BITS, store(to + 1, bits), to + 9;
}

static inline u64 take_bits(const u8 **from) {
    const u8 *at = *from;
    if (*at == LOW_BITS) return *from += 9, load(at + 1);
    if (*at & LOW_BITS) return *from += 1, UINT64_MAX >> (63 - *at % 64);
    u64 bits = 1ULL << *at % 64;
    while (*at & MORE && at < *from + 7) bits |= 1ULL << *++at % 64;
    return *from = at + 1, bits;
}

static inline const u8 *skip_bits(const u8 *at) {
    return at + __builtin_ctzll((~load(at) & 0x8080808080808080) | 1ULL << 63) / 8 + 1 + 8 * (*at == LOW_BITS);
}

/* The room that the claims in this many bytes of entries may need. */
static inline size_t unpacked_bytes(size_t bytes) { return (bytes / (1 + POSITION_BITS / 8) + 1) * sizeof(Claim); }

static inline Claim take_claim(const Run *run, u64 key, const u8 **from) {
    u64 bits = take_bits(from), place = load(*from) & UINT64_MAX >> (64 - 8 * run->values.address_bytes);
    *from += run->values.address_bytes;
    return (Claim){key, bits, (run->first << POSITION_BITS) + place};
}
