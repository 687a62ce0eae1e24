// A mixture of experts. Routes are sorted by expert into groups, and a projection takes each group with
// its own expert's matrix. So an expert's weights are read once for a whole group of slots.
#pragma once

#include "vectors.cuh"

constexpr u32 SHARE_BITS = 30;
constexpr u32 ROUTER_BIAS_BITS = 22;
constexpr u32 MAX_EXPERTS = 1024;

struct Route {
    u32 expert;
    i32 share;
};

// The routes of a batch: `active` for each slot in turn.
struct Routing {
    Route* routes;
    // For each route, its place among the slots of the groups.
    u32* places;
    // For each group, its matrix in the stack.
    u32* matrices;
    u32 experts;
    u32 active;

    METHOD u32 expert(u32 route) const { return min(routes[route].expert, experts - 1); }
};

DEVICE i32 sigmoid(const Tables* tables, i32 value) {
    constexpr i32 MIDDLE = SIGMOID_STEPS / 2;
    return tables->sigmoid[max(-MIDDLE, min(MIDDLE - 1, value >> (ACTIVATION_BITS - SIGMOID_BITS))) + MIDDLE];
}

// A block is one warp and has one slot. Lane number `r` keeps the route of rank `r`. Only a sigmoid router has
// `biases`, and its scores are then replaced by what it ranks by.
KERNEL(32, 1) route(Activations scores, Routing routing, const Tables* tables, const i32* biases, u32 shared) {
    take_turn();
    const u32 slot = blockIdx.x;
    const u32 routed = routing.experts - shared;
    const u32 chosen = routing.active - shared;
    FOR_EACH_FOUR(column, scores.width) {
        Four four = scores.load(slot, column, scores.shift(slot));
        UNROLL for (u32 i = 0; i < 4 && biases; i++) {
            const i32 unbiased = sigmoid(tables, four.at[i]) >> (TABLE_BITS - ROUTER_BIAS_BITS);
            four.at[i] = saturate_i32((i64)unbiased + biases[column + i]);
        }
        held(column) = four;
    }
    // A key puts experts in order: by score, and then the lower number first. No key is zero.
    u64 last = ~0ull;
    i32 best = LEAST;
    u32 expert = 0, weight = 0;
    for (u32 rank = 0; rank < chosen; rank++) {
        u64 highest = 0;
        FOR_EACH_FOUR(column, scores.width) {
            UNROLL for (u32 i = 0; i < 4; i++) {
                const u64 key = (u64)(u32)(held(column).at[i] ^ LEAST) << 32 | (MAX_EXPERTS - column - i);
                if (column + i < routed && key < last) highest = max(highest, key);
            }
        }
        last = across_lanes<32>(highest, Max());
        const i32 score = (i32)(last >> 32) ^ LEAST;
        best = max(best, score);
        if (rank == threadIdx.x) {
            expert = MAX_EXPERTS - (u32)last;
            weight = attention_weight(tables->exp2, score, best, ACTIVATION_BITS);
        }
    }
    if (biases && threadIdx.x < chosen) {
        const Four four = scores.load(slot, expert / 4 * 4, scores.shift(slot));
        UNROLL for (u32 i = 0; i < 4; i++) weight = i == expert % 4 ? sigmoid(tables, four.at[i]) : weight;
    }
    const i32 share = ((u64)weight << SHARE_BITS) / across_lanes<32>((u64)weight, Sum());
    const Route own = threadIdx.x < chosen ? Route{expert, share} : Route{routed + threadIdx.x - chosen, 1 << SHARE_BITS};
    if (threadIdx.x < routing.active) routing.routes[slot * routing.active + threadIdx.x] = own;
}

// One block gives each of `routes` a place. Their order within an expert's groups is left to chance, and
// changes no sum. Expert 0 has matrix number `first_matrix`.
KERNEL(1024, 1) sort_routes(Routing routing, u32 routes, u32 group_size, u32 groups, u32 first_matrix) {
    __shared__ u32 counts[MAX_EXPERTS], starts[MAX_EXPERTS];
    take_turn();
    for (u32 expert = threadIdx.x; expert < routing.experts; expert += blockDim.x) counts[expert] = 0;
    for (u32 group = threadIdx.x; group < groups; group += blockDim.x) routing.matrices[group] = NO_MATRIX;
    __syncthreads();
    for (u32 i = threadIdx.x; i < routes; i += blockDim.x) routing.places[i] = atomicAdd(&counts[routing.expert(i)], 1u);
    __syncthreads();
    for (u32 expert = threadIdx.x; expert < routing.experts; expert += blockDim.x) {
        counts[expert] = (counts[expert] + group_size - 1) / group_size;
    }
    __syncthreads();
    for (u32 expert = threadIdx.x; expert < routing.experts; expert += blockDim.x) {
        u32 start = 0;
        for (u32 earlier = 0; earlier < expert; earlier++) start += counts[earlier];
        for (u32 group = 0; group < counts[expert]; group++) routing.matrices[start + group] = first_matrix + expert;
        starts[expert] = start * group_size;
    }
    __syncthreads();
    for (u32 i = threadIdx.x; i < routes; i += blockDim.x) routing.places[i] += starts[routing.expert(i)];
}

// Copies the input of route `blockIdx.x` to its place, 16 bytes of each plane at a time.
KERNEL(256, 1) gather_inputs(Routing routing, Input from, Input to, u32 columns, u32 stride) {
    take_turn();
    const u32 first = blockIdx.x % routing.active * stride;
    for (u32 column = 16 * threadIdx.x; column < columns; column += 16 * blockDim.x) {
        const Four* planes = (const Four*)from.low_bytes(blockIdx.x / routing.active, first + column);
        Four* copy = (Four*)to.low_bytes(routing.places[blockIdx.x], column);
        copy[0] = planes[0];
        copy[1] = planes[1];
    }
}

// Scales the sums of route `blockIdx.x`, and writes them among its slot's `results`, which are `width` apart.
// `sums.scales` and any biases are those of expert 0.
KERNEL(256, 1) scatter_results(Routing routing, Activations sums, i32* results, u32 width) {
    take_turn();
    const u32 slot = blockIdx.x / routing.active;
    sums.scales += routing.expert(blockIdx.x) * sums.width;
    if (sums.biases) sums.biases += routing.expert(blockIdx.x) * sums.width;
    i32* own = results + (u64)slot * width + blockIdx.x % routing.active * sums.width;
    FOR_EACH_FOUR(row, sums.width) *(Four*)(own + row) = sums.load(routing.places[blockIdx.x], row, sums.shift(slot));
}

KERNEL(1024, 1) mix_experts(Routing routing, const i32* results, u32 width, i32* residuals) {
    take_turn();
    FOR_EACH_FOUR(column, width) {
        Four* residual = (Four*)(residuals + (u64)blockIdx.x * width + column);
        Four sum = *residual;
        for (u32 i = blockIdx.x * routing.active; i < (blockIdx.x + 1) * routing.active; i++) {
            Four four = *(const Four*)(results + (u64)i * width + column);
            UNROLL for (u32 j = 0; j < 4; j++) four.at[j] = multiply(four.at[j], routing.routes[i].share, SHARE_BITS);
            sum = saturating_add(sum, four);
        }
        *residual = sum;
    }
}
