/* The values of a run: a Bloom filter, a directory of buckets, and the buckets' packed claims, which lose no bit.
 *
 * The filter says which addresses a producer may have covered, and is nearly all that a fresh attach reads.
 */
#include "run.h"

#define LINE_CLAIMS 28
#define BUCKET_CLAIMS 12 /* On average, from half this to this. */
#define CHUNK_BUCKET_BITS 9
#define TAG_BITS 7
#define WHOLE_DETAIL 64
#define PADDING_BYTES 32 /* After the claims, which are read in whole words. */

typedef struct { u64 words[7]; u32 unused, check; } Line;
typedef struct { u32 start, check; } Bucket; /* One more after the last gives its end. */

/* A query that the filter let through. */
typedef struct { const Query *query; u32 start, end, check; } Pass;

void values_lay_out(Run *run) {
    ValueShape *shape = &run->values;
    u64 slots = slot_count(run), planned = run->header.planned[VALUES] / slots;
    shape->bits = Py_MAX(TAG_BITS, SLOT_BITS + bit_length(planned / BUCKET_CLAIMS));
    u64 bits = Py_MAX(SLOT_BITS + CHUNK_BUCKET_BITS, shape->bits) - CHUNK_BUCKET_BITS - SLOT_BITS;
    shape->chunk_bits = SLOT_BITS + bits;
    shape->lines = ((planned >> bits) / LINE_CLAIMS + 1) << bits;
    u64 place_bits = bit_length(run->last - run->first) + POSITION_BITS + TAG_BITS;
    shape->tail_bytes = (Py_MAX(shape->bits, place_bits) - shape->bits + 7) / 8;
    shape->lines_at = run->ids.end;
    shape->buckets_at = shape->lines_at + slots * shape->lines * sizeof(Line);
    shape->packed_at = shape->buckets_at + ((slots << (shape->bits - SLOT_BITS)) + 1) * sizeof(Bucket);
    shape->end = shape->packed_at + run->header.packed_bytes + PADDING_BYTES;
}

/* ---- The filter ----
 *
 * A claim sets one bit in each word of one line. If its detail is a single bit, as a scattered value's is, the last
 * four words get that bit, turned. So a probe for one value is seldom let through by its 63 neighbours, which have the
 * same key, and one probe can still test for all 64.
 */
#define KEY_WORDS 3
#define OTHER_ODD 0xd6e8feb86659fd93

static inline unsigned turn_of(u64 hash, int word) { return hash >> (58 - 6 * word); }
static inline u64 turn_left(u64 word, unsigned by) { return word << (by & 63) | word >> (-by & 63); }
static inline u64 turn_right(u64 word, unsigned by) { return word >> (by & 63) | word << (-by & 63); }

static inline u64 line_offset(const Run *run, u64 key) {
    return run->values.lines_at + line_of(run, run->values.lines, key) * sizeof(Line);
}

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

static inline int line_admits(const Line *line, const Query *query) {
    u64 has_key = -(common_bits(line, query->key * ODD, 0, KEY_WORDS) & 1);
    u64 singles = common_bits(line, query->key * ODD, KEY_WORDS, 7) & query->detail;
    return (has_key & (singles | (common_bits(line, query->key * OTHER_ODD, KEY_WORDS, 7) & 1))) != 0;
}

/* ---- Buckets ----
 *
 * A claim's *place* is its address, counted from the run's first segment, and then a tag: the number of its
 * detail's one bit, or WHOLE_DETAIL. The bucket implies the key's top bits, so the place's low bits take their room.
 * Packed, a claim is the rest of the place (usually 2 bytes), that word, and the detail if the tag cannot give it.
 */
static inline u64 bucket_of(const ValueShape *shape, u64 key) { return key >> (64 - shape->bits); }

static inline u64 bucket_offset(const Run *run, u64 key) {
    return run->values.buckets_at + line_of(run, 1ULL << (run->values.bits - SLOT_BITS), key) * sizeof(Bucket);
}

static inline u64 packed_bytes(const ValueShape *shape, u64 detail) { return shape->tail_bytes + 16 - 8 * is_one_bit(detail); }

/* A bucket's check is the sum of this and of its claims' checks. It is odd, so zeros do not pass for an empty bucket. */
static inline u32 empty_check(u64 seed, u64 bucket) { return mix(seed ^ bucket, ODD) | 1; }

static inline u32 claim_check(u64 seed, Claim claim) {
    return mix(claim.key ^ seed, claim.detail + (claim.address ^ seed) * ODD);
}

/* Writes exactly `packed_bytes`. Its stores overlap, in an order that needs no branch. */
static inline void pack(const ValueShape *shape, u64 first, Claim claim, u8 *out) {
    u64 whole = !is_one_bit(claim.detail), tag = __builtin_ctzll(claim.detail | whole) | whole * WHOLE_DETAIL;
    u64 place = (claim.address - (first << POSITION_BITS)) << TAG_BITS | tag;
    store(out + shape->tail_bytes + 8 * whole, claim.detail);
    store(out, place >> shape->bits);
    store(out + shape->tail_bytes, claim.key << shape->bits | low_bits(place, shape->bits));
}

/* The room that this many bytes of packed claims may need, unpacked. */
static inline size_t unpacked_bytes(size_t packed) { return (packed / 8 + 1) * sizeof(Claim); }

/* Unpacks a bucket, and returns the end of its claims, or NULL if it is damaged. */
static inline Claim *unpack(const Run *run, u64 bucket, u32 check, const u8 *at, const u8 *end, Claim *out) {
    u64 bits = run->values.bits, tail_bytes = run->values.tail_bytes, seed = run->header.seed;
    u64 top = bucket << (64 - bits), base = run->first << POSITION_BITS;
    while (at < end) {
        u64 word = load(at + tail_bytes), place = low_bits(load(at), 8 * tail_bytes) << bits | low_bits(word, bits);
        u64 whole = word / WHOLE_DETAIL & 1;
        u64 detail = (load(at + tail_bytes + 8) & -whole) | (whole ^ 1) << (word & 63);
        Claim claim = {top | word >> bits, detail, base + (place >> TAG_BITS)};
        check -= claim_check(seed, claim);
        *out++ = claim;
        at += tail_bytes + 8 + 8 * whole;
    }
    return at == end && check == empty_check(seed, bucket) ? out : NULL;
}

/* ---- Probing ---- */

static int search_buckets(const Source *source, Pass *passes, size_t count, Probe *probe) {
    const Run *run = source->run;
    const u8 *packed = run->mapping + run->values.packed_at;
    for (size_t i = 0; i < count; i++) {
        PREFETCH(i, count, run->mapping + bucket_offset(run, passes[i].query->key));
        Pass *pass = passes + i;
        const Bucket *bucket = (Bucket *)(run->mapping + bucket_offset(run, pass->query->key));
        pass->start = bucket->start; pass->end = bucket[1].start; pass->check = bucket->check;
        if (pass->start > pass->end || pass->end > run->header.packed_bytes) return DAMAGED;
        if (probe->is_cold) read_ahead(run, run->values.packed_at + pass->start, pass->end - pass->start + PADDING_BYTES);
    }
    for (Pass *pass = passes; pass < passes + count; pass++)
        for (u64 ahead = 0; ahead < 192; ahead += 64) __builtin_prefetch(packed + Py_MIN(pass->start + ahead, pass->end));
    u64 began = nanoseconds();
    for (Pass *pass = passes; pass < passes + count; pass++) {
        Claim *out = reserve(probe->found, unpacked_bytes(pass->end - pass->start));
        if (!out) return FAILED;
        u64 bucket = bucket_of(&run->values, pass->query->key);
        Claim *end = unpack(run, bucket, pass->check, packed + pass->start, packed + pass->end, out);
        if (!end) return DAMAGED;
        for (Claim *claim = out; claim < end; claim++) out = keep_match(out, *claim, pass->query, VALUES, source->floor);
        end_at(probe->found, out);
    }
    probe->is_cold = was_slow(began, count);
    return DONE;
}

int values_probe(const Source *source, const Queries *queries, Probe *probe) {
    const Run *run = source->run;
    Pass passes[BATCH];
    size_t passed = 0;
    for (size_t i = 0, count = queries->end - queries->first; i < count; i++) {
        PREFETCH(i, count, run->mapping + line_offset(run, queries->first[i].key));
        const Query *query = queries->first + i;
        u64 offset = line_offset(run, query->key);
        Line line = *(const Line *)(run->mapping + offset);
        if (!is_sound(run->header.seed, offset, &line)) return DAMAGED;
        passes[passed].query = query;
        if ((passed += line_admits(&line, query)) < batch_size(probe)) continue;
        int outcome = search_buckets(source, passes, passed, probe);
        if (outcome != DONE) return outcome;
        passed = 0;
    }
    return passed ? search_buckets(source, passes, passed, probe) : DONE;
}

/* ---- Writing ---- */

int values_gather(Writer *writer, const Run *run, u64 low, u64 high) {
    u64 first = bucket_of(&run->values, low), count = bucket_of(&run->values, high) - first + 1;
    int outcome = read_into(writer->scratch, run, bucket_offset(run, low), (count + 1) * sizeof(Bucket));
    if (outcome != DONE) return outcome;
    const Bucket *buckets = (Bucket *)writer->scratch->bytes;
    for (u64 i = 0; i < count; i++)
        if (buckets[i].start > buckets[i + 1].start || buckets[i + 1].start > run->header.packed_bytes) return DAMAGED;
    u64 start = buckets[0].start, bytes = buckets[count].start - start + PADDING_BYTES;
    if ((outcome = read_into(writer->scratch + 1, run, run->values.packed_at + start, bytes)) != DONE) return outcome;
    const u8 *packed = writer->scratch[1].bytes;
    Claim *out = reserve(&writer->claims, unpacked_bytes(bytes));
    if (!out) return FAILED;
    for (u64 i = 0; i < count; i++) {
        const u8 *from = packed + (buckets[i].start - start), *to = packed + (buckets[i + 1].start - start);
        if (!(out = unpack(run, first + i, buckets[i].check, from, to, out))) return DAMAGED;
    }
    if (count == 1) { /* The bucket may be wider than the keys. */
        Claim *claim = (Claim *)(writer->claims.bytes + writer->claims.used), *end = out;
        for (out = claim; claim < end; claim++)
            if (claim->key - low <= high - low) *out++ = *claim;
    }
    end_at(&writer->claims, out);
    return DONE;
}

/* Sorts the gathered claims into their buckets by counting. */
int values_append(Writer *writer, u64 low, u64 high) {
    const ValueShape shape = writer->run.values;
    const Claim *claims = (Claim *)writer->claims.bytes;
    size_t count = writer->claims.used / sizeof(Claim);
    u64 seed = writer->run.header.seed, first = writer->run.first, offset = end_of(writer->streams);
    u64 first_bucket = bucket_of(&shape, low), bucket_count = bucket_of(&shape, high) + 1 - first_bucket;
    u64 first_line = scaled(low << SLOT_BITS, shape.lines), line_count = scaled(high << SLOT_BITS, shape.lines) + 1 - first_line;
    Line *lines = extend(&writer->streams[0].waiting, line_count * sizeof(Line));
    Bucket *buckets = extend(&writer->streams[1].waiting, bucket_count * sizeof(Bucket));
    if (!lines || !buckets) return FAILED;

    memset(lines, 0, line_count * sizeof(Line));
    for (u64 i = 0; i < bucket_count; i++) buckets[i] = (Bucket){0, empty_check(seed, first_bucket + i)};
    for (size_t i = 0; i < count; i++) {
        Claim claim = claims[i];
        Bucket *bucket = buckets + (bucket_of(&shape, claim.key) - first_bucket);
        bucket->start += packed_bytes(&shape, claim.detail);
        bucket->check += claim_check(seed, claim);
        line_add(lines + (scaled(claim.key << SLOT_BITS, shape.lines) - first_line), claim);
    }
    for (u64 i = 0; i < line_count; i++) seal(seed, offset + i * sizeof(Line), lines + i);

    u64 start = writer->run.header.packed_bytes, end = start;
    for (u64 i = 0; i < bucket_count; i++) buckets[i].start = end += buckets[i].start;
    if (end > UINT32_MAX) return errno = EFBIG, FAILED;
    u8 *packed = extend(&writer->streams[2].waiting, end - start);
    if (!packed) return FAILED;
    for (size_t i = 0; i < count; i++) {
        Claim claim = claims[i];
        u32 at = buckets[bucket_of(&shape, claim.key) - first_bucket].start -= packed_bytes(&shape, claim.detail);
        pack(&shape, first, claim, packed + (at - start));
    }
    writer->run.header.packed_bytes = end;
    return DONE;
}

int values_finish(Writer *writer) {
    Bucket *end = extend(&writer->streams[1].waiting, sizeof(Bucket));
    u8 *padding = extend(&writer->streams[2].waiting, PADDING_BYTES);
    if (!end || !padding) return FAILED;
    *end = (Bucket){writer->run.header.packed_bytes, 0};
    memset(padding, 0, PADDING_BYTES);
    return DONE;
}
