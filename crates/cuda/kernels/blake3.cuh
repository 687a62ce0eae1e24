// As much of keyed BLAKE3 as `merkle` uses: inputs of one or two blocks.
#pragma once

// The flags of the BLAKE3 specification, section 2.2.
constexpr u32 CHUNK_START = 1 << 0;
constexpr u32 CHUNK_END = 1 << 1;
constexpr u32 ROOT = 1 << 3;
constexpr u32 KEYED_HASH = 1 << 4;

// A key, a chaining value or a hash.
struct alignas(16) Hash {
    u32 words[8];
};

struct alignas(16) Block {
    u32 words[16];
};

// The key of a `merkle::Domain`.
template <u32 N> DEVICE Hash domain(const char (&name)[N]) {
    Hash key = {};
    UNROLL for (u32 i = 0; i < N; i++) key.words[i / 4] |= (u32)name[i] << i % 4 * 8;
    return key;
}

DEVICE u32 rotate_right(u32 word, u32 bits) { return word >> bits | word << (32 - bits); }

DEVICE void mix(u32& a, u32& b, u32& c, u32& d, u32 first, u32 second) {
    d = rotate_right(d ^ (a += b + first), 16);
    b = rotate_right(b ^ (c += d), 12);
    d = rotate_right(d ^ (a += b + second), 8);
    b = rotate_right(b ^ (c += d), 7);
}

DEVICE Hash compress(Hash chain, Block block, u32 flags) {
    constexpr u32 PERMUTATION[16] = {2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8};
    u32* a = chain.words;
    u32* b = chain.words + 4;
    u32 c[4] = {0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a};
    u32 d[4] = {0, 0, sizeof block, flags | KEYED_HASH};
    UNROLL for (u32 round = 0; round < 7; round++) {
        const Block m = block;
        UNROLL for (u32 i = 0; i < 4; i++) mix(a[i], b[i], c[i], d[i], m.words[2 * i], m.words[2 * i + 1]);
        UNROLL for (u32 i = 0; i < 4; i++) {
            mix(a[i], b[(i + 1) % 4], c[(i + 2) % 4], d[(i + 3) % 4], m.words[2 * i + 8], m.words[2 * i + 9]);
        }
        UNROLL for (u32 i = 0; i < 16; i++) block.words[i] = m.words[PERMUTATION[i]];
    }
    UNROLL for (u32 i = 0; i < 4; i++) {
        a[i] ^= c[i];
        b[i] ^= d[i];
    }
    return chain;
}
