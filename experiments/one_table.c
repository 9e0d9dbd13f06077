/* The index's ids in one hash table in memory, with the growth and checkpoints that a real one would need.
 *
 *     cc -O3 -march=native -o one_table experiments/one_table.c && ./one_table FOLDER MILLIONS_OF_ROWS MOST_LOAD
 *
 * Each of 32 slots has its own table, so growth needs little spare memory. A table grows by a quarter at its most load,
 * such as 0.88, and is then written out as a checkpoint; between those, its new entries are appended to a file. A line holds
 * five entries of 64 bits of hash and a row's number. That flatters it: the index needs 86 bits and a whole address.
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

typedef uint64_t u64;
typedef uint32_t u32;
enum { SLOTS = 32, ENTRIES = 5, BATCH = 10000, AHEAD = 24, SPARE_LINES = 4096, PIECE = 1 << 21 };
typedef struct { u64 hashes[ENTRIES]; u32 rows[ENTRIES], count; } Line;
typedef struct { Line *lines; u64 size, count; } Table;

static Table tables[SLOTS];
static u64 hashes[BATCH];
static u32 rows[BATCH];
static double growing, saving;
static int folder;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1e3 + time.tv_nsec / 1e6;
}

static u64 mix(u64 x) {
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9;
    x = (x ^ x >> 27) * 0x94D049BB133111EB;
    return x ^ x >> 31;
}

static u64 bytes_of(Table table) { return (table.size + SPARE_LINES) * sizeof(Line); }
static Line *home(const Table *table, u64 hash) { return table->lines + ((__uint128_t)hash * table->size >> 64); }

static inline __attribute__((always_inline)) void prefetch(int i) {
    u64 hash = hashes[i + AHEAD < BATCH ? i + AHEAD : i];
    Line *line = home(tables + hash % SLOTS, hash);
    __builtin_prefetch(line, 1);
    __builtin_prefetch(line + 1, 1);
}

static void insert(Table *table, u64 hash, u32 row) {
    Line *line = home(table, hash);
    while (line->count == ENTRIES) line++;
    line->hashes[line->count] = hash;
    line->rows[line->count++] = row;
    table->count++;
}

static void grow(int slot, u64 size) {
    double began = now();
    Table old = tables[slot], new = {NULL, size};
    new.lines = mmap(NULL, bytes_of(new), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    madvise(new.lines, bytes_of(new), MADV_HUGEPAGE);
    for (Line *line = old.lines; line && line < old.lines + old.size + SPARE_LINES; line++)
        for (u32 i = 0; i < line->count; i++) insert(&new, line->hashes[i], line->rows[i]);
    if (old.lines) munmap(old.lines, bytes_of(old));
    tables[slot] = new;
    growing += now() - began;

    began = now();
    char name[32];
    sprintf(name, "checkpoint-%d", slot);
    unlinkat(folder, name, 0);
    int file = openat(folder, name, O_WRONLY | O_CREAT, 0600);
    for (u64 at = 0; at < bytes_of(new); at += PIECE)
        if (write(file, (char *)new.lines + at, bytes_of(new) - at < PIECE ? bytes_of(new) - at : PIECE) < 0) exit(1);
    fsync(file);
    close(file);
    saving += now() - began;
}

/* Every match counts, since any number of segments may claim an id. */
static long probe(void) {
    long found = 0;
    for (int i = 0; i < BATCH; i++) {
        prefetch(i);
        for (Line *line = home(tables + hashes[i] % SLOTS, hashes[i]);; line++) {
            for (int j = 0; j < ENTRIES; j++) {
                rows[found % BATCH] = line->rows[j];
                found += line->hashes[j] == hashes[i];
            }
            if (line->count < ENTRIES) break;
        }
    }
    return found;
}

int main(int count, char **arguments) {
    u64 batches = atol(arguments[2]) * 1000000 / BATCH, probes = 0;
    folder = open(arguments[1], O_RDONLY | O_DIRECTORY);
    int log = openat(folder, ".", O_WRONLY | O_TMPFILE, 0600);
    double inserting = 0, absent = 0, present = 0, bytes = 0, most_load = atof(arguments[3]), began;
    for (int slot = 0; slot < SLOTS; slot++) grow(slot, 8192 + 64 * slot); /* They do not all grow at once. */
    for (u64 batch = 0; batch < batches; batch++) {
        int is_timed = batch > batches / 2 && batch % (batches / 400 + 1) == 0;
        for (int i = 0; is_timed && i < BATCH; i++) hashes[i] = mix(1 + mix(batch * BATCH + i) % (batch * BATCH));
        began = now();
        if (is_timed && probe() < BATCH) return 1;
        present += is_timed * (now() - began);
        for (int i = 0; i < BATCH; i++) hashes[i] = mix(1 + batch * BATCH + i);
        began = now();
        if (is_timed && probe()) return 1;
        absent += is_timed * (now() - began);
        probes += is_timed;
        for (int slot = 0; slot < SLOTS; slot++) bytes += is_timed * bytes_of(tables[slot]) / (batch * BATCH + 1.0);

        began = now();
        for (int i = 0; i < BATCH; i++) prefetch(i), insert(tables + hashes[i] % SLOTS, hashes[i], batch * BATCH + i);
        inserting += now() - began;
        began = now();
        if (write(log, hashes, sizeof hashes) < 0 || write(log, rows, sizeof rows) < 0) return 1;
        if (batch % 1000 == 999 && (fsync(log) || ftruncate(log, 0) || lseek(log, 0, SEEK_SET))) return 1;
        saving += now() - began;
        for (int slot = 0; slot < SLOTS; slot++)
            if (tables[slot].count > tables[slot].size * ENTRIES * most_load) grow(slot, tables[slot].size * 5 / 4);
    }
    printf("%.1f bytes a row. ms of CPU for 10,000: insert %.2f, growth %.2f, checkpoints %.2f, absent %.2f, present %.2f\n",
           bytes / probes, inserting / batches, growing / batches, saving / batches, absent / probes, present / probes);
}
