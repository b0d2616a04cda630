//! Plays a scenario's changes of the committees.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::{Instant, sleep_until};
use veilpay_localnet::{NodeId, Plan};
use veilpay_scenario::{Role, Scenario};

use crate::{Injected, Saboteur};

/// One `[[replace]]`, with each node that leaves and its successor.
#[derive(Clone)]
pub struct Handover {
    after: Duration,
    role: Role,
    pairs: Vec<(NodeId, NodeId)>,
}

/// Adds the newcomers to `plan`. They are numbered in the order in which the ledger will seat them, as the checker
/// numbers them.
pub fn plan(scenario: &Scenario, plan: &mut Plan) -> Result<Vec<Handover>> {
    let (mut replaces, mut holders) = (scenario.replaces.clone(), BTreeMap::new());
    replaces.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    let mut handovers = Vec::new();
    for mut replace in replaces {
        let (role, mut pairs) = (replace.role, Vec::new());
        replace.nodes.sort_unstable();
        for seat in replace.nodes.into_iter().map(|index| NodeId { role, index }) {
            let newcomer = plan.add_newcomer(role)?;
            pairs.push((holders.insert(seat, newcomer).unwrap_or(seat), newcomer));
        }
        handovers.push(Handover { after: Duration::from_secs_f64(replace.at_s), role, pairs });
    }
    Ok(handovers)
}

/// One change would cancel another, so each waits for the last.
pub async fn play(saboteur: Arc<Saboteur>, handovers: Vec<Handover>, start: Instant) -> Result<()> {
    for Handover { after, role, pairs } in handovers {
        sleep_until(start + after).await;
        let what = Injected::Replace { role, seats: pairs.len() };
        saboteur.injections.begin(what);
        saboteur
            .replace(&pairs)
            .await
            .with_context(|| format!("cannot play the `[[replace]]` at {after:?}"))?;
        saboteur.injections.heal(what);
    }
    Ok(())
}
