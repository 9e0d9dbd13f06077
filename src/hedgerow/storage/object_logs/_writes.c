/* A thread that writes for an event loop and never takes the interpreter lock. writes.py is the only caller.
 * It reads the address of a job from its socket, writes, and answers with the count of bytes or minus the error.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/uio.h>
#include <unistd.h>

typedef struct {
    int descriptor, count;
    atomic_int is_pending;
    Py_buffer *views;
    struct iovec parts[];
} Job;

static void *work(void *given) {
    int socket = (intptr_t)given;
    for (Job *job; read(socket, &job, sizeof job) == sizeof job;) {
        int64_t result = writev(job->descriptor, job->parts, job->count);
        if (result < 0) result = -errno;
        close(job->descriptor);
        job->is_pending = 0;
        if (write(socket, &result, sizeof result) < 0) continue; /* Nobody waits, but other jobs may be queued. */
    }
    close(socket);
    return NULL;
}

/* The thread owns the socket, and ends when the other end is closed. */
static PyObject *start(PyObject *module, PyObject *args) {
    int socket;
    pthread_t thread;
    sigset_t all, before;
    if (!PyArg_ParseTuple(args, "i", &socket)) return NULL;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    int error = pthread_create(&thread, NULL, work, (void *)(intptr_t)socket);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    if (error) return close(socket), errno = error, PyErr_SetFromErrno(PyExc_OSError);
    pthread_detach(thread);
    Py_RETURN_NONE;
}

/* A job that is dropped while the thread has it is leaked, with its buffers. */
static void release(PyObject *capsule) {
    Job *job = PyCapsule_GetPointer(capsule, NULL);
    if (job->is_pending) return;
    while (job->count) PyBuffer_Release(&job->views[--job->count]);
    PyMem_Free(job);
}

/* Returns what holds the buffers. Unless it fails, the thread closes the descriptor. */
static PyObject *submit(PyObject *module, PyObject *args) {
    int socket, descriptor;
    PyObject *parts;
    if (!PyArg_ParseTuple(args, "iiO!", &socket, &descriptor, &PyList_Type, &parts)) return NULL;
    Py_ssize_t count = PyList_GET_SIZE(parts);
    Job *job = PyMem_Calloc(1, sizeof(Job) + count * (sizeof(struct iovec) + sizeof(Py_buffer)));
    PyObject *capsule = job ? PyCapsule_New(job, NULL, release) : PyErr_NoMemory();
    if (!capsule) return PyMem_Free(job), NULL;
    job->descriptor = descriptor, job->views = (Py_buffer *)(job->parts + count);
    for (Py_buffer *view = job->views; job->count < count; job->count++, view++) {
        if (PyObject_GetBuffer(PyList_GET_ITEM(parts, job->count), view, PyBUF_SIMPLE)) goto failed;
        job->parts[job->count] = (struct iovec){view->buf, view->len};
    }
    job->is_pending = 1;
    if (write(socket, &job, sizeof job) == sizeof job) return capsule;
    job->is_pending = 0;
    PyErr_SetFromErrno(PyExc_OSError);
failed:
    Py_DECREF(capsule);
    return NULL;
}

static PyMethodDef methods[] = {{"start", start, METH_VARARGS}, {"submit", submit, METH_VARARGS}, {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_writes", NULL, 0, methods};

PyMODINIT_FUNC PyInit__writes(void) { return PyModuleDef_Init(&definition); }
