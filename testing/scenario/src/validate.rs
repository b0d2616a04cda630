//! Refuses values that no payday can have, naming the field.

use std::fmt::Display;

use crate::{
    Attack, FINALITY_BLOCKS, Fault, FaultKind, LEDGER_REPLICAS, MAX_BATCH, MAX_SPARES, Regions, Replace,
    Role, Scenario, Stream,
};

/// A year. Keeps every time far inside what a `Duration` holds.
const MAX_TIME_S: f64 = 365.0 * 86_400.0;

/// TCP gives up on a connection whose handshake takes much longer.
const MAX_ROUND_TRIP_MS: f64 = 60_000.0;
/// One full packet a second.
const MIN_MBIT_S: f64 = 0.012;

#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    #[error("`{field}` is {value}, but must be {expected}")]
    Impossible { field: String, value: String, expected: String },
}

type Checked = Result<(), ScenarioError>;

fn require(holds: bool, field: impl Display, value: impl Display, expected: impl Display) -> Checked {
    if holds {
        return Ok(());
    }
    let (field, value, expected) = (field.to_string(), value.to_string(), expected.to_string());
    Err(ScenarioError::Impossible { field, value, expected })
}

fn not_negative(field: impl Display, value: f64) -> Checked {
    require(value.is_finite() && value >= 0.0, field, value, "0 or more")
}

fn positive(field: impl Display, value: f64) -> Checked {
    require(value.is_finite() && value > 0.0, field, value, "more than 0")
}

fn time(field: impl Display, value: f64) -> Checked {
    require((0.0..=MAX_TIME_S).contains(&value), field, value, "between 0 and a year")
}

fn share(field: impl Display, value: f64) -> Checked {
    require((0.0..=1.0).contains(&value), field, value, "between 0 and 1")
}

fn stream(table: &str, index: usize, stream: Stream) -> Checked {
    time(format!("{table}[{index}].at_s"), stream.at_s)?;
    time(format!("{table}[{index}].for_s"), stream.for_s)?;
    not_negative(format!("{table}[{index}].per_s"), stream.per_s)
}

fn nodes(field: &str, nodes: &[usize], role: Role, count: usize) -> Checked {
    let (shown, role) = (format!("{nodes:?}"), role.name());
    for (position, node) in nodes.iter().enumerate() {
        require(*node < count, field, &shown, format!("below {count} for the role \"{role}\""))?;
        require(!nodes[..position].contains(node), field, &shown, "free of repeats")?;
    }
    Ok(())
}

fn fault(index: usize, fault: &Fault, ledger_nodes: usize) -> Checked {
    let field = |name| format!("fault[{index}].{name}");
    time(field("at_s"), fault.at_s)?;
    fault.for_s.map_or(Ok(()), |for_s| time(field("for_s"), for_s))?;
    require(!fault.nodes.is_empty(), field("nodes"), "empty", "a list of node indices")?;
    let count = if fault.role == Role::Ledger { ledger_nodes } else { crate::node_count(fault.role) };
    nodes(&field("nodes"), &fault.nodes, fault.role, count)?;
    let names_the_ledger = fault.kind != FaultKind::Stale || fault.nodes == [0];
    require(
        names_the_ledger,
        field("nodes"),
        format!("{:?}", fault.nodes),
        "[0], which stands for the whole ledger",
    )?;
    let expected = match (fault.role, fault.kind) {
        (Role::Ledger, _) => "kill, pause, cut, wipe, rewind or stale: the ledger is trusted not to lie",
        (_, FaultKind::Stale) => "another kind: only the ledger has replicas",
        (_, FaultKind::Freeze) => "another kind: only key nodes freeze",
        (_, FaultKind::Stall) => "another kind: only gateways stall",
        _ => "another kind: only operators and key nodes pester",
    };
    require(fault.kind.applies_to(fault.role), field("kind"), fault.kind.name(), expected)
}

fn attack(index: usize, attack: &Attack) -> Checked {
    stream("attack", index, attack.stream())?;
    positive(format!("attack[{index}].accounts"), attack.accounts as f64)?;
    not_negative(format!("attack[{index}].quota_s"), attack.quota_s)
}

fn replace(index: usize, replace: &Replace) -> Checked {
    let field = |name| format!("replace[{index}].{name}");
    time(field("at_s"), replace.at_s)?;
    let role = replace.role;
    require(matches!(role, Role::Operator | Role::Key), field("role"), role.name(), "operator or key")?;
    let expected = "a list of node indices: only key nodes have shares to refresh";
    require(role == Role::Key || !replace.nodes.is_empty(), field("nodes"), "empty", expected)?;
    nodes(&field("nodes"), &replace.nodes, role, crate::node_count(role))
}

fn regions(Regions { round_trip_ms, loss, mbit_s }: Regions) -> Checked {
    let is_possible = round_trip_ms.iter().all(|ms| (0.0..=MAX_ROUND_TRIP_MS).contains(ms));
    let expected = format!("three times between 0 and {MAX_ROUND_TRIP_MS}");
    require(is_possible, "regions.round_trip_ms", format!("{round_trip_ms:?}"), expected)?;
    require((0.0..1.0).contains(&loss), "regions.loss", loss, "a share: 0 or more, and less than 1")?;
    require(
        mbit_s.is_finite() && mbit_s >= MIN_MBIT_S,
        "regions.mbit_s",
        mbit_s,
        format!("{MIN_MBIT_S} or more"),
    )
}

impl Scenario {
    /// Parsing calls this. Call it again after changing a field by hand.
    pub fn validate(&self) -> Checked {
        require(!self.name.is_empty(), "name", "empty", "a name")?;
        positive("seconds", self.seconds)?;
        time("seconds", self.seconds)?;
        time("drain_s", self.drain_s)?;
        positive("ledger.block_ms", self.ledger.block_ms as f64)?;
        let ledger_nodes = self.ledger_nodes();
        require([1, LEDGER_REPLICAS].contains(&ledger_nodes), "ledger.nodes", ledger_nodes, "1 or 3")?;
        let expected = "3, since a fault wipes or rewinds the ledger, or makes a replica stale";
        require(ledger_nodes > 1 || !self.needs_replicas(), "ledger.nodes", ledger_nodes, expected)?;
        require(self.spares <= MAX_SPARES, "spares", self.spares, format!("at most {MAX_SPARES}"))?;
        self.regions.map_or(Ok(()), regions)?;
        positive("pad.slots", self.pad.slots as f64)?;
        not_negative("pad.add_ms", self.pad.add_ms)?;
        not_negative("pad.mul_ms", self.pad.mul_ms)?;
        not_negative("pad.input_ms", self.pad.input_ms)?;
        self.validate_payroll()?;
        self.validate_side_load()?;
        for (index, reorg) in self.reorgs.iter().enumerate() {
            let field = |name| format!("reorg[{index}].{name}");
            time(field("at_s"), reorg.at_s)?;
            let expected = format!("between 1 and {FINALITY_BLOCKS}: older blocks are final");
            require((1..=FINALITY_BLOCKS).contains(&reorg.depth), field("depth"), reorg.depth, expected)?;
            if let Some(every_s) = reorg.every_s {
                require((0.001..=MAX_TIME_S).contains(&every_s), field("every_s"), every_s, "0.001 or more")?;
            }
        }
        self.attacks.iter().enumerate().try_for_each(|(index, each)| attack(index, each))?;
        self.replaces.iter().enumerate().try_for_each(|(index, each)| replace(index, each))?;
        self.faults.iter().enumerate().try_for_each(|(index, each)| fault(index, each, ledger_nodes))
    }

    fn validate_payroll(&self) -> Checked {
        let (firms, pay) = (&self.firms, &self.pay);
        positive("firms.count", firms.count as f64)?;
        require(firms.workers >= firms.count, "firms.workers", firms.workers, "at least `firms.count`")?;
        not_negative("firms.zipf", firms.zipf)?;
        let expected = format!("between 1 and {MAX_BATCH}");
        require((1..=MAX_BATCH).contains(&pay.batch), "pay.batch", pay.batch, expected)?;
        pay.starts.iter().try_for_each(|&weight| not_negative("pay.starts", weight))?;
        let total: f64 = pay.starts.iter().sum();
        let starts = format!("{:?}", pay.starts);
        require(total > 0.0 && total.is_finite(), "pay.starts", starts, "weights with a positive sum")?;
        let pace = pay.firm_workers_per_s;
        positive("pay.firm_workers_per_s", pace)?;
        let longest_s = firms.workers as f64 * pay.runs as f64 / pace;
        require(longest_s <= MAX_TIME_S, "pay.firm_workers_per_s", pace, "enough to finish within a year")?;
        share("pay.payslip_share", pay.payslip_share)?;
        share("pay.statement_share", pay.statement_share)
    }

    fn validate_side_load(&self) -> Checked {
        for (index, chain) in self.chains.iter().enumerate() {
            time(format!("chain[{index}].at_s"), chain.at_s)?;
        }
        for (table, streams) in
            [("hot", &self.hots), ("revoke", &self.revokes), ("bad_input", &self.bad_inputs)]
        {
            streams.iter().enumerate().try_for_each(|(index, &each)| stream(table, index, each))?;
        }
        for (index, flood) in self.floods.iter().enumerate() {
            stream("flood", index, flood.stream())?;
            not_negative(format!("flood[{index}].zipf"), flood.zipf)?;
            share(format!("flood[{index}].forbidden_share"), flood.forbidden_share)?;
        }
        for (index, credit) in self.credits.iter().enumerate() {
            stream("credit", index, credit.stream())?;
            share(format!("credit[{index}].over_limit_share"), credit.over_limit_share)?;
        }
        Ok(())
    }
}
