//! The fields of a scenario file. Times are seconds on the scenario's clock, which starts after set-up.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Attack, Fault, Reorg, Role, ScenarioError};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub name: String,
    pub seed: i64,
    /// Pay runs start within this time.
    pub seconds: f64,
    /// How long after the last due time an answer still counts.
    #[serde(default = "default_drain_s")]
    pub drain_s: f64,
    pub ledger: Ledger,
    pub pad: Pad,
    pub firms: Firms,
    pub pay: Pay,
    #[serde(default, rename = "chain")]
    pub chains: Vec<Chain>,
    /// Additions into one shared account, which its owner reads once a second.
    #[serde(default, rename = "hot")]
    pub hots: Vec<Stream>,
    #[serde(default, rename = "flood")]
    pub floods: Vec<Flood>,
    #[serde(default, rename = "credit")]
    pub credits: Vec<Credit>,
    /// Grants to an auditor that are then revoked.
    #[serde(default, rename = "revoke")]
    pub revokes: Vec<Stream>,
    /// Malformed, out-of-range and copied inputs.
    #[serde(default, rename = "bad_input")]
    pub bad_inputs: Vec<Stream>,
    #[serde(default, rename = "attack")]
    pub attacks: Vec<Attack>,
    #[serde(default, rename = "replace")]
    pub replaces: Vec<Replace>,
    #[serde(default, rename = "reorg")]
    pub reorgs: Vec<Reorg>,
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
}

fn default_drain_s() -> f64 {
    300.0
}

impl FromStr for Scenario {
    type Err = ScenarioError;

    /// Parses and validates the text of a scenario file.
    fn from_str(text: &str) -> Result<Self, ScenarioError> {
        let scenario: Self = toml::from_str(text)?;
        scenario.validate()?;
        Ok(scenario)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Ledger {
    pub block_ms: u64,
    /// 1, or 3 replicas. [`Scenario::ledger_nodes`] fills in the default.
    pub nodes: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pad {
    pub mode: PadMode,
    /// Operations that one operator may run at once.
    pub slots: usize,
    pub add_ms: f64,
    pub mul_ms: f64,
    pub input_ms: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PadMode {
    /// Burns each cost.
    Cpu,
    /// Holds a slot that long without burning, to emulate large operators on small machines.
    Wait,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Firms {
    pub count: usize,
    /// The total over all firms.
    pub workers: usize,
    pub zipf: f64,
    /// Whether all of a firm's workers earn the same amount.
    pub same_salary: bool,
    /// So many of the largest firms have less quota than their pay runs take. Only the project's own storms use it.
    #[serde(default)]
    pub short_of_quota: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pay {
    /// Pay runs of each firm.
    pub runs: usize,
    /// Workers in one transaction.
    pub batch: usize,
    /// Weights of the equal slices of `seconds` in which runs start.
    pub starts: Vec<f64>,
    pub firm_workers_per_s: f64,
    /// Share of paid workers who ask for their payslip.
    pub payslip_share: f64,
    /// Share of those who also ask for the payment's other 13 amounts, in a second request.
    #[serde(default)]
    pub statement_share: f64,
}

/// `count` firms each add `depth` stored amounts onto a fresh input, and read the sum.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Chain {
    pub at_s: f64,
    pub depth: usize,
    pub count: usize,
}

/// Something that happens at a steady rate for a while.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stream {
    pub at_s: f64,
    pub for_s: f64,
    pub per_s: f64,
}

/// Extra decryption requests over all readable handles, by Zipf rank.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Flood {
    pub at_s: f64,
    pub for_s: f64,
    pub per_s: f64,
    pub zipf: f64,
    /// Share of the requests that come from strangers.
    pub forbidden_share: f64,
    /// The way that every allowed request must take. Without it, the client chooses.
    pub via: Option<Via>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Via {
    Ledger,
}

impl Flood {
    pub fn stream(&self) -> Stream {
        Stream { at_s: self.at_s, for_s: self.for_s, per_s: self.per_s }
    }
}

/// Advances against a credit limit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Credit {
    pub at_s: f64,
    pub for_s: f64,
    pub per_s: f64,
    /// Share of the advances that come from cheating clients.
    pub over_limit_share: f64,
}

impl Credit {
    pub fn stream(&self) -> Stream {
        Stream { at_s: self.at_s, for_s: self.for_s, per_s: self.per_s }
    }
}

/// These operators' or key nodes' seats go to new processes. For key nodes with no `nodes`, the shares are
/// only refreshed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Replace {
    pub at_s: f64,
    pub role: Role,
    #[serde(default)]
    pub nodes: Vec<usize>,
}
