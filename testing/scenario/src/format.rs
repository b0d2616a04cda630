//! The fields of a scenario file. Times are seconds on the scenario's clock, which starts after set-up.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Attack, Fault, Pad, Regions, Reorg, Role, ScenarioError};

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
    /// So many more operators run, and wait for a seat.
    #[serde(default)]
    pub spares: usize,
    pub ledger: Ledger,
    /// Without it, all nodes and people share one LAN.
    pub regions: Option<Regions>,
    pub pad: Pad,
    pub firms: Firms,
    pub pay: Pay,
    // The tables from here on are off by default, so that a scenario plays only pay runs and what it names.
    // Turn one on to test what it plays. They gain coverage, which was not measured. See
    // journal/deep-chains.md for `chain` and `hot`, journal/benchmark.md for `flood`, journal/lanes.md for
    // the advances of `credit`, journal/attacks.md for `attack`, journal/many-machines.md for `reorg`, and
    // journal/faults.md for `fault`. No entry covers `revoke` or `bad_input`.
    // journal/changing-committees.md covers `replace`.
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
    // Replicas are off by default. Gain: the scenario can lose a ledger node; the ledger's `--replicas` has
    // the figures. Why off: they are two more processes on the measured machine. Turn on: to measure with
    // them. A fault that needs replicas turns them on by itself. See journal/replicating-the-ledger.md.
    /// 1, or 3 replicas. [`Scenario::ledger_nodes`] fills in the default.
    pub nodes: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Firms {
    pub count: usize,
    /// The total over all firms.
    pub workers: usize,
    pub zipf: f64,
    // It has no default, and is off in every scenario but one. Gain: a firm's workers all earn one amount. No
    // gain was measured. Why off: real salaries differ. Turn on: where the amounts do not matter, as in
    // `saturate`. No journal entry covers it.
    /// Whether all of a firm's workers earn the same amount.
    pub same_salary: bool,
    // Off by default. Gain: honest pay runs become best effort too. Not measured. Why off: their waits would
    // then measure the quota. Turn on: in a storm that checks answers and not waits, as `squall` does. Only
    // journal/second-review.md mentions it.
    /// So many of the largest firms have less quota than their pay runs take. Only the project's own storms use it.
    #[serde(default)]
    pub short_of_quota: usize,
    // Off by default. Gain: the firms pay money, as a local network's do. Why off: a funding's last operations then come
    // 14 s later, and the older scenarios' limits were set without that. Turn on: to size a network whose firms have a
    // token. See journal/money-by-default.md.
    /// Whether all firms pay in one token, and credit the same four payees.
    #[serde(default)]
    pub token: bool,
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
    // Off by default. Gain: the load of the real page, which asks for all 14 amounts. Simulated with it, the
    // first order of work had a payslip p99 of 15 to 91 s on six seeds. Why off: the first scenarios were
    // written for workers who read one number. Turn on: for a realistic payday. See
    // journal/payslips-first.md.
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
    // Off by default. Gain: loads the way by the ledger. In one run of `flood-ledger`, 2,084 decryptions a
    // second had a p99 of 7.32 s for the flood (journal/early-figures/round-3.md). Why off: clients read directly where
    // they can. Turn on: to test the way that revocable grants take. No journal entry covers the key;
    // journal/direct-reads.md explains the two ways.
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
