/* Probing the values of a run. A batch of queries goes through each step together, so that its waits overlap. */
#include "values.h"

#define PAGE_BITS 12
#define GROUP 32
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

/* Each step is taken for a few queries in turn. None then waits for its own last step, or for a guess at a branch. */
FOR_EACH_PROCESSOR static int read_coverage(const Run *run, int slot, Batch *batch, Probe *probe) {
    const Fence *fences = (const Fence *)(run->mapping + run->values.fences_at);
    u64 first = first_fence(run, slot), last = first + block_count(run, slot) - 1;
    struct { Fence pair[2]; Coverage coverage; u8 bytes[MOST_COVERAGE_BYTES + 1]; } copies[GROUP + 1], *copy = NULL; /* The last is padding. */
    struct { __typeof__(copy) block; u64 offset, rank; } sought[GROUP];
    u8 present[GROUP];
    Hit *hit = batch->hits;
    for (size_t start = 0, asked = 0; start < batch->count; start += GROUP) {
        size_t count = Py_MIN(GROUP, batch->count - start), present_count = 0;
        for (; asked < Py_MIN(batch->count, start + (probe->is_cold ? BATCH : 2 * GROUP)); asked++)
            ask_for(run, probe, run->values.coverage_at + fences[batch->blocks[asked]].coverage, MOST_COVERAGE_BYTES);
        u64 most_words = 0;
        for (size_t i = 0, used = 0; i < count; i++) {
            u64 block = batch->blocks[start + i], wanted = batch->words[start + i];
            if (!i || block != batch->blocks[start + i - 1]) {
                copy = copies + used++;
                memcpy(copy->pair, fences + block, sizeof copy->pair);
                if (!is_within(run, copy->pair)) return DAMAGED;
                memcpy(copy->bytes, run->mapping + run->values.coverage_at + copy->pair->coverage, sizeof copy->bytes);
                if (copy->pair->check != fence_check(run, block, copy->pair, copy->bytes)) return DAMAGED;
                copy->coverage = coverage_at(copy->bytes);
                most_words = Py_MAX(most_words, copy->coverage.count);
            }
            if ((wanted < copy->pair->word && block != first) || (wanted >= copy->pair[1].word && block != last)) return DAMAGED;
            sought[i].block = copy; sought[i].offset = wanted - copy->pair->word; sought[i].rank = 0;
        }
        /* The rank of the last word with at most that offset. */
        for (u64 step = 1ULL << bit_length(most_words - 1) >> 1; step; step /= 2)
            for (size_t i = 0; i < count; i++) {
                const Coverage *coverage = &sought[i].block->coverage;
                u64 rank = Py_MIN(sought[i].rank + step, coverage->count - 1);
                sought[i].rank += (rank - sought[i].rank) & -(u64)(offset_at(coverage, rank) <= sought[i].offset);
            }
        for (size_t i = 0; i < count; i++) {
            present[present_count] = i;
            present_count += offset_at(&sought[i].block->coverage, sought[i].rank) == sought[i].offset;
        }
        for (const u8 *at = present; at < present + present_count; at++) {
            const u8 *bits = bits_at(&(copy = sought[*at].block)->coverage, sought[*at].rank);
            *hit = (Hit){batch->queries + start + *at, copy->pair->entries, copy->pair[1].entries, sought[*at].rank};
            hit += (take_covered(&copy->coverage, &bits) & hit->query->detail) != 0;
        }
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
        probe->is_cold = is_cold(probe->is_cold, began, batch.count);
    }
    return DONE;
}

int values_probe(const Source *source, const Queries *queries, Probe *probe) { return search(source, queries, probe, NULL); }

Query *values_sieve(Run *run, const Queries *queries, Query *met) {
    return search(&(Source){.run = run}, queries, &(Probe){0}, &met) == DONE ? met : NULL;
}
