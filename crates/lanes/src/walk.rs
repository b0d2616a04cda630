//! Fingerprints of evenly spaced points, for finding small logarithms.
//!
//! An encoding would take a square root for each. But the four points of the curve that stand for one of ristretto255
//! are equal once they are multiplied by four, and many can be divided by their `z` with one inversion.
//! A fingerprint is half of that point's `x + y`.

use super::edwards::Extended;
use super::field::{Element, sum};
use super::vector::{LANES, fill};
use crate::Point;

pub fn walk(runs: &[(&Point, usize)], stride: &Point) -> Vec<[u8; 16]> {
    vectorized!({
        let four_times = |points| {
            let mut points = Extended::gather(points);
            points.double(2);
            points
        };
        let stride = four_times([stride; LANES]).addend();
        let steps = |runs: &[(&Point, usize)]| runs.iter().map(|run| run.1).max().unwrap_or(0);

        // Each point's `z`, and its `x + y` times every earlier `z`. The formulas are complete, so no `z` is zero.
        let mut trail = Vec::with_capacity(runs.chunks(LANES).map(steps).sum());
        let mut product = Element::ONE;
        for runs in runs.chunks(LANES) {
            let mut point = four_times(fill(runs).map(|run| run.0));
            for _ in 0..steps(runs) {
                let z = point.z.carried();
                trail.push((z, sum([&point.x, &point.y], []).times(&product)));
                product = product.times(&z);
                point.add(&stride);
            }
        }

        let (mut inverse, mut words) = (product.inverse(), vec![[[0; 32]; LANES]; trail.len()]);
        for (words, (z, numerator)) in words.iter_mut().zip(&trail).rev() {
            (*words, inverse) = (numerator.times(&inverse).words(), inverse.times(z));
        }

        let (mut fingerprints, mut words) =
            (Vec::with_capacity(runs.iter().map(|run| run.1).sum()), &words[..]);
        for runs in runs.chunks(LANES) {
            for (lane, &(_, count)) in runs.iter().enumerate() {
                fingerprints.extend(words[..count].iter().map(|step| step[lane].as_chunks::<16>().0[0]));
            }
            words = &words[steps(runs)..];
        }
        fingerprints
    })
}
