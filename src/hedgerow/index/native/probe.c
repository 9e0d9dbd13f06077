/* Probing a chain of runs and tables. */
#include "run.h"
#include <setjmp.h>
#include <signal.h>

#define MOST_SORTED_BITS 12
#define SORTED_IDS (1 << 14) /* Fewer are too far apart to gain from their order. */
#define ROUTED 4096
#define MOST_VISITS 4096 /* They are made once so many are listed, so that the list stays in the cache. */

/* Touching a mapping raises SIGBUS if the disk fails, or the file has been cut short. That ends only the probe. */
static __thread struct { Probe *volatile probe; sigjmp_buf escape; } probing;
static struct sigaction earlier_action;

static void on_bus_error(int number, siginfo_t *info, void *context) {
    static volatile sig_atomic_t has_passed_on; /* The earlier handler may hand it back. */
    Probe *probe = probing.probe;
    for (int i = 0; probe && info->si_code > 0 && i < probe->source_count; i++) {
        const Run *run = probe->sources[i].run;
        if (run && (uintptr_t)info->si_addr - (uintptr_t)run->mapping < run_bytes(run)) probe->culprit = i, siglongjmp(probing.escape, 1);
    }
    if (has_passed_on++) signal(SIGBUS, SIG_DFL);
    else sigaction(SIGBUS, &earlier_action, NULL);
    if (info->si_code <= 0) raise(SIGBUS); /* A real fault repeats by itself. */
}

/* Each time, since Python's faulthandler and PyTorch's workers set handlers of their own. */
static void catch_bus_errors(void) {
    struct sigaction ours = {.sa_sigaction = on_bus_error, .sa_flags = SA_SIGINFO | SA_NODEFER}, found;
    if (!sigaction(SIGBUS, &ours, &found) && found.sa_sigaction != on_bus_error) earlier_action = found;
}

static inline int may_touch(Probe *probe, int at) {
    Source *source = probe->sources + at;
    if (source->is_checked) return 1;
    if (!probe->catches++) catch_bus_errors();
    probe->culprit = at;
    return source->is_checked = is_whole(source->run);
}

/* Queries, and where each slot starts among them. Unless they `are_sorted` by slot, every source has all their slots. */
typedef struct { const Query *first; size_t starts[SLOTS + 1]; int kind, are_sorted; } Ordered;

/* Says whether they are in the order of their slots. */
static int find_starts(const Query *queries, size_t count, size_t starts[SLOTS + 1]) {
    u32 slot = starts[0] = 0;
    for (size_t i = 0; i < count; i++) {
        if (slot_of(queries[i].key) < slot) return 0;
        while (slot < slot_of(queries[i].key)) starts[++slot] = i;
    }
    while (slot < SLOTS) starts[++slot] = count;
    return 1;
}

/* Queries in the order of a file go through it once. Many ids in a rough order share the translations of addresses. */
static int put_in_order(Probe *probe, const Asked *asked, Ordered *ordered) {
    const Query *queries = ordered->first = asked->queries.first;
    size_t count = ordered->starts[SLOTS] = asked->queries.end - queries;
    u64 bits = (ordered->kind = asked->queries.kind) == IDS && count >= SORTED_IDS ? MOST_SORTED_BITS : SLOT_BITS;
    ordered->are_sorted = ordered->kind == VALUES || count >= SORTED_IDS;
    for (int i = 0; i < probe->source_count; i++) ordered->are_sorted |= (asked->slots & ~probe->sources[i].slots) != 0;
    if (!ordered->are_sorted || (bits == SLOT_BITS && find_starts(queries, count, ordered->starts))) return DONE;
    Query *sorted = reserve(&probe->sorted, count * sizeof(Query));
    if (!(ordered->first = sorted)) return FAILED;
    size_t starts[1 << MOST_SORTED_BITS];
    memset(starts, 0, sizeof *starts << bits);
    for (size_t i = 0; i < count; i++) starts[queries[i].key >> (64 - bits)]++;
    for (size_t i = 1; i < 1ULL << bits; i++) starts[i] += starts[i - 1];
    for (size_t i = count; i--;) sorted[--starts[queries[i].key >> (64 - bits)]] = queries[i]; /* Values keep the order of their words. */
    for (u64 slot = 0; slot < SLOTS; slot++) ordered->starts[slot] = starts[slot << (bits - SLOT_BITS)];
    return DONE;
}

static inline int visit_if_many(Probe *probe, const Query *all) {
    return probe->visits.used < MOST_VISITS * sizeof(Visit) ? DONE : ids_probe(probe, all);
}

FOR_EACH_PROCESSOR static int list_visits(Probe *probe, int at, const Query *all, const Queries *some) {
    const Run *run = probe->sources[at].run;
    Visit *visit = extend(&probe->visits, (some->end - some->first) * sizeof(Visit));
    if (!visit) return FAILED;
    for (const Query *query = some->first; query < some->end; query++) *visit++ = (Visit){run->mapping + tags_offset(run, query->key), query - all, at};
    return DONE;
}

/* Probes each stretch of neighbouring slots at once. The ids of a run are only listed, for `ids_probe`. */
static int source_probe(Probe *probe, int at, const Ordered *all) {
    const Source *source = probe->sources + at;
    int outcome = DONE;
    if (source->run && !source->run->header.planned[all->kind]) return DONE;
    for (u64 left = all->are_sorted ? source->slots : UINT32_MAX, rest; outcome == DONE && left; left &= rest) {
        rest = left + (left & -left);
        Queries some = {all->first + all->starts[__builtin_ctzll(left)], all->first + all->starts[__builtin_ctzll(rest)], all->kind};
        if (some.first == some.end) continue;
        if (source->table) outcome = table_probe(source, &some, probe->found);
        else if (!may_touch(probe, at)) outcome = DAMAGED;
        else if (all->kind == VALUES) probe->culprit = at, outcome = values_probe(source, &some, probe);
        else if (probe->blocks) outcome = ids_survey(source->run, &some, probe->blocks);
        else if ((outcome = list_visits(probe, at, all->first, &some)) == DONE) outcome = visit_if_many(probe, all->first);
    }
    return outcome;
}

/* For each slot: the sources that the guide speaks for, and for each lane a bit for each of those that have it. */
typedef struct Guided { const Guide *guide; struct { int count, sources[LANES]; u64 in_lane[LANES]; } slots[SLOTS]; } Guided;

/* Sources of a second guide, and those that find no room, are searched as if they had none. */
static int list_guided(Probe *probe) {
    for (int at = 0; at < probe->source_count; at++) {
        Source *source = probe->sources + at;
        if (!source->guide) continue;
        Guided *guided = probe->guided = probe->guided ?: calloc(1, sizeof(Guided));
        if (!guided) return FAILED;
        int fits = source->guide == (guided->guide = guided->guide ?: source->guide);
        for (u32 left = source->slots; left; left &= left - 1) fits &= guided->slots[__builtin_ctz(left)].count < LANES;
        if (!fits) source->guide = NULL;
        for (u32 left = fits ? source->slots : 0; left; left &= left - 1) {
            __auto_type own = guided->slots + __builtin_ctz(left);
            for (u64 lanes = source->lanes; lanes; lanes &= lanes - 1) own->in_lane[__builtin_ctzll(lanes)] |= 1ULL << own->count;
            own->sources[own->count++] = at;
        }
    }
    return DONE;
}

/* Lists the visits to the sources that the guide names. */
FOR_EACH_PROCESSOR static int guided_probe(Probe *probe, const Ordered *all) {
    Route *routes = reserve(&probe->routes, (ROUTED + 1) * sizeof(Route));
    int outcome = routes ? DONE : FAILED;
    for (size_t start = 0, total = all->starts[SLOTS]; outcome == DONE && start < total; start += ROUTED) {
        const Route *end = routes + guide_route(probe->guided->guide, all->first + start, Py_MIN(ROUTED, total - start), routes);
        for (const Route *route = routes; route < end; route++) {
            u64 key = all->first[start + route->query].key, named = 0;
            __auto_type own = probe->guided->slots + slot_of(key);
            for (u64 lanes = route->lanes; lanes; lanes &= lanes - 1) named |= own->in_lane[__builtin_ctzll(lanes)];
            for (; named; named &= named - 1) {
                int at = own->sources[__builtin_ctzll(named)];
                const Run *run = probe->sources[at].run;
                Visit *visit = extend(&probe->visits, sizeof(Visit));
                if (!visit) return FAILED;
                if (!may_touch(probe, at)) return DAMAGED;
                *visit = (Visit){run->mapping + tags_offset(run, key), start + route->query, at};
            }
        }
        outcome = visit_if_many(probe, all->first);
    }
    return outcome;
}

static int probe_ids(Probe *probe, const Asked *asked, const Ordered *all) {
    int outcome = probe->guided ? DONE : list_guided(probe);
    probe->visits.used = 0;
    for (int i = 0; outcome == DONE && i < probe->source_count; i++)
        if (i != asked->skipped && !probe->sources[i].guide) outcome = source_probe(probe, i, all);
    if (outcome == DONE && probe->guided) outcome = guided_probe(probe, all);
    return outcome == DONE ? ids_probe(probe, all->first) : outcome;
}

/* Finds the queries that meet the union, which alone need go to its sources. Returns 0 if the union cannot say. */
static int sieve(Probe *probe, const Asked *asked, const Ordered *all, Ordered *met) {
    Queries queries = {all->first, all->first + all->starts[SLOTS], VALUES};
    if (!asked->union_run) return 0;
    for (const Query *query = queries.first; query < queries.end; query++)
        if (word_of(query->key) - asked->low > asked->high - asked->low) return 0;
    Query *first = reserve(&probe->met, (all->starts[SLOTS] + 1) * sizeof(Query));
    Query *end = first ? values_sieve(asked->union_run, &queries, first) : NULL;
    *met = (Ordered){first, .kind = VALUES, .are_sorted = 1};
    return end && find_starts(first, end - first, met->starts);
}

static int probe_values(Probe *probe, const Asked *asked, const Ordered *all) {
    Ordered met;
    int outcome = DONE, is_sieved = sieve(probe, asked, all, &met);
    for (int i = 0; outcome == DONE && i < probe->source_count; i++)
        if (i != asked->skipped) outcome = source_probe(probe, i, is_sieved && asked->united[i] ? &met : all);
    return outcome;
}

int chain_probe(Probe *probe, const Asked *asked) {
    Ordered all = {0};
    if (put_in_order(probe, asked, &all) != DONE) return FAILED;
    if (sigsetjmp(probing.escape, 0)) return probing.probe = NULL, DAMAGED;
    probing.probe = probe;
    int outcome = (all.kind == IDS ? probe_ids : probe_values)(probe, asked, &all);
    probing.probe = NULL;
    return outcome;
}

void probe_free(Probe *probe) {
    int error = errno;
    free(probe->guided);
    free(probe->sorted.bytes); free(probe->met.bytes); free(probe->routes.bytes); free(probe->visits.bytes); free(probe->passes.bytes);
    errno = error;
}
