/* Probing the values of a run. A batch of queries goes through each step together, so that its waits overlap. */
#include "values.h"

#define PAGE_BITS 12
#define NEAR_FENCES 8 /* With fewer for each query, a search would touch most of their lines, one after another. */
#define NEAR_WORDS 4096 /* Only for queries as close as a scan's does it pay to wait for the blocks of their ends first. */

/* A query that met a bit of the coverage: its block's entries, and how many words lie before its own. */
typedef struct { const Query *query; u64 start, end, rank; } Hit;

typedef struct {
    const Query *queries;
    size_t count, hit_count;
    u64 words[BATCH], blocks[BATCH];
    Hit hits[BATCH];
} Batch;

void values_lay_out(Run *run) {
    ValueShape *shape = &run->values;
    shape->address_bytes = (bit_length(run->last - run->first) + POSITION_BITS + 7) / 8;
    shape->entries_at = run->ids.end;
    shape->coverage_at = shape->entries_at + run->header.entries_bytes;
    shape->fences_at = shape->coverage_at + run->header.coverage_bytes;
    shape->end = shape->fences_at + run->header.fence_ends[SLOTS - 1] * sizeof(Fence) + PADDING_BYTES;
}

/* Asks for bytes that are about to be read: from the disk if the probe has lately waited for it, and else from memory. */
static inline void ask_for(const Run *run, Probe *probe, u64 offset, u64 bytes) {
    u64 pages = (offset >> PAGE_BITS) + ((offset + bytes) >> PAGE_BITS);
    if (probe->is_cold && pages != probe->asked_pages) read_ahead(run, offset, bytes);
    probe->asked_pages = pages;
    __builtin_prefetch(run->mapping + offset);
    if (bytes > LINE_BYTES) __builtin_prefetch(run->mapping + offset + LINE_BYTES), __builtin_prefetch(run->mapping + offset + bytes);
}

/* A binary search of fences that have not been checked. `read_coverage` tests where it ends. */
FOR_EACH_PROCESSOR static void find_blocks(const Run *run, int slot, Batch *batch, Probe *probe) {
    const Fence *fences = (const Fence *)(run->mapping + run->values.fences_at);
    u64 least = UINT64_MAX, most = 0, low = first_fence(run, slot), high = low + block_count(run, slot) - 1;
    size_t count = batch->count;
    for (size_t i = 0; i < count; i++) {
        u64 word = batch->words[i] = word_of(batch->queries[i].key);
        least = Py_MIN(least, word); most = Py_MAX(most, word);
    }
    if (most - least < NEAR_WORDS * count) {
        high = low;
        for (u64 left = block_count(run, slot), half; (half = left / 2); left -= half) {
            low += fences[low + half].word <= least ? half : 0;
            high += fences[high + half].word <= most ? half : 0;
        }
    }
    int are_near = high - low < NEAR_FENCES * count;
    for (const u8 *at = (u8 *)(fences + low); are_near && at < (u8 *)(fences + high); at += LINE_BYTES) __builtin_prefetch(at);
    for (size_t i = 0; i < count; i++) batch->blocks[i] = low;
    for (u64 left = Py_MAX(low, high) + 1 - low, half; (half = left / 2); left -= half) {
        for (size_t i = 0; probe->is_cold && i < count; i++)
            ask_for(run, probe, run->values.fences_at + (batch->blocks[i] + half) * sizeof(Fence), sizeof(Fence));
        for (size_t i = 0; !are_near && i < count; i++) __builtin_prefetch(fences + batch->blocks[i] + half);
        for (size_t i = 0; i < count; i++) batch->blocks[i] += half & -(u64)(fences[batch->blocks[i] + half].word <= batch->words[i]);
    }
}

FOR_EACH_PROCESSOR static int read_coverage(const Run *run, int slot, Batch *batch, Probe *probe) {
    const Fence *fences = (const Fence *)(run->mapping + run->values.fences_at);
    u64 first = first_fence(run, slot), last = first + block_count(run, slot) - 1;
    u8 copy[MOST_COVERAGE_BYTES + PADDING_BYTES] = {0};
    Hit *hit = batch->hits;
    for (size_t i = 0, asked = 0, count = batch->count; i < count;) {
        for (; asked < Py_MIN(count, i + (probe->is_cold ? BATCH : AHEAD)); asked++)
            ask_for(run, probe, run->values.coverage_at + fences[batch->blocks[asked]].coverage, MOST_COVERAGE_BYTES);
        u64 block = batch->blocks[i];
        Fence pair[2];
        memcpy(pair, fences + block, sizeof pair);
        if (!is_within(run, pair)) return DAMAGED;
        memcpy(copy, run->mapping + run->values.coverage_at + pair->coverage, MOST_COVERAGE_BYTES + 1);
        if (pair->check != fence_check(run, block, pair, copy)) return DAMAGED;
        Coverage coverage = coverage_at(copy);
        const u8 *bits = coverage.bits;
        u64 next = 0; /* The rank to which they belong. A scan wants each in turn. */
        do {
            u64 wanted = batch->words[i], offset = wanted - pair->word;
            if ((wanted < pair->word && block != first) || (wanted >= pair[1].word && block != last)) return DAMAGED;
            if (next == coverage.count || offset_at(&coverage, next) != offset) {
                u64 rank = rank_of(&coverage, offset);
                if (offset_at(&coverage, rank) != offset) continue;
                bits = bits_at(&coverage, next = rank);
            }
            *hit = (Hit){batch->queries + i, pair->entries, pair[1].entries, next++};
            hit += (take_covered(&coverage, &bits) & batch->queries[i].detail) != 0;
        } while (++i < count && batch->blocks[i] == block);
    }
    batch->hit_count = hit - batch->hits;
    return DONE;
}

static int read_entries(const Source *source, const Batch *batch, Probe *probe) {
    const Run *run = source->run;
    const Hit *hit, *hits_end = batch->hits + batch->hit_count;
    for (hit = batch->hits; hit < hits_end; hit++) ask_for(run, probe, run->values.entries_at + hit->start, hit->end - hit->start);
    for (hit = batch->hits; hit < hits_end;) {
        u64 start = hit->start, bytes = hit->end - start, rank = 0;
        const u8 *entries = run->mapping + run->values.entries_at + start, *word_at = entries, *end = entries + bytes;
        while (hit < hits_end && hit->start == start && hit->rank >= rank) {
            const u8 *at = word_at;
            u64 size = take_number(&at), position = hit->query->position, wanted = hit->query->detail, floor = source->floor;
            if (at > end || size > (u64)(end - at)) return DAMAGED;
            if (rank < hit->rank) {
                word_at = at + size; rank++;
                continue;
            }
            Claim *out = reserve(probe->found, unpacked_bytes(size));
            if (!out) return FAILED;
            for (const u8 *stop = at + size; at < stop;) {
                Claim claim = *out = take_claim(run, position, &at);
                out += ((claim.detail & wanted) != 0) & (claim.address >= floor);
            }
            end_at(probe->found, out);
            hit++;
        }
        if (!are_entries_sound(run, start, entries, bytes)) return DAMAGED;
    }
    return DONE;
}

/* It needs all the fences of the slot, which are few. */
static int survey(const Run *run, int slot, Batch *batch, Probe *probe) {
    const Fence *fences = (const Fence *)(run->mapping + run->values.fences_at);
    u64 start = run->values.fences_at + first_fence(run, slot) * sizeof(Fence);
    int is_lacking = lacks(probe->blocks, start, (block_count(run, slot) + 1) * sizeof(Fence));
    if (is_lacking) return DONE;
    find_blocks(run, slot, batch, probe);
    for (size_t i = 0; i < batch->count; i++)
        is_lacking |= lacks(probe->blocks, run->values.coverage_at + fences[batch->blocks[i]].coverage, MOST_COVERAGE_BYTES + 1);
    if (is_lacking) return DONE;
    if (read_coverage(run, slot, batch, probe) != DONE) return DAMAGED;
    for (const Hit *hit = batch->hits; hit < batch->hits + batch->hit_count; hit++)
        lacks(probe->blocks, run->values.entries_at + hit->start, hit->end - hit->start);
    return DONE;
}

/* With `met`, it reads no entries, and appends the queries that would need them. */
static int search(const Source *source, const Queries *queries, Probe *probe, Query **met) {
    Batch batch;
    for (const Query *next = queries->first; next < queries->end;) {
        u32 slot = slot_of(next->key);
        for (batch.queries = next; next < queries->end && next < batch.queries + BATCH && slot_of(next->key) == slot;) next++;
        batch.count = next - batch.queries;
        if (!block_count(source->run, slot)) continue;
        if (probe->blocks) {
            if (survey(source->run, slot, &batch, probe) != DONE) return DAMAGED;
            continue;
        }
        u64 began = nanoseconds();
        find_blocks(source->run, slot, &batch, probe);
        int outcome = read_coverage(source->run, slot, &batch, probe);
        if (outcome != DONE || (!met && (outcome = read_entries(source, &batch, probe)) != DONE)) return outcome;
        for (size_t i = 0; met && i < batch.hit_count; i++) *(*met)++ = *batch.hits[i].query;
        probe->is_cold = was_slow(began, batch.count);
    }
    return DONE;
}

int values_probe(const Source *source, const Queries *queries, Probe *probe) { return search(source, queries, probe, NULL); }

Query *values_sieve(Run *run, const Queries *queries, Query *met) {
    return search(&(Source){.run = run}, queries, &(Probe){0}, &met) == DONE ? met : NULL;
}
