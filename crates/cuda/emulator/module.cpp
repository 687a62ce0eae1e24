// One module of kernels. It is compiled twice, with BLOCKS defined and without.
#include "module.h"

// The two modules' types have the same names, so they are kept in a namespace. These must stay outside it.
#include <algorithm>
#include <cstring>
#include <utility>
#include <vector>

#include <setjmp.h>
#include <ucontext.h>

namespace {

#include "../kernels/all.cu"

template <class... Parameters, size_t... I>
void call(void (*kernel)(Parameters...), void** arguments, std::index_sequence<I...>) {
    kernel(*(Parameters*)arguments[I]...);
}

template <class... Parameters> Kernel callable(std::string name, void (*kernel)(Parameters...)) {
    return [=](const Launch& launch) {
        gridDim = launch.grid;
        blockDim = launch.block;
        block_memory = launch.shared_memory;
        fibres::kernel = [&] { call(kernel, launch.arguments, std::index_sequence_for<Parameters...>()); };
        for (blockIdx.y = 0; blockIdx.y < gridDim.y; blockIdx.y++) {
            for (blockIdx.x = 0; blockIdx.x < gridDim.x; blockIdx.x++) fibres::run_block();
        }
        if (launch.flaw == WRONG && name == "cut_tiles") ((Matrix*)launch.arguments[0])->tiles[0] ^= 1;
        if (launch.flaw == WRONG_WHEN_BUSY && name == "project_128") ((Projection*)launch.arguments[0])->sums[0]++;
    };
}

}  // namespace

#define NAMED(kernel) {#kernel, callable(#kernel, kernel)}
#ifdef BLOCKS
Module blocks_module = {
    NAMED(gather_inputs), NAMED(mix_experts), NAMED(route), NAMED(scatter_results), NAMED(sort_routes),
#else
Module rows_module = {
#endif
    NAMED(add_normalised), NAMED(adjust_heads),    NAMED(attend_tile_256),
    NAMED(activate),       NAMED(attend_lone),     NAMED(attend_tile_32), NAMED(attend_tile_64),
    NAMED(attend_tile_96), NAMED(attend_tile_128), NAMED(cut_tiles),      NAMED(embed),
    NAMED(hash_leaves),    NAMED(hash_parents),    NAMED(narrow_means),   NAMED(normalise),
    NAMED(project_8),      NAMED(project_16),      NAMED(project_32),     NAMED(project_64),
    NAMED(project_96),     NAMED(project_128),     NAMED(read_rows),      NAMED(rotate),
    NAMED(sample),         NAMED(settle),          NAMED(write_row),
};
