/* The steps of a scan or a look-up that are taken for each scattered value or id. See _scattered.pyi. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

typedef uint64_t u64;

#define POSITION_BITS 16
#define HINTS 8192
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

/* A `RowSet`, and where the last address was found in it. */
typedef struct { Words words, masks, before; u64 word, query; } Finder;

static int is_sound(Finder in) { return in.words.count == in.masks.count && in.before.count == in.masks.count + 1; }

/* The index of a row, or -1. A scan's words follow each other. Others have hints, so that few take a search. */
static inline u64 index_of(Finder *in, uint32_t *hints, u64 address) {
    u64 word = address >> 6, bit = 1ULL << address % 64, query = in->query + (word - in->word);
    if (__builtin_expect(query >= in->words.count || at(in->words, query) != word, 0)) {
        uint32_t *hint = hints + (word + (word >> (POSITION_BITS - 6)) * 157) % HINTS;
        if (!in->words.count) return -1;
        if (at(in->words, query = *hint) != word) {
            query = 0;
            for (size_t left = in->words.count, half; (half = left / 2); left -= half)
                query += at(in->words, query + half) <= word ? half : 0;
            if (at(in->words, *hint = query) != word) return -1;
        }
    }
    u64 mask = at(in->masks, query);
    in->word = word, in->query = query;
    return mask & bit ? at(in->before, query) + __builtin_popcountll(mask & (bit - 1)) : (u64)-1;
}

static int as_entries(PyObject *list, Py_ssize_t index, Words *rows, Words *numbers) {
    return PyArg_ParseTuple(PyList_GET_ITEM(list, index), "O&O&", as_words, rows, as_words, numbers) &&
           (rows->count == numbers->count || misfit());
}

static Py_ssize_t count_entries(PyObject *list) {
    Words rows, numbers;
    Py_ssize_t all = 0;
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(list); i++, all += rows.count)
        if (!as_entries(list, i, &rows, &numbers)) return -1;
    return all;
}

FOR_EACH_PROCESSOR static void pick_all(Finder in, uint32_t *hints, Words stored, Words rows, Words numbers, u64 first,
                                        u64 *restrict picks) {
    for (size_t i = 0; i < rows.count; i++) {
        u64 row = index_of(&in, hints, at(rows, i));
        if (row < stored.count && at(stored, row) >> POSITION_BITS == at(numbers, i)) picks[row] = first + i;
    }
}

static PyObject *pick(PyObject *self, PyObject *args) {
    Finder in = {0};
    Words stored, rows, numbers;
    PyObject *found;
    uint32_t hints[HINTS] = {0};
    if (!PyArg_ParseTuple(args, "O&O&O&O!O&", as_words, &in.words, as_words, &in.masks, as_words, &in.before, &PyList_Type,
                          &found, as_words, &stored)) return NULL;
    PyObject *result = is_sound(in) ? filled(stored.count, 0xFF) : misfit();
    for (Py_ssize_t i = 0, first = 0; result && i < PyList_GET_SIZE(found); i++) {
        if (!as_entries(found, i, &rows, &numbers)) Py_CLEAR(result);
        else pick_all(in, hints, stored, rows, numbers, first, words_of(result)), first += rows.count;
    }
    return result;
}

/* It returns the rest of `skipped`. */
FOR_EACH_PROCESSOR static Words pick_all_but(Finder in, uint32_t *hints, Words skipped, Words rows, u64 first, u64 *restrict picks) {
    for (size_t i = 0, count = at(in.before, in.masks.count); i < rows.count; i++) {
        u64 row = index_of(&in, hints, at(rows, i));
        if (skipped.count && at(skipped, 0) == first + i) skipped.first += skipped.step, skipped.count--;
        else if (row < count) picks[row] = first + i;
    }
    return skipped;
}

static PyObject *pick_any(PyObject *self, PyObject *args) {
    Finder in = {0};
    Words skipped, rows, numbers;
    PyObject *found;
    uint32_t hints[HINTS] = {0};
    if (!PyArg_ParseTuple(args, "O&O&O&O!O&", as_words, &in.words, as_words, &in.masks, as_words, &in.before, &PyList_Type,
                          &found, as_words, &skipped)) return NULL;
    PyObject *result = is_sound(in) ? filled(at(in.before, in.masks.count), 0xFF) : misfit();
    for (Py_ssize_t i = 0, first = 0; result && i < PyList_GET_SIZE(found); i++) {
        if (!as_entries(found, i, &rows, &numbers)) Py_CLEAR(result);
        else skipped = pick_all_but(in, hints, skipped, rows, first, words_of(result)), first += rows.count;
    }
    if (result && skipped.count) Py_SETREF(result, misfit());
    return result;
}

static PyObject *numbers_in(PyObject *self, PyObject *args) {
    Words rows, numbers;
    PyObject *found;
    Py_ssize_t all, kept = 0;
    if (!PyArg_ParseTuple(args, "O!", &PyList_Type, &found) || (all = count_entries(found)) < 0) return NULL;
    u64 *seen = PyMem_Malloc(8 * (HINTS + all));
    if (!seen) return PyErr_NoMemory();
    for (size_t i = 0; i < HINTS; i++) seen[i] = i + 1; /* No number of that place. */
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(found) && as_entries(found, i, &rows, &numbers); i++) {
        const Words own = numbers;
        for (size_t j = 0; j < own.count; j++) {
            u64 number = at(own, j);
            if (seen[number % HINTS] != number) seen[HINTS + kept++] = seen[number % HINTS] = number;
        }
    }
    PyObject *result = PyErr_Occurred() ? NULL : PyByteArray_FromStringAndSize((char *)(seen + HINTS), 8 * kept);
    PyMem_Free(seen);
    return result;
}

/* Into little-endian words. Compilers make shuffles of this form. */
FOR_EACH_PROCESSOR static void join_all(const uint8_t *restrict planes, size_t count, u64 *words) {
    uint8_t *restrict bytes = (uint8_t *)words;
    for (size_t i = 0; i < count; i++)
        for (int plane = 0; plane < 8; plane++) bytes[8 * i + plane] = planes[plane * count + i];
}

static PyObject *join_planes(PyObject *self, PyObject *args) {
    Words planes, lows, counts;
    if (!PyArg_ParseTuple(args, "O&O&O&", as_words, &planes, as_words, &lows, as_words, &counts)) return NULL;
    size_t all = 0;
    for (size_t page = 0; page < counts.count; page++) all += Py_MIN(at(counts, page), planes.count + 1);
    if (planes.step != 8 || planes.count != 2 * all || lows.count != counts.count) return misfit();
    PyObject *result = PyByteArray_FromStringAndSize(NULL, 16 * all);
    for (size_t page = 0, done = 0, count; result && page < counts.count; page++, done += count) {
        u64 *rows = words_of(result) + done, row = at(lows, page);
        join_all((uint8_t *)planes.first + 16 * done, count = at(counts, page), rows);
        join_all((uint8_t *)planes.first + 16 * done + 8 * count, count, rows + all);
        for (size_t i = 0; i < count; i++) rows[i] = row += rows[i];
    }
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
                                {"split_planes", split_planes, METH_VARARGS}, {"pick_any", pick_any, METH_VARARGS},
                                {"numbers_in", numbers_in, METH_VARARGS},
                                {"states_of", states_of, METH_VARARGS}, {"note_held", note_held, METH_VARARGS}, {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_scattered", NULL, -1, methods};

PyMODINIT_FUNC PyInit__scattered(void) { return PyModule_Create(&definition); }
