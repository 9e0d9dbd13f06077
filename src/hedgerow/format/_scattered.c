/* The steps of a scan or a look-up that are taken for each scattered value or id. See _scattered.pyi. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

typedef uint64_t u64;

#define POSITION_BITS 16
#define ROWS (((u64)1 << 17) - 1) /* These three are as in states.py. */
#define LIVE ((u64)1 << 17)
#define MASKED ((u64)1 << 39)

#if defined(__x86_64__) && defined(__GLIBC__)
#define FOR_EACH_PROCESSOR __attribute__((target_clones("avx2", "default")))
#else
#define FOR_EACH_PROCESSOR
#endif

/* An array of 64-bit words, with any step and alignment. The call's arguments keep it alive. */
typedef struct { char *first; Py_ssize_t step; size_t count; } Words;

static int as_words(PyObject *array, Words *words) {
    Py_buffer view;
    if (PyObject_GetBuffer(array, &view, PyBUF_STRIDES) < 0) return 0;
    int fits = view.ndim == 1 && view.itemsize == 8;
    if (fits) *words = (Words){view.buf, view.strides[0], view.shape[0]};
    else PyErr_SetString(PyExc_ValueError, "this takes lists of 64-bit words");
    PyBuffer_Release(&view);
    return fits;
}

static inline u64 at(Words words, size_t index) {
    u64 word;
    memcpy(&word, words.first + (Py_ssize_t)index * words.step, 8);
    return word;
}

static PyObject *filled(size_t count, int byte) {
    PyObject *result = count < PY_SSIZE_T_MAX / 8 ? PyByteArray_FromStringAndSize(NULL, 8 * count) : PyErr_NoMemory();
    if (result) memset(PyByteArray_AS_STRING(result), byte, 8 * count);
    return result;
}

static inline u64 *words_of(PyObject *result) { return (u64 *)PyByteArray_AS_STRING(result); }
static PyObject *misfit(void) { return PyErr_Format(PyExc_ValueError, "these arrays do not fit each other"); }

FOR_EACH_PROCESSOR static int place_all(Words masks, Words before, Words queries, Words details, Words addresses, u64 *stored) {
    for (size_t i = 0, count = at(before, masks.count); i < queries.count; i++) {
        u64 query = at(queries, i);
        if (query >= masks.count) return 0;
        for (u64 mask = at(masks, query), detail = at(details, i), left = detail & mask; left; left &= left - 1) {
            u64 below = (left - 1) & ~left, row = at(before, query) + __builtin_popcountll(mask & below);
            if (row >= count) return 0;
            stored[row] = Py_MAX(stored[row], at(addresses, i) + __builtin_popcountll(detail & below));
        }
    }
    return 1;
}

static PyObject *place(PyObject *self, PyObject *args) {
    Words masks, before, queries, details, addresses;
    if (!PyArg_ParseTuple(args, "O&O&O&O&O&", as_words, &masks, as_words, &before, as_words, &queries, as_words, &details,
                          as_words, &addresses)) return NULL;
    if (before.count != masks.count + 1 || details.count != queries.count || addresses.count != queries.count) return misfit();
    PyObject *result = filled(at(before, masks.count), 0);
    if (result && !place_all(masks, before, queries, details, addresses, words_of(result))) Py_SETREF(result, misfit());
    return result;
}

FOR_EACH_PROCESSOR static void pick_all(Words words, Words masks, Words before, Words stored, Words rows, Words numbers, u64 *picks) {
    for (size_t i = 0, query = 0; words.count && i < rows.count; i++) {
        u64 word = at(rows, i) >> 6, bit = 1ULL << at(rows, i) % 64;
        query += query + 1 < words.count && at(words, query) < word;
        if (at(words, query) != word) {
            query = 0;
            for (size_t left = words.count, half; (half = left / 2); left -= half) query += at(words, query + half) <= word ? half : 0;
        }
        u64 mask = at(masks, query), row = at(before, query) + __builtin_popcountll(mask & (bit - 1));
        if (at(words, query) == word && mask & bit && row < stored.count && at(stored, row) >> POSITION_BITS == at(numbers, i)) picks[row] = i;
    }
}

static PyObject *pick(PyObject *self, PyObject *args) {
    Words words, masks, before, stored, rows, numbers;
    if (!PyArg_ParseTuple(args, "O&O&O&O&O&O&", as_words, &words, as_words, &masks, as_words, &before, as_words, &stored,
                          as_words, &rows, as_words, &numbers)) return NULL;
    if (words.count != masks.count || before.count != masks.count + 1 || rows.count != numbers.count) return misfit();
    PyObject *result = filled(stored.count, 0xFF);
    if (result) pick_all(words, masks, before, stored, rows, numbers, words_of(result));
    return result;
}

FOR_EACH_PROCESSOR static void join_all(const uint8_t *restrict planes, size_t count, u64 *restrict words) {
    for (size_t i = 0; i < count; i++)
        for (int plane = 0; plane < 8; plane++) words[i] |= (u64)planes[plane * count + i] << 8 * plane;
}

static PyObject *join_planes(PyObject *self, PyObject *args) {
    const uint8_t *planes;
    Py_ssize_t bytes;
    unsigned long long row;
    if (!PyArg_ParseTuple(args, "y#K", &planes, &bytes, &row)) return NULL;
    size_t count = bytes / 16;
    PyObject *result = filled(2 * count, 0);
    if (!result) return NULL;
    u64 *words = words_of(result);
    join_all(planes, count, words);
    join_all(planes + 8 * count, count, words + count);
    for (size_t i = 0; i < count; i++) words[i] = row += words[i];
    return result;
}

FOR_EACH_PROCESSOR static void split_all(const u64 *restrict words, size_t count, uint8_t *restrict planes) {
    for (int plane = 0; plane < 8; plane++)
        for (size_t i = 0; i < count; i++) planes[plane * count + i] = words[i] >> 8 * plane;
}

static PyObject *split_planes(PyObject *self, PyObject *args) {
    Words rows, numbers;
    if (!PyArg_ParseTuple(args, "O&O&", as_words, &rows, as_words, &numbers)) return NULL;
    if (rows.count != numbers.count) return misfit();
    size_t count = rows.count;
    PyObject *joined = filled(2 * count, 0), *result = joined ? filled(2 * count, 0) : NULL;
    if (result) {
        u64 *words = words_of(joined);
        for (size_t i = 0; i < count; i++) words[i] = at(rows, i) - at(rows, i - !!i), words[count + i] = at(numbers, i);
        split_all(words, count, (uint8_t *)words_of(result));
        split_all(words + count, count, (uint8_t *)(words_of(result) + count));
    }
    Py_XDECREF(joined);
    return result;
}

/* A version's tail as a hash table, and the leaves that were last taken from a dict. */
#define RECENT_LEAVES 2048
typedef struct { u64 after, state; } Entry; /* `after` is the number plus 1. */
typedef struct { u64 after; const char *states; } Recent; /* `after` is the leaf's index plus 1. */
typedef struct { Entry *tail; u64 lowest; int shift, leaf_bits; PyObject *leaves; Recent recent[RECENT_LEAVES]; } States;

static inline Entry *entry_for(States *in, u64 number) {
    u64 place = number * 0x9E3779B97F4A7C15 >> in->shift;
    while (in->tail[place].after && in->tail[place].after != number + 1) place = (place + 1) & UINT64_MAX >> in->shift;
    return in->tail + place;
}

static int read_tail(States *in, PyObject *tail) {
    PyObject *number, *state;
    for (in->shift = 60; UINT64_MAX >> in->shift < 8 * (u64)PyDict_GET_SIZE(tail);) in->shift--;
    if (!(in->tail = PyMem_Calloc((UINT64_MAX >> in->shift) + 1, sizeof(Entry)))) return !!PyErr_NoMemory();
    for (Py_ssize_t i = 0; !PyErr_Occurred() && PyDict_Next(tail, &i, &number, &state);) {
        Entry entry = {PyLong_AsLongLong(number) + 1, PyLong_AsLongLong(state)};
        *entry_for(in, entry.after - 1) = entry;
        in->lowest = Py_MIN(in->lowest, entry.after - 1);
    }
    return !PyErr_Occurred();
}

static int recall_leaf(States *in, u64 index, Recent *recent) {
    Words states = {NULL, 8, 1 << in->leaf_bits};
    PyObject *key = PyLong_FromUnsignedLongLong(index), *leaf = key ? PyDict_SetDefault(in->leaves, key, Py_None) : NULL;
    Py_XDECREF(key);
    if (!leaf || (leaf != Py_None && !as_words(leaf, &states))) return 0;
    *recent = (Recent){index + 1, states.first};
    return (states.step == 8 && states.count == 1 << in->leaf_bits) || misfit();
}

static int find_states(States *in, Words numbers, u64 *restrict states) {
    const u64 lowest = in->lowest, bits = in->leaf_bits;
    for (size_t i = 0; i < numbers.count; i++) {
        u64 number = at(numbers, i), index = number >> bits;
        Recent *leaf = in->recent + index % RECENT_LEAVES;
        Entry *found = number < lowest ? NULL : entry_for(in, number);
        if (found && found->after) states[i] = found->state;
        else if (leaf->after != index + 1 && !recall_leaf(in, index, leaf)) return 0;
        else if (leaf->states) memcpy(states + i, leaf->states + 8 * (number - (index << bits)), 8);
    }
    return 1;
}

static PyObject *states_of(PyObject *self, PyObject *args) {
    Words numbers;
    PyObject *tail;
    States in = {.lowest = UINT64_MAX};
    if (!PyArg_ParseTuple(args, "O&O!O!i", as_words, &numbers, &PyDict_Type, &tail, &PyDict_Type, &in.leaves, &in.leaf_bits))
        return NULL;
    PyObject *result = read_tail(&in, tail) ? filled(numbers.count, 0) : NULL;
    if (result && !find_states(&in, numbers, words_of(result))) Py_CLEAR(result);
    PyMem_Free(in.tail);
    return result;
}

static PyObject *note_held(PyObject *self, PyObject *args) {
    Words queries, addresses, states;
    Py_buffer rows, revisions;
    if (!PyArg_ParseTuple(args, "O&O&O&w*w*", as_words, &queries, as_words, &addresses, as_words, &states, &rows, &revisions))
        return NULL;
    int fits = queries.count == addresses.count && queries.count == states.count && rows.len == revisions.len, has_masked = 0;
    for (size_t i = 0; fits && i < queries.count; i++) {
        u64 query = at(queries, i), state = at(states, i), *row = rows.buf, *revision = revisions.buf;
        if (!(fits = query < (size_t)rows.len / 8) || !(state & LIVE)) continue;
        if (state & MASKED) has_masked = 1;
        else if (state & ROWS) row[query] = at(addresses, i);
        else revision[query] = Py_MAX(revision[query], at(addresses, i));
    }
    PyBuffer_Release(&rows), PyBuffer_Release(&revisions);
    return fits ? PyBool_FromLong(has_masked) : misfit();
}

static PyMethodDef methods[] = {{"place", place, METH_VARARGS}, {"pick", pick, METH_VARARGS}, {"join_planes", join_planes, METH_VARARGS},
                                {"split_planes", split_planes, METH_VARARGS},
                                {"states_of", states_of, METH_VARARGS}, {"note_held", note_held, METH_VARARGS}, {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_scattered", NULL, -1, methods};

PyMODINIT_FUNC PyInit__scattered(void) { return PyModule_Create(&definition); }
