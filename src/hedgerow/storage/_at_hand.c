/* at_hand.h for Python, which also lacks RWF_NOWAIT in conda's builds. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "at_hand.h"

static PyObject *read_into(PyObject *module, PyObject *args) {
    Py_buffer room;
    int file, is_read;
    long long offset;
    if (!PyArg_ParseTuple(args, "iw*L", &file, &room, &offset)) return NULL;
    Py_BEGIN_ALLOW_THREADS;
    is_read = read_at_hand(file, room.buf, room.len, offset);
    Py_END_ALLOW_THREADS;
    PyBuffer_Release(&room);
    return PyBool_FromLong(is_read);
}

static PyMethodDef methods[] = {{"read_into", read_into, METH_VARARGS, NULL}, {NULL, NULL, 0, NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_at_hand", NULL, 0, methods};

PyMODINIT_FUNC PyInit__at_hand(void) { return PyModuleDef_Init(&definition); }
