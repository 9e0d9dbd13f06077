/* Reads bytes of a file only if memory has them, so that an event loop never waits for a disk.
 *
 * Most file systems do that for RWF_NOWAIT. tmpfs, ramfs and overlayfs, a container's usual root, refuse the flag. There,
 * an ordinary read follows once the pages are known to be in memory. Others that refuse it, such as FUSE and NFS, may ask
 * a server even about cached pages, so nothing of theirs is at hand. See journal/reading-without-the-flag.md.
 *
 * Calls and constants are spelled out, since conda builds with the headers of glibc 2.17.
 */
#ifdef __linux__
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <unistd.h>

#if !defined(SYS_statx) && defined(__x86_64__)
#define SYS_preadv2 327
#define SYS_statx 332
#elif !defined(SYS_statx) && defined(__aarch64__)
#define SYS_preadv2 286
#define SYS_statx 291
#endif
#endif

#if defined(__linux__) && defined(SYS_statx) && defined(__LP64__)
enum { NO_WAIT = 8, GET_SEALS = 1034, EMPTY_PATH = 0x1000, DONT_SYNC = 0x4000, WANT_OWNER = 8, PAGES_A_LOOK = 1024 };
enum { OVERLAYFS = 0x794c7630 };
#define RAMFS 0x858458f6u

typedef struct { uint32_t before[5], owner, between[28]; uint64_t device, after[14]; } Statx;

/* Whether `mincore` tells the truth about this file, and a read of its cached pages then asks no server or disk. */
static int shows_its_pages(int file) {
    static __thread uint64_t device; /* The last one's answer is kept, since `fstatfs` may ask a server. */
    static __thread int is_plain;
    Statx found;
    if (syscall(SYS_statx, file, "", EMPTY_PATH | DONT_SYNC, WANT_OWNER, &found)) return 0;
    if (found.device != device) {
        struct statfs disk;
        is_plain = !fstatfs(file, &disk) && (disk.f_type == OVERLAYFS || (uint32_t)disk.f_type == RAMFS);
        device = found.device;
    }
    uid_t me = geteuid(); /* Linux tells other users that every page is cached. */
    return is_plain && (!me || me == found.owner);
}

static int is_cached(int file, int64_t size, int64_t offset) {
    int64_t page = sysconf(_SC_PAGESIZE), start = offset / page * page, length = offset + size - start;
    char *mapped = mmap(NULL, length, PROT_READ, MAP_PRIVATE, file, start);
    if (mapped == MAP_FAILED) return 0;
    int are_all = 1;
    for (int64_t at = 0; are_all && at < length; at += PAGES_A_LOOK * page) {
        unsigned char cached[PAGES_A_LOOK];
        int64_t part = length - at < PAGES_A_LOOK * page ? length - at : PAGES_A_LOOK * page;
        are_all = !mincore(mapped + at, part, cached);
        for (int64_t n = 0; are_all && n * page < part; n++) are_all = cached[n] & 1;
    }
    munmap(mapped, length);
    return are_all;
}

/* Returns whether it read all the bytes. */
static int read_at_hand(int file, char *to, int64_t size, int64_t offset) {
    if (offset < 0) return 0;
    long count = syscall(SYS_preadv2, file, &(struct iovec){to, size}, 1L, offset, 0L, NO_WAIT);
    if (count >= 0 || errno != EOPNOTSUPP) return count == size;
    int is_tmpfs = fcntl(file, GET_SEALS) >= 0;
    return (is_tmpfs || (shows_its_pages(file) && is_cached(file, size, offset))) && pread(file, to, size, offset) == size;
}
#else
static int read_at_hand(int file, char *to, int64_t size, int64_t offset) { return 0; }
#endif
