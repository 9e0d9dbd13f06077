/* What a put does for each fragment. fragments.py specifies the header, and codec.py makes the tables. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stddef.h>
#include <stdint.h>

enum { NAME = 24, NUMBERS = 256 };

typedef struct {
    char magic[8];
    uint8_t name[NAME];
    uint64_t size;
    uint8_t k, number, zeros[6];
    uint64_t seal, checksum;
} Header;

static PyObject *xxh3;

/* These give 0 once an exception is set. The xxhash package frees the interpreter lock for long inputs. */
static int hash(uint64_t *found, const void *data, Py_ssize_t length, uint64_t seed) {
    PyObject *given[] = {PyMemoryView_FromMemory((char *)data, length, PyBUF_READ), PyLong_FromUnsignedLongLong(seed)};
    PyObject *digest = given[0] && given[1] ? PyObject_Vectorcall(xxh3, given, 2, NULL) : NULL;
    if (digest) *found = PyLong_AsUnsignedLongLong(digest);
    Py_XDECREF(given[0]);
    Py_XDECREF(given[1]);
    Py_XDECREF(digest);
    return digest != NULL;
}

static int fill(Header *header, const uint8_t *key, uint64_t size, const void *body, Py_ssize_t length) {
    *header = (Header){.size = size, .k = key[NAME], .number = key[NAME + 1]};
    memcpy(header->magic, "\xffhedgef1", sizeof header->magic);
    memcpy(header->name, key, NAME);
    return hash(&header->seal, header, offsetof(Header, seal), 0) && hash(&header->checksum, body, length, header->seal);
}

static PyObject *header(PyObject *module, PyObject *args) {
    const char *name;
    uint8_t key[NAME + 2];
    Py_ssize_t name_length;
    unsigned long long size;
    Py_buffer body;
    Header made;
    if (!PyArg_ParseTuple(args, "y#Kbby*", &name, &name_length, &size, key + NAME, key + NAME + 1, &body)) return NULL;
    if (name_length == NAME) memcpy(key, name, NAME);
    else PyErr_SetString(PyExc_ValueError, "that is not a name");
    int is_made = name_length == NAME && fill(&made, key, size, body.buf, body.len);
    PyBuffer_Release(&body);
    return is_made ? PyBytes_FromStringAndSize((char *)&made, sizeof made) : NULL;
}

static PyObject *is_sound(PyObject *module, PyObject *args) {
    const uint8_t *key;
    Py_ssize_t key_length;
    Py_buffer kept;
    Header found, right;
    if (!PyArg_ParseTuple(args, "y#y*", &key, &key_length, &kept)) return NULL;
    int is_right = key_length == NAME + 2 && key[NAME] > 1 && kept.len >= (Py_ssize_t)sizeof found;
    if (is_right) {
        memcpy(&found, kept.buf, sizeof found);
        is_right = fill(&right, key, found.size, (char *)kept.buf + sizeof found, kept.len - sizeof found) &&
                   !memcmp(&found, &right, sizeof found);
    }
    PyBuffer_Release(&kept);
    return PyErr_Occurred() ? NULL : PyBool_FromLong(is_right);
}

typedef void Encode(int length, int k, int count, const char *tables, void **sources, void **targets);

/* The address is that of ISA-L's ec_encode_data. The outputs come joined. */
static PyObject *multiply(PyObject *module, PyObject *args) {
    unsigned long long address;
    const char *tables;
    Py_ssize_t tables_length, held = 0;
    int count;
    PyObject *inputs, *output = NULL;
    if (!PyArg_ParseTuple(args, "Ky#iO!", &address, &tables, &tables_length, &count, &PyList_Type, &inputs)) return NULL;
    Py_ssize_t k = PyList_GET_SIZE(inputs);
    if (k < 1 || k > NUMBERS || count < 1 || count > NUMBERS || tables_length != 32 * k * count)
        return PyErr_Format(PyExc_ValueError, "the tables are not for %zd inputs and %d outputs", k, count);
    Py_buffer views[NUMBERS];
    void *sources[NUMBERS], *targets[NUMBERS];
    while (held < k && !PyObject_GetBuffer(PyList_GET_ITEM(inputs, held), &views[held], PyBUF_SIMPLE)) {
        sources[held] = views[held].buf;
        if (views[held++].len != views[0].len || views[0].len > INT_MAX) {
            PyErr_SetString(PyExc_ValueError, "the inputs must have one length, under 2 GiB");
            break;
        }
    }
    if (!PyErr_Occurred() && (output = PyBytes_FromStringAndSize(NULL, count * views[0].len)) && views[0].len) {
        for (int at = 0; at < count; at++) targets[at] = PyBytes_AS_STRING(output) + at * views[0].len;
        Py_BEGIN_ALLOW_THREADS;
        ((Encode *)(uintptr_t)address)(views[0].len, k, count, tables, sources, targets);
        Py_END_ALLOW_THREADS;
    }
    while (held) PyBuffer_Release(&views[--held]);
    return output;
}

static PyMethodDef methods[] = {
    {"header", header, METH_VARARGS}, {"is_sound", is_sound, METH_VARARGS}, {"multiply", multiply, METH_VARARGS}, {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_native", NULL, 0, methods};

PyMODINIT_FUNC PyInit__native(void) {
    PyObject *xxhash = PyImport_ImportModule("xxhash");
    xxh3 = xxhash ? PyObject_GetAttrString(xxhash, "xxh3_64_intdigest") : NULL;
    Py_XDECREF(xxhash);
    return xxh3 ? PyModuleDef_Init(&definition) : NULL;
}
