//! Eight points of Ed25519, with the formulas of RFC 8032, 5.1.2 to 5.1.4. They hold for all points of the curve.

use std::arch::x86_64::__mmask8;
use std::array::from_fn;
use std::sync::OnceLock;

use crate::WIDTH;
use crate::equation::Equation;
use crate::field::Numbers;

/// In extended coordinates.
#[derive(Clone, Copy)]
struct Points {
    x: Numbers,
    y: Numbers,
    z: Numbers,
    t: Numbers,
}

/// What an addition needs of its second points.
#[derive(Clone, Copy)]
struct Addends {
    y_plus_x: Numbers,
    y_minus_x: Numbers,
    twice_z: Numbers,
    twice_d_t: Numbers,
}

/// Some points, times 0 to 8.
struct Multiples([Addends; 9]);

struct Constants {
    d: Numbers,
    root_of_minus_one: Numbers,
}

/// For each equation: whether its key is a point A, and R is the encoding of sB − kA.
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn hold(equations: &[Equation; WIDTH]) -> [bool; WIDTH] {
    static KNOWN: OnceLock<(Constants, Multiples)> = OnceLock::new();
    let (constants, base) = KNOWN.get_or_init(|| {
        let constants = Constants::new();
        let y = Numbers::small(4).times(Numbers::small(5).inverted());
        let base = Multiples::of(Points::decode(&y.to_bytes(), &constants).0, &constants);
        (constants, base)
    });
    let (keys, are_points) = Points::decode(&equations.map(|it| it.key), constants);
    let keys =
        Multiples::of(Points { x: keys.x.negated(), t: keys.t.negated(), ..keys }, constants);
    let terms =
        [(base, equations.map(|it| digits(&it.s))), (&keys, equations.map(|it| digits(&it.k)))];
    let mut sums = Points::neutral();
    for place in (0..64).rev() {
        sums = sums.times_16();
        for (multiples, digits) in &terms {
            sums = sums.plus(multiples.pick(from_fn(|element| digits[element][place])));
        }
    }
    let encoded = sums.encode();
    from_fn(|element| are_points >> element & 1 == 1 && encoded[element] == equations[element].r)
}

impl Constants {
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn new() -> Self {
        let two = Numbers::small(2);
        Self {
            d: Numbers::small(121_665).negated().times(Numbers::small(121_666).inverted()),
            root_of_minus_one: two.root_power().squared().times(two),
        }
    }
}

impl Points {
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn neutral() -> Self {
        let (zero, one) = (Numbers::small(0), Numbers::small(1));
        Self { x: zero, y: one, z: one, t: zero }
    }

    /// Also says which elements are points. The others hold nonsense, which reaches no other element.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn decode(bytes: &[[u8; 32]; WIDTH], constants: &Constants) -> (Self, __mmask8) {
        let (y, one) = (Numbers::from_bytes(bytes), Numbers::small(1));
        let (u, v) = (y.squared().minus(one), y.squared().times(constants.d).plus(one));
        let are_roots = |x: Numbers| {
            let error = x.squared().times(v).minus(u).to_bytes();
            mask(|element| error[element] == [0; 32])
        };
        let x = u.times(u.times(v).root_power());
        let x = x.times(constants.root_of_minus_one).or_in(are_roots(x), x);
        let residues = x.to_bytes();
        let x = x.or_in(
            mask(|element| residues[element][0] & 1 != bytes[element][31] >> 7),
            x.negated(),
        );
        (Self { x, y, z: one, t: x.times(y) }, are_roots(x))
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn encode(self) -> [[u8; 32]; WIDTH] {
        let inverse = self.z.inverted();
        let (x, mut y) = (self.x.times(inverse).to_bytes(), self.y.times(inverse).to_bytes());
        y.iter_mut().zip(x).for_each(|(y, x)| y[31] |= x[0] << 7);
        y
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn plus(self, others: Addends) -> Self {
        let a = self.y.minus(self.x).times(others.y_minus_x);
        let b = self.y.plus(self.x).times(others.y_plus_x);
        let (c, d) = (self.t.times(others.twice_d_t), self.z.times(others.twice_z));
        let (e, f, g, h) = (b.minus(a), d.minus(c), d.plus(c), b.plus(a));
        Self { x: e.times(f), y: g.times(h), z: f.times(g), t: e.times(h) }
    }

    /// A doubling does not read T, so only the last of the four works it out.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn times_16(self) -> Self {
        let Self { mut x, mut y, mut z, mut t } = self;
        for left in (0..4).rev() {
            let (a, b, c) = (x.squared(), y.squared(), z.squared());
            let (g, h) = (a.minus(b), a.plus(b));
            let (e, f) = (h.minus(x.plus(y).squared()), c.plus(c).plus(g));
            (x, y, z) = (e.times(f), g.times(h), f.times(g));
            if left == 0 {
                t = e.times(h);
            }
        }
        Self { x, y, z, t }
    }
}

impl Multiples {
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn of(points: Points, Constants { d, .. }: &Constants) -> Self {
        let addends = |Points { x, y, z, t }| Addends {
            y_plus_x: y.plus(x),
            y_minus_x: y.minus(x),
            twice_z: z.plus(z),
            twice_d_t: t.plus(t).times(*d),
        };
        let (mut multiples, mut last) = ([addends(Points::neutral()); 9], points);
        multiples[1] = addends(points);
        for factor in 2..multiples.len() {
            last = last.plus(multiples[1]);
            multiples[factor] = addends(last);
        }
        Self(multiples)
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn pick(&self, factors: [i8; WIDTH]) -> Addends {
        let mut masks = [0; 9];
        for (element, factor) in factors.into_iter().enumerate() {
            masks[usize::from(factor.unsigned_abs())] |= 1 << element;
        }
        let mut picked = self.0[0];
        for (multiple, mask) in self.0[1..].iter().zip(&masks[1..]) {
            picked = picked.or_in(*mask, multiple);
        }
        let Addends { y_plus_x: y_minus_x, y_minus_x: y_plus_x, twice_z, twice_d_t } = picked;
        let negated = Addends { y_plus_x, y_minus_x, twice_z, twice_d_t: twice_d_t.negated() };
        picked.or_in(mask(|element| factors[element] < 0), &negated)
    }
}

impl Addends {
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn or_in(self, mask: __mmask8, others: &Self) -> Self {
        Self {
            y_plus_x: self.y_plus_x.or_in(mask, others.y_plus_x),
            y_minus_x: self.y_minus_x.or_in(mask, others.y_minus_x),
            twice_z: self.twice_z.or_in(mask, others.twice_z),
            twice_d_t: self.twice_d_t.or_in(mask, others.twice_d_t),
        }
    }
}

/// A scalar below 2²⁵³ in base 16, with digits from −8 to 7.
fn digits(scalar: &[u8; 32]) -> [i8; 64] {
    let mut carry = 0;
    from_fn(|place| {
        let digit = (scalar[place / 2] >> (place % 2 * 4) & 15) as i8 + carry;
        carry = i8::from(digit >= 8);
        digit - 16 * carry
    })
}

fn mask(has: impl Fn(usize) -> bool) -> __mmask8 {
    (0..WIDTH).fold(0, |mask, element| mask | u8::from(has(element)) << element)
}
