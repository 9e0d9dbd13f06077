/* Writes a flat column without nulls as light pages, each in whichever form is smallest or nearly so, and checks
 * those that come from outside. values/light.py is the only caller. The same values always give the same bytes.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "light.h"

#define UNLOCKED_BYTES (4 << 20)
#define LONGEST_ENTRY 255
#define SAMPLE 64        /* If this many values all differ, the page is taken to have too many for codes. */
#define SPARE_BYTES 1024 /* An attempt may write this much more than the plain form before it gives up. */
#define PAGE_EXTRA_BYTES (HEAD_BYTES + 4) /* A page takes no more than this beyond its values' array. */

#if defined(__x86_64__) && defined(__GLIBC__)
#define FOR_EACH_PROCESSOR __attribute__((flatten, target_clones("avx2", "default")))
#else
#define FOR_EACH_PROCESSOR
#endif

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
FOR_EACH_PROCESSOR static u8 *put_page(u8 *to, Values given) {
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

/* Whether the values lie in turn within this many bytes. */
FOR_EACH_PROCESSOR static int lie_within(Values in, i64 size) {
    int wrong = start_of(in, 0) < 0 || start_of(in, in.count) > size;
    for (i64 i = 0, count = in.offsets ? in.count : 0; i < count; i++) wrong |= in.offsets[i] > in.offsets[i + 1];
    return !wrong;
}

static PyObject *refuse(const char *why) { return PyErr_SetString(PyExc_ValueError, why), NULL; }

static PyObject *list_of(const i64 *numbers, i64 count) {
    PyObject *list = PyList_New(count);
    for (i64 i = 0; list && i < count; i++) {
        PyObject *number = PyLong_FromLongLong(numbers[i]);
        if (number) PyList_SET_ITEM(list, i, number);
        else Py_CLEAR(list);
    }
    return list;
}

static PyObject *encode_all(Values all, i64 page_bytes) {
    i64 number = 0, plain = start_of(all, all.count) - start_of(all, 0) + (all.offsets ? 4 * all.count : 0);
    for (i64 start = 0; start < all.count; start = stop_of(all, start, page_bytes)) number++;
    i64 *starts = PyMem_New(i64, 2 * number + 2);
    if (!starts) return PyErr_NoMemory();
    PyObject *pages = PyBytes_FromStringAndSize(NULL, plain + SPARE_BYTES + number * PAGE_EXTRA_BYTES), *result = NULL;
    if (!pages) goto done;
    i64 *places = starts + number + 1;
    u8 *first = (u8 *)PyBytes_AS_STRING(pages);
    PyThreadState *unlocked = plain > UNLOCKED_BYTES ? PyEval_SaveThread() : NULL;
    starts[0] = places[0] = 0;
    for (i64 page = 0; page < number; page++) {
        i64 start = starts[page], stop = starts[page + 1] = stop_of(all, start, page_bytes);
        Values in = {all.data + start * all.width, all.offsets ? all.offsets + start : NULL, all.width, stop - start};
        places[page + 1] = put_page(first + places[page], in) - first;
    }
    if (unlocked) PyEval_RestoreThread(unlocked);
    if (!_PyBytes_Resize(&pages, places[number]))
        result = Py_BuildValue("LNNN", (long long)plain, list_of(starts, number + 1), list_of(places, number + 1),
                               PyMemoryView_FromObject(pages));
done:
    Py_XDECREF(pages);
    PyMem_Free(starts);
    return result;
}

static inline int is_size(i64 number) { return 0 <= number && number <= INT32_MAX; }

static PyObject *encode(PyObject *module, PyObject *args) {
    Py_buffer offsets, data;
    long long width, first, count, page_bytes;
    if (!PyArg_ParseTuple(args, "y*y*LLLL", &offsets, &data, &width, &first, &count, &page_bytes)) return NULL;
    Values all = {data.buf, NULL, width, count};
    int fits = count && is_size(count) && is_size(first) && is_size(width);
    fits = fits && (width ? first * width <= data.len : 4 * (first + count + 1) <= offsets.len);
    if (fits) all.data += first * width, all.offsets = width ? NULL : (int32_t *)offsets.buf + first;
    fits = fits && lie_within(all, data.len - first * width);
    PyObject *result = fits ? encode_all(all, page_bytes) : refuse("the buffers do not hold these values");
    PyBuffer_Release(&offsets);
    PyBuffer_Release(&data);
    return result;
}

/* An array in the making. */
typedef struct { PyObject *offsets, *data; int32_t *ends; u8 *bytes; } Made;

static int make(Made *made, i64 width, i64 count, i64 size) {
    if (!(made->offsets = PyBytes_FromStringAndSize(NULL, width ? 0 : 4 * count + 4))) return 0;
    if (!(made->data = PyBytes_FromStringAndSize(NULL, size))) return Py_DECREF(made->offsets), 0;
    made->bytes = (u8 *)PyBytes_AS_STRING(made->data);
    made->ends = width ? NULL : (int32_t *)PyBytes_AS_STRING(made->offsets);
    if (made->ends) made->ends[0] = 0;
    return 1;
}

/* The item if it is a size, or else -1. */
static i64 size_at(PyObject *list, i64 index) {
    int overflow;
    PyObject *item = PyList_GET_ITEM(list, index);
    i64 number = PyLong_Check(item) ? PyLong_AsLongLongAndOverflow(item, &overflow) : -1;
    return is_size(number) ? number : -1;
}

/* Whether the pages have just `count` values of `size` bytes, which this copies. */
FOR_EACH_PROCESSOR
static int copy_pages(Bytes in, PyObject *starts, PyObject *places, i64 width, i64 count, i64 size, Made *to) {
    i64 start = 0, place = 0, end = 0;
    if (size_at(starts, 0) || size_at(places, 0)) return 0;
    for (i64 i = 1; i < PyList_GET_SIZE(starts); i++) {
        Light page;
        i64 stop = size_at(starts, i), next = size_at(places, i);
        if (stop <= start || stop > count || next < place || next > in.size) return 0;
        if (!light_parse(&page, (Bytes){in.at + place, next - place}, 1) || page.count != stop - start) return 0;
        if (width && (page.form != EVEN || page.width != width)) return 0;
        i64 more = light_size(&page, 0, page.count);
        if (more < 0 || more > size - end) return 0;
        if (next - place > more + (width ? 0 : 4 * (stop - start)) + PAGE_EXTRA_BYTES) return 0;
        if (!light_copy(&page, 0, page.count, to->bytes + end, width ? NULL : to->ends + start + 1, end)) return 0;
        start = stop, place = next, end += more;
    }
    return start == count && place == in.size && end == size;
}

FOR_EACH_PROCESSOR static int is_ascii(const u8 *text, i64 size) {
    u8 bits = 0;
    for (i64 at = 0; at < size && bits < 128; at += 1024)
        for (i64 i = at, stop = Py_MIN(size, at + 1024); i < stop; i++) bits |= text[i];
    return bits < 128;
}

static PyObject *expand(PyObject *module, PyObject *args) {
    Py_buffer pages;
    PyObject *starts, *places, *result = NULL;
    long long width, count, plain, page_bytes;
    Made made;
    if (!PyArg_ParseTuple(args, "y*O!O!LLLL", &pages, &PyList_Type, &starts, &PyList_Type, &places, &width, &count,
                          &plain, &page_bytes))
        return NULL;
    i64 bounds = PyList_GET_SIZE(starts);
    i64 size = is_size(count) && is_size(plain) && is_size(width) ? plain - (width ? 0 : 4 * count) : -1;
    int fits = size >= 0 && bounds > 1 && bounds == PyList_GET_SIZE(places);
    if (fits && make(&made, width, count, size)) {
        Values all = {made.bytes, made.ends, width, count};
        fits = copy_pages((Bytes){pages.buf, pages.len}, starts, places, width, count, size, &made);
        fits = fits && lie_within(all, size);
        for (i64 i = 1; fits && i < bounds; i++)
            fits = size_at(starts, i) == stop_of(all, size_at(starts, i - 1), page_bytes);
        if (fits)
            result = PyTuple_Pack(3, made.offsets, made.data, !width && is_ascii(made.bytes, size) ? Py_True : Py_False);
        Py_DECREF(made.offsets);
        Py_DECREF(made.data);
    }
    PyBuffer_Release(&pages);
    return fits ? result : refuse("its light pages are malformed");
}

static PyObject *gather_all(Values in, const i64 *order, i64 count) {
    Made made;
    i64 size = 0;
    for (i64 i = 0; i < count; i++) {
        if (order[i] < 0 || order[i] >= in.count) return refuse("there is no value at such an index");
        size += value_at(in, order[i]).size;
    }
    if (!is_size(size)) return refuse("these values take too many bytes");
    if (!make(&made, in.width, count, size)) return NULL;
    for (i64 i = 0, end = 0; i < count; i++) {
        Bytes value = value_at(in, order[i]);
        copy_few(made.bytes + end, value.at, value.size);
        end += value.size;
        if (made.ends) made.ends[i + 1] = end;
    }
    return Py_BuildValue("NN", made.offsets, made.data);
}

static PyObject *gather(PyObject *module, PyObject *args) {
    PyObject *offsets, *data;
    Py_buffer order;
    long long width;
    if (!PyArg_ParseTuple(args, "SSLy*", &offsets, &data, &width, &order)) return NULL;
    i64 size = PyBytes_GET_SIZE(data), count = width ? size / width : PyBytes_GET_SIZE(offsets) / 4 - 1;
    Values in = {(u8 *)PyBytes_AS_STRING(data), width ? NULL : (int32_t *)PyBytes_AS_STRING(offsets), width, count};
    PyObject *result = count > 0 && lie_within(in, size) ? gather_all(in, order.buf, order.len / 8)
                                                         : refuse("the buffers do not hold these values");
    PyBuffer_Release(&order);
    return result;
}

static PyObject *may_contain(PyObject *module, PyObject *args) {
    Py_buffer pages;
    PyObject *places;
    char byte;
    if (!PyArg_ParseTuple(args, "y*O!c", &pages, &PyList_Type, &places, &byte)) return NULL;
    int may = 0;
    for (i64 i = 1; !may && i < PyList_GET_SIZE(places); i++) {
        Light page;
        i64 place = size_at(places, i - 1), next = size_at(places, i);
        may = place < 0 || next < place || next > pages.len ||
              !light_parse(&page, (Bytes){(u8 *)pages.buf + place, next - place}, 1) ||
              (page.form == HEX ? !is_not_hex(byte) : !!memchr(page.bytes.at, byte, page.bytes.size));
    }
    PyBuffer_Release(&pages);
    return PyBool_FromLong(may);
}

FOR_EACH_PROCESSOR static PyObject *length_range(PyObject *module, PyObject *given) {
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

static PyMethodDef methods[] = {{"encode", encode, METH_VARARGS}, {"expand", expand, METH_VARARGS},
                                {"gather", gather, METH_VARARGS}, {"may_contain", may_contain, METH_VARARGS},
                                {"length_range", length_range, METH_O}, {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_light", NULL, 0, methods};

PyMODINIT_FUNC PyInit__light(void) { return PyModuleDef_Init(&definition); }
