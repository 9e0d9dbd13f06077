/* A guide: a filter of the ids of many runs, in memory, in which one cache line says which of them may have an id.
 *
 * The key's top bits choose the line. An id leaves a *mark* there: its key's lowest ten bits, and the *lane* of its run.
 * Threads may add marks while others probe other lanes. No mark is ever removed.
 */
#include "run.h"
#include <pthread.h>
#include <sys/mman.h>

#define LINE_MARKS 31
#define MEAN_MARKS 22 /* When it is full. Then one query in 50 meets another's mark, and one line in 40 overflows. */
#define PRINTS ((1 << 16) / LANES)
#define OVERFLOWN LANES

/* Once it lacks room, `count` is OVERFLOWN plus the lowest lane that has lost a mark. No count can be taken for a mark. */
typedef struct { u16 marks[LINE_MARKS], count; } Line;

struct Guide {
    Line *lines;
    u64 slot_lines, bytes;
    u32 slots;
    u8 ranks[SLOTS]; /* A key outside its slots gets some line of them. */
    pthread_mutex_t filling;
};

Guide *guide_new(u32 slots, u64 ids) {
    Guide guide = {.slots = slots};
    if (!slots) return errno = EINVAL, NULL;
    guide.slot_lines = ids / __builtin_popcount(slots) / MEAN_MARKS + 1;
    guide.bytes = guide.slot_lines * __builtin_popcount(slots) * sizeof(Line);
    for (int slot = 0; slot < SLOTS; slot++) guide.ranks[slot] = slots >> slot & 1 ? __builtin_popcount(low_bits(slots, slot)) : 0;
    Guide *made = malloc(sizeof guide);
    if (!made || !(guide.lines = map_zeros(guide.bytes))) return free(made), NULL;
    *made = guide;
    pthread_mutex_init(&made->filling, NULL);
    return made;
}

void guide_free(Guide *guide) {
    munmap(guide->lines, guide->bytes);
    free(guide);
}

u32 guide_slots(const Guide *guide) { return guide->slots; }

static inline Line *line_for(const Guide *guide, u64 key) {
    return guide->lines + guide->ranks[slot_of(key)] * guide->slot_lines + scaled(key << SLOT_BITS, guide->slot_lines);
}

static inline u16 mark_of(u64 key) { return Py_MAX(key % PRINTS, 2) * LANES; }

FOR_EACH_PROCESSOR void guide_add_claims(Guide *guide, int lane, const Claim *claims, size_t count) {
    pthread_mutex_lock(&guide->filling);
    for (size_t i = 0; i < count; i++) {
        PREFETCH_AHEAD(i, count, line_for(guide, claims[i].key));
        Line *line = line_for(guide, claims[i].key);
        if (line->count < LINE_MARKS) line->marks[line->count++] = mark_of(claims[i].key) + lane;
        else if (line->count == LINE_MARKS || line->count > OVERFLOWN + lane) line->count = OVERFLOWN + lane;
    }
    pthread_mutex_unlock(&guide->filling);
}

/* It takes a little of every run in turn, so that each line of the guide is fetched from memory once. */
int guide_add(Guide *guide, const Source *sources, int count, int *culprit) {
    Writer reader = {0};
    int outcome = DONE;
    u64 bits = SLOT_BITS;
    for (int i = 0; i < count; i++) bits = Py_MAX(bits, sources[i].run->ids.chunk_bits - 2);
    for (u64 chunk = 0; outcome == DONE && chunk < 1ULL << bits; chunk++) {
        u64 low = chunk << (64 - bits);
        for (int i = 0; outcome == DONE && i < count; i++) {
            if (!(sources[i].slots >> slot_of(low) & 1)) continue;
            reader.claims.used = 0;
            outcome = ids_gather(&reader, sources[*culprit = i].run, low, low + (UINT64_MAX >> bits));
            if (outcome == DONE) guide_add_claims(guide, __builtin_ctzll(sources[i].lanes), (Claim *)reader.claims.bytes, reader.claims.used / sizeof(Claim));
        }
    }
    free(reader.claims.bytes); free(reader.scratch[0].bytes); free(reader.scratch[1].bytes);
    return outcome;
}

FOR_EACH_PROCESSOR size_t guide_route(const Guide *guide, const Query *queries, size_t count, Route *routes) {
    Route *route = routes;
    for (size_t i = 0; i < count; i++) {
        PREFETCH_AHEAD(i, count, line_for(guide, queries[i].key));
        Line line = *line_for(guide, queries[i].key);
        u32 met = equal_halfwords(&line, (u16)-LANES, mark_of(queries[i].key));
        u64 lanes = (u64)(met != 0) << line.marks[__builtin_ctz(met | 1 << (LINE_MARKS - 1))] % LANES;
        while ((met &= met - 1)) lanes |= 1ULL << line.marks[__builtin_ctz(met)] % LANES;
        if (line.count >= OVERFLOWN) lanes |= UINT64_MAX << line.count % LANES;
        *route = (Route){lanes, i};
        route += lanes != 0;
    }
    return route - routes;
}
