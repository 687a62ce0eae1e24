//! Points of the curve, one in each lane. The formulas are those of RFC 8032, sections 5.1.3 and 5.1.4, which hold
//! for every point.

/// Defines `Points` over the calling module's numbers. It is a macro because a function's instruction set cannot
/// be a generic parameter.
macro_rules! curve {
    ($feature:literal) => {
        const ZERO: [i64; 5] = [0; 5];
        const ONE: [i64; 5] = [1, 0, 0, 0, 0];
        /// The curve's constant, `-121665 / 121666`.
        const D: [i64; 5] = [
            929955233495203,
            466365720129213,
            1662059464998953,
            2033849074728123,
            1442794654840575,
        ];
        const ROOT_OF_MINUS_ONE: [i64; 5] = [
            1718705420411056,
            234908883556509,
            2233514472574048,
            2117202627021982,
            765476049583133,
        ];

        impl Tight {
            /// `self^(2^count) * factor`.
            #[target_feature(enable = $feature)]
            fn squared_then_times(mut self, count: u32, factor: &Self) -> Self {
                for _ in 0..count {
                    self = self.squared().carried();
                }
                self.times(factor).carried()
            }

            /// `self^((p - 5) / 8)`, from which a square root follows.
            #[target_feature(enable = $feature)]
            fn root_power(&self) -> Self {
                // `ones_n` is `self` to the power of `n` binary ones.
                let ones_2 = self.squared_then_times(1, self);
                let ones_5 = ones_2.squared_then_times(2, &ones_2).squared_then_times(1, self);
                let ones_10 = ones_5.squared_then_times(5, &ones_5);
                let ones_25 =
                    ones_10.squared_then_times(10, &ones_10).squared_then_times(5, &ones_5);
                let ones_50 = ones_25.squared_then_times(25, &ones_25);
                let ones_125 =
                    ones_50.squared_then_times(50, &ones_50).squared_then_times(25, &ones_25);
                ones_125.squared_then_times(125, &ones_125).squared_then_times(2, self)
            }
        }

        /// `(e / g, h / f)`. Its extended coordinates are products of those four, and a doubling needs only three.
        #[derive(Clone, Copy)]
        struct Points {
            e: Tight,
            f: Tight,
            g: Tight,
            h: Tight,
        }

        /// Points in the form in which they are added to others.
        #[derive(Clone, Copy)]
        struct Addend {
            y_minus_x: Tight,
            y_plus_x: Tight,
            twice_z: Tight,
            twice_d_t: Tight,
        }

        /// Zero, one, two and more times some points, each as an [`Addend`].
        struct Multiples {
            entries: Vec<Quartet>,
            /// How many lanes have a point of their own. The others share the last one's.
            lanes: usize,
        }

        impl Points {
            #[target_feature(enable = $feature)]
            fn affine(x: Tight, y: Tight) -> Self {
                Self { e: x, f: Tight::splat(ONE), g: Tight::splat(ONE), h: y }
            }

            #[target_feature(enable = $feature)]
            fn identity() -> Self {
                Self::affine(Tight::splat(ZERO), Tight::splat(ONE))
            }

            /// The points with these encodings, and the lanes that have one. The other lanes hold nonsense.
            /// As in ZIP 215, `y` need not be reduced.
            #[target_feature(enable = $feature)]
            fn decompress(encodings: &[[u8; 32]; LANES]) -> (Self, Mask) {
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
                (
                    Self::affine(x.or_in(odd ^ x.loose().is_odd(), &minus_x), y),
                    is_right | is_negated,
                )
            }

            #[inline]
            #[target_feature(enable = $feature)]
            fn x(&self) -> Loose {
                self.e.times(&self.f)
            }

            #[inline]
            #[target_feature(enable = $feature)]
            fn y(&self) -> Loose {
                self.g.times(&self.h)
            }

            #[inline]
            #[target_feature(enable = $feature)]
            fn z(&self) -> Loose {
                self.f.times(&self.g)
            }

            #[inline]
            #[target_feature(enable = $feature)]
            fn t(&self) -> Loose {
                self.e.times(&self.h)
            }

            #[target_feature(enable = $feature)]
            fn double(&mut self) {
                let (x, y) = (self.x(), self.y());
                let z_squared = self.z().carried().squared();
                let (a, b) = (x.carried().squared(), y.carried().squared());
                self.e = a.plus(b).minus(x.plus(y).carried().squared()).carried();
                self.f = a.minus(b).plus(z_squared).plus(z_squared).carried();
                self.g = a.minus(b).carried();
                self.h = a.plus(b).carried();
            }

            /// Adds `other`, but subtracts it in the lanes that are `negated`.
            #[target_feature(enable = $feature)]
            fn add(&mut self, other: &Addend, negated: Mask) {
                let (x, y) = (self.x(), self.y());
                let a =
                    y.minus(x).carried().times(&other.y_minus_x.or_in(negated, &other.y_plus_x));
                let b = y.plus(x).carried().times(&other.y_plus_x.or_in(negated, &other.y_minus_x));
                let c = self.t().carried().times(&other.twice_d_t);
                let d = self.z().carried().times(&other.twice_z);
                let (f, g) = (d.minus(c).carried(), d.plus(c).carried());
                self.e = b.minus(a).carried();
                self.f = f.or_in(negated, &g);
                self.g = g.or_in(negated, &f);
                self.h = b.plus(a).carried();
            }

            #[target_feature(enable = $feature)]
            fn addend(&self) -> Addend {
                let (x, y, z) = (self.x(), self.y(), self.z());
                let d_t = self.t().carried().times(&Tight::splat(D));
                Addend {
                    y_minus_x: y.minus(x).carried(),
                    y_plus_x: y.plus(x).carried(),
                    twice_z: z.plus(z).carried(),
                    twice_d_t: d_t.plus(d_t).carried(),
                }
            }

            /// The lanes in which eight times the point is the identity. Only the points of order one and two have
            /// `x = 0`.
            #[target_feature(enable = $feature)]
            fn has_small_order(mut self) -> Mask {
                self.double();
                self.double();
                self.x().is_zero()
            }

            /// Up to `most` times the points of the first `lanes`.
            #[target_feature(enable = $feature)]
            fn multiples(mut self, most: usize, lanes: usize) -> Multiples {
                let once = self.addend();
                let mut entries = Vec::with_capacity((most + 1) * lanes);
                let mut push = |it: Addend| {
                    let numbers = [it.y_minus_x, it.y_plus_x, it.twice_z, it.twice_d_t];
                    entries.extend_from_slice(&split_lanes(numbers)[..lanes]);
                };
                push(Self::identity().addend());
                push(once);
                for _ in 1..most {
                    self.add(&once, 0);
                    push(self.addend());
                }
                Multiples { entries, lanes }
            }

            /// Adds each lane's point of `multiples` so many times.
            #[target_feature(enable = $feature)]
            fn add_multiple(
                &mut self,
                Multiples { entries, lanes }: &Multiples,
                times: [i8; LANES],
            ) {
                if times == [0; LANES] {
                    return;
                }
                let mut chosen = [&entries[0]; LANES];
                let mut negated = 0;
                for (lane, times) in times.into_iter().enumerate() {
                    chosen[lane] =
                        &entries[usize::from(times.unsigned_abs()) * lanes + lane.min(lanes - 1)];
                    negated |= Mask::from(times < 0) << lane;
                }
                let [y_minus_x, y_plus_x, twice_z, twice_d_t] = join_lanes(chosen);
                self.add(&Addend { y_minus_x, y_plus_x, twice_z, twice_d_t }, negated);
            }
        }
    };
}
