/* Hashing ids with SipHash-2-4, with 128 bits of output. It releases the interpreter lock. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

typedef uint64_t u64;
typedef uint32_t u32;

#define ROTATE(x, n) (((x) << (n)) | ((x) >> (64 - (n))))

static inline void sip_rounds(u64 v[4], int rounds) {
    while (rounds--) {
        v[0] += v[1]; v[1] = ROTATE(v[1], 13) ^ v[0]; v[0] = ROTATE(v[0], 32);
        v[2] += v[3]; v[3] = ROTATE(v[3], 16) ^ v[2];
        v[0] += v[3]; v[3] = ROTATE(v[3], 21) ^ v[0];
        v[2] += v[1]; v[1] = ROTATE(v[1], 17) ^ v[2]; v[2] = ROTATE(v[2], 32);
    }
}

static inline void sip_absorb(u64 v[4], u64 word) {
    v[3] ^= word; sip_rounds(v, 2); v[0] ^= word;
}

static void siphash(const u64 key[2], const char *text, size_t length, u64 *first, u64 *second) {
    u64 v[4] = {key[0] ^ 0x736f6d6570736575, key[1] ^ 0x646f72616e646f6d ^ 0xee,
                key[0] ^ 0x6c7967656e657261, key[1] ^ 0x7465646279746573};
    u64 word;
    size_t at = 0;
    for (; at + 8 <= length; at += 8) { memcpy(&word, text + at, 8); sip_absorb(v, word); }
    for (word = (u64)length << 56; at < length; at++) word |= (u64)(unsigned char)text[at] << (at % 8 * 8);
    sip_absorb(v, word);
    v[2] ^= 0xee; sip_rounds(v, 4); *first = v[0] ^ v[1] ^ v[2] ^ v[3];
    v[1] ^= 0xdd; sip_rounds(v, 4); *second = v[0] ^ v[1] ^ v[2] ^ v[3];
}

static PyObject *hash_strings(PyObject *self, PyObject *args) {
    Py_buffer secret, offsets, text;
    if (!PyArg_ParseTuple(args, "y*y*y*", &secret, &offsets, &text)) return NULL;
    const u32 *at = offsets.buf;
    Py_ssize_t count = offsets.len / 4 - 1;
    int valid = secret.len == 16 && count >= 0;
    for (Py_ssize_t i = 0; valid && i < count; i++) valid = at[i] <= at[i + 1] && at[i + 1] <= text.len;
    PyObject *result = valid ? PyBytes_FromStringAndSize(NULL, count * 16)
                             : PyErr_Format(PyExc_ValueError, "bad secret or offsets");
    if (result) {
        u64 key[2], *out = (u64 *)PyBytes_AS_STRING(result);
        memcpy(key, secret.buf, 16);
        Py_BEGIN_ALLOW_THREADS
        for (Py_ssize_t i = 0; i < count; i++)
            siphash(key, (char *)text.buf + at[i], at[i + 1] - at[i], out + i, out + count + i);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&secret); PyBuffer_Release(&offsets); PyBuffer_Release(&text);
    return result;
}

static PyMethodDef methods[] = {{"hash_strings", hash_strings, METH_VARARGS}, {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_native", NULL, -1, methods};

PyMODINIT_FUNC PyInit__native(void) { return PyModule_Create(&definition); }
