//! Refuses the parts of the scenario format that the benchmark cannot play yet, so that no report passes for
//! a run that did not happen.

use anyhow::{Result, ensure};
use veilpay_scenario::{Role, Scenario};

pub fn check(scenario: &Scenario) -> Result<()> {
    let hits_follower =
        (scenario.faults.iter()).any(|fault| fault.role == Role::Ledger && fault.nodes != [0]);
    let parts = [
        ("`[[replace]]`", !scenario.replaces.is_empty()),
        // A ledger that is wiped or rewound gets two mirrors, but neither can take over from it.
        ("`ledger.nodes = 3`", scenario.ledger.nodes.is_some_and(|nodes| nodes > 1)),
        ("a fault on the ledger's nodes 1 and 2", hits_follower),
    ];
    let used: Vec<&str> = parts.into_iter().filter_map(|(part, is_used)| is_used.then_some(part)).collect();
    ensure!(used.is_empty(), "the benchmark cannot play {} yet", used.join(", "));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scenario_that_cannot_be_played_in_full_is_refused_by_name() {
        let check = |text: &str| check(&text.parse().unwrap()).map_err(|error| error.to_string());
        assert_eq!(check(include_str!("../../../scenarios/storm.toml")), Ok(()));
        for (text, part) in [
            (include_str!("../../../scenarios/succession.toml"), "`[[replace]]`"),
            (include_str!("../../../scenarios/failures-at-peak.toml"), "`ledger.nodes = 3`"),
        ] {
            assert!(check(text).unwrap_err().contains(part));
        }
    }
}
