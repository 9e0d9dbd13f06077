/* The values of a run. In each slot they lie in the order of their *words*, and so by producer and address.
 *
 * Neighbouring words make a block, which has a stretch in each of three parts of the file:
 *   entries   For each word, the size of its claims, and then the bits and the address of each. A check ends them.
 *   coverage  Its words, and all the bits that the claims of each have: see `Coverage`.
 *   fences    The block's first word, and where its other two stretches start. One more ends each slot.
 * A probe reads entries only where it meets a bit of the coverage, so an attach that has no rival reads none.
 */
#pragma once
#include "run.h"

#define MOST_COVERAGE_BYTES 111 /* So the checks of full blocks all take as many steps. */
#define FULL_ENTRIES_BYTES 1024 /* A block also ends at this size. */
#define MOST_NUMBER_BYTES 10
#define MOST_BITS_BYTES 9
#define PADDING_BYTES 128 /* Whatever reads a stretch may read this far beyond it. */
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

/* A block's coverage is laid out so that a word is found without decoding those before it. Three bytes give its number
 * of words, the width of an offset, and its number of masks. Then come:
 *   masks    The 8 bytes of all bits that take the third form.
 *   offsets  For each word, how far it is from the first, in `width` bits.
 *   bits     For each word, one of the first two forms, or MASK and the number of its mask. */
#define HEAD_BYTES 3
#define MASK (MORE | LOW_BITS)
#define EACH_BYTE 0x0101010101010101ULL

typedef struct { u64 count, width; const u8 *masks, *offsets, *bits; } Coverage;

/* An offset is read with one load. */
static inline u64 width_for(u64 offset) { return offset >> 56 ? 64 : bit_length(offset | 1); }
static inline u64 offsets_bytes(u64 count, u64 width) { return (count * width + 7) / 8; }

/* Only for bytes that have passed their check. */
static inline Coverage coverage_at(const u8 *at) {
    const u8 *offsets = at + HEAD_BYTES + 8 * at[2];
    return (Coverage){at[0], at[1], at + HEAD_BYTES, offsets, offsets + offsets_bytes(at[0], at[1])};
}

static inline u64 offset_at(const Coverage *it, u64 rank) {
    u64 bit = rank * it->width;
    return load(it->offsets + bit / 8) >> bit % 8 & UINT64_MAX >> (64 - it->width);
}

static inline u64 take_covered(const Coverage *it, const u8 **from) {
    return **from >= MASK ? load(it->masks + 8 * (*(*from)++ - MASK)) : take_bits(from);
}

/* Where the bits of the word with this rank start. It counts the bytes that end a word's, eight at a time. */
static inline const u8 *bits_at(const Coverage *it, u64 rank) {
    for (const u8 *at = it->bits;; at += 8) {
        u64 bytes = load(at), ends = ((~bytes >> 7 | bytes >> 6) & EACH_BYTE) * EACH_BYTE; /* Up to each byte. */
        if (ends >> 56 >= rank) return at + (rank > 0) + __builtin_ctzll(((ends | MORE * EACH_BYTE) - rank * EACH_BYTE) & MORE * EACH_BYTE) / 8;
        rank -= ends >> 56;
    }
}

/* The room that the claims in this many bytes of entries may need. */
static inline size_t unpacked_bytes(size_t bytes) { return (bytes / (1 + POSITION_BITS / 8) + 1) * sizeof(Claim); }

static inline Claim take_claim(const Run *run, u64 key, const u8 **from) {
    u64 bits = take_bits(from), place = load(*from) & UINT64_MAX >> (64 - 8 * run->values.address_bytes);
    *from += run->values.address_bytes;
    return (Claim){key, bits, (run->first << POSITION_BITS) + place};
}
