//! Points of y² = x³ + 7, in projective coordinates.
//!
//! The formulas are those of Renes, Costello and Batina (2016). They are complete, so no signature can be chosen to meet
//! a special case. 21 is three times the curve's constant.

use super::super::vector::{LANES, Mask, lanes, splat, transpose, vector};
use super::field::{Element, combine, two_products};

/// In each lane, a point `(x / z, y / z)`.
#[derive(Clone, Copy)]
pub struct Projective {
    pub x: Element,
    pub y: Element,
    pub z: Element,
}

/// One lane of a point.
pub type Row = [[u64; LANES]; 2];

impl Projective {
    pub const IDENTITY: Self = Self { x: Element::ZERO, y: Element::ONE, z: Element::ZERO };

    #[inline(never)]
    pub fn add(&mut self, other: &Self) {
        vectorized!({
            let Self { x, y, z } = self;
            let (xx, yy, zz) = (x.mul(&other.x), y.mul(&other.y), z.mul(&other.z));
            let xy = combine([(1, &x.plus(y).mul(&other.x.plus(&other.y))), (-1, &xx), (-1, &yy)]);
            let yz = combine([(1, &y.plus(z).mul(&other.y.plus(&other.z))), (-1, &yy), (-1, &zz)]);
            let xz_21 = combine([(21, &x.plus(z).mul(&other.x.plus(&other.z))), (-21, &xx), (-21, &zz)]);
            let (less, more) = (combine([(1, &yy), (-21, &zz)]), combine([(1, &yy), (21, &zz)]));
            let xx_3 = combine([(3, &xx)]);
            *x = two_products([&xy, &less], [&yz, &combine([(-1, &xz_21.loose())])]);
            *y = two_products([&more, &less], [&xx_3, &xz_21]);
            *z = two_products([&yz, &more], [&xx_3, &xy]);
        })
    }

    #[inline(never)]
    pub fn double(&mut self, count: usize) {
        vectorized!({
            let Self { x, y, z } = self;
            for _ in 0..count {
                let (yy, zz) = (y.square(), z.square());
                let (xy_2, yz) = (combine([(2, &x.mul(y))]), y.mul(z).carried());
                let (less, more) = (combine([(1, &yy), (-63, &zz)]), combine([(1, &yy), (21, &zz)]));
                let yy_8 = combine([(8, &yy)]);
                *y = two_products([&less, &more], [&yy_8, &combine([(21, &zz)])]);
                *x = xy_2.mul(&less).carried();
                *z = yy_8.mul(&yz).carried();
            }
        })
    }

    /// From zero times the point on.
    pub fn multiples(self) -> impl Iterator<Item = Self> {
        let next = move |&(mut multiple): &Self| {
            multiple.add(&self);
            Some(multiple)
        };
        [Self::IDENTITY].into_iter().chain(std::iter::successors(Some(self), next))
    }

    /// `other` in the lanes of `mask`, and `self` in the rest.
    #[inline(always)]
    pub fn or_where(&self, mask: Mask, other: &Self) -> Self {
        let Self { x, y, z } = self;
        Self { x: x.or_where(mask, &other.x), y: y.or_where(mask, &other.y), z: z.or_where(mask, &other.z) }
    }

    pub fn first_lane(&self) -> Row {
        let mut row = Row::default();
        let limbs = [self.x, self.y, self.z].into_iter().flat_map(|it| it.0);
        row.as_flattened_mut().iter_mut().zip(limbs).for_each(|(place, limb)| *place = lanes(limb)[0]);
        row
    }

    #[inline(always)]
    pub fn gather(rows: [&Row; LANES]) -> Self {
        let mut halves = [[splat(0); LANES]; 2];
        for (lane, row) in rows.into_iter().enumerate() {
            (halves[0][lane], halves[1][lane]) = (vector(row[0]), vector(row[1]));
        }
        let limbs = [transpose(halves[0]), transpose(halves[1])];
        let numbers = limbs.as_flattened().as_chunks().0;
        Self { x: Element(numbers[0]), y: Element(numbers[1]), z: Element(numbers[2]) }
    }
}
