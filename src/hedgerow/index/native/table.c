/* A table: the newest claims, hashed in memory. One thread may add while others probe.
 *
 * Claims never move. They lie in blocks, each of which serves one *part*, so that a run can be written from the table a
 * part at a time, within the processor's cache. A part of ids is a range of keys, and one of values is a slot of a region.
 * Claims may be added without being *linked* to their heads, which costs a cache miss each. A probe first links them.
 *
 * Blocks lie in *slabs*, which a table takes as it fills. So it gets most of them from the last table, once that is saved.
 */
#include "index.h"
#include <pthread.h>
#include <sys/mman.h>

#define LINK_BITS 25 /* A head is a link to its newest cell, below a small Bloom filter of all its cells. */
#define LINK_MASK ((1 << LINK_BITS) - 1)
#define LEAST_PART_BITS 8 /* The keys of the table's slots are divided into about this many parts of ids, */
#define MOST_PART_BITS 10 /* or up to this many, if they would have more claims than: */
#define PART_CLAIM_BITS 14
#define MOST_PARTS ((1 << MOST_PART_BITS) + SLOTS * VALUE_PARTS)
#define SHARED_PART (VALUE_PARTS - 1) /* It takes all the regions that come after the others are given out. */
#define BLOCK_CELLS 128
#define SLAB_CELLS (1 << 19) /* They fill four huge pages, and their links a fifth, which a standby never touches. */
#define SLAB_BYTES (SLAB_CELLS * (sizeof(Cell) + sizeof(u32)))
#define MOST_SLABS ((1 << LINK_BITS) / 2 / SLAB_CELLS + 4)
#define BATCH 512
#define HUGE_PAGE (2 << 20)

/* The address counts from the first segment. A value's detail is the number of its bit, or MANY_BITS plus that of its mask. */
typedef struct { u64 key; u32 detail, address; } Cell;

struct Table {
    Contents contents;
    u32 head_bits, part_bits, count, capacity, blocks, slab_count, slot_heads;
    u8 ranks[SLOTS];
    u32 region_count, mask_count;
    u64 regions[SHARED_PART]; /* That of each part of values. */
    int has_unlinked, has_links, is_faulted_in;
    pthread_mutex_t changing;
    size_t bytes;
    u64 *heads[KINDS]; /* A head of values is followed by their coverage: all the bits of their details. */
    u64 *masks;
    Cell *slabs[MOST_SLABS]; /* The first block is unused: link 0 ends a chain. */
    u32 *older_blocks;
    u32 next[KINDS][SLOTS << MOST_PART_BITS]; /* Each part's next free cell. At the edge of a block, it needs a new one. */
    u32 linked[KINDS][SLOTS << MOST_PART_BITS]; /* While some are unlinked, what `next` was before them. */
};

static Cell *spare_slabs[MOST_SLABS]; /* Any thread may exchange one. A lock would not survive a fork. */

static inline Cell *cell_at(const Table *table, u32 link) { return table->slabs[link / SLAB_CELLS] + link % SLAB_CELLS; }

static inline u32 *older_of(const Table *table, u32 link) { return (u32 *)(table->slabs[link / SLAB_CELLS] + SLAB_CELLS) + link % SLAB_CELLS; }

static inline u64 detail_of(const Table *table, int kind, Cell cell) {
    return kind == IDS ? cell.detail : cell.detail < MANY_BITS ? 1ULL << cell.detail : table->masks[cell.detail - MANY_BITS];
}

static inline u64 *heads_for(const Table *table, int kind, u64 key) {
    u64 at = (u64)table->ranks[slot_of(key)] * table->slot_heads + scaled(key << SLOT_BITS, table->slot_heads);
    return table->heads[kind] + (at & (kind == VALUES ? ~7ULL : ~0ULL));
}

/* A key is well mixed, and its top bits choose the head. */
static inline u64 filter_of(u64 key) {
    u64 bits = 0;
    for (int shift = 0; shift < 30; shift += 10) bits |= 1ULL << ((key >> shift & 1023) * (64 - LINK_BITS) >> 10);
    return bits << LINK_BITS;
}

/* A word can have dozens of cells, and its coverage spares a walk through them only if no other word shares it. So the
 * first two filters that come to a cache line each get a head of their own for good, and later ones share the other two. */
static inline u64 *head_of(const Table *table, int kind, u64 key, u64 filter) {
    u64 *line = heads_for(table, kind, key), at = 4 + (key & 2);
    if (kind == IDS) return line;
    for (int own = 2; own >= 0; own -= 2) {
        u64 taken = __atomic_load_n(line + own, __ATOMIC_RELAXED) & ~LINK_MASK;
        at = !taken | (taken == filter) ? (u64)own : at;
    }
    return line + at;
}

void *map_zeros(size_t bytes) {
    void *memory = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) return NULL;
#ifdef MADV_HUGEPAGE
    madvise(memory, bytes, MADV_HUGEPAGE);
#endif
    return memory;
}

/* Leaves this slab, or takes one if it is NULL. Returns what the caller has then. */
static Cell *exchange_slab(Cell *slab) {
    int leaves = slab != NULL;
    for (int i = 0; i < MOST_SLABS && leaves == (slab != NULL); i++) slab = __atomic_exchange_n(spare_slabs + i, slab, __ATOMIC_ACQ_REL);
    return slab;
}

void free_spare_slabs(void) {
    for (Cell *slab; (slab = exchange_slab(NULL));) munmap(slab, SLAB_BYTES);
}

static Cell *take_slab(void) {
    Cell *spare = exchange_slab(NULL);
    u8 *memory = spare ? NULL : map_zeros(SLAB_BYTES + HUGE_PAGE);
    if (!memory) return spare;
    size_t before = -(uintptr_t)memory % HUGE_PAGE;
    if (before) munmap(memory, before);
    munmap(memory + before + SLAB_BYTES, HUGE_PAGE - before);
    return (Cell *)(memory + before);
}

/* It must come before so many more claims are added. The first of each part may start a block. */
int table_reserve(Table *table, size_t claims) {
    int outcome = DONE;
    pthread_mutex_lock(&table->changing);
    claims = Py_MIN(claims, table->capacity - table->count);
    size_t cells = (table->blocks + 1 + Py_MIN(claims, MOST_PARTS)) * BLOCK_CELLS + claims;
    while (outcome == DONE && (size_t)table->slab_count * SLAB_CELLS < cells) {
        if ((table->slabs[table->slab_count] = take_slab())) table->slab_count++;
        else outcome = FAILED;
    }
    pthread_mutex_unlock(&table->changing);
    return outcome;
}

/* Nothing may use it from now until it is cleared. */
void table_release(Table *table) {
    for (u32 i = 0; i < table->slab_count; i++) {
        Cell *unwanted = exchange_slab(table->slabs[i]);
        if (unwanted) munmap(unwanted, SLAB_BYTES);
    }
    table->slab_count = 0;
}

/* It takes segments until it has 2 ^ `capacity_bits` claims. Its pages cost nothing until they are used. */
Table *table_new(u32 capacity_bits) {
    if (capacity_bits < 4 || capacity_bits >= LINK_BITS) return errno = EINVAL, NULL;
    u32 capacity = (1 << capacity_bits) + (1 << POSITION_BITS), blocks = 2 + capacity / BLOCK_CELLS + MOST_PARTS;
    size_t head_bytes = KINDS * sizeof(u64) << (capacity_bits - 1), bytes = head_bytes + capacity * sizeof(u64);
    Table *table = calloc(1, sizeof(Table) + blocks * sizeof(u32));
    u8 *memory = table ? map_zeros(bytes) : NULL;
    if (!memory) return free(table), NULL;
    table->head_bits = capacity_bits - 1; table->capacity = capacity; table->bytes = bytes;
    table->heads[0] = (u64 *)memory; table->heads[1] = (u64 *)(memory + head_bytes / 2); table->masks = (u64 *)(memory + head_bytes);
    table->older_blocks = (u32 *)(table + 1);
    return table;
}

void table_free(Table *table) {
    table_release(table);
    munmap(table->heads[0], table->bytes);
    free(table);
}

void table_clear(Table *table, u32 slots, int faults_in) {
    if (table->has_links || (faults_in && !table->is_faulted_in)) {
        memset(table->heads[0], 0, KINDS * sizeof(u64) << table->head_bits);
        table->is_faulted_in = 1;
    }
    if (table->count) memset(table->next, 0, sizeof table->next);
    pthread_mutex_init(&table->changing, NULL);
    table->has_links = table->has_unlinked = 0;
    table->slot_heads = (1 << table->head_bits) / Py_MAX(1, __builtin_popcount(slots));
    for (int slot = 0; slot < SLOTS; slot++) table->ranks[slot] = slots >> slot & 1 ? __builtin_popcount(low_bits(slots, slot)) : 0;
    table->contents = (Contents){slots};
    table->count = table->blocks = table->region_count = table->mask_count = 0;
    int part_bits = Py_MAX(LEAST_PART_BITS, Py_MIN(MOST_PART_BITS, (int)table->head_bits + 1 - PART_CLAIM_BITS));
    table->part_bits = SLOT_BITS + part_bits - bit_length(__builtin_popcount(slots) - 1);
}

const Contents *table_contents(const Table *table) { return &table->contents; }
u32 table_part_bits(const Table *table) { return table->part_bits; }

static int has_match(const Table *table, int kind, u32 link, u64 key, u64 detail) {
    for (; link; link = *older_of(table, link))
        if (cell_at(table, link)->key == key && agree(kind, detail_of(table, kind, *cell_at(table, link)), detail)) return 1;
    return 0;
}

static inline void link_cell(const Table *table, int kind, u64 *head, u32 at, u64 filter, u64 detail) {
    *older_of(table, at) = *head & LINK_MASK;
    if (kind == VALUES) __atomic_store_n(head + 1, head[1] | detail, __ATOMIC_RELAXED);
    __atomic_store_n(head, (*head & ~LINK_MASK) | filter | at, __ATOMIC_RELEASE);
}

/* The caller holds the lock. A part's blocks lie in the order of their age. */
static void link_rest(Table *table) {
    if (!table->has_unlinked) return;
    for (int kind = 0; kind < KINDS; kind++)
        for (u32 part = 0; part < (kind == IDS ? 1U << table->part_bits : SLOTS * VALUE_PARTS); part++) {
            u32 start = table->linked[kind][part], end = table->next[kind][part];
            for (u32 block = end ? (end - 1) / BLOCK_CELLS : 0; block && block >= start / BLOCK_CELLS; block = table->older_blocks[block]) {
                u32 first = Py_MAX(start, block * BLOCK_CELLS), count = Py_MIN(end, (block + 1) * BLOCK_CELLS) - first;
                Cell *cells = cell_at(table, first), *coming = cell_at(table, table->older_blocks[block] * BLOCK_CELLS);
                for (size_t i = 0; i < count; i++) {
                    PREFETCH(i, count, heads_for(table, kind, cells[i].key));
                    __builtin_prefetch(coming + i);
                    u64 filter = filter_of(cells[i].key);
                    link_cell(table, kind, head_of(table, kind, cells[i].key, filter), first + i, filter, detail_of(table, kind, cells[i]));
                }
            }
        }
    table->has_links = 1;
    __atomic_store_n(&table->has_unlinked, 0, __ATOMIC_RELEASE);
}

void table_link(Table *table) {
    if (!__atomic_load_n(&table->has_unlinked, __ATOMIC_ACQUIRE)) return;
    pthread_mutex_lock(&table->changing);
    link_rest(table);
    pthread_mutex_unlock(&table->changing);
}

static u32 part_of_region(Table *table, u64 region) {
    u32 part = 0;
    while (part < table->region_count && table->regions[part] != region) part++;
    if (part == table->region_count && part < SHARED_PART) table->regions[table->region_count++] = region;
    return part;
}

static inline Py_ssize_t add(Table *table, u32 segment, int kind, const Query *claims, size_t count, int links, int *are_new) {
    int is_new = links;
    u32 positions = 0, slots = table->contents.slots, part_shift = 64 - table->part_bits, *next = table->next[kind];
    u32 region_part = 0, counts[SLOTS] = {0}, slot = 0, in_slot = 0, added = 0;
    u64 region = UINT64_MAX;
    for (size_t i = 0; i < count; i++) {
        if (links) PREFETCH_AHEAD(i, count, heads_for(table, kind, claims[i].key));
        const Query claim = claims[i];
        u64 key = claim.key;
        if (!(slots >> slot_of(key) & 1)) continue;
        u64 filter = filter_of(key), *head = links ? head_of(table, kind, key, filter) : NULL;
        if (is_new && (kind == IDS || head[1] & claim.detail) && !(filter & ~*head))
            is_new = !has_match(table, kind, *head & LINK_MASK, key, claim.detail);
        if (kind == VALUES && word_of(key) >> REGION_BITS != region) region_part = part_of_region(table, region = word_of(key) >> REGION_BITS);
        u32 part = kind == IDS ? key >> part_shift : slot_of(key) * VALUE_PARTS + region_part, at = next[part];
        if (at % BLOCK_CELLS == 0) {
            table->older_blocks[++table->blocks] = at ? at / BLOCK_CELLS - 1 : 0;
            at = table->blocks * BLOCK_CELLS;
        }
        next[part] = at + 1;
        Cell *cell = cell_at(table, at);
        __builtin_prefetch(cell + 8, 1);
        u32 detail = kind == IDS ? claim.detail : (u64)__builtin_ctzll(claim.detail | 1ULL << 63);
        if (kind == VALUES && !is_one_bit(claim.detail)) detail = MANY_BITS + table->mask_count, table->masks[table->mask_count++] = claim.detail;
        *cell = (Cell){key, detail, segment << POSITION_BITS | claim.position};
        if (links) __builtin_prefetch(older_of(table, at) + 16, 1), link_cell(table, kind, head, at, filter, claim.detail);
        if (slot_of(key) != slot) counts[slot] += in_slot, slot = slot_of(key), in_slot = 0;
        in_slot++;
        positions |= claim.position;
    }
    counts[slot] += in_slot;
    for (slot = 0; slot < SLOTS; slot++) table->contents.counts[kind][slot] += counts[slot], added += counts[slot];
    if (kind == IDS) table->contents.positions |= positions;
    table->count += added;
    *are_new = is_new;
    return added;
}

/* Returns how many of the claims are in its slots, or -1 if it is full. Unless it `links` them, they do not count as new. */
FOR_EACH_PROCESSOR Py_ssize_t table_add(Table *table, u32 segment, const Queries *claims, int links, int *are_new) {
    size_t count = claims->end - claims->first;
    if (segment >> (32 - POSITION_BITS) || table->count + count > table->capacity) return -1;
    pthread_mutex_lock(&table->changing);
    if (links) link_rest(table), table->has_links = 1;
    else if (!table->has_unlinked) {
        memcpy(table->linked, table->next, sizeof table->next);
        __atomic_store_n(&table->has_unlinked, 1, __ATOMIC_RELEASE);
    }
#define ADD(kind, links) add(table, segment, kind, claims->first, count, links, are_new)
    Py_ssize_t added = claims->kind == IDS ? (links ? ADD(IDS, 1) : ADD(IDS, 0)) : (links ? ADD(VALUES, 1) : ADD(VALUES, 0));
    pthread_mutex_unlock(&table->changing);
    return added;
}

/* Appends a part's claims, with their words for keys if they are of values. Nothing may be added meanwhile. */
static inline int gather_part(const Source *source, int kind, u32 part, Buffer *claims) {
    const Table *table = source->table;
    u64 base = source->first << POSITION_BITS;
    for (u32 end = table->next[kind][part], block = end ? (end - 1) / BLOCK_CELLS : 0; block; block = table->older_blocks[block]) {
        u32 first = block * BLOCK_CELLS, count = Py_MIN(BLOCK_CELLS, end - first);
        const Cell *cells = cell_at(table, first), *coming = cell_at(table, table->older_blocks[block] * BLOCK_CELLS);
        Claim *out = reserve(claims, count * sizeof(Claim));
        if (!out) return FAILED;
        for (u32 i = 0; i < count; i++) {
            if (i % 4 == 0) __builtin_prefetch(coming + i);
            const Cell cell = cells[i];
            *out = (Claim){kind == IDS ? cell.key : word_of(cell.key), detail_of(table, kind, cell), cell.address + base};
            out += kind == IDS || out->detail;
        }
        end_at(claims, out);
    }
    return DONE;
}

/* Those with keys from `low` to `high`, which are whole parts. */
FOR_EACH_PROCESSOR int table_gather_ids(const Source *source, u64 low, u64 high, Buffer *claims) {
    u32 shift = 64 - source->table->part_bits;
    for (u64 part = low >> shift; part <= high >> shift; part++)
        if (gather_part(source, IDS, part, claims) != DONE) return FAILED;
    return DONE;
}

/* The values of a slot are gathered in *stretches*, each of which has lower words than the next: one for each region,
 * unless the shared part has any. */
u32 table_value_stretches(const Table *table, int slot) {
    return table->next[VALUES][slot * VALUE_PARTS + SHARED_PART] ? 1 : table->region_count;
}

FOR_EACH_PROCESSOR int table_gather_values(const Source *source, int slot, u32 stretch, Buffer *claims) {
    const Table *table = source->table;
    int takes_all = table_value_stretches(table, slot) == 1;
    for (u32 part = 0; part < (takes_all ? VALUE_PARTS : table->region_count); part++) {
        u32 rank = 0;
        for (u32 other = 0; !takes_all && other < table->region_count; other++) rank += table->regions[other] < table->regions[part];
        if (rank == stretch && gather_part(source, VALUES, slot * VALUE_PARTS + part, claims) != DONE) return FAILED;
    }
    return DONE;
}

/* A batch's chains are walked in step, so that their cache misses overlap. The table may have grown past the source. */
static inline int probe(const Source *source, int kind, const Query *queries, size_t total, Buffer *found) {
    const Table *table = source->table;
    struct { const Query *query; u32 link; } walks[BATCH];
    for (size_t next = 0; next < total;) {
        size_t count = 0;
        for (; next < total && count < BATCH; next++) {
            PREFETCH(next, total, heads_for(table, kind, queries[next].key));
            const Query *query = queries + next;
            u64 filter = filter_of(query->key), *at = head_of(table, kind, query->key, filter);
            u64 head = __atomic_load_n(at, __ATOMIC_ACQUIRE);
            walks[count].query = query;
            walks[count].link = head & LINK_MASK;
            count += !(filter & ~head) & (kind == IDS || __atomic_load_n(at + 1, __ATOMIC_RELAXED) & query->detail);
        }
        for (size_t left; count; count = left) {
            Claim *out = reserve(found, count * sizeof(Claim));
            if (!out) return FAILED;
            for (size_t i = left = 0; i < count; i++) {
                PREFETCH(i, count, cell_at(table, walks[i].link));
                PREFETCH(i, count, older_of(table, walks[i].link));
                const Cell cell = *cell_at(table, walks[i].link);
                Claim claim = {cell.key, detail_of(table, kind, cell), cell.address + (source->first << POSITION_BITS)};
                if (claim.address >> POSITION_BITS <= source->last) out = keep_match(out, claim, walks[i].query, kind, source->floor);
                walks[left].query = walks[i].query;
                walks[left].link = *older_of(table, walks[i].link);
                left += walks[left].link != 0;
            }
            end_at(found, out);
        }
    }
    return DONE;
}

FOR_EACH_PROCESSOR int table_probe(const Source *source, const Queries *queries, Buffer *found) {
    size_t total = queries->end - queries->first;
    table_link(source->table);
    return queries->kind == IDS ? probe(source, IDS, queries->first, total, found) : probe(source, VALUES, queries->first, total, found);
}
