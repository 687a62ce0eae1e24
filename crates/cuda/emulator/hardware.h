// `kernels/hardware` and CUDA's built-in functions, on a processor. `hopper.cuh` says what each is for.
//
// What a GPU does in the background is done here as late as it may be, so that a missing wait shows.
#pragma once

#include <algorithm>
#include <cstring>
#include <utility>
#include <vector>

#include "threads.h"

#define DEVICE static inline
#define METHOD inline
#define KERNEL(threads, blocks) static void
#define UNROLL
#define NO_UNROLL
#define UNROLL_TWICE
#define __shared__ static

using std::max;
using std::min;

static u8* block_memory;
DEVICE u8* shared_memory() { return block_memory; }

DEVICE void __syncthreads() {
    static fibres::Meeting block;
    block.attend(blockDim.x);
}

DEVICE void sync_warp() {
    static fibres::Meeting warps[32];
    warps[threadIdx.x / 32].attend(32);
}

// Every lane's `value`. A lane can be one call ahead of the others, so calls use two boards by turns.
template <class T> DEVICE const T* of_each_lane(const T& value) {
    static T boards[32][2][32];
    static bool turns[fibres::MOST];
    T* board = boards[threadIdx.x / 32][turns[threadIdx.x] ^= 1];
    board[threadIdx.x % 32] = value;
    sync_warp();
    return board;
}

template <class T> DEVICE T swap_lanes(T value, u32 mask) { return of_each_lane(value)[threadIdx.x % 32 ^ mask]; }

DEVICE u32 atomicAdd(u32* place, u32 value) { return std::exchange(*place, *place + value); }
DEVICE u32 __clzll(u64 value) { return value ? __builtin_clzll(value) : 64; }
DEVICE u64 __umul64hi(u64 a, u64 b) { return (unsigned __int128)a * b >> 64; }
DEVICE u32 __funnelshift_rc(u32 low, u32 high, u32 shift) { return ((u64)high << 32 | low) >> min(shift, 32u); }

DEVICE u32 __byte_perm(u32 low, u32 high, u32 choices) {
    u32 word = 0;
    for (u32 i = 0; i < 4; i++) word |= (u32)(u8)(((u64)high << 32 | low) >> (choices >> 4 * i & 7) * 8) << 8 * i;
    return word;
}

template <class A, class B> DEVICE u32 dot4(u32 a, u32 b, u32 sum) {
    for (u32 i = 0; i < 4; i++) sum += (A)(a >> 8 * i) * (B)(b >> 8 * i);
    return sum;
}

DEVICE void allow_next_kernel() {}
DEVICE void await_previous_kernel() {}

using Chores = std::vector<std::function<void()>>;

struct Barrier {
    u32 arrivals, missing, phase;
    Chores copies;
};

DEVICE void barrier_init(Barrier* barrier, u32 arrivals) { *barrier = {arrivals, arrivals, 0}; }
DEVICE void publish_barriers() { __syncthreads(); }

DEVICE void barrier_arrive(Barrier* barrier) {
    fibres::progress++;
    if (--barrier->missing > 0) return;
    barrier->missing = barrier->arrivals;
    barrier->phase ^= 1;
}

DEVICE void barrier_wait(Barrier* barrier, u32 parity) {
    for (;; fibres::yield()) {
        if (barrier->phase == parity) {
            for (const auto& copy : std::exchange(barrier->copies, {})) copy();
        }
        if (barrier->phase != parity) return;
    }
}

constexpr u32 ARRIVALS_PER_COPY = 1;

// It spoils what was there at once, and brings the new bytes only when somebody waits for them.
DEVICE void copy_async(u8* to, const u8* from, u32 bytes, Barrier* done) {
    if (((u64)to | (u64)from | bytes) % 16 != 0) fault("a copy is not aligned");
    sync_warp();
    if (threadIdx.x % 32 != 0) return;
    fibres::progress++;
    memset(to, RUBBISH, bytes);
    done->copies.push_back([=] {
        memcpy(to, from, bytes);
        barrier_arrive(done);
    });
}

DEVICE void finish_copies() {}

// Each thread's unfinished groups of products, oldest first.
static std::vector<Chores> products[fibres::MOST];

DEVICE void mma_begin() { products[threadIdx.x].emplace_back(); }
DEVICE void mma_commit() {}
template <u32 N> DEVICE void mma_claim(u32 (&)[N]) {}

template <u32 PENDING> DEVICE void mma_wait() {
    auto& groups = products[threadIdx.x];
    for (; groups.size() > PENDING; groups.erase(groups.begin())) {
        for (const auto& product : groups.front()) product();
    }
    sync_warp();
}

// The lane's two rows of `a`, times its rows of `b`.
template <class A, class B, u32 N>
DEVICE void multiply_rows(u32 (&sums)[N], const A (&a)[2][32], const u8* b, u32 width, bool adds) {
    for (u32 i = 0; i < N; i++) {
        const B* row = (const B*)b + i / 4 * 8 * width + (threadIdx.x % 4 * 2 + i % 2) * 16;
        i32 sum = 0;
        for (u32 column = 0; column < 16; column++) {
            sum += a[i / 2 % 2][column] * row[column] + a[i / 2 % 2][16 + column] * row[128 + column];
        }
        sums[i] = (adds ? sums[i] : 0) + sum;
    }
}

struct Fragment {
    u32 words[4];
};

template <class A, class B, u32 N>
DEVICE void mma(u32 (&sums)[N], const u32 (&a)[4], const u8* b, u32 width, bool adds) {
    const Fragment* beside = of_each_lane(Fragment{{a[0], a[1], a[2], a[3]}}) + threadIdx.x % 32 / 4 * 4;
    A rows[2][32];
    for (u32 i = 0; i < 4; i++) {
        for (u32 lane = 0; lane < 4; lane++) memcpy(&rows[i % 2][i / 2 * 16 + 4 * lane], &beside[lane].words[i], 4);
    }
    products[threadIdx.x].back().push_back([=, &sums] { multiply_rows<A, B>(sums, rows, b, width, adds); });
}

template <u32 N> DEVICE void mma_shared(u32 (&sums)[N], const u8* a, const u8* b, u32 width, bool adds) {
    const u8* own = a + threadIdx.x / 32 % 4 * 16 * width + threadIdx.x % 32 / 4 * 16;
    products[threadIdx.x].back().push_back([=, &sums] {
        i8 rows[2][32];
        for (u32 i = 0; i < 4; i++) memcpy(&rows[i % 2][i / 2 * 16], own + i % 2 * 8 * width + i / 2 * 128, 16);
        multiply_rows<i8, i8>(sums, rows, b, width, adds);
    });
}
