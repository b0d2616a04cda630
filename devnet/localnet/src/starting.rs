//! Which nodes a start waits for.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Result, ensure};
use futures::{TryStreamExt, stream::FuturesUnordered};
use veilpay_protocol::Network;

use crate::{
    NodeId, Plan, Role,
    changes::role_of,
    earlier::{key_file_of, needs_one_of},
    nodes::Nodes,
};

/// How long a network that has its quorums waits for one more member.
const GRACE: Duration = Duration::from_secs(30);

pub(crate) async fn start_ledger(nodes: &Nodes) -> Result<()> {
    start(nodes, nodes.plan.nodes_of(Role::Ledger).map(|node| node.id).collect(), |_| false).await.map(drop)
}

/// The members that sit and cannot be started. Fails if a quorum needs them.
pub(crate) fn without_keys(plan: &Plan, sitting: &Network) -> Result<BTreeSet<NodeId>> {
    let keyless =
        plan.keyless(sitting).into_iter().filter(|&(_, address)| role_of(sitting, address).is_some());
    let keyless = BTreeSet::from_iter(keyless.map(|(id, _)| id));
    for role in [Role::Operator, Role::Key] {
        let files = keyless.iter().filter(|id| id.role == role).map(|&id| key_file_of(plan.dir(), id));
        let files = Vec::from_iter(files);
        ensure!(files.len() <= spare_seats(sitting, role), "{}", needs_one_of(plan.dir(), &files));
    }
    Ok(keyless)
}

/// Starts the gateways and all who sit, and gives those that are not ready, with the `keyless`.
///
/// What keeps a member from being ready may need a running network to be mended, as a missed share does.
pub(crate) async fn start_members(
    nodes: &Nodes,
    sitting: &Network,
    keyless: BTreeSet<NodeId>,
) -> Result<BTreeSet<NodeId>> {
    let plan = &nodes.plan;
    // A founder that has lost its seat. Whoever starts newcomers starts the other spares.
    let waiting =
        plan.nodes().filter(|node| sitting.is_spare(node.identity.address()) && !plan.is_newcomer(node.id));
    waiting.map(|node| node.id).try_for_each(|id| nodes.start(id))?;
    let members = plan
        .nodes()
        .filter(|node| node.id.role == Role::Gateway || role_of(sitting, node.identity.address()).is_some());
    let can_do_without = |late: &BTreeSet<NodeId>| {
        let absent = |role| late.union(&keyless).filter(|id| id.role == role).count();
        let has_quorums = late.iter().all(|id| absent(id.role) <= spare_seats(sitting, id.role));
        plan.is_lasting && plan.earlier.is_some() && has_quorums
    };
    Ok(&start(nodes, members.map(|node| node.id).collect(), can_do_without).await? | &keyless)
}

async fn start(
    nodes: &Nodes,
    mut late: BTreeSet<NodeId>,
    can_do_without: impl Fn(&BTreeSet<NodeId>) -> bool,
) -> Result<BTreeSet<NodeId>> {
    late.iter().try_for_each(|&id| nodes.start(id))?;
    // Unordered: if one key node has died, the others never get ready, and must not hide it.
    let mut waits = FuturesUnordered::new();
    for &id in &late {
        waits.push(async move { nodes.wait_ready(id).await.map(|()| id) });
    }
    loop {
        let ready = tokio::select! {
            ready = waits.try_next() => ready?,
            () = tokio::time::sleep(GRACE), if can_do_without(&late) => None,
        };
        let Some(id) = ready else { return Ok(late) };
        late.remove(&id);
    }
}

fn spare_seats(sitting: &Network, role: Role) -> usize {
    match role {
        Role::Operator => sitting.operators.len() - sitting.operators.threshold,
        Role::Key => sitting.key_nodes.len() - sitting.key_nodes.threshold,
        Role::Gateway | Role::Ledger => 0,
    }
}
