/* The pages of the map, which take a batch as it is encoded, and hold no Python objects. key_map.py is the only caller.
 * A map is a list of pages, and a list of the keys at which all but the first begin. A page that anything else refers
 * to is copied before it changes, so a slice of the list is a snapshot.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#define MOST_ROWS 512

typedef struct {
    const char *at;
    Py_ssize_t size;
} Bytes;

typedef struct {
    int64_t revision;
    uint32_t pages, key_size, value_size;
    char bytes[];
} Row;

/* A row is found by two bytes of its key's hash, so that a search misses the cache for no other row. */
typedef struct {
    PyObject_HEAD
    int count, sorted; /* The first `sorted` rows are in order. */
    uint8_t low[MOST_ROWS + 1], high[MOST_ROWS + 1];
    Row *rows[MOST_ROWS + 1];
} Page;

typedef struct {
    PyObject *pages, *bounds;
    int most_rows;
} Map;

static PyTypeObject PageType;

static Bytes key_of(const Row *row) { return (Bytes){row->bytes, row->key_size}; }

static int is_less(Bytes a, Bytes b) {
    int order = memcmp(a.at, b.at, Py_MIN(a.size, b.size));
    return order ? order < 0 : a.size < b.size;
}

static unsigned hash_of(Bytes key) {
    uint64_t hash = key.size, word;
    for (; key.size > 0; key.at += 8, key.size -= 8) {
        if (key.size >= 8) memcpy(&word, key.at, 8);
        else word = 0, memcpy(&word, key.at, key.size);
        hash = (hash ^ hash >> 32 ^ word) * 0x9E3779B97F4A7C15;
    }
    return (hash ^ hash >> 32) * 0x9E3779B97F4A7C15 >> 48;
}

static void release(Row *row) {
    if (!--row->pages) PyMem_Free(row);
}

static PyObject *tuple_of(const Row *row) {
    PyObject *value = PyBytes_FromStringAndSize(row->bytes + row->key_size, row->value_size);
    PyObject *revision = PyLong_FromLongLong(row->revision);
    PyObject *pair = value && revision ? PyTuple_Pack(2, value, revision) : NULL;
    Py_XDECREF(value);
    Py_XDECREF(revision);
    return pair;
}

/* One page */

static Page *new_page(void) { return (Page *)PyType_GenericAlloc(&PageType, 0); }

static void free_page(Page *page) {
    while (page->count) release(page->rows[--page->count]);
    PyObject_Free(page);
}

static void move(Page *to, int at, const Page *from, int start, int count) {
    memmove(to->low + at, from->low + start, count);
    memmove(to->high + at, from->high + start, count);
    memmove(to->rows + at, from->rows + start, count * sizeof(Row *));
}

static int find(const Page *page, Bytes key, unsigned hash) {
    const uint8_t *end = page->low + page->count;
    for (const uint8_t *next = page->low; (next = memchr(next, hash & 255, end - next)); next++) {
        int at = next - page->low;
        if (page->high[at] != hash >> 8) continue;
        if (page->rows[at]->key_size == key.size && !memcmp(page->rows[at]->bytes, key.at, key.size)) return at;
    }
    return -1;
}

/* How many of the sorted rows come before a key. */
static int rank(const Page *page, Bytes key) {
    int start = 0, end = page->sorted;
    while (start < end) {
        int middle = (start + end) / 2;
        if (is_less(key_of(page->rows[middle]), key)) start = middle + 1;
        else end = middle;
    }
    return start;
}

static void sort(Page *page) {
    for (int last; (last = page->sorted) < page->count; page->sorted++) {
        Row *row = page->rows[last];
        int at = rank(page, key_of(row)), low = page->low[last], high = page->high[last];
        move(page, at + 1, page, at, last - at);
        page->rows[at] = row, page->low[at] = low, page->high[at] = high;
    }
}

/* A mark of MessagePack, and a number of so many bytes. */
static char *marked(char *out, int mark, uint64_t number, int bytes) {
    *out++ = mark;
    while (bytes--) *out++ = number >> 8 * bytes;
    return out;
}

/* The first rows of a range, as far as the limit, or the one whose value reaches `most_bytes`. Gives them as a map in
 * MessagePack, with their count, the size of their values, and the last key.
 */
static PyObject *encode(Page *page, PyObject *args) {
    Bytes start, end, last = {"", 0};
    double limit, most_bytes;
    if (!PyArg_ParseTuple(args, "s#z#dd", &start.at, &start.size, &end.at, &end.size, &limit, &most_bytes)) return NULL;
    sort(page);
    int first = rank(page, start), stop = first, most = end.at ? rank(page, end) : page->count;
    Py_ssize_t size = 0, key_bytes = 0;
    while (stop < most && stop - first < limit && (stop == first || size < most_bytes)) {
        last = key_of(page->rows[stop]);
        size += page->rows[stop++]->value_size, key_bytes += last.size;
    }
    PyObject *encoded = PyBytes_FromStringAndSize(NULL, 3 + (stop - first) * (5 + 1 + 5 + 9) + key_bytes + size);
    if (!encoded) return NULL;
    char *out = marked(PyBytes_AS_STRING(encoded), 0xDE, stop - first, 2);
    for (int at = first; at < stop; at++) {
        Row *row = page->rows[at];
        out = marked(out, 0xDB, row->key_size, 4);
        out = (char *)memcpy(out, row->bytes, row->key_size) + row->key_size;
        out = marked(marked(out, 0x92, 0, 0), 0xC6, row->value_size, 4);
        out = (char *)memcpy(out, row->bytes + row->key_size, row->value_size) + row->value_size;
        out = marked(out, 0xD3, row->revision, 8);
    }
    return Py_BuildValue("Nins#", encoded, stop - first, size, last.at, last.size);
}

static Py_ssize_t length(Page *page) { return page->count; }

/* The map. Each function that can fail returns 0 or NULL then, with the error set. */

static Page *page_for(Map map, Bytes key, Py_ssize_t *index) {
    Py_ssize_t start = 0, end = PyList_GET_SIZE(map.bounds);
    while (start < end) {
        Py_ssize_t middle = (start + end) / 2;
        PyObject *bound = PyList_GET_ITEM(map.bounds, middle);
        if (is_less(key, (Bytes){PyBytes_AS_STRING(bound), PyBytes_GET_SIZE(bound)})) end = middle;
        else start = middle + 1;
    }
    return (Page *)PyList_GetItem(map.pages, *index = start);
}

static Page *unshared(Map map, Page *page, Py_ssize_t index) {
    if (Py_REFCNT(page) == 1) return page;
    Page *copy = new_page();
    if (!copy) return NULL;
    move(copy, 0, page, 0, page->count);
    copy->sorted = page->sorted;
    while (copy->count < page->count) copy->rows[copy->count++]->pages++;
    PyList_SetItem(map.pages, index, (PyObject *)copy);
    return copy;
}

static int split(Map map, Page *page, Py_ssize_t index) {
    sort(page);
    int half = page->count / 2;
    PyObject *bound = PyBytes_FromStringAndSize(page->rows[half]->bytes, page->rows[half]->key_size);
    Page *upper = bound ? new_page() : NULL;
    int is_done = upper && !PyList_Insert(map.bounds, index, bound);
    if (is_done && !(is_done = !PyList_Insert(map.pages, index + 1, (PyObject *)upper)))
        PySequence_DelItem(map.bounds, index);
    if (is_done) {
        move(upper, 0, page, half, upper->count = upper->sorted = page->count - half);
        page->count = page->sorted = half;
    }
    Py_XDECREF(bound);
    Py_XDECREF(upper);
    return is_done;
}

/* A value at NULL deletes. */
static int put(Map map, Bytes key, Bytes value, int64_t revision) {
    Py_ssize_t index;
    Page *page = page_for(map, key, &index);
    if (!page || !(page = unshared(map, page, index))) return 0;
    unsigned hash = hash_of(key);
    int at = find(page, key, hash);
    if (!value.at) {
        if (at < 0) return 1;
        release(page->rows[at]);
        move(page, at, page, at + 1, --page->count - at);
        page->sorted -= at < page->sorted;
        if (page->count || !PyList_GET_SIZE(map.bounds)) return 1;
        return !PySequence_DelItem(map.pages, index) && !PySequence_DelItem(map.bounds, Py_MAX(index - 1, 0));
    }
    Row *row = page->count > MOST_ROWS ? NULL : PyMem_Malloc(sizeof(Row) + key.size + value.size);
    if (!row) return PyErr_NoMemory(), 0;
    *row = (Row){revision, 1, key.size, value.size};
    memcpy(row->bytes, key.at, key.size);
    memcpy(row->bytes + key.size, value.at, value.size);
    if (at >= 0) release(page->rows[at]);
    else at = page->count++;
    page->rows[at] = row, page->low[at] = hash, page->high[at] = hash >> 8;
    return page->count <= Py_MIN(map.most_rows, MOST_ROWS) || split(map, page, index);
}

static PyObject *get(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    if (count != 3 || !PyList_Check(args[0]) || !PyList_Check(args[1])) return PyErr_BadArgument(), NULL;
    Bytes key;
    Py_ssize_t index;
    if (!(key.at = PyUnicode_AsUTF8AndSize(args[2], &key.size))) return NULL;
    Page *page = page_for((Map){args[0], args[1], 0}, key, &index);
    if (!page) return NULL;
    int at = find(page, key, hash_of(key));
    return at < 0 ? Py_NewRef(Py_None) : tuple_of(page->rows[at]);
}

#define MAP_FORMAT "O!O!i"
#define MAP_FIELDS(map) &PyList_Type, &map.pages, &PyList_Type, &map.bounds, &map.most_rows

static PyObject *fill(PyObject *module, PyObject *args) {
    Map map;
    PyObject *given, *name, *row;
    if (!PyArg_ParseTuple(args, MAP_FORMAT "O!", MAP_FIELDS(map), &PyDict_Type, &given)) return NULL;
    for (Py_ssize_t at = 0; PyDict_Next(given, &at, &name, &row);) {
        Bytes key, value;
        long long revision;
        if (!(key.at = PyUnicode_AsUTF8AndSize(name, &key.size))) return NULL;
        if (!PyArg_ParseTuple(row, "y#L", &value.at, &value.size, &revision)) return NULL;
        if (!put(map, key, value, revision)) return NULL;
    }
    Py_RETURN_NONE;
}

/* A batch: in MessagePack, an array of maps from text to bytes or nil. */

typedef struct {
    int short_mark, most_short; /* A length up to the second is added to the first. */
    int marks[3];               /* Those after which it takes one, two and four bytes. */
} Kind;

static const Kind ARRAY = {0x90, 15, {-1, 0xDC, 0xDD}}, PAIRS = {0x80, 15, {-1, 0xDE, 0xDF}},
                  TEXT = {0xA0, 31, {0xD9, 0xDA, 0xDB}}, BINARY = {0, -1, {0xC4, 0xC5, 0xC6}};
#define NIL '\xC0'

static int refuse(void) { return PyErr_SetString(PyExc_ValueError, "a batch is not a list of changes"), 0; }

static int take(Bytes *body, Py_ssize_t size, Bytes *taken) {
    if (size > body->size) return refuse();
    *taken = (Bytes){body->at, size};
    *body = (Bytes){body->at + size, body->size - size};
    return 1;
}

static int take_length(Bytes *body, Kind kind, Py_ssize_t *length) {
    Bytes head;
    if (!take(body, 1, &head)) return 0;
    int mark = (uint8_t)*head.at;
    if ((*length = mark - kind.short_mark) >= 0 && *length <= kind.most_short) return 1;
    for (int power = 0; power < 3; power++) {
        if (mark != kind.marks[power]) continue;
        if (!take(body, 1 << power, &head)) return 0;
        for (*length = 0; head.size--;) *length = *length << 8 | (uint8_t)*head.at++;
        return 1;
    }
    return refuse();
}

static int take_bytes(Bytes *body, Kind kind, Bytes *taken) {
    Py_ssize_t size;
    return take_length(body, kind, &size) && take(body, size, taken);
}

static PyObject *apply(PyObject *module, PyObject *args) {
    Map map;
    Bytes body;
    long long revision;
    Py_ssize_t transactions, changes;
    if (!PyArg_ParseTuple(args, MAP_FORMAT "y#L", MAP_FIELDS(map), &body.at, &body.size, &revision)) return NULL;
    if (!take_length(&body, ARRAY, &transactions)) return NULL;
    while (transactions--) {
        if (!take_length(&body, PAIRS, &changes)) return NULL;
        for (revision++; changes--;) {
            Bytes key, value = {NULL, 0};
            if (!take_bytes(&body, TEXT, &key)) return NULL;
            if (body.size && *body.at == NIL) body.at++, body.size--;
            else if (!take_bytes(&body, BINARY, &value)) return NULL;
            if (!put(map, key, value, revision)) return NULL;
        }
    }
    Py_RETURN_NONE;
}

static PyMethodDef page_methods[] = {
    {"encode", (PyCFunction)encode, METH_VARARGS},
    {NULL},
};
static PySequenceMethods page_sequence = {.sq_length = (lenfunc)length};
static PyTypeObject PageType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "Page",
    .tp_basicsize = sizeof(Page),
    .tp_new = PyType_GenericNew,
    .tp_dealloc = (destructor)free_page,
    .tp_as_sequence = &page_sequence,
    .tp_methods = page_methods,
};

static PyMethodDef methods[] = {
    {"get", (PyCFunction)(void (*)(void))get, METH_FASTCALL},
    {"fill", fill, METH_VARARGS},
    {"apply", apply, METH_VARARGS},
    {NULL},
};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_pages", NULL, -1, methods};

PyMODINIT_FUNC PyInit__pages(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddType(module, &PageType)) Py_CLEAR(module);
    return module;
}
