/* Writing a run from tables or runs, one chunk of the key space at a time.
 *
 * Files are read and written through small buffers that are used again, since page faults cost more than copies.
 */
#include "run.h"
#include <fcntl.h>
#include <unistd.h>

#define PIECE_BYTES (1 << 21)

/* One of the file's three regions. It is written in aligned pieces, which the kernel can cache in large pages. */
typedef struct { u64 at; Buffer waiting; } Stream;

typedef struct {
    int file, paced;
    u64 first;
    Shape shape;
    Header header;
    Stream lines, buckets, packed;
    Buffer claims, read_buckets, read_packed;
} Writer;

static int write_all(int file, const void *bytes, size_t count, u64 at) {
    for (size_t done = 0; done < count;) {
        ssize_t step = pwrite(file, (const u8 *)bytes + done, count - done, at + done);
        if (step < 0 && errno != EINTR) return 0;
        done += Py_MAX(step, 0);
    }
    return 1;
}

/* Pacing waits for the last piece to reach the disk and sends this one, so others' fsyncs never queue behind more. */
static int flush(const Writer *writer, Stream *stream, u64 alignment) {
    Buffer *waiting = &stream->waiting;
    u64 end = (stream->at + waiting->used) / alignment * alignment;
    if (end <= stream->at) return 1;
    size_t count = end - stream->at;
    if (!write_all(writer->file, waiting->bytes, count, stream->at)) return 0;
    memmove(waiting->bytes, waiting->bytes + count, waiting->used -= count);
    stream->at = end;
    return !writer->paced || !sync_file_range(writer->file, 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE)
           || (errno != EIO && errno != ENOSPC);
}

static void *extend(Stream *stream, size_t count) {
    void *start = reserve(&stream->waiting, count);
    if (start) stream->waiting.used += count;
    return start;
}

/* Appends the claims of the buckets that have keys from `low` to `high`. */
static int run_gather(Writer *writer, const Source *run, int position, u64 low, u64 high) {
    u64 first = bucket_of(&run->shape, low), count = bucket_of(&run->shape, high) - first + 1;
    ssize_t size = (count + 1) * sizeof(Bucket);
    Bucket *buckets = reserve(&writer->read_buckets, size);
    if (!buckets) return FAILED;
    if (pread(run->file, buckets, size, run->shape.buckets_at + first * sizeof(Bucket)) != size) return position;
    for (u64 i = 0; i < count; i++)
        if (buckets[i].start > buckets[i + 1].start || buckets[i + 1].start > run->claims_bytes) return position;
    u32 start = buckets[0].start;
    size = buckets[count].start - start + PADDING_BYTES;
    u8 *packed = reserve(&writer->read_packed, size);
    Claim *out = reserve(&writer->claims, unpacked_bytes(size));
    if (!packed || !out) return FAILED;
    if (pread(run->file, packed, size, run->shape.claims_at + start) != size) return position;
    for (u64 i = 0; i < count; i++) {
        const u8 *from = packed + (buckets[i].start - start), *to = packed + (buckets[i + 1].start - start);
        if (!(out = unpack(run, first + i, buckets[i].check, from, to, out))) return position;
    }
    writer->claims.used = (u8 *)out - writer->claims.bytes;
    return DONE;
}

/* Gathers a chunk's claims from one source. */
static int gather(Writer *writer, const Source *source, int position, u64 chunk, const Py_buffer *dropped) {
    u64 width = UINT64_MAX >> writer->shape.chunk_bits, low = chunk * (width + 1), before = writer->claims.used;
    int outcome = source->file < 0 ? table_gather(source, low >> (64 - PART_BITS), &writer->claims)
                                   : run_gather(writer, source, position, low, low + width);
    u64 bits = source->file < 0 ? PART_BITS : source->shape.bits;
    int all_wanted = bits >= writer->shape.chunk_bits && source->floor <= source->first << POSITION_BITS && !dropped->len;
    if (outcome != DONE || all_wanted) return outcome;
    Claim *out = (Claim *)(writer->claims.bytes + before), *end = (Claim *)(writer->claims.bytes + writer->claims.used);
    for (Claim *claim = out; claim < end; claim++) {
        u64 segment = (claim->address >> POSITION_BITS) - writer->first;
        int is_dropped = segment < (u64)dropped->len && ((u8 *)dropped->buf)[segment];
        if (claim->key - low <= width && claim->address >= source->floor && !is_dropped) *out++ = *claim;
    }
    writer->claims.used = (u8 *)out - writer->claims.bytes;
    return DONE;
}

/* Sorts the gathered claims into their buckets by counting, and appends the chunk to each region. */
static int append_chunk(Writer *writer, u64 chunk) {
    const Shape shape = writer->shape;
    const Claim *claims = (Claim *)writer->claims.bytes;
    size_t count = writer->claims.used / sizeof(Claim);
    u64 bucket_count = 1ULL << (shape.bits - shape.chunk_bits), first_bucket = chunk * bucket_count;
    u64 line_count = shape.lines >> shape.chunk_bits, first_line = chunk * line_count, first = writer->first;
    Line *lines = extend(&writer->lines, line_count * sizeof(Line));
    Bucket *buckets = extend(&writer->buckets, bucket_count * sizeof(Bucket));
    if (!lines || !buckets) return 0;

    memset(lines, 0, line_count * sizeof(Line));
    for (u64 i = 0; i < bucket_count; i++) buckets[i] = (Bucket){0, empty_check(&shape, first_bucket + i)};
    for (size_t i = 0; i < count; i++) {
        Claim claim = claims[i];
        Bucket *bucket = buckets + (bucket_of(&shape, claim.key) - first_bucket);
        bucket->start += packed_bytes(&shape, claim.detail);
        bucket->check += claim_check(&shape, claim);
        line_add(lines + (line_of(&shape, claim.key) - first_line), claim);
    }
    for (u64 i = 0; i < line_count; i++) lines[i].check = line_check(&shape, first_line + i, lines + i);

    u64 start = writer->header.claims_bytes, end = start;
    for (u64 i = 0; i < bucket_count; i++) buckets[i].start = end += buckets[i].start;
    if (end > UINT32_MAX) return errno = EFBIG, 0;
    u8 *packed = extend(&writer->packed, end - start);
    if (!packed) return 0;
    for (size_t i = 0; i < count; i++) {
        Claim claim = claims[i];
        u32 at = buckets[bucket_of(&shape, claim.key) - first_bucket].start -= packed_bytes(&shape, claim.detail);
        pack(&shape, first, claim, packed + (at - start));
    }
    writer->header.claims_bytes = end; writer->header.count += count;
    writer->claims.used = 0;
    return 1;
}

static int flush_all(Writer *writer, u64 alignment) {
    return flush(writer, &writer->lines, alignment) && flush(writer, &writer->buckets, alignment)
           && flush(writer, &writer->packed, alignment);
}

static int finish(Writer *writer) {
    Bucket *end = extend(&writer->buckets, sizeof(Bucket));
    u8 *padding = extend(&writer->packed, PADDING_BYTES);
    if (!end || !padding) return 0;
    *end = (Bucket){writer->header.claims_bytes, 0};
    memset(padding, 0, PADDING_BYTES);
    writer->header.check = header_check(&writer->shape, &writer->header);
    return flush_all(writer, 1) && write_all(writer->file, &writer->header, sizeof(Header), 0);
}

static int write_chunks(Writer *writer, const Source *sources, int count, const Py_buffer *dropped) {
    for (u64 chunk = 0; chunk < 1ULL << writer->shape.chunk_bits; chunk++) {
        for (int i = 0; i < count; i++) {
            int outcome = gather(writer, sources + i, i, chunk, dropped);
            if (outcome != DONE) return outcome;
        }
        if (!append_chunk(writer, chunk) || !flush_all(writer, PIECE_BYTES)) return FAILED;
    }
    return finish(writer) ? DONE : FAILED;
}

int run_write(const Source *sources, int count, const Py_buffer *dropped, int file, int paced) {
    Writer writer = {file, paced, sources->first};
    for (int i = 0; i < count; i++) writer.header.planned += sources[i].count;
    writer.shape = shape_of(writer.first, sources[count - 1].last, writer.header.planned);
    writer.lines.at = sizeof(Header); writer.buckets.at = writer.shape.buckets_at; writer.packed.at = writer.shape.claims_at;
    int outcome = write_chunks(&writer, sources, count, dropped), error = errno;
    free(writer.lines.waiting.bytes); free(writer.buckets.waiting.bytes); free(writer.packed.waiting.bytes);
    free(writer.claims.bytes); free(writer.read_buckets.bytes); free(writer.read_packed.bytes);
    errno = error;
    return outcome;
}
