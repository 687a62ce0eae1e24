// What is the same on every GPU.
#pragma once

#define DEVICE static __device__ __forceinline__
#define METHOD __device__ __forceinline__
#define KERNEL(threads, blocks) extern "C" __global__ __launch_bounds__(threads, blocks) void
#define UNROLL _Pragma("unroll")
#define NO_UNROLL _Pragma("unroll 1")
#define UNROLL_TWICE _Pragma("unroll 2")

// As many bytes as the launch asked for.
DEVICE u8* shared_memory() {
    extern __shared__ __align__(128) u8 bytes[];
    return bytes;
}

DEVICE u32 shared_address(const void* pointer) { return __cvta_generic_to_shared(pointer); }

// The `value` of the lane whose number differs from this one's by the bits of `mask`.
template <class T> DEVICE T swap_lanes(T value, u32 mask) { return __shfl_xor_sync(~0u, value, mask); }

// `sum` plus the four products of the bytes of `a`, which are of type A, and those of `b`.
template <class A, class B> DEVICE u32 dot4(u32 a, u32 b, u32 sum) {
#define DOT4(types) asm("dp4a." types " %0, %1, %2, %0;" : "+r"(sum) : "r"(a), "r"(b))
    if constexpr (A(-1) < 0 && B(-1) < 0) DOT4("s32.s32");
    else if constexpr (A(-1) < 0) DOT4("s32.u32");
    else if constexpr (B(-1) < 0) DOT4("u32.s32");
    else DOT4("u32.u32");
#undef DOT4
    return sum;
}

// Counts arrivals, and begins a new phase each time that enough have come.
using Barrier = u64;

DEVICE void barrier_init(Barrier* barrier, u32 arrivals) {
    asm volatile("mbarrier.init.shared.b64 [%0], %1;" ::"r"(shared_address(barrier)), "r"(arrivals) : "memory");
}

DEVICE void barrier_arrive(Barrier* barrier) {
    asm volatile("{ .reg .b64 state; mbarrier.arrive.shared.b64 state, [%0]; }" ::"r"(shared_address(barrier))
                 : "memory");
}

// Waits for the end of the latest phase that has this `parity`.
#define BARRIER_WAIT(instruction)                                                                           \
    DEVICE void barrier_wait(Barrier* barrier, u32 parity) {                                                \
        u32 done;                                                                                           \
        do {                                                                                                \
            asm volatile("{ .reg .pred p; " instruction ".parity.shared.b64 p, [%1], %2; selp.b32 %0, 1, 0, p; }" \
                         : "=r"(done)                                                                       \
                         : "r"(shared_address(barrier)), "r"(parity)                                        \
                         : "memory");                                                                       \
        } while (!done);                                                                                    \
    }
