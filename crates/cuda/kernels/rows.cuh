// The cache as it is committed: a row of 16-bit numbers for each position, and the root of each row.
//
// A row is handled in blocks of 32 numbers, which divide every head and are BLAKE3's blocks too.
// Neighbouring threads take the same block of neighbouring positions.
#pragma once

#include "blake3.cuh"
#include "block.cuh"
#include "layout.cuh"

constexpr u32 BLOCK_NUMBERS = sizeof(Block) / sizeof(i16);

// Consecutive rows of the one run whose pages the cache has.
struct Rows {
    Cache cache;
    u32 first;
    u32 count;

    METHOD Block read(u32 row, u32 index) const {
        const Slot slot = {0, first + row, 0};
        const u32 sheet = index * BLOCK_NUMBERS / cache.head_size;
        const u32 dimension = index * BLOCK_NUMBERS % cache.head_size;
        const u8* high = cache.sheet(slot, slot.position / PAGE, sheet);
        const u8* low = high + cache.plane_bytes();
        Block block;
        if (cache.holds_values(sheet)) {
            const u32 start = cache.value_offset(slot.position, dimension);
            const auto number = [&](u32 i) {
                const u32 at = start + core_offset(i, 0, PAGE);
                return (u32)high[at] << 8 | low[at];
            };
            UNROLL for (u32 i = 0; i < 16; i++) block.words[i] = pack_pair(number(2 * i), number(2 * i + 1));
        } else {
            UNROLL for (u32 half = 0; half < 2; half++) {
                const u32 at = cache.key_offset(slot.position, dimension + 16 * half);
                const Four highs = *(const Four*)(high + at), lows = *(const Four*)(low + at);
                UNROLL for (u32 i = 0; i < 4; i++) {
                    block.words[8 * half + 2 * i] = __byte_perm(lows.at[i], highs.at[i], 0x5140);
                    block.words[8 * half + 2 * i + 1] = __byte_perm(lows.at[i], highs.at[i], 0x7362);
                }
            }
        }
        return block;
    }
};

KERNEL(256, 1) read_rows(Rows rows, u32 first_block, u32 blocks, Block* to) {
    take_turn();
    const u32 row = thread_in_grid() % rows.count;
    const u32 index = thread_in_grid() / rows.count;
    if (index < blocks) to[(u64)row * blocks + index] = rows.read(row, first_block + index);
}

// Sets one layer's part of a row.
KERNEL(256, 1) write_row(Cache cache, u32 position, u32 layer, const u64* fours) {
    take_turn();
    const u32 number = 4 * thread_in_grid();
    const u32 head = number / cache.head_size;
    if (head >= 2 * cache.kv_heads) return;
    const Planes planes = split_pairs(fours[number / 4], fours[number / 4] >> 32);
    cache.store({0, position, 0}, cache.key_sheet(layer, head), head >= cache.kv_heads, number % cache.head_size, planes);
}

// Each level of the rows' trees is stored node by node, and within a node row by row. A row has `blocks`,
// an even number, and then zeros up to so many `leaves`.
KERNEL(256, 2) hash_leaves(Rows rows, u32 blocks, u32 leaves, Hash* to) {
    take_turn();
    const u32 row = thread_in_grid() % rows.count;
    const u32 leaf = thread_in_grid() / rows.count;
    if (leaf >= leaves) return;
    Hash hash = domain("tollgate leaf");
    for (u32 index = 2 * leaf; index < 2 * leaf + 2; index++) {
        const Block block = index < blocks ? rows.read(row, index) : Block{};
        hash = compress(hash, block, index % 2 == 0 ? CHUNK_START : CHUNK_END | ROOT);
    }
    to[thread_in_grid()] = hash;
}

KERNEL(256, 2) hash_parents(const Hash* children, u32 rows, u32 parents, Hash* to) {
    take_turn();
    const u32 row = thread_in_grid() % rows;
    const u32 parent = thread_in_grid() / rows;
    if (parent >= parents) return;
    const Hash left = children[2 * parent * rows + row];
    const Hash right = children[(2 * parent + 1) * rows + row];
    Block block;
    UNROLL for (u32 i = 0; i < 8; i++) {
        block.words[i] = left.words[i];
        block.words[8 + i] = right.words[i];
    }
    to[thread_in_grid()] = compress(domain("tollgate parent"), block, CHUNK_START | CHUNK_END | ROOT);
}
