// What the driver knows of a module of kernels.
#pragma once

#include <cstdio>
#include <cstdlib>
#include <functional>
#include <map>
#include <string>

struct Dim3 {
    unsigned x, y, z;
};

[[noreturn]] static void fault(const char* what) {
    fprintf(stderr, "emulated GPU: %s\n", what);
    abort();
}

enum Flaw {
    NONE,
    // It has 2 MiB of memory.
    SMALL,
    // Its compute capability is 7.5.
    OLD,
    // One bit of one weight flips.
    WRONG,
    // It fails as soon as the file exists that EMULATED_GPU_FAILS_AT names.
    MORTAL,
    // It has 40 multiprocessors and little shared memory, so work is shared out otherwise.
    WIDE,
    // Only its largest size of projection is wrong.
    WRONG_WHEN_BUSY,
    DEVICES
};

// What memory holds until it is written.
constexpr unsigned char RUBBISH = 0xa5;

struct Launch {
    Dim3 grid, block;
    unsigned char* shared_memory;
    void** arguments;
    Flaw flaw;
};

using Kernel = std::function<void(const Launch&)>;
using Module = std::map<std::string, Kernel>;

extern Module rows_module, blocks_module;
