/* Light pages: the values of a flat column without nulls, in the forms that docs/reference/format.md gives.
 * _light.c writes them. This reads any run of their values straight into an array, and trusts no bound.
 */
#include <stdint.h>
#include <string.h>

typedef int64_t i64;
typedef uint32_t u32;
typedef uint8_t u8;
typedef struct { const u8 *at; i64 size; } Bytes;

enum { EVEN = 1, HEX, UNEVEN, CODED, EDITS, COUNTING }; /* Only _assembly.c reads the last, which no request has. */
#define HEAD_BYTES 12
#define MOST_ENTRIES 256
#define EDITS_IN_BLOCK 32
#define LONGEST_EDITED 255

typedef struct {
    u32 form, count;
    u32 width;     /* Of each value, if it is EVEN or HEX. */
    u32 entries;   /* If this is not 0 the page is CODED, and the other fields but `count` describe its entries. */
    const u8 *codes, *table;
    Bytes bytes;
} Light;

static inline u32 u32_at(const u8 *numbers, i64 index) {
    u32 found;
    memcpy(&found, numbers + 4 * index, 4);
    return found;
}

static inline int code_bits(u32 entries) { return entries > 16 ? 8 : entries > 4 ? 4 : entries > 2 ? 2 : 1; }
static inline i64 blocks_of(i64 count) { return (count + EDITS_IN_BLOCK - 1) / EDITS_IN_BLOCK; }

static inline u32 code_at(const u8 *codes, int bits, i64 index) {
    return codes[index * bits >> 3] >> (index * bits & 7) & ((1 << bits) - 1);
}

static inline int light_parse(Light *page, Bytes in, int may_be_coded) {
    if (in.size < HEAD_BYTES) return 0;
    i64 form = u32_at(in.at, 0), count = u32_at(in.at, 1), given = u32_at(in.at, 2), size = in.size - HEAD_BYTES;
    i64 table = form == UNEVEN ? 4 * count + 4 : form == EDITS ? 3 * count + 4 * blocks_of(count) : 0;
    if (form == CODED) table = (count * code_bits(given) + 7) / 8;
    if (count > INT32_MAX || given > (form == HEX ? INT32_MAX / 2 : INT32_MAX) || table > size) return 0;
    Bytes rest = {in.at + HEAD_BYTES + table, size - table};
    if (form == CODED) {
        if (!may_be_coded || !given || given > MOST_ENTRIES || !light_parse(page, rest, 0)) return 0;
        if (page->count != given) return 0;
        page->entries = given, page->count = count, page->codes = in.at + HEAD_BYTES;
        for (u32 i = 0; page->form == UNEVEN && i < given; i++)
            if (u32_at(page->table, i) > u32_at(page->table, i + 1)) return 0;
        return page->form == EVEN || (page->form == UNEVEN && u32_at(page->table, given) <= page->bytes.size);
    }
    *page = (Light){form, count, form == HEX ? 2 * given : given, 0, NULL, in.at + HEAD_BYTES, rest};
    return form == EVEN || form == HEX ? count * given == rest.size : form == UNEVEN || form == EDITS;
}

/* How many bytes these values have, or -1 if the page is malformed. */
static inline i64 light_size(const Light *page, i64 start, i64 length) {
    i64 size = 0;
    if (page->form == EDITS) {
        for (i64 i = start; i < start + length; i++) size += page->table[i];
    } else if (page->form != UNEVEN) {
        size = length * page->width;
    } else if (!page->entries) {
        i64 first = u32_at(page->table, start), last = u32_at(page->table, start + length);
        size = first <= last && last <= page->bytes.size ? last - first : -1;
    } else {
        int bits = code_bits(page->entries);
        for (i64 i = start; i < start + length; i++) {
            u32 code = code_at(page->codes, bits, i);
            if (code >= page->entries) return -1;
            size += u32_at(page->table, code + 1) - u32_at(page->table, code);
        }
    }
    return size;
}

static inline void spell_hex(u8 *restrict to, const u8 *restrict from, i64 size) {
    for (i64 i = 0; i < size; i++) {
        u8 high = from[i] >> 4, low = from[i] & 15;
        to[2 * i] = high + (high > 9 ? 'a' - 10 : '0');
        to[2 * i + 1] = low + (low > 9 ? 'a' - 10 : '0');
    }
}

/* A call to memcpy costs more than a few bytes do. */
static inline void copy_few(u8 *to, const u8 *from, i64 size) {
    if (size > 32) memcpy(to, from, size);
    else if (size >= 16) memcpy(to, from, 16), memcpy(to + size - 16, from + size - 16, 16);
    else if (size >= 8) memcpy(to, from, 8), memcpy(to + size - 8, from + size - 8, 8);
    else if (size >= 4) memcpy(to, from, 4), memcpy(to + size - 4, from + size - 4, 4);
    else if (size) to[0] = from[0], to[size / 2] = from[size / 2], to[size - 1] = from[size - 1];
}

/* The last two arguments are constants wherever speed matters, so that each pair gets a loop of its own. */
static inline __attribute__((always_inline)) int look_up(const Light *page, i64 start, i64 length, u8 *restrict to,
                                                         int bits, i64 width) {
    const u8 *codes = page->codes, *from = page->bytes.at;
    for (i64 i = start, stop = start + length, entries = page->entries; i < stop;) {
        int has_byte = i % (8 / bits) == 0 && stop - i >= 8 / bits;
        u32 packed = codes[i * bits >> 3] >> (i * bits & 7);
        for (int j = 0; j < 8 / bits && (has_byte || !j); j++, i++, to += width) {
            u32 code = packed >> j * bits & ((1 << bits) - 1);
            if (code >= entries) return 0;
            memcpy(to, from + code * width, width);
        }
    }
    return 1;
}

#define LOOK_UP(width) \
    (bits == 1 ? look_up(page, start, length, to, 1, width) : bits == 2 ? look_up(page, start, length, to, 2, width) \
     : bits == 4 ? look_up(page, start, length, to, 4, width) : look_up(page, start, length, to, 8, width))

static inline int copy_coded(const Light *page, i64 start, i64 length, u8 *to, int32_t *ends, int32_t end) {
    int bits = code_bits(page->entries);
    i64 width = page->width;
    if (page->form == EVEN)
        return width == 2 ? LOOK_UP(2) : width == 4 ? LOOK_UP(4) : width == 8 ? LOOK_UP(8) : LOOK_UP(width);
    for (i64 i = 0; i < length; i++) {
        u32 code = code_at(page->codes, bits, start + i), first = u32_at(page->table, code);
        u32 size = u32_at(page->table, code + 1) - first;
        copy_few(to, page->bytes.at + first, size);
        to += size;
        ends[i] = end += size;
    }
    return 1;
}

static inline int copy_edited(const Light *page, i64 start, i64 length, u8 *to, int32_t *ends, int32_t end) {
    const u8 *sizes = page->table, *heads = sizes + page->count, *tails = heads + page->count;
    u8 unwanted[2][LONGEST_EDITED], *last = unwanted[0];
    i64 at = 0, last_size = 0;
    for (i64 i = start - start % EDITS_IN_BLOCK; i < start + length; i++) {
        if (i % EDITS_IN_BLOCK == 0) at = u32_at(tails + page->count, i / EDITS_IN_BLOCK), last_size = 0;
        i64 size = sizes[i], head = heads[i], tail = tails[i], middle = size - head - tail;
        if (middle < 0 || head > last_size || tail > last_size || at + middle > page->bytes.size) return 0;
        u8 *value = i < start ? unwanted[i & 1] : to;
        copy_few(value, last, head);
        copy_few(value + head, page->bytes.at + at, middle);
        copy_few(value + size - tail, last + last_size - tail, tail);
        at += middle, last = value, last_size = size;
        if (i >= start) to += size, ends[i - start] = end += size;
    }
    return 1;
}

/* Copies values whose `light_size` is known. For text and bytes, `ends` gets where each ends, counted from `end`. */
static inline int light_copy(const Light *page, i64 start, i64 length, u8 *to, int32_t *restrict ends, int32_t end) {
    i64 width = page->width;
    if (page->form == EDITS) return copy_edited(page, start, length, to, ends, end);
    if (ends && page->form != UNEVEN)
        for (int32_t i = 0; i < length; i++) ends[i] = end + (i + 1) * (int32_t)width;
    if (page->entries) return copy_coded(page, start, length, to, ends, end);
    if (page->form == EVEN) copy_few(to, page->bytes.at + start * width, length * width);
    if (page->form == HEX) spell_hex(to, page->bytes.at + start * width / 2, length * width / 2);
    if (page->form == UNEVEN) {
        const u8 *table = page->table;
        u32 first = u32_at(table, start);
        for (i64 i = 0; i < length; i++) ends[i] = u32_at(table, start + i + 1) - first + end;
        copy_few(to, page->bytes.at + first, u32_at(table, start + length) - first);
    }
    return 1;
}
