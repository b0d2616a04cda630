//! The report's `attack` and `attacks`, and whether the attacks were real enough for the run to count.

use serde::Serialize;
use veilpay_scenario::AttackKind;

use super::rounded;
use crate::measure::{Fates, Measurements, NEVER_S};

/// All attackers together.
#[derive(Debug, Serialize)]
pub struct Total {
    pub operations: u64,
    /// Those of them that a quota paid for, and their pad.
    pub covered: u64,
    covered_pad_s: f64,
    handles_requested: u64,
    gas: u64,
    /// Of those operations, what an operator held when its figures were read, as a mean.
    computed: f64,
    /// From turning the pad off until every handle was recorded.
    resolved_in_s: f64,
}

#[derive(Debug, Serialize)]
pub struct Attack {
    pub kind: AttackKind,
    form: String,
    pub scheduled: u64,
    #[serde(flatten)]
    pub schedule: Fates,
    pub requests: Fates,
    handles_requested: u64,
    gas: u64,
}

pub fn total(measured: &Measurements) -> Total {
    let (attacked, pad) = (&measured.attacked, &measured.scenario.pad);
    let counts = || attacked.outcomes.iter().map(|outcome| outcome.counts);
    Total {
        operations: attacked.operations.total(),
        covered: attacked.operations.total() - attacked.best_effort.total(),
        covered_pad_s: rounded(attacked.operations.pad_s(pad) - attacked.best_effort.pad_s(pad)),
        handles_requested: counts().map(|counts| counts.handles_requested).sum(),
        gas: counts().map(|counts| counts.gas).sum(),
        computed: rounded(computed(measured) as f64 / measured.operators.len().max(1) as f64),
        resolved_in_s: match attacked.outcomes.is_empty() {
            true => 0.0,
            false => attacked.resolved_in_s.map_or(NEVER_S, rounded),
        },
    }
}

pub fn each(measured: &Measurements) -> Vec<Attack> {
    let attacks = measured.scenario.attacks.iter().zip(&measured.attacked.outcomes);
    attacks
        .map(|(attack, outcome)| Attack {
            kind: attack.kind,
            form: outcome.form.clone(),
            scheduled: attack.stream().count() as u64,
            schedule: outcome.counts.schedule,
            requests: outcome.counts.requests,
            handles_requested: outcome.counts.handles_requested,
            gas: outcome.counts.gas,
        })
        .collect()
}

pub fn errors(measured: &Measurements) -> Vec<String> {
    let (scenario, attacked) = (&measured.scenario, &measured.attacked);
    let mut errors = Vec::new();
    for (index, (attack, outcome)) in each(measured).iter().zip(&attacked.outcomes).enumerate() {
        let (name, sent, scheduled) = (attack.kind.name(), attack.schedule.sent, attack.scheduled);
        errors.extend(outcome.error.iter().map(|error| format!("attack[{index}], {name}: {error}")));
        if 10 * sent < 9 * scheduled {
            errors.push(format!("attack[{index}], {name}, sent {sent} of {scheduled}: under nine tenths"));
        }
    }
    let emits =
        |attack: &Attack| matches!(attack.kind, AttackKind::Junk | AttackKind::Chain) && attack.scheduled > 0;
    if each(measured).iter().any(emits) && !measured.operators.is_empty() && computed(measured) == 0 {
        errors.push("no operator evaluated an attacker's operation while the pad was on".into());
    }
    if !attacked.outcomes.is_empty() && attacked.resolved_in_s.is_none() && scenario.can_accept_at_end() {
        errors.push("ten minutes after the pad was turned off, some handles were still not recorded".into());
    }
    errors
}

fn computed(measured: &Measurements) -> u64 {
    measured.operators.iter().map(|work| work.for_attackers.total()).sum()
}
