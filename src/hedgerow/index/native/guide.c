/* A guide: the Bloom filters of the ids of up to 16 runs, in memory, laid so that one cache line answers for all of them.
 *
 * Each run has a *lane*, which is one bit of every cell. A claim sets its lane in four cells of its key's line. One thread
 * may fill a lane while others probe the rest. No lane is ever cleared.
 */
#include "run.h"
#include <sys/mman.h>

#define LINE_CELLS 32
#define CLAIM_BITS 12 /* So about one query in 60 is sent to a run for nothing. */

typedef u16 Line[LINE_CELLS];

struct Guide {
    Line *lines;
    u64 slot_lines, bytes;
    u32 slots;
    u8 ranks[SLOTS];
};

Guide *guide_new(u32 slots, u64 ids) {
    Guide guide = {.slots = slots};
    if (!slots) return errno = EINVAL, NULL;
    guide.slot_lines = ids / __builtin_popcount(slots) * CLAIM_BITS / LINE_CELLS + 1;
    guide.bytes = guide.slot_lines * __builtin_popcount(slots) * sizeof(Line);
    for (int slot = 0; slot < SLOTS; slot++) guide.ranks[slot] = __builtin_popcount(low_bits(slots, slot));
    Guide *made = malloc(sizeof guide);
    if (!made || !(guide.lines = map_zeros(guide.bytes))) return free(made), NULL;
    *made = guide;
    return made;
}

void guide_free(Guide *guide) {
    munmap(guide->lines, guide->bytes);
    free(guide);
}

u32 guide_slots(const Guide *guide) { return guide->slots; }

/* A key outside its slots gets some line of them. */
static inline u16 *cells_of(const Guide *guide, u64 key) {
    u64 rank = guide->slots >> slot_of(key) & 1 ? guide->ranks[slot_of(key)] : 0;
    return guide->lines[rank * guide->slot_lines + scaled(key << SLOT_BITS, guide->slot_lines)];
}

static inline u64 hash_of(u64 key) { return mix(key ^ 0xd6e8feb86659fd93, ODD); }

static inline u32 lanes_with(const u16 *cells, u64 key) {
    u32 lanes = -1;
    for (u64 hash = hash_of(key), i = 0; i < 4; i++, hash /= LINE_CELLS)
        lanes &= __atomic_load_n(cells + hash % LINE_CELLS, __ATOMIC_RELAXED);
    return lanes;
}

static void add_claims(Guide *guide, int lane, const Claim *claims, size_t count) {
    for (size_t i = 0; i < count; i++) {
        PREFETCH_AHEAD(i, count, cells_of(guide, claims[i].key));
        u16 *cells = cells_of(guide, claims[i].key);
        for (u64 hash = hash_of(claims[i].key), n = 0; n < 4; n++, hash /= LINE_CELLS)
            __atomic_store_n(cells + hash % LINE_CELLS, cells[hash % LINE_CELLS] | 1 << lane, __ATOMIC_RELAXED);
    }
}

int guide_add(Guide *guide, int lane, const Run *run) {
    Writer reader = {0};
    int outcome = DONE;
    u64 bits = run->ids.chunk_bits;
    for (u64 chunk = 0; outcome == DONE && chunk < 1ULL << bits; chunk++) {
        u64 low = chunk << (64 - bits);
        if (!((guide->slots & run->header.contents.slots) >> slot_of(low) & 1)) continue;
        reader.claims.used = 0;
        outcome = ids_gather(&reader, run, low, low + (UINT64_MAX >> bits));
        if (outcome == DONE) add_claims(guide, lane, (Claim *)reader.claims.bytes, reader.claims.used / sizeof(Claim));
    }
    free(reader.claims.bytes); free(reader.scratch[0].bytes); free(reader.scratch[1].bytes);
    return outcome;
}

void guide_route(const Guide *guide, const Queries *queries, u32 *places, size_t counts[LANES]) {
    size_t count = queries->end - queries->first;
    memset(counts, 0, LANES * sizeof *counts);
    for (size_t i = 0; i < count; i++) {
        PREFETCH(i, count, cells_of(guide, queries->first[i].key));
        u64 key = queries->first[i].key;
        for (u32 lanes = lanes_with(cells_of(guide, key), key); lanes; lanes &= lanes - 1) {
            int lane = __builtin_ctz(lanes);
            places[lane * count + counts[lane]++] = i;
        }
    }
}
