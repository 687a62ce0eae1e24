// Inputs of 8 bits. `spec/byte_inputs.rs` in the model has the same formulas, and says what they are for.
#pragma once

#include "block.cuh"
#include "layout.cuh"

constexpr u32 HEADROOM_BITS = 22;
constexpr u32 MAX_CODE = 127;
constexpr u32 MULTIPLIER_BITS = 4;
constexpr u32 GUARD_BITS = 4;
constexpr u32 STEP_RECIPROCAL_BITS = 22;

// The largest magnitude among the block's `count` fours. A thread reads every `blockDim.x`th.
DEVICE u32 largest_magnitude(const Four* fours, u32 count) {
    u32 largest = 0;
    for (u32 at = threadIdx.x; at < count; at += blockDim.x) {
        const Four four = fours[at];
        UNROLL for (u32 i = 0; i < 4; i++) largest = max(largest, four.at[i] < 0 ? -(u32)four.at[i] : (u32)four.at[i]);
    }
    return across_block(largest, Max());
}

// Replaces the block's activations with their codes times the multiplier, and returns the input's shift.
// Before and after, a thread may touch only every `blockDim.x`th four.
DEVICE u32 code_input(Four* fours, u32 count, u32 span) {
    const u32 headroom = saturating_sub(bit_length(largest_magnitude(fours, count)), HEADROOM_BITS);
    for (u32 at = threadIdx.x; at < count; at += blockDim.x) {
        const Four four = fours[at];
        const i32 a = four.at[0] >> headroom, b = four.at[1] >> headroom;
        const i32 c = four.at[2] >> headroom, d = four.at[3] >> headroom;
        fours[at] = {{a + b + (c + d), a - b + (c - d), a + b - (c + d), a - b - (c - d)}};
    }
    __syncthreads();
    for (u32 half = 1; half < span / 4; half *= 2) {
        for (u32 pair = threadIdx.x; pair < count / 2; pair += blockDim.x) {
            const u32 at = 2 * pair - (pair & (half - 1));
            const Four low = fours[at], high = fours[at + half];
            Four sum, difference;
            UNROLL for (u32 i = 0; i < 4; i++) {
                sum.at[i] = low.at[i] + high.at[i];
                difference.at[i] = low.at[i] - high.at[i];
            }
            fours[at] = sum;
            fours[at + half] = difference;
        }
        __syncthreads();
    }

    const u32 least = max((largest_magnitude(fours, count) + MAX_CODE - 1) / MAX_CODE, 1u);
    const u32 shift = saturating_sub(bit_length(least), MULTIPLIER_BITS);
    const i32 multiplier = ((least - 1) >> shift) + 1;
    const u32 ignored = saturating_sub(shift, GUARD_BITS);
    const i32 reciprocal = (1 << STEP_RECIPROCAL_BITS) / (multiplier << (shift - ignored));
    for (u32 at = threadIdx.x; at < count; at += blockDim.x) {
        Four four = fours[at];
        UNROLL for (u32 i = 0; i < 4; i++) {
            const i32 exact = (four.at[i] >> ignored) * reciprocal;
            four.at[i] = ((exact + (1 << (STEP_RECIPROCAL_BITS - 1))) >> STEP_RECIPROCAL_BITS) * multiplier;
        }
        fours[at] = four;
    }
    return headroom + shift;
}
