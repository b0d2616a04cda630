//! The layout file: which machines a run needs, and what each kind of them runs. It names no host.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use veilpay_scenario::{Fault, GATEWAYS, KEY_NODES, OPERATORS, REGIONS, Role, Scenario};

use crate::plan::Process;

pub const WITNESSES: usize = 3;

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
    /// Record only these nodes, and the spares. The others then have no front to slow them.
    pub record_only: Option<Seats>,
    // Off by default. Gain: gateways meet each reader on a socket of its own, as they would in life. Why off: each waiting
    // reader then holds up to three files, and a national flood has more than a machine may open. Turn on: with few
    // readers for each load machine. See journal/a-benchmark-that-keeps-up.md.
    /// Whether each reader has connections of its own to the gateways.
    pub own_connections: bool,
    /// Played on top of the scenario's own.
    #[serde(rename = "fault")]
    pub faults: Vec<Fault>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Seats {
    operators: Vec<usize>,
    key_nodes: Vec<usize>,
}

impl Default for Layout {
    fn default() -> Self {
        let (machines, record_one_in, record_only, own_connections, faults) = Default::default();
        Self {
            machines,
            operators: OPERATORS,
            key_nodes: KEY_NODES,
            gateways: GATEWAYS,
            record_one_in,
            record_only,
            own_connections,
            faults,
        }
    }
}

impl Layout {
    pub fn read(file: &Path) -> Result<Self> {
        let read = || anyhow::Ok(toml::from_str(&fs::read_to_string(file)?)?);
        read().with_context(|| format!("{} is not a layout", file.display()))
    }

    /// The names of the nodes whose votes or shares are recorded even without a fault.
    pub fn recorded(&self, processes: &[Process]) -> Result<Vec<String>> {
        let only = self.record_only.as_ref();
        if let Some(Seats { operators, key_nodes }) = only {
            ensure!(self.record_one_in.is_some(), "`record_only` needs `record_one_in`");
            ensure!(
                operators.iter().all(|&it| it < self.operators)
                    && key_nodes.iter().all(|&it| it < self.key_nodes),
                "`record_only` names a node that the layout lacks"
            );
        }
        let is_recorded = |process: &&Process| match process.service {
            _ if self.record_one_in.is_none() => false,
            Service::Operator | Service::FaultyOperator => {
                only.is_none_or(|it| it.operators.contains(&process.index))
            }
            Service::Key => only.is_none_or(|it| it.key_nodes.contains(&process.index)),
            // The checker lets a seat's first holder vote unseen, but not a spare.
            service => service == Service::Spare,
        };
        Ok(processes.iter().filter(is_recorded).map(Process::name).collect())
    }

    /// A machine for each node, and one for the people of each region. Every vote and share is recorded.
    #[cfg_attr(not(target_os = "linux"), expect(dead_code))]
    pub fn one_machine_each(scenario: &Scenario) -> Self {
        let honest = scenario.faultless(Role::Operator).len();
        let counts = [
            (Service::Load, REGIONS.min(scenario.firms.count)),
            (Service::Ledger, scenario.ledger_nodes()),
            (Service::Witness, WITNESSES),
            (Service::Operator, honest),
            (Service::FaultyOperator, OPERATORS - honest),
            (Service::Spare, scenario.spares),
            (Service::Key, KEY_NODES),
            (Service::Gateway, GATEWAYS),
        ];
        let machines = counts.map(|(service, count)| Group { count, cores: 1, runs: vec![service] });
        Self { machines: machines.into(), record_one_in: Some(1), ..Self::default() }
    }
}

/// Machines that are alike.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    pub count: usize,
    /// Of each. They are reported, and set the pace of hiring.
    pub cores: usize,
    pub runs: Vec<Service>,
}

/// What a machine can run. The nodes of each kind are dealt out in turn to the machines that name it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Service {
    Ledger,
    /// The ledger's three. If no machine names this, they run with the key nodes.
    Witness,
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
            Self::Witness => "witness",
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
