// Attention for up to a page of one run's slots, on the tensor cores.
//
// A weight is rounded by a shift that depends on the sum of all weights, and each of those on the best
// score. So the usual single pass with a running maximum would give other bits. This goes over the keys
// three times instead, and works out the scores anew each time, which is quicker than storing them.
#pragma once

#include "block.cuh"
#include "layout.cuh"

// A lane has the registers for the sums of only so many dimensions of a value. Several blocks share a longer
// head: each works out all the scores, and mixes its own *slice* of the values.
constexpr u32 MOST_MIXED = 128;
constexpr u32 LONG_HEAD_SLICE = 64;

// Brings sheets into shared memory ahead of their use: all the keys twice, then keys and values by turns.
template <u32 SIZE> struct SheetStream {
    static constexpr u32 BYTES = 2 * PAGE * SIZE;
    static constexpr u32 STAGES = SIZE > MOST_MIXED ? 2 : 4;

    const Cache& cache;
    Slot slot;
    u32 key_sheet;
    u32 first_page;
    u32 pages;
    Barrier* full;
    u32 used = 0;

    METHOD void fetch(u32 index) const {
        if (threadIdx.x >= 32 || index >= 4 * pages) return;
        const bool is_last_pass = index >= 2 * pages;
        const u32 page = is_last_pass ? index / 2 - pages : index < pages ? index : index - pages;
        const u8* sheet = cache.sheet(slot, first_page + page, key_sheet + (is_last_pass ? index % 2 * cache.kv_heads : 0));
        copy_async(shared_memory() + index % STAGES * BYTES, sheet, BYTES, &full[index % STAGES]);
    }

    METHOD const u8* next() const {
        barrier_wait(&full[used % STAGES], used / STAGES % 2);
        return shared_memory() + used % STAGES * BYTES;
    }

    METHOD void release() {
        __syncthreads();
        fetch(used++ + STAGES);
    }
};

// A lane's share of 64 rows of 16-bit numbers, as `mma` takes them 32 columns at a time.
template <u32 COLUMNS> struct Fragments {
    u32 high[COLUMNS / 32][4];
    u32 low[COLUMNS / 32][4];

    METHOD void set(u32 row, u32 column, Planes planes) {
        high[column / 32][column / 16 % 2 * 2 + row] = planes.high;
        low[column / 32][column / 16 % 2 * 2 + row] = planes.low;
    }

    // Multiplies by 2N rows of a sheet. The result is put in `sums`, or added to them.
    template <u32 N> METHOD void times(const u8* rows, u32 plane_bytes, u32 (&sums)[N], bool adds) {
        u32 highs[N], middles[N];
        UNROLL for (u32 step = 0; step < COLUMNS / 32; step++) {
            mma_claim(high[step]);
            mma_claim(low[step]);
        }
        if (adds) mma_claim(sums);
        mma_begin();
        UNROLL for (u32 step = 0; step < COLUMNS / 32; step++) {
            const u8* b = rows + core_offset(0, 32 * step, COLUMNS);
            mma<i8, i8>(highs, high[step], b, COLUMNS, step > 0);
            mma<u8, i8>(middles, low[step], b, COLUMNS, step > 0);
            mma<u8, u8>(sums, low[step], b + plane_bytes, COLUMNS, step > 0 || adds);
            mma<i8, u8>(middles, high[step], b + plane_bytes, COLUMNS, true);
        }
        mma_commit();
        mma_wait<0>();
        mma_claim(highs);
        mma_claim(middles);
        mma_claim(sums);
        UNROLL for (u32 i = 0; i < N; i++) sums[i] = join(highs[i], middles[i], sums[i]);
    }
};

// `blockIdx.x` is the head and the slice, and `blockIdx.y` the stretch. A lane has two of the stretch's slots,
// called its rows, and shares them with the three lanes beside it.
template <u32 SIZE> DEVICE void attend_tile(const Attention& work, const Stretch* stretches) {
    constexpr u32 KEYS = SIZE > MOST_MIXED ? 32 : 64;
    constexpr u32 MIXED = SIZE > MOST_MIXED ? LONG_HEAD_SLICE : SIZE;
    constexpr u32 DIMENSIONS = SIZE % 64 == 0 ? 64 : 32;
    constexpr u32 STAGES = SheetStream<SIZE>::STAGES;
    __shared__ Barrier full[STAGES];
    __shared__ i32 exp2[EXP2_STEPS];
    for (u32 i = threadIdx.x; i < EXP2_STEPS; i += blockDim.x) exp2[i] = work.tables->exp2[i];
    if (threadIdx.x < STAGES) barrier_init(&full[threadIdx.x], ARRIVALS_PER_COPY);
    publish_barriers();
    take_turn();

    const u32 head = blockIdx.x / (SIZE / MIXED);
    const u32 first_dimension = blockIdx.x % (SIZE / MIXED) * MIXED;
    const Stretch stretch = stretches[blockIdx.y];
    const Slot first = work.cache.slots[stretch.first_slot];
    // Pages are counted from the first that any row sees.
    const u32 first_page = work.first_seen(first.position) / PAGE;
    const u32 pages = first.position / PAGE + 1 - first_page;
    const u32 last_rows_start = work.first_seen(first.position + stretch.slots - 1);
    const u32 key_sheet = work.cache.key_sheet(work.layer, work.kv_head(head));
    SheetStream<SIZE> sheets{work.cache, first, key_sheet, first_page, pages, full};
    for (u32 index = 0; index < STAGES; index++) sheets.fetch(index);

    // Rows past the end of the stretch repeat its last.
    const auto unclamped = [](u32 row) { return threadIdx.x / 32 * 16 + threadIdx.x % 32 / 4 + 8 * row; };
    const auto place = [&](u32 row) { return min(unclamped(row), stretch.slots - 1); };
    const u32 own_column = threadIdx.x % 4 * 4;
    Fragments<SIZE> queries;
    UNROLL for (u32 row = 0; row < 2; row++) {
        UNROLL for (u32 column = 0; column < SIZE; column += 16) {
            queries.set(row, column, work.query(stretch.first_slot + place(row), head, column + own_column));
        }
    }

    // Shows `visit` each four of the lane's scores for the next page of keys, as `value` maps them. Those
    // that the row does not see, which only the first two pages and the last can have, become `hidden`.
    const auto score_page = [&](u32 page, auto value, i32 hidden, auto visit) {
        const u8* keys = sheets.next();
        UNROLL for (u32 first_key = 0; first_key < PAGE; first_key += KEYS) {
            u32 scores[KEYS / 2];
            queries.times(keys + first_key * SIZE, PAGE * SIZE, scores, false);
            if (first_key + KEYS == PAGE) sheets.release();
            const auto row_of = [](u32 i) { return i / 2 % 2; };
            UNROLL for (u32 i = 0; i < KEYS / 2; i++) scores[i] = value(row_of(i), scores[i]);
            const u32 page_start = (first_page + page) * PAGE;
            if (page + 1 == pages || page_start < last_rows_start) {
                UNROLL for (u32 i = 0; i < KEYS / 2; i++) {
                    const u32 key = page_start + first_key + i / 8 * 16 + own_column + i / 4 % 2 * 2 + i % 2;
                    // For a later key than the row's own, the distance wraps.
                    if (first.position + place(row_of(i)) - key >= work.window) scores[i] = hidden;
                }
            }
            UNROLL for (u32 i = 0; i < KEYS / 2; i += 8) {
                UNROLL for (u32 row = 0; row < 2; row++) {
                    const i32* s = (const i32*)scores + i + 2 * row;
                    visit(row, first_key + 2 * i, Four{{s[0], s[1], s[4], s[5]}});
                }
            }
        }
    };
    const auto sum_of = [](Four four) { return (u32)four.at[0] + four.at[1] + four.at[2] + four.at[3]; };

    i32 best[2] = {LEAST, LEAST};
    for (u32 page = 0; page < pages; page++) {
        score_page(page, [](u32, i32 score) { return score; }, LEAST, [&](u32 row, u32, Four four) {
            UNROLL for (u32 i = 0; i < 4; i++) best[row] = max(best[row], four.at[i]);
        });
    }
    UNROLL for (u32 row = 0; row < 2; row++) best[row] = across_lanes<4>(best[row], Max());

    const auto weight = [&](u32 row, i32 score) { return attention_weight(exp2, score, best[row], work.score_bits); };
    u64 wide_totals[2] = {};
#ifdef BLOCKS
    // The first of a row's four lanes counts its sink.
    const auto sink = [&](u32 row) { return own_column == 0 ? work.sink_weight(head, best[row]) : 0; };
    UNROLL for (u32 row = 0; row < 2; row++) {
        best[row] = work.with_sink(head, best[row]);
        wide_totals[row] = sink(row);
    }
#endif
    for (u32 page = 0; page < pages; page++) {
        score_page(page, weight, 0, [&](u32 row, u32, Four four) { wide_totals[row] += sum_of(four); });
    }
    u32 shifts[2];
    UNROLL for (u32 row = 0; row < 2; row++) shifts[row] = attention_shift(across_lanes<4>(wide_totals[row], Sum()));

#ifdef BLOCKS
    // A weight is narrowed below, where its position is known.
    const auto narrowed = weight;
#else
    const auto narrowed = [&](u32 row, i32 score) { return narrow_weight(weight(row, score), shifts[row]); };
#endif
    u32 totals[2] = {};
#ifdef BLOCKS
    UNROLL for (u32 row = 0; row < 2; row++) totals[row] = work.narrowed(sink(row), 0, shifts[row]);
#endif
    u32 sums[MIXED / DIMENSIONS][DIMENSIONS / 2] = {};
    for (u32 page = 0; page < pages; page++) {
        Fragments<PAGE> weights;
        score_page(page, narrowed, 0, [&](u32 row, u32 key, Four four) {
#ifdef BLOCKS
            const u32 position = (first_page + page) * PAGE + key + own_column;
            UNROLL for (u32 i = 0; i < 4; i++) four.at[i] = work.narrowed(four.at[i], position + i, shifts[row]);
#endif
            totals[row] += sum_of(four);
            weights.set(row, key, split(four));
        });
        const u8* values = sheets.next() + first_dimension * PAGE;
        UNROLL for (u32 part = 0; part < MIXED / DIMENSIONS; part++) {
            weights.times(values + part * DIMENSIONS * PAGE, PAGE * SIZE, sums[part], true);
        }
        sheets.release();
    }

    UNROLL for (u32 row = 0; row < 2; row++) {
        const i32 reciprocal = attention_reciprocal(across_lanes<4>(totals[row], Sum()));
        if (unclamped(row) >= stretch.slots) continue;
        i32* means = work.means + work.offset(stretch.first_slot + place(row), head) + first_dimension + threadIdx.x % 4 * 2;
        UNROLL for (u32 dimension = 0; dimension < MIXED; dimension += 8) {
            const u32* pair = &sums[dimension / DIMENSIONS][dimension % DIMENSIONS / 2 + 2 * row];
            const u32 low = attention_mean(pair[0], reciprocal);
            *(u64*)(means + dimension) = (u64)attention_mean(pair[1], reciprocal) << 32 | low;
        }
    }
}

KERNEL(128, 2) attend_tile_32(Attention work, const Stretch* stretches) { attend_tile<32>(work, stretches); }
KERNEL(128, 2) attend_tile_64(Attention work, const Stretch* stretches) { attend_tile<64>(work, stretches); }
KERNEL(128, 2) attend_tile_96(Attention work, const Stretch* stretches) { attend_tile<96>(work, stretches); }
KERNEL(128, 2) attend_tile_128(Attention work, const Stretch* stretches) { attend_tile<128>(work, stretches); }
KERNEL(128, 2) attend_tile_256(Attention work, const Stretch* stretches) { attend_tile<256>(work, stretches); }
