/* The Python face of tables and runs: see ../_native.pyi. Probing and writing release the interpreter lock. */
#include "run.h"
#include <fcntl.h>
#include <unistd.h>

static PyObject *Damaged;
static const char TABLE[] = "table", RUN[] = "run";

static int succeeded(int outcome, int culprit) {
    if (outcome == FAILED) errno == ENOMEM ? PyErr_NoMemory() : PyErr_SetFromErrno(PyExc_OSError);
    else if (outcome == DAMAGED) PyErr_Format(Damaged, "%d", culprit);
    return outcome == DONE;
}

static void free_table(PyObject *capsule) { table_free(PyCapsule_GetPointer(capsule, TABLE)); }
static void free_run(PyObject *capsule) { run_close(PyCapsule_GetPointer(capsule, RUN)); }

static int as_table(PyObject *capsule, Table **table) { return (*table = PyCapsule_GetPointer(capsule, TABLE)) != NULL; }

/* The tuple keeps the tables and runs alive. */
static Source *parse_chain(PyObject *chain) {
    Source *sources = PyMem_Calloc(PyTuple_GET_SIZE(chain) + 1, sizeof(Source));
    if (!sources) return (Source *)PyErr_NoMemory();
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(chain); i++) {
        Source *each = sources + i;
        PyObject *handle;
        if (!PyArg_ParseTuple(PyTuple_GET_ITEM(chain, i), "OKKIK", &handle, &each->first, &each->last, &each->slots, &each->floor)
            || !(PyCapsule_IsValid(handle, RUN) ? !!(each->run = PyCapsule_GetPointer(handle, RUN)) : as_table(handle, &each->table)))
            return PyMem_Free(sources), NULL;
        if (!each->slots || each->slots & ~contents_of(each)->slots)
            return PyMem_Free(sources), (Source *)PyErr_Format(PyExc_ValueError, "a source lacks its slots");
        each->floor <<= POSITION_BITS;
    }
    return sources;
}

static PyObject *new_table(PyObject *self, PyObject *args) {
    u32 capacity_bits;
    if (!PyArg_ParseTuple(args, "I", &capacity_bits)) return NULL;
    Table *table = table_new(capacity_bits);
    return succeeded(table ? DONE : FAILED, 0) ? PyCapsule_New(table, TABLE, free_table) : NULL;
}

static PyObject *clear(PyObject *self, PyObject *args) {
    Table *table;
    u32 slots;
    if (!PyArg_ParseTuple(args, "O&I", as_table, &table, &slots)) return NULL;
    table_clear(table, slots);
    Py_RETURN_NONE;
}

static PyObject *add(PyObject *self, PyObject *args) {
    Table *table;
    Py_buffer stored;
    u32 segment;
    int exact, are_new;
    if (!PyArg_ParseTuple(args, "O&Iy*p", as_table, &table, &segment, &stored, &exact)) return NULL;
    Py_ssize_t added = table_add(table, segment, exact ? IDS : VALUES, stored.buf, stored.len, &are_new);
    PyBuffer_Release(&stored);
    return added < 0 ? PyErr_Format(PyExc_ValueError, "the table is full") : Py_BuildValue("nN", added, PyBool_FromLong(are_new));
}

static PyObject *open_run(PyObject *self, PyObject *args) {
    int file;
    u64 first, last, claims = 0;
    u32 slots;
    Run *run;
    if (!PyArg_ParseTuple(args, "iKKI", &file, &first, &last, &slots)) return NULL;
    int own = fcntl(file, F_DUPFD_CLOEXEC, 0);
    if (!succeeded(own < 0 ? FAILED : run_open(own, first, last, slots, &run), 0)) return close(own), NULL;
    for (int slot = 0; slot < SLOTS; slot++) claims += (u64)run->header.contents.counts[IDS][slot] + run->header.contents.counts[VALUES][slot];
    return Py_BuildValue("NKK[(KK)(KK)]", PyCapsule_New(run, RUN, free_run), claims, run->values.end, run->ids.tags_at,
                         run->ids.entries_at, run->ids.spilled_at, run->values.packed_at);
}

static PyObject *write_run(PyObject *self, PyObject *args) {
    PyObject *chain, *result = NULL;
    Py_buffer dropped;
    u64 seed;
    int file, paced, outcome, culprit = 0;
    if (!PyArg_ParseTuple(args, "O!y*Kip", &PyTuple_Type, &chain, &dropped, &seed, &file, &paced)) return NULL;
    int count = PyTuple_GET_SIZE(chain);
    Source *sources = count ? parse_chain(chain) : (Source *)PyErr_Format(PyExc_ValueError, "nothing to write");
    if (sources) {
        Py_BEGIN_ALLOW_THREADS
        outcome = run_write(sources, count, &dropped, seed, file, paced, &culprit);
        Py_END_ALLOW_THREADS
        if (succeeded(outcome, culprit)) result = Py_NewRef(Py_None);
        PyMem_Free(sources);
    }
    PyBuffer_Release(&dropped);
    return result;
}

static PyObject *probe(PyObject *self, PyObject *args) {
    PyObject *chain, *result = NULL;
    Py_buffer keys, details;
    int exact, outcome, culprit = 0;
    if (!PyArg_ParseTuple(args, "O!y*y*p", &PyTuple_Type, &chain, &keys, &details, &exact)) return NULL;
    Source *sources = parse_chain(chain);
    if (sources) {
        Buffer found = {0};
        size_t count = PyTuple_GET_SIZE(chain), asked = Py_MIN(keys.len, details.len) / 8;
        Py_BEGIN_ALLOW_THREADS
        outcome = chain_probe(sources, count, keys.buf, details.buf, asked, exact ? IDS : VALUES, &found, &culprit);
        Py_END_ALLOW_THREADS
        if (succeeded(outcome, culprit)) result = PyBytes_FromStringAndSize((char *)found.bytes, found.used);
        free(found.bytes);
        PyMem_Free(sources);
    }
    PyBuffer_Release(&keys); PyBuffer_Release(&details);
    return result;
}

static PyMethodDef methods[] = {{"new_table", new_table, METH_VARARGS}, {"clear", clear, METH_VARARGS},
                                {"add", add, METH_VARARGS},             {"open_run", open_run, METH_VARARGS},
                                {"write", write_run, METH_VARARGS},     {"probe", probe, METH_VARARGS}, {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_native", NULL, -1, methods};

PyMODINIT_FUNC PyInit__native(void) {
    PyObject *module = PyModule_Create(&definition);
    Damaged = PyErr_NewException("hedgerow.index._native.Damaged", NULL, NULL);
    if (module && PyModule_AddObjectRef(module, "Damaged", Damaged) < 0) Py_CLEAR(module);
    return module;
}
