//! Plays a scenario's faults and reorganizations against the clock.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use veilpay_localnet::NodeId;
use veilpay_scenario::{Fault, FaultKind, Scenario};

use crate::saboteur::Saboteur;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Change {
    /// Sorts first, so that a node whose next fault begins as its last one ends gets no moment of health.
    Begin(FaultKind),
    End(FaultKind),
}

pub fn timelines(faults: &[Fault]) -> BTreeMap<NodeId, Vec<(Duration, Change)>> {
    let mut timelines = BTreeMap::<_, Vec<_>>::new();
    for fault in faults {
        for &index in &fault.nodes {
            let timeline = timelines.entry(NodeId { role: fault.role, index }).or_default();
            timeline.push((Duration::from_secs_f64(fault.at_s), Change::Begin(fault.kind)));
            timeline.extend(
                fault.until_s().map(|end_s| (Duration::from_secs_f64(end_s), Change::End(fault.kind))),
            );
            timeline.sort();
        }
    }
    timelines
}

/// Each node has a task of its own, so that copying one's disk does not make another's fault late.
pub fn play(saboteur: &Arc<Saboteur>, scenario: &Scenario, start: Instant, tasks: &mut JoinSet<Result<()>>) {
    for (node, timeline) in timelines(&scenario.faults) {
        let saboteur = saboteur.clone();
        tasks.spawn(async move {
            for (after, change) in timeline {
                sleep_until(start + after).await;
                match change {
                    Change::Begin(kind) => saboteur.inflict(node, kind).await?,
                    Change::End(kind) => saboteur.heal(node, kind).await?,
                }
            }
            Ok(())
        });
    }
    let (saboteur, reorgs, seed) = (saboteur.clone(), scenario.reorg_schedule(), scenario.seed as u64);
    tasks.spawn(async move {
        for (count, reorg) in (0..).zip(reorgs) {
            sleep_until(start + Duration::from_secs_f64(reorg.at_s)).await;
            saboteur.reorganize(reorg.depth, reorg.fate, seed.wrapping_add(count)).await?;
        }
        Ok(())
    });
}

#[cfg(test)]
mod tests {
    use FaultKind::{Kill, Pause};
    use veilpay_scenario::Role;

    use super::*;

    #[test]
    fn back_to_back_faults_leave_no_gap_and_one_without_a_length_never_ends() {
        let fault = |at_s, for_s, kind| Fault { at_s, for_s, role: Role::Key, nodes: vec![2], kind };
        let timelines = timelines(&[fault(5.0, None, Pause), fault(1.0, Some(4.0), Kill)]);
        let changes: Vec<_> =
            timelines[&NodeId::key(2)].iter().map(|&(at, change)| (at.as_secs(), change)).collect();
        assert_eq!(changes, [(1, Change::Begin(Kill)), (5, Change::Begin(Pause)), (5, Change::End(Kill))]);
    }
}
