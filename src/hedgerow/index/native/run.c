/* Opening runs, and probing chains of runs and tables. */
#include "run.h"
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define MOST_SORTED_BITS 12
#define LARGE_BYTES (8 << 20)

static inline u64 run_bytes(const Run *run) { return run->values.end; }

void run_lay_out(Run *run) {
    for (int slot = 0; slot < SLOTS; slot++) run->ranks[slot] = __builtin_popcount(low_bits(run->header.contents.slots, slot));
    ids_lay_out(run);
    values_lay_out(run);
}

u64 header_check(const Run *run) {
    u64 check = mix(run->first ^ 0xbf58476d1ce4e5b9, run->last ^ 0xd6e8feb86659fd93);
    for (size_t at = 0; at < offsetof(Header, check); at += 8) {
        check = (check ^ load((const u8 *)&run->header + at)) * ODD;
        check ^= check >> 32;
    }
    return check;
}

static int is_whole(const Run *run) {
    struct stat status;
    return !fstat(run->file, &status) && (u64)status.st_size >= run_bytes(run);
}

/* On DONE, the run owns the descriptor. */
int run_open(int file, u64 first, u64 last, u32 slots, Run **opened) {
    Run run = {file, NULL, first, last};
    if (pread(file, &run.header, sizeof(Header), 0) != sizeof(Header) || run.header.check != header_check(&run)
        || run.header.contents.slots != slots) return DAMAGED;
    run_lay_out(&run);
    if (!is_whole(&run)) return DAMAGED;
    if (!(*opened = malloc(sizeof run))) return FAILED;
    if ((run.mapping = mmap(NULL, run_bytes(&run), PROT_READ, MAP_SHARED, file, 0)) == MAP_FAILED) return free(*opened), FAILED;
    madvise((void *)run.mapping, run_bytes(&run), MADV_RANDOM); /* Reading ahead would evict what other probes need. */
    **opened = run;
    return DONE;
}

/* Gives up the file for a copy in large pages, in which a probe seldom misses the TLB. */
int run_load(Run *run) {
    u8 *copy = map_zeros(run_bytes(run));
    if (!copy) return FAILED;
    memcpy(copy, run->mapping, run_bytes(run));
    munmap((void *)run->mapping, run_bytes(run));
    close(run->file);
    run->mapping = copy; run->file = -1;
    return DONE;
}

static void *close_now(void *opened) {
    Run *run = opened;
    munmap((void *)run->mapping, run_bytes(run));
    close(run->file);
    free(run);
    return NULL;
}

/* Letting go of a large file that has been deleted takes long, so a thread does it. */
void run_close(Run *run) {
    pthread_t thread;
    if (run_bytes(run) < LARGE_BYTES || pthread_create(&thread, NULL, close_now, run)) close_now(run);
    else pthread_detach(thread);
}

const Contents *contents_of(const Source *source) {
    return source->table ? table_contents(source->table) : &source->run->header.contents;
}

u64 nanoseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000ULL + now.tv_nsec;
}

/* Starts reading from the disk, so that a batch's reads are in flight together. */
void read_ahead(const Run *run, u64 offset, u64 bytes) {
    u64 first_page = offset & -(u64)getpagesize();
    if (offset + bytes <= run_bytes(run)) madvise((void *)(run->mapping + first_page), offset + bytes - first_page, MADV_WILLNEED);
}

/* Queries in the order of a file go through it once. For ids, a rough order shares the address translations. */
static void sort_queries(const Asked *asked, Query *sorted, size_t slot_starts[SLOTS + 1]) {
    size_t count = asked->count;
    u64 bits = asked->kind == VALUES ? SLOT_BITS : Py_MAX(SLOT_BITS, Py_MIN(MOST_SORTED_BITS, bit_length(count / 4)));
    size_t starts[1 << MOST_SORTED_BITS];
    memset(starts, 0, sizeof *starts << bits);
    for (size_t i = 0; i < count; i++) starts[turned(load(asked->keys + i * asked->key_step)) >> (64 - bits)]++;
    for (size_t i = 1; i < 1ULL << bits; i++) starts[i] += starts[i - 1];
    for (size_t i = count; i--;) { /* Those of values come by address, and keep that order. */
        u64 key = turned(load(asked->keys + i * asked->key_step));
        sorted[--starts[key >> (64 - bits)]] = (Query){key, load(asked->details + i * asked->detail_step), i};
    }
    for (u64 slot = 0; slot < SLOTS; slot++) slot_starts[slot] = starts[slot << (bits - SLOT_BITS)];
    slot_starts[SLOTS] = count;
}

/* Touching a mapping raises SIGBUS if the disk fails, or the file has been cut short. That ends only the probe. */
static __thread struct { const Run *volatile run; sigjmp_buf escape; } probing;
static struct sigaction earlier_action;

static void on_bus_error(int number, siginfo_t *info, void *context) {
    static volatile sig_atomic_t has_passed_on; /* The earlier handler may hand it back. */
    const Run *run = probing.run;
    if (run && info->si_code > 0 && (uintptr_t)info->si_addr - (uintptr_t)run->mapping < run_bytes(run)) siglongjmp(probing.escape, 1);
    if (has_passed_on++) signal(SIGBUS, SIG_DFL);
    else sigaction(SIGBUS, &earlier_action, NULL);
    if (info->si_code <= 0) raise(SIGBUS); /* A real fault repeats by itself. */
}

/* Each time, since Python's faulthandler and PyTorch's workers set handlers of their own. */
static void catch_bus_errors(void) {
    struct sigaction ours = {.sa_sigaction = on_bus_error, .sa_flags = SA_SIGINFO | SA_NODEFER}, found;
    if (!sigaction(SIGBUS, &ours, &found) && found.sa_sigaction != on_bus_error) earlier_action = found;
}

static int run_probe(const Source *source, const Queries *queries, Probe *probe) {
    if (sigsetjmp(probing.escape, 0)) return probing.run = NULL, DAMAGED;
    probing.run = source->run;
    int outcome = (queries->kind == IDS ? ids_probe : values_probe)(source, queries, probe);
    probing.run = NULL;
    return outcome;
}

static int may_touch(Source *source, Probe *probe) {
    if (source->is_checked) return 1;
    if (!probe->catches++) catch_bus_errors();
    return source->is_checked = is_whole(source->run);
}

/* Probes each stretch of neighbouring slots at once. */
static int source_probe(Source *source, const Query *sorted, const size_t *starts, int kind, Probe *probe) {
    int outcome = DONE;
    if (source->run && !source->run->header.planned[kind]) return DONE;
    for (u64 left = source->slots, rest; outcome == DONE && left; left &= rest) {
        rest = left + (left & -left);
        Queries queries = {sorted + starts[__builtin_ctzll(left)], sorted + starts[__builtin_ctzll(rest)], kind};
        if (queries.first == queries.end) continue;
        if (source->table) outcome = table_probe(source, &queries, probe->found);
        else if (!may_touch(source, probe)) outcome = DAMAGED;
        else outcome = run_probe(source, &queries, probe);
    }
    return outcome;
}

/* Of queries that are in the order of their slots. */
static void find_starts(const Query *queries, size_t count, size_t starts[SLOTS + 1]) {
    memset(starts, 0, (SLOTS + 1) * sizeof *starts);
    for (size_t i = 0; i < count; i++) starts[slot_of(queries[i].key) + 1] = i + 1;
    for (int slot = 0; slot < SLOTS; slot++) starts[slot + 1] = Py_MAX(starts[slot + 1], starts[slot]);
}

/* Where the last guide sent each of the queries. */
typedef struct { const Guide *guide; Buffer places, chosen; size_t counts[LANES]; } Routes;

static int guided_probe(Source *source, const Queries *all, Routes *routes, Probe *probe) {
    size_t total = all->end - all->first, starts[SLOTS + 1];
    if (routes->guide != source->guide) {
        if (!reserve(&routes->places, LANES * total * sizeof(u32))) return FAILED;
        guide_route(routes->guide = source->guide, all, (u32 *)routes->places.bytes, routes->counts);
    }
    size_t count = routes->counts[source->lane];
    const u32 *places = (u32 *)routes->places.bytes + source->lane * total;
    Query *chosen = reserve(&routes->chosen, count * sizeof(Query));
    if (!chosen) return FAILED;
    for (size_t i = 0; i < count; i++) chosen[i] = all->first[places[i]];
    find_starts(chosen, count, starts);
    return source_probe(source, chosen, starts, all->kind, probe);
}

/* The queries that meet the union, which alone need go to its sources. It is NULL if the union cannot say. */
static Query *sieve(const Asked *asked, const Queries *all, size_t starts[SLOTS + 1]) {
    if (!asked->union_run || all->kind != VALUES) return NULL;
    for (const Query *query = all->first; query < all->end; query++)
        if (word_of(query->key) - asked->low > asked->high - asked->low) return NULL;
    Query *met = malloc((asked->count + 1) * sizeof(Query)), *end = met ? values_sieve(asked->union_run, all, met) : NULL;
    if (!end) return free(met), NULL;
    find_starts(met, end - met, starts);
    return met;
}

int chain_probe(Source *sources, int count, const Asked *asked, Buffer *found, int *culprit) {
    Query *sorted = malloc((asked->count + 1) * sizeof(Query));
    if (!sorted) return FAILED;
    size_t starts[SLOTS + 1], met_starts[SLOTS + 1];
    sort_queries(asked, sorted, starts);
    Queries all = {sorted, sorted + asked->count, asked->kind};
    Query *met = sieve(asked, &all, met_starts);
    Probe probe = {found};
    Routes routes = {0};
    int outcome = DONE;
    for (int i = 0; outcome == DONE && i < count; i++) {
        Source *source = sources + (*culprit = i);
        if (i == asked->skipped) continue;
        if (met && asked->united[i]) outcome = source_probe(source, met, met_starts, VALUES, &probe);
        else if (source->guide && all.kind == IDS) outcome = guided_probe(source, &all, &routes, &probe);
        else outcome = source_probe(source, sorted, starts, all.kind, &probe);
    }
    int error = errno;
    free(sorted); free(met); free(probe.passes.bytes); free(probe.spills.bytes); free(routes.places.bytes); free(routes.chosen.bytes);
    errno = error;
    return outcome;
}

int run_survey(Source *source, const Asked *asked, const Blocks *blocks) {
    Query *sorted = malloc((asked->count + 1) * sizeof(Query));
    if (!sorted) return FAILED;
    size_t starts[SLOTS + 1];
    sort_queries(asked, sorted, starts);
    int outcome = source_probe(source, sorted, starts, asked->kind, &(Probe){.blocks = blocks});
    free(sorted);
    return outcome;
}
