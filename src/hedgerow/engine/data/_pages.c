/* Finds, reads and checks the pages of a read in one call, mostly without the interpreter lock, so that reads can
 * share a machine's cores. It takes only what the system's cache holds. pages.py and apart.py are the callers.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "../../storage/at_hand.h"
#include "../../values/light.h"

#define READ_BYTES (256 << 10)     /* A read of this size is checked while it is in the processor's cache. */
#define UNLOCKED_BYTES (512 << 10) /* Handing over the interpreter lock costs more than reading less. */
#define FILE_BYTES (16 << 10)      /* Opening a file takes as long as reading this much. */
#define SHORT_BYTES 240             /* A page this short is never cut down. */
#define MOST_PICKS 32
#define PICKED_BYTES (16 << 10)

typedef struct { i64 start, stop, size; } Pick; /* A range of addresses, and the bytes of a page of just those. */
typedef struct {
    const char *path; /* NULL stands for nulls. */
    i64 column, start, stop, offset, size;
    uint64_t checksum;
    i64 first_pick, picks; /* With no picks, the whole page is kept. */
} Page;
typedef struct {
    Page *pages;
    Pick *picks;
    i64 count, room, pick_count, pick_room, size;
} Plan;

static PyObject *TYPE, *STARTS, *OFFSETS, *CHECKSUMS;

/* The xxhash package's own function, since a call through Python would take the interpreter lock. If a build of that
 * package hides it, no page is found intact here, and the callers read them all the ordinary way. */
static uint64_t (*xxh3)(const void *data, size_t size);

static void find_xxh3(void) {
    PyObject *module = PyImport_ImportModule("xxhash._xxhash");
    PyObject *name = module ? PyModule_GetFilenameObject(module) : NULL;
    PyObject *path = name ? PyUnicode_EncodeFSDefault(name) : NULL;
    void *library = path ? dlopen(PyBytes_AS_STRING(path), RTLD_LAZY) : NULL;
    if (library && !(xxh3 = dlsym(library, "XXH3_64bits_dispatch"))) xxh3 = dlsym(library, "XXH3_64bits");
    Py_XDECREF(module);
    Py_XDECREF(name);
    Py_XDECREF(path);
    PyErr_Clear();
}

static int is_intact(const Page *page, const char *data) { return xxh3 && xxh3(data, page->size) == page->checksum; }

/* These give -1 once an exception is set, and the callers look for one when they have done. */
static i64 item(PyObject *numbers, i64 at) {
    PyObject *found = PyErr_Occurred() ? NULL : PySequence_GetItem(numbers, at);
    i64 value = found ? (i64)PyLong_AsUnsignedLongLongMask(found) : -1;
    Py_XDECREF(found);
    return value;
}

/* The first index from `low` at which the ascending numbers are above `value`. */
static i64 above(PyObject *numbers, i64 value, i64 low) {
    for (i64 high = PyErr_Occurred() ? 0 : PySequence_Size(numbers); low < high;) {
        i64 middle = (low + high) / 2;
        if (item(numbers, middle) > value) high = middle;
        else low = middle + 1;
    }
    return low;
}

/* The first page from `page` on that holds a position of the ranges, or -1. `range` keeps the place among those. */
static i64 next_page(PyObject *bounds, PyObject *starts, PyObject *stops, i64 page, i64 *range) {
    i64 from = item(bounds, page);
    *range = above(stops, from, *range);
    if (PyErr_Occurred() || *range >= PySequence_Size(starts)) return -1;
    i64 start = item(starts, *range);
    if (start > from) page = above(bounds, start, page) - 1;
    if (!PyErr_Occurred() && page + 1 >= PySequence_Size(bounds))
        PyErr_SetString(PyExc_IndexError, "a position lies beyond its segment");
    return PyErr_Occurred() ? -1 : page;
}

static PyObject *holding(PyObject *module, PyObject *args) {
    PyObject *bounds, *starts, *stops, *found;
    if (!PyArg_ParseTuple(args, "OOO", &bounds, &starts, &stops) || !(found = PyList_New(0))) return NULL;
    for (i64 range = 0, page = 0; (page = next_page(bounds, starts, stops, page, &range)) >= 0; page++) {
        PyObject *number = PyLong_FromLongLong(page);
        if (number) PyList_Append(found, number);
        Py_XDECREF(number);
    }
    if (PyErr_Occurred()) Py_CLEAR(found);
    return found;
}

static int make_room(void *items, i64 *room, i64 needed, size_t size) {
    void *grown = needed > *room ? PyMem_Realloc(*(void **)items, (*room = 2 * needed) * size) : *(void **)items;
    if (grown) *(void **)items = grown;
    return grown || PyErr_NoMemory();
}

static void add(Plan *plan, Page page) {
    if (page.size < 0 && !PyErr_Occurred()) PyErr_SetString(PyExc_ValueError, "a page ends before it starts");
    if (PyErr_Occurred() || !make_room(&plan->pages, &plan->room, plan->count + 1, sizeof(Page))) return;
    plan->pages[plan->count++] = page;
    plan->size += page.size;
}

/* Notes the ranges, from `range` on, that lie in a page, if they are a few small parts of it. */
static void add_picks(Plan *plan, Page *page, i64 base, PyObject *starts, PyObject *stops, i64 range) {
    i64 count = above(starts, page->stop - base - 1, range) - range, taken = 0;
    if (count > MOST_PICKS || page->size <= SHORT_BYTES ||
        !make_room(&plan->picks, &plan->pick_room, plan->pick_count + MOST_PICKS, sizeof(Pick)))
        return;
    for (Pick *pick = plan->picks + plan->pick_count, *end = pick + count; pick < end; pick++, range++) {
        i64 start = base + item(starts, range), stop = base + item(stops, range);
        *pick = (Pick){Py_MAX(start, page->start), Py_MIN(stop, page->stop)};
        taken += pick->stop - pick->start;
    }
    if (taken * 8 > page->stop - page->start) return;
    page->first_pick = plan->pick_count;
    plan->pick_count += page->picks = count;
}

/* Adds a column's pages, given where its segment's addresses and bytes start. Returns whether it has the type. */
static int add_column(Plan *plan, Page origin, PyObject *column, PyObject *type, PyObject *starts, PyObject *stops) {
    PyObject *stored = PyObject_GetAttr(column, TYPE), *bounds = stored ? PyObject_GetAttr(column, STARTS) : NULL;
    PyObject *offsets = bounds ? PyObject_GetAttr(column, OFFSETS) : NULL;
    PyObject *checksums = offsets ? PyObject_GetAttr(column, CHECKSUMS) : NULL;
    int fits = checksums && PyObject_RichCompareBool(stored, type, Py_EQ) > 0;
    for (i64 range = 0, page = 0; fits && (page = next_page(bounds, starts, stops, page, &range)) >= 0; page++) {
        i64 offset = item(offsets, page);
        Page found = {origin.path, origin.column, origin.start + item(bounds, page),
                      origin.start + item(bounds, page + 1), origin.offset + offset,
                      item(offsets, page + 1) - offset, item(checksums, page)};
        add_picks(plan, &found, origin.start, starts, stops, range);
        add(plan, found);
    }
    Py_XDECREF(stored);
    Py_XDECREF(bounds);
    Py_XDECREF(offsets);
    Py_XDECREF(checksums);
    return fits && !PyErr_Occurred();
}

static int add_visit(Plan *plan, PyObject *visit, PyObject *wanted) {
    Page origin = {0};
    PyObject *columns, *starts, *stops, *name, *type;
    if (!PyArg_ParseTuple(visit, "(yL)LLO!OO", &origin.path, &origin.offset, &origin.start, &origin.stop,
                          &PyDict_Type, &columns, &starts, &stops))
        return 0;
    for (Py_ssize_t at = 0; PyDict_Next(wanted, &at, &name, &type); origin.column++) {
        PyObject *column = PyDict_GetItem(columns, name);
        if (!column) add(plan, (Page){NULL, origin.column, origin.start, origin.stop});
        if (column ? !add_column(plan, origin, column, type, starts, stops) : !!PyErr_Occurred()) return 0;
    }
    return 1;
}

/* Puts a light page for each pick in the place of a light page. Returns whether it did. */
static int cut_down(Page *page, Pick *picks, char *at) {
    Light light;
    u32 made[PICKED_BYTES / 4], *to = made;
    if (u32_at((u8 *)at, 0) == UINT32_MAX || !light_parse(&light, (Bytes){(u8 *)at, page->size}, 1)) return 0;
    int is_even = light.form == EVEN || light.form == HEX;
    for (Pick *pick = picks; pick < picks + page->picks; pick++) {
        i64 start = pick->start - page->start, count = pick->stop - pick->start, table = is_even ? 0 : count + 1;
        i64 size = count > 0 && start + count <= light.count ? light_size(&light, start, count) : -1;
        pick->size = HEAD_BYTES + 4 * table + size;
        if (size < 0 || 4 * (to - made) + pick->size + 4 > Py_MIN(PICKED_BYTES, page->size)) return 0;
        to[0] = is_even ? EVEN : UNEVEN, to[1] = count, to[2] = is_even ? light.width : 0, to[3] = 0;
        if (!light_copy(&light, start, count, (u8 *)(to + 3 + table), is_even ? NULL : (int32_t *)to + 4, 0)) return 0;
        to += (pick->size + 3) / 4;
    }
    memcpy(at, made, page->size = 4 * (to - made));
    return 1;
}

/* A page's checksum covers all of it, so one value costs a read of 64 KB. Whoever has read and checked a page for a few
 * values therefore notes a checksum for each of its blocks, and later look-ups read only the blocks that they need.
 * Processes that are forked from one share the notes, without a lock. Each sum is mixed with the page's checksum and the
 * block's place, so a note that is torn or replaced only fails to match. See journal/looking-up-ids.md.
 */
#define BLOCK_BYTES 4096
#define LEAST_BLOCKS 4
#define MOST_BLOCKS 17
#define NOTED_PAGES (1 << 16)
typedef struct { uint64_t checksum, head[2], head_sum, sums[MOST_BLOCKS]; } Note;
static volatile Note *notes;

static int is_worth_a_note(const Page *page) {
    return notes && xxh3 && page->picks && LEAST_BLOCKS * BLOCK_BYTES <= page->size && page->size <= MOST_BLOCKS * BLOCK_BYTES;
}

/* A page has two places for its note, so that few pages take turns at one. */
static volatile Note *place_for(const Page *page, int which) { return notes + (page->checksum >> 32 * which) % NOTED_PAGES; }

static volatile Note *note_of(const Page *page) {
    for (int which = 0; is_worth_a_note(page) && which < 2; which++)
        if (place_for(page, which)->checksum == page->checksum) return place_for(page, which);
    return NULL;
}

static uint64_t head_sum(const Page *page, const char *at) { return xxh3(at, HEAD_BYTES) ^ ~page->checksum; }

static uint64_t block_sum(const Page *page, const char *at, i64 block) {
    i64 start = block * BLOCK_BYTES;
    return xxh3(at + start, Py_MIN(BLOCK_BYTES, page->size - start)) ^ page->checksum * (2 * block + 1);
}

/* Whether each value lies at a place that the page's head, and at most its table, tell. */
static int has_plain_form(const char *at) {
    u32 form = u32_at((const u8 *)at, 0);
    return form == EVEN || form == HEX || form == UNEVEN;
}

static void note_blocks(const Page *page, const char *at) {
    if (!is_worth_a_note(page) || !has_plain_form(at)) return;
    volatile Note *note = note_of(page), *first = place_for(page, 0), *second = place_for(page, 1);
    if (!note) note = !first->checksum ? first : !second->checksum ? second : place_for(page, first->checksum >> 63);
    uint64_t head[2];
    memcpy(head, at, sizeof head);
    note->head[0] = head[0], note->head[1] = head[1], note->head_sum = head_sum(page, at);
    for (i64 block = 0; block * BLOCK_BYTES < page->size; block++) note->sums[block] = block_sum(page, at, block);
    note->checksum = page->checksum;
}

/* A noted page, with room for all of it `at`, and a bit for each block that has been read there and checked. */
typedef struct { int file; const Page *page; volatile Note *note; char *at; u32 present; } Sparse;

static int read_blocks(Sparse *in, const u8 *from, i64 size) {
    i64 start = from - (u8 *)in->at;
    for (i64 block = start / BLOCK_BYTES; size && block * BLOCK_BYTES < start + size; block++) {
        i64 offset = block * BLOCK_BYTES, length = Py_MIN(BLOCK_BYTES, in->page->size - offset);
        if (in->present >> block & 1) continue;
        if (!read_at_hand(in->file, in->at + offset, length, in->page->offset + offset) ||
            block_sum(in->page, in->at, block) != in->note->sums[block])
            return 0;
        in->present |= 1 << block;
    }
    return 1;
}

/* Reads all that `cut_down` will look at. */
static int read_picks(Sparse in, const Pick *picks) {
    Light light;
    memcpy(in.at, (uint64_t[]){in.note->head[0], in.note->head[1]}, HEAD_BYTES);
    if (head_sum(in.page, in.at) != in.note->head_sum || !has_plain_form(in.at) ||
        !light_parse(&light, (Bytes){(u8 *)in.at, in.page->size}, 0))
        return 0;
    for (const Pick *pick = picks; pick < picks + in.page->picks; pick++) {
        i64 start = pick->start - in.page->start, count = pick->stop - pick->start, halves = light.form == HEX;
        if (count <= 0 || start + count > light.count) return 0;
        if (light.form == UNEVEN && !read_blocks(&in, light.table + 4 * start, 4 * count + 4)) return 0;
        i64 first = light.form == UNEVEN ? u32_at(light.table, start) : start * light.width >> halves;
        i64 size = light_size(&light, start, count);
        if (size < 0 || !read_blocks(&in, light.bytes.at + first, size >> halves)) return 0;
    }
    return 1;
}

/* Reads the pages one after another into `to`. Returns whether all were there, fitted and were intact. */
static int read_all(Plan *plan, char *to, char *limit) {
    const char *opened = NULL;
    int file = -1, is_sound = 1;
    for (Page *page = plan->pages, *end = page + plan->count; is_sound && page < end;) {
        if (!page->path) {
            page++;
            continue;
        }
        if (!opened || strcmp(page->path, opened)) {
            if (file >= 0) close(file);
            file = open(opened = page->path, O_RDONLY | O_CLOEXEC);
        }
        volatile Note *note = note_of(page);
        if (note && file >= 0 && page->size <= limit - to &&
            read_picks((Sparse){file, page, note, to}, plan->picks + page->first_pick) &&
            cut_down(page, plan->picks + page->first_pick, to)) {
            to += page++->size;
            continue;
        }
        Page *next = page + 1;
        i64 size = page->size;
        while (next < end && next->path == page->path && next->offset == page->offset + size && size < READ_BYTES &&
               !next[-1].picks && !note_of(next))
            size += next++->size;
        is_sound = file >= 0 && size <= limit - to && read_at_hand(file, to, size, page->offset);
        for (; is_sound && page < next; to += page++->size) {
            if ((is_sound = is_intact(page, to))) note_blocks(page, to);
            if (is_sound && page->picks && !cut_down(page, plan->picks + page->first_pick, to)) page->picks = 0;
        }
    }
    if (file >= 0) close(file);
    return is_sound;
}

/* Takes the reference to `data`. */
static int list_one(PyObject *list, long long start, long long stop, PyObject *data) {
    PyObject *listed = data ? Py_BuildValue("LLN", start, stop, data) : NULL;
    /* A look-up lists thousands, which would soon make Python search the whole process for cycles. */
    if (listed && PyBytes_CheckExact(data)) PyObject_GC_UnTrack(listed);
    int is_listed = listed && !PyList_Append(list, listed);
    Py_XDECREF(listed);
    return is_listed;
}

/* Lists the pages by column. */
static int list_all(const Plan *plan, PyObject *view, PyObject *lists) {
    i64 at = 0;
    for (const Page *page = plan->pages; page < plan->pages + plan->count; at += page++->size) {
        PyObject *list = PyList_GET_ITEM(lists, page->column);
        for (i64 i = 0, from = at; i < page->picks; i++) {
            Pick pick = plan->picks[page->first_pick + i];
            PyObject *data = PyBytes_FromStringAndSize((char *)PyMemoryView_GET_BUFFER(view)->buf + from, pick.size);
            if (!list_one(list, pick.start, pick.stop, data)) return 0;
            from += (pick.size + 3) / 4 * 4;
        }
        if (page->picks) continue;
        PyObject *data = page->path ? PySequence_GetSlice(view, at, at + page->size) : Py_NewRef(Py_None);
        if (!list_one(list, page->start, page->stop, data)) return 0;
    }
    return 1;
}

static PyObject *load(PyObject *module, PyObject *args) {
    PyObject *visits, *wanted, *allocate, *room = NULL, *view = NULL, *lists = NULL;
    long long most;
    if (!PyArg_ParseTuple(args, "O!O!OL", &PyTuple_Type, &visits, &PyDict_Type, &wanted, &allocate, &most)) return NULL;
    Plan plan = {0};
    int is_sound = 1;
    for (i64 at = 0; is_sound && at < PyTuple_GET_SIZE(visits); at++)
        is_sound = add_visit(&plan, PyTuple_GET_ITEM(visits, at), wanted);
    is_sound = is_sound && (room = PyObject_CallFunction(allocate, "L", (most = Py_MIN(most, plan.size)) + 1)) &&
               (view = PyMemoryView_FromObject(room)) && (lists = PyList_New(PyDict_GET_SIZE(wanted)));
    for (i64 at = 0; is_sound && at < PyList_GET_SIZE(lists); at++) {
        PyList_SET_ITEM(lists, at, PyList_New(0));
        is_sound = !!PyList_GET_ITEM(lists, at);
    }
    if (is_sound) {
        int is_long = plan.size + FILE_BYTES * PyTuple_GET_SIZE(visits) > UNLOCKED_BYTES;
        PyThreadState *unlocked = is_long ? PyEval_SaveThread() : NULL;
        char *to = PyMemoryView_GET_BUFFER(view)->buf;
        is_sound = read_all(&plan, to, to + most);
        if (unlocked) PyEval_RestoreThread(unlocked);
    }
    if (!is_sound || !list_all(&plan, view, lists)) Py_CLEAR(lists);
    PyMem_Free(plan.pages);
    PyMem_Free(plan.picks);
    Py_XDECREF(view);
    Py_XDECREF(room);
    return lists || PyErr_Occurred() ? lists : Py_NewRef(Py_None);
}

/* Reads chunks into a buffer. Each has the place of its object or None, its start and stop there, its checksum, and
 * where it goes. Returns the indexes of those that are not at hand, or not intact. */
static PyObject *fill(PyObject *module, PyObject *args) {
    Py_buffer room;
    PyObject *wanted, *place, *unread = NULL;
    if (!PyArg_ParseTuple(args, "w*O!", &room, &PyTuple_Type, &wanted)) return NULL;
    Plan plan = {0};
    for (i64 at = 0; !PyErr_Occurred() && at < PyTuple_GET_SIZE(wanted); at++) {
        Page page = {0};
        long long start, stop, to, origin = 0;
        unsigned long long checksum;
        if (!PyArg_ParseTuple(PyTuple_GET_ITEM(wanted, at), "OLLKL", &place, &start, &stop, &checksum, &to) ||
            (place != Py_None && !PyArg_ParseTuple(place, "yL", &page.path, &origin)))
            break;
        page.start = to, page.offset = origin + start, page.size = stop - start, page.checksum = checksum;
        if (to < 0 || page.size > room.len - to) PyErr_SetString(PyExc_ValueError, "a chunk does not fit");
        add(&plan, page);
    }
    if (!PyErr_Occurred()) {
        PyThreadState *unlocked = plan.size > UNLOCKED_BYTES ? PyEval_SaveThread() : NULL;
        const char *opened = NULL;
        int file = -1;
        for (Page *page = plan.pages; page < plan.pages + plan.count; page++) {
            char *to = (char *)room.buf + page->start;
            if (page->path && page->path != opened) {
                if (file >= 0) close(file);
                file = open(opened = page->path, O_RDONLY | O_CLOEXEC);
            }
            if (page->path &&
                (file < 0 || !read_at_hand(file, to, page->size, page->offset) || !is_intact(page, to)))
                page->path = NULL;
        }
        if (file >= 0) close(file);
        if (unlocked) PyEval_RestoreThread(unlocked);
        unread = PyList_New(0);
    }
    for (i64 at = 0; unread && at < plan.count; at++) {
        if (plan.pages[at].path) continue;
        PyObject *index = PyLong_FromLongLong(at);
        if (!index || PyList_Append(unread, index)) Py_CLEAR(unread);
        Py_XDECREF(index);
    }
    PyMem_Free(plan.pages);
    PyBuffer_Release(&room);
    return unread;
}

static PyMethodDef methods[] = {{"holding", holding, METH_VARARGS, NULL},
                                {"load", load, METH_VARARGS, NULL},
                                {"fill", fill, METH_VARARGS, NULL},
                                {NULL, NULL, 0, NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_pages", NULL, 0, methods};

PyMODINIT_FUNC PyInit__pages(void) {
    find_xxh3();
    size_t size = NOTED_PAGES * sizeof(Note);
    void *shared = notes ? MAP_FAILED : mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANON, -1, 0);
    if (shared != MAP_FAILED) notes = shared;
    int is_ready = (TYPE = PyUnicode_InternFromString("type")) && (STARTS = PyUnicode_InternFromString("starts")) &&
                   (OFFSETS = PyUnicode_InternFromString("offsets")) &&
                   (CHECKSUMS = PyUnicode_InternFromString("checksums"));
    return is_ready ? PyModuleDef_Init(&definition) : NULL;
}
