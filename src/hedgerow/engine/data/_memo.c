/* The hash table of memo.py, which gives each number its place among the facts. Python owns all the memory. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>

#define PAGE_BITS 3

static PyObject *place(PyObject *module, PyObject *args) {
    Py_buffer slots, pages, numbers, out;
    Py_ssize_t used;
    int may_add;
    if (!PyArg_ParseTuple(args, "w*w*ny*w*p", &slots, &pages, &used, &numbers, &out, &may_add)) return NULL;
    int32_t *slot = slots.buf;
    int64_t *page = pages.buf, *number = numbers.buf, *places = out.buf, last = -1, ordinal = 0;
    uint64_t mask = slots.len / sizeof *slot - 1;
    Py_ssize_t count = Py_MIN(numbers.len, out.len) / sizeof *number, room = pages.len / sizeof *page;
    for (Py_ssize_t at = 0; at < count; at++) {
        if (number[at] >> PAGE_BITS != last) {
            last = number[at] >> PAGE_BITS;
            uint64_t probe = (uint64_t)last * 0x9E3779B97F4A7C15u >> 32 & mask;
            while ((ordinal = slot[probe]) && page[ordinal] != last) probe = (probe + 1) & mask;
            if (!ordinal && may_add && used < room) page[ordinal = slot[probe] = used++] = last;
        }
        places[at] = ordinal << PAGE_BITS | (number[at] & ((1 << PAGE_BITS) - 1));
    }
    PyBuffer_Release(&slots);
    PyBuffer_Release(&pages);
    PyBuffer_Release(&numbers);
    PyBuffer_Release(&out);
    return PyLong_FromSsize_t(used);
}

static PyMethodDef methods[] = {{"place", place, METH_VARARGS, NULL}, {NULL, NULL, 0, NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_memo", NULL, 0, methods};

PyMODINIT_FUNC PyInit__memo(void) { return PyModuleDef_Init(&definition); }
