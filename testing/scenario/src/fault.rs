//! What goes wrong during a scenario: reorganizations and faulty nodes.

use serde::{Deserialize, Serialize};

use crate::{
    GATEWAYS, KEY_NODES, KEY_THRESHOLD, LEDGER_REPLICAS, OPERATOR_QUORUM, OPERATORS, Role, Scenario,
};

/// The newest `depth` blocks are replaced at once by as many others.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reorg {
    pub at_s: f64,
    pub depth: u64,
    pub fate: Fate,
    // Off by default. Gain: the reorganization repeats, and so meets other faults. Not measured. Why off: one
    // is enough to measure its cost. Turn on: in storms and long runs. No journal entry covers it.
    pub every_s: Option<f64>,
}

/// What becomes of the transactions in replaced blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Fate {
    Replay,
    Shuffle,
    Drop,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: f64,
    /// After this long the nodes are restarted or healed; without it, never.
    pub for_s: Option<f64>,
    pub role: Role,
    pub nodes: Vec<usize>,
    pub kind: FaultKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FaultKind {
    Kill,
    Pause,
    Cut,
    Wipe,
    Rewind,
    Slow,
    /// It computes at full speed, and all that it sends to its callers arrives 9 s late.
    Late,
    Lie,
    Equivocate,
    Withhold,
    Stall,
    Pester,
    /// The ledger's last replica is cut off, and every node's endpoint goes on sending calls to it.
    Stale,
    /// A key node goes on running and answering, but its endpoint shows it no new block.
    Freeze,
}

impl Fate {
    pub fn name(self) -> &'static str {
        match self {
            Self::Replay => "replay",
            Self::Shuffle => "shuffle",
            Self::Drop => "drop",
        }
    }
}

/// How many nodes of a role a scenario's network has.
pub fn node_count(role: Role) -> usize {
    match role {
        Role::Operator => OPERATORS,
        Role::Key => KEY_NODES,
        Role::Gateway => GATEWAYS,
        Role::Ledger => 1,
    }
}

/// How many of them must work for requests to be answered.
fn nodes_needed(role: Role) -> usize {
    match role {
        Role::Operator => OPERATOR_QUORUM,
        Role::Key => KEY_THRESHOLD,
        Role::Gateway | Role::Ledger => 1,
    }
}

impl FaultKind {
    pub fn name(self) -> &'static str {
        match self {
            Self::Kill => "kill",
            Self::Pause => "pause",
            Self::Cut => "cut",
            Self::Wipe => "wipe",
            Self::Rewind => "rewind",
            Self::Slow => "slow",
            Self::Late => "late",
            Self::Lie => "lie",
            Self::Equivocate => "equivocate",
            Self::Withhold => "withhold",
            Self::Stall => "stall",
            Self::Pester => "pester",
            Self::Stale => "stale",
            Self::Freeze => "freeze",
        }
    }

    pub fn applies_to(self, role: Role) -> bool {
        match self {
            Self::Kill | Self::Pause | Self::Cut | Self::Wipe | Self::Rewind => true,
            // The ledger is trusted not to lie, so it can only crash or be cut off.
            Self::Slow | Self::Late | Self::Lie | Self::Equivocate | Self::Withhold => role != Role::Ledger,
            Self::Stale => role == Role::Ledger,
            Self::Freeze => role == Role::Key,
            Self::Stall => role == Role::Gateway,
            Self::Pester => matches!(role, Role::Operator | Role::Key),
        }
    }
}

impl Fault {
    /// When the nodes are restarted or healed, if ever.
    pub fn until_s(&self) -> Option<f64> {
        self.for_s.map(|for_s| self.at_s + for_s)
    }

    pub fn hits(&self, role: Role, node: usize) -> bool {
        self.role == role && self.nodes.contains(&node)
    }
}

impl Scenario {
    /// Every single reorganization, earliest first. Repeats stop when the load does.
    pub fn reorg_schedule(&self) -> Vec<Reorg> {
        let end_s = self.seconds.max(self.last_due_s());
        let mut all = Vec::new();
        for reorg in &self.reorgs {
            let once = Reorg { every_s: None, ..*reorg };
            all.push(once);
            if let Some(every_s) = reorg.every_s {
                let times = (1..).map(|repeat| reorg.at_s + f64::from(repeat) * every_s);
                all.extend(times.take_while(|&at_s| at_s <= end_s).map(|at_s| Reorg { at_s, ..once }));
            }
        }
        all.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        all
    }

    /// Whether the ledger loses its disk or has a stale replica, and so must run as three replicas.
    pub fn needs_replicas(&self) -> bool {
        let needs_one = |kind| matches!(kind, FaultKind::Wipe | FaultKind::Rewind | FaultKind::Stale);
        self.faults.iter().any(|fault| fault.role == Role::Ledger && needs_one(fault.kind))
    }

    /// How many nodes the ledger has: what the file says, or else the fewest that its faults need.
    pub fn ledger_nodes(&self) -> usize {
        self.ledger.nodes.unwrap_or(if self.needs_replicas() { LEDGER_REPLICAS } else { 1 })
    }

    /// The nodes of a role that no fault ever touches.
    pub fn faultless(&self, role: Role) -> Vec<usize> {
        (0..node_count(role))
            .filter(|&node| !self.faults.iter().any(|fault| fault.hits(role, node)))
            .collect()
    }

    /// Whether enough nodes of a role work at the end of the drain. A slow or late node works,
    /// and so do a spare and a ledger with a stale replica.
    pub fn has_quorum_at_end(&self, role: Role) -> bool {
        let end_s = self.last_due_s() + self.drain_s;
        let lasts = |fault: &Fault| {
            !matches!(fault.kind, FaultKind::Slow | FaultKind::Late | FaultKind::Stale)
                && fault.at_s < end_s
                && fault.until_s().is_none_or(|s| s >= end_s)
        };
        let works = |&node: &usize| !self.faults.iter().any(|fault| fault.hits(role, node) && lasts(fault));
        let spares =
            if role == Role::Operator && self.has_quorum_at_end(Role::Key) { self.spares } else { 0 };
        (0..node_count(role)).filter(works).count() + spares >= nodes_needed(role)
    }

    /// Whether every handle can be accepted in the end, which takes no key node and no gateway.
    pub fn can_accept_at_end(&self) -> bool {
        self.has_quorum_at_end(Role::Operator) && self.has_quorum_at_end(Role::Ledger)
    }

    /// Whether every request can be answered in the end. If not, what still waits is only delayed.
    pub fn quorum_at_end(&self) -> bool {
        self.can_accept_at_end() && self.has_quorum_at_end(Role::Key) && self.has_quorum_at_end(Role::Gateway)
    }
}
