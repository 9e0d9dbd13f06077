/* The file of a run: a header, its ids (ids.c), its values (values.h), and then what ../run.py adds.
 *
 * A file may be damaged at any time. So its header is checked and copied when it is opened, and every other part has a
 * check, which depends on its place and on the file's random seed and is tested on every use.
 */
#pragma once
#include "index.h"
#ifdef __SSE2__
#include <emmintrin.h>
#endif

#define LINE_BYTES 64
#define CHUNK_CLAIMS 4096 /* A run is written about this many at a time, which stay in cache. */

typedef struct {
    u64 seed;
    u64 planned[KINDS]; /* The shape of the ids follows from these. It may hold fewer. */
    u64 spilled_lines, entries_bytes, coverage_bytes;
    Contents contents;
    u32 fence_ends[SLOTS];
    u64 check;
} Header;
_Static_assert(sizeof(Header) == 7 * LINE_BYTES, "lines must be aligned, and ../run.py has this size");

/* `lines` are those of one slot, and a chunk is the keys that share `chunk_bits` top bits. */
typedef struct { u64 chunk_bits, lines, step, key_bits, position_bits, entry_bytes, line_entries, reciprocal;
                 u64 tags_at, entries_at, spilled_at, end; } IdShape;
typedef struct { u64 address_bytes, entries_at, coverage_at, fences_at, end; } ValueShape;

struct Run {
    int file;
    const u8 *mapping;
    u64 first, last;
    Header header;
    u8 ranks[SLOTS]; /* How many of its slots lie before each. */
    IdShape ids;
    ValueShape values;
};

/* The check of a line, whose last four bytes hold it. */
static inline u32 line_check(u64 seed, u64 offset, const void *line) {
    const u8 *at = line;
    u64 salt = seed + offset * ODD, last = 0;
    memcpy(&last, at + 56, 4);
    return mix(load(at) ^ salt, load(at + 8) + salt) + mix(load(at + 16) ^ salt, load(at + 24) - salt)
           + mix(load(at + 32) ^ ~salt, load(at + 40) + salt) + mix(load(at + 48) ^ ~salt, last - salt);
}

static inline int is_sound(u64 seed, u64 offset, const void *line) {
    u32 check;
    memcpy(&check, (const u8 *)line + 60, 4);
    return check == line_check(seed, offset, line);
}

static inline void seal(u64 seed, u64 offset, void *line) {
    u32 check = line_check(seed, offset, line);
    memcpy((u8 *)line + 60, &check, 4);
}

/* A bit for each of a line's 32 halfwords whose bits in the mask are these. */
static inline u32 equal_halfwords(const void *line, u16 mask, u16 wanted) {
    u32 found = 0;
    for (int half = 0; half < 2; half++) {
        typedef u16 Halfwords __attribute__((vector_size(16)));
        Halfwords parts[2];
        memcpy(parts, (const u8 *)line + half * sizeof parts, sizeof parts);
        Halfwords low = (parts[0] & mask) == wanted, high = (parts[1] & mask) == wanted;
#ifdef __SSE2__
        found |= (u32)_mm_movemask_epi8(_mm_packs_epi16((__m128i)low, (__m128i)high)) << 16 * half;
#else
        typedef u64 Words __attribute__((vector_size(16)));
        const Halfwords bits = {1, 2, 4, 8, 16, 32, 64, 128};
        Words set = (Words)((low & bits) | (high & bits << 8));
        found |= (set[0] | set[1]) * 0x0001000100010001 >> 48 << 16 * half;
#endif
    }
    return found;
}

static inline u64 tags_offset(const Run *run, u64 key) {
    u64 lines = run->ids.lines;
    return sizeof(Header) + (run->ranks[slot_of(key)] * lines + scaled(key << SLOT_BITS, lines)) * LINE_BYTES;
}

static inline u64 run_bytes(const Run *run) { return run->values.end; }
static inline u64 slot_count(const Run *run) { return __builtin_popcount(run->header.contents.slots); }

/* ---- Probing ---- */

/* Of a file that is still being fetched: a byte for each block, which says whether it has come, or is now needed. */
typedef struct { u8 *states; u64 count, bits; } Blocks;
enum { ABSENT, PRESENT, NEEDED };

/* Whether any of these bytes have yet to come. Their blocks are then marked. */
static inline int lacks(const Blocks *blocks, u64 offset, u64 bytes) {
    int is_lacking = 0;
    for (u64 at = offset >> blocks->bits; at < blocks->count && at << blocks->bits < offset + bytes; at++)
        if (blocks->states[at] != PRESENT) blocks->states[at] = NEEDED, is_lacking = 1;
    return is_lacking;
}

/* A line of tags that a query must read, in the run of a source. */
typedef struct { const u8 *line; u32 query, source; } Visit;

/* What the probes of one call share. */
typedef struct {
    Source *sources;
    int source_count, culprit; /* On DAMAGED, the position of the source. */
    struct Guided *guided;
    Buffer *found, sorted, met, routes, visits, passes;
    int is_cold; /* The last batch of values read the disk. */
    u64 asked_pages; /* Stands for those that were last asked of the disk. */
    int catches; /* SIGBUS is being caught. */
    const Blocks *blocks; /* With these it finds no matches, and only marks the absent blocks that it would read next. */
} Probe;

#define BATCH 256

/* run.c */
void run_lay_out(Run *run);
u64 header_check(const Run *run);
void read_ahead(const Run *run, u64 offset, u64 bytes);
int is_whole(const Run *run);
u64 nanoseconds(void);
int has_read_disk(void);
static inline int is_cold(int was_cold, u64 began, size_t reads) { return (was_cold || nanoseconds() - began > 30000 + 500 * reads) && has_read_disk(); }

/* probe.c. It adds the matches to `found`. */
int chain_probe(Probe *probe, const Asked *asked);
void probe_free(Probe *probe);

/* ---- Writing ---- */

/* A region of the file. It is written in aligned pieces, which the kernel can cache in large pages. */
#define PIECE_BYTES (1 << 21)
typedef struct { u64 at; Buffer waiting; } Stream;
static inline u64 end_of(const Stream *stream) { return stream->at + stream->waiting.used; }

typedef struct {
    Run run;
    int paced;
    Stream streams[3];
    Buffer claims, scratch[3];
} Writer;

/* write.c */
int read_into(Buffer *buffer, const Run *run, u64 offset, u64 bytes);
int flush(Writer *writer, u64 alignment);
int move_down(Writer *writer, Stream *stream, u64 from, u64 to);
void keep_wanted(const Writer *writer, const Inputs *inputs, const Source *source, Buffer *claims, size_t start);

/* ids.c. `probe` makes the visits that the probe lists, and empties the list. `gather` appends the claims with keys from
 * `low` to `high`, which are in one slot, and `append` writes the gathered claims as all those with such keys. */
void ids_lay_out(Run *run);
int ids_probe(Probe *probe, const Query *queries);
int ids_survey(const Run *run, const Queries *queries, const Blocks *blocks);
int ids_gather(Writer *writer, const Run *run, u64 low, u64 high);
int ids_append(Writer *writer, u64 low, u64 high);

/* values.c and values_write.c. `sieve` copies the queries that meet the coverage, and returns their end, or NULL on damage. */
void values_lay_out(Run *run);
int values_probe(const Source *source, const Queries *queries, Probe *probe);
Query *values_sieve(Run *run, const Queries *queries, Query *met);
int values_write(Writer *writer, const Inputs *inputs);
