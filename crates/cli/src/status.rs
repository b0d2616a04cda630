//! `veilpay status`: verifies a network file's contracts, and asks every node in it how it is.

use std::{fmt, time::Duration};

use anyhow::Result;
use futures::future::join_all;
use serde::Serialize;
use serde_json::Value;
use veilpay_chain::{Rpc, RpcError, Tag, VerifyError, verify_network};
use veilpay_node::{Peer, PeerError};
use veilpay_protocol::Network;

use crate::{exit::Exit, local::NetworkArg, output::Output};

const PATIENCE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: NetworkArg,
}

#[derive(Serialize)]
struct Status {
    /// Whether a request made now can be answered.
    working: bool,
    ledger_url: String,
    /// Absent if the ledger does not answer.
    ledger: Option<Heights>,
    /// Whether the ledger holds this release's contracts, with the network file's committees.
    contracts_verified: bool,
    operators: Group,
    key_nodes: Group,
    gateways: Group,
}

#[derive(Serialize)]
struct Heights {
    head: u64,
    finalized: u64,
}

#[derive(Serialize)]
struct Group {
    ready: usize,
    needed: usize,
    nodes: Vec<Node>,
}

#[derive(Serialize)]
struct Node {
    url: String,
    state: State,
    /// What the node says of itself.
    status: Option<Value>,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum State {
    Ready,
    CatchingUp,
    Down,
}

pub async fn run(args: Args, output: Output) -> Result<()> {
    let network = args.network.read()?;
    let (ledger, verified, operators, key_nodes, gateways) = tokio::join!(
        heights(&network.ledger),
        verify(&network),
        Group::ask(network.operator_quorum, network.operators.iter().map(|node| &node.url)),
        Group::ask(network.key_threshold, network.key_nodes.iter().map(|node| &node.url)),
        Group::ask(1, network.gateways.iter().map(|node| &node.url)),
    );
    let groups = [&operators, &key_nodes, &gateways];
    let contracts_verified = verified.is_ok();
    let working =
        ledger.is_some() && contracts_verified && groups.iter().all(|group| group.ready >= group.needed);
    let running = ledger.is_some() || groups.iter().any(|group| group.ready > 0);
    let (ledger_url, has_ledger) = (network.ledger, ledger.is_some());
    output.result(&Status {
        working,
        ledger_url,
        ledger,
        contracts_verified,
        operators,
        key_nodes,
        gateways,
    })?;
    if has_ledger {
        verified?;
    }
    match (working, running) {
        (true, _) => Ok(()),
        (false, true) => Err(Exit::Down.because("too few nodes are ready; requests wait until more are")),
        (false, false) => Err(Exit::Down.because("the network is not running")),
    }
}

async fn verify(network: &Network) -> Result<(), VerifyError> {
    let rpc = Rpc::new(&network.ledger)?;
    tokio::time::timeout(2 * PATIENCE, verify_network(&rpc, network)).await.map_err(|_| RpcError::TimedOut)?
}

async fn heights(url: &str) -> Option<Heights> {
    let rpc = Rpc::new(url).ok()?;
    let both = async { tokio::try_join!(rpc.header(Tag::Latest), rpc.header(Tag::Finalized)) };
    let (head, finalized) = tokio::time::timeout(PATIENCE, both).await.ok()?.ok()?;
    Some(Heights { head: head.number, finalized: finalized.number })
}

impl Group {
    async fn ask(needed: usize, urls: impl Iterator<Item = &String>) -> Self {
        let nodes = join_all(urls.map(|url| Node::ask(url))).await;
        Self { ready: nodes.iter().filter(|node| node.state == State::Ready).count(), needed, nodes }
    }
}

impl Node {
    async fn ask(url: &str) -> Self {
        let peer = Peer::new(url);
        let (ready, status) = tokio::join!(peer.get("/readyz", PATIENCE), peer.get("/v1/status", PATIENCE));
        let state = match ready {
            Ok(_) => State::Ready,
            Err(PeerError::Refused { .. }) => State::CatchingUp,
            Err(_) => State::Down,
        };
        Self {
            url: url.into(),
            state,
            status: status.ok().and_then(|body| serde_json::from_slice(&body).ok()),
        }
    }

    /// Such an operator is ready all the same, since it still serves what it has.
    fn has_no_workers(&self) -> bool {
        self.status.as_ref().is_some_and(|status| status["workers"] == 0)
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.ledger {
            Some(Heights { head, finalized }) => {
                write!(f, "ledger     block {head}, final through {finalized}")?
            }
            None => write!(f, "ledger     down")?,
        }
        writeln!(f, " ({})", self.ledger_url)?;
        match self.contracts_verified {
            true => {
                writeln!(f, "contracts  verified: this release's code, with the network file's committees")?
            }
            false => writeln!(f, "contracts  not verified")?,
        }
        write!(f, "operators  {}key nodes  {}gateways   {}", self.operators, self.key_nodes, self.gateways)
    }
}

/// One line for the group, and one for each node that stands out.
impl fmt::Display for Group {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} of {} ready, {} needed", self.ready, self.nodes.len(), self.needed)?;
        let backlogs = self.nodes.iter().filter_map(|node| node.status.as_ref()?["backlog"].as_u64());
        if let Some(backlog) = backlogs.max() {
            write!(f, "; longest backlog {backlog} operations")?;
        }
        writeln!(f)?;
        if self.nodes.iter().all(|node| node.state == State::Down) {
            return Ok(());
        }
        for (index, node) in self.nodes.iter().enumerate() {
            match node.state {
                State::Ready if node.has_no_workers() => {
                    writeln!(f, "  {index:>2} has no workers, and computes nothing ({})", node.url)?
                }
                State::Ready => {}
                State::CatchingUp => writeln!(f, "  {index:>2} is catching up ({})", node.url)?,
                State::Down => writeln!(f, "  {index:>2} is down ({})", node.url)?,
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn an_operator_without_workers_stands_out() {
        let node = |url: &str, status| Node { url: url.into(), state: State::Ready, status: Some(status) };
        let nodes = vec![
            node("a", json!({ "workers": 1 })),
            node("b", json!({ "workers": 0 })),
            node("c", json!({})),
        ];
        assert_eq!(
            Group { ready: 3, needed: 3, nodes }.to_string(),
            "3 of 3 ready, 3 needed\n   1 has no workers, and computes nothing (b)\n"
        );
    }
}
