/* Writing a run from tables or runs, one chunk of the key space at a time.
 *
 * Files are read and written through small buffers that are used again, since page faults cost more than copies.
 */
#include "run.h"
#include <fcntl.h>
#include <unistd.h>

#define PIECE_BYTES (1 << 21)

typedef struct { const Source *sources; int count; const Py_buffer *dropped; int *culprit; } Inputs;

int read_into(Buffer *buffer, const Run *run, u64 offset, u64 bytes) {
    buffer->used = 0;
    if (!extend(buffer, bytes)) return FAILED;
    return pread(run->file, buffer->bytes, bytes, offset) == (ssize_t)bytes ? DONE : DAMAGED;
}

static int write_all(int file, const void *bytes, size_t count, u64 at) {
    for (size_t done = 0; done < count;) {
        ssize_t step = pwrite(file, (const u8 *)bytes + done, count - done, at + done);
        if (step < 0 && errno != EINTR) return FAILED;
        done += Py_MAX(step, 0);
    }
    return DONE;
}

/* Pacing waits for the last piece to reach the disk and sends this one, so others' fsyncs never queue behind more. */
static int flush(Writer *writer, u64 alignment) {
    for (Stream *stream = writer->streams; stream < writer->streams + 3; stream++) {
        Buffer *waiting = &stream->waiting;
        u64 end = end_of(stream) / alignment * alignment;
        if (end <= stream->at) continue;
        size_t count = end - stream->at;
        if (write_all(writer->run.file, waiting->bytes, count, stream->at) != DONE) return FAILED;
        memmove(waiting->bytes, waiting->bytes + count, waiting->used -= count);
        stream->at = end;
        if (writer->paced && sync_file_range(writer->run.file, 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE)
            && (errno == EIO || errno == ENOSPC)) return FAILED;
    }
    return DONE;
}

/* Gathers a chunk's claims from one source, and keeps those that are wanted. */
static int gather(Writer *writer, const Source *source, int kind, u64 low, u64 high, const Py_buffer *dropped) {
    size_t before = writer->claims.used;
    int outcome = source->table ? table_gather(source, kind, low, high, &writer->claims)
                                : (kind == IDS ? ids_gather : values_gather)(writer, source->run, low, high);
    int are_all_new = source->floor <= source->first << POSITION_BITS;
    if (outcome != DONE || (are_all_new && !dropped->len)) return outcome;
    Claim *out = (Claim *)(writer->claims.bytes + before), *end = (Claim *)(writer->claims.bytes + writer->claims.used);
    u64 first = writer->run.first, floor = source->floor, known = dropped->len;
    for (Claim *claim = out; claim < end; claim++) {
        u64 segment = (claim->address >> POSITION_BITS) - first;
        int is_dropped = segment < known && ((u8 *)dropped->buf)[segment];
        if (claim->address >= floor && !is_dropped) *out++ = *claim;
    }
    end_at(&writer->claims, out);
    return DONE;
}

static int write_kind(Writer *writer, const Inputs *inputs, int kind, u64 chunk_bits) {
    Contents *contents = &writer->run.header.contents;
    for (int i = 0; i < inputs->count; i++)
        if (inputs->sources[i].table) chunk_bits = Py_MIN(chunk_bits, table_part_bits(inputs->sources[i].table));
    for (u64 chunk = 0; chunk < 1ULL << chunk_bits; chunk++) {
        u64 low = chunk << (64 - chunk_bits), high = low + (UINT64_MAX >> chunk_bits);
        if (!(contents->slots >> slot_of(low) & 1)) continue;
        writer->claims.used = 0;
        for (int i = 0; i < inputs->count; i++) {
            int outcome = gather(writer, inputs->sources + (*inputs->culprit = i), kind, low, high, inputs->dropped);
            if (outcome != DONE) return outcome;
        }
        contents->counts[kind][slot_of(low)] += writer->claims.used / sizeof(Claim);
        if ((kind == IDS ? ids_append : values_append)(writer, low, high) || flush(writer, PIECE_BYTES)) return FAILED;
    }
    return DONE;
}

static void start_streams(Writer *writer, u64 first, u64 second, u64 third) {
    writer->streams[0].at = first; writer->streams[1].at = second; writer->streams[2].at = third;
}

static int write_parts(Writer *writer, const Inputs *inputs) {
    Run *run = &writer->run;
    int outcome;
    run_lay_out(run);
    start_streams(writer, run->ids.tags_at, run->ids.entries_at, run->ids.spilled_at);
    if ((outcome = write_kind(writer, inputs, IDS, run->ids.chunk_bits)) || (outcome = flush(writer, 1))) return outcome;
    run_lay_out(run); /* Only now is it known where the ids end. */
    start_streams(writer, run->values.lines_at, run->values.buckets_at, run->values.packed_at);
    if ((outcome = write_kind(writer, inputs, VALUES, run->values.chunk_bits))) return outcome;
    run->header.check = header_check(run);
    return values_finish(writer) || flush(writer, 1) || write_all(run->file, &run->header, sizeof(Header), 0) ? FAILED : DONE;
}

/* The sources are the chain of the same slots. */
int run_write(const Source *sources, int count, const Py_buffer *dropped, u64 seed, int file, int paced, int *culprit) {
    Writer writer = {{file, NULL, sources->first, sources[count - 1].last, {seed, .contents.slots = sources->slots}}, paced};
    Header *header = &writer.run.header;
    for (const Source *source = sources; source < sources + count; source++) {
        const Contents *contents = contents_of(source);
        header->contents.positions |= contents->positions;
        for (int kind = 0; kind < KINDS; kind++)
            for (int slot = 0; slot < SLOTS; slot++) header->planned[kind] += contents->counts[kind][slot] * (sources->slots >> slot & 1);
    }
    int outcome = write_parts(&writer, &(Inputs){sources, count, dropped, culprit}), error = errno;
    for (int i = 0; i < 3; i++) free(writer.streams[i].waiting.bytes);
    free(writer.claims.bytes); free(writer.scratch[0].bytes); free(writer.scratch[1].bytes);
    errno = error;
    return outcome;
}
