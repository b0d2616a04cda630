//! The one line of a worker's year that a firm of the first release does not show its employer.

use crate::Micros;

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

    #[test]
    fn nothing_is_guessed() {
        assert_eq!(savings(&[(100_000, [2200, 495, 620, 300]), (50_000, [2200, 495, 620, 450])]).1, None);
        let [gross, federal, state, social, _] = pay(100_000, [2000, 500, 1000, 500]);
        assert_eq!(retirement_of([gross, federal, state, social], &[]), None);
        assert_eq!(retirement_of([gross, federal, state, social], &[pay(5, [2100, 500, 1000, 500])]), None);
    }
}
