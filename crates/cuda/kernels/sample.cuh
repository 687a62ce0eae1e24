// `model/src/spec/sampling.rs`, with a block for each slot.
#pragma once

#include "block.cuh"
#include "fixed.cuh"

constexpr u32 CUTOFF_BITS = EXPONENT_BITS + 5;

// The host works out what needs no logits.
struct Sampler {
    // Log2(e) over the temperature, unless `is_greedy`.
    u64 rate;
    // The output token's random number.
    u64 draw;
    u32 top_p_q16;
    u32 is_greedy;
};

struct Sample {
    u64 draw, mass, squares;
    u32 token, padding;
};

// Overwrites the logits with their weights.
KERNEL(1024, 1) sample(const Sampler* samplers, i32* all_logits, u32 width, u32 vocabulary, const Tables* tables,
                       Sample* samples) {
    take_turn();
    const Sampler sampler = samplers[blockIdx.x];
    i32* logits = all_logits + (u64)blockIdx.x * width;
#define FOR_EACH_TOKEN for (u32 token = threadIdx.x; token < vocabulary; token += blockDim.x)

    i32 best = LEAST;
    FOR_EACH_TOKEN best = max(best, logits[token]);
    best = across_block(best, Max(), LEAST);
    u64 squares = 0;
    FOR_EACH_TOKEN squares += (u64)((i64)logits[token] * logits[token]);
    squares = across_block(squares, Sum());
    if (sampler.is_greedy) {
        u32 from_end = 0;
        FOR_EACH_TOKEN if (logits[token] == best) from_end = max(from_end, vocabulary - token);
        from_end = across_block(from_end, Max());
        if (threadIdx.x == 0) samples[blockIdx.x] = {sampler.draw, 0, squares, vocabulary - from_end, 0};
        return;
    }

    u32* weights = (u32*)logits;
    FOR_EACH_TOKEN {
        const u64 exponent = ((u32)best - (u32)logits[token]) * sampler.rate >> (2 * ACTIVATION_BITS - EXPONENT_BITS);
        weights[token] = exp2_minus(tables->exp2, min(exponent, (1ull << CUTOFF_BITS) - 1));
    }
    const auto kept = [&](u32 token, u32 least) { return weights[token] >= least ? weights[token] : 0; };
    const auto mass = [&](u32 least) {
        u64 sum = 0;
        FOR_EACH_TOKEN sum += kept(token, least);
        return across_block(sum, Sum());
    };
#undef FOR_EACH_TOKEN

    u32 least = 0;
    if (sampler.top_p_q16 < 1 << 16) {
        const u64 needed = mass(0) * sampler.top_p_q16 >> 16;
        u32 exponent = 0;
        for (u32 bit = 1 << (CUTOFF_BITS - 1); bit != 0; bit /= 2) {
            if (mass(exp2_minus(tables->exp2, exponent + bit - 1)) < needed) exponent += bit;
        }
        least = exp2_minus(tables->exp2, exponent);
    }
    const u64 total = mass(least), target = __umul64hi(sampler.draw, total);

    // Each thread adds up a run of tokens. The one whose run passes the target looks for the token.
    __shared__ u64 of_thread[1024], of_warp[32];
    const u32 length = (vocabulary + blockDim.x - 1) / blockDim.x;
    const u32 first = threadIdx.x * length;
    u64 own = 0;
    for (u32 token = first; token < min(first + length, vocabulary); token++) own += kept(token, least);
    of_thread[threadIdx.x] = own;
    const u64 warps_own = across_lanes<32>(own, Sum());
    if (threadIdx.x % 32 == 0) of_warp[threadIdx.x / 32] = warps_own;
    __syncthreads();
    u64 passed = 0;
    for (u32 warp = 0; warp < threadIdx.x / 32; warp++) passed += of_warp[warp];
    for (u32 thread = threadIdx.x / 32 * 32; thread < threadIdx.x; thread++) passed += of_thread[thread];
    if (passed <= target && target < passed + own) {
        u32 token = first;
        while ((passed += kept(token, least)) <= target) token++;
        samples[blockIdx.x] = {sampler.draw, total, squares, token, 0};
    }
}
