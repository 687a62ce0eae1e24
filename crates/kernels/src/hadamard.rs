//! The Hadamard transform. Its first stages pair the lanes of one register, which compilers vectorise badly.

use super::Isa;

/// The numbers that the widest register holds.
pub(crate) const LANES: usize = 16;

impl Isa {
    /// Fills `results` with the transform of each `span` of `values`, after a `shift` to the right. Sums wrap.
    /// The span is a power of two from 16 up, and divides the length.
    pub fn hadamard(self, values: &[i32], shift: u32, span: usize, results: &mut [i32]) {
        assert!(span.is_power_of_two() && span >= LANES && values.len().is_multiple_of(span));
        assert!(values.len() == results.len() && shift < i32::BITS);
        let (values, results) = (values.as_chunks().0, results.as_chunks_mut().0);
        #[cfg(target_arch = "x86_64")]
        if let Some(isa) = self.avx512() {
            let within = |lanes: &_| isa.hadamard_of_register(lanes, shift);
            return crate::vectorised!(self, transform(values, span, results, within));
        }
        let within = |lanes: &[i32; LANES]| {
            let shifted = lanes.map(|lane| lane.wrapping_shr(shift));
            butterflies::<8>(butterflies::<4>(butterflies::<2>(butterflies::<1>(shifted))))
        };
        crate::vectorised!(self, transform(values, span, results, within));
    }
}

/// `within` does the stages whose pairs lie in one register.
#[inline(always)]
fn transform(
    values: &[[i32; LANES]],
    span: usize,
    results: &mut [[i32; LANES]],
    within: impl Fn(&[i32; LANES]) -> [i32; LANES],
) {
    let registers = span / LANES;
    for (values, results) in values.chunks_exact(registers).zip(results.chunks_exact_mut(registers))
    {
        for (result, value) in results.iter_mut().zip(values) {
            *result = within(value);
        }
        for stage in 0..registers.ilog2() {
            for pair in 0..registers / 2 {
                let low = pair.wrapping_add(pair >> stage << stage);
                let high = low | 1 << stage;
                let (lows, highs) = (results[low], results[high]);
                let (mut sums, mut differences) = ([0; LANES], [0; LANES]);
                for lane in 0..LANES {
                    sums[lane] = lows[lane].wrapping_add(highs[lane]);
                    differences[lane] = lows[lane].wrapping_sub(highs[lane]);
                }
                (results[low], results[high]) = (sums, differences);
            }
        }
    }
}

/// One stage, whose pairs are `HALF` lanes apart.
#[inline(always)]
fn butterflies<const HALF: usize>(lanes: [i32; LANES]) -> [i32; LANES] {
    std::array::from_fn(|lane| match lane & HALF {
        0 => lanes[lane].wrapping_add(lanes[lane ^ HALF]),
        _ => lanes[lane ^ HALF].wrapping_sub(lanes[lane]),
    })
}
