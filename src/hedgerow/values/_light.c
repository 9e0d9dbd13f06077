/* Writes a flat column without nulls as light pages, each in whichever form is smallest or nearly so.
 * values/light.py is the only caller. The same values always give the same bytes.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "light.h"

#define UNLOCKED_BYTES (4 << 20)
#define LONGEST_ENTRY 255
#define SAMPLE 64        /* If this many values all differ, the page is taken to have too many for codes. */
#define SPARE_BYTES 1024 /* An attempt may write this much more than the plain form before it gives up. */

/* The values of one page. They have `offsets`, or else one `width`. */
typedef struct { const u8 *data; const int32_t *offsets; i64 width, count; } Values;

static inline i64 start_of(Values in, i64 i) { return in.offsets ? in.offsets[i] : i * in.width; }
static inline Bytes value_at(Values in, i64 i) {
    return (Bytes){in.data + start_of(in, i), start_of(in, i + 1) - start_of(in, i)};
}

static u8 *put_u32(u8 *to, u32 number) { return (u8 *)memcpy(to, &number, 4) + 4; }
static u8 *put_head(u8 *to, u32 form, u32 count, u32 given) {
    return put_u32(put_u32(put_u32(to, form), count), given);
}

/* The same values without offsets, if they have one width. */
static Values evened(Values in) {
    if (!in.offsets) return in;
    int32_t width = in.offsets[1] - in.offsets[0], differ = 0;
    for (i64 i = 1; i < in.count; i++) differ |= (in.offsets[i + 1] - in.offsets[i]) ^ width;
    return differ ? in : (Values){in.data + in.offsets[0], NULL, width, in.count};
}

/* Each of these returns the end of what it wrote, or NULL if the form does not suit or would pass `limit`. */

static u8 *put_plain(u8 *to, Values in) {
    i64 first = start_of(in, 0), size = start_of(in, in.count) - first;
    to = put_head(to, in.offsets ? UNEVEN : EVEN, in.count, in.offsets ? 0 : in.width);
    for (i64 i = 0; in.offsets && i <= in.count; i++) to = put_u32(to, in.offsets[i] - first);
    if (size) memcpy(to, in.data + first, size);
    return to + size;
}

static inline u8 is_not_hex(u8 digit) { return ((u8)(digit - '0') > 9) & ((u8)(digit - 'a') > 5); }

static int read_hex(u8 *restrict to, const u8 *restrict from, i64 size) {
    u8 wrong = 0;
    for (i64 i = 0; i < 2 * size; i++) wrong |= is_not_hex(from[i]);
    for (i64 i = 0, count = wrong ? 0 : size; i < count; i++) {
        uint16_t pair;
        memcpy(&pair, from + 2 * i, 2);
        pair = (pair & 0x0F0F) + 9 * (pair >> 6 & 0x0101);
        to[i] = pair << 4 | pair >> 8;
    }
    return !wrong;
}

static u8 *put_hex(u8 *to, Values in) {
    i64 size = in.count * in.width / 2;
    if (in.offsets || !in.width || in.width % 2) return NULL;
    to = put_head(to, HEX, in.count, in.width / 2);
    return read_hex(to, in.data, Py_MIN(size, SAMPLE)) && read_hex(to, in.data, size) ? to + size : NULL;
}

/* Values of one size, up to 8 bytes, are equal if these are. */
static inline uint64_t gist(Bytes value) {
    uint64_t word = 0, sum = 0;
    const u8 *at = value.at;
    if (value.size < 4) return value.size ? at[0] | at[value.size / 2] << 8 | at[value.size - 1] << 16 : 0;
    if (value.size <= 8) return u32_at(at, 0) | (uint64_t)u32_at(at + value.size - 4, 0) << 32;
    for (i64 i = 0; i < value.size; i += 8) {
        memcpy(&word, at + Py_MIN(i, value.size - 8), 8);
        sum = (sum ^ sum >> 29 ^ word) * 0x9E3779B97F4A7C15;
    }
    return sum;
}

static u8 *put_coded(u8 *to, Values in, const u8 *limit) {
    uint16_t slots[8 * MOST_ENTRIES] = {0};
    uint64_t gists[MOST_ENTRIES];
    Bytes entries[MOST_ENTRIES];
    u8 *codes = to + HEAD_BYTES;
    i64 count = 0, entry_bytes = 0;
    if (!in.offsets && !in.width) return NULL;
    for (i64 i = 0; i < in.count; i++) {
        Bytes value = value_at(in, i);
        if (value.size > LONGEST_ENTRY) return NULL;
        uint64_t sum = gist(value), slot = sum * 0x9E3779B97F4A7C15 >> 53;
        int code;
        for (; (code = slots[slot] - 1) >= 0; slot = (slot + 1) % (8 * MOST_ENTRIES))
            if (gists[code] == sum && entries[code].size == value.size &&
                (value.size <= 8 || !memcmp(entries[code].at, value.at, value.size)))
                break;
        if (code < 0) {
            if (count == MOST_ENTRIES || (count == i && i == SAMPLE)) return NULL;
            code = count++;
            slots[slot] = count, gists[code] = sum, entries[code] = value, entry_bytes += value.size;
        }
        codes[i] = code;
    }
    int bits = code_bits(count);
    i64 code_bytes = (in.count * bits + 7) / 8;
    if (2 * HEAD_BYTES + code_bytes + (in.offsets ? 4 * count + 4 : 0) + entry_bytes > limit - to) return NULL;
    for (i64 at = 0, i = 0; bits < 8 && at < code_bytes; at++) {
        u8 packed = 0;
        for (int shift = 0; shift < 8 && i < in.count; shift += bits) packed |= codes[i++] << shift;
        codes[at] = packed;
    }
    put_head(to, CODED, in.count, count);
    to = put_head(codes + code_bytes, in.offsets ? UNEVEN : EVEN, count, in.offsets ? 0 : in.width);
    for (i64 i = 0, end = 0; in.offsets && i <= count; end += i < count ? entries[i].size : 0, i++)
        to = put_u32(to, end);
    for (i64 i = 0; i < count; to += entries[i++].size) copy_few(to, entries[i].at, entries[i].size);
    return to;
}

static inline i64 shared_head(const u8 *a, const u8 *b, i64 most) {
    i64 size = 0;
    while (size + 8 <= most && !memcmp(a + size, b + size, 8)) size += 8;
    while (size < most && a[size] == b[size]) size++;
    return size;
}

static u8 *put_edited(u8 *to, Values in, const u8 *limit) {
    i64 table = HEAD_BYTES + 3 * in.count + 4 * blocks_of(in.count), room = limit - to - table;
    if (room <= 0) return NULL;
    u8 *sizes = put_head(to, EDITS, in.count, 0), *heads = sizes + in.count, *tails = heads + in.count;
    u8 *middles = to + table;
    i64 at = 0;
    Bytes last = {0};
    for (i64 i = 0; i < in.count; i++) {
        if (i % EDITS_IN_BLOCK == 0) {
            if (i >= SAMPLE && at * in.count > room * i) return NULL; /* It is not on course to fit. */
            put_u32(tails + in.count + 4 * (i / EDITS_IN_BLOCK), at);
            last.size = 0;
        }
        Bytes value = value_at(in, i);
        if (value.size > LONGEST_EDITED) return NULL;
        i64 head = shared_head(value.at, last.at, Py_MIN(value.size, last.size)), tail = 0;
        for (i64 most = Py_MIN(value.size - head, last.size); tail < most; tail++)
            if (value.at[value.size - 1 - tail] != last.at[last.size - 1 - tail]) break;
        i64 middle = value.size - head - tail;
        if (at + middle > room) return NULL;
        copy_few(middles + at, value.at + head, middle);
        sizes[i] = value.size, heads[i] = head, tails[i] = tail;
        at += middle, last = value;
    }
    return middles + at;
}

/* A form that is slower to read must save a quarter. */
static u8 *put_page(u8 *to, Values given) {
    Values in = evened(given);
    i64 size = start_of(in, in.count) - start_of(in, 0), plain = size + (in.offsets ? 4 * in.count : 0);
    u8 *end = put_coded(to, in, to + plain * 3 / 4);
    if (end || !given.offsets) return end ? end : put_plain(to, in);
    if ((end = put_edited(to, in, to + plain * 3 / 8)) || (end = put_hex(to, in))) return end;
    return (end = put_edited(to, in, to + plain * 3 / 4)) ? end : put_plain(to, in);
}

/* Where a page from `start` stops: it has one value, or as many as take `page_bytes` in an array. */
static i64 stop_of(Values in, i64 start, i64 page_bytes) {
    i64 low = start + 1, high = in.count;
    while (low < high) {
        i64 middle = (low + high + 1) / 2;
        i64 size = start_of(in, middle) - start_of(in, start) + (in.offsets ? 4 * (middle - start) : 0);
        if (size <= page_bytes) low = middle;
        else high = middle - 1;
    }
    return low;
}

static PyObject *encode(PyObject *module, PyObject *args) {
    Py_buffer offsets, data;
    long long width, count, page_bytes;
    PyObject *bounds = NULL, *pages = NULL, *result = NULL;
    if (!PyArg_ParseTuple(args, "y*y*LLL", &offsets, &data, &width, &count, &page_bytes)) return NULL;
    Values all = {data.buf, offsets.len ? offsets.buf : NULL, width, count};
    int wrong = count < 1 || count > INT32_MAX || width < 0 || width > INT32_MAX;
    wrong = wrong || (all.offsets ? offsets.len != 4 * count + 4 || all.offsets[0] < 0 : !width);
    for (i64 i = 0, checked = all.offsets && !wrong ? count : 0; i < checked; i++)
        wrong |= all.offsets[i] > all.offsets[i + 1];
    if (wrong || start_of(all, count) > data.len) {
        PyErr_SetString(PyExc_ValueError, "the buffers do not hold these values");
        goto done;
    }
    i64 number = 0, room = start_of(all, count) - start_of(all, 0) + offsets.len + SPARE_BYTES;
    for (i64 start = 0; start < count; start = stop_of(all, start, page_bytes)) number++;
    if (!(bounds = PyBytes_FromStringAndSize(NULL, 16 * (number + 1)))) goto done;
    if (!(pages = PyBytes_FromStringAndSize(NULL, room + number * (HEAD_BYTES + 4)))) goto done;
    i64 *starts = (i64 *)PyBytes_AS_STRING(bounds), *places = starts + number + 1;
    u8 *first = (u8 *)PyBytes_AS_STRING(pages);
    PyThreadState *unlocked = room > UNLOCKED_BYTES ? PyEval_SaveThread() : NULL;
    starts[0] = places[0] = 0;
    for (i64 page = 0; page < number; page++) {
        i64 start = starts[page], stop = starts[page + 1] = stop_of(all, start, page_bytes);
        Values in = {all.data + (all.offsets ? 0 : start * width), all.offsets ? all.offsets + start : NULL, width,
                     stop - start};
        places[page + 1] = put_page(first + places[page], in) - first;
    }
    if (unlocked) PyEval_RestoreThread(unlocked);
    result = PyTuple_Pack(2, bounds, pages);
done:
    Py_XDECREF(bounds);
    Py_XDECREF(pages);
    PyBuffer_Release(&offsets);
    PyBuffer_Release(&data);
    return result;
}

static PyObject *length_range(PyObject *module, PyObject *given) {
    Py_buffer offsets;
    if (PyObject_GetBuffer(given, &offsets, PyBUF_SIMPLE)) return NULL;
    u32 least = UINT32_MAX, most = 0;
    for (i64 i = 1, count = offsets.len / 4; i < count; i++) {
        u32 length = u32_at(offsets.buf, i) - u32_at(offsets.buf, i - 1);
        least = Py_MIN(least, length), most = Py_MAX(most, length);
    }
    PyBuffer_Release(&offsets);
    return Py_BuildValue("II", least, most);
}

static PyMethodDef methods[] = {{"encode", encode, METH_VARARGS}, {"length_range", length_range, METH_O}, {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_light", NULL, 0, methods};

PyMODINIT_FUNC PyInit__light(void) { return PyModuleDef_Init(&definition); }
