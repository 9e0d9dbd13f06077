/* A radix sort, from the lowest digit up. sorting.py is the only caller. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>

typedef uint64_t u64;

#define DIGIT_BITS 12
#define UNLOCKED_NUMBERS (1 << 16) /* Handing over the interpreter lock costs more than sorting fewer. */

static inline int bit_length(u64 value) { return value ? 64 - __builtin_clzll(value) : 0; }

/* Moves the items to `to` in the order of these bits, and keeps only those in `kept`. */
static void sort_by_digit(const u64 *restrict items, u64 *restrict to, size_t count, int shift, int bits, u64 kept) {
    uint32_t starts[1 << DIGIT_BITS], mask = (1 << bits) - 1;
    memset(starts, 0, sizeof *starts << bits);
    for (size_t i = 0; i < count; i++) starts[items[i] >> shift & mask]++;
    for (uint32_t digit = 0, sum = 0, size; digit <= mask; digit++, sum += size) size = starts[digit], starts[digit] = sum;
    for (size_t i = 0; i < count; i++) to[starts[items[i] >> shift & mask]++] = items[i] & kept;
}

/* An item is a number's distance from the least, above its place. Returns 0 if those do not fit in a word. */
static int sort(const int64_t *numbers, size_t count, u64 *order, u64 *spare) {
    int64_t least = INT64_MAX, most = INT64_MIN;
    for (size_t i = 0; i < count; i++) least = Py_MIN(least, numbers[i]), most = Py_MAX(most, numbers[i]);
    int place_bits = bit_length(count), span_bits = Py_MAX(bit_length((u64)most - (u64)least), 1);
    if (place_bits > 32 || place_bits + span_bits > 64) return 0;
    int digits = (span_bits + DIGIT_BITS - 1) / DIGIT_BITS, bits = (span_bits + digits - 1) / digits;
    u64 *items = digits % 2 ? spare : order, *to = digits % 2 ? order : spare, *emptied;
    for (size_t i = 0; i < count; i++) items[i] = ((u64)numbers[i] - (u64)least) << place_bits | i;
    for (int digit = 0; digit < digits; digit++, emptied = items, items = to, to = emptied)
        sort_by_digit(items, to, count, place_bits + digit * bits, bits, digit + 1 < digits ? UINT64_MAX : (1ULL << place_bits) - 1);
    return 1;
}

static PyObject *find_order(PyObject *module, PyObject *args) {
    Py_buffer numbers, order;
    if (!PyArg_ParseTuple(args, "y*w*", &numbers, &order)) return NULL;
    size_t count = numbers.len / 8;
    u64 *spare = order.len == numbers.len ? PyMem_New(u64, count) : NULL;
    PyObject *result = NULL;
    if (spare) {
        PyThreadState *unlocked = count > UNLOCKED_NUMBERS ? PyEval_SaveThread() : NULL;
        int fits = sort(numbers.buf, count, order.buf, spare);
        if (unlocked) PyEval_RestoreThread(unlocked);
        result = PyBool_FromLong(fits);
    } else if (order.len == numbers.len) PyErr_NoMemory();
    else PyErr_SetString(PyExc_ValueError, "the order needs a place for each number");
    PyMem_Free(spare);
    PyBuffer_Release(&numbers), PyBuffer_Release(&order);
    return result;
}

static PyMethodDef methods[] = {{"find_order", find_order, METH_VARARGS}, {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_sorting", NULL, 0, methods};

PyMODINIT_FUNC PyInit__sorting(void) { return PyModuleDef_Init(&definition); }
