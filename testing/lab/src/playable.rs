//! Refuses the parts of the scenario format that the benchmark cannot play yet, so that no report passes for
//! a run that did not happen.

use anyhow::{Result, ensure};
use veilpay_scenario::Scenario;

pub fn check(scenario: &Scenario) -> Result<()> {
    ensure!(scenario.replaces.is_empty(), "the benchmark cannot play `[[replace]]` yet");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scenario_that_cannot_be_played_in_full_is_refused_by_name() {
        let check = |text: &str| check(&text.parse().unwrap()).map_err(|error| error.to_string());
        assert_eq!(check(include_str!("../../../scenarios/failures-at-peak.toml")), Ok(()));
        assert!(
            check(include_str!("../../../scenarios/succession.toml")).unwrap_err().contains("`[[replace]]`")
        );
    }
}
