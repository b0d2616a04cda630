//! Holds a report against its scenario's limits.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use veilpay_scenario::Scenario;

/// By scenario, and then by the figure's path in the report.
type Limits = BTreeMap<String, BTreeMap<String, Limit>>;

#[derive(Clone, Copy, Deserialize)]
#[serde(untagged, deny_unknown_fields)]
enum Limit {
    AtMost(f64),
    AtLeast { at_least: f64 },
    OfIdeal { ideal_times: f64, plus: f64 },
}

#[derive(Debug, PartialEq, Serialize)]
pub struct Judged {
    pub figure: String,
    pub limit: f64,
    /// A figure that the run did not give holds no limit.
    pub measured: Option<f64>,
    pub held: bool,
}

fn all() -> Limits {
    toml::from_str(include_str!("limits.toml")).expect("a test parses this file")
}

/// A scenario is known by its name. One that has no limits gives none.
pub fn judge(scenario: &Scenario, report: &Value) -> Vec<Judged> {
    let judge = |(figure, limit): (String, Limit)| {
        let measured = figure.split('.').fold(report, |within, key| &within[key]).as_f64();
        let (limit, is_least) = match limit {
            Limit::AtMost(most) => (most, false),
            Limit::AtLeast { at_least } => (at_least, true),
            Limit::OfIdeal { ideal_times, plus } => {
                let ideal = scenario.ideal_waits();
                let ideal_s =
                    if figure.contains("statement") { ideal.statement_p99_s } else { ideal.payslip_p99_s };
                (super::rounded(ideal_s * ideal_times + plus), false)
            }
        };
        let held =
            measured.is_some_and(|measured| if is_least { measured >= limit } else { measured <= limit });
        Judged { figure, limit, measured, held }
    };
    all().remove(&scenario.name).into_iter().flatten().map(judge).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The numbers in a row of LIMITS.md, in the report's units.
    fn numbers(row: &str) -> Vec<f64> {
        let row = row.replace(" GB", "000").replace("5%", "1.05").replace("three", "3");
        let row = row.replace("six", "6");
        // A layout gives the cores, and no run can change them.
        let row = row.split(". Gateways").next().unwrap().split(", on the same machines").next().unwrap();
        let mut numbers: Vec<f64> =
            row.split(' ').filter_map(|word| word.replace(',', "").parse().ok()).collect();
        numbers.sort_by(f64::total_cmp);
        numbers
    }

    #[test]
    fn the_limits_are_those_of_the_table_that_people_read() {
        let mut limits = all();
        let rows = include_str!("../../../../scenarios/LIMITS.md")
            .lines()
            .filter_map(|line| line.strip_prefix("| `")?.split_once('|'));
        for (names, row) in rows.filter(|(names, _)| !names.contains("simulated")) {
            for name in names.split('`').step_by(2) {
                let stated = limits.remove(name).into_iter().flatten().map(|(_, limit)| match limit {
                    Limit::AtMost(number) | Limit::AtLeast { at_least: number } => number,
                    Limit::OfIdeal { ideal_times, plus } => ideal_times.max(plus),
                });
                let stated: Vec<_> = stated.map(|number| number.to_string()).collect();
                assert_eq!(numbers(&stated.join(" ")), numbers(row), "{name}");
            }
        }
        assert!(limits.is_empty());
    }
}
