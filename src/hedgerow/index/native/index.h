/* What the parts of the index's native module share. Only module.c touches Python objects. */
#pragma once
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

typedef uint8_t u8;
typedef uint32_t u32;
typedef uint64_t u64;

#define POSITION_BITS 16 /* As in format/claims.py. */
#define PART_BITS 8      /* Tables and runs are both divided by at least this many top bits of the key. */
#define ODD 0x9e3779b97f4a7c15

typedef struct { u64 key, detail, address; } Claim;
typedef struct { u64 key, detail, position; } Query;
typedef struct { const Query *first, *end; int exact; } Queries;

/* Where things lie in a run's file: see run.h. */
typedef struct { u64 seed, bits, chunk_bits, lines, tail_bytes, buckets_at, claims_at; } Shape;

/* A table or a run, with the claims of the segments from `first` to `last`. */
typedef struct {
    Py_buffer view;
    int file; /* A run's descriptor, or -1 for a table. */
    u64 first, last;
    u64 floor; /* Claims with a lower address are ignored, because the source before has them. */
    u64 count, claims_bytes;
    Shape shape;
} Source;

/* An outcome is one of these, or the position of a damaged source. FAILED comes with `errno`. */
enum { DONE = -1, FAILED = -2 };

/* Memory that grows, and needs no interpreter lock. */
typedef struct { u8 *bytes; size_t used, room; } Buffer;

/* Returns the buffer's end, with room for `more` bytes after it, or NULL. */
static inline void *reserve(Buffer *buffer, size_t more) {
    if (buffer->used + more >= buffer->room) {
        size_t room = 2 * (buffer->used + more) + 4096;
        u8 *grown = realloc(buffer->bytes, room);
        if (!grown) return NULL;
        buffer->bytes = grown; buffer->room = room;
    }
    return buffer->bytes + buffer->used;
}

/* Puts a claim at `out`, with its query's position in place of its key, and moves on if it is a match. */
static inline Claim *keep_match(Claim *out, Claim claim, const Query *query, int exact, u64 floor) {
    *out = (Claim){query->position, claim.detail, claim.address};
    int agrees = exact ? claim.detail == query->detail : (claim.detail & query->detail) != 0;
    return out + ((claim.key == query->key) & agrees & (claim.address >= floor));
}

/* The key of a later query, whose memory can be asked for now. */
static inline u64 key_ahead(const Queries *queries, const Query *query, ptrdiff_t steps) {
    return query[Py_MIN(steps, queries->end - query - 1)].key;
}

/* table.c */
#define TABLE_CLAIMS ((1 << 20) + (1 << POSITION_BITS))
#define STORED_CLAIM_BYTES 18 /* As in format/segment.py. */
extern const size_t TABLE_BYTES;
void table_clear(void *table);
u64 table_count(const void *table);
void table_add(void *table, u32 segment, const u8 *stored, size_t count);
int table_gather(const Source *table, u64 part, Buffer *claims);
int table_probe(const Source *table, const Queries *queries, Buffer *found);

/* probe.c */
int run_open(Source *run);
int chain_probe(const Source *sources, int count, const u64 *keys, const u64 *details, size_t asked, int exact,
                Buffer *found);

/* write.c. `dropped` has a byte for each segment, which is set if its claims are to be left out. */
int run_write(const Source *sources, int count, const Py_buffer *dropped, int file, int paced);
