// The nodes that work on one slot's vector, with a block for each slot.
#pragma once

#include "block.cuh"
#include "layout.cuh"
#include "project.cuh"

// The last parameter of whatever sets an input. It is zero unless the model has inputs of 8 bits.
#ifdef BLOCKS
#include "byte_inputs.cuh"
#define SPAN_PARAMETER , u32 span
#define SPAN_ARGUMENT , span
#else
#define SPAN_PARAMETER
#define SPAN_ARGUMENT
#endif

#define FOR_EACH_FOUR(column, width) for (u32 column = 4 * threadIdx.x; column < (width); column += 4 * blockDim.x)

// The block's vector. A thread touches only the columns that `FOR_EACH_FOUR` gives it.
DEVICE Four& held(u32 column) { return ((Four*)shared_memory())[column / 4]; }

// Narrows the activations that `compute` gives into `input`. A game needs to see them, and passes `copy`.
template <class Compute> DEVICE void set_input(Input input, u32 width, i32* copy SPAN_PARAMETER, Compute compute) {
#ifdef BLOCKS
    u64 squares = 0;
    FOR_EACH_FOUR(column, width) {
        const Four four = held(column) = compute(column);
        if (copy) *(Four*)(copy + column) = four;
        UNROLL for (u32 i = 0; i < 4; i++) squares += coarse_square(four.at[i]);
    }
    const u32 shift = span ? code_input(&held(0), width / 4, span) : length_shift(across_block(squares, Sum()));
#else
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
#endif
    if (threadIdx.x == 0) input.shifts[blockIdx.x] = shift;
    FOR_EACH_FOUR(column, width) {
        Four four = held(column);
#ifdef BLOCKS
        UNROLL for (u32 i = 0; i < 4; i++) four.at[i] = narrow(four.at[i], span ? 0 : shift);
#else
        if (copy) *(Four*)(copy + column) = four;
        UNROLL for (u32 i = 0; i < 4; i++) four.at[i] = narrow(four.at[i], shift);
#endif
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

// There may be no `gains`.
#ifdef BLOCKS
KERNEL(1024, 1) embed(const Slot* slots, const i8* panels, const i32* scales, const i32* gains, u32 width, i32* residual,
                      const i8* multipliers) {
#else
KERNEL(1024, 1) embed(const Slot* slots, const i8* panels, const i32* scales, const i32* gains, u32 width, i32* residual) {
#endif
    take_turn();
    const u32 row = slots[blockIdx.x].token;
    for (u32 column = threadIdx.x; column < width; column += blockDim.x) {
#ifdef BLOCKS
        const i32 weight = panels[panel_index(width, row, column)] * multipliers[multiplier_index(width, row, column)];
#else
        const i32 weight = panels[panel_index(width, row, column)];
#endif
        const i32 value = multiply(weight, scales[row], SCALE_BITS - ACTIVATION_BITS);
        residual[(u64)blockIdx.x * width + column] = gains ? multiply(value, gains[column], GAIN_BITS) : value;
    }
}

DEVICE u64 sum_of_squares(Four four) {
    u64 squares = 0;
    UNROLL for (u32 i = 0; i < 4; i++) squares += (i64)four.at[i] * four.at[i];
    return squares;
}

DEVICE Four normalised(Normaliser factor, Four four, const i32* gains) {
    const Four gain = *(const Four*)gains;
    UNROLL for (u32 i = 0; i < 4; i++) four.at[i] = factor.apply(four.at[i], gain.at[i]);
    return four;
}

// The normaliser of the block's vector, given each thread's share of its `squares`.
DEVICE Normaliser normaliser_of_block(u64 squares, u32 unpadded_width, u32 epsilon_q32) {
    squares = across_block(squares, Sum());
    __shared__ Normaliser shared_factor;
    if (threadIdx.x == 0) shared_factor = normaliser(squares, unpadded_width, epsilon_q32);
    __syncthreads();
    return shared_factor;
}

// First adds `change` to the residual stream, if it has any parts.
KERNEL(1024, 2) normalise(Activations change, i32* residuals, const i32* gains, u32 width, u32 unpadded_width,
                          u32 epsilon_q32, Input input, i32* copy SPAN_PARAMETER) {
    take_turn();
    i32* residual = residuals + (u64)blockIdx.x * width;
    const u32 shift = change.parts > 0 ? change.shift(blockIdx.x) : 0;
    u64 squares = 0;
    FOR_EACH_FOUR(column, width) {
        Four four = *(Four*)(residual + column);
        if (change.parts > 0) four = saturating_add(four, change.load(blockIdx.x, column, shift));
        held(column) = four;
        squares += sum_of_squares(four);
    }
    const Normaliser factor = normaliser_of_block(squares, unpadded_width, epsilon_q32);
    set_input(input, width, copy SPAN_ARGUMENT, [&](u32 column) {
        return normalised(factor, *(Four*)(residual + column) = held(column), gains + column);
    });
}

KERNEL(1024, 1) add_normalised(Activations product, i32* residuals, const i32* gains, u32 unpadded_width,
                               u32 epsilon_q32) {
    take_turn();
    const u32 shift = product.shift(blockIdx.x);
    u64 squares = 0;
    FOR_EACH_FOUR(column, product.width) squares += sum_of_squares(held(column) = product.load(blockIdx.x, column, shift));
    const Normaliser factor = normaliser_of_block(squares, unpadded_width, epsilon_q32);
    FOR_EACH_FOUR(column, product.width) {
        Four& residual = *(Four*)(residuals + (u64)blockIdx.x * product.width + column);
        residual = saturating_add(residual, normalised(factor, held(column), gains + column));
    }
}

// What `adjust_heads` does. There may be no `biases`, or no `gains`.
struct Adjustment {
    const i32* biases;
    const i32* gains;
    u32 query_heads;
    u32 kv_heads;
    u32 head_size;
    u32 unpadded_head_size;
    u32 epsilon_q32;
    u32 unused;
};

// Leaves activations in place of the first part of the sums. A warp has one head, and `blockIdx.y` is the slot.
KERNEL(256, 1) adjust_heads(Activations qkv, Adjustment work) {
    take_turn();
    const u32 slot = blockIdx.y;
    const u32 head = thread_in_grid() / 32;
    const u32 start = head * work.head_size;
    if (start >= qkv.width) return;
    Four* fours = (Four*)(qkv.sums + (u64)slot * qkv.width + start);
    u64 squares = 0;
    for (u32 i = threadIdx.x % 32; i < work.head_size / 4; i += 32) {
        Four four = qkv.load(slot, start + 4 * i, qkv.shift(slot));
        if (work.biases) four = saturating_add(four, *(const Four*)(work.biases + start + 4 * i));
        squares += sum_of_squares(fours[i] = four);
    }
    if (!work.gains || head >= work.query_heads + work.kv_heads) return;
    const Normaliser factor = normaliser(across_lanes<32>(squares, Sum()), work.unpadded_head_size, work.epsilon_q32);
    const i32* gains = work.gains + (head < work.query_heads ? 0 : work.head_size);
    for (u32 i = threadIdx.x % 32; i < work.head_size / 4; i += 32) fours[i] = normalised(factor, fours[i], gains + 4 * i);
}

#ifdef BLOCKS
// Gates and their operands are clamped if there is a `limit`.
KERNEL(1024, 1) activate(Activations product, const Tables* tables, Input input, i32* copy, u32 span, i32 limit) {
#else
KERNEL(1024, 1) activate(Activations product, const Tables* tables, Input input, i32* copy) {
#endif
    take_turn();
    const u32 hidden = product.width / 2;
    const u32 shift = product.shift(blockIdx.x);
    set_input(input, hidden, copy SPAN_ARGUMENT, [&](u32 column) {
        Four gate_and_up[2];
        product.load(blockIdx.x, column, hidden, shift, gate_and_up);
        auto& [gate, up] = gate_and_up;
#ifdef BLOCKS
        UNROLL for (u32 i = 0; i < 4 && limit; i++) {
            gate.at[i] = min(gate.at[i], limit);
            up.at[i] = max(-limit, min(up.at[i], limit)) + (1 << ACTIVATION_BITS);
        }
#endif
        UNROLL for (u32 i = 0; i < 4; i++) gate.at[i] = swiglu(tables, gate.at[i], up.at[i]);
        return gate;
    });
}

// The end of the attention node, which needs every head's means.
KERNEL(1024, 1) narrow_means(const i32* means, u32 width, Input input, i32* copy SPAN_PARAMETER) {
    take_turn();
    set_input(input, width, copy SPAN_ARGUMENT, [&](u32 column) {
        return *(const Four*)(means + (u64)blockIdx.x * width + column);
    });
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
