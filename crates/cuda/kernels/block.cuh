// What the threads of a block do together.
#pragma once

// The opening of a kernel that has nothing to do until the one before it has ended.
DEVICE void take_turn() {
    allow_next_kernel();
    await_previous_kernel();
}

DEVICE u32 thread_in_grid() { return blockIdx.x * blockDim.x + threadIdx.x; }

struct Sum {
    template <class T> METHOD T operator()(T a, T b) const { return a + b; }
};

struct Max {
    template <class T> METHOD T operator()(T a, T b) const { return a > b ? a : b; }
};

// Combines the values of each LANES neighbouring lanes, and gives the result to all of them.
template <u32 LANES, class T, class Combine> DEVICE T across_lanes(T value, Combine combine) {
    UNROLL for (u32 mask = 1; mask < LANES; mask *= 2) value = combine(value, swap_lanes(value, mask));
    return value;
}

// The same for the whole block. Combining with `neutral` changes nothing.
template <class T, class Combine> DEVICE T across_block(T value, Combine combine, T neutral = 0) {
    __shared__ T of_warp[32];
    const u32 lane = threadIdx.x % 32;
    value = across_lanes<32>(value, combine);
    if (lane == 0) of_warp[threadIdx.x / 32] = value;
    __syncthreads();
    value = lane < blockDim.x / 32 ? of_warp[lane] : neutral;
    __syncthreads();
    return across_lanes<32>(value, combine);
}

// A place in a ring of buffers, and the parity of the laps that led to it.
struct Cursor {
    u32 stage = 0;
    u32 lap = 0;

    METHOD void advance(u32 stages) {
        if (++stage == stages) {
            stage = 0;
            lap ^= 1;
        }
    }
};
