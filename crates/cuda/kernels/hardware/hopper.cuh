// The H100 and H200: kernels that overlap, bulk copies, and products that a group of four warps shares.
#pragma once

#include "any.cuh"

// Lets the next kernel start on whatever this one leaves idle.
DEVICE void allow_next_kernel() { asm volatile("griddepcontrol.launch_dependents;"); }

// Every kernel calls this before it touches anything but weights.
DEVICE void await_previous_kernel() { asm volatile("griddepcontrol.wait;" ::: "memory"); }

BARRIER_WAIT("mbarrier.try_wait")

// The whole block calls this between making its barriers and using them.
DEVICE void publish_barriers() {
    asm volatile("fence.proxy.async.shared::cta;" ::: "memory");
    __syncthreads();
}

constexpr u32 ARRIVALS_PER_COPY = 1;

// A whole warp calls this to start a copy into shared memory, whose end arrives at `done`.
DEVICE void copy_async(u8* to, const u8* from, u32 bytes, Barrier* done) {
    if (threadIdx.x % 32 == 0) {
        asm volatile("mbarrier.arrive.expect_tx.shared.b64 _, [%3], %2;\n"
                     "cp.async.bulk.shared::cluster.global.mbarrier::complete_tx::bytes [%0], [%1], %2, [%3];"
                     :
                     : "r"(shared_address(to)), "l"(from), "r"(bytes), "r"(shared_address(done))
                     : "memory");
    }
    __syncwarp();
}

// A warp calls this if it may end before its copies do.
DEVICE void finish_copies() {}

// Products run in the background. Those between `mma_begin` and `mma_commit` are one group.
DEVICE void mma_begin() { asm volatile("wgmma.fence.sync.aligned;" ::: "memory"); }
DEVICE void mma_commit() { asm volatile("wgmma.commit_group.sync.aligned;" ::: "memory"); }

// Waits until at most PENDING groups are unfinished.
template <u32 PENDING> DEVICE void mma_wait() {
    asm volatile("wgmma.wait_group.sync.aligned %0;" ::"n"(PENDING) : "memory");
}

// Keeps the compiler from moving a use of `registers` across the start or the end of a product.
template <u32 N> DEVICE void mma_claim(u32 (&registers)[N]) {
    UNROLL for (u32 i = 0; i < N; i++) asm volatile("" : "+r"(registers[i])::"memory");
}

// Describes rows of `width` bytes that lie as `core_offset` has them.
DEVICE u64 descriptor(const u8* rows, u32 width) {
    return (u64)(8 * width / 16) << 32 | 128 / 16 << 16 | shared_address(rows) % (1 << 18) / 16;
}

// The instruction names each register of the sums.
#define SUMS_8(i) "+r"(sums[i]), "+r"(sums[i + 1]), "+r"(sums[i + 2]), "+r"(sums[i + 3]), \
                  "+r"(sums[i + 4]), "+r"(sums[i + 5]), "+r"(sums[i + 6]), "+r"(sums[i + 7])
#define SUMS_16(i) SUMS_8(i), SUMS_8(i + 8)
#define SUMS_32(i) SUMS_16(i), SUMS_16(i + 16)
#define SUMS_64(i) SUMS_32(i), SUMS_32(i + 32)
#define SUMS_96(i) SUMS_64(i), SUMS_32(i + 64)
#define SUMS_128(i) SUMS_64(i), SUMS_64(i + 64)
#define TEN(n) ",%" #n "0,%" #n "1,%" #n "2,%" #n "3,%" #n "4,%" #n "5,%" #n "6,%" #n "7,%" #n "8,%" #n "9"
#define NAMES_8 "%0,%1,%2,%3,%4,%5,%6,%7"
#define NAMES_16 NAMES_8 ",%8,%9,%10,%11,%12,%13,%14,%15"
#define NAMES_32 NAMES_16 ",%16,%17,%18,%19" TEN(2) ",%30,%31"
#define NAMES_64 NAMES_32 ",%32,%33,%34,%35,%36,%37,%38,%39" TEN(4) TEN(5) ",%60,%61,%62,%63"
#define NAMES_96 NAMES_64 ",%64,%65,%66,%67,%68,%69" TEN(7) TEN(8) ",%90,%91,%92,%93,%94,%95"
#define NAMES_128 NAMES_96 ",%96,%97,%98,%99" TEN(10) TEN(11) ",%120,%121,%122,%123,%124,%125,%126,%127"
#define WGMMA(count, shape, types, operands, flag, ...)                                                    \
    asm volatile("{ .reg .pred adds; setp.ne.b32 adds, " flag ", 0; wgmma.mma_async.sync.aligned." shape     \
                 ".s32." types " {" NAMES_##count "}, " operands ", adds; }"                                \
                 : SUMS_##count(0)                                                                         \
                 : __VA_ARGS__, "r"((u32)adds))

// Four warps multiply 64 rows of `a` by 2N rows of `b`, over 32 columns. The sums wrap, and start from
// zero unless `adds`. Each warp has 16 rows of `a`, and lane 4g + t has rows g and g + 8 of those:
//
// - `a[i]` is four bytes of row g + 8 (i % 2), from column 4t + 16 (i / 2);
// - `sums[i]` is for row g + 8 (i / 2 % 2) of `a`, and row 8 (i / 4) + 2t + i % 2 of `b`.
template <class A, class B, u32 N>
DEVICE void mma(u32 (&sums)[N], const u32 (&a)[4], const u8* b, u32 width, bool adds) {
    static_assert(N == 16 || N == 32);
#define OPERANDS "r"(a[0]), "r"(a[1]), "r"(a[2]), "r"(a[3]), "l"(descriptor(b, width))
#define EITHER_SIZE(types)                                                                               \
    if constexpr (N == 16) WGMMA(16, "m64n32k32", types, "{%16,%17,%18,%19}, %20", "%21", OPERANDS);     \
    else WGMMA(32, "m64n64k32", types, "{%32,%33,%34,%35}, %36", "%37", OPERANDS);
    if constexpr (A(-1) < 0 && B(-1) < 0) { EITHER_SIZE("s8.s8") }
    else if constexpr (A(-1) < 0) { EITHER_SIZE("s8.u8") }
    else if constexpr (B(-1) < 0) { EITHER_SIZE("u8.s8") }
    else { EITHER_SIZE("u8.u8") }
#undef EITHER_SIZE
#undef OPERANDS
}

// The same for signed bytes, with `a` in shared memory too.
template <u32 N> DEVICE void mma_shared(u32 (&sums)[N], const u8* a, const u8* b, u32 width, bool adds) {
#define OPERANDS "l"(descriptor(a, width)), "l"(descriptor(b, width))
    if constexpr (N == 8) WGMMA(8, "m64n16k32", "s8.s8", "%8, %9", "%10", OPERANDS);
    else if constexpr (N == 16) WGMMA(16, "m64n32k32", "s8.s8", "%16, %17", "%18", OPERANDS);
    else if constexpr (N == 32) WGMMA(32, "m64n64k32", "s8.s8", "%32, %33", "%34", OPERANDS);
    else if constexpr (N == 64) WGMMA(64, "m64n128k32", "s8.s8", "%64, %65", "%66", OPERANDS);
    else if constexpr (N == 96) WGMMA(96, "m64n192k32", "s8.s8", "%96, %97", "%98", OPERANDS);
    else WGMMA(128, "m64n256k32", "s8.s8", "%128, %129", "%130", OPERANDS);
#undef OPERANDS
}
