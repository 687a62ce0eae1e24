// Any GPU from compute capability 8.0 on. `hopper.cuh` says what each function is for.
#pragma once

#include "any.cuh"

DEVICE void allow_next_kernel() {}
DEVICE void await_previous_kernel() {}

BARRIER_WAIT("mbarrier.test_wait")

DEVICE void publish_barriers() { __syncthreads(); }

constexpr u32 ARRIVALS_PER_COPY = 32;

DEVICE void copy_async(u8* to, const u8* from, u32 bytes, Barrier* done) {
    for (u32 at = threadIdx.x % 32 * 16; at < bytes; at += 32 * 16) {
        asm volatile("cp.async.cg.shared.global [%0], [%1], 16;" ::"r"(shared_address(to + at)), "l"(from + at)
                     : "memory");
    }
    asm volatile("cp.async.mbarrier.arrive.noinc.shared.b64 [%0];" ::"r"(shared_address(done)) : "memory");
}

DEVICE void finish_copies() { asm volatile("cp.async.wait_all;" ::: "memory"); }

DEVICE void mma_begin() {}
DEVICE void mma_commit() {}
template <u32 PENDING> DEVICE void mma_wait() { __syncwarp(); }
template <u32 N> DEVICE void mma_claim(u32 (&)[N]) {}

template <class A, class B, u32 N>
DEVICE void mma(u32 (&sums)[N], const u32 (&a)[4], const u8* b, u32 width, bool adds) {
    const u32 address = shared_address(b) + threadIdx.x % 16 * 16;
    UNROLL for (u32 i = 0; i < N; i += 4) {
        u32 low, high;
        asm volatile("ldmatrix.sync.aligned.m8n8.x2.shared.b16 {%0, %1}, [%2];"
                     : "=r"(low), "=r"(high)
                     : "r"(address + i / 4 * 8 * width)
                     : "memory");
        if (!adds) sums[i] = sums[i + 1] = sums[i + 2] = sums[i + 3] = 0;
#define MMA(types)                                                                                    \
    asm volatile("mma.sync.aligned.m16n8k32.row.col.s32." types ".s32 {%0, %1, %2, %3}, {%4, %5, %6, %7}, " \
                 "{%8, %9}, {%0, %1, %2, %3};"                                                        \
                 : "+r"(sums[i]), "+r"(sums[i + 1]), "+r"(sums[i + 2]), "+r"(sums[i + 3])             \
                 : "r"(a[0]), "r"(a[1]), "r"(a[2]), "r"(a[3]), "r"(low), "r"(high))
        if constexpr (A(-1) < 0 && B(-1) < 0) MMA("s8.s8");
        else if constexpr (A(-1) < 0) MMA("s8.u8");
        else if constexpr (B(-1) < 0) MMA("u8.s8");
        else MMA("u8.u8");
#undef MMA
    }
}

template <u32 N> DEVICE void mma_shared(u32 (&sums)[N], const u8* a, const u8* b, u32 width, bool adds) {
    const u32* rows = (const u32*)(a + threadIdx.x / 32 % 4 * 16 * width) + threadIdx.x % 32;
    const u32 fragment[4] = {rows[0], rows[2 * width], rows[32], rows[2 * width + 32]};
    mma<i8, i8>(sums, fragment, b, width, adds);
}
