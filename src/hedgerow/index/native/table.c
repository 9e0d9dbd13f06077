/* A table: the newest claims, hashed in memory. One thread may add while others probe.
 *
 * Claims never move. They lie in blocks, each of which serves one part of the key space, so that a run can be
 * written from the table a part at a time, within the processor's cache.
 */
#include "index.h"

#define HEAD_BITS 19
#define LINK_BITS 24 /* A head is a link to its newest cell, below a small Bloom filter of all its cells. */
#define LINK_MASK ((1 << LINK_BITS) - 1)
#define BLOCK_CELLS 128
#define BLOCKS (1 + TABLE_CLAIMS / BLOCK_CELLS + (1 << PART_BITS)) /* The first is unused: link 0 ends a chain. */
#define LOOKAHEAD 24
#define BATCH 512

typedef struct { u64 key, detail; u32 address, older; } Cell; /* The address counts from the first segment. */

typedef struct {
    u64 count, blocks;
    u32 next[1 << PART_BITS]; /* Each part's next free cell. At the edge of a block, it needs a new one. */
    u64 heads[1 << HEAD_BITS];
    u8 parts[BLOCKS];
    Cell cells[BLOCKS * BLOCK_CELLS];
} Table;

const size_t TABLE_BYTES = sizeof(Table);

static inline u64 head_of(u64 key) { return key >> (64 - HEAD_BITS); }

static inline u64 filter_of(u64 key) {
    u64 mixed = key * ODD, bits = 0;
    for (int shift = 34; shift < 64; shift += 10) bits |= 1ULL << ((mixed >> shift & 1023) * (64 - LINK_BITS) >> 10);
    return bits << LINK_BITS;
}

static inline Claim claim_of(const Source *source, const Cell *cell) {
    return (Claim){cell->key, cell->detail, cell->address + (source->first << POSITION_BITS)};
}

void table_clear(void *table) {
    if (table_count(table)) memset(table, 0, offsetof(Table, parts));
}

u64 table_count(const void *table) { return ((const Table *)table)->count; }

void table_add(void *memory, u32 segment, const u8 *stored, size_t count) {
    typedef struct __attribute__((packed)) { u64 key, detail; uint16_t position; } Stored;
    const Stored *claims = (const Stored *)stored;
    Table *table = memory;
    for (size_t i = 0; i < count; i++) {
        __builtin_prefetch(table->heads + head_of(claims[Py_MIN(i + LOOKAHEAD, count - 1)].key), 1);
        u64 key = claims[i].key, part = key >> (64 - PART_BITS), *head = table->heads + head_of(key);
        u32 at = table->next[part];
        if (at % BLOCK_CELLS == 0) {
            table->parts[++table->blocks] = part;
            at = table->blocks * BLOCK_CELLS;
        }
        table->next[part] = at + 1;
        __builtin_prefetch(table->cells + at + 4, 1);
        table->cells[at] = (Cell){key, claims[i].detail, segment << POSITION_BITS | claims[i].position, *head & LINK_MASK};
        __atomic_store_n(head, (*head & ~LINK_MASK) | filter_of(key) | at, __ATOMIC_RELEASE);
    }
    table->count += count;
}

/* Appends the claims of one part. Nothing may be added meanwhile. */
int table_gather(const Source *source, u64 part, Buffer *claims) {
    const Table *table = source->view.buf;
    const u8 *end = table->parts + table->blocks + 1;
    for (const u8 *block = memchr(table->parts + 1, part, table->blocks), *next; block; block = next) {
        next = memchr(block + 1, part, end - block - 1);
        const Cell *coming = table->cells + ((next ? next : block) - table->parts) * BLOCK_CELLS;
        u32 first = (block - table->parts) * BLOCK_CELLS, count = Py_MIN(BLOCK_CELLS, table->next[part] - first);
        Claim *out = reserve(claims, count * sizeof(Claim));
        if (!out) return FAILED;
        for (u32 i = 0; i < count; i++) {
            __builtin_prefetch(coming + i);
            out[i] = claim_of(source, table->cells + first + i);
        }
        claims->used += count * sizeof(Claim);
    }
    return DONE;
}

/* A batch's chains are walked in step, so that their cache misses overlap. */
int table_probe(const Source *source, const Queries *queries, Buffer *found) {
    const Table *table = source->view.buf;
    struct { const Query *query; u32 link; } walks[BATCH];
    for (const Query *query = queries->first; query < queries->end;) {
        size_t count = 0;
        for (; query < queries->end && count < BATCH; query++) {
            __builtin_prefetch(table->heads + head_of(key_ahead(queries, query, LOOKAHEAD)));
            u64 head = __atomic_load_n(table->heads + head_of(query->key), __ATOMIC_ACQUIRE);
            if (filter_of(query->key) & ~head) continue;
            walks[count].query = query;
            __builtin_prefetch(table->cells + (walks[count++].link = head & LINK_MASK));
        }
        for (size_t left; count; count = left) {
            Claim *out = reserve(found, count * sizeof(Claim));
            if (!out) return FAILED;
            for (size_t i = left = 0; i < count; i++) {
                const Cell *cell = table->cells + walks[i].link;
                out = keep_match(out, claim_of(source, cell), walks[i].query, queries->exact, source->floor);
                walks[left].query = walks[i].query;
                __builtin_prefetch(table->cells + (walks[left].link = cell->older));
                left += cell->older != 0;
            }
            found->used = (u8 *)out - found->bytes;
        }
    }
    return DONE;
}
