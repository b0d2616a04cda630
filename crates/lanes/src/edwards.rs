//! Points of the Edwards curve, in the extended coordinates of Hisil, Wong, Carter and Dawson (2008).
//!
//! The formulas are complete: they hold for any two points of the curve, equal ones and the identity included.

use super::field::{Element, Loose, sum};
use super::vector::{LANES, Mask};
use crate::{Point, Row};

const TWO: Element = Element::constant([2, 0, 0, 0, 0]);
const TWO_D: Element =
    Element::constant([0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff]);

/// In each lane, a point `(x / z, y / z)`, with `t = xy / z`.
#[derive(Clone, Copy)]
pub struct Extended {
    pub x: Loose,
    pub y: Loose,
    pub z: Loose,
    pub t: Loose,
}

/// Points that are ready to be added: `y - x`, `y + x`, `2z` and `2dt`.
#[derive(Clone, Copy)]
pub struct Addend(pub [Element; 4]);

impl Extended {
    pub const IDENTITY: Self = Self { x: Loose::ZERO, y: Loose::ONE, z: Loose::ONE, t: Loose::ZERO };

    #[inline(always)]
    pub fn gather(points: [&Point; LANES]) -> Self {
        let [x, y, z, t] = Loose::gather(points);
        Self { x, y, z, t }
    }

    #[inline(always)]
    pub fn scatter(&self) -> [Point; LANES] {
        let mut points = [Point(Row::default()); LANES];
        self.scatter_into(points.each_mut());
        points
    }

    #[inline(always)]
    pub fn scatter_into(&self, points: [&mut Point; LANES]) {
        Loose::scatter_into([&self.x, &self.y, &self.z, &self.t], points);
    }

    pub fn addend(&self) -> Addend {
        vectorized!({
            let Self { x, y, z, t } = self;
            Addend([sum([y], [x]), sum([y, x], []), sum([z, z], []), t.carried().times(&TWO_D)])
        })
    }

    pub fn add(&mut self, Addend([y_minus_x, y_plus_x, two_z, two_dt]): &Addend) {
        vectorized!({
            let Self { x, y, z, t } = self;
            let (a, b) = (sum([y], [x]).mul(y_minus_x), sum([y, x], []).mul(y_plus_x));
            let (e, h) = (sum([&b], [&a]), sum([&b, &a], []));
            let (c, d) = (t.carried().mul(two_dt), z.carried().mul(two_z));
            let (f, g) = (sum([&d], [&c]), sum([&d, &c], []));
            *t = e.mul(&h);
            *x = e.mul(&f);
            *y = g.mul(&h);
            *z = f.mul(&g);
        })
    }

    /// Doubles `count` times. Only the last needs to work out `t`.
    pub fn double(&mut self, count: usize) {
        vectorized!({
            let Self { x, y, z, t } = self;
            for left in (0..count).rev() {
                let (xx, yy) = (x.carried().square(), y.carried().square());
                let (g, h) = (sum([&xx], [&yy]), sum([&xx, &yy], []));
                let (both, zz) = (sum([x, y], []).square(), z.carried().square());
                let (e, f) = (sum([&xx, &yy], [&both]), sum([&zz, &zz, &xx], [&yy]));
                *y = g.mul(&h);
                *x = e.mul(&f);
                *z = f.mul(&g);
                if left == 0 {
                    *t = e.mul(&h);
                }
            }
        })
    }

    /// 1 to 8 times the point.
    pub fn multiples(&self) -> [Addend; 8] {
        vectorized!({
            let (mut multiples, mut multiple) = ([self.addend(); 8], *self);
            for i in 1..8 {
                multiple.add(&multiples[0]);
                multiples[i] = multiple.addend();
            }
            multiples
        })
    }
}

impl Addend {
    pub const IDENTITY: Self = Self([Element::ONE, Element::ONE, TWO, Element::ZERO]);

    #[inline(always)]
    pub fn negated_where(&self, mask: Mask) -> Self {
        vectorized!({
            let Self([y_minus_x, y_plus_x, two_z, two_dt]) = self;
            Self([
                y_minus_x.or_where(mask, y_plus_x),
                y_plus_x.or_where(mask, y_minus_x),
                *two_z,
                two_dt.negated_where(mask),
            ])
        })
    }
}
