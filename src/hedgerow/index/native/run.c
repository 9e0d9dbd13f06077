/* Opening runs, and asking the kernel about them. */
#include "run.h"
#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define LARGE_BYTES (8 << 20)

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

int is_whole(const Run *run) {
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

/* Since this thread last asked. */
int has_read_disk(void) {
    static __thread long reads;
    long before = reads;
    struct rusage usage;
    return !getrusage(RUSAGE_THREAD, &usage) && (reads = usage.ru_inblock + usage.ru_majflt) != before;
}
