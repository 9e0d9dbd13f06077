/* Puts the arenas of Python's allocator for small objects into huge pages. An arena is half of one.
 * Python unmaps an arena that falls empty, wherever it came from, so only the allocation changes.
 */
#include <Python.h>
#include <sys/mman.h>

#define ARENA_BYTES ((size_t)1 << 20)
#define HUGE_BYTES (2 * ARENA_BYTES)

static PyObjectArenaAllocator usual;

/* Arenas are made under the interpreter's lock. Other sizes are pieces of threads' stacks. */
static void *allocate(void *context, size_t size) {
#ifdef MADV_HUGEPAGE
    static char *other_half;
    char *found = other_half;
    if (size == ARENA_BYTES && found) return other_half = NULL, found;
    if (size == ARENA_BYTES && (found = usual.alloc(context, 2 * HUGE_BYTES))) {
        size_t before = -(uintptr_t)found % HUGE_BYTES;
        if (before) munmap(found, before);
        munmap(found + before + HUGE_BYTES, HUGE_BYTES - before);
        madvise(found + before, HUGE_BYTES, MADV_HUGEPAGE);
        other_half = found + before + ARENA_BYTES;
        return found + before;
    }
#endif
    return usual.alloc(context, size);
}

static PyObject *use_huge_pages(PyObject *module, PyObject *nothing) {
    if (!usual.alloc) {
        PyObject_GetArenaAllocator(&usual);
        PyObject_SetArenaAllocator(&(PyObjectArenaAllocator){usual.ctx, allocate, usual.free});
    }
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {{"use_huge_pages", use_huge_pages, METH_NOARGS}, {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_arenas", NULL, 0, methods};

PyMODINIT_FUNC PyInit__arenas(void) { return PyModuleDef_Init(&definition); }
