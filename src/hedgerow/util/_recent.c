/* The map under tasks.Cache, which a front uses 70 times a cycle. A dict finds the links of a ring, oldest first.
 *
 * The dict and the ring each own a link, so whatever runs while a value is freed may use the map.
 * A key's hash and comparison must not. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

typedef struct Link {
    PyObject_HEAD
    struct Link *older, *newer; /* NULL once it has left the ring. */
    PyObject *key, *value;
    Py_ssize_t size;
} Link;

typedef struct {
    PyObject_HEAD
    Link ends; /* No object: its `newer` is the oldest link. */
    PyObject *links;
    Py_ssize_t room;
} Recent;

static void free_link(Link *link) {
    Py_DECREF(link->key);
    Py_DECREF(link->value);
    PyObject_Free(link);
}

static PyTypeObject link_type = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "Link", .tp_basicsize = sizeof(Link), .tp_dealloc = (destructor)free_link};

static void cut(Link *link) {
    link->older->newer = link->newer;
    link->newer->older = link->older;
    link->older = link->newer = NULL;
}

static void append(Recent *self, Link *link) {
    link->older = self->ends.older;
    link->newer = &self->ends;
    link->older->newer = self->ends.older = link;
}

static void drop(Recent *self, Link *link) {
    cut(link);
    self->room += link->size;
    Py_DECREF(link);
}

static int remove_link(Recent *self, Link *link) {
    Py_INCREF(link);
    if (link->newer) drop(self, link);
    int failed = PyDict_DelItem(self->links, link->key);
    Py_DECREF(link);
    return failed;
}

static PyObject *get(Recent *self, PyObject *key) {
    Link *link = (Link *)PyDict_GetItemWithError(self->links, key);
    if (!link) return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
    if (link->newer) {
        cut(link);
        append(self, link);
    }
    return Py_NewRef(link->value);
}

static PyObject *discard(Recent *self, PyObject *key) {
    Link *link = (Link *)PyDict_GetItemWithError(self->links, key);
    int failed = link ? remove_link(self, link) : PyErr_Occurred() != NULL;
    return failed ? NULL : Py_NewRef(Py_None);
}

static PyObject *put(Recent *self, PyObject *args) {
    PyObject *key, *value;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(args, "OOn", &key, &value, &size)) return NULL;
    Link *link = PyObject_New(Link, &link_type);
    if (!link) return NULL;
    link->key = Py_NewRef(key);
    link->value = Py_NewRef(value);
    link->size = size;
    link->older = link->newer = NULL;
    /* While the last value is freed, its key may be put again. */
    for (Link *last; (last = (Link *)PyDict_SetDefault(self->links, key, (PyObject *)link)) != link;)
        if (!last || remove_link(self, last)) {
            Py_DECREF(link);
            return NULL;
        }
    append(self, link);
    self->room -= size;
    while (self->room < 0 && self->ends.newer != &self->ends)
        if (remove_link(self, self->ends.newer)) return NULL;
    Py_RETURN_NONE;
}

static PyObject *make(PyTypeObject *type, PyObject *args, PyObject *named) {
    PyObject *links = PyDict_New();
    Recent *self = links ? (Recent *)type->tp_alloc(type, 0) : NULL;
    if (!self) {
        Py_XDECREF(links);
        return NULL;
    }
    self->ends.older = self->ends.newer = &self->ends;
    self->links = links;
    return (PyObject *)self;
}

static int begin(Recent *self, PyObject *args, PyObject *named) {
    return PyArg_ParseTuple(args, "n", &self->room) ? 0 : -1;
}

static int traverse(Recent *self, visitproc visit, void *arg) {
    for (Link *link = self->ends.newer; link != &self->ends; link = link->newer) {
        Py_VISIT(link->key);
        Py_VISIT(link->value);
    }
    Py_VISIT(self->links);
    return 0;
}

static int clear(Recent *self) {
    PyDict_Clear(self->links);
    while (self->ends.newer != &self->ends) drop(self, self->ends.newer);
    return 0;
}

static void end(Recent *self) {
    PyObject_GC_UnTrack(self);
    clear(self);
    Py_DECREF(self->links);
    Py_TYPE(self)->tp_free(self);
}

static PyMethodDef methods[] = {{"get", (PyCFunction)get, METH_O, NULL},
                                {"put", (PyCFunction)put, METH_VARARGS, NULL},
                                {"discard", (PyCFunction)discard, METH_O, NULL},
                                {"__class_getitem__", Py_GenericAlias, METH_O | METH_CLASS, NULL},
                                {NULL, NULL, 0, NULL}};

static PyTypeObject recent_type = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "hedgerow.util._recent.Recent",
    .tp_basicsize = sizeof(Recent),
    .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE | Py_TPFLAGS_HAVE_GC,
    .tp_new = make,
    .tp_init = (initproc)begin,
    .tp_traverse = (traverseproc)traverse,
    .tp_clear = (inquiry)clear,
    .tp_dealloc = (destructor)end,
    .tp_methods = methods,
};

static int add_types(PyObject *module) { return PyType_Ready(&link_type) ? -1 : PyModule_AddType(module, &recent_type); }

static PyModuleDef_Slot slots[] = {{Py_mod_exec, add_types}, {0, NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_recent", .m_slots = slots};

PyMODINIT_FUNC PyInit__recent(void) { return PyModuleDef_Init(&definition); }
