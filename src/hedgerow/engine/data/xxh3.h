/* XXH3's 64-bit hash of more than 240 bytes, with no seed, from its specification. The xxhash package has no C
 * interface, and a call through Python for each page would take the interpreter lock. Tests compare the two.
 */
#include <stdint.h>
#include <string.h>

#define XXH3_LONGEST_SHORT 240
#define STRIPE_BYTES 64
#define BLOCK_STRIPES 16

#if defined(__x86_64__) && defined(__GLIBC__)
#define FOR_EACH_PROCESSOR __attribute__((target_clones("avx512f", "avx2", "default")))
#else
#define FOR_EACH_PROCESSOR
#endif

static const char SECRET[] =
    "\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe\x7c\x01\x81\x2c\xf7\x21\xad\x1c\xde\xd4\x6d\xe9\x83\x90\x97\xdb"
    "\x72\x40\xa4\xa4\xb7\xb3\x67\x1f\xcb\x79\xe6\x4e\xcc\xc0\xe5\x78\x82\x5a\xd0\x7d\xcc\xff\x72\x21"
    "\xb8\x08\x46\x74\xf7\x43\x24\x8e\xe0\x35\x90\xe6\x81\x3a\x26\x4c\x3c\x28\x52\xbb\x91\xc3\x00\xcb"
    "\x88\xd0\x65\x8b\x1b\x53\x2e\xa3\x71\x64\x48\x97\xa2\x0d\xf9\x4e\x38\x19\xef\x46\xa9\xde\xac\xd8"
    "\xa8\xfa\x76\x3f\xe3\x9c\x34\x3f\xf9\xdc\xbb\xc7\xc7\x0b\x4f\x1d\x8a\x51\xe0\x4b\xcd\xb4\x59\x31"
    "\xc8\x9f\x7e\xc9\xd9\x78\x73\x64\xea\xc5\xac\x83\x34\xd3\xeb\xc3\xc5\x81\xa0\xff\xfa\x13\x63\xeb"
    "\x17\x0d\xdd\x51\xb7\xf0\xda\x49\xd3\x16\x55\x26\x29\xd4\x68\x9e\x2b\x16\xbe\x58\x7d\x47\xa1\xfc"
    "\x8f\xf8\xb8\xd1\x7a\xd0\x31\xce\x45\xcb\x3a\x8f\x95\x16\x04\x28\xaf\xd7\xfb\xca\xbb\x4b\x40\x7e";

static inline uint64_t word_at(const char *at) {
    uint64_t word;
    memcpy(&word, at, 8);
    return word;
}

/* Each lane takes its neighbour's words. Adding those at the end leaves a loop that the compiler vectorises. */
static inline __attribute__((always_inline)) void add_stripes(uint64_t *lanes, const char *data, const char *secret,
                                                              int64_t stripes) {
    uint64_t products[8] = {0}, words[8] = {0};
    for (; stripes; stripes--, data += STRIPE_BYTES, secret += 8)
#pragma GCC unroll 1
        for (int i = 0; i < 8; i++) {
            uint64_t word = word_at(data + 8 * i), keyed = word ^ word_at(secret + 8 * i);
            words[i] += word;
            products[i] += (uint64_t)(uint32_t)keyed * (uint32_t)(keyed >> 32);
        }
    for (int i = 0; i < 8; i++) lanes[i] += products[i] + words[i ^ 1];
}

FOR_EACH_PROCESSOR static uint64_t xxh3_long(const char *data, int64_t size) {
    uint64_t lanes[8] = {0xC2B2AE3D,         0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9,
                         0x85EBCA77C2B2AE63, 0x85EBCA77,         0x27D4EB2F165667C5, 0x9E3779B1};
    const char *last = data + size - STRIPE_BYTES;
    int64_t stripes = (size - 1) / STRIPE_BYTES;
    for (; stripes >= BLOCK_STRIPES; stripes -= BLOCK_STRIPES, data += BLOCK_STRIPES * STRIPE_BYTES) {
        add_stripes(lanes, data, SECRET, BLOCK_STRIPES);
        for (int i = 0; i < 8; i++) lanes[i] = (lanes[i] ^ lanes[i] >> 47 ^ word_at(SECRET + 128 + 8 * i)) * 0x9E3779B1;
    }
    add_stripes(lanes, data, SECRET, stripes);
    add_stripes(lanes, last, SECRET + 121, 1);
    uint64_t hash = size * 0x9E3779B185EBCA87;
    for (int i = 0; i < 8; i += 2) {
        __uint128_t product = lanes[i] ^ word_at(SECRET + 11 + 8 * i);
        product *= lanes[i + 1] ^ word_at(SECRET + 19 + 8 * i);
        hash += (uint64_t)product ^ (uint64_t)(product >> 64);
    }
    hash = (hash ^ hash >> 37) * 0x165667919E3779F9;
    return hash ^ hash >> 32;
}
