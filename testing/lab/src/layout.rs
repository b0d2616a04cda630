//! The layout file: which machines a run needs, and what each kind of them runs. It names no host.

use serde::{Deserialize, Serialize};
use veilpay_scenario::{Fault, GATEWAYS, KEY_NODES, OPERATORS};

#[derive(Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Layout {
    pub machines: Vec<Group>,
    pub operators: usize,
    pub key_nodes: usize,
    pub gateways: usize,
    // Off by default. Gain: the checker sees whether shares waited for their votes and for finality. Why off: it puts
    // a front before every operator and key node, which cost 2.3 to 4.8 ms of CPU for each read, over all nodes. Turn
    // on: for a run that is to check promises 2 and 3 at the nodes too. See journal/a-benchmark-for-the-whole-payday.md.
    /// Record the votes for one handle, and the shares for one request, in so many. A power of two.
    pub record_one_in: Option<u32>,
    /// Played on top of the scenario's own.
    #[serde(rename = "fault")]
    pub faults: Vec<Fault>,
}

impl Default for Layout {
    fn default() -> Self {
        let (machines, record_one_in, faults) = Default::default();
        Self {
            machines,
            operators: OPERATORS,
            key_nodes: KEY_NODES,
            gateways: GATEWAYS,
            record_one_in,
            faults,
        }
    }
}

/// Machines that are alike.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    pub count: usize,
    /// Of each. They are only reported.
    pub cores: usize,
    pub runs: Vec<Service>,
}

/// What a machine can run. The nodes of each kind are dealt out in turn to the machines that name it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Service {
    Ledger,
    /// One on each such machine. If there are any, nodes and clients call these, and not the replicas.
    Mirror,
    Operator,
    /// The operators that the scenario gives a fault. If no machine names this, they run with the others.
    FaultyOperator,
    /// The scenario's spares. If no machine names this, they run with the faulty operators, or else with the others.
    Spare,
    /// One on each such machine, for the honest operators in turn.
    ComputeWorker,
    Key,
    Gateway,
    /// One shard on each such machine. The first is the lead.
    Load,
}

impl Service {
    /// The role under which the report shows it.
    pub fn role(self) -> &'static str {
        match self {
            Self::Ledger => "ledger",
            Self::Mirror => "mirror",
            Self::Operator => "operator",
            Self::FaultyOperator => crate::measure::FAULTY_OPERATOR,
            Self::Spare => crate::measure::SPARE,
            Self::ComputeWorker => "compute_worker",
            Self::Key => "key",
            Self::Gateway => "gateway",
            Self::Load => crate::measure::CLIENTS,
        }
    }
}
