/* Writing the values of a run, by merging those of tables and runs. Here a claim's key is its word. */
#include "values.h"

#define READ_BLOCKS 64
#define LEAST_CLAIMS 512 /* That a reader has ready for a round, unless it ends. */
#define ROUND_CLAIMS 16384

enum { ENTRIES, COVERAGE, FENCES };

/* One source's claims in one slot, in order. */
typedef struct {
    u64 block, end; /* Those that it has yet to read, or a table's stretches. */
    Buffer claims;
    size_t taken;
    int slot;
} Reader;

static inline size_t count_of(const Buffer *claims) { return claims->used / sizeof(Claim); }

static int read_fences(Buffer *buffer, const Run *run, u64 first, u64 count) {
    return read_into(buffer, run, run->values.fences_at + first * sizeof(Fence), count * sizeof(Fence));
}

static int start_reader(Writer *writer, const Inputs *inputs, const Source *source, int slot, Reader *reader) {
    reader->block = reader->end = reader->taken = reader->claims.used = 0;
    if (!(source->slots >> slot & 1)) return DONE;
    reader->slot = slot;
    if (source->table) return reader->end = table_value_stretches(source->table, slot), DONE;
    reader->block = first_fence(source->run, slot);
    reader->end = reader->block + block_count(source->run, slot);
    /* If damage leads this too far, the check of the block at which it ends fails. */
    for (u64 left = inputs->low ? reader->end - reader->block : 0, half; (half = left / 2); left -= half) {
        int outcome = read_fences(writer->scratch, source->run, reader->block + half, 1);
        if (outcome != DONE) return outcome;
        if (((Fence *)writer->scratch->bytes)->word <= inputs->low) reader->block += half;
    }
    return DONE;
}

/* Without `entries`, it gives one claim for each word, with no address. */
static int unpack_block(const Run *run, const Inputs *inputs, const Fence pair[2], const u8 *at, const u8 *entries, Buffer *claims) {
    Coverage coverage = coverage_at(at);
    Claim *out = reserve(claims, entries ? unpacked_bytes(pair[1].entries - pair->entries) : coverage.count * sizeof(Claim));
    if (!out) return FAILED;
    at = coverage.bits;
    for (u64 rank = 0; rank < coverage.count; rank++) {
        u64 word = pair->word + offset_at(&coverage, rank);
        if (entries) {
            u64 size = take_number(&entries);
            for (const u8 *stop = entries + size; entries < stop;) *out++ = take_claim(run, word, &entries);
        } else {
            *out = (Claim){word, take_covered(&coverage, &at)};
            out += inputs->low <= word && word <= inputs->high;
        }
    }
    return end_at(claims, out), DONE;
}

static int read_blocks(Writer *writer, const Inputs *inputs, const Source *source, Reader *reader) {
    const Run *run = source->run;
    Buffer *read = writer->scratch;
    size_t count = Py_MIN(READ_BLOCKS, reader->end - reader->block), before = reader->claims.used;
    int outcome = read_fences(read + FENCES, run, reader->block, count + 1);
    if (outcome != DONE) return outcome;
    const Fence *fences = (Fence *)read[FENCES].bytes, *last = fences + count;
    for (const Fence *pair = fences; pair < last; pair++)
        if (!is_within(run, pair)) return DAMAGED;
    outcome = read_into(read + COVERAGE, run, run->values.coverage_at + fences->coverage, last->coverage - fences->coverage + PADDING_BYTES);
    if (outcome == DONE && inputs->has_entries)
        outcome = read_into(read + ENTRIES, run, run->values.entries_at + fences->entries, last->entries - fences->entries + PADDING_BYTES);
    for (const Fence *pair = fences; outcome == DONE && pair < last && reader->block < reader->end; pair++) {
        const u8 *coverage = read[COVERAGE].bytes + (pair->coverage - fences->coverage);
        const u8 *entries = inputs->has_entries ? read[ENTRIES].bytes + (pair->entries - fences->entries) : NULL;
        if (pair->check != fence_check(run, reader->block++, pair, coverage)
            || (entries && !are_entries_sound(run, pair->entries, entries, pair[1].entries - pair->entries))) return DAMAGED;
        outcome = unpack_block(run, inputs, pair, coverage, entries, &reader->claims);
        if (pair[1].word > inputs->high) reader->end = reader->block;
    }
    if (inputs->has_entries) keep_wanted(writer, inputs, source, &reader->claims, before);
    return outcome;
}

/* Appends the claims in the first scratch buffer, in order. */
static int append_sorted(Writer *writer, Buffer *claims) {
    Claim *to = extend(claims, writer->scratch->used);
    return to ? sort_claims((Claim *)writer->scratch->bytes, to, count_of(writer->scratch), writer->scratch + 1) : FAILED;
}

static int read_stretch(Writer *writer, const Inputs *inputs, const Source *source, Reader *reader) {
    writer->scratch->used = 0;
    if (table_gather_values(source, reader->slot, reader->block++, writer->scratch) != DONE) return FAILED;
    if (!writer->scratch->used) return DONE;
    keep_wanted(writer, inputs, source, writer->scratch, 0);
    return append_sorted(writer, &reader->claims);
}

static int top_up(Writer *writer, const Inputs *inputs, const Source *source, Reader *reader) {
    int outcome = DONE;
    while (outcome == DONE && reader->block < reader->end && count_of(&reader->claims) - reader->taken < LEAST_CLAIMS) {
        size_t taken = reader->taken * sizeof(Claim);
        if (taken) memmove(reader->claims.bytes, reader->claims.bytes + taken, reader->claims.used -= taken);
        reader->taken = 0;
        outcome = (source->table ? read_stretch : read_blocks)(writer, inputs, source, reader);
    }
    return outcome;
}

/* Gathers all the claims of some next words, in order. It gets none only at the slot's end. */
static int gather_round(Writer *writer, const Inputs *inputs, Reader *readers, const Claim **first, const Claim **end) {
    u64 bound = UINT64_MAX;
    for (int i = 0; i < inputs->count; i++) {
        Reader *it = readers + i;
        int outcome = top_up(writer, inputs, inputs->sources + (*inputs->culprit = i), it);
        if (outcome != DONE) return outcome;
        size_t stop = Py_MIN(count_of(&it->claims), it->taken + ROUND_CLAIMS / inputs->count + 1);
        if (it->block < it->end || stop < count_of(&it->claims)) bound = Py_MIN(bound, ((Claim *)it->claims.bytes)[stop - 1].key);
    }
    writer->claims.used = writer->scratch->used = 0;
    *first = *end = NULL;
    for (Reader *it = readers; it < readers + inputs->count; it++) {
        const Claim *claims = (Claim *)it->claims.bytes;
        size_t start = it->taken, stop = start;
        for (size_t left = count_of(&it->claims) - start, half; left; left = half)
            if (claims[stop + (half = left / 2)].key <= bound) stop += left - half;
        if ((it->taken = stop) == start) continue;
        if (inputs->count == 1) return *first = claims + start, *end = claims + stop, DONE;
        Claim *out = extend(writer->scratch, (stop - start) * sizeof(Claim));
        if (!out) return FAILED;
        memcpy(out, claims + start, (stop - start) * sizeof(Claim));
    }
    if (!writer->scratch->used) return DONE;
    if (append_sorted(writer, &writer->claims) != DONE) return FAILED;
    *first = (Claim *)writer->claims.bytes; *end = *first + count_of(&writer->claims);
    return DONE;
}

/* The block that is being filled. */
typedef struct {
    Fence fence;
    size_t count, mask_count, bits_bytes;
    u64 offsets[MOST_COVERAGE_BYTES], masks[MOST_COVERAGE_BYTES / 8 + 1];
    u8 bits[MOST_COVERAGE_BYTES + PADDING_BYTES];
    Buffer entries;
} Block;

/* Returns its size. */
static size_t put_coverage(const Block *block, u8 *start) {
    u64 width = width_for(block->offsets[block->count - 1]);
    start[0] = block->count; start[1] = width; start[2] = block->mask_count;
    u8 *to = start + HEAD_BYTES;
    for (size_t i = 0; i < block->mask_count; i++, to += 8) store(to, block->masks[i]);
    for (u64 i = 0, bit = 0, begun = 0; i < block->count; i++, bit += width) {
        store(to + bit / 8, begun |= block->offsets[i] << bit % 8);
        begun = width < 64 ? begun >> (bit % 8 + width) / 8 * 8 : 0;
    }
    memcpy(to += offsets_bytes(block->count, width), block->bits, MOST_COVERAGE_BYTES + 1);
    return to + block->bits_bytes - start;
}

static int append(Stream *stream, const void *bytes, size_t count) {
    void *to = extend(&stream->waiting, count);
    return to ? memcpy(to, bytes, count), DONE : FAILED;
}

/* Ends the block, if it has anything, and starts one at this word. */
static int turn_block(Writer *writer, int slot, Block *block, u64 word) {
    Header *header = &writer->run.header;
    Buffer *entries = &block->entries;
    if (entries->used) {
        u32 check = entries_check(&writer->run, header->entries_bytes, entries->bytes, entries->used);
        if (append(writer->streams + ENTRIES, entries->bytes, entries->used) || append(writer->streams + ENTRIES, &check, CHECK_BYTES)) return FAILED;
        header->entries_bytes += entries->used + CHECK_BYTES;
    }
    u8 coverage[MOST_COVERAGE_BYTES + PADDING_BYTES];
    size_t bytes = block->count ? put_coverage(block, coverage) : 0;
    Fence pair[2] = {block->fence, {word, header->coverage_bytes += bytes, header->entries_bytes}};
    if (bytes) {
        pair->check = fence_check(&writer->run, header->fence_ends[slot]++, pair, coverage);
        if (append(writer->streams + COVERAGE, coverage, bytes) || append(writer->streams + FENCES, pair, sizeof(Fence))) return FAILED;
    }
    block->fence = pair[1];
    block->count = block->mask_count = block->bits_bytes = entries->used = 0;
    return DONE;
}

static inline int put_entries(const Run *run, const Claim *claim, const Claim *end, Buffer *entries) {
    u8 *start = reserve(entries, (end - claim) * (MOST_BITS_BYTES + 8) + PADDING_BYTES), size[MOST_NUMBER_BYTES + 1];
    if (!start) return FAILED;
    u8 *to = start + 1;
    for (u64 base = run->first << POSITION_BITS, address_bytes = run->values.address_bytes; claim < end; claim++, to += address_bytes)
        store(to = put_bits(to, claim->detail), claim->address - base);
    size_t bytes = to - start - 1, size_bytes = put_number(size, bytes) - size;
    if (size_bytes == 1) *start = bytes;
    else memmove(start + size_bytes, start + 1, bytes), memcpy(start, size, size_bytes);
    entries->used += size_bytes + bytes;
    return DONE;
}

FOR_EACH_PROCESSOR static int append_round(Writer *writer, const Inputs *inputs, int slot, Block *block, const Claim *claim, const Claim *end) {
    const Claim *next;
    for (writer->run.header.contents.counts[VALUES][slot] += end - claim; claim < end; claim = next) {
        u64 word = claim->key, bits = 0;
        for (next = claim; next < end && next->key == word; next++) bits |= next->detail;
        u8 form[MOST_BITS_BYTES];
        size_t size = put_bits(form, bits) - form, is_mask = size == MOST_BITS_BYTES;
        size_t grown = HEAD_BYTES + 8 * block->mask_count + offsets_bytes(block->count + 1, width_for(word - block->fence.word)) + block->bits_bytes + size;
        int is_first = !block->count || grown > MOST_COVERAGE_BYTES || block->entries.used >= FULL_ENTRIES_BYTES;
        if (is_first && turn_block(writer, slot, block, word) != DONE) return FAILED;
        block->offsets[block->count++] = word - block->fence.word;
        store(block->bits + block->bits_bytes, is_mask ? MASK + block->mask_count : load(form));
        block->bits_bytes += is_mask ? 1 : size;
        block->masks[block->mask_count] = bits; block->mask_count += is_mask;
        if (inputs->has_entries && put_entries(&writer->run, claim, next, &block->entries) != DONE) return FAILED;
    }
    return DONE;
}

static int write_slot(Writer *writer, const Inputs *inputs, int slot, Reader *readers, Block *block) {
    int outcome = DONE;
    for (int i = 0; outcome == DONE && i < inputs->count; i++)
        outcome = start_reader(writer, inputs, inputs->sources + (*inputs->culprit = i), slot, readers + i);
    for (const Claim *first, *end; outcome == DONE && (outcome = gather_round(writer, inputs, readers, &first, &end)) == DONE && first;)
        if (append_round(writer, inputs, slot, block, first, end) || flush(writer, PIECE_BYTES)) return FAILED;
    if (outcome != DONE || !block->count) return outcome;
    if (turn_block(writer, slot, block, UINT64_MAX) != DONE) return FAILED;
    writer->run.header.fence_ends[slot]++;
    return append(writer->streams + FENCES, &block->fence, sizeof(Fence));
}

/* No part's size is known before its end. So the later two start beyond all that may come before them, and then move down. */
int values_write(Writer *writer, const Inputs *inputs) {
    static const u8 padding[PADDING_BYTES];
    Run *run = &writer->run;
    Stream *streams = writer->streams;
    u64 planned = run->header.planned[VALUES], most_entry_bytes = 2 + MOST_BITS_BYTES + run->values.address_bytes;
    streams[ENTRIES].at = run->values.entries_at;
    u64 coverage_at = streams[COVERAGE].at = ((run->values.entries_at + inputs->has_entries * planned * most_entry_bytes) / PIECE_BYTES + 2) * PIECE_BYTES;
    u64 fences_at = streams[FENCES].at = coverage_at + (planned * (HEAD_BYTES + 8 + MOST_BITS_BYTES) / PIECE_BYTES + 1) * PIECE_BYTES;
    Reader *readers = calloc(inputs->count, sizeof(Reader));
    if (!readers) return FAILED;
    Block block = {0};
    int outcome = DONE;
    for (int slot = 0; outcome == DONE && slot < SLOTS; slot++) {
        run->header.fence_ends[slot] = first_fence(run, slot);
        if (run->header.contents.slots >> slot & 1) outcome = write_slot(writer, inputs, slot, readers, &block);
    }
    int error = errno;
    for (int i = 0; i < inputs->count; i++) free(readers[i].claims.bytes);
    free(readers); free(block.entries.bytes);
    if (errno = error, outcome != DONE) return outcome;
    values_lay_out(run);
    return append(streams + FENCES, padding, sizeof padding) || move_down(writer, streams + COVERAGE, coverage_at, run->values.coverage_at)
           || move_down(writer, streams + FENCES, fences_at, run->values.fences_at) ? FAILED : DONE;
}
