/* What the parts of the index's native module share. Only module.c touches Python objects. */
#pragma once
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>
#include "../../format/squeezed.h"

typedef uint8_t u8;
typedef uint16_t u16;
typedef uint32_t u32;
typedef uint64_t u64;

#define POSITION_BITS 16 /* These two are as in format/claims.py. */
#define SLOT_BITS 5
#define SLOTS (1 << SLOT_BITS)
#define DETAIL_BITS 22 /* Of an id's detail, only these count. */
#define ODD 0x9e3779b97f4a7c15

/* For the hot loops. With BMI2 and AVX2, their many shifts and comparisons take far fewer instructions. */
#if defined(__x86_64__) && defined(__GLIBC__) && __GNUC__ >= 12
#define FOR_EACH_PROCESSOR __attribute__((target_clones("arch=x86-64-v3", "default"), flatten))
#else
#define FOR_EACH_PROCESSOR
#endif

/* Zen 4 drops much of a burst of prefetches into the first cache, and none into the second. On Zen 3 the first is
 * quicker. AVX-512 tells the two apart. See journal/loops-on-two-processors.md. */
#ifdef __x86_64__
#define FETCH(address) (__builtin_cpu_supports("avx512f") ? __builtin_prefetch(address, 0, 2) : __builtin_prefetch(address))
#else
#define FETCH(address) __builtin_prefetch(address)
#endif

/* The time goes on misses of the cache and the TLB. A prefetch that misses the TLB holds up the instructions after it,
 * so such misses overlap only in a loop that does nothing else. Put this first in a loop of `i` from 0 to `count`.
 * It asks for `address`, a function of `i`, for a burst of steps at once. */
#define BURST 128
#define PREFETCH(i, count, address) do { \
    if (i % BURST) break; \
    const void *burst[BURST]; \
    size_t start = i, length = Py_MIN(BURST, (count) - start); \
    for (size_t i = start; i < start + length; i++) burst[i - start] = address; \
    for (size_t step = 0; step < length; step++) FETCH(burst[step]); } while (0)

/* The same for a loop whose steps take as long as their misses. It keeps ahead, so that work and misses overlap. */
#define STRIDE 32
#define AHEAD 32
#define PREFETCH_AHEAD(i, count, address) do { \
    if (i % STRIDE) break; \
    size_t start = i ? i + AHEAD : 0, stop = Py_MIN(i + AHEAD + STRIDE, count); \
    for (size_t i = start; i < stop; i++) FETCH(address); } while (0)

enum { VALUES, IDS, KINDS };

/* Here a key is turned so that its slot is on top. */
static inline u64 turned(u64 key) { return key << (64 - SLOT_BITS) | key >> SLOT_BITS; }
static inline u32 slot_of(u64 key) { return key >> (64 - SLOT_BITS); }

/* The word of a value's key, counted from its producer's seed. A producer's words nearly always lie in one *region*. */
static inline u64 word_of(u64 key) { return scramble(key << SLOT_BITS | slot_of(key), UNMIX); }
#define REGION_BITS 50 /* As in ../guides.py. */

typedef struct { u64 key, detail, address; } Claim;
typedef struct { u64 key, detail, position; } Query;
typedef struct __attribute__((packed)) { u64 key, detail; u16 position; } Stored; /* As in format/segment.py. */
typedef struct { const Query *first, *end; int kind; } Queries;

/* Claims as a caller gives them: in two columns, packed, or squeezed. */
typedef struct {
    enum { COLUMNS, PACKED, SQUEEZED } form;
    int kind;
    size_t count, bytes;
    const u8 *data, *details; /* With columns, `data` has the keys. */
    ptrdiff_t key_step, detail_step;
    u64 seed;
} Given;

/* What a table or a run holds. */
typedef struct {
    u32 slots;     /* A bit for each. */
    u32 positions; /* Has every bit that the position of an id has. */
    u32 counts[KINDS][SLOTS];
} Contents;

/* An outcome is one of these. FAILED comes with `errno`. */
enum { DONE, FAILED, DAMAGED, MALFORMED };

static inline u64 mix(u64 a, u64 b) {
    __uint128_t product = (__uint128_t)a * b;
    return (u64)product ^ (u64)(product >> 64);
}

static inline u64 scaled(u64 fraction, u64 count) { return (__uint128_t)fraction * count >> 64; }
static inline u64 bit_length(u64 value) { return value ? 64 - __builtin_clzll(value) : 0; }
static inline u64 low_bits(u64 value, u64 bits) { return value & ((1ULL << bits) - 1); }
static inline int is_one_bit(u64 detail) { return (detail ^ (detail - 1)) > detail - 1; }
static inline u64 load(const void *at) { u64 word; memcpy(&word, at, 8); return word; }
static inline void store(void *at, u64 word) { memcpy(at, &word, 8); }

/* Memory that grows, and needs no interpreter lock. Once it has more than `most`, it calls `sift`, if there is one. */
typedef struct Buffer { u8 *bytes; size_t used, room, most; int (*sift)(struct Buffer *); } Buffer;

/* Returns the buffer's end, with room for `more` bytes after it, or NULL. */
static inline void *reserve(Buffer *buffer, size_t more) {
    if (buffer->sift && buffer->used > buffer->most && buffer->sift(buffer) != DONE) return NULL;
    if (buffer->used + more >= buffer->room) {
        size_t room = 2 * (buffer->used + more) + 4096;
        u8 *grown = realloc(buffer->bytes, room);
        if (!grown) return NULL;
        buffer->bytes = grown; buffer->room = room;
    }
    return buffer->bytes + buffer->used;
}

static inline void *extend(Buffer *buffer, size_t more) {
    void *start = reserve(buffer, more);
    if (start) buffer->used += more;
    return start;
}

static inline void end_at(Buffer *buffer, const void *end) { buffer->used = (const u8 *)end - buffer->bytes; }

static inline int agree(int kind, u64 detail, u64 other) {
    return kind == IDS ? !low_bits(detail ^ other, DETAIL_BITS) : (detail & other) != 0;
}

/* Puts a match at `out`, with its query's position in place of its key, and moves on if it is one. */
static inline Claim *keep_match(Claim *out, Claim claim, const Query *query, int kind, u64 floor) {
    *out = (Claim){query->position, kind == IDS ? query->detail : claim.detail, claim.address};
    return out + ((claim.key == query->key) & agree(kind, claim.detail, query->detail) & (claim.address >= floor));
}

typedef struct Table Table;
typedef struct Run Run;
typedef struct Guide Guide;

/* A table or a run, as a link of the chain of some slots. */
typedef struct {
    Table *table;
    Run *run;
    u64 first, last; /* Its segments. */
    u32 slots;
    u64 floor; /* Claims with a lower address are ignored, because the link before has them. */
    Guide *guide; /* If it has one, each of its ids has a mark there, in one of these lanes. */
    u64 lanes;
    int is_checked; /* During this call, its file has been found whole, and SIGBUS is being caught. */
} Source;

/* The claims of one probe. */
typedef struct {
    Queries queries;
    u32 slots;   /* All that they are in. */
    int skipped; /* The position of a source that need not be searched, or -1. */
    /* If there is a union, it has the coverage from word `low` to `high` of each source whose byte is set in `united`. */
    Run *union_run;
    u64 low, high;
    const char *united;
} Asked;

/* given.c. It replaces what `queries` had. A claim's position is its place among them, unless they are a segment's. */
int read_given(const Given *given, Buffer *queries, u32 *slots);

/* sort.c. It spoils `from`. */
int sort_claims(Claim *from, Claim *to, size_t count, Buffer *scratch);

/* table.c */
#define VALUE_PARTS 32
void *map_zeros(size_t bytes);
Table *table_new(u32 capacity_bits);
void table_free(Table *table);
void table_release(Table *table);
void free_spare_slabs(void);
int table_reserve(Table *table, size_t claims);
void table_clear(Table *table, u32 slots, int faults_in);
const Contents *table_contents(const Table *table);
u32 table_part_bits(const Table *table);
Py_ssize_t table_add(Table *table, u32 segment, const Queries *claims, int links, int *are_new);
void table_link(Table *table);
int table_gather_ids(const Source *source, u64 low, u64 high, Buffer *claims);
u32 table_value_stretches(const Table *table, int slot);
int table_gather_values(const Source *source, int slot, u32 stretch, Buffer *claims);
int table_probe(const Source *source, const Queries *queries, Buffer *found);

/* guide.c. `add` fills the lane of each source. `route` lists the queries that any lane may have, and gives their number. */
#define LANES 64
typedef struct { u64 lanes, query; } Route;
Guide *guide_new(u32 slots, u64 ids);
void guide_free(Guide *guide);
u32 guide_slots(const Guide *guide);
void guide_add_claims(Guide *guide, int lane, const Claim *claims, size_t count);
int guide_add(Guide *guide, const Source *sources, int count, int *culprit);
size_t guide_route(const Guide *guide, const Query *queries, size_t count, Route *routes);

/* run.c */
int run_open(int file, u64 first, u64 last, u32 slots, Run **run);
int run_load(Run *run);
void run_close(Run *run);
const Contents *contents_of(const Source *source);

/* write.c */
typedef struct {
    const Source *sources;
    int count, *culprit;
    u32 slots;
    int has_entries; /* If not, it writes a union: no ids, and only the coverage of the words from `low` to `high`. */
    u64 low, high;
    Py_buffer dropped; /* A byte for each segment, which is set if its claims are to be left out. */
    Guide *guide; /* If there is one, the ids fill the first of these lanes too. */
    u64 lanes;
} Inputs;
int run_write(const Inputs *inputs, u64 seed, int file, int paced);
