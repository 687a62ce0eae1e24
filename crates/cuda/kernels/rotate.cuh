// RoPE, and the writing of keys and values.
#pragma once

#include "block.cuh"
#include "layout.cuh"

// A thread has four of one head's pairs. A warp has 8 slots, since the values of neighbouring positions
// are neighbouring bytes. `blockIdx.y` counts those groups of slots.
KERNEL(256, 4) rotate(Activations qkv, u32 slots, const Tables* tables, const u32* frequencies, u32 heads,
                      i16* queries, Cache cache, u32 layer) {
    take_turn();
    const u32 half = cache.head_size / 2;
    const u32 index = blockIdx.y * 8 + threadIdx.x % 32 / 4;
    const u32 pair = thread_in_grid() / 32 * 16 + threadIdx.x % 4 * 4;
    if (index >= slots || 2 * pair >= qkv.width) return;

    // Heads are counted through the queries, the keys and the values.
    const u32 head = pair / half;
    const u32 dimension = pair % half;
    const u32 column = head * cache.head_size + dimension;
    const bool is_value = head >= heads + cache.kv_heads;
    const Slot slot = cache.slots[index];
    Four halves[2];
    qkv.load(index, column, half, qkv.shift(index), halves);
    auto& [x, y] = halves;
    UNROLL for (u32 i = 0; i < 4; i++) {
        if (is_value) {
            x.at[i] = narrow(x.at[i], ACTIVATION_BITS - VALUE_BITS);
            y.at[i] = narrow(y.at[i], ACTIVATION_BITS - VALUE_BITS);
        } else {
            const u32 bits = head < heads ? QUERY_BITS : KEY_BITS;
            rotate_pair(tables, slot.position, frequencies[dimension + i], bits, x.at[i], y.at[i]);
        }
    }

    const auto store = [&](u32 offset, Four four) {
        if (head < heads) {
            i16* to = queries + (u64)index * heads * cache.head_size + column + offset;
            *(u64*)to = (u64)pack_pair(four.at[2], four.at[3]) << 32 | pack_pair(four.at[0], four.at[1]);
        } else {
            cache.store(slot, cache.key_sheet(layer, head - heads), is_value, dimension + offset, split(four));
        }
    };
    store(0, x);
    store(half, y);
}
