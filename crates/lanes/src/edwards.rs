//! Points of the Edwards curve, in the extended coordinates of Hisil, Wong, Carter and Dawson (2008).
//!
//! The formulas are complete: they hold for any two points of the curve, equal ones and the identity included.

use crate::LANES;
use crate::field::{Element, Loose, Row, sum};
use crate::vector::Mask;

const TWO: Element = Element::constant([2, 0, 0, 0, 0]);
const TWO_D: Element =
    Element::constant([0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff]);

/// A point of ristretto255, as any of the four points of the curve that stand for it.
#[derive(Clone, Copy)]
pub struct Point(Row<true>);

/// Eight points `(x / z, y / z)`, with `t = xy / z`.
#[derive(Clone, Copy)]
pub struct Extended {
    pub x: Loose,
    pub y: Loose,
    pub z: Loose,
    pub t: Loose,
}

/// Eight points that are ready to be added: `y - x`, `y + x`, `2z` and `2dt`.
#[derive(Clone, Copy)]
pub struct Addend(pub [Element; 4]);

impl Extended {
    pub const IDENTITY: Self = Self {
        x: Element::ZERO.loose(),
        y: Element::ONE.loose(),
        z: Element::ONE.loose(),
        t: Element::ZERO.loose(),
    };

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn gather(points: [&Point; LANES]) -> Self {
        let [x, y, z, t] = Row::<true>::gather(points.map(|point| &point.0));
        Self { x, y, z, t }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn scatter(&self) -> [Point; LANES] {
        let mut points = [Point(Row::ZERO); LANES];
        self.scatter_into(points.each_mut());
        points
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn scatter_into(&self, points: [&mut Point; LANES]) {
        Row::<true>::scatter_into([&self.x, &self.y, &self.z, &self.t], points.map(|point| &mut point.0));
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn addend(&self) -> Addend {
        let Self { x, y, z, t } = self;
        Addend([sum([y], [x]), sum([y, x], []), sum([z, z], []), t.carried().times(&TWO_D)])
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn add(&mut self, Addend([y_minus_x, y_plus_x, two_z, two_dt]): &Addend) {
        let Self { x, y, z, t } = self;
        let (a, b) = (sum([y], [x]).mul(y_minus_x), sum([y, x], []).mul(y_plus_x));
        let (e, h) = (sum([&b], [&a]), sum([&b, &a], []));
        let (c, d) = (t.carried().mul(two_dt), z.carried().mul(two_z));
        let (f, g) = (sum([&d], [&c]), sum([&d, &c], []));
        *t = e.mul(&h);
        *x = e.mul(&f);
        *y = g.mul(&h);
        *z = f.mul(&g);
    }

    /// Doubles `count` times. Only the last needs to work out `t`.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn double(&mut self, count: usize) {
        let Self { x, y, z, t } = self;
        for left in (0..count).rev() {
            let (xx, yy) = (x.carried().square(), y.carried().square());
            let (g, h) = (sum([&xx], [&yy]), sum([&xx, &yy], []));
            let (both, zz) = (sum([x, y], []).square(), z.carried().square());
            let (e, f) = (sum([&h.loose()], [&both]), sum([&zz, &zz, &g.loose()], []));
            *y = g.mul(&h);
            *x = e.mul(&f);
            *z = f.mul(&g);
            if left == 0 {
                *t = e.mul(&h);
            }
        }
    }

    /// 1 to 8 times the point.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn multiples(&self) -> [Addend; 8] {
        let (mut multiples, mut multiple) = ([self.addend(); 8], *self);
        for i in 1..8 {
            multiple.add(&multiples[0]);
            multiples[i] = multiple.addend();
        }
        multiples
    }
}

impl Addend {
    pub const IDENTITY: Self = Self([Element::ONE, Element::ONE, TWO, Element::ZERO]);

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn negated_where(&self, mask: Mask) -> Self {
        let Self([y_minus_x, y_plus_x, two_z, two_dt]) = self;
        Self([
            y_minus_x.or_where(mask, y_plus_x),
            y_plus_x.or_where(mask, y_minus_x),
            *two_z,
            two_dt.negated_where(mask),
        ])
    }
}
