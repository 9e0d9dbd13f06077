/* The ids of a run. It keeps 86 bits of each one's hash: the key, and 22 bits of the detail.
 *
 * The key's top bits choose a line of *tags*, which are 16 bits of each detail. That is all that a probe for an absent
 * id reads. A tag's place leads to an *entry*, with the rest of the hash and the address. A line that has too many
 * tags *spills* into further lines, which lie apart.
 */
#include "run.h"

#define MEAN_TAGS 22
#define LINE_TAGS 27
#define SPILLING_TAGS 25 /* The room of the other two gives the next line. */
#define SPILLS 0xFFFF
#define TAG_BITS 16
#define EXTRA_BITS (DETAIL_BITS - TAG_BITS)
#define ENTRIES_BYTES 60
#define SPILL_WINDOW 256

typedef struct { u16 tags[LINE_TAGS], count; u32 start, check; } Tags;
typedef struct { const u8 *line; u32 query, source, start, matches; } Pass; /* `line` is that of its first entry. */
typedef struct { u64 hash, place; } Entry;

void ids_lay_out(Run *run) {
    IdShape *shape = &run->ids;
    u64 slots = slot_count(run), planned = run->header.planned[IDS];
    u64 bits = bit_length(planned / slots / (2 * CHUNK_CLAIMS));
    shape->chunk_bits = SLOT_BITS + bits;
    shape->lines = Py_MAX(8, (planned / slots >> bits) / MEAN_TAGS + 1) << bits;
    shape->step = (1ULL << (64 - SLOT_BITS)) / shape->lines;
    shape->key_bits = bit_length(shape->step + shape->lines + 1);
    shape->position_bits = bit_length(run->header.contents.positions);
    u64 entry_bits = shape->key_bits + EXTRA_BITS + shape->position_bits + bit_length(run->last - run->first);
    shape->line_entries = entry_bits <= 80 ? 6 : entry_bits <= 96 ? 5 : 4;
    shape->entry_bytes = ENTRIES_BYTES / shape->line_entries;
    shape->reciprocal = UINT64_MAX / shape->line_entries + 1;
    shape->tags_at = sizeof(Header);
    shape->entries_at = shape->tags_at + slots * shape->lines * LINE_BYTES;
    /* Each chunk's entries start a line. */
    shape->spilled_at = shape->entries_at + (planned / shape->line_entries + (slots << bits)) * LINE_BYTES;
    shape->end = shape->spilled_at + run->header.spilled_lines * LINE_BYTES;
}

static inline u64 tag_count(const Tags *line) { return line->count == SPILLS ? SPILLING_TAGS : line->count; }

static inline u64 next_offset(const Run *run, const Tags *line) {
    return run->ids.spilled_at + (line->tags[SPILLING_TAGS] | (u64)line->tags[SPILLING_TAGS + 1] << 16) * LINE_BYTES;
}

/* A bit for each of the line's tags that equals this one. */
static inline u32 matching(const Tags *line, u16 tag) { return low_bits(equal_halfwords(line, UINT16_MAX, tag), tag_count(line) % 32); }

/* Where the line of an entry lies among the entries, and where the entry itself does. */
static inline u64 entry_line(const IdShape *shape, u64 index) { return scaled(index, shape->reciprocal) * LINE_BYTES; }

static inline u64 entry_offset(const IdShape *shape, u64 index) {
    return index * shape->entry_bytes + scaled(index, shape->reciprocal) * (LINE_BYTES - ENTRIES_BYTES);
}

static inline u64 entry_hash(const IdShape *shape, u64 key, u64 detail) {
    return low_bits(key, shape->key_bits) << EXTRA_BITS | low_bits(detail >> TAG_BITS, EXTRA_BITS);
}

static inline Entry load_entry(const IdShape *shape, const u8 *at) {
    u64 hash_bits = shape->key_bits + EXTRA_BITS, low = load(at);
    u64 high = load(at + shape->entry_bytes - 8) >> 8 * (16 - shape->entry_bytes);
    return (Entry){low_bits(low, hash_bits), low >> hash_bits | high << (64 - hash_bits)};
}

static inline void store_entry(const IdShape *shape, u8 *at, Entry entry) {
    u64 hash_bits = shape->key_bits + EXTRA_BITS, extra = shape->entry_bytes - 8;
    u64 low = entry.hash | entry.place << hash_bits, high = entry.place >> (64 - hash_bits);
    store(at + extra, high << (64 - 8 * extra));
    store(at, low);
}

static inline u64 address_of(const IdShape *shape, u64 first, u64 place) {
    return (first + (place >> shape->position_bits)) << POSITION_BITS | low_bits(place, shape->position_bits);
}

static inline u64 place_of(const IdShape *shape, u64 first, u64 address) {
    return ((address >> POSITION_BITS) - first) << shape->position_bits | low_bits(address, POSITION_BITS);
}

/* ---- Probing ---- */

static inline const u8 *entry_line_of(const Run *run, u64 index) { return run->mapping + run->ids.entries_at + entry_line(&run->ids, index); }

/* Reads a line of tags, and notes what must be read next. It has no branch that depends on the query. */
static inline int read_tags(const Run *run, const Query *query, Visit visit, Pass **pass, Visit **spill) {
    Tags line;
    u64 offset = visit.line - run->mapping;
    if (offset >= run->ids.end) return 0;
    memcpy(&line, visit.line, sizeof line);
    if (!is_sound(run->header.seed, offset, &line)) return 0;
    u32 matches = matching(&line, query->detail);
    **pass = (Pass){entry_line_of(run, (u64)line.start + __builtin_ctz(matches | 1U << 31)), visit.query, visit.source, line.start, matches};
    *pass += matches != 0;
    **spill = (Visit){run->mapping + next_offset(run, &line), visit.query, visit.source};
    *spill += line.count == SPILLS;
    return 1;
}

/* Whether this thread's last batch of each kind read the disk. The reads of its next are then started together. */
static __thread int are_tags_cold, are_entries_cold;

static inline void read_line_ahead(const Probe *probe, u32 source, const u8 *line) {
    const Run *run = probe->sources[source].run;
    read_ahead(run, line - run->mapping, LINE_BYTES);
}

/* Those of all runs go through one loop, so that their misses overlap. A visit's spill takes the place of an earlier visit. */
FOR_EACH_PROCESSOR static int search_tags(Probe *probe, const Query *queries) {
    const Source *sources = probe->sources;
    Visit *visits = (Visit *)probe->visits.bytes, *spill;
    for (size_t count = probe->visits.used / sizeof(Visit); count; count = spill - visits) {
        Pass *pass = reserve(&probe->passes, (count + 1) * sizeof(Pass));
        if (!pass) return FAILED;
        spill = visits;
        for (size_t start = 0, stop; start < count; start = stop) {
            stop = Py_MIN(count, start + BATCH);
            for (size_t i = start; are_tags_cold && i < stop; i++) read_line_ahead(probe, visits[i].source, visits[i].line);
            u64 began = nanoseconds();
            for (size_t i = start; i < stop; i++) {
                PREFETCH_AHEAD(i, count, visits[i].line);
                Visit visit = visits[i];
                if (!read_tags(sources[visit.source].run, queries + visit.query, visit, &pass, &spill)) return probe->culprit = visit.source, DAMAGED;
            }
            are_tags_cold = is_cold(are_tags_cold, began, stop - start);
        }
        end_at(&probe->passes, pass);
    }
    return DONE;
}

FOR_EACH_PROCESSOR static int search_entries(Probe *probe, const Query *queries) {
    const Source *sources = probe->sources;
    const Pass *passes = (Pass *)probe->passes.bytes;
    for (size_t start = 0, stop, count = probe->passes.used / sizeof(Pass); start < count; start = stop) {
        stop = Py_MIN(count, start + BATCH);
        Claim *out = reserve(probe->found, (stop - start) * LINE_TAGS * sizeof(Claim));
        if (!out) return FAILED;
        for (size_t i = start; are_entries_cold && i < stop; i++) read_line_ahead(probe, passes[i].source, passes[i].line);
        u64 began = nanoseconds();
        for (size_t i = start; i < stop; i++) {
            PREFETCH_AHEAD(i, count, passes[i].line);
            const Pass pass = passes[i];
            const Query query = queries[pass.query];
            const Run *run = sources[pass.source].run;
            const IdShape *shape = &run->ids;
            u64 checked = 0; /* The entries of a crowd share lines. */
            for (u32 left = pass.matches; left; left &= left - 1) {
                u64 index = (u64)pass.start + __builtin_ctz(left), offset = shape->entries_at + entry_line(shape, index);
                if (offset >= shape->spilled_at) return probe->culprit = pass.source, DAMAGED;
                Entry entry = load_entry(shape, run->mapping + shape->entries_at + entry_offset(shape, index));
                if (offset != checked && !is_sound(run->header.seed, checked = offset, run->mapping + offset))
                    return probe->culprit = pass.source, DAMAGED;
                u64 address = address_of(shape, run->first, entry.place);
                int is_match = (entry.hash == entry_hash(shape, query.key, query.detail)) & (address >= sources[pass.source].floor);
                *out = (Claim){query.position, query.detail, address};
                out += is_match;
            }
        }
        are_entries_cold = is_cold(are_entries_cold, began, stop - start);
        end_at(probe->found, out);
    }
    return DONE;
}

int ids_survey(const Run *run, const Queries *queries, const Blocks *blocks) {
    for (const Query *query = queries->first; query < queries->end; query++) {
        Pass pass;
        Visit visit = {run->mapping + tags_offset(run, query->key)}, *spill_end = &visit + 1;
        while (spill_end > &visit && !lacks(blocks, visit.line - run->mapping, LINE_BYTES)) {
            Pass *pass_end = &pass;
            spill_end = &visit;
            if (!read_tags(run, query, visit, &pass_end, &spill_end)) return DAMAGED;
            for (; pass.matches; pass.matches &= pass.matches - 1)
                lacks(blocks, entry_line_of(run, (u64)pass.start + __builtin_ctz(pass.matches)) - run->mapping, LINE_BYTES);
        }
    }
    return DONE;
}

int ids_probe(Probe *probe, const Query *queries) {
    probe->passes.used = 0;
    int outcome = search_tags(probe, queries);
    probe->visits.used = 0;
    return outcome == DONE ? search_entries(probe, queries) : outcome;
}

/* ---- Writing ---- */

/* Appends a claim for each tag, with its line's least key, and with its entry's index for an address. */
static int gather_tags(Writer *writer, const Run *run, u64 low, u64 high) {
    u64 offset = tags_offset(run, low), bytes = tags_offset(run, high) + LINE_BYTES - offset, window = 0;
    u64 least = (u64)slot_of(low) << (64 - SLOT_BITS) | scaled(low << SLOT_BITS, run->ids.lines) * run->ids.step;
    Buffer *lines = writer->scratch, *spilled = writer->scratch + 1;
    int outcome = read_into(lines, run, offset, bytes);
    for (u64 done = 0; outcome == DONE && done < bytes; done += LINE_BYTES, least += run->ids.step) {
        const Tags *line = (Tags *)(lines->bytes + done);
        for (u64 at = offset + done;; line = (Tags *)(spilled->bytes + (at - window))) {
            if (!is_sound(run->header.seed, at, line) || tag_count(line) > LINE_TAGS) return DAMAGED;
            Claim *out = reserve(&writer->claims, LINE_TAGS * sizeof(Claim));
            if (!out) return FAILED;
            for (u64 i = 0; i < LINE_TAGS; i++) out[i] = (Claim){least, line->tags[i], line->start + i};
            end_at(&writer->claims, out + tag_count(line));
            if (line->count != SPILLS) break;
            if ((at = next_offset(run, line)) >= run->ids.end) return DAMAGED;
            if (window && at - window < spilled->used) continue;
            window = at;
            outcome = read_into(spilled, run, at, Py_MIN(run->ids.end - at, Py_MIN(bytes, SPILL_WINDOW * LINE_BYTES)));
            if (outcome != DONE) return outcome;
        }
    }
    return outcome;
}

FOR_EACH_PROCESSOR int ids_gather(Writer *writer, const Run *run, u64 low, u64 high) {
    const IdShape shape = run->ids;
    size_t before = writer->claims.used;
    int outcome = gather_tags(writer, run, low, high);
    if (outcome != DONE || before == writer->claims.used) return outcome;
    Claim *claim = (Claim *)(writer->claims.bytes + before), *end = (Claim *)(writer->claims.bytes + writer->claims.used);
    u64 start = entry_line(&shape, claim->address), stop = entry_line(&shape, end[-1].address) + LINE_BYTES;
    if (stop <= start || shape.entries_at + stop > shape.spilled_at) return DAMAGED;
    if ((outcome = read_into(writer->scratch, run, shape.entries_at + start, stop - start)) != DONE) return outcome;
    const u8 *lines = writer->scratch->bytes;
    for (u64 at = start; at < stop; at += LINE_BYTES)
        if (!is_sound(run->header.seed, shape.entries_at + at, lines + (at - start))) return DAMAGED;
    Claim *out = claim;
    for (u64 first = run->first; claim < end; claim++) {
        u64 at = entry_offset(&shape, claim->address) - start;
        if (at >= stop - start) return DAMAGED;
        Entry entry = load_entry(&shape, lines + at);
        u64 key = claim->key + low_bits((entry.hash >> EXTRA_BITS) - claim->key, shape.key_bits);
        u64 detail = claim->detail | low_bits(entry.hash, EXTRA_BITS) << TAG_BITS;
        if (key - low <= high - low) *out++ = (Claim){key, detail, address_of(&shape, first, entry.place)};
    }
    end_at(&writer->claims, out);
    return DONE;
}

/* Appends one line of tags, and those into which it spills. */
static int append_tags(Writer *writer, const u16 *tags, u64 start, u64 count) {
    Run *run = &writer->run;
    for (Stream *stream = writer->streams;; stream = writer->streams + 2) {
        u64 offset = end_of(stream);
        Tags *line = extend(&stream->waiting, sizeof(Tags));
        if (!line) return FAILED;
        memcpy(line->tags, tags, sizeof line->tags);
        line->start = start; line->count = count > LINE_TAGS ? SPILLS : count;
        if (count > LINE_TAGS) {
            u32 next = run->header.spilled_lines++;
            line->tags[SPILLING_TAGS] = next; line->tags[SPILLING_TAGS + 1] = next >> 16;
        }
        seal(run->header.seed, offset, line);
        if (count <= LINE_TAGS) return DONE;
        tags += SPILLING_TAGS; start += SPILLING_TAGS; count -= SPILLING_TAGS;
    }
}

/* Sorts the gathered claims into their lines by counting. */
FOR_EACH_PROCESSOR int ids_append(Writer *writer, u64 low, u64 high) {
    const IdShape shape = writer->run.ids;
    const Claim *claims = (Claim *)writer->claims.bytes;
    size_t count = writer->claims.used / sizeof(Claim);
    u64 first_line = scaled(low << SLOT_BITS, shape.lines), lines = scaled(high << SLOT_BITS, shape.lines) + 1 - first_line;
    u64 offset = end_of(writer->streams + 1), base = (offset - shape.entries_at) / LINE_BYTES * shape.line_entries;
    u64 bytes = entry_line(&shape, count + shape.line_entries - 1), first = writer->run.first;
    if (base + count > UINT32_MAX) return errno = EFBIG, FAILED;
    writer->scratch[0].used = writer->scratch[1].used = 0;
    u32 *starts = reserve(writer->scratch, (lines + 1) * sizeof(u32));
    u16 *tags = reserve(writer->scratch + 1, (count + LINE_TAGS) * sizeof(u16));
    u8 *entries = extend(&writer->streams[1].waiting, bytes);
    if (!starts || !tags || !entries) return FAILED;

    memset(starts, 0, (lines + 1) * sizeof(u32));
    memset(tags + count, 0, LINE_TAGS * sizeof(u16));
    if (bytes) memset(entries + bytes - LINE_BYTES, 0, LINE_BYTES);
    for (u64 at = 0; at < bytes; at += LINE_BYTES) __builtin_prefetch(entries + at, 1, 2); /* In order is quicker than at random. */
    for (size_t i = 0; i < count; i++) starts[scaled(claims[i].key << SLOT_BITS, shape.lines) - first_line]++;
    for (u64 i = 1; i <= lines; i++) starts[i] += starts[i - 1];
    for (size_t i = 0; i < count; i++) {
        Claim claim = claims[i];
        u64 index = --starts[scaled(claim.key << SLOT_BITS, shape.lines) - first_line];
        tags[index] = claim.detail;
        Entry entry = {entry_hash(&shape, claim.key, claim.detail), place_of(&shape, first, claim.address)};
        store_entry(&shape, entries + entry_offset(&shape, index), entry);
    }
    for (u64 at = 0; at < bytes; at += LINE_BYTES) seal(writer->run.header.seed, offset + at, entries + at);
    for (u64 i = 0; i < lines; i++)
        if (append_tags(writer, tags + starts[i], base + starts[i], starts[i + 1] - starts[i]) != DONE) return FAILED;
    return DONE;
}
