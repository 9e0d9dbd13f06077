/* The Python face of tables and runs: see ../_native.pyi. Whatever takes long releases the interpreter lock. */
#include "run.h"
#include <fcntl.h>
#include <unistd.h>

static PyObject *Damaged;
static const char TABLE[] = "table", RUN[] = "run", GUIDE[] = "guide";

static int succeeded(int outcome, int culprit) {
    if (outcome == FAILED) errno == ENOMEM ? PyErr_NoMemory() : PyErr_SetFromErrno(PyExc_OSError);
    else if (outcome == DAMAGED) PyErr_Format(Damaged, "%d", culprit);
    else if (outcome == MALFORMED) PyErr_Format(PyExc_ValueError, "squeezed claims are malformed");
    return outcome == DONE;
}

static void free_table(PyObject *capsule) { table_free(PyCapsule_GetPointer(capsule, TABLE)); }
static void free_run(PyObject *capsule) { run_close(PyCapsule_GetPointer(capsule, RUN)); }

static void free_guide(PyObject *capsule) { guide_free(PyCapsule_GetPointer(capsule, GUIDE)); }

static int as_run(PyObject *capsule, Run **run) { return (*run = PyCapsule_GetPointer(capsule, RUN)) != NULL; }
static int as_guide(PyObject *capsule, Guide **guide) { return (*guide = PyCapsule_GetPointer(capsule, GUIDE)) != NULL; }
static int as_table(PyObject *capsule, Table **table) { return (*table = PyCapsule_GetPointer(capsule, TABLE)) != NULL; }

/* The tuple keeps the tables, runs and guides alive. */
static Source *parse_chain(PyObject *chain) {
    Source *sources = PyMem_Calloc(PyTuple_GET_SIZE(chain) + 1, sizeof(Source));
    if (!sources) return (Source *)PyErr_NoMemory();
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(chain); i++) {
        Source *each = sources + i;
        PyObject *handle;
        if (!PyArg_ParseTuple(PyTuple_GET_ITEM(chain, i), "OKKIK|O&K", &handle, &each->first, &each->last, &each->slots, &each->floor,
                              as_guide, &each->guide, &each->lanes)
            || !(PyCapsule_IsValid(handle, RUN) ? as_run(handle, &each->run) : as_table(handle, &each->table)))
            return PyMem_Free(sources), NULL;
        if (!each->slots || each->slots & ~contents_of(each)->slots
            || (each->guide && (!each->run || !each->lanes || each->slots & ~guide_slots(each->guide))))
            return PyMem_Free(sources), (Source *)PyErr_Format(PyExc_ValueError, "a source lacks its slots");
        each->floor <<= POSITION_BITS;
    }
    return sources;
}

static PyObject *new_table(PyObject *self, PyObject *args) {
    u32 capacity_bits;
    if (!PyArg_ParseTuple(args, "I", &capacity_bits)) return NULL;
    Table *table = table_new(capacity_bits);
    return succeeded(table ? DONE : FAILED, 0) ? PyCapsule_New(table, TABLE, free_table) : NULL;
}

static PyObject *clear(PyObject *self, PyObject *args) {
    Table *table;
    u32 slots;
    int faults_in = 0;
    if (!PyArg_ParseTuple(args, "O&I|p", as_table, &table, &slots, &faults_in)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    table_clear(table, slots, faults_in);
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

static PyObject *release(PyObject *self, PyObject *capsule) {
    Table *table;
    if (!as_table(capsule, &table)) return NULL;
    table_release(table);
    Py_RETURN_NONE;
}

static PyObject *free_released(PyObject *self, PyObject *nothing) {
    free_spare_slabs();
    Py_RETURN_NONE;
}

static int as_words(PyObject *array, Py_buffer *view) {
    if (PyObject_GetBuffer(array, view, PyBUF_STRIDES) < 0) return 0;
    if (view->ndim == 1 && view->itemsize == 8) return 1;
    PyErr_Format(PyExc_ValueError, "claims are lists of 64-bit words");
    return 0;
}

/* Claims, and the buffers that hold them. */
typedef struct { Given given; Py_buffer data, details; } Lent;

static void give_back(Lent *lent) { PyBuffer_Release(&lent->data); PyBuffer_Release(&lent->details); }

/* From `Claims` or `Squeezed`, of format/claims.py. */
static int as_lent(PyObject *claims, Lent *it) {
    int exact;
    Py_ssize_t count;
    u64 seed;
    if (PyTuple_Check(claims) && PyTuple_GET_SIZE(claims) == 4) {
        if (!PyArg_ParseTuple(claims, "y*npK", &it->data, &count, &exact, &seed)) return 0;
        it->given = (Given){SQUEEZED, exact ? IDS : VALUES, count, it->data.len, it->data.buf, .seed = seed};
        return succeeded((size_t)count > 1 << POSITION_BITS ? MALFORMED : DONE, 0);
    }
    if (!PyArg_Parse(claims, "(O&O&p)", as_words, &it->data, as_words, &it->details, &exact)) return 0;
    it->given = (Given){COLUMNS, exact ? IDS : VALUES, Py_MIN(it->data.shape[0], it->details.shape[0]), 0, it->data.buf, it->details.buf,
                        it->data.strides[0], it->details.strides[0]};
    return 1;
}

typedef struct { Lent lent; int are_new; Py_ssize_t added; } Arrival;

static int parse_arrival(PyObject *tuple, Lent *it) {
    PyObject *claims;
    int exact;
    if (!PyArg_ParseTuple(tuple, "Op", &claims, &exact)) return 0;
    if (PyTuple_Check(claims)) return as_lent(claims, it) && succeeded(it->given.form == SQUEEZED ? DONE : MALFORMED, 0);
    if (PyObject_GetBuffer(claims, &it->data, PyBUF_SIMPLE) < 0) return 0;
    it->given = (Given){PACKED, exact ? IDS : VALUES, it->data.len / sizeof(Stored), it->data.len, it->data.buf};
    return 1;
}

static inline Queries queries_in(const Buffer *read, int kind) { return (Queries){(Query *)read->bytes, (Query *)(read->bytes + read->used), kind}; }

/* It stops before a segment that it cannot take, and only raises if that is the first. So the caller knows what was added. */
static PyObject *add(PyObject *self, PyObject *args) {
    Table *table;
    PyObject *list, *result = NULL;
    u32 segment, slots;
    int links;
    if (!PyArg_ParseTuple(args, "O&IO!p", as_table, &table, &segment, &PyList_Type, &list, &links)) return NULL;
    Py_ssize_t count = PyList_GET_SIZE(list), parsed = 0, done = 0;
    Arrival *all = PyMem_Calloc(count + 1, sizeof(Arrival));
    if (!all) return PyErr_NoMemory();
    while (parsed < count && parse_arrival(PyList_GET_ITEM(list, parsed), &all[parsed].lent)) parsed++;
    if (parsed == count) {
        size_t claims = 0;
        int outcome;
        Buffer read = {0};
        for (Py_ssize_t i = 0; i < count; i++) claims += all[i].lent.given.count;
        Py_BEGIN_ALLOW_THREADS
        outcome = table_reserve(table, claims);
        for (Arrival *it = all; outcome == DONE && done < count && (outcome = read_given(&it->lent.given, &read, &slots)) == DONE; it++, done++) {
            Queries queries = queries_in(&read, it->lent.given.kind);
            if ((it->added = table_add(table, segment + done, &queries, links, &it->are_new)) < 0) break;
        }
        Py_END_ALLOW_THREADS
        if (done || succeeded(outcome, 0)) result = done || !count ? PyList_New(done) : PyErr_Format(PyExc_ValueError, "the table is full");
        free(read.bytes);
    }
    for (Py_ssize_t i = 0; result && i < done; i++) {
        PyObject *outcome = Py_BuildValue("nN", all[i].added, PyBool_FromLong(all[i].are_new));
        if (outcome) PyList_SET_ITEM(result, i, outcome);
        else Py_CLEAR(result);
    }
    for (Py_ssize_t i = 0; i < count; i++) give_back(&all[i].lent);
    PyMem_Free(all);
    return result;
}

static PyObject *link_table(PyObject *self, PyObject *capsule) {
    Table *table;
    if (!as_table(capsule, &table)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    table_link(table);
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

static PyObject *open_run(PyObject *self, PyObject *args) {
    int file;
    u64 first, last, ids = 0, values = 0;
    u32 slots;
    Run *run;
    if (!PyArg_ParseTuple(args, "iKKI", &file, &first, &last, &slots)) return NULL;
    int own = fcntl(file, F_DUPFD_CLOEXEC, 0);
    if (!succeeded(own < 0 ? FAILED : run_open(own, first, last, slots, &run), 0)) return close(own), NULL;
    for (int slot = 0; slot < SLOTS; slot++) ids += run->header.contents.counts[IDS][slot], values += run->header.contents.counts[VALUES][slot];
    return Py_BuildValue("NKK(KKKKKK)i", PyCapsule_New(run, RUN, free_run), ids, values, run->ids.tags_at, run->ids.entries_at,
                         run->ids.spilled_at, run->values.entries_at, run->values.coverage_at, run->values.end, own);
}

static PyObject *load_run(PyObject *self, PyObject *args) {
    Run *run;
    int outcome;
    if (!PyArg_ParseTuple(args, "O&", as_run, &run)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    outcome = run_load(run);
    Py_END_ALLOW_THREADS
    return succeeded(outcome, 0) ? Py_NewRef(Py_None) : NULL;
}

static PyObject *new_guide(PyObject *self, PyObject *args) {
    u32 slots;
    u64 ids;
    if (!PyArg_ParseTuple(args, "IK", &slots, &ids)) return NULL;
    Guide *guide = guide_new(slots, ids);
    return succeeded(guide ? DONE : FAILED, 0) ? PyCapsule_New(guide, GUIDE, free_guide) : NULL;
}

static PyObject *fill_lanes(PyObject *self, PyObject *args) {
    PyObject *runs;
    int outcome = DONE, culprit = 0;
    Source *sources = PyArg_ParseTuple(args, "O!", &PyTuple_Type, &runs) ? parse_chain(runs) : NULL;
    if (!sources) return NULL;
    int count = PyTuple_GET_SIZE(runs);
    for (int i = 0; i < count; i++)
        if (!sources[i].guide || sources[i].guide != sources->guide) outcome = FAILED, errno = EINVAL;
    Py_BEGIN_ALLOW_THREADS
    if (outcome == DONE) outcome = guide_add(sources->guide, sources, count, &culprit);
    Py_END_ALLOW_THREADS
    PyObject *result = succeeded(outcome, culprit) ? Py_NewRef(Py_None) : NULL;
    PyMem_Free(sources);
    return result;
}

static PyObject *write_from(PyObject *chain, Inputs inputs, u64 seed, int file, int paced) {
    int outcome, culprit = 0;
    Source *sources = PyTuple_GET_SIZE(chain) ? parse_chain(chain) : (Source *)PyErr_Format(PyExc_ValueError, "nothing to write");
    if (!sources) return NULL;
    inputs.sources = sources; inputs.count = PyTuple_GET_SIZE(chain); inputs.culprit = &culprit;
    Py_BEGIN_ALLOW_THREADS
    outcome = run_write(&inputs, seed, file, paced);
    Py_END_ALLOW_THREADS
    PyObject *result = succeeded(outcome, culprit) ? Py_NewRef(Py_None) : NULL;
    PyMem_Free(sources);
    return result;
}

static PyObject *write_run(PyObject *self, PyObject *args) {
    PyObject *chain;
    Inputs inputs = {.has_entries = 1, .high = UINT64_MAX};
    u64 seed;
    int file, paced;
    if (!PyArg_ParseTuple(args, "O!Iy*Kip|O&K", &PyTuple_Type, &chain, &inputs.slots, &inputs.dropped, &seed, &file, &paced,
                          as_guide, &inputs.guide, &inputs.lanes)) return NULL;
    PyObject *result = write_from(chain, inputs, seed, file, paced);
    PyBuffer_Release(&inputs.dropped);
    return result;
}

static PyObject *unite(PyObject *self, PyObject *args) {
    PyObject *runs;
    Inputs inputs = {0};
    u64 seed;
    int file;
    if (!PyArg_ParseTuple(args, "O!IKKKi", &PyTuple_Type, &runs, &inputs.slots, &inputs.low, &inputs.high, &seed, &file)) return NULL;
    return write_from(runs, inputs, seed, file, 0);
}

static PyObject *word(PyObject *self, PyObject *args) {
    u64 key;
    return PyArg_ParseTuple(args, "K", &key) ? PyLong_FromUnsignedLongLong(word_of(turned(key))) : NULL;
}

#define SEEN_NUMBERS 4096
#define LEAST_CELLS 1024 /* A smaller search may have as many matches as one of this size. */
#define SIFTED_BYTES (64 << 10) /* Matches that are not kept never leave the cache. */
#define SAMPLE 32

typedef struct {
    Buffer found, numbers; /* `sift` relies on `found` being first. */
    Lent lent;
    Py_buffer left_out;
    Asked asked;
    int wants_numbers, is_crowded;
    u64 crowd, matches_left, *seen; /* `seen` has some of the numbers, so that few are repeated. */
    size_t sifted;
} Search;

static int parse_search(PyObject *tuple, Py_ssize_t source_count, Search *it) {
    PyObject *sieve;
    Py_ssize_t flags;
    Asked *asked = &it->asked;
    if (!PyArg_ParseTuple(tuple, "O&ipKy*O", as_lent, &it->lent, &asked->skipped, &it->wants_numbers, &it->crowd, &it->left_out, &sieve)) return 0;
    if (sieve == Py_None) return 1;
    if (!PyArg_ParseTuple(sieve, "O&KKy#", as_run, &asked->union_run, &asked->low, &asked->high, &asked->united, &flags)) return 0;
    return flags == source_count || PyErr_Format(PyExc_ValueError, "the sieve is for other sources");
}

FOR_EACH_PROCESSOR static size_t cells_in(const Queries *queries) {
    size_t cells = queries->kind == IDS ? queries->end - queries->first : 0;
    for (const Query *query = queries->first; queries->kind == VALUES && query < queries->end; query++) cells += __builtin_popcountll(query->detail);
    return cells;
}

/* Counts the newest matches, and keeps what is wanted of them. */
static int sift(Buffer *found) {
    Search *it = (Search *)found;
    Claim *match = (Claim *)(found->bytes + it->sifted), *end = (Claim *)(found->bytes + found->used), *out = match;
    if ((it->is_crowded = (u64)(end - match) > it->matches_left)) return FAILED;
    it->matches_left -= end - match;
    if (!it->wants_numbers && !it->left_out.len) match = out = end;
    if (it->wants_numbers && match < end && !it->seen && !(it->seen = calloc(SEEN_NUMBERS, sizeof(u64)))) return FAILED;
    for (; match < end; match++) {
        u64 number = match->address >> POSITION_BITS;
        if (!it->wants_numbers) {
            *out = *match;
            out += number >= (u64)it->left_out.len || !((u8 *)it->left_out.buf)[number];
        } else if (it->seen[number % SEEN_NUMBERS] != number) {
            u8 *kept = extend(&it->numbers, sizeof number);
            if (!kept) return FAILED;
            store(kept, it->seen[number % SEEN_NUMBERS] = number);
        }
    }
    end_at(found, out);
    found->most = (it->sifted = found->used) + SIFTED_BYTES;
    return DONE;
}

static int find(Probe *probe, Search *it, const Asked *asked, u64 most_matches) {
    it->found.used = it->sifted = 0; it->found.most = SIFTED_BYTES; it->found.sift = sift;
    it->matches_left = most_matches;
    probe->found = &it->found;
    int outcome = chain_probe(probe, asked);
    if (outcome == DONE) outcome = sift(&it->found);
    return it->is_crowded ? DONE : outcome;
}

/* A sample of a large search shows most crowds, for a small part of the cost. */
static int run_search(Probe *probe, Search *it, Buffer *read) {
    int outcome = read_given(&it->lent.given, read, &it->asked.slots);
    if (outcome != DONE) return outcome;
    Queries all = it->asked.queries = queries_in(read, it->lent.given.kind);
    if (!it->crowd) return find(probe, it, &it->asked, UINT64_MAX);
    size_t cells = cells_in(&all), step = (all.end - all.first) / SAMPLE;
    if (cells > LEAST_CELLS && step >= SAMPLE) {
        Query drawn[SAMPLE];
        Asked sample = it->asked;
        for (size_t i = 0; i < SAMPLE; i++) drawn[i] = all.first[i * step];
        sample.queries = (Queries){drawn, drawn + SAMPLE, all.kind};
        outcome = find(probe, it, &sample, it->crowd * cells_in(&sample.queries));
        if (outcome != DONE || it->is_crowded) return outcome;
    }
    return find(probe, it, &it->asked, it->crowd * Py_MAX(LEAST_CELLS, cells));
}

static PyObject *search(PyObject *self, PyObject *args) {
    PyObject *chain, *list, *result = NULL;
    int outcome = DONE;
    if (!PyArg_ParseTuple(args, "O!O!", &PyTuple_Type, &chain, &PyList_Type, &list)) return NULL;
    Py_ssize_t count = PyList_GET_SIZE(list), parsed = 0, source_count = PyTuple_GET_SIZE(chain);
    Source *sources = parse_chain(chain);
    Search *all = sources ? PyMem_Calloc(count + 1, sizeof(Search)) : NULL;
    if (!all) return sources ? (PyMem_Free(sources), PyErr_NoMemory()) : NULL;
    while (parsed < count && parse_search(PyList_GET_ITEM(list, parsed), source_count, all + parsed)) parsed++;
    if (parsed == count) {
        Probe probe = {sources, source_count};
        Buffer read = {0};
        Py_BEGIN_ALLOW_THREADS
        for (Py_ssize_t i = 0; outcome == DONE && i < count; i++) outcome = run_search(&probe, all + i, &read);
        Py_END_ALLOW_THREADS
        if (succeeded(outcome, probe.culprit)) result = PyList_New(count);
        probe_free(&probe); free(read.bytes);
    }
    for (Py_ssize_t i = 0; i < count; i++) {
        Search *it = all + i;
        const Buffer *kept = it->wants_numbers ? &it->numbers : &it->found;
        PyObject *answer = !result ? NULL : it->is_crowded ? Py_NewRef(Py_None) : PyBytes_FromStringAndSize((char *)kept->bytes, kept->used);
        if (answer) PyList_SET_ITEM(result, i, answer);
        else Py_CLEAR(result);
        free(it->found.bytes); free(it->numbers.bytes); free(it->seen);
        give_back(&it->lent); PyBuffer_Release(&it->left_out);
    }
    PyMem_Free(all); PyMem_Free(sources);
    return result;
}

static PyObject *meets(PyObject *self, PyObject *args) {
    Py_buffer found, marks;
    if (!PyArg_ParseTuple(args, "y*y*", &found, &marks)) return NULL;
    u8 met = 0;
    for (size_t at = 0; marks.len && at + sizeof(Claim) <= (size_t)found.len; at += sizeof(Claim))
        met |= ((u8 *)marks.buf)[load((u8 *)found.buf + at + offsetof(Claim, address)) >> POSITION_BITS & (marks.len - 1)];
    PyBuffer_Release(&found); PyBuffer_Release(&marks);
    return PyBool_FromLong(met);
}

static PyObject *survey(PyObject *self, PyObject *args) {
    Source source = {0};
    Lent lent = {0};
    Py_buffer states = {0};
    int outcome;
    u64 bits;
    PyObject *result = NULL;
    if (PyArg_ParseTuple(args, "O&O&Kw*", as_run, &source.run, as_lent, &lent, &bits, &states)) {
        Probe probe = {&source, 1, .blocks = &(Blocks){states.buf, states.len, bits}};
        Asked asked = {.skipped = -1};
        Buffer read = {0};
        source.slots = contents_of(&source)->slots;
        Py_BEGIN_ALLOW_THREADS
        if ((outcome = read_given(&lent.given, &read, &asked.slots)) == DONE) {
            asked.queries = queries_in(&read, lent.given.kind);
            outcome = chain_probe(&probe, &asked);
        }
        Py_END_ALLOW_THREADS
        result = succeeded(outcome, 0) ? Py_NewRef(Py_None) : NULL;
        probe_free(&probe); free(read.bytes);
    }
    give_back(&lent); PyBuffer_Release(&states);
    return result;
}

static PyMethodDef methods[] = {{"new_table", new_table, METH_VARARGS}, {"clear", clear, METH_VARARGS},
                                {"add", add, METH_VARARGS},             {"open_run", open_run, METH_VARARGS},
                                {"write", write_run, METH_VARARGS},     {"search", search, METH_VARARGS},
                                {"unite", unite, METH_VARARGS},         {"word", word, METH_VARARGS},
                                {"new_guide", new_guide, METH_VARARGS}, {"fill_lanes", fill_lanes, METH_VARARGS},
                                {"load", load_run, METH_VARARGS},       {"release", release, METH_O},
                                {"survey", survey, METH_VARARGS},       {"free_released", free_released, METH_NOARGS},
                                {"link", link_table, METH_O},           {"meets", meets, METH_VARARGS},
                                {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_native", NULL, -1, methods};

PyMODINIT_FUNC PyInit__native(void) {
    PyObject *module = PyModule_Create(&definition);
    Damaged = PyErr_NewException("hedgerow.index._native.Damaged", NULL, NULL);
    if (module && PyModule_AddObjectRef(module, "Damaged", Damaged) < 0) Py_CLEAR(module);
    return module;
}
