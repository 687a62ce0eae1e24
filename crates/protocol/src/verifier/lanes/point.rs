//! Eight points of the curve, one in each lane. The formulas are those of RFC 8032, sections 5.1.3 and 5.1.4,
//! which hold for every point.

use std::arch::x86_64::*;

use super::LANES;
use super::field::{Loose, Mask, Tight};

const ZERO: [i64; 5] = [0; 5];
const ONE: [i64; 5] = [1, 0, 0, 0, 0];
/// The curve's constant, `-121665 / 121666`.
const D: [i64; 5] =
    [929955233495203, 466365720129213, 1662059464998953, 2033849074728123, 1442794654840575];
const ROOT_OF_MINUS_ONE: [i64; 5] =
    [1718705420411056, 234908883556509, 2233514472574048, 2117202627021982, 765476049583133];

/// `(e / g, h / f)`. Its extended coordinates are products of those four, and a doubling needs only three.
#[derive(Clone, Copy)]
pub struct Points {
    e: Tight,
    f: Tight,
    g: Tight,
    h: Tight,
}

/// Points in the form in which they are added to others.
#[derive(Clone, Copy)]
pub struct Addend {
    y_minus_x: Tight,
    y_plus_x: Tight,
    twice_z: Tight,
    twice_d_t: Tight,
}

/// Zero to eight times some points.
pub struct Multiples([Addend; 9]);

impl Points {
    #[target_feature(enable = "avx512ifma")]
    fn affine(x: Tight, y: Tight) -> Self {
        Self { e: x, f: Tight::splat(ONE), g: Tight::splat(ONE), h: y }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn identity() -> Self {
        Self::affine(Tight::splat(ZERO), Tight::splat(ONE))
    }

    /// The points with these encodings, and the lanes that have one. The other lanes hold nonsense.
    /// As in ZIP 215, `y` need not be reduced.
    #[target_feature(enable = "avx512ifma")]
    pub fn decompress(encodings: &[[u8; 32]; LANES]) -> (Self, Mask) {
        let one = Tight::splat(ONE).loose();
        let y = Tight::from_bytes(encodings);
        let u = y.squared().minus(one).carried();
        let v = y.squared().carried().times(&Tight::splat(D)).plus(one).carried();
        // A root of `u / v` or of its negative, if there is one.
        let x = u.times(&v).carried().root_power().times(&u).carried();
        let found = x.squared().carried().times(&v);
        let is_right = found.minus(u.loose()).is_zero();
        let is_negated = found.plus(u.loose()).is_zero();
        let x = x.or_in(is_negated, &x.times(&Tight::splat(ROOT_OF_MINUS_ONE)).carried());
        let odd = encodings.iter().rfold(0, |lanes, bytes| lanes << 1 | bytes[31] >> 7);
        let minus_x = Tight::splat(ZERO).loose().minus(x.loose()).carried();
        (Self::affine(x.or_in(odd ^ x.loose().is_odd(), &minus_x), y), is_right | is_negated)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn x(&self) -> Loose {
        self.e.times(&self.f)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn y(&self) -> Loose {
        self.g.times(&self.h)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn z(&self) -> Loose {
        self.f.times(&self.g)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn t(&self) -> Loose {
        self.e.times(&self.h)
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn double(&mut self) {
        let (x, y) = (self.x(), self.y());
        let z_squared = self.z().carried().squared();
        let (a, b) = (x.carried().squared(), y.carried().squared());
        self.e = a.plus(b).minus(x.plus(y).carried().squared()).carried();
        self.f = a.minus(b).plus(z_squared).plus(z_squared).carried();
        self.g = a.minus(b).carried();
        self.h = a.plus(b).carried();
    }

    /// Adds `other`, but subtracts it in the lanes that are `negated`.
    #[target_feature(enable = "avx512ifma")]
    pub fn add(&mut self, other: &Addend, negated: Mask) {
        let (x, y) = (self.x(), self.y());
        let a = y.minus(x).carried().times(&other.y_minus_x.or_in(negated, &other.y_plus_x));
        let b = y.plus(x).carried().times(&other.y_plus_x.or_in(negated, &other.y_minus_x));
        let c = self.t().carried().times(&other.twice_d_t);
        let d = self.z().carried().times(&other.twice_z);
        let (f, g) = (d.minus(c).carried(), d.plus(c).carried());
        self.e = b.minus(a).carried();
        self.f = f.or_in(negated, &g);
        self.g = g.or_in(negated, &f);
        self.h = b.plus(a).carried();
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn addend(&self) -> Addend {
        let (x, y, z) = (self.x(), self.y(), self.z());
        let d_t = self.t().carried().times(&Tight::splat(D));
        Addend {
            y_minus_x: y.minus(x).carried(),
            y_plus_x: y.plus(x).carried(),
            twice_z: z.plus(z).carried(),
            twice_d_t: d_t.plus(d_t).carried(),
        }
    }

    /// The lanes in which eight times the point is the identity. Only the points of order one and two have `x = 0`.
    #[target_feature(enable = "avx512ifma")]
    pub fn has_small_order(mut self) -> Mask {
        self.double();
        self.double();
        self.x().is_zero()
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn multiples(mut self) -> Multiples {
        let once = self.addend();
        let mut multiples = [once; 9];
        multiples[0] = Self::identity().addend();
        for multiple in &mut multiples[2..] {
            self.add(&once, 0);
            *multiple = self.addend();
        }
        Multiples(multiples)
    }

    /// Adds each lane's point of `multiples` so many times, from -8 to 8.
    #[target_feature(enable = "avx512ifma")]
    pub fn add_multiple(&mut self, Multiples(multiples): &Multiples, times: [i8; LANES]) {
        let times = _mm512_cvtepi8_epi64(_mm_cvtsi64_si128(bytemuck::cast(times)));
        let mut chosen = multiples[0];
        for (size, multiple) in (1..).zip(&multiples[1..]) {
            let lanes = _mm512_cmpeq_epi64_mask(_mm512_abs_epi64(times), _mm512_set1_epi64(size));
            chosen = Addend {
                y_minus_x: chosen.y_minus_x.or_in(lanes, &multiple.y_minus_x),
                y_plus_x: chosen.y_plus_x.or_in(lanes, &multiple.y_plus_x),
                twice_z: chosen.twice_z.or_in(lanes, &multiple.twice_z),
                twice_d_t: chosen.twice_d_t.or_in(lanes, &multiple.twice_d_t),
            };
        }
        self.add(&chosen, _mm512_cmplt_epi64_mask(times, _mm512_setzero_si512()));
    }
}
