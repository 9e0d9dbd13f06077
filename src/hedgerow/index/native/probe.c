/* Probing a chain. The time goes on cache misses, so each step asks for its memory well before using it. */
#include "run.h"
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define LINES_AHEAD 64
#define BATCH 64
#define COLD_NANOSECONDS 60000 /* A batch that takes longer has probably waited for the disk. */
#define MOST_SORTED_BITS 12

/* A query that a run's filter let through. */
typedef struct { const Query *query; const Source *run; u64 bucket; u32 start, end, check; } Pass;

/* Reads the header. Touching a mapping beyond the end of a file that was cut short would kill the process. */
int run_open(Source *run) {
    struct stat status;
    u64 length = run->view.len;
    if (length < sizeof(Header) || fstat(run->file, &status) || (u64)status.st_size < length) return 0;
    Header header = *(Header *)run->view.buf;
    if (header.planned > UINT32_MAX) return 0;
    run->shape = shape_of(run->first, run->last, header.planned);
    run->count = header.count; run->claims_bytes = header.claims_bytes;
    return header.check == header_check(&run->shape, &header)
           && length == run->shape.claims_at + header.claims_bytes + PADDING_BYTES;
}

static inline const u8 *mapped(const Source *run, u64 offset) { return (const u8 *)run->view.buf + offset; }
static inline const Line *lines(const Source *run) { return (const Line *)mapped(run, sizeof(Header)); }
static inline const Bucket *buckets(const Source *run) { return (const Bucket *)mapped(run, run->shape.buckets_at); }

static u64 nanoseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000ULL + now.tv_nsec;
}

/* Starts reading a bucket from the disk, so that a batch's reads are in flight together. */
static void read_ahead(const Pass *pass) {
    u64 at = pass->run->shape.claims_at, first_page = (at + pass->start) & -(u64)getpagesize();
    madvise((void *)mapped(pass->run, first_page), at + pass->end + PADDING_BYTES - first_page, MADV_WILLNEED);
}

static int search_buckets(const Source *runs, Pass *passes, size_t count, const Queries *queries, Buffer *found,
                          int *cold) {
    for (Pass *pass = passes; pass < passes + count; pass++) {
        const Source *run = pass->run;
        const Bucket *bucket = buckets(run) + pass->bucket;
        pass->start = bucket->start; pass->end = bucket[1].start; pass->check = bucket->check;
        if (pass->start > pass->end || pass->end > run->claims_bytes) return run - runs;
        if (*cold) read_ahead(pass);
        for (u64 ahead = 0; ahead < 256; ahead += 64)
            __builtin_prefetch(mapped(run, run->shape.claims_at + Py_MIN(pass->start + ahead, pass->end)));
    }
    u64 began = nanoseconds();
    for (Pass *pass = passes; pass < passes + count; pass++) {
        const Source *run = pass->run;
        const u8 *packed = mapped(run, run->shape.claims_at);
        Claim *out = reserve(found, unpacked_bytes(pass->end - pass->start));
        if (!out) return FAILED;
        Claim *end = unpack(run, pass->bucket, pass->check, packed + pass->start, packed + pass->end, out);
        if (!end) return run - runs;
        for (Claim *claim = out; claim < end; claim++) out = keep_match(out, *claim, pass->query, queries->exact, run->floor);
        found->used = (u8 *)out - found->bytes;
    }
    *cold = nanoseconds() - began > COLD_NANOSECONDS;
    return DONE;
}

static int runs_probe(const Source *runs, int count, const Queries *queries, Buffer *found) {
    Pass passes[BATCH];
    int cold = 0;
    size_t passed = 0, ahead = LINES_AHEAD / (count + 1) + 1;
    for (const Query *query = queries->first; query < queries->end; query++) {
        u64 key = query->key, later = key_ahead(queries, query, ahead);
        for (const Source *run = runs; run < runs + count; run++) {
            __builtin_prefetch(lines(run) + line_of(&run->shape, later));
            u64 number = line_of(&run->shape, key);
            Line line = lines(run)[number];
            if (line.check != line_check(&run->shape, number, &line)) return run - runs;
            if (!line_admits(&line, query, queries->exact)) continue;
            passes[passed] = (Pass){query, run, bucket_of(&run->shape, key)};
            __builtin_prefetch(buckets(run) + passes[passed].bucket);
            if (++passed < BATCH) continue;
            int outcome = search_buckets(runs, passes, passed, queries, found, &cold);
            if (outcome != DONE) return outcome;
            passed = 0;
        }
    }
    return search_buckets(runs, passes, passed, queries, found, &cold);
}

/* Queries in the rough order of their keys go through each file once, so they share address translations. */
static Query *sort_queries(const u64 *keys, const u64 *details, size_t count) {
    Query *sorted = malloc((count + 1) * sizeof(Query));
    if (!sorted) return NULL;
    u64 bits = Py_MIN(MOST_SORTED_BITS, bit_length(count | 1));
    size_t ends[1 << MOST_SORTED_BITS];
    memset(ends, 0, sizeof *ends << bits);
    for (size_t i = 0; i < count; i++) ends[keys[i] >> (64 - bits)]++;
    for (size_t i = 1; i < 1ULL << bits; i++) ends[i] += ends[i - 1];
    for (size_t i = 0; i < count; i++) sorted[--ends[keys[i] >> (64 - bits)]] = (Query){keys[i], details[i], i};
    return sorted;
}

/* Neighbouring runs are probed together. */
int chain_probe(const Source *sources, int count, const u64 *keys, const u64 *details, size_t asked, int exact,
                Buffer *found) {
    Query *sorted = reserve(found, asked * sizeof(Claim)) ? sort_queries(keys, details, asked) : NULL;
    if (!sorted) return FAILED;
    Queries queries = {sorted, sorted + asked, exact};
    int outcome = DONE;
    for (int first = 0, end; outcome == DONE && first < count; first = end) {
        for (end = first; end < count && sources[end].file >= 0;) end++;
        if (end == first) outcome = table_probe(sources + end++, &queries, found);
        else if ((outcome = runs_probe(sources + first, end - first, &queries, found)) >= 0) outcome += first;
    }
    free(sorted);
    return outcome;
}
