//! The waits of each part of a run, which show when each kind of request began to suffer.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

use super::{rounded, table::seconds};
use crate::measure::{Class, Measurements, Percentiles};

const HALF_MINUTE_S: f64 = 30.0;
const MOST_SLICES: f64 = 12.0;

#[derive(Debug, PartialEq, Serialize)]
pub struct ByTime {
    /// As few half minutes as give at most a dozen slices.
    slice_s: f64,
    /// Of the waits that were due in each slice, if any were.
    p99_s: BTreeMap<Class, Vec<Option<f64>>>,
}

impl ByTime {
    pub fn of(Measurements { scenario, offered, .. }: &Measurements) -> Self {
        let length_s = scenario.last_due_s().max(1.0);
        let slice_s = (length_s / MOST_SLICES / HALF_MINUTE_S).ceil() * HALF_MINUTE_S;
        let (slices, mut lengths_s) = ((length_s / slice_s).ceil() as usize, BTreeMap::new());
        for wait in &offered.waits {
            let of_class = lengths_s.entry(wait.class).or_insert_with(|| vec![Vec::new(); slices]);
            of_class[((wait.due_s / slice_s) as usize).min(slices - 1)].push(wait.length_s());
        }
        let p99 = |lengths_s| Percentiles::of(lengths_s).map(|it| rounded(it.p99));
        let each = |(class, slices): (_, Vec<_>)| (class, slices.into_iter().map(p99).collect());
        Self { slice_s, p99_s: lengths_s.into_iter().map(each).collect() }
    }
}

impl fmt::Display for ByTime {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let slices = self.p99_s.values().next().map_or(0, Vec::len);
        let starts = String::from_iter((0..slices).map(|it| format!("{:>8}", it as f64 * self.slice_s)));
        writeln!(f, "  {:<20}{starts}", "p99, due from")?;
        self.p99_s.iter().try_for_each(|(class, all)| {
            let cells = all.iter().map(|it| format!("{:>8}", it.map(seconds).unwrap_or_default()));
            writeln!(f, "  {:<20}{}", class.name(), String::from_iter(cells).trim_end())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::measure::{NEVER_S, Wait};

    #[test]
    fn a_wait_counts_in_the_slice_in_which_it_was_due_even_if_it_never_ended() {
        let mut measured =
            Measurements::new(include_str!("../../../../scenarios/national.toml").parse().unwrap());
        let payslip = |(due_s, ended_s)| Wait { class: Class::Payslip, due_s, ended_s };
        measured.offered.waits = [(1.0, Some(8.0)), (29.0, Some(70.0)), (61.0, None)].map(payslip).into();
        let ByTime { slice_s, p99_s } = ByTime::of(&measured);
        assert_eq!((slice_s, p99_s[&Class::Payslip].len()), (30.0, 12));
        assert_eq!(p99_s[&Class::Payslip][..4], [Some(41.0), None, Some(NEVER_S), None]);
    }
}
