/* The Python face of tables and runs: see ../_native.pyi. Probing and writing release the interpreter lock. */
#include "index.h"

static PyObject *Damaged;

static int is_table(const Py_buffer *view) {
    return (size_t)view->len == TABLE_BYTES || PyErr_Format(PyExc_ValueError, "not a table");
}

static void release_chain(Source *sources, int count) {
    while (count--) PyBuffer_Release(&sources[count].view);
    PyMem_Free(sources);
}

static Source *parse_chain(PyObject *chain, int count) {
    Source *sources = PyMem_Calloc(count + 1, sizeof(Source));
    if (!sources) return (Source *)PyErr_NoMemory();
    for (int i = 0; i < count; i++) {
        Source *each = sources + i;
        if (!PyArg_ParseTuple(PyList_GET_ITEM(chain, i), "y*iKK", &each->view, &each->file, &each->first, &each->last)
            || (each->file < 0 && !is_table(&each->view))) {
            release_chain(sources, i + 1);
            return NULL;
        }
        if (each->file < 0) each->count = table_count(each->view.buf);
        if (i) each->floor = (each[-1].last + 1) << POSITION_BITS;
    }
    return sources;
}

static int open_runs(Source *sources, int count) {
    for (int i = 0; i < count; i++)
        if (sources[i].file >= 0 && !run_open(sources + i)) return i;
    return DONE;
}

static int succeeded(int outcome) {
    if (outcome == FAILED) errno == ENOMEM ? PyErr_NoMemory() : PyErr_SetFromErrno(PyExc_OSError);
    else if (outcome != DONE) PyErr_Format(Damaged, "%d", outcome);
    return outcome == DONE;
}

static PyObject *clear(PyObject *self, PyObject *args) {
    Py_buffer table;
    if (!PyArg_ParseTuple(args, "w*", &table)) return NULL;
    int valid = is_table(&table);
    if (valid) table_clear(table.buf);
    PyBuffer_Release(&table);
    return valid ? Py_NewRef(Py_None) : NULL;
}

static PyObject *add(PyObject *self, PyObject *args) {
    Py_buffer table, stored;
    u64 segment;
    if (!PyArg_ParseTuple(args, "w*Ky*", &table, &segment, &stored)) return NULL;
    size_t count = stored.len / STORED_CLAIM_BYTES;
    PyObject *result = NULL;
    if (is_table(&table)) {
        if (segment >> (32 - POSITION_BITS) || table_count(table.buf) + count > TABLE_CLAIMS) {
            PyErr_Format(PyExc_ValueError, "the table is full");
        } else {
            table_add(table.buf, segment, stored.buf, count);
            result = PyLong_FromSize_t(count);
        }
    }
    PyBuffer_Release(&table); PyBuffer_Release(&stored);
    return result;
}

static PyObject *write_run(PyObject *self, PyObject *args) {
    PyObject *chain, *result = NULL;
    Py_buffer dropped;
    int file, paced, outcome;
    if (!PyArg_ParseTuple(args, "O!y*ip", &PyList_Type, &chain, &dropped, &file, &paced)) return NULL;
    int count = PyList_GET_SIZE(chain);
    Source *sources = count ? parse_chain(chain, count) : (Source *)PyErr_Format(PyExc_ValueError, "nothing to write");
    if (sources) {
        Py_BEGIN_ALLOW_THREADS
        if ((outcome = open_runs(sources, count)) == DONE) outcome = run_write(sources, count, &dropped, file, paced);
        Py_END_ALLOW_THREADS
        if (succeeded(outcome)) result = Py_NewRef(Py_None);
        release_chain(sources, count);
    }
    PyBuffer_Release(&dropped);
    return result;
}

static PyObject *probe(PyObject *self, PyObject *args) {
    PyObject *chain, *result = NULL;
    Py_buffer keys, details;
    int exact, outcome;
    if (!PyArg_ParseTuple(args, "O!y*y*p", &PyList_Type, &chain, &keys, &details, &exact)) return NULL;
    int count = PyList_GET_SIZE(chain);
    Source *sources = parse_chain(chain, count);
    if (sources) {
        Buffer found = {0};
        Py_BEGIN_ALLOW_THREADS
        if ((outcome = open_runs(sources, count)) == DONE)
            outcome = chain_probe(sources, count, keys.buf, details.buf, Py_MIN(keys.len, details.len) / 8, exact, &found);
        Py_END_ALLOW_THREADS
        if (succeeded(outcome)) result = PyBytes_FromStringAndSize((char *)found.bytes, found.used);
        free(found.bytes);
        release_chain(sources, count);
    }
    PyBuffer_Release(&keys); PyBuffer_Release(&details);
    return result;
}

static PyMethodDef methods[] = {{"clear", clear, METH_VARARGS}, {"add", add, METH_VARARGS},
                                {"write", write_run, METH_VARARGS}, {"probe", probe, METH_VARARGS}, {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_native", NULL, -1, methods};

PyMODINIT_FUNC PyInit__native(void) {
    PyObject *module = PyModule_Create(&definition);
    Damaged = PyErr_NewException("hedgerow.index._native.Damaged", NULL, NULL);
    if (module && (PyModule_AddObjectRef(module, "Damaged", Damaged) < 0 || PyModule_AddIntMacro(module, TABLE_BYTES) < 0))
        Py_CLEAR(module);
    return module;
}
