/* Claims in each form that callers give, read into the one that tables and searches take. */
#include "index.h"

FOR_EACH_PROCESSOR int read_given(const Given *claims, Buffer *queries, u32 *all_slots) {
    const Given given = *claims;
    queries->used = 0;
    Query *out = extend(queries, given.count * sizeof(Query));
    if (!out) return FAILED;
    for (size_t at = 0; at < Py_MIN(given.bytes, 1 << 16); at += 64) __builtin_prefetch(given.data + at, 0, 2); /* They came long ago. */
    Unsqueezing it = {given.data, given.data + given.bytes, given.seed};
    u32 slots = 0;
#define EACH(is_read, key, detail, position) \
    for (size_t i = 0; i < given.count; i++) { \
        if (!(is_read)) return MALFORMED; \
        u64 read = key; \
        out[i] = (Query){turned(read), detail, position}; \
        slots |= 1U << read % SLOTS; }
    const Stored *stored = (const Stored *)given.data;
    if (given.form == COLUMNS) EACH(1, load(given.data + i * given.key_step), load(given.details + i * given.detail_step), i)
    else if (given.form == PACKED) EACH(1, stored[i].key, stored[i].detail, stored[i].position)
    else if (given.kind == IDS) EACH(read_id(&it), it.key, it.detail, (u16)it.position)
    else EACH(read_value(&it), it.key, it.detail, (u16)it.position)
    *all_slots = slots;
    return given.form == SQUEEZED && it.at != it.end ? MALFORMED : DONE;
}
