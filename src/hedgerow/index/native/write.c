/* Writing a run from tables or runs, a little at a time.
 *
 * Files are read and written through small buffers that are used again, since page faults cost more than copies.
 */
#include "run.h"
#include <fcntl.h>
#include <unistd.h>

int read_into(Buffer *buffer, const Run *run, u64 offset, u64 bytes) {
    buffer->used = 0;
    if (!extend(buffer, bytes)) return FAILED;
    if (run->file < 0) return offset + bytes > run->values.end ? DAMAGED : (memcpy(buffer->bytes, run->mapping + offset, bytes), DONE);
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
int flush(Writer *writer, u64 alignment) {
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

/* Gives a stream that began at `from` an earlier start. What it has written so far is written again. */
int move_down(Writer *writer, Stream *stream, u64 from, u64 to) {
    Stream old = *stream;
    int outcome = DONE;
    for (*stream = (Stream){to}; outcome == DONE && from < old.at; from += PIECE_BYTES) {
        void *piece = extend(&stream->waiting, PIECE_BYTES);
        if (piece) errno = EIO; /* For a short read. */
        outcome = piece && pread(writer->run.file, piece, PIECE_BYTES, from) == PIECE_BYTES ? flush(writer, PIECE_BYTES) : FAILED;
    }
    void *rest = outcome == DONE ? extend(&stream->waiting, old.waiting.used) : NULL;
    if (rest && old.waiting.used) memcpy(rest, old.waiting.bytes, old.waiting.used);
    free(old.waiting.bytes);
    return rest ? DONE : FAILED;
}

/* Of the claims from the byte `start` on, which came from this source. */
void keep_wanted(const Writer *writer, const Inputs *inputs, const Source *source, Buffer *claims, size_t start) {
    u64 first = writer->run.first, floor = source->floor, known = inputs->dropped.len;
    if (floor <= source->first << POSITION_BITS && !known) return;
    Claim *out = (Claim *)(claims->bytes + start), *end = (Claim *)(claims->bytes + claims->used);
    for (Claim *claim = out; claim < end; claim++) {
        u64 segment = (claim->address >> POSITION_BITS) - first;
        int is_dropped = segment < known && ((u8 *)inputs->dropped.buf)[segment];
        if (claim->address >= floor && !is_dropped) *out++ = *claim;
    }
    end_at(claims, out);
}

static int write_ids(Writer *writer, const Inputs *inputs) {
    Contents *contents = &writer->run.header.contents;
    const IdShape *shape = &writer->run.ids;
    u64 chunk_bits = shape->chunk_bits;
    writer->streams[0].at = shape->tags_at; writer->streams[1].at = shape->entries_at; writer->streams[2].at = shape->spilled_at;
    for (int i = 0; i < inputs->count; i++)
        if (inputs->sources[i].table) chunk_bits = Py_MIN(chunk_bits, table_part_bits(inputs->sources[i].table));
    for (u64 chunk = 0; chunk < 1ULL << chunk_bits; chunk++) {
        u64 low = chunk << (64 - chunk_bits), high = low + (UINT64_MAX >> chunk_bits);
        if (!(contents->slots >> slot_of(low) & 1)) continue;
        writer->claims.used = 0;
        for (int i = 0; i < inputs->count; i++) {
            const Source *source = inputs->sources + (*inputs->culprit = i);
            size_t before = writer->claims.used;
            int outcome = source->table ? table_gather_ids(source, low, high, &writer->claims) : ids_gather(writer, source->run, low, high);
            if (outcome != DONE) return outcome;
            keep_wanted(writer, inputs, source, &writer->claims, before);
        }
        contents->counts[IDS][slot_of(low)] += writer->claims.used / sizeof(Claim);
        if (inputs->lanes) guide_add_claims(inputs->guide, __builtin_ctzll(inputs->lanes), (Claim *)writer->claims.bytes, writer->claims.used / sizeof(Claim));
        if (ids_append(writer, low, high) || flush(writer, PIECE_BYTES)) return FAILED;
    }
    return flush(writer, 1);
}

static int write_parts(Writer *writer, const Inputs *inputs) {
    Run *run = &writer->run;
    int outcome;
    run_lay_out(run);
    if (inputs->has_entries && (outcome = write_ids(writer, inputs))) return outcome;
    run_lay_out(run); /* Only now is it known where the ids end. */
    if ((outcome = values_write(writer, inputs))) return outcome;
    run->header.check = header_check(run);
    return flush(writer, 1) || ftruncate(run->file, run->values.end) || write_all(run->file, &run->header, sizeof(Header), 0) ? FAILED : DONE;
}

/* The sources of a run are the chain of its slots. Those of a union are any runs, and it has no segments. */
int run_write(const Inputs *inputs, u64 seed, int file, int paced) {
    const Source *sources = inputs->sources, *end = sources + inputs->count;
    Writer writer = {{file, .header = {seed, .contents.slots = inputs->slots}}, paced};
    if (inputs->has_entries) writer.run.first = sources->first, writer.run.last = end[-1].last;
    Header *header = &writer.run.header;
    for (const Source *source = sources; source < end; source++) {
        const Contents *contents = contents_of(source);
        header->contents.positions |= contents->positions;
        for (int kind = 0; kind < KINDS; kind++)
            for (int slot = 0; slot < SLOTS; slot++) header->planned[kind] += contents->counts[kind][slot] * (inputs->slots >> slot & 1);
    }
    if (!inputs->has_entries) header->planned[IDS] = 0;
    int outcome = write_parts(&writer, inputs), error = errno;
    for (int i = 0; i < 3; i++) free(writer.streams[i].waiting.bytes), free(writer.scratch[i].bytes);
    free(writer.claims.bytes);
    errno = error;
    return outcome;
}
