/* The length of audio files that are in memory, without decoding them and without the GIL.
 * libsndfile takes longer to open a clip than an import takes to store it, and only estimates an MP3's length. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <stdint.h>
#include <string.h>

typedef const uint8_t *Bytes;
typedef struct { double held, claimed; } Length; /* seconds: of the audio that is there, and by the headers alone */
static const Length UNKNOWN = {0, 0};
static const double CUT_SHORT = -1;                   /* as a claim: the file ends before the exact length that it states */
static const double DAMAGED = -2;                     /* as a claim: a frame or a page fails its checksum */
static const int64_t PLACEHOLDER_BYTES = 0x7F000000; /* A writer on a pipe leaves a size of 0, or one above this. */

static Length in_seconds(int64_t held, int64_t claimed, int64_t rate) {
    return rate ? (Length){(double)held / (double)rate, (double)claimed / (double)rate} : UNKNOWN;
}

static Length cut_short_if(int is_short, Length length) {
    return is_short ? (Length){length.held, CUT_SHORT} : length;
}

static Length damaged_if(int is_damaged, Length length) {
    return is_damaged ? (Length){length.held, DAMAGED} : length;
}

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

/* Row n has the checksum of each byte with n zeros after it. FLAC's has 16 bits, which are kept in the upper half. */
typedef uint32_t CrcTable[16][256];
static CrcTable FLAC_CRC, OGG_CRC;

static void fill(CrcTable table, uint32_t polynomial) {
    for (uint32_t byte = 0, crc = 0; byte < 256; crc = ++byte << 24)
        for (int row = 0; row < 16; table[row++][byte] = crc)
            for (int bit = 0; bit < 8; bit++) crc = crc << 1 ^ (crc >> 31 ? polynomial : 0);
}

static uint32_t checksum(CrcTable table, uint32_t crc, Bytes at, Bytes end) {
    for (uint32_t next; end - at >= 16; at += 16, crc = next) {
        next = 0;
        for (int byte = 4; byte < 16; byte++) next ^= table[15 - byte][at[byte]];
        for (int byte = 0; byte < 4; byte++) next ^= table[15 - byte][at[byte] ^ (crc >> (24 - 8 * byte) & 255)];
    }
    while (at < end) crc = crc << 8 ^ table[0][crc >> 24 ^ *at++];
    return crc;
}

static Length mp3(Bytes data, int64_t size);

static Length wav(Bytes data, int64_t size) {
    int64_t rate = 0, frame_bytes = 0, packed_bytes = 0;
    int holds_mp3 = 0;
    for (int64_t at = 12; at + 8 <= size;) {
        int64_t stated = (int64_t)little(data + at + 4, 4), left = size - at - 8;
        Bytes body = data + at + 8;
        if (!memcmp(data + at, "fmt ", 4) && left >= 16) {
            uint64_t tag = little(body, 2);
            if (tag == 0xFFFE && left >= 26) tag = little(body + 24, 2);
            holds_mp3 = tag == 0x55;
            int is_fixed = tag == 1 || tag == 3 || tag == 6 || tag == 7; /* the size of its frames */
            rate = (int64_t)little(body + 4, 4);
            int64_t channels = (int64_t)little(body + 2, 2), width = ((int64_t)little(body + 14, 2) + 7) / 8;
            frame_bytes = packed_bytes = is_fixed * channels * width;
            /* 24 bits may take four bytes. Decoders take any other stated size of a frame for a slip. */
            if (width == 3 && (int64_t)little(body + 12, 2) == 4 * channels) frame_bytes = is_fixed * channels * 4;
        } else if (!memcmp(data + at, "data", 4)) {
            int is_short = stated > left && stated < PLACEHOLDER_BYTES;
            int unfinished = !stated && (int64_t)little(data + 4, 4) + 8 != size; /* no size was filled in */
            if (stated > left) stated = left;
            Length length = UNKNOWN;
            if (holds_mp3) length.held = mp3(body, stated ? stated : left).held;
            if (frame_bytes) length = in_seconds((unfinished ? left : stated) / frame_bytes, stated / packed_bytes, rate);
            return cut_short_if(is_short, length);
        }
        at += 8 + stated + stated % 2;
    }
    return UNKNOWN;
}

/* The samples of the FLAC frame whose header starts here, or 0 if none does (RFC 9639, section 9.1). */
static int64_t flac_frame(Bytes at, Bytes end, int64_t *number) {
    uint8_t head[16] = {0}, crc = 0;
    if (end - at < 8 || at[0] != 0xFF || (at[1] & 0xFE) != 0xF8) return 0;
    memcpy(head, at, end - at < 16 ? (size_t)(end - at) : 16);
    int code = head[2] >> 4, rate = head[2] & 15, ones = 0, size = 5;
    while (ones < 7 && head[4] << ones & 0x80) ones++;
    for (*number = head[4] & 0x7F >> ones; size < 4 + ones; size++) *number = *number << 6 | (head[size] & 63);
    int extra = code == 6 || code == 7 ? code - 5 : 0;
    int64_t samples = extra ? (int64_t)big(head + size, extra) + 1 : code == 1 ? 192 : code < 6 ? 144 << code : 1 << code;
    size += extra + (rate == 12 ? 1 : rate > 12 ? 2 : 0);
    for (int byte = 0; byte <= size; byte++) {
        crc ^= head[byte];
        for (int bit = 0; bit < 8; bit++) crc = (uint8_t)(crc << 1 ^ (crc & 0x80 ? 7 : 0));
    }
    return code && !crc ? samples : 0;
}

/* Whether a FLAC stream starts in this range: its mark, and the header of its first block (RFC 9639, section 8). */
static int flac_starts(Bytes at, Bytes end) {
    for (; end - at >= 8; at++)
        if (!memcmp(at, "fLaC", 4) && (big(at + 4, 4) & 0x7FFFFFFF) == 34) return 1;
    return 0;
}

/* Whether the frame that starts here has its checksum, at the end or before a tag (RFC 9639, section 9.3). */
static int flac_frame_ends(Bytes at, Bytes end, int anywhere) {
    for (uint32_t crc = 0; at < end;) {
        crc = crc << 8 ^ FLAC_CRC[0][crc >> 24 ^ *at++];
        if (crc) continue;
        if (anywhere || end - at < 3) return 1;
        for (const char *mark = "TAGAPEID3LYRfLa"; *mark; mark += 3)
            if (!memcmp(at, mark, 3)) return 1;
    }
    return 0;
}

/* Counts the frames of the first stream. From a pipe, the stated total is 0, or the largest that it can be. */
static Length flac(Bytes data, int64_t size, int verifies) {
    int64_t start = 4, held = 0, next = 0, number;
    for (int last = 0; !last && start + 4 <= size; start += 4 + (int64_t)big(data + start + 1, 3)) last = data[start] >> 7;
    uint64_t packed = big(data + 18, 8);
    int64_t stated = (int64_t)(packed & 0xFFFFFFFFF);
    if (stated >= 0x7FFFFFFF && !(stated & (stated + 1))) stated = 0;
    if (start >= size) return cut_short_if(stated > 0, UNKNOWN);
    int64_t total = stated;
    Bytes first = NULL, header = NULL, last = NULL, summed = NULL, end = data + size;
    uint32_t crc = 0; /* of the bytes from the last frame up to `summed` */
    for (Bytes at = data + start; (at = memchr(at, 0xFF, (size_t)(end - at))); at++) {
        int64_t samples = flac_frame(at, end, &number);
        if (samples && first && number != next && flac_starts(header, at)) {
            stated = 0; /* so that a length which was recorded otherwise is corrected */
            break;
        }
        if (samples) header = at;
        /* Audio can look like a header, so it must also have the first one's rate and depth, and the next number.
         * Where pieces were joined the numbers start again, and the frame before ends with its checksum. */
        if (!samples || (first && (big(at, 4) ^ big(first, 4)) & 0x10F0F)) continue;
        if (first && number != next) {
            crc = checksum(FLAC_CRC, crc, summed, at), summed = at;
            if (crc) continue;
        }
        if (!first) first = at;
        last = summed = at, crc = 0, held += samples;
        next = number + (at[1] & 1 ? samples : 1);
    }
    int is_short = held < total || (held && held == total && !flac_frame_ends(last, end, 0));
    /* A sound frame leaves its checksum at 0, and so does any run of them. */
    int is_damaged = verifies && held && (checksum(FLAC_CRC, 0, first, last) || !flac_frame_ends(last, end, 1));
    return cut_short_if(is_short, damaged_if(is_damaged, in_seconds(held, stated, (int64_t)(packed >> 44))));
}

/* One Opus or Vorbis stream of an Ogg file. */
typedef struct {
    Bytes first_page, head;
    int opus, modes;
    uint64_t long_modes;
    uint8_t setup[512]; /* the last bytes of the headers, as a ring */
    int64_t setup_bytes, packets, block, pending, decoded, start, end, first_lag, lag, number;
    int inside_packet, started;
} Stream;

static uint64_t setup_bits(const Stream *stream, int64_t at, int count) {
    uint64_t value = 0;
    while (count--) value = value << 1 | (stream->setup[(at + count) >> 3 & 511] >> ((at + count) & 7) & 1);
    return value;
}

/* Vorbis's headers end with a count of modes, 41 bits for each, and a set bit (Vorbis I, section 4.2.4).
 * Reading them backwards saves parsing the codebooks. */
static void find_modes(Stream *stream) {
    int64_t at = 8 * stream->setup_bytes - 1;
    while (at > 0 && !setup_bits(stream, at, 1)) at--;
    uint64_t flags = 0;
    for (int count = 1; count <= 64 && (at -= 41) >= 6 && !setup_bits(stream, at + 1, 32); count++) {
        flags = flags << 1 | setup_bits(stream, at, 1);
        if ((int)setup_bits(stream, at - 6, 6) + 1 == count) stream->modes = count, stream->long_modes = flags;
    }
}

/* What a packet decodes to (RFC 6716, section 3.1; Vorbis I, section 4.3.8). */
static int64_t packet_samples(Stream *stream, Bytes packet, int size) {
    if (stream->opus) {
        int config = packet[0] >> 3, step = config & 3, code = packet[0] & 3;
        int frame = config >= 16 ? 120 << step : config >= 12 ? 480 << (step & 1) : step == 3 ? 2880 : 480 << step;
        return frame * (code == 0 ? 1 : code < 3 ? 2 : size > 1 ? packet[1] & 63 : 0);
    }
    int mask = 0;
    while (mask < stream->modes - 1) mask = 2 * mask + 1;
    int64_t before = stream->block, is_long = stream->long_modes >> (packet[0] >> 1 & mask) & 1;
    stream->block = 1 << (stream->head[28] >> 4 * is_long & 15);
    return before ? (before + stream->block) / 4 : 0;
}

static void read_page(Stream *stream, Bytes page) {
    int headers = stream->opus ? 2 : 3;
    int64_t lag = stream->decoded - stream->end;
    Bytes body = page + 27 + page[26];
    for (Bytes size = page + 27; size < page + 27 + page[26]; body += *size++) {
        if (stream->packets < headers) {
            for (int at = 0; at < *size; at++) stream->setup[stream->setup_bytes++ & 511] = body[at];
        } else if (!stream->inside_packet) {
            stream->pending = *size ? packet_samples(stream, body, *size) : 0;
        }
        if ((stream->inside_packet = *size == 255)) continue;
        stream->decoded += stream->pending;
        if (++stream->packets == 3 && !stream->opus) find_modes(stream);
    }
    int64_t position = (int64_t)little(page + 6, 8);
    if (position < 0 || stream->packets <= headers) return;
    if (!stream->started && position > stream->decoded) stream->start = position - stream->decoded;
    if (!stream->started) stream->first_lag = stream->decoded - position;
    else stream->lag = lag - stream->first_lag;
    stream->started = 1, stream->end = position;
}

/* Positions may start anywhere, and trim both ends (RFC 7845, section 4; Vorbis I, appendix A.2). */
static Length stream_length(const Stream *stream) {
    if (!stream->head) return UNKNOWN;
    int64_t skip = stream->opus ? (int64_t)little(stream->head + 10, 2) : 0, span = stream->end - stream->start;
    /* Only the last page trims the end. Earlier positions lag where pieces were joined, or a little by a muxer's rounding. */
    if (stream->lag > (stream->opus ? 96 : 1024)) span += stream->lag;
    int64_t held = span < stream->decoded ? span : stream->decoded;
    int64_t rate = stream->opus ? 48000 : (int64_t)little(stream->head + 12, 4);
    return in_seconds(held > skip ? held - skip : 0, stream->end - skip, rate);
}

/* Streams that follow each other add up. Of those that run together, the first counts (RFC 3533, section 4).
 * A file is cut short if it ends inside a page or a packet. A live recording may lack the mark of its last page. */
static Length ogg(Bytes data, int64_t size, int verifies) {
    static const uint8_t ZEROS[4];
    Stream stream = {0};
    double earlier = 0;
    int is_short = 0, is_damaged = 0, is_another = 0; /* whether its first track has another codec */
    for (Bytes page = data, next, due = data, end = data + size; page < end; page = next) {
        next = page + 1;
        if (end - page < 5 ? page != due || memcmp(page, "OggS", (size_t)(end - page)) : memcmp(page, "OggS", 5)) continue;
        if ((is_short = end - page < 27 || end - page < 27 + page[26])) break;
        Bytes body = page + 27 + page[26];
        int64_t bytes = 0;
        for (Bytes each = page + 27; each < body; each++) bytes += *each;
        if ((is_short = bytes > end - body)) break;
        int follows_junk = page != due;
        due = next = body + bytes;
        if (verifies) {
            uint32_t crc = checksum(OGG_CRC, checksum(OGG_CRC, 0, page, page + 22), ZEROS, ZEROS + 4);
            is_damaged |= checksum(OGG_CRC, crc, page + 26, next) != little(page + 22, 4);
        }
        int opus = bytes >= 19 && !memcmp(body, "OpusHead", 8), vorbis = bytes >= 30 && !memcmp(body, "\x01vorbis", 7);
        is_another |= page[5] & 2 && !stream.head && bytes >= 5 && (!memcmp(body, "\177FLAC", 5) || !memcmp(body, "Speex", 5));
        if (page[5] & 2 && (opus || vorbis) && stream.packets != 1 && !is_another) {
            earlier += stream_length(&stream).held;
            stream = (Stream){.first_page = page, .head = body, .opus = opus};
        }
        if (stream.head && !memcmp(page + 14, stream.first_page + 14, 4)) {
            int64_t number = (int64_t)little(page + 18, 4);
            is_damaged |= verifies && follows_junk && page != stream.first_page && number > stream.number + 1; /* It was a page. */
            stream.number = number;
            read_page(&stream, page);
        }
    }
    Length last = stream_length(&stream);
    return cut_short_if(is_short || stream.inside_packet, damaged_if(is_damaged, (Length){earlier + last.held, last.claimed}));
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

static int mp3_follows(Bytes at, int64_t left, int64_t rate, int frames) {
    for (int64_t bytes, other; frames--; at += bytes, left -= bytes)
        if (!(bytes = mp3_frame(at, left, &other)) || other != rate) return 0;
    return 1;
}

/* Counts the frames, less the silence that a Xing or LAME header says the encoder added. */
static Length mp3(Bytes data, int64_t size) {
    int64_t rate = 0, other = 0, count = 0, stated = -1, stated_bytes = 0, delay = 0, padding = 0, at = 0;
    int64_t bytes = mp3_frame(data, size, &rate);
    if (!bytes || (bytes < size && !mp3_frame(data + bytes, size - bytes, &other))) return UNKNOWN;
    int first = rate >= 32000, mono = data[3] >> 6 == 3;
    int64_t tag = 4 + (first ? (mono ? 17 : 32) : (mono ? 9 : 17));
    if (tag + 12 <= bytes && (!memcmp(data + tag, "Xing", 4) || !memcmp(data + tag, "Info", 4))) {
        int flags = data[tag + 7];
        int64_t lame = tag + 8 + (flags & 1) * 4 + (flags & 2) * 2 + (flags & 4) * 25 + (flags & 8) / 2;
        if (flags & 1) stated = (int64_t)big(data + tag + 8, 4);
        if ((flags & 3) == 3 && tag + 16 <= bytes) stated_bytes = (int64_t)big(data + tag + 12, 4);
        if (lame + 24 <= bytes && data[lame]) {
            delay = (int64_t)(big(data + lame + 21, 3) >> 12);
            padding = (int64_t)(big(data + lame + 21, 3) & 0xFFF);
        }
        at = bytes;
    }
    int64_t steady = 0; /* the frames before any other rate, which are all that it claims */
    double joined = 0; /* the seconds of frames that have another rate than the first */
    for (int64_t in_step = 1, present = rate; at < size; at += in_step ? bytes : 1) {
        bytes = mp3_frame(data + at, size - at, &other);
        /* Among other bytes, such as a tag's, a frame counts only if another follows it. A new rate needs three. */
        in_step = bytes && mp3_follows(data + at + bytes, size - at - bytes, other, other == present ? !in_step : 3);
        if (!in_step) continue;
        if ((present = other) == rate) count++, steady += !joined;
        else joined += (other >= 32000 ? 1152. : 576.) / (double)other;
    }
    const int64_t DECODER_DELAY = 529;
    if (stated >= 0 && (count != stated || padding < DECODER_DELAY)) padding = DECODER_DELAY;
    int64_t held = count * (first ? 1152 : 576) - delay - padding;
    /* Some encoders count the header's own frame, so one that is missing shows only in the stated bytes. */
    int is_short = count + 1 < stated || (count < stated && size < stated_bytes);
    Length length = in_seconds(held, held - (count - steady) * (first ? 1152 : 576), rate);
    return cut_short_if(is_short && !joined, (Length){length.held + joined, length.claimed > 0 ? length.claimed : 0});
}

static Length length_of(Bytes data, int64_t size, int verifies) {
    while (size >= 10 && !memcmp(data, "ID3", 3)) {
        int64_t tag = 10 + (data[5] & 16 ? 10 : 0) + (data[6] << 21 | data[7] << 14 | data[8] << 7 | data[9]);
        while (tag < size && !data[tag]) tag++;
        if (tag >= size) return UNKNOWN;
        data += tag, size -= tag;
    }
    if (size >= 5 && !memcmp(data, "OggS", 5)) return ogg(data, size, verifies);
    if (size < 44) return UNKNOWN;
    if (!memcmp(data, "RIFF", 4) && !memcmp(data + 8, "WAVE", 4)) return wav(data, size);
    if (!memcmp(data, "fLaC", 4)) return flac(data, size, verifies);
    return mp3(data, size);
}

static PyObject *measure(PyObject *module, PyObject *args) {
    Py_buffer data, offsets, out;
    int verifies = 0;
    if (!PyArg_ParseTuple(args, "y*y*w*|p", &data, &offsets, &out, &verifies)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t file = 0; file + 1 < offsets.len / 8 && file < out.len / (Py_ssize_t)sizeof(Length); file++) {
        int64_t span[2];
        memcpy(span, (char *)offsets.buf + 8 * file, sizeof span);
        int inside = 0 <= span[0] && span[0] <= span[1] && span[1] <= data.len;
        Length length = inside ? length_of((Bytes)data.buf + span[0], span[1] - span[0], verifies) : UNKNOWN;
        if (length.held <= 0) length = cut_short_if(length.claimed == CUT_SHORT, damaged_if(length.claimed == DAMAGED, UNKNOWN));
        memcpy((Length *)out.buf + file, &length, sizeof length);
    }
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&data);
    PyBuffer_Release(&offsets);
    PyBuffer_Release(&out);
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {{"measure", measure, METH_VARARGS, NULL}, {NULL, NULL, 0, NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_lengths", NULL, 0, methods};

PyMODINIT_FUNC PyInit__lengths(void) {
    fill(FLAC_CRC, 0x80050000);
    fill(OGG_CRC, 0x04C11DB7);
    return PyModuleDef_Init(&definition);
}
