// The nodes that work on one slot's vector, with a block for each slot.
#pragma once

#include "block.cuh"
#include "layout.cuh"
#include "project.cuh"

#define FOR_EACH_FOUR(column, width) for (u32 column = 4 * threadIdx.x; column < (width); column += 4 * blockDim.x)

// The block's vector. A thread touches only the columns that `FOR_EACH_FOUR` gives it.
DEVICE Four& held(u32 column) { return ((Four*)shared_memory())[column / 4]; }

// Narrows the activations that `compute` gives into `input`. A game needs to see them, and passes `copy`.
template <class Compute> DEVICE void set_input(Input input, u32 width, i32* copy, Compute compute) {
    u32 largest = 0;
    u64 sum = 0;
    FOR_EACH_FOUR(column, width) {
        const Four four = held(column) = compute(column);
        UNROLL for (u32 i = 0; i < 4; i++) {
            const u32 magnitude = four.at[i] < 0 ? -(u32)four.at[i] : four.at[i];
            largest = max(largest, magnitude);
            sum += magnitude;
        }
    }
    largest = across_block(largest, Max());
    const u32 shift = narrowing_shift(largest, across_block(sum, Sum()));
    if (threadIdx.x == 0) input.shifts[blockIdx.x] = shift;
    FOR_EACH_FOUR(column, width) {
        Four four = held(column);
        if (copy) *(Four*)(copy + column) = four;
        UNROLL for (u32 i = 0; i < 4; i++) four.at[i] = narrow(four.at[i], shift);
        const Planes planes = split(four);
        u32* low = (u32*)input.low_bytes(blockIdx.x, column);
        low[0] = planes.low ^ 0x80808080;
        low[4] = planes.high;
    }
}

DEVICE Four saturating_add(Four a, Four b) {
    UNROLL for (u32 i = 0; i < 4; i++) a.at[i] = saturate_i32((i64)a.at[i] + b.at[i]);
    return a;
}

KERNEL(1024, 1) embed(const Slot* slots, const i8* panels, const i32* scales, u32 width, i32* residual) {
    take_turn();
    const u32 row = slots[blockIdx.x].token;
    for (u32 column = threadIdx.x; column < width; column += blockDim.x) {
        const i32 weight = panels[panel_index(width, row, column)];
        residual[(u64)blockIdx.x * width + column] = multiply(weight, scales[row], SCALE_BITS - ACTIVATION_BITS);
    }
}

// First adds `change` to the residual stream, if it has any parts.
KERNEL(1024, 2) normalise(Activations change, i32* residuals, const i32* gains, u32 width, u32 unpadded_width,
                          u32 epsilon_q32, Input input, i32* copy) {
    take_turn();
    i32* residual = residuals + (u64)blockIdx.x * width;
    const u32 shift = change.parts > 0 ? change.shift(blockIdx.x) : 0;
    u64 squares = 0;
    FOR_EACH_FOUR(column, width) {
        Four four = *(Four*)(residual + column);
        if (change.parts > 0) four = saturating_add(four, change.load(blockIdx.x, column, shift));
        held(column) = four;
        UNROLL for (u32 i = 0; i < 4; i++) squares += (i64)four.at[i] * four.at[i];
    }
    squares = across_block(squares, Sum());
    __shared__ Normaliser shared_factor;
    if (threadIdx.x == 0) shared_factor = normaliser(squares, unpadded_width, epsilon_q32);
    __syncthreads();
    const Normaliser factor = shared_factor;
    set_input(input, width, copy, [&](u32 column) {
        const Four gain = *(const Four*)(gains + column);
        Four four = *(Four*)(residual + column) = held(column);
        UNROLL for (u32 i = 0; i < 4; i++) four.at[i] = factor.apply(four.at[i], gain.at[i]);
        return four;
    });
}

KERNEL(1024, 1) activate(Activations product, const Tables* tables, Input input, i32* copy) {
    take_turn();
    const u32 hidden = product.width / 2;
    const u32 shift = product.shift(blockIdx.x);
    set_input(input, hidden, copy, [&](u32 column) {
        Four gate_and_up[2];
        product.load(blockIdx.x, column, hidden, shift, gate_and_up);
        auto& [gate, up] = gate_and_up;
        UNROLL for (u32 i = 0; i < 4; i++) gate.at[i] = swiglu(tables, gate.at[i], up.at[i]);
        return gate;
    });
}

// The end of the attention node, which needs every head's means.
KERNEL(1024, 1) narrow_means(const i32* means, u32 width, Input input, i32* copy) {
    take_turn();
    set_input(input, width, copy, [&](u32 column) { return *(const Four*)(means + (u64)blockIdx.x * width + column); });
}

// Writes out `activations`, or `adds` them to what is there. `blockIdx.y` is the slot.
KERNEL(256, 1) settle(Activations activations, i32* to, u32 adds) {
    take_turn();
    const u32 slot = blockIdx.y;
    const u32 column = 4 * thread_in_grid();
    if (column >= activations.width) return;
    Four* place = (Four*)(to + (u64)slot * activations.width + column);
    const Four four = activations.load(slot, column, activations.shift(slot));
    *place = adds ? saturating_add(*place, four) : four;
}
