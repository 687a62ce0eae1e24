// Every kernel. `../compile` turns this file into PTX, and the emulator includes it as C++.
//
// Only `hardware/` differs between Hopper, older GPUs and the emulator.
//
// There are two modules. The one with BLOCKS defined is for every precision but `+rows`.

using u8 = unsigned char;
using i8 = signed char;
using u16 = unsigned short;
using i16 = short;
using u32 = unsigned int;
using i32 = int;
using u64 = unsigned long long;
using i64 = long long;

#if !defined(__CUDA_ARCH__)
#include "../emulator/hardware.h"
#elif defined(__CUDA_ARCH_FEAT_SM90_ALL)
#include "hardware/hopper.cuh"
#else
#include "hardware/ampere.cuh"
#endif

#include "attend_lone.cuh"
#include "attend_tile.cuh"
#include "project.cuh"
#include "rotate.cuh"
#include "rows.cuh"
#include "sample.cuh"
#include "vectors.cuh"

#ifdef BLOCKS
#include "experts.cuh"
#endif
