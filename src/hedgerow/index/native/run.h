/* The file of a run: a header, a Bloom filter, a directory of buckets, and the buckets' packed claims.
 *
 * All are in the order of the keys' top bits. The filter is an eighth of the file, and is nearly all that probes
 * for absent keys read. A file may be damaged at any time, so the header, each line of the filter and each bucket
 * has a check, which depends on its place and is tested on every use.
 */
#pragma once
#include "index.h"

#define LINE_CLAIMS 28
#define BUCKET_CLAIMS 12 /* On average, from half this to this. */
#define CHUNK_BUCKET_BITS 9 /* A run is written 512 buckets at a time, which stay in cache. */
#define TAG_BITS 7
#define WHOLE_DETAIL 64
#define PADDING_BYTES 32 /* After the claims, which are read in whole words. */

typedef struct { u64 planned, count, claims_bytes, check, unused[4]; } Header;
typedef struct { u64 words[7], check; } Line;
typedef struct { u32 start, check; } Bucket; /* One more after the last gives its end. */

static inline u64 mix(u64 a, u64 b) {
    __uint128_t product = (__uint128_t)a * b;
    return (u64)product ^ (u64)(product >> 64);
}

static inline u64 bit_length(u64 value) { return value ? 64 - __builtin_clzll(value) : 0; }
static inline u64 load(const u8 *at) { u64 word; memcpy(&word, at, 8); return word; }
static inline void store(u8 *at, u64 word) { memcpy(at, &word, 8); }

/* The shape of a run that was planned for this many claims. It may hold fewer. */
static inline Shape shape_of(u64 first, u64 last, u64 planned) {
    Shape shape = {.seed = mix(mix(first ^ 0xbf58476d1ce4e5b9, last ^ 0x94d049bb133111eb), planned ^ ODD)};
    shape.bits = Py_MAX(PART_BITS, bit_length(planned / BUCKET_CLAIMS));
    shape.chunk_bits = Py_MAX(PART_BITS + CHUNK_BUCKET_BITS, shape.bits) - CHUNK_BUCKET_BITS;
    shape.lines = ((planned >> shape.chunk_bits) / LINE_CLAIMS + 1) << shape.chunk_bits;
    shape.tail_bytes = (Py_MAX(shape.bits, bit_length(last - first) + POSITION_BITS + TAG_BITS) - shape.bits + 7) / 8;
    shape.buckets_at = sizeof(Header) + shape.lines * sizeof(Line);
    shape.claims_at = shape.buckets_at + ((1ULL << shape.bits) + 1) * sizeof(Bucket);
    return shape;
}

static inline u64 header_check(const Shape *shape, const Header *header) {
    return mix(shape->seed ^ header->count, ODD ^ header->claims_bytes);
}

/* ---- The filter ----
 *
 * A claim sets one bit in each word of one line. If its detail is a single bit, as a scattered value's is, the last
 * four words get that bit, turned. So a probe for one value is seldom let through by its 63 neighbours, which have the
 * same key, and one probe can still test for all 64.
 */
#define KEY_WORDS 3
#define OTHER_ODD 0xd6e8feb86659fd93

static inline int is_one_bit(u64 detail) { return (detail ^ (detail - 1)) > detail - 1; }
static inline u64 line_of(const Shape *shape, u64 key) { return (__uint128_t)key * shape->lines >> 64; }
static inline unsigned turn_of(u64 hash, int word) { return hash >> (58 - 6 * word); }
static inline u64 turn_left(u64 word, unsigned by) { return word << (by & 63) | word >> (-by & 63); }
static inline u64 turn_right(u64 word, unsigned by) { return word >> (by & 63) | word << (-by & 63); }

static inline void line_add(Line *line, Claim claim) {
    u64 single = -(u64)is_one_bit(claim.detail), bit = 1 ^ ((claim.detail ^ 1) & single);
    u64 hash = claim.key * (OTHER_ODD ^ ((ODD ^ OTHER_ODD) & single));
    for (int i = 0; i < KEY_WORDS; i++) line->words[i] |= turn_left(1, turn_of(claim.key * ODD, i));
    for (int i = KEY_WORDS; i < 7; i++) line->words[i] |= turn_left(bit, turn_of(hash, i));
}

static inline u64 common_bits(const Line *line, u64 hash, int first, int end) {
    u64 bits = -1;
    for (int i = first; i < end; i++) bits &= turn_right(line->words[i], turn_of(hash, i));
    return bits;
}

static inline int line_admits(const Line *line, const Query *query, int exact) {
    if (!(common_bits(line, query->key * ODD, 0, KEY_WORDS) & 1)) return 0;
    u64 singles = common_bits(line, query->key * ODD, KEY_WORDS, 7) & query->detail;
    u64 other = common_bits(line, query->key * OTHER_ODD, KEY_WORDS, 7) & 1;
    return (exact ? is_one_bit(query->detail) ? singles : other : singles | other) != 0;
}

static inline u64 line_check(const Shape *shape, u64 number, const Line *line) {
    const u64 *w = line->words, salt = shape->seed + number * ODD;
    return mix(w[0] ^ salt, w[1] + salt) + mix(w[2] ^ salt, w[3] + salt) + mix(w[4] ^ salt, w[5] + salt)
           + mix(w[6] ^ salt, salt);
}

/* ---- Buckets ----
 *
 * A claim's *place* is its address, counted from the run's first segment, and then a tag: the number of its
 * detail's one bit, or WHOLE_DETAIL. The bucket implies the key's top bits, so the place's low bits take their room.
 * Packed, a claim is the rest of the place (usually 2 bytes), that word, and the detail if the tag cannot give it.
 */
static inline u64 bucket_of(const Shape *shape, u64 key) { return key >> (64 - shape->bits); }

static inline u64 packed_bytes(const Shape *shape, u64 detail) { return shape->tail_bytes + 16 - 8 * is_one_bit(detail); }

/* A bucket's check is the sum of this and of its claims' checks. It is odd, so zeros do not pass for an empty bucket. */
static inline u32 empty_check(const Shape *shape, u64 bucket) { return mix(shape->seed ^ bucket, ODD) | 1; }

static inline u32 claim_check(const Shape *shape, Claim claim) {
    return mix(claim.key ^ shape->seed, claim.detail + (claim.address ^ shape->seed) * ODD);
}

/* Writes exactly `packed_bytes`. Its stores overlap, in an order that needs no branch. */
static inline void pack(const Shape *shape, u64 first, Claim claim, u8 *out) {
    u64 whole = !is_one_bit(claim.detail), tag = __builtin_ctzll(claim.detail | whole) | whole * WHOLE_DETAIL;
    u64 place = (claim.address - (first << POSITION_BITS)) << TAG_BITS | tag;
    store(out + shape->tail_bytes + 8 * whole, claim.detail);
    store(out, place >> shape->bits);
    store(out + shape->tail_bytes, claim.key << shape->bits | (place & ((1ULL << shape->bits) - 1)));
}

/* The room that this many bytes of packed claims may need, unpacked. */
static inline size_t unpacked_bytes(size_t packed) { return (packed / 8 + 1) * sizeof(Claim); }

/* Unpacks a bucket, and returns the end of its claims, or NULL if it is damaged. */
static inline Claim *unpack(const Source *run, u64 bucket, u32 check, const u8 *at, const u8 *end, Claim *out) {
    const Shape shape = run->shape;
    u64 top = bucket << (64 - shape.bits), base = run->first << POSITION_BITS;
    u64 low_mask = (1ULL << shape.bits) - 1, tail_mask = (1ULL << 8 * shape.tail_bytes) - 1;
    while (at < end) {
        u64 word = load(at + shape.tail_bytes), place = (load(at) & tail_mask) << shape.bits | (word & low_mask);
        u64 whole = word / WHOLE_DETAIL & 1;
        u64 detail = (load(at + shape.tail_bytes + 8) & -whole) | (whole ^ 1) << (word & 63);
        Claim claim = {top | word >> shape.bits, detail, base + (place >> TAG_BITS)};
        check -= claim_check(&shape, claim);
        *out++ = claim;
        at += shape.tail_bytes + 8 + 8 * whole;
    }
    return at == end && check == empty_check(&shape, bucket) ? out : NULL;
}
