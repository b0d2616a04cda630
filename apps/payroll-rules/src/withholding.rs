//! The one line of a worker's year that a firm of the first release does not show its employer.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::Address;

use crate::{Cents, Micros};

const WHOLE: i128 = 10_000;

/// The retirement savings that go with a year's gross and three taxes, unless more than one sum would fit them.
///
/// `runs` has a gross with its four withholdings, for every set of rates that the year may have been paid at. The year
/// is a sum of multiples of those. So its last line follows from the others, except where the rates differ in a way
/// that no tax shows.
pub fn retirement_of(year: [Micros; 4], runs: &[[Micros; 5]]) -> Option<Micros> {
    // Gaussian elimination, in whole numbers. Each row is kept with its first column that is not zero.
    let mut basis: Vec<(usize, [i128; 6])> = Vec::new();
    for run in runs.iter().filter(|run| run[0].0 > 0) {
        let [gross, federal, state, social, retirement] = run.map(|line| line.0 * WHOLE / run[0].0);
        let rest = reduce([gross, federal, state, social, retirement, 0], &basis)?;
        match rest.iter().position(|&it| it != 0) {
            Some(4) => return None,
            column => basis.extend(column.map(|column| (column, rest))),
        }
    }
    // The last column counts how often the year was taken, and the one before it what was taken away with that.
    let [gross, federal, state, social] = year.map(|line| line.0);
    match reduce([gross, federal, state, social, 0, 1], &basis)? {
        [0, 0, 0, 0, taken, times] if taken % times == 0 => Some(Micros(-taken / times)),
        _ => None,
    }
}

/// What an employer can learn of one run.
pub struct OldRun {
    /// Its total.
    pub gross: Micros,
    /// Its total.
    pub retirement: Micros,
    /// Everyone whom it paid, with the salary, and with the bonus if its file is at hand.
    pub payments: Vec<(Address, Cents, Option<Cents>)>,
}

/// The savings of those workers for whom only one sum fits. `grosses` are their years', and `runs` all of that year.
///
/// Only the bonuses are unknown, and those add up to a known sum for each worker and for each retirement rate. A sum
/// that is zero, or has one unknown part, settles its parts, and that may settle others.
pub fn retirement_by_runs(grosses: &BTreeMap<Address, Micros>, runs: &[OldRun]) -> BTreeMap<Address, Micros> {
    #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
    enum Sum {
        Worker(Address),
        Rate(i128),
    }
    let sums_of = |(worker, rate)| [Sum::Worker(worker), Sum::Rate(rate)];
    let mut left = BTreeMap::from_iter(grosses.iter().map(|(&it, gross)| (Sum::Worker(it), gross.0)));
    let (mut savings, mut open) = (BTreeMap::from_iter(grosses.keys().map(|&it| (it, 0))), BTreeSet::new());
    let mut settle = |left: &mut BTreeMap<Sum, i128>, part: (Address, i128), gross: i128| {
        sums_of(part).into_iter().for_each(|sum| *left.entry(sum).or_default() -= gross);
        *savings.entry(part.0).or_default() += gross * part.1 / WHOLE;
    };
    for run in runs.iter().filter(|run| run.gross.0 > 0) {
        let rate = run.retirement.0 * WHOLE / run.gross.0;
        *left.entry(Sum::Rate(rate)).or_default() += run.gross.0;
        for &(worker, salary, bonus) in &run.payments {
            settle(&mut left, (worker, rate), Micros::from(salary + bonus.unwrap_or_default()).0);
            open.extend(bonus.is_none().then_some((worker, rate)));
        }
    }
    let mut unknown = BTreeMap::<Sum, usize>::new();
    open.iter().copied().flat_map(sums_of).for_each(|sum| *unknown.entry(sum).or_default() += 1);
    loop {
        let before = open.len();
        open.retain(|&part| {
            let mut settling = sums_of(part).into_iter().filter(|sum| left[sum] == 0 || unknown[sum] == 1);
            let Some(gross) = settling.next().map(|sum| left[&sum]) else { return true };
            settle(&mut left, part, gross);
            sums_of(part).into_iter().for_each(|sum| *unknown.entry(sum).or_default() -= 1);
            false
        });
        if open.len() == before {
            break;
        }
    }
    // As when a bonus was rejected, and so paid as zero.
    if left.iter().any(|(sum, &left)| left < 0 || (left > 0 && unknown.get(sum).is_none_or(|&it| it == 0))) {
        return BTreeMap::new();
    }
    savings.retain(|&worker, _| unknown.get(&Sum::Worker(worker)).is_none_or(|&it| it == 0));
    savings.into_iter().map(|(worker, micros)| (worker, Micros(micros))).collect()
}

fn reduce(mut row: [i128; 6], basis: &[(usize, [i128; 6])]) -> Option<[i128; 6]> {
    for (column, other) in basis {
        let (own_factor, other_factor) = (other[*column], row[*column]);
        for (cell, other) in row.iter_mut().zip(other) {
            *cell = cell.checked_mul(own_factor)?.checked_sub(other.checked_mul(other_factor)?)?;
        }
        let common = row.into_iter().fold(0, gcd).max(1);
        row = row.map(|cell| cell / common);
    }
    Some(row)
}

fn gcd(a: i128, b: i128) -> i128 {
    if b == 0 { a.abs() } else { gcd(b, a % b) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pay(cents: i128, rates: [i128; 4]) -> [Micros; 5] {
        [WHOLE, rates[0], rates[1], rates[2], rates[3]].map(|rate| Micros(cents * rate))
    }

    /// The true savings, and those that are derived, of a worker who got these cents at each set of rates.
    fn savings(pays: &[(i128, [i128; 4])]) -> (Micros, Option<Micros>) {
        let line = |index: usize| Micros(pays.iter().map(|&(cents, rates)| pay(cents, rates)[index].0).sum());
        let runs: Vec<_> = pays.iter().map(|&(cents, rates)| pay(cents + 777_777, rates)).collect();
        (line(4), retirement_of([0, 1, 2, 3].map(line), &runs))
    }

    #[test]
    fn the_savings_follow_from_the_taxes_whenever_those_tell_the_rates_apart() {
        let (first, second, third) = ([2200, 495, 620, 300], [2400, 495, 620, 300], [2400, 510, 765, 450]);
        for pays in [
            &[(421_033, first)][..],
            &[(421_033, first), (1_250_001, second)],
            &[(4_000_000_033, first), (0, second), (1_250_001, third), (17, first)],
        ] {
            let (truth, derived) = savings(pays);
            assert_eq!(derived, Some(truth));
        }
    }

    /// Ann and Bob earn $1,000, and get these dollars on top at 5% and then at 6%. Gives their savings in cents.
    fn by_runs(bonuses: [[u64; 2]; 2], first_file: Option<[u64; 2]>) -> [Option<i128>; 2] {
        let workers = [1, 2].map(Address::repeat_byte);
        let gross = |[one, other]: [u64; 2]| Micros::from(Cents(200_000 + 100 * (one + other)));
        let runs = [(0, 5, first_file), (1, 6, None)].map(|(run, percent, file)| OldRun {
            gross: gross(bonuses[run]),
            retirement: Micros(gross(bonuses[run]).0 * percent / 100),
            payments: [0, 1]
                .map(|it| (workers[it], Cents(100_000), file.map(|file| Cents(100 * file[it]))))
                .into(),
        });
        let found = retirement_by_runs(
            &[0, 1].map(|it| (workers[it], gross(bonuses.map(|run| run[it])))).into(),
            &runs,
        );
        workers.map(|it| found.get(&it).map(|it| it.0 / WHOLE))
    }

    #[test]
    fn bonuses_are_placed_by_their_sums_or_by_a_file_and_never_guessed() {
        assert_eq!(by_runs([[100, 0], [200, 0]], None), [Some(12_700), Some(11_000)]);
        assert_eq!(by_runs([[0, 0], [200, 100]], None), [Some(12_200), Some(11_600)]);
        assert_eq!(by_runs([[100, 0], [0, 100]], None), [None; 2]);
        assert_eq!(by_runs([[100, 0], [0, 100]], Some([100, 0])), [Some(11_500), Some(11_600)]);
        assert_eq!(by_runs([[100, 0], [0, 100]], Some([90, 0])), [None; 2]);
    }

    #[test]
    fn nothing_is_guessed() {
        assert_eq!(savings(&[(100_000, [2200, 495, 620, 300]), (50_000, [2200, 495, 620, 450])]).1, None);
        let [gross, federal, state, social, _] = pay(100_000, [2000, 500, 1000, 500]);
        assert_eq!(retirement_of([gross, federal, state, social], &[]), None);
        assert_eq!(retirement_of([gross, federal, state, social], &[pay(5, [2100, 500, 1000, 500])]), None);
    }
}
