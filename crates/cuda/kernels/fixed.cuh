// The formulas of `model/src/spec/fixed.rs`, under the same names. Sums that wrap are unsigned here.
#pragma once

constexpr u32 ACTIVATION_BITS = 14;
constexpr u32 SCALE_BITS = 30;
constexpr u32 GAIN_BITS = 20;
constexpr u32 QUERY_BITS = 10;
constexpr u32 KEY_BITS = 8;
constexpr u32 VALUE_BITS = 9;
constexpr u32 TABLE_BITS = 30;
constexpr u32 EXPONENT_BITS = 10;
constexpr u32 SIGMOID_BITS = 7;
constexpr u32 NARROW_BITS = 15;
constexpr u32 NARROW_SUM_BITS = 23;
constexpr u32 ATTENTION_SUM_BITS = 16;
constexpr u32 RECIPROCAL_BITS = 44;

constexpr u32 EXP2_STEPS = 1 << EXPONENT_BITS;
constexpr u32 SIGMOID_STEPS = 4096;
constexpr u32 SINE_BITS = 12;
constexpr u32 SINE_STEPS = 1 << SINE_BITS;

constexpr i32 MOST = 0x7fffffff;
constexpr i32 LEAST = -MOST - 1;

struct Tables {
    i32 exp2[EXP2_STEPS];
    i32 sigmoid[SIGMOID_STEPS];
    i32 sine[SINE_STEPS];
};

DEVICE i64 round_shift(i64 value, u32 shift) { return (value + (i64)(1ull << shift >> 1)) >> shift; }

DEVICE i32 saturate_i32(i64 value) { return (i32)value == value ? (i32)value : (i32)(value >> 63) ^ MOST; }

DEVICE i32 saturate_i16(i32 value) { return max(-32768, min(32767, value)); }

DEVICE i32 multiply(i32 a, i32 b, u32 shift) { return saturate_i32(round_shift((i64)a * b, shift)); }

DEVICE i32 narrow(i32 value, u32 shift) {
    return saturate_i16((value >> shift) + ((i32)((u32)value << 1) >> shift & 1));
}

DEVICE u32 bit_length(u64 value) { return 64 - __clzll(value); }

DEVICE u32 saturating_sub(u32 a, u32 b) { return max(a, b) - b; }

DEVICE u32 narrowing_shift(u32 largest, u64 sum) {
    return max(saturating_sub(bit_length(largest), NARROW_BITS), saturating_sub(bit_length(sum), NARROW_SUM_BITS));
}

#ifdef BLOCKS
constexpr u32 COARSE_BITS = 8;
constexpr i64 TAU_Q28 = 0x6487ed51;

DEVICE u64 coarse_square(i32 value) {
    const u64 coarse = ((value < 0 ? -(u32)value : value) >> COARSE_BITS) + 1;
    return coarse * coarse;
}

DEVICE u32 length_shift(u64 squares) { return saturating_sub((bit_length(squares) + 1) / 2, NARROW_BITS - COARSE_BITS); }
#endif

DEVICE u32 product_shift(u32 input_shift) { return saturating_sub(SCALE_BITS, input_shift); }

DEVICE u32 square_root(u64 value) {
    u32 root = 0;
    for (u32 bit = 1u << 31; bit != 0; bit /= 2) {
        if ((u64)(root | bit) * (root | bit) <= value) root |= bit;
    }
    return root;
}

struct Normaliser {
    i32 inverse;
    u32 shift;

    METHOD i32 apply(i32 value, i32 gain) const { return multiply(multiply(value, inverse, shift), gain, GAIN_BITS); }
};

DEVICE Normaliser normaliser(u64 squares, u32 width, u32 epsilon_q32) {
    const u64 mean = max(squares / width + (epsilon_q32 >> (32 - 2 * ACTIVATION_BITS)), 1ull);
    const u32 doublings = __clzll(mean) / 2;
    return {(i32)((1ull << 61) / square_root(mean << 2 * doublings)), 61 - ACTIVATION_BITS - doublings};
}

// Rotates `x` and `y` by `position` times `frequency`, and narrows them to `bits` fractional bits.
DEVICE void rotate_pair(const Tables* tables, u32 position, u32 frequency, u32 bits, i32& x, i32& y) {
    const u32 step = round_shift(frequency * position, 32 - SINE_BITS);
#ifdef BLOCKS
    const i32 left_over = (i32)(frequency * position << SINE_BITS) >> SINE_BITS;
    const i32 radians = round_shift(left_over * TAU_Q28, TABLE_BITS);
    const i32 coarse_cosine = tables->sine[(step + SINE_STEPS / 4) % SINE_STEPS];
    const i32 coarse_sine = tables->sine[step % SINE_STEPS];
    const i64 cosine = coarse_cosine - (i32)round_shift((i64)radians * coarse_sine, TABLE_BITS);
    const i64 sine = coarse_sine + (i32)round_shift((i64)radians * coarse_cosine, TABLE_BITS);
#else
    const i64 cosine = tables->sine[(step + SINE_STEPS / 4) % SINE_STEPS];
    const i64 sine = tables->sine[step % SINE_STEPS];
#endif
    // The shift is over 32, so what is left fits an `i32`.
    const u32 shift = TABLE_BITS + ACTIVATION_BITS - bits;
    const i32 rotated_x = round_shift(x * cosine - y * sine, shift);
    y = saturate_i16(round_shift(x * sine + y * cosine, shift));
    x = saturate_i16(rotated_x);
}

DEVICE u32 exp2_minus(const i32* exp2, u32 exponent) {
    // This shift stops at 32 by itself.
    return __funnelshift_rc(exp2[exponent % EXP2_STEPS], 0, exponent >> EXPONENT_BITS);
}

DEVICE u32 attention_weight(const i32* exp2, i32 score, i32 best, u32 bits) {
    return exp2_minus(exp2, ((u32)best - (u32)score) >> (bits - EXPONENT_BITS));
}

DEVICE u32 attention_shift(u64 sum) {
    return max(saturating_sub(bit_length(sum), ATTENTION_SUM_BITS), TABLE_BITS - NARROW_BITS);
}

// `narrow` for an attention weight. The table's first entry is far enough under 1 that none saturates.
DEVICE u32 narrow_weight(u32 weight, u32 shift) { return (weight + (1u << shift >> 1)) >> shift; }

#ifdef BLOCKS
DEVICE i32 attention_reciprocal(u32 sum) { return (1ull << RECIPROCAL_BITS) / max(sum, 1u << 14); }
#else
DEVICE i32 attention_reciprocal(u32 sum) { return (1ull << RECIPROCAL_BITS) / sum; }
#endif

// The shift is over 32, so nothing saturates.
DEVICE i32 attention_mean(i32 sum, i32 reciprocal) {
    return round_shift((i64)sum * reciprocal, RECIPROCAL_BITS + VALUE_BITS - ACTIVATION_BITS);
}

DEVICE i32 swiglu(const Tables* tables, i32 gate, i32 up) {
    constexpr i32 MIDDLE = SIGMOID_STEPS / 2;
    const i32 step = max(-MIDDLE, min(MIDDLE - 1, gate >> (ACTIVATION_BITS - SIGMOID_BITS))) + MIDDLE;
    // A sigmoid is under 1, so nothing saturates.
    const i32 silu = round_shift((i64)gate * tables->sigmoid[step], TABLE_BITS);
    return multiply(silu, up, ACTIVATION_BITS);
}
