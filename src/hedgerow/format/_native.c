/* The bulk work on claims: hashing ids, and the packed and stored forms that docs/reference/format.md gives. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include "squeezed.h"

typedef uint64_t u64;
typedef uint32_t u32;
typedef uint8_t u8;

#define LANES 8
#define SLOTS 32
#define CLAIM_BYTES 18
#define UNLOCKED_IDS (1 << 16) /* Handing over the interpreter lock costs more than hashing fewer. */

#if defined(__x86_64__) && defined(__GLIBC__) && __GNUC__ >= 12
#define FOR_EACH_PROCESSOR __attribute__((target_clones("arch=x86-64-v4", "avx2", "default")))
#elif defined(__x86_64__) && defined(__GLIBC__)
#define FOR_EACH_PROCESSOR __attribute__((target_clones("avx2", "default")))
#else
#define FOR_EACH_PROCESSOR
#endif

/* The lanes lie in two vectors, whose steps overlap. With AVX2, GCC would keep a single one of 64 bytes in memory. */
typedef u64 Lanes __attribute__((vector_size(8 * LANES / 2)));

#define ROTATE(x, n) (((x) << (n)) | ((x) >> (64 - (n))))
#define BOTH(...) for (int v = 0; v < 2; v++) { __VA_ARGS__; }
#define ROUND BOTH( \
    a[v] += b[v]; b[v] = ROTATE(b[v], 13) ^ a[v]; a[v] = ROTATE(a[v], 32); c[v] += d[v]; d[v] = ROTATE(d[v], 16) ^ c[v]; \
    a[v] += d[v]; d[v] = ROTATE(d[v], 21) ^ a[v]; c[v] += b[v]; b[v] = ROTATE(b[v], 17) ^ c[v]; c[v] = ROTATE(c[v], 32))
#define ABSORB(word) do { BOTH(d[v] ^= word[v]) ROUND ROUND BOTH(a[v] ^= word[v]) } while (0)
#define FILL(x, f) BOTH(x[v] = (Lanes){f(4 * v), f(4 * v + 1), f(4 * v + 2), f(4 * v + 3)})

static inline u64 u64_at(const u8 *at) {
    u64 word;
    memcpy(&word, at, 8);
    return word;
}

/* The word of a message that starts at this byte. The last is padded, and ends with the length. */
static inline u64 word_of(const u8 *text, u32 length, u32 at) {
    if (at + 8 <= length) return u64_at(text + at);
    u64 word = (u64)length << 56;
    if (at >= length) return word;
    if (length >= 8) return word | u64_at(text + length - 8) >> (64 - 8 * (length - at));
    for (; at < length; at++) word |= (u64)text[at] << (8 * at);
    return word;
}

/* SipHash-2-4 with 128 bits of output, of eight texts at a time. */
FOR_EACH_PROCESSOR static void siphash(const u64 key[2], const u8 *text, const u32 *offsets, size_t count, u64 *out) {
    for (size_t first = 0; first < count; first += LANES) {
        size_t used = Py_MIN(LANES, count - first);
        const u8 *texts[LANES];
        u32 lengths[LANES], shortest = UINT32_MAX, longest = 0, at = 0;
        for (size_t lane = 0; lane < LANES; lane++) {
            size_t i = first + Py_MIN(lane, used - 1);
            texts[lane] = text + offsets[i], lengths[lane] = offsets[i + 1] - offsets[i];
            shortest = Py_MIN(shortest, lengths[lane]), longest = Py_MAX(longest, lengths[lane]);
        }
        Lanes zero = {0}, a[2], b[2], c[2], d[2], word[2] = {0}, keys[2], details[2];
        BOTH(a[v] = zero + (key[0] ^ 0x736f6d6570736575), b[v] = zero + (key[1] ^ 0x646f72616e646f6d ^ 0xee))
        BOTH(c[v] = zero + (key[0] ^ 0x6c7967656e657261), d[v] = zero + (key[1] ^ 0x7465646279746573))
#define WHOLE(lane) u64_at(texts[lane] + at)
#define PADDED(lane) word_of(texts[lane], lengths[lane], at)
#define IS_OVER(lane) -(u64)(at > lengths[lane])
#define UNDO(x) x[v] ^= (x[v] ^ x##0[v]) & over[v]
        for (; at + 8 <= shortest; at += 8) {
            FILL(word, WHOLE)
            ABSORB(word);
        }
        for (; at <= longest; at += 8) {
            Lanes a0[2], b0[2], c0[2], d0[2], over[2] = {0};
            FILL(word, PADDED)
            BOTH(a0[v] = a[v], b0[v] = b[v], c0[v] = c[v], d0[v] = d[v])
            ABSORB(word);
            if (at <= shortest) continue;
            FILL(over, IS_OVER)
            BOTH(UNDO(a), UNDO(b), UNDO(c), UNDO(d))
        }
        BOTH(c[v] ^= 0xee) ROUND ROUND ROUND ROUND
        BOTH(keys[v] = a[v] ^ b[v] ^ c[v] ^ d[v], b[v] ^= 0xdd) ROUND ROUND ROUND ROUND
        BOTH(details[v] = a[v] ^ b[v] ^ c[v] ^ d[v])
        if (used == LANES) memcpy(out + first, &keys, 8 * LANES), memcpy(out + count + first, &details, 8 * LANES);
        else memcpy(out + first, &keys, 8 * used), memcpy(out + count + first, &details, 8 * used);
    }
}

static PyObject *hash_strings(PyObject *self, PyObject *args) {
    Py_buffer secret, offsets, text;
    if (!PyArg_ParseTuple(args, "y*y*y*", &secret, &offsets, &text)) return NULL;
    const u32 *at = offsets.buf;
    Py_ssize_t count = offsets.len / 4 - 1;
    int valid = secret.len == 16 && count >= 0 && at[count] <= Py_MIN(text.len, INT32_MAX);
    for (Py_ssize_t i = 0; i < count; i++) valid &= at[i] <= at[i + 1];
    PyObject *result = valid ? PyBytes_FromStringAndSize(NULL, count * 16)
                             : PyErr_Format(PyExc_ValueError, "bad secret or offsets");
    if (result) {
        u64 key[2];
        memcpy(key, secret.buf, 16);
        PyThreadState *unlocked = count > UNLOCKED_IDS ? PyEval_SaveThread() : NULL;
        siphash(key, text.buf, at, count, (u64 *)PyBytes_AS_STRING(result));
        if (unlocked) PyEval_RestoreThread(unlocked);
    }
    PyBuffer_Release(&secret); PyBuffer_Release(&offsets); PyBuffer_Release(&text);
    return result;
}

/* The keys are keyed hashes, so their bits serve as places in a table. */
static PyObject *has_repeats(PyObject *self, PyObject *args) {
    Py_buffer keys;
    if (!PyArg_ParseTuple(args, "y*", &keys)) return NULL;
    size_t count = keys.len / 8, size = 64;
    while (size < 3 * count) size *= 2;
    u32 *table = count < UINT32_MAX ? PyMem_Calloc(size, sizeof(u32)) : NULL;
    const u8 *at = keys.buf;
    int found = 0;
    PyThreadState *unlocked = count > UNLOCKED_IDS ? PyEval_SaveThread() : NULL;
    for (size_t i = 0; table && !found && i < count; i++) {
        u64 key = u64_at(at + 8 * i), place = key & (size - 1);
        for (; table[place]; place = (place + 1) & (size - 1)) found |= u64_at(at + 8 * (table[place] - 1ull)) == key;
        table[place] = i + 1;
    }
    if (unlocked) PyEval_RestoreThread(unlocked);
    PyObject *result = table ? PyBool_FromLong(found) : PyErr_NoMemory();
    PyMem_Free(table);
    PyBuffer_Release(&keys);
    return result;
}

/* The claims in the order of their slots, and where each slot ends, as u32. */
static PyObject *pack_claims(PyObject *self, PyObject *args) {
    Py_buffer keys, details;
    int exact;
    if (!PyArg_ParseTuple(args, "y*y*p", &keys, &details, &exact)) return NULL;
    Py_ssize_t count = keys.len / 8;
    u32 places[SLOTS + 1] = {0};
    PyObject *packed = keys.len == details.len && count <= 1 << 16
                           ? PyBytes_FromStringAndSize(NULL, count * CLAIM_BYTES)
                           : PyErr_Format(PyExc_ValueError, "these are not the claims of a segment");
    if (packed) {
        const u8 *key = keys.buf, *detail = details.buf;
        for (Py_ssize_t i = 0; i < count; i++) places[key[8 * i] % SLOTS + 1] += CLAIM_BYTES;
        for (int slot = 0; slot < SLOTS; slot++) places[slot + 1] += places[slot];
        uint16_t position = 0;
        for (Py_ssize_t i = 0; i < count; i++, key += 8, detail += 8) {
            char *to = PyBytes_AS_STRING(packed) + places[*key % SLOTS];
            places[*key % SLOTS] += CLAIM_BYTES;
            memcpy(to, key, 8), memcpy(to + 8, detail, 8), memcpy(to + 16, &position, 2);
            u64 bits = exact ? 1 : u64_at(detail);
            position += bits & (bits - 1) ? __builtin_popcountll(bits) : 1;
        }
    }
    PyBuffer_Release(&keys); PyBuffer_Release(&details);
    return packed ? Py_BuildValue("Ny#", packed, places, (Py_ssize_t)(4 * SLOTS)) : NULL;
}

static PyObject *divide(PyObject *self, PyObject *args) {
    Py_buffer keys, details;
    const u8 *owners;
    Py_ssize_t slots;
    int is_narrow;
    if (!PyArg_ParseTuple(args, "y*y*py#", &keys, &details, &is_narrow, &owners, &slots)) return NULL;
    const u8 *key = keys.buf, *detail = details.buf;
    size_t count = keys.len / 8, counts[SLOTS] = {0};
    char *to[SLOTS][3];
    PyObject *result = keys.len == details.len && count <= 1 << 16 && slots == SLOTS
                           ? PyList_New(0) : PyErr_Format(PyExc_ValueError, "these claims cannot be divided");
    for (size_t i = 0; result && i < count; i++) counts[owners[key[8 * i] % SLOTS] % SLOTS]++;
    for (int owner = 0; result && owner < SLOTS; counts[owner++] = 0) {
        if (!counts[owner]) continue;
#define ROOM(bytes) PyBytes_FromStringAndSize(NULL, counts[owner] * (bytes))
        PyObject *own = Py_BuildValue("iNNN", owner, ROOM(8), ROOM(is_narrow ? 4 : 8), ROOM(2));
        if (!own || PyList_Append(result, own)) Py_CLEAR(result);
        else for (int i = 0; i < 3; i++) to[owner][i] = PyBytes_AS_STRING(PyTuple_GET_ITEM(own, i + 1));
        Py_XDECREF(own);
    }
    for (size_t i = 0; result && i < count; i++, key += 8, detail += 8) {
        size_t owner = owners[*key % SLOTS] % SLOTS, at = counts[owner]++;
        memcpy(to[owner][0] + 8 * at, key, 8), memcpy(to[owner][2] + 2 * at, &(uint16_t){i}, 2);
        is_narrow ? memcpy(to[owner][1] + 4 * at, detail, 4) : memcpy(to[owner][1] + 8 * at, detail, 8);
    }
    PyBuffer_Release(&keys); PyBuffer_Release(&details);
    return result;
}

/* A number takes seven bits a byte, and a word's bits take one byte if only one of them is set. */
#define MOST_WORD_BYTES 19

static inline u8 *put_number(u8 *to, u64 number) {
    for (; number >= 128; number >>= 7) *to++ = number | 128;
    *to++ = number;
    return to;
}

static inline u8 *put_bits(u8 *to, u64 bits) {
    if (bits && !(bits & (bits - 1))) return *to = __builtin_ctzll(bits), to + 1;
    return *to = MANY_BITS, memcpy(to + 1, &bits, 8), to + 9;
}

static PyObject *encode_words(PyObject *self, PyObject *args) {
    Py_buffer keys, details;
    unsigned long long seed;
    if (!PyArg_ParseTuple(args, "Ky*y*", &seed, &keys, &details)) return NULL;
    Py_ssize_t count = Py_MIN(keys.len, details.len) / 8;
    u8 *first = PyMem_Malloc(MOST_WORD_BYTES * count + 1), *to = first;
    u64 last = 0;
    for (Py_ssize_t i = 0; first && i < count; i++) {
        u64 word = scramble(u64_at((u8 *)keys.buf + 8 * i), UNMIX) - seed;
        to = put_bits(put_number(to, word - last), u64_at((u8 *)details.buf + 8 * i));
        last = word;
    }
    PyObject *result = first ? PyBytes_FromStringAndSize((char *)first, to - first) : PyErr_NoMemory();
    PyMem_Free(first);
    PyBuffer_Release(&keys); PyBuffer_Release(&details);
    return result;
}

/* The keys and details that claim ascending addresses. */
static PyObject *claim_words(PyObject *self, PyObject *args) {
    Py_buffer addresses;
    unsigned long long seed;
    if (!PyArg_ParseTuple(args, "Ky*", &seed, &addresses)) return NULL;
    Py_ssize_t count = 0, most = addresses.len / 8;
    u64 *words = PyMem_New(u64, 2 * most + 1);
    for (Py_ssize_t i = 0; words && i < most; count++) {
        u64 word = u64_at((u8 *)addresses.buf + 8 * i) >> 6, bits = 0, address;
        for (; i < most && (address = u64_at((u8 *)addresses.buf + 8 * i)) >> 6 == word; i++)
            bits |= (u64)1 << (address & 63);
        words[count] = scramble(word + seed, MIX), words[most + count] = bits;
    }
    PyObject *result = words ? Py_BuildValue("y#y#", words, 8 * count, words + most, 8 * count) : PyErr_NoMemory();
    PyMem_Free(words);
    PyBuffer_Release(&addresses);
    return result;
}

FOR_EACH_PROCESSOR static size_t count_bits(const u8 *words, size_t count) {
    size_t bits = 0;
    for (size_t i = 0; i < count; i++) bits += __builtin_popcountll(u64_at(words + 8 * i));
    return bits;
}

static PyObject *claimed_addresses(PyObject *self, PyObject *args) {
    Py_buffer keys, details;
    unsigned long long seed;
    if (!PyArg_ParseTuple(args, "Ky*y*", &seed, &keys, &details)) return NULL;
    size_t count = Py_MIN(keys.len, details.len) / 8;
    PyObject *result = PyByteArray_FromStringAndSize(NULL, 8 * count_bits(details.buf, count));
    u64 *to = result ? (u64 *)PyByteArray_AS_STRING(result) : NULL;
    for (size_t i = 0; result && i < count; i++) {
        u64 first = (scramble(u64_at((u8 *)keys.buf + 8 * i), UNMIX) - seed) << 6;
        for (u64 bits = u64_at((u8 *)details.buf + 8 * i); bits; bits &= bits - 1) *to++ = first | __builtin_ctzll(bits);
    }
    PyBuffer_Release(&keys); PyBuffer_Release(&details);
    return result;
}

/* The keys and the details, each as u64. */
static PyObject *decode_words(PyObject *self, PyObject *args) {
    Py_buffer stored;
    unsigned long long seed;
    if (!PyArg_ParseTuple(args, "Ky*", &seed, &stored)) return NULL;
    const u8 *at = stored.buf, *end = at + stored.len;
    Py_ssize_t count = 0, most = stored.len / 2;
    u64 *words = PyMem_New(u64, 2 * most + 1), word = 0;
    int valid = 1;
    while (words && valid && at < end) {
        if ((valid = read_number(&at, end, &word) && read_bits(&at, end, words + most + count)))
            words[count++] = scramble(word + seed, MIX);
    }
    PyObject *result = !words ? PyErr_NoMemory()
                     : valid ? Py_BuildValue("y#y#", words, 8 * count, words + most, 8 * count)
                             : PyErr_Format(PyExc_ValueError, "a segment's words are malformed");
    PyMem_Free(words);
    PyBuffer_Release(&stored);
    return result;
}

/* squeezed.h gives the form. */
static PyObject *squeeze(PyObject *self, PyObject *args) {
    Py_buffer packed;
    unsigned long long seed;
    unsigned slots;
    int exact;
    if (!PyArg_ParseTuple(args, "pKy*I", &exact, &seed, &packed, &slots)) return NULL;
    Py_ssize_t count = packed.len / CLAIM_BYTES;
    u8 *first = PyMem_Malloc((MOST_WORD_BYTES + 3) * count + 1), *to = first;
    u64 last_word = 0;
    uint16_t position, last_position = 0, last_slot = 0;
    for (const u8 *at = packed.buf; first && count--; at += CLAIM_BYTES) {
        if (!(slots >> *at % SLOTS & 1)) continue;
        memcpy(&position, at + 16, 2);
        if (exact) {
            u32 slot = *at % SLOTS, step = position - last_position;
            if (step > 127 || slot != last_slot) step = 0;
            memcpy(to, at, 16);
            to[0] = *at - slot + step % SLOTS, to[10] = at[10] % 64 + step / SLOTS * 64, to += SQUEEZED_ID_BYTES;
            if (!step) *to = slot, memcpy(to + 1, &position, 2), to += 3;
            last_slot = slot, last_position = position;
            continue;
        }
        u64 word = scramble(u64_at(at), UNMIX) - seed;
        to = put_bits(put_number(put_number(to, word - last_word), (uint16_t)(position - last_position)), u64_at(at + 8));
        last_word = word, last_position = position;
    }
    PyObject *result = first ? PyBytes_FromStringAndSize((char *)first, to - first) : PyErr_NoMemory();
    PyMem_Free(first);
    PyBuffer_Release(&packed);
    return result;
}

static PyObject *unsqueeze(PyObject *self, PyObject *args) {
    Py_buffer squeezed;
    unsigned long long seed;
    Py_ssize_t count;
    int exact;
    if (!PyArg_ParseTuple(args, "pKy*n", &exact, &seed, &squeezed, &count)) return NULL;
    Unsqueezing it = {squeezed.buf, (u8 *)squeezed.buf + squeezed.len, seed};
    int valid = count >= 0 && count <= 1 << 16;
    PyObject *packed = PyBytes_FromStringAndSize(NULL, valid * count * CLAIM_BYTES);
    for (char *to = packed ? PyBytes_AS_STRING(packed) : NULL; packed && valid && count--; to += CLAIM_BYTES) {
        valid = exact ? read_id(&it) : read_value(&it);
        memcpy(to, &it.key, 8), memcpy(to + 8, &it.detail, 8), memcpy(to + 16, &it.position, 2);
    }
    if (packed && !(valid && it.at == it.end)) Py_SETREF(packed, PyErr_Format(PyExc_ValueError, "squeezed claims are malformed"));
    PyBuffer_Release(&squeezed);
    return packed;
}

typedef struct { const u8 *first; Py_ssize_t step; } Column;
static inline Column column_of(const Py_buffer *view) { return (Column){view->buf, view->obj && view->ndim == 1 ? view->strides[0] : 0}; }
static inline u64 word_in(Column column, size_t i) { return u64_at(column.first + i * column.step); }

/* After their count come the matches, in the order of their queries. Each is the signed step to its address, above a bit
 * that is set unless its query follows the last. Then come the step to such a query, and a value's bits. */
static PyObject *squeeze_matches(PyObject *self, PyObject *args) {
    PyObject *arrays[3], *result = NULL;
    Py_buffer columns[3] = {0};
    int exact, valid = 1;
    if (!PyArg_ParseTuple(args, "OOOp", arrays, arrays + 1, arrays + 2, &exact)) return NULL;
    for (int i = 0; valid && i < 3; i++)
        valid = !PyObject_GetBuffer(arrays[i], columns + i, PyBUF_STRIDES) && columns[i].ndim == 1 && columns[i].itemsize == 8
                && columns[i].len == columns->len && columns->len / 8 < UINT32_MAX;
    size_t count = valid ? columns->len / 8 : 0;
    const Column queries = column_of(columns), details = column_of(columns + 1), addresses = column_of(columns + 2);
    u64 last = 0, tops = 0, last_query = -1, last_address = 0;
    for (size_t i = 0; i < count; i++) last |= word_in(queries, i), tops |= word_in(addresses, i);
    valid &= last < 1 << 16 && !(tops >> 62);
    u32 *starts = valid ? PyMem_Malloc((last + 2 + count) * sizeof(u32)) : NULL, *order = starts ? starts + last + 2 : NULL;
    u8 *first = starts ? PyMem_Malloc((MOST_WORD_BYTES + 3) * (count + 1)) : NULL, *to = first;
    if (first) {
        PyThreadState *unlocked = count > UNLOCKED_IDS ? PyEval_SaveThread() : NULL;
        memset(starts, 0, (last + 2) * sizeof(u32));
        for (size_t i = 0; i < count; i++) starts[word_in(queries, i)]++;
        for (u32 i = 0, sum = 0, size; i <= last; i++, sum += size) size = starts[i], starts[i] = sum;
        for (size_t i = 0; i < count; i++) order[starts[word_in(queries, i)]++] = i;
        to = put_number(to, count);
        for (size_t i = 0; i < count; i++) {
            u64 at = order[i], query = word_in(queries, at), address = word_in(addresses, at), skips = query - last_query != 1;
            u64 step = (address - last_address) << 1 ^ -(u64)(address < last_address);
            to = put_number(to, step << 1 | skips);
            if (skips) to = put_number(to, query - last_query);
            if (!exact) to = put_bits(to, word_in(details, at));
            last_query = query, last_address = address;
        }
        if (unlocked) PyEval_RestoreThread(unlocked);
        result = PyBytes_FromStringAndSize((char *)first, to - first);
    } else if (valid) PyErr_NoMemory();
    else if (!PyErr_Occurred()) PyErr_Format(PyExc_ValueError, "these are not the matches of a probe");
    PyMem_Free(first); PyMem_Free(starts);
    for (int i = 0; i < 3; i++) PyBuffer_Release(columns + i);
    return result;
}

typedef struct { const u8 *at, *end, *places; Py_ssize_t start, place_bytes; u64 count; } Squeezed;

/* Writes one probe's matches into three columns. An id's detail is that which was asked. */
static int take_matches(Squeezed it, const Py_buffer *asked, int exact, u64 *out, size_t column) {
    u64 query = -1, address = 0;
    for (; it.count--; out++) {
        u64 step = 0;
        uint16_t place;
        if (!read_number(&it.at, it.end, &step)) return 0;
        if (!(step & 1)) query++;
        else if (!read_number(&it.at, it.end, &query)) return 0;
        if (query >= (u64)it.place_bytes / 2) return 0;
        memcpy(&place, it.places + 2 * query, 2);
        if ((out[0] = it.start + place) >= (u64)asked->len / 8) return 0;
        if (exact) out[column] = u64_at((u8 *)asked->buf + 8 * out[0]);
        else if (!read_bits(&it.at, it.end, out + column)) return 0;
        out[2 * column] = address += step >> 2 ^ -(step >> 1 & 1);
    }
    return it.at == it.end;
}

static PyObject *unsqueeze_matches(PyObject *self, PyObject *args) {
    PyObject *tuples, *result = NULL;
    Py_buffer asked;
    int exact, valid = 1;
    if (!PyArg_ParseTuple(args, "O!y*p", &PyTuple_Type, &tuples, &asked, &exact)) return NULL;
    Py_ssize_t count = PyTuple_GET_SIZE(tuples), length;
    size_t total = 0;
    Squeezed *all = PyMem_Calloc(count + 1, sizeof(Squeezed));
    for (Squeezed *it = all; all && valid && it < all + count; total += it++->count) {
        valid = PyArg_ParseTuple(PyTuple_GET_ITEM(tuples, it - all), "y#ny#", &it->at, &length, &it->start, &it->places, &it->place_bytes);
        valid = valid && read_number(&it->at, it->end = it->at + length, &it->count) && it->count <= (u64)length;
    }
    if (all && valid && (result = PyByteArray_FromStringAndSize(NULL, 3 * 8 * total))) {
        u64 *out = (u64 *)PyByteArray_AS_STRING(result);
        PyThreadState *unlocked = total > UNLOCKED_IDS ? PyEval_SaveThread() : NULL;
        for (Squeezed *it = all; valid && it < all + count; out += it++->count) valid = take_matches(*it, &asked, exact, out, total);
        if (unlocked) PyEval_RestoreThread(unlocked);
    }
    if (!all) PyErr_NoMemory();
    else if (!valid && !PyErr_Occurred()) Py_XSETREF(result, PyErr_Format(PyExc_ValueError, "squeezed matches are malformed"));
    PyMem_Free(all);
    PyBuffer_Release(&asked);
    return result;
}

static PyMethodDef methods[] = {{"hash_strings", hash_strings, METH_VARARGS},
                                {"has_repeats", has_repeats, METH_VARARGS},
                                {"pack_claims", pack_claims, METH_VARARGS},
                                {"encode_words", encode_words, METH_VARARGS},
                                {"claim_words", claim_words, METH_VARARGS},
                                {"decode_words", decode_words, METH_VARARGS},
                                {"claimed_addresses", claimed_addresses, METH_VARARGS},
                                {"divide", divide, METH_VARARGS},
                                {"squeeze", squeeze, METH_VARARGS},
                                {"unsqueeze", unsqueeze, METH_VARARGS},
                                {"squeeze_matches", squeeze_matches, METH_VARARGS},
                                {"unsqueeze_matches", unsqueeze_matches, METH_VARARGS},
                                {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_native", NULL, -1, methods};

PyMODINIT_FUNC PyInit__native(void) { return PyModule_Create(&definition); }
