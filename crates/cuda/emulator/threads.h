// Runs a block's threads as fibres, one block at a time. A fibre runs until it has to wait for another.
#pragma once

#include <setjmp.h>
#include <ucontext.h>

#include <cstdio>
#include <cstdlib>
#include <functional>

#include "module.h"

static Dim3 threadIdx, blockIdx, blockDim, gridDim;

namespace fibres {

constexpr unsigned MOST = 1024;
constexpr unsigned STACK_BYTES = 64 << 10;

// `swapcontext` makes a system call, so it only starts a fibre. Switches use `_longjmp`.
static jmp_buf scheduler, paused[MOST];
static bool is_running[MOST];
static unsigned started;
static std::function<void()> kernel;
// Counts whatever may let a fibre that waits go on.
static unsigned progress;

static void yield() {
    if (!_setjmp(paused[threadIdx.x])) _longjmp(scheduler, 1);
}

static void serve() {
    for (;;) {
        yield();
        kernel();
        is_running[threadIdx.x] = false;
    }
}

[[gnu::noinline]] static void start(unsigned thread) {
    ucontext_t context;
    getcontext(&context);
    context.uc_stack = {malloc(STACK_BYTES), 0, STACK_BYTES};
    makecontext(&context, serve, 0);
    threadIdx.x = thread;
    if (!_setjmp(scheduler)) setcontext(&context);
}

[[gnu::noinline]] static void resume(unsigned thread) {
    threadIdx.x = thread;
    if (!_setjmp(scheduler)) _longjmp(paused[thread], 1);
}

// Runs one warp for as long as it gets anywhere. Returns whether it has yet to end.
static bool run_warp(unsigned warp, bool is_backward) {
    bool is_left;
    unsigned before;
    do {
        before = progress;
        is_left = false;
        for (unsigned lane = 0; lane < 32; lane++) {
            const unsigned thread = 32 * warp + (is_backward ? 31 - lane : lane);
            if (is_running[thread]) resume(thread);
            is_left |= is_running[thread];
        }
    } while (is_left && progress != before);
    return is_left;
}

// Each warp gets as far ahead of the rest as it can, and blocks take them in opposite orders by turns.
// So a missing barrier shows, whichever way it leans.
static void run_block() {
    static bool is_backward;
    is_backward = !is_backward;
    while (started < blockDim.x) start(started++);
    for (unsigned thread = 0; thread < blockDim.x; thread++) is_running[thread] = true;
    const unsigned warps = blockDim.x / 32;
    for (bool is_left = true; is_left;) {
        const unsigned before = progress;
        is_left = false;
        for (unsigned i = 0; i < warps; i++) is_left |= run_warp(is_backward ? warps - 1 - i : i, is_backward);
        if (is_left && progress == before) fault("a block waits for ever");
    }
}

// A place where so many fibres wait for each other.
struct Meeting {
    unsigned present, held;

    void attend(unsigned expected) {
        const unsigned before = held;
        progress++;
        if (++present == expected) {
            present = 0;
            held++;
        }
        while (held == before) yield();
    }
};

}  // namespace fibres
