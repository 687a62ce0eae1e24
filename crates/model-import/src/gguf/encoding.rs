//! The tensor encodings of GGML and of safetensors, decoded to Q32.
//!
//! A quantised weight is a half-precision scale times a small integer, plus perhaps another such
//! product, so integers hold it exactly. In floats the result would depend on whether a compiler
//! fused the multiplication and the addition, and so would the model's root.

use super::float::{FRACTION_BITS, from_f16, from_f32};

/// No trained weight comes near 2^15, and the bound lets the model sum rows without overflow.
const LIMIT: u64 = 1 << (15 + FRACTION_BITS);

/// How a tensor's values are packed into blocks.
pub(crate) struct Encoding {
    type_id: u32,
    block_values: u32,
    block_bytes: u32,
    decode_block: DecodeBlock,
}

type DecodeBlock = fn(&[u8], &mut [i64]) -> Option<()>;

static ENCODINGS: [Encoding; 15] = [
    Encoding::F32,
    Encoding::F16,
    Encoding::BF16,
    Encoding::new(2, 32, 18, q4_0),
    Encoding::new(3, 32, 20, q4_1),
    Encoding::new(6, 32, 22, q5_0),
    Encoding::new(7, 32, 24, q5_1),
    Encoding::new(8, 32, 34, q8_0),
    Encoding::new(20, 32, 18, iq4_nl),
    Encoding::new(10, 256, 84, q2_k),
    Encoding::new(11, 256, 110, q3_k),
    Encoding::new(12, 256, 144, q4_k),
    Encoding::new(13, 256, 176, q5_k),
    Encoding::new(14, 256, 210, q6_k),
    Encoding::new(39, 32, 17, mxfp4),
];

impl Encoding {
    pub const F32: Self = Self::new(0, 1, 4, single);
    pub const F16: Self = Self::new(1, 1, 2, half);
    pub const BF16: Self = Self::new(30, 1, 2, brain);
    /// FP8, with four bits of exponent. Like the next two, it has no number in GGML.
    pub const E4M3: Self = Self::new(u32::MAX, 1, 1, e4m3);
    /// FP4, two to a byte, from its low half.
    pub const E2M1: Self = Self::new(u32::MAX, 2, 1, e2m1);
    /// A power of two.
    pub const E8M0: Self = Self::new(u32::MAX, 1, 1, e8m0);

    const fn new(type_id: u32, block_values: u32, block_bytes: u32, decode: DecodeBlock) -> Self {
        Self { type_id, block_values, block_bytes, decode_block: decode }
    }

    pub fn of(type_id: u32) -> Option<&'static Self> {
        ENCODINGS.iter().find(|encoding| encoding.type_id == type_id)
    }

    /// The size of so many values, if they make whole blocks.
    pub fn bytes_for(&self, values: u32) -> Option<u64> {
        let blocks = u64::from(values / self.block_values);
        values.is_multiple_of(self.block_values).then_some(blocks * u64::from(self.block_bytes))
    }

    /// Fails on a value that is infinite, not a number, or too large to be a weight.
    pub fn decode(&self, bytes: &[u8], values: &mut [i64]) -> Option<()> {
        let blocks = bytes.chunks_exact(self.block_bytes as usize);
        for (block, values) in blocks.zip(values.chunks_exact_mut(self.block_values as usize)) {
            (self.decode_block)(block, values)?;
        }
        are_weights(values).then_some(())
    }
}

/// Whether no value is too large to be a weight.
pub(super) fn are_weights(values: &[i64]) -> bool {
    values.iter().fold(0, |bits, value| bits | value.unsigned_abs()) < LIMIT
}

fn single(block: &[u8], values: &mut [i64]) -> Option<()> {
    let value = from_f32(u32::from_le_bytes(*block.first_chunk()?))?;
    fill(values, |_| value)
}

fn half(block: &[u8], values: &mut [i64]) -> Option<()> {
    let value = half_at(block, 0)?;
    fill(values, |_| value)
}

fn brain(block: &[u8], values: &mut [i64]) -> Option<()> {
    single(&[0, 0, block[0], block[1]], values)
}

fn e4m3(block: &[u8], values: &mut [i64]) -> Option<()> {
    let magnitude = match (block[0] >> 3 & 15, i64::from(block[0] & 7)) {
        (15, 7) => return None,
        (0, mantissa) => mantissa << (FRACTION_BITS - 9),
        (exponent, mantissa) => (8 + mantissa) << (FRACTION_BITS - 10 + u32::from(exponent)),
    };
    fill(values, |_| if block[0] < 0x80 { magnitude } else { -magnitude })
}

/// Twice the value of each code of FP4.
const E2M1_HALVES: [i64; 16] = [0, 1, 2, 3, 4, 6, 8, 12, 0, -1, -2, -3, -4, -6, -8, -12];

fn e2m1(block: &[u8], values: &mut [i64]) -> Option<()> {
    fill(values, |i| E2M1_HALVES[field::<4, 1>(block, i) as usize] << (FRACTION_BITS - 1))
}

fn e8m0(block: &[u8], values: &mut [i64]) -> Option<()> {
    let value = power_of_two(block[0])?;
    fill(values, |_| value)
}

/// Two to the power of `exponent` less 127, unless that is too large for any weight.
fn power_of_two(exponent: u8) -> Option<i64> {
    from_f32(u32::from(exponent) << 23).filter(|&power| power.unsigned_abs() <= LIMIT)
}

fn mxfp4(block: &[u8], values: &mut [i64]) -> Option<()> {
    let scale = power_of_two(block[0])?;
    fill(values, |i| scale * E2M1_HALVES[field::<4, 16>(&block[1..], i) as usize] / 2)
}

fn q4_0(block: &[u8], values: &mut [i64]) -> Option<()> {
    let scale = half_at(block, 0)?;
    fill(values, |i| scale * (field::<4, 16>(&block[2..], i) - 8))
}

fn q4_1(block: &[u8], values: &mut [i64]) -> Option<()> {
    let (scale, offset) = (half_at(block, 0)?, half_at(block, 2)?);
    fill(values, |i| scale * field::<4, 16>(&block[4..], i) + offset)
}

fn q5_0(block: &[u8], values: &mut [i64]) -> Option<()> {
    let (scale, high, low) = (half_at(block, 0)?, &block[2..], &block[6..]);
    fill(values, |i| scale * (16 * field::<1, 1>(high, i) + field::<4, 16>(low, i) - 16))
}

fn q5_1(block: &[u8], values: &mut [i64]) -> Option<()> {
    let (scale, offset) = (half_at(block, 0)?, half_at(block, 2)?);
    let (high, low) = (&block[4..], &block[8..]);
    fill(values, |i| scale * (16 * field::<1, 1>(high, i) + field::<4, 16>(low, i)) + offset)
}

fn q8_0(block: &[u8], values: &mut [i64]) -> Option<()> {
    let scale = half_at(block, 0)?;
    fill(values, |i| scale * i64::from(block[2 + i].cast_signed()))
}

/// Stands in for Q2_K and Q3_K where a row is not a whole number of their blocks.
fn iq4_nl(block: &[u8], values: &mut [i64]) -> Option<()> {
    const LEVELS: [i64; 16] =
        [-127, -104, -83, -65, -49, -35, -22, -10, 1, 13, 25, 38, 53, 69, 89, 113];
    let scale = half_at(block, 0)?;
    fill(values, |i| scale * LEVELS[field::<4, 16>(&block[2..], i) as usize])
}

fn q2_k(block: &[u8], values: &mut [i64]) -> Option<()> {
    let (scale, offset) = (half_at(block, 80)?, half_at(block, 82)?);
    fill(values, |i| {
        let group = i64::from(block[i / 16]);
        scale * (group & 15) * field::<2, 32>(&block[16..], i) - offset * (group >> 4)
    })
}

fn q3_k(block: &[u8], values: &mut [i64]) -> Option<()> {
    let (high, low, scale) = (block, &block[32..], half_at(block, 108)?);
    let groups: [i64; 16] = std::array::from_fn(|group| {
        16 * field::<2, 4>(&block[104..], group) + field::<4, 8>(&block[96..], group) - 32
    });
    fill(values, |i| {
        scale * groups[i / 16] * (4 * field::<1, 32>(high, i) + field::<2, 32>(low, i) - 4)
    })
}

fn q4_k(block: &[u8], values: &mut [i64]) -> Option<()> {
    let (groups, low) = (scales_and_offsets(block)?, &block[16..]);
    fill(values, |i| {
        let (scale, offset) = groups[i / 32];
        scale * field::<4, 32>(low, i) - offset
    })
}

fn q5_k(block: &[u8], values: &mut [i64]) -> Option<()> {
    let (groups, high, low) = (scales_and_offsets(block)?, &block[16..], &block[48..]);
    fill(values, |i| {
        let (scale, offset) = groups[i / 32];
        scale * (16 * field::<1, 32>(high, i) + field::<4, 32>(low, i)) - offset
    })
}

fn q6_k(block: &[u8], values: &mut [i64]) -> Option<()> {
    let (low, high, scale) = (block, &block[128..], half_at(block, 208)?);
    fill(values, |i| {
        let group = i64::from(block[192 + i / 16].cast_signed());
        scale * group * (16 * field::<2, 32>(high, i) + field::<4, 64>(low, i) - 32)
    })
}

/// The head of a Q4_K or Q5_K block: two halves, then a six-bit multiplier of each for eight
/// groups. The last four groups keep their top two bits in the first four's spare ones.
fn scales_and_offsets(block: &[u8]) -> Option<[(i64, i64); 8]> {
    let (scale, offset, packed) = (half_at(block, 0)?, half_at(block, 2)?, &block[4..16]);
    Some(std::array::from_fn(|group| {
        let [scales, offsets, nibbles] = [0, 4, 8].map(|at| i64::from(packed[at + group % 4]));
        let (of_scale, of_offset) = match group {
            0..4 => (scales & 63, offsets & 63),
            _ => (16 * (scales >> 6) + (nibbles & 15), 16 * (offsets >> 6) + (nibbles >> 4)),
        };
        (scale * of_scale, offset * of_offset)
    }))
}

/// Field `index` of `BITS` bits. All encodings pack alike: fields fill the lowest bits of a run of
/// `RUN` bytes, then the next bits of the same run, and move on when the run is full.
fn field<const BITS: usize, const RUN: usize>(bytes: &[u8], index: usize) -> i64 {
    let (pass, passes) = (index / RUN, 8 / BITS);
    let byte = bytes[pass / passes * RUN + index % RUN];
    i64::from(byte >> (pass % passes * BITS)) & ((1 << BITS) - 1)
}

fn half_at(block: &[u8], at: usize) -> Option<i64> {
    from_f16(u16::from_le_bytes([block[at], block[at + 1]]))
}

fn fill(values: &mut [i64], value: impl Fn(usize) -> i64) -> Option<()> {
    for (index, slot) in values.iter_mut().enumerate() {
        *slot = value(index);
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The digests are of what `gguf.quants.dequantize`, in llama.cpp's Python package, makes of
    /// the same bytes. Exponents are held near zero, where its single precision is exact.
    #[test]
    fn every_encoding_decodes_as_the_reference_implementation_does() {
        let cases: [(&str, u32, &[usize], u64); ENCODINGS.len()] = [
            ("MXFP4", 39, &[], 0x85dda52dc5000000),
            ("F32", 0, &[2], 0xff4b2bbcc3cb6c70),
            ("F16", 1, &[0], 0xb20ce544d4000000),
            ("BF16", 30, &[0], 0x36dcaa163f0c0000),
            ("Q4_0", 2, &[0], 0xea1532edfb800000),
            ("Q4_1", 3, &[0, 2], 0xf4e4eb8526400000),
            ("Q5_0", 6, &[0], 0x02f4e5b4dd400000),
            ("Q5_1", 7, &[0, 2], 0x21bfea3e3ec00000),
            ("Q8_0", 8, &[0], 0xaeefbbac7ac00000),
            ("IQ4_NL", 20, &[0], 0xe720d5b5f2c00000),
            ("Q2_K", 10, &[80, 82], 0x995f850d42000000),
            ("Q3_K", 11, &[108], 0x185b02e4c4c00000),
            ("Q4_K", 12, &[0, 2], 0x2899ca7e3dc00000),
            ("Q5_K", 13, &[0, 2], 0x4713615d3a800000),
            ("Q6_K", 14, &[208], 0x678997adb7000000),
        ];
        for (name, type_id, floats_at, expected) in cases {
            let encoding = Encoding::of(type_id).unwrap();
            let mut bytes: Vec<u8> = (0..encoding.bytes_for(1024).unwrap())
                .map(|index| ((index * index * 2_654_435_761) >> 24) as u8)
                .collect();
            for block in bytes.chunks_exact_mut(encoding.block_bytes as usize) {
                floats_at.iter().for_each(|at| block[at + 1] = block[at + 1] & 0x83 | 0x3c);
                if name == "MXFP4" {
                    block[0] = 120 + block[0] % 8;
                }
            }
            let mut values = [0; 1024];
            encoding.decode(&bytes, &mut values).unwrap();
            let mix =
                |digest: u64, value: &i64| digest.wrapping_mul(31).wrapping_add_signed(*value);
            assert_eq!(values.iter().fold(0, mix), expected, "{name}");
        }
    }

    #[test]
    fn fp8_spans_its_subnormals_to_448_and_has_two_codes_for_no_number() {
        let decode = |byte| {
            let mut value = [0];
            Encoding::E4M3.decode(&[byte], &mut value).map(|()| value[0] >> (FRACTION_BITS - 9))
        };
        let in_512ths = [0x01, 0x07, 0x08, 0x38, 0xb9, 0x7e].map(decode);
        assert_eq!(in_512ths, [1, 7, 8, 512, -576, 448 * 512].map(Some));
        assert_eq!([0x7f, 0xff].map(decode), [None; 2]);
    }

    #[test]
    fn the_largest_scales_are_refused_without_overflow() {
        for encoding in ENCODINGS.iter().filter(|encoding| encoding.block_values > 1) {
            let bytes = [0xff, 0x7b].repeat(encoding.block_bytes.div_ceil(2) as usize);
            let mut values = vec![0; encoding.block_values as usize];
            assert_eq!(encoding.decode(&bytes, &mut values), None);
        }
    }
}
