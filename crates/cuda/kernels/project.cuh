// A matrix times each slot's input.
#pragma once

#include "block.cuh"
#include "layout.cuh"

constexpr u32 TILE_BYTES = TILE * TILE;
constexpr u32 MAX_STAGES = 12;

// The place of one weight in the model's own panels.
DEVICE u64 panel_index(u32 columns, u32 row, u32 column) {
    return (u64)(row / 32) * 32 * columns + column / 2 * 64 + row % 32 * 2 + column % 2;
}

struct Matrix {
    // Row by row of tiles, padded with zeros.
    u8* tiles;
    // For each row, what storing the input's low bytes less 128 takes from its sum.
    u32* corrections;
    u32 rows;
    u32 columns;

    METHOD u32 strips() const { return (columns + TILE - 1) / TILE; }
    METHOD u8* tile(u32 band, u32 strip) const { return tiles + ((u64)band * strips() + strip) * TILE_BYTES; }
};

// Cuts `panels` into the tiles of `matrix`, with a thread for each row. Rows are shuffled within each 16,
// so that the two sums that a lane gets for a slot are neighbours.
KERNEL(TILE, 1) cut_tiles(Matrix matrix, const i8* panels) {
    take_turn();
    const u32 row = thread_in_grid();
    const u32 row_in_tile = row % TILE / 16 * 16 + row % 2 * 8 + row % 16 / 2;
    u32 sum = 0;
    for (u32 column = 0; column < matrix.strips() * TILE; column += 16) {
        Four bytes = {};
        if (row < matrix.rows && column < matrix.columns) {
            const u16* pairs = (const u16*)(panels + panel_index(matrix.columns, row, column));
            UNROLL for (u32 i = 0; i < 4; i++) {
                bytes.at[i] = pack_pair(pairs[64 * i], pairs[64 * i + 32]);
                sum = dot4<i8, u8>(bytes.at[i], 0x80808080, sum);
            }
        }
        *(Four*)(matrix.tile(row / TILE, column / TILE) + core_offset(row_in_tile, column % TILE, TILE)) = bytes;
    }
    matrix.corrections[row] = sum;
}

// How a projection is shared out. A *job* is one band of TILE rows, one group of slots, and one of `parts`
// shares of the columns. Each block takes every `gridDim.x`th job.
struct Projection {
    Matrix matrix;
    Input input;
    i32* sums;
    u32 slots;
    u32 groups;
    u32 parts;
    // The buffers in shared memory, each for a tile of weights and a group's strip of input.
    u32 stages;
};

struct Job {
    u32 band, group, part, first_strip, end_strip;
};

// Groups change fastest, so that blocks that run together read the same weights.
template <class Visit> DEVICE void for_each_job(const Projection& work, Visit visit) {
    const u32 strips = work.matrix.strips();
    const u32 jobs = (work.matrix.rows + TILE - 1) / TILE * work.parts * work.groups;
    for (u32 job = blockIdx.x; job < jobs; job += gridDim.x) {
        const u32 part = job / work.groups % work.parts;
        const u32 band = job / work.groups / work.parts;
        visit(Job{band, job % work.groups, part, strips * part / work.parts, strips * (part + 1) / work.parts});
    }
}

template <u32 SLOTS> DEVICE void store_sums(const Projection& work, Job job, const u32 (&sums)[SLOTS]) {
    const u32 row = job.band * TILE + threadIdx.x / 4 * 2;
    if (row >= work.matrix.rows) return;
    const u32 first = job.part == 0 ? work.matrix.corrections[row] : 0;
    const u32 second = job.part == 0 ? work.matrix.corrections[row + 1] : 0;
    const u32 slot = job.group * SLOTS + threadIdx.x % 4;
    i32* to = work.sums + ((u64)job.part * work.slots + slot) * work.matrix.rows + row;
    UNROLL for (u32 i = 0; i < SLOTS; i += 4) {
        const u64 pair = (u64)(sums[i + 3] * 256 + sums[i + 2] + second) << 32 | (sums[i + 1] * 256 + sums[i] + first);
        if (slot + i < work.slots) *(u64*)(to + i * work.matrix.rows) = pair;
    }
}

// Eight warps multiply, one fetches weights and one fetches input. Weights never change, so their
// fetching starts while the kernel before this one still runs.
template <u32 SLOTS> DEVICE void project(const Projection& work) {
    constexpr u32 MULTIPLYING_WARPS = 8;
    constexpr u32 GROUP_BYTES = 2 * SLOTS * TILE;
    __shared__ Barrier full[MAX_STAGES], empty[MAX_STAGES];
    if (threadIdx.x < work.stages) {
        barrier_init(&full[threadIdx.x], 2 * ARRIVALS_PER_COPY);
        barrier_init(&empty[threadIdx.x], MULTIPLYING_WARPS);
    }
    publish_barriers();
    allow_next_kernel();

    const u32 warp = threadIdx.x / 32;
    if (warp != MULTIPLYING_WARPS) await_previous_kernel();
    Cursor at;
    const auto buffer = [&] { return shared_memory() + at.stage * (TILE_BYTES + GROUP_BYTES); };

    if (warp >= MULTIPLYING_WARPS) {
        for_each_job(work, [&](Job job) {
            for (u32 strip = job.first_strip; strip < job.end_strip; strip++, at.advance(work.stages)) {
                barrier_wait(&empty[at.stage], at.lap ^ 1);
                if (warp == MULTIPLYING_WARPS) {
                    copy_async(buffer(), work.matrix.tile(job.band, strip), TILE_BYTES, &full[at.stage]);
                } else {
                    const u8* group = work.input.low_bytes(job.group * SLOTS, strip * TILE);
                    copy_async(buffer() + TILE_BYTES, group, GROUP_BYTES, &full[at.stage]);
                }
            }
        });
        finish_copies();
        return;
    }

    u32 sums[SLOTS] = {};
    for_each_job(work, [&](Job job) {
        u32 previous = 0;
        const auto release_previous = [&] {
            if (threadIdx.x % 32 == 0) barrier_arrive(&empty[previous]);
        };
        for (u32 strip = job.first_strip; strip < job.end_strip; strip++, at.advance(work.stages)) {
            barrier_wait(&full[at.stage], at.lap);
            mma_begin();
            UNROLL for (u32 column = 0; column < TILE; column += 32) {
                const u8* weights = buffer() + core_offset(warp / 4 * 64, column, TILE);
                const u8* input = buffer() + TILE_BYTES + core_offset(0, column, TILE);
                mma_shared(sums, weights, input, TILE, column > 0 || strip > job.first_strip);
            }
            mma_commit();
            mma_wait<1>();
            if (strip > job.first_strip) release_previous();
            previous = at.stage;
        }
        mma_wait<0>();
        mma_claim(sums);
        release_previous();
        store_sums(work, job, sums);
    });
}

KERNEL(320, 1) project_8(Projection work) { project<8>(work); }
KERNEL(320, 1) project_16(Projection work) { project<16>(work); }
KERNEL(320, 1) project_32(Projection work) { project<32>(work); }
KERNEL(320, 1) project_64(Projection work) { project<64>(work); }
KERNEL(320, 1) project_96(Projection work) { project<96>(work); }
KERNEL(320, 1) project_128(Projection work) { project<128>(work); }
