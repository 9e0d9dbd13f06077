/* The length of audio files that are in memory, without decoding them and without the GIL.
 * libsndfile takes longer to open a clip than an import takes to store it, and only estimates an MP3's length. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <stdint.h>
#include <string.h>

typedef const uint8_t *Bytes;
typedef struct { int64_t frames, rate; } Length;
static const Length UNKNOWN = {0, 0};

static uint64_t little(Bytes at, int count) {
    uint64_t value = 0;
    while (count--) value = value << 8 | at[count];
    return value;
}

static uint64_t big(Bytes at, int count) {
    uint64_t value = 0;
    while (count--) value = value << 8 | *at++;
    return value;
}

static Length wav(Bytes data, int64_t size) {
    int64_t rate = 0, frame_bytes = 0;
    for (int64_t at = 12; at + 8 <= size;) {
        int64_t stated = (int64_t)little(data + at + 4, 4), left = size - at - 8;
        Bytes body = data + at + 8;
        if (!memcmp(data + at, "fmt ", 4) && left >= 16) {
            uint64_t tag = little(body, 2);
            if (tag == 0xFFFE && left >= 26) tag = little(body + 24, 2);
            if (tag != 1 && tag != 3 && tag != 6 && tag != 7) break; /* frames of no fixed size */
            rate = (int64_t)little(body + 4, 4);
            frame_bytes = (int64_t)(little(body + 2, 2) * ((little(body + 14, 2) + 7) / 8));
        } else if (!memcmp(data + at, "data", 4) && frame_bytes) {
            return (Length){(stated < left ? stated : left) / frame_bytes, rate};
        }
        at += 8 + stated + stated % 2;
    }
    return UNKNOWN;
}

static Length flac(Bytes data) {
    uint64_t packed = big(data + 18, 8);
    return (Length){(int64_t)(packed & 0xFFFFFFFFF), (int64_t)(packed >> 44)};
}

static Length ogg(Bytes data, int64_t size) {
    int opus = !memcmp(data + 28, "OpusHead", 8);
    if (!opus && memcmp(data + 28, "\x01vorbis", 7)) return UNKNOWN;
    for (Bytes page = data + size - 27; page > data; page--) {
        if (*page != 'O' || memcmp(page, "OggS", 5)) continue;
        int64_t last = (int64_t)little(page + 6, 8);
        if (last < 0 || memcmp(page + 14, data + 14, 4)) break; /* cut short, or several streams */
        return opus ? (Length){last - (int64_t)little(data + 38, 2), 48000} : (Length){last, (int64_t)little(data + 40, 4)};
    }
    return UNKNOWN;
}

/* The bytes of the Layer III frame that starts here, or 0 if no whole one does. */
static int64_t mp3_frame(Bytes at, int64_t left, int64_t *rate) {
    static const int64_t RATES[] = {44100, 48000, 32000};
    static const int64_t KBITS[2][15] = {
        {0, 8, 16, 24, 32, 40, 48, 56, 64, 80, 96, 112, 128, 144, 160},
        {0, 32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320},
    };
    if (left < 4 || at[0] != 0xFF || (at[1] & 0xE6) != 0xE2) return 0;
    int version = at[1] >> 3 & 3, bits = at[2] >> 4, speed = at[2] >> 2 & 3, first = version == 3;
    if (version == 1 || bits == 0 || bits == 15 || speed == 3) return 0;
    *rate = RATES[speed] >> (first ? 0 : version == 2 ? 1 : 2);
    int64_t bytes = (first ? 144000 : 72000) * KBITS[first][bits] / *rate + (at[2] >> 1 & 1);
    return bytes <= left ? bytes : 0;
}

/* Counts the frames, less the silence that a Xing or LAME header says the encoder added. */
static Length mp3(Bytes data, int64_t size) {
    int64_t rate = 0, other = 0, count = 0, stated = -1, delay = 0, padding = 0, at = 0;
    int64_t bytes = mp3_frame(data, size, &rate);
    if (!bytes || (bytes < size && !mp3_frame(data + bytes, size - bytes, &other))) return UNKNOWN;
    int first = rate >= 32000, mono = data[3] >> 6 == 3;
    int64_t tag = 4 + (first ? (mono ? 17 : 32) : (mono ? 9 : 17));
    if (tag + 12 <= bytes && (!memcmp(data + tag, "Xing", 4) || !memcmp(data + tag, "Info", 4))) {
        int flags = data[tag + 7];
        int64_t lame = tag + 8 + (flags & 1) * 4 + (flags & 2) * 2 + (flags & 4) * 25 + (flags & 8) / 2;
        if (flags & 1) stated = (int64_t)big(data + tag + 8, 4);
        if (lame + 24 <= bytes && data[lame]) {
            delay = (int64_t)(big(data + lame + 21, 3) >> 12);
            padding = (int64_t)(big(data + lame + 21, 3) & 0xFFF);
        }
        at = bytes;
    }
    for (int in_step = 1; at < size; at += in_step ? bytes : 1) {
        bytes = mp3_frame(data + at, size - at, &other);
        /* Among other bytes, such as a tag's, a frame counts only if another follows it. */
        in_step = bytes && other == rate && (in_step || mp3_frame(data + at + bytes, size - at - bytes, &other));
        count += in_step;
    }
    const int64_t DECODER_DELAY = 529;
    if (stated >= 0 && (count != stated || padding < DECODER_DELAY)) padding = DECODER_DELAY;
    return (Length){count * (first ? 1152 : 576) - delay - padding, rate};
}

static Length length_of(Bytes data, int64_t size) {
    while (size >= 10 && !memcmp(data, "ID3", 3)) {
        int64_t tag = 10 + (data[5] & 16 ? 10 : 0) + (data[6] << 21 | data[7] << 14 | data[8] << 7 | data[9]);
        while (tag < size && !data[tag]) tag++;
        if (tag >= size) return UNKNOWN;
        data += tag, size -= tag;
    }
    if (size < 44) return UNKNOWN;
    if (!memcmp(data, "RIFF", 4) && !memcmp(data + 8, "WAVE", 4)) return wav(data, size);
    if (!memcmp(data, "fLaC", 4)) return flac(data);
    return memcmp(data, "OggS", 4) ? mp3(data, size) : ogg(data, size);
}

static PyObject *measure(PyObject *module, PyObject *args) {
    Py_buffer data, offsets, out;
    if (!PyArg_ParseTuple(args, "y*y*w*", &data, &offsets, &out)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t file = 0; file + 1 < offsets.len / 8 && file < out.len / (Py_ssize_t)sizeof(Length); file++) {
        int64_t span[2];
        memcpy(span, (char *)offsets.buf + 8 * file, sizeof span);
        int inside = 0 <= span[0] && span[0] <= span[1] && span[1] <= data.len;
        Length length = inside ? length_of((Bytes)data.buf + span[0], span[1] - span[0]) : UNKNOWN;
        memcpy((Length *)out.buf + file, length.frames > 0 && length.rate ? &length : &UNKNOWN, sizeof length);
    }
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&data);
    PyBuffer_Release(&offsets);
    PyBuffer_Release(&out);
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {{"measure", measure, METH_VARARGS, NULL}, {NULL, NULL, 0, NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_lengths", NULL, 0, methods};

PyMODINIT_FUNC PyInit__lengths(void) { return PyModuleDef_Init(&definition); }
