/* Copies runs of values out of light pages and Arrow batches into one array. Through Arrow, a batch is decoded,
 * sliced, joined and then tidied, which costs several Python calls for a page and several passes over the bytes.
 * values/assembly.py is the only caller. Nothing in a page is trusted to be within its bounds.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "light.h"

enum { NOTHING, BITS, FIXED, BYTES, LIST, GROUP }; /* As `Layout` in assembly.py. */
#define UNLOCKED_BYTES (256 << 10) /* Handing over the interpreter lock costs more than a smaller copy. */
#define MALFORMED "a page does not hold the values that it should"

typedef struct { i64 page, start, length; } Piece; /* Page -1 stands for nulls. */
typedef struct {
    Py_buffer view;
    Light light; /* Its form is 0 for a batch. */
    Bytes nodes, buffers, body;
    i64 length;                /* These describe the level of the type that is being copied. */
    Bytes valid, first, second; /* `valid.at` is NULL if no value is null. */
} Page;
typedef struct {
    Page *pages;
    i64 count, node, buffer;
    int met_nulls;
    PyObject *allocate;
} Job;

/* A little-endian number of up to 8 bytes, or -1 if it lies outside. */
static inline i64 number(Bytes in, i64 at, int size) {
    i64 value = 0;
    if (at < 0 || at > in.size - size) return -1;
    memcpy(&value, in.at + at, size);
    return value;
}

static inline Bytes part(Bytes in, i64 at, i64 size) {
    int inside = at >= 0 && size >= 0 && at <= in.size && size <= in.size - at;
    return inside ? (Bytes){in.at + at, size} : (Bytes){NULL, -1};
}

/* Where a field of a FlatBuffers table points, or -1. The fields are numbered by Arrow's Message.fbs. */
static i64 follow(Bytes in, i64 table, int field) {
    i64 slots = table - (int32_t)number(in, table, 4), slot = 4 + 2 * field;
    i64 offset = table >= 0 && slot < number(in, slots, 2) ? number(in, slots + slot, 2) : 0;
    i64 distance = offset > 0 ? number(in, table + offset, 4) : -1;
    return distance < 0 ? -1 : table + offset + distance;
}

static Bytes pairs(Bytes in, i64 at) { return part(in, at + 4, number(in, at, 4) * 16); }

static int parse(Page *page) {
    Bytes all = {page->view.buf, page->view.len}, head = part(all, 8, number(all, 4, 4));
    if (number(all, 0, 4) == COUNTING) {
        page->light = (Light){COUNTING, number(all, 4, 4), 8, .bytes = part(all, HEAD_BYTES, 8)};
        return all.size == HEAD_BYTES + 8 && number(all, 8, 4) == 8;
    }
    if (number(all, 0, 4) != UINT32_MAX) return light_parse(&page->light, all, 1);
    i64 batch = follow(head, number(head, 0, 4), 2);
    page->nodes = pairs(head, follow(head, batch, 1));
    page->buffers = pairs(head, follow(head, batch, 2));
    page->body = part(all, 8 + head.size, all.size - 8 - head.size);
    return page->nodes.at && page->buffers.at && follow(head, batch, 3) < 0;
}

static Bytes buffer(Page *page, i64 index) {
    return part(page->body, number(page->buffers, 16 * index, 8), number(page->buffers, 16 * index + 8, 8));
}

/* Moves every page on to the next level, and checks that its buffers are long enough. */
static int descend(Job *job, int layout, i64 width) {
    for (Page *page = job->pages; page < job->pages + job->count; page++) {
        if (!page->view.obj) continue;
        if (page->light.form) {
            int counts = page->light.form == COUNTING;
            int is_even = (counts || page->light.form == EVEN) && page->light.width == width;
            if (job->node || !((layout == BYTES && !counts) || (layout == FIXED && is_even))) return 0;
            page->length = page->light.count;
            continue;
        }
        i64 length = page->length = number(page->nodes, 16 * job->node, 8);
        page->valid = (Bytes){NULL, 0};
        if (length < 0 || length > INT32_MAX) return 0;
        if (layout == NOTHING || !length) continue;
        if (number(page->nodes, 16 * job->node + 8, 8)) {
            page->valid = buffer(page, job->buffer);
            job->met_nulls = 1;
            if (page->valid.size < (length + 7) / 8) return 0;
        }
        if (layout == GROUP) continue;
        page->first = buffer(page, job->buffer + 1);
        if (layout == BYTES) page->second = buffer(page, job->buffer + 2);
        i64 needed = layout == BITS ? (length + 7) / 8 : layout == FIXED ? length * width : 4 * length + 4;
        if (page->first.size < needed) return 0;
    }
    job->node++;
    job->buffer += layout == NOTHING ? 0 : layout == GROUP ? 1 : layout == BYTES ? 3 : 2;
    return 1;
}

/* Sets in `to`, which starts clear, the bits of `from`, or all of them if it is NULL. */
static inline void copy_bits(u8 *to, i64 at, const u8 *from, i64 start, i64 length) {
    for (i64 done = 0, step; done < length; done += step) {
        i64 source = start + done, target = at + done;
        if (!from && !(target & 7) && length - done >= 8) {
            step = (length - done) & ~7;
            memset(to + (target >> 3), 0xFF, step >> 3);
            continue;
        }
        step = Py_MIN(length - done, 8 - Py_MAX(target & 7, from ? source & 7 : 0));
        unsigned bits = from ? from[source >> 3] >> (source & 7) : 0xFF;
        to[target >> 3] |= (bits & ((1u << step) - 1)) << (target & 7);
    }
}

static inline void copy(u8 *to, const u8 *from, i64 size) {
    if (size == 8) memcpy(to, from, 8);
    else if (size == 4) memcpy(to, from, 4);
    else if (size) memcpy(to, from, size);
}

static inline int32_t offset_at(const u8 *offsets, i64 index) {
    int32_t offset;
    memcpy(&offset, offsets + 4 * index, 4);
    return offset;
}

/* Appends a new buffer to the list, and returns its bytes. */
static u8 *add_buffer(Job *job, PyObject *buffers, i64 size) {
    static u8 empty;
    Py_buffer view;
    PyObject *made = PyObject_CallFunction(job->allocate, "L", (long long)size);
    int failed = !made || PyList_Append(buffers, made) || PyObject_GetBuffer(made, &view, PyBUF_WRITABLE);
    Py_XDECREF(made);
    if (failed) return NULL;
    u8 *bytes = size ? view.buf : &empty;
    PyBuffer_Release(&view);
    return bytes;
}

static int fill(Job *job, int layout, i64 width, const Piece *pieces, const Piece *inner, i64 count,
                i64 length, int gaps, u8 *valid, u8 *first, u8 *second) {
    if (valid) memset(valid, 0, (length + 7) / 8);
    if (layout == BITS) memset(first, 0, (length + 7) / 8);
    if (layout == FIXED && gaps) memset(first, 0, length * width);
    int32_t *offsets = layout == BYTES || layout == LIST ? (int32_t *)first : NULL, end = 0;
    if (offsets) offsets[0] = 0;
    for (i64 i = 0, at = 0; i < count; at += pieces[i++].length) {
        Piece piece = pieces[i];
        if (piece.page < 0) {
            for (i64 j = 1; offsets && j <= piece.length; j++) offsets[at + j] = end;
            continue;
        }
        Page *page = &job->pages[piece.page];
        const u8 *from = page->first.at;
        if (valid) copy_bits(valid, at, page->valid.at, piece.start, piece.length);
        if (page->light.form == COUNTING) {
            uint64_t next = (uint64_t)number(page->light.bytes, 0, 8) + piece.start;
            for (i64 j = 0; j < piece.length; j++, next++) memcpy(first + (at + j) * 8, &next, 8);
            continue;
        }
        if (page->light.form) {
            u8 *to = offsets ? second + end : first + at * width;
            if (!light_copy(&page->light, piece.start, piece.length, to, offsets ? offsets + at + 1 : NULL, end))
                return 0;
            if (offsets) end += inner[i].length;
            continue;
        }
        if (layout == BITS) copy_bits(first, at, from, piece.start, piece.length);
        if (layout == FIXED) copy(first + at * width, from + piece.start * width, piece.length * width);
        if (!offsets) continue;
        uint32_t shift = (uint32_t)end - (uint32_t)inner[i].start;
        for (i64 j = 1; j <= piece.length; j++) offsets[at + j] = offset_at(from, piece.start + j) + shift;
        if (layout == BYTES) copy(second + end, page->second.at + inner[i].start, inner[i].length);
        end += inner[i].length;
    }
    return 1;
}

/* One level of a type, and those below it, as (length, buffers, children). */
static PyObject *level(Job *job, PyObject *shape, const Piece *pieces, i64 count) {
    int layout, gaps = 0, nullable = 0;
    long long width;
    i64 length = 0, inner_length = 0;
    u8 *valid = NULL, *first = NULL, *second = NULL;
    PyObject *members, *result = NULL;
    if (!PyArg_ParseTuple(shape, "iLO!", &layout, &width, &PyTuple_Type, &members)) return NULL;
    PyObject *buffers = PyList_New(0), *children = PyList_New(0);
    Piece *inner = layout >= BYTES ? PyMem_New(Piece, count + 1) : NULL; /* Their bytes, or their items. */
    if (!buffers || !children || (layout >= BYTES && !inner)) {
        PyErr_NoMemory();
        goto done;
    }
    if (!descend(job, layout, width)) goto malformed;
    for (i64 i = 0; i < count; i++) {
        Piece piece = pieces[i], items = {-1, 0, 0};
        Page *page = piece.page < 0 ? NULL : &job->pages[piece.page];
        if (page && piece.start + piece.length > page->length) goto malformed;
        length += piece.length;
        gaps |= !page && piece.length;
        nullable |= page && page->valid.at;
        if (!inner) continue;
        if (layout == GROUP) {
            items = (Piece){piece.page, piece.start * width, piece.length * width};
        } else if (page && page->light.form) {
            items = (Piece){piece.page, 0, light_size(&page->light, piece.start, piece.length)};
            if (items.length < 0) goto malformed;
        } else if (page) {
            i64 start = offset_at(page->first.at, piece.start);
            i64 stop = offset_at(page->first.at, piece.start + piece.length);
            if (start < 0 || stop < start || (layout == BYTES && stop > page->second.size)) goto malformed;
            items = (Piece){piece.page, start, stop - start};
        }
        if (!items.length) items.page = -1;
        inner[i] = items;
        if ((inner_length += items.length) > INT32_MAX) {
            PyErr_SetNone(PyExc_OverflowError);
            goto done;
        }
    }
    i64 size = layout == BITS ? (length + 7) / 8 : layout == FIXED ? length * width : 4 * length + 4;
    if (layout != NOTHING && (gaps || nullable)) {
        if (!(valid = add_buffer(job, buffers, (length + 7) / 8))) goto done;
    } else if (PyList_Append(buffers, Py_None)) {
        goto done;
    }
    if (layout != NOTHING && layout != GROUP && !(first = add_buffer(job, buffers, size))) goto done;
    if (layout == BYTES && !(second = add_buffer(job, buffers, inner_length))) goto done;
    PyThreadState *unlocked = size + inner_length > UNLOCKED_BYTES ? PyEval_SaveThread() : NULL;
    int is_filled = fill(job, layout, width, pieces, inner, count, length, gaps, valid, first, second);
    if (unlocked) PyEval_RestoreThread(unlocked);
    if (!is_filled) goto malformed;
    for (Py_ssize_t i = 0; inner && i < PyTuple_GET_SIZE(members); i++) {
        PyObject *child = level(job, PyTuple_GET_ITEM(members, i), inner, count);
        int failed = !child || PyList_Append(children, child);
        Py_XDECREF(child);
        if (failed) goto done;
    }
    result = Py_BuildValue("LOO", (long long)length, buffers, children);
    goto done;
malformed:
    PyErr_SetString(PyExc_ValueError, MALFORMED);
done:
    PyMem_Free(inner);
    Py_XDECREF(buffers);
    Py_XDECREF(children);
    return result;
}

/* Cuts the runs at the ends of pages, and puts nulls between them. Returns how many pieces, or -1 if the runs are
 * out of order or off the pages. Those for which there is no room are only counted. */
static i64 cut(Job *job, const i64 *bounds, const i64 *firsts, const i64 *stored, const i64 *lengths, i64 runs,
               i64 length, Piece *pieces, i64 room) {
    i64 count = 0, at = 0, page = 0;
#define ADD(...) do { if (count < room) pieces[count] = (Piece){__VA_ARGS__}; count++; } while (0)
    for (i64 run = 0; run < runs; run++) {
        i64 from = stored[run], left = lengths[run];
        if (firsts[run] < at || left < 0 || left > length - firsts[run] || !job->count) return -1;
        if (firsts[run] > at) ADD(-1, 0, firsts[run] - at);
        at = firsts[run] + left;
        for (i64 taken; left; from += taken, left -= taken) {
            if (from < bounds[2 * page] || from >= bounds[2 * page + 1]) {
                page = 0;
                for (i64 span = job->count; span > 1; span -= span / 2)
                    page += bounds[2 * (page + span / 2)] <= from ? span / 2 : 0;
                if (from < bounds[2 * page] || from >= bounds[2 * page + 1]) return -1;
            }
            taken = Py_MIN(left, bounds[2 * page + 1] - from);
            ADD(job->pages[page].view.obj ? page : -1, from - bounds[2 * page], taken);
        }
    }
    if (at < length) ADD(-1, 0, length - at);
    return count;
}

static PyObject *assemble(PyObject *module, PyObject *args) {
    PyObject *shape, *listed, *result = NULL;
    Py_buffer firsts, stored, lengths;
    long long length;
    Job job = {0};
    if (!PyArg_ParseTuple(args, "O!O!y*y*y*LO", &PyTuple_Type, &shape, &PyList_Type, &listed, &firsts, &stored,
                          &lengths, &length, &job.allocate))
        return NULL;
    i64 pages = PyList_GET_SIZE(listed), runs = firsts.len / 8, room = 2 * runs + pages + 1;
    job.pages = PyMem_Calloc(pages + 1, sizeof(Page));
    long long *bounds = PyMem_New(long long, 2 * pages + 1);
    Piece *pieces = PyMem_New(Piece, room);
    if (!job.pages || !bounds || !pieces) goto no_memory;
    if (stored.len != firsts.len || lengths.len != firsts.len || length < 0 || length > INT32_MAX) goto malformed;
    while (job.count < pages) {
        PyObject *batch;
        long long *ends = bounds + 2 * job.count;
        if (!PyArg_Parse(PyList_GET_ITEM(listed, job.count), "(LLO)", ends, ends + 1, &batch)) goto done;
        Page *page = &job.pages[job.count++];
        if (batch == Py_None) continue;
        if (PyObject_GetBuffer(batch, &page->view, PyBUF_SIMPLE)) goto done;
        if (!parse(page)) goto malformed;
    }
    i64 count;
    while ((count = cut(&job, (i64 *)bounds, firsts.buf, stored.buf, lengths.buf, runs, length, pieces, room)) > room) {
        PyMem_Free(pieces);
        if (!(pieces = PyMem_New(Piece, count))) goto no_memory;
        room = count;
    }
    if (count < 0) goto malformed;
    PyObject *levels = level(&job, shape, pieces, count);
    result = levels ? Py_BuildValue("NN", levels, PyBool_FromLong(job.met_nulls)) : NULL;
    goto done;
malformed:
    PyErr_SetString(PyExc_ValueError, MALFORMED);
    goto done;
no_memory:
    PyErr_NoMemory();
done:
    for (i64 page = 0; page < job.count; page++) PyBuffer_Release(&job.pages[page].view);
    PyMem_Free(job.pages);
    PyMem_Free(bounds);
    PyMem_Free(pieces);
    PyBuffer_Release(&firsts);
    PyBuffer_Release(&stored);
    PyBuffer_Release(&lengths);
    return result;
}

#define MOST_DISTINCT 4096
#define SLOT_BITS 14
typedef struct { uint64_t word; int32_t size, first; } Entry; /* `word` is all of a value of up to 8 bytes. */

/* Numbers values by their first appearance. Returns how many differ, or -1 if too many do, or too many hash alike. */
static i64 number_values(const u8 *offsets, Bytes text, i64 count, int32_t *restrict codes, Entry *entries,
                         uint16_t *slots) {
    i64 distinct = 0, steps_left = 4 * count + MOST_DISTINCT;
    for (i64 i = 0; i < count; i++) {
        i64 start = offset_at(offsets, i), size = offset_at(offsets, i + 1) - start;
        if (start < 0 || size < 0 || size > text.size - start) return -1;
        const u8 *value = text.at + start;
        uint64_t word = 0;
        if (__builtin_expect(size < 8 && text.size - start >= 8, 1)) {
            memcpy(&word, value, 8);
            word &= (1ULL << 8 * size) - 1;
        } else if (size >= 8) {
            for (i64 at = 0; at < size; at += 8)
                word = (word ^ word >> 29) * 0xBF58476D1CE4E5B9 + number(text, start + Py_MIN(at, size - 8), 8);
        } else if (size) {
            memcpy(&word, value, size);
        }
        u32 slot = (word + size) * 0x9E3779B97F4A7C15 >> (64 - SLOT_BITS), found;
        for (; (found = slots[slot]); slot = (slot + 1) % (1 << SLOT_BITS)) {
            Entry *known = entries + found - 1;
            if (known->word == word && known->size == size &&
                (size <= 8 || !memcmp(text.at + offset_at(offsets, known->first), value, size)))
                break;
            if (!steps_left--) return -1;
        }
        if (!found) {
            if (distinct == MOST_DISTINCT) return -1;
            entries[distinct] = (Entry){word, size, i};
            slots[slot] = found = ++distinct;
        }
        codes[i] = found - 1;
    }
    return distinct;
}

static PyObject *encode(PyObject *module, PyObject *args) {
    Py_buffer offsets, text, codes;
    PyObject *firsts = NULL;
    if (!PyArg_ParseTuple(args, "y*y*w*", &offsets, &text, &codes)) return NULL;
    struct { Entry entries[MOST_DISTINCT]; uint16_t slots[1 << SLOT_BITS]; } *table = PyMem_Calloc(1, sizeof *table);
    if (!table) {
        PyErr_NoMemory();
    } else if (offsets.len < codes.len + 4) {
        PyErr_SetString(PyExc_ValueError, MALFORMED);
    } else {
        PyThreadState *unlocked = codes.len > UNLOCKED_BYTES ? PyEval_SaveThread() : NULL;
        Bytes all = {text.buf, text.len};
        i64 distinct = number_values(offsets.buf, all, codes.len / 4, codes.buf, table->entries, table->slots);
        if (unlocked) PyEval_RestoreThread(unlocked);
        firsts = distinct < 0 ? Py_NewRef(Py_None) : PyBytes_FromStringAndSize(NULL, 4 * distinct);
        for (i64 i = 0; firsts && i < distinct; i++)
            memcpy(PyBytes_AS_STRING(firsts) + 4 * i, &table->entries[i].first, 4);
    }
    PyMem_Free(table);
    PyBuffer_Release(&offsets);
    PyBuffer_Release(&text);
    PyBuffer_Release(&codes);
    return firsts;
}

static PyMethodDef methods[] = {{"assemble", assemble, METH_VARARGS, NULL},
                                {"encode", encode, METH_VARARGS, NULL},
                                {NULL, NULL, 0, NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_assembly", NULL, 0, methods};

PyMODINIT_FUNC PyInit__assembly(void) { return PyModuleDef_Init(&definition); }
