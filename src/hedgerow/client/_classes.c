/* Finds the classes of many Python objects. In Python, that takes twice as long as Arrow does to convert them.
 * client/cells.py is the only caller.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

static int add_classes(PyObject *found, PyObject *iterable) {
    PyObject *row = PySequence_Fast(iterable, "a column must be a list");
    if (!row) return -1;
    PyTypeObject *last = NULL;
    int status = 0;
    for (Py_ssize_t i = 0; !status && i < PySequence_Fast_GET_SIZE(row); i++) {
        PyTypeObject *kind = Py_TYPE(PySequence_Fast_GET_ITEM(row, i));
        if (kind != last) status = PySet_Add(found, (PyObject *)(last = kind));
    }
    Py_DECREF(row);
    return status;
}

static PyObject *of_members(PyObject *module, PyObject *rows) {
    PyObject *iterator = PyObject_GetIter(rows), *found = iterator ? PySet_New(NULL) : NULL, *row;
    for (int status = 0; found && !status && (row = PyIter_Next(iterator));) {
        status = add_classes(found, row);
        Py_DECREF(row);
    }
    Py_XDECREF(iterator);
    if (PyErr_Occurred()) Py_CLEAR(found);
    return found;
}

static PyMethodDef methods[] = {{"of_members", of_members, METH_O}, {NULL}};
static struct PyModuleDef module = {PyModuleDef_HEAD_INIT, "_classes", NULL, 0, methods};

PyMODINIT_FUNC PyInit__classes(void) { return PyModuleDef_Init(&module); }
