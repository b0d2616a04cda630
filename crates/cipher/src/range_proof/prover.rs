//! Making a range proof (sections 4.2 and 4.3 of the paper, whose names these are).
//!
//! From the same random numbers it makes the very bytes that the `bulletproofs` crate does, and a test holds it to that.
//! All that touches a number or a blinding runs in constant time. The inner-product argument need not, since it is
//! about `l` and `r`, which the proof would stay secret even if it showed.

use curve25519_dalek::{RistrettoPoint, Scalar};
use merlin::Transcript;
use rand_core::CryptoRngCore;
use subtle::{Choice, ConditionallySelectable};
use zeroize::Zeroizing;

use super::{Range, begin_inner_product, round};
use crate::encoding::Word;
use crate::group::{self, G, Point};

type Secrets = Zeroizing<Vec<Scalar>>;

impl Range {
    /// Proves that the `commitments` on `base` hold these `numbers`. A proof is about a power of two of numbers, so the
    /// rest are zeros with no blinding.
    pub fn prove(
        &self,
        mut transcript: Transcript,
        (base, base_for_dalek): (&Point, &RistrettoPoint),
        commitments: &[&Word],
        (numbers, blindings): (&[u64], &[Scalar]),
        rng: &mut impl CryptoRngCore,
    ) -> Vec<u8> {
        let count = numbers.len().next_power_of_two();
        let size = count * self.bits;
        let bit =
            |i: usize| numbers.get(i / self.bits).map_or(0, |number| number >> (i % self.bits) & 1) as u8;
        let (for_dalek, generators) = self.generators();
        let generators = generators[..2 * size].as_chunks().0;
        self.begin(&mut transcript, commitments);

        let [mut alpha, mut rho] = [Scalar::ZERO; 2].map(Zeroizing::new);
        let [mut s_l, mut s_r] = [(); 2].map(|()| Secrets::new(Vec::with_capacity(size)));
        for _ in 0..count {
            *alpha += Scalar::random(rng);
            *rho += Scalar::random(rng);
            s_l.extend((0..self.bits).map(|_| Scalar::random(rng)));
            s_r.extend((0..self.bits).map(|_| Scalar::random(rng)));
        }
        let of_bit = |(i, [g, h]): (usize, &[RistrettoPoint; 2])| {
            RistrettoPoint::conditional_select(&-h, g, Choice::from(bit(i)))
        };
        let of_bits = for_dalek[..2 * size].as_chunks().0.iter().enumerate().map(of_bit);
        let big_a = of_bits.fold(base_for_dalek * *alpha, |sum, point| sum + point).compress().0;
        let masks = s_l.iter().zip(s_r.iter()).zip(generators).flat_map(|((l, r), [g, h])| [(l, g), (r, h)]);
        let s = group::commitments([masks.chain([(&*rho, base)])])[0];
        let y = round(&mut transcript, [("A", &big_a), ("S", &s)], "y");
        let z = round(&mut transcript, [], "z");

        // `l = l_0 + l_1 x` and `r = r_0 + r_1 x`.
        let y_powers: Vec<Scalar> = powers(y).take(size).collect();
        let z_powers: Vec<Scalar> = powers(z).skip(2).take(count).collect();
        let doublings = |&first| std::iter::successors(Some(first), |it| Some(it + it)).take(self.bits);
        let places = z_powers.iter().flat_map(doublings);
        let (l_0, l_1) = (secrets(size, |i| Scalar::from(bit(i)) - z), s_l);
        let (z_less_one, places) = (z - Scalar::ONE, places.collect::<Vec<_>>());
        let r_0 = secrets(size, |i| y_powers[i] * (Scalar::from(bit(i)) + z_less_one) + places[i]);
        let r_1 = secrets(size, |i| y_powers[i] * s_r[i]);
        let t = Zeroizing::new([dot(&l_0, &r_1) + dot(&l_1, &r_0), dot(&l_1, &r_1)]);
        let mut tau = Zeroizing::new([Scalar::ZERO; 2]);
        (0..2 * count).for_each(|i| tau[i % 2] += Scalar::random(rng));
        let big_t = group::commitments([0, 1].map(|i| [(&t[i], &*G), (&tau[i], base)]));
        let x = round(&mut transcript, [("T_1", &big_t[0]), ("T_2", &big_t[1])], "x");

        let l: Vec<Scalar> = (0..size).map(|i| l_0[i] + l_1[i] * x).collect();
        let r: Vec<Scalar> = (0..size).map(|i| r_0[i] + r_1[i] * x).collect();
        let responses =
            [dot(&l, &r), dot(&z_powers, blindings) + (tau[0] + tau[1] * x) * x, *alpha + *rho * x];
        let [t, tau, mu] = responses.map(|it| it.to_bytes());
        let w = begin_inner_product(&mut transcript, [&t, &tau, &mu], size);

        let mut words = vec![big_a, s, big_t[0], big_t[1], t, tau, mu];
        let weights = powers(y.invert()).take(size).map(|of_h| [Scalar::ONE, of_h]).collect();
        words.extend(inner_product(&mut transcript, generators, weights, w, l, r));
        words.into_flattened()
    }
}

/// Each round's `L` and `R`, and then `a` and `b`.
///
/// The paper folds the generators in each round. Here each keeps a weight instead, so a round is only two sums.
fn inner_product(
    transcript: &mut Transcript,
    generators: &[[Point; 2]],
    mut weights: Vec<[Scalar; 2]>,
    w: Scalar,
    mut a: Vec<Scalar>,
    mut b: Vec<Scalar>,
) -> Vec<Word> {
    let mut words = Vec::new();
    while a.len() > 1 {
        let half = a.len() / 2;
        let side = |i: usize| i / half % 2;
        let mut sums =
            [(&a[..half], &b[half..]), (&a[half..], &b[..half])].map(|(a, b)| vec![(w * dot(a, b), &*G)]);
        for (i, ([g, h], [of_g, of_h])) in generators.iter().zip(&weights).enumerate() {
            let opposite = (i ^ half) % a.len();
            sums[1 - side(i)].push((a[opposite] * of_g, g));
            sums[side(i)].push((b[opposite] * of_h, h));
        }
        let pair = group::encode(&group::sums(sums));
        let u = round(transcript, [("L", &pair[0]), ("R", &pair[1])], "u");
        words.extend(pair);

        let factors = [u.invert(), u];
        a = (0..half).map(|i| a[i] * factors[1] + a[half + i] * factors[0]).collect();
        b = (0..half).map(|i| b[i] * factors[0] + b[half + i] * factors[1]).collect();
        for (i, [of_g, of_h]) in weights.iter_mut().enumerate().filter(|_| half > 1) {
            *of_g *= factors[side(i)];
            *of_h *= factors[1 - side(i)];
        }
    }
    words.extend([a[0].to_bytes(), b[0].to_bytes()]);
    words
}

fn secrets(size: usize, each: impl Fn(usize) -> Scalar) -> Secrets {
    Zeroizing::new((0..size).map(each).collect())
}

fn dot(a: &[Scalar], b: &[Scalar]) -> Scalar {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

/// `1, a, a^2, ..`
fn powers(a: Scalar) -> impl Iterator<Item = Scalar> {
    std::iter::successors(Some(Scalar::ONE), move |power| Some(power * a))
}
