// How numbers lie in the device's memory. `../src/layout.rs` has the same sizes and structs.
//
// The tensor cores multiply bytes, so each 16-bit number is kept as a signed high byte and an unsigned
// low one, in two *planes*. A product of two such numbers is then four products of bytes, shifted and
// added. Sums wrap, so this is exact.
#pragma once

#include "fixed.cuh"

// The tensor cores read *cores* of 8 rows by 16 bytes. Everything is stored in that form, so that it
// comes into shared memory by one plain copy. This is a byte's place among rows of `width` bytes.
DEVICE u32 core_offset(u32 row, u32 column, u32 width) {
    return row / 8 * 8 * width + column / 16 * 128 + row % 8 * 16 + column % 16;
}

// Four neighbouring numbers, which one instruction loads.
struct alignas(16) Four {
    i32 at[4];
};

// Four 16-bit numbers as a word of each plane.
struct Planes {
    u32 high;
    u32 low;
};

DEVICE u32 pack_pair(u32 first, u32 second) { return __byte_perm(first, second, 0x5410); }

DEVICE Planes split_pairs(u32 first, u32 second) {
    return {__byte_perm(first, second, 0x7531), __byte_perm(first, second, 0x6420)};
}

DEVICE Planes split(Four four) {
    return split_pairs(pack_pair(four.at[0], four.at[1]), pack_pair(four.at[2], four.at[3]));
}

// A sum of products of 16-bit numbers, from the sums of their bytes' products.
DEVICE u32 join(u32 high, u32 middle, u32 low) { return (high * 256 + middle) * 256 + low; }

// A matrix is cut into squares of this many rows and columns, and its input into strips as wide.
constexpr u32 TILE = 128;

// What the next matrix multiplies. Within a strip, row 2s is slot s's low bytes and row 2s + 1 its high
// bytes. One instruction takes both, so both must be signed: the low bytes are stored less 128.
struct Input {
    u8* strips;
    u32* shifts;
    u64 strip_bytes;

    METHOD u8* low_bytes(u32 slot, u32 column) const {
        return strips + column / TILE * strip_bytes + core_offset(2 * slot, column % TILE, TILE);
    }
};

// A vector of activations for each slot. A projection leaves raw sums, in several parts if it shared its
// columns among blocks, and whoever reads them adds and scales them. That saves a pass over memory.
// Without `scales`, the sums are activations already.
struct Activations {
    const i32* sums;
    const i32* scales;
    const u32* input_shifts;
    u32 width;
    u32 parts;
    u64 part_length;
#ifdef BLOCKS
    // Added after the scales, if there are any.
    const i32* biases;
#endif

    METHOD u32 shift(u32 slot) const { return scales ? product_shift(input_shifts[slot]) : 0; }

    // N fours, `step` columns apart. They are asked for together, so that their latencies overlap.
    template <u32 N> METHOD void load(u32 slot, u32 column, u32 step, u32 shift, Four (&fours)[N]) const {
        const i32* first = sums + (u64)slot * width + column;
        Four factors[N];
        UNROLL for (u32 n = 0; n < N; n++) {
            fours[n] = *(const Four*)(first + n * step);
            factors[n] = scales ? *(const Four*)(scales + column + n * step) : Four{{1, 1, 1, 1}};
        }
        NO_UNROLL for (u32 part = 1; part < parts; part++) {
            first += part_length;
            UNROLL for (u32 n = 0; n < N; n++) {
                const Four more = *(const Four*)(first + n * step);
                UNROLL for (u32 i = 0; i < 4; i++) fours[n].at[i] = (u32)fours[n].at[i] + more.at[i];
            }
        }
        UNROLL for (u32 n = 0; n < N; n++) {
            UNROLL for (u32 i = 0; i < 4; i++) fours[n].at[i] = multiply(fours[n].at[i], factors[n].at[i], shift);
        }
#ifdef BLOCKS
        if (!biases) return;
        UNROLL for (u32 n = 0; n < N; n++) {
            const Four bias = *(const Four*)(biases + column + n * step);
            UNROLL for (u32 i = 0; i < 4; i++) fours[n].at[i] = saturate_i32((i64)fours[n].at[i] + bias.at[i]);
        }
#endif
    }

    METHOD Four load(u32 slot, u32 column, u32 shift) const {
        Four fours[1];
        load(slot, column, 0, shift, fours);
        return fours[0];
    }
};

// The positions in one page of a cache.
constexpr u32 PAGE = 64;

// One position in a batch.
struct Slot {
    // Its run's first page in `Cache::pages`.
    u32 first_page;
    u32 position;
    u32 token;
};

// The caches of a batch. A page has a *sheet* for each key head and each value head, in the order of a
// committed row. A sheet is a high plane and then a low one. Keys have a row for each position, and
// values a row for each dimension, since a product runs along rows.
struct Cache {
    u8* const* pages;
    const Slot* slots;
    u32 head_size;
    u32 kv_heads;

    METHOD u32 plane_bytes() const { return PAGE * head_size; }
    METHOD u32 key_sheet(u32 layer, u32 head) const { return 2 * layer * kv_heads + head; }
    METHOD u32 value_sheet(u32 layer, u32 head) const { return key_sheet(layer, head) + kv_heads; }
    METHOD bool holds_values(u32 sheet) const { return sheet / kv_heads % 2; }

    METHOD u8* sheet(Slot slot, u32 page, u32 sheet) const {
        return pages[slot.first_page + page] + (u64)sheet * 2 * plane_bytes();
    }

    // Keys are shuffled within each 16, so that the scores that a lane gets from one product are the
    // four neighbouring weights that it must give to the next.
    METHOD u32 key_offset(u32 position, u32 dimension) const {
        const u32 row = position % PAGE / 16 * 16 + position % 4 / 2 * 8 + position % 16 / 4 * 2 + position % 2;
        return core_offset(row, dimension, head_size);
    }

    METHOD u32 value_offset(u32 position, u32 dimension) const {
        return core_offset(dimension, position % PAGE, PAGE);
    }

    // Sets four dimensions of one key or value.
    METHOD void store(Slot slot, u32 sheet, bool is_value, u32 dimension, Planes planes) const {
        u8* high = this->sheet(slot, slot.position / PAGE, sheet);
        u8* low = high + plane_bytes();
        if (is_value) {
            const u32 offset = value_offset(slot.position, dimension);
            UNROLL for (u32 i = 0; i < 4; i++) {
                high[offset + 16 * i] = planes.high >> 8 * i;
                low[offset + 16 * i] = planes.low >> 8 * i;
            }
        } else {
            *(u32*)(high + key_offset(slot.position, dimension)) = planes.high;
            *(u32*)(low + key_offset(slot.position, dimension)) = planes.low;
        }
    }
};

// What both attention kernels work on.
struct Attention {
    Cache cache;
    const Tables* tables;
    const i16* queries;
    i32* means;
    u32 layer;
    u32 heads;
    // The most positions that a query sees.
    u32 window;
    u32 score_bits;
#ifdef BLOCKS
    // What is added to a weight before it is cut short is a fraction of 2^32: `first_fraction` at position 0, and
    // `fraction_step` more at each. That is rounding if they are a half and zero, and otherwise dithering.
    u32 first_fraction;
    u32 fraction_step;
    // A further score for each head, if there are any.
    const i32* sinks;

    METHOD i32 with_sink(u32 head, i32 best) const { return sinks ? max(best, sinks[head]) : best; }
    METHOD u32 sink_weight(u32 head, i32 best) const {
        return sinks ? attention_weight(tables->exp2, sinks[head], best, score_bits) : 0;
    }

    METHOD u32 narrowed(u32 weight, u32 position, u32 shift) const {
        return (weight + ((first_fraction + position * fraction_step) >> (32 - shift))) >> shift;
    }
#endif

    METHOD u32 first_seen(u32 position) const { return saturating_sub(position + 1, window); }
    METHOD u32 kv_head(u32 head) const { return head / (heads / cache.kv_heads); }
    METHOD u64 offset(u32 slot, u32 head) const { return ((u64)slot * heads + head) * cache.head_size; }

    METHOD Planes query(u32 slot, u32 head, u32 dimension) const {
        const u64 four = *(const u64*)(queries + offset(slot, head) + dimension);
        return split_pairs(four, four >> 32);
    }
};

// Consecutive slots whose positions are consecutive, and in one page.
struct Stretch {
    u32 first_slot;
    u32 slots;
};
