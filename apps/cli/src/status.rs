//! `veilpay status`: verifies a network file's contracts, and asks every node in it how it is.

mod ledger;
mod replicas;
mod spares;
mod votes;

use std::{collections::BTreeSet, fmt, time::Duration};

use anyhow::{Result, anyhow};
use futures::future::{OptionFuture, join_all};
use serde::Serialize;
use serde_json::Value;
use tokio::time::{Instant, sleep};
use veilpay_chain::{Rpc, Tag, without_logins};
use veilpay_node::{Peer, PeerError, READY_FOR};
use veilpay_protocol::Network;

use crate::{exit::Exit, network_arg::NetworkArg, output::Output};
pub use ledger::witnesses;
use ledger::{Heights, heights, highest, runs_own_code, verify};

const PATIENCE: Duration = Duration::from_secs(5);
/// How long a node is given to take in a block that was sealed while we watched, and to reach its peers.
const CATCH_UP: Duration = Duration::from_secs(10);
const MAX_VERSION_CHARS: usize = 40;
const MAX_REASON_CHARS: usize = 80;
const MAX_TROUBLE_CHARS: usize = 200;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: NetworkArg,
    /// How long to wait for the ledger to seal a block and to finalize one
    #[arg(long, value_name = "SECONDS", default_value_t = READY_FOR.as_secs())]
    wait: u64,
}

#[derive(Serialize)]
struct Status {
    /// Whether a request made now can be answered.
    working: bool,
    ledger_url: String,
    /// Absent if no replica that is in touch with a leader answers.
    ledger: Option<Heights>,
    /// Each of the ledger's endpoints.
    replicas: Vec<Node>,
    /// Whether the ledger holds genuine contracts, with the network file's committees.
    contracts_verified: bool,
    /// Whether they run this program's code, if the ledger says.
    runs_own_code: Option<bool>,
    operators: Group,
    spares: spares::Spares,
    key_nodes: Group,
    gateways: Group,
    #[serde(skip_serializing_if = "Option::is_none")]
    change: Option<crate::committee::Underway>,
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
    #[serde(skip_serializing_if = "Option::is_none")]
    version: Option<String>,
    /// The name of the node that answered, if that is not the one that the network file lists.
    #[serde(skip_serializing_if = "Option::is_none")]
    found: Option<String>,
    /// The ready key nodes to which a gateway has no stream.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    unreached: Vec<usize>,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum State {
    Ready,
    CatchingUp,
    /// It says that it is ready, but did not take in a new block, or that one is final.
    Behind,
    /// It holds a block final that the ledger lacks, and waits for the ledger to get that far.
    Ahead,
    /// A replica has lost its leader, or another node reaches too few of those that it reads from.
    CutOff,
    /// It has long been waiting for a part of itself, such as its disk.
    Stalled,
    /// Such an operator still serves what it has.
    NoWorkers,
    /// Key nodes have caught such an operator at a wrong vote, and it has given no right one since.
    Lying,
    /// Key nodes have no stream to such an operator, though it answers here.
    Unreached,
    /// They have one, and its votes do not come.
    NotVoting,
    /// Payslips wait for its votes at every gateway.
    Withholding,
    /// It says that it is ready, but gives no status under its name to show it.
    Silent,
    /// A node of another network, role or seat answers at its URL.
    WrongNode,
    /// A ledger's endpoint cannot read some old block.
    Damaged,
    /// Its final blocks are not those of most of the other endpoints.
    OtherChain,
    Down,
}

/// What a node must show in its status, beyond saying that it is ready.
#[derive(Clone, Copy, Default)]
struct Expected<'a> {
    head: u64,
    finalized: u64,
    /// Streams to operators, for a key node, and to key nodes, for a gateway.
    streams: usize,
    /// The key nodes that are ready, for a gateway. Its streams to others are of no use.
    key_nodes: &'a [usize],
    /// The operators that say that they are ready, for a key node.
    operators: &'a [usize],
}

pub async fn run(args: Args, output: Output) -> Result<()> {
    let (status, verdict) = survey(&args.network.read()?, args.wait).await;
    output.result(&status).and(verdict)
}

/// Fails, with all that `status` would print, unless the network works.
pub async fn check(network: &Network) -> Result<()> {
    let (status, verdict) = survey(network, READY_FOR.as_secs()).await;
    verdict.map_err(|error| anyhow!("{status}{error:#}"))
}

async fn survey(file: &Network, wait_s: u64) -> (Status, Result<()>) {
    let (replicas, network) = replicas::survey(file).await;
    let ask_in_turn = async {
        let ledger = heights(&network.ledger, Duration::from_secs(wait_s)).await;
        let sitting = if ledger.is_some() { self::ledger::committees(&network).await.ok() } else { None };
        let (network, change) = sitting.unwrap_or_else(|| (network.clone(), None));
        let moving = ledger.as_ref().filter(|ledger| ledger.sealing);
        let (head, finalized) = moving.map_or((0, 0), |ledger| (ledger.head, ledger.finalized));
        let expected = Expected { head, finalized, ..Expected::default() };
        // A node is not blamed for lacking a stream to one that is down.
        let after = |group: &Group| Expected { streams: group.ready.min(group.needed), ..expected };
        let mut operators =
            Group::ask(network.operators.threshold, Peer::operators(&network), expected).await;
        let for_key_nodes = Expected { operators: &operators.ready_ones(), ..after(&operators) };
        let mut key_nodes =
            Group::ask(network.key_nodes.threshold, Peer::key_nodes(&network), for_key_nodes).await;
        votes::discount(&mut operators, &mut key_nodes);
        let expected = Expected { key_nodes: &key_nodes.ready_ones(), ..after(&key_nodes) };
        let mut gateways = Group::ask(1, Peer::gateways(&network), expected).await;
        votes::discount_by_gateways(&mut operators, &gateways);
        // The head is read after the nodes have answered, so none can have seen a later block become final.
        let held = [&operators, &key_nodes, &gateways]
            .into_iter()
            .flat_map(|group| &group.nodes)
            .filter_map(Node::finalized)
            .max();
        if moving.is_some()
            && let Some(held) = held
            && let Ok(rpc) = Rpc::new(&network.ledger)
            && let Some(head) = highest(&rpc, Tag::Latest, held).await
        {
            [&mut operators, &mut key_nodes, &mut gateways]
                .into_iter()
                .for_each(|group| group.discount_above(head));
        }
        (ledger, operators, spares::Spares::of(&network, &key_nodes), key_nodes, gateways, change)
    };
    let ((ledger, operators, spares, key_nodes, gateways, change), verified) =
        tokio::join!(ask_in_turn, verify(&network));

    let groups = [&operators, &key_nodes, &gateways];
    let has_ledger = ledger.is_some();
    let (is_sealing, is_finalizing) =
        ledger.as_ref().map_or((false, false), |ledger| (ledger.sealing, ledger.finalizing));
    let contracts_verified = verified.is_ok();
    let runs_own_code = if contracts_verified { runs_own_code(&network).await } else { None };
    let working = is_sealing
        && is_finalizing
        && contracts_verified
        && groups.iter().all(|group| group.ready >= group.needed);
    let mut nodes = groups.iter().flat_map(|group| &group.nodes).chain(&replicas);
    let running = nodes.any(|node| node.state != State::Down);
    let status = Status {
        working,
        ledger_url: without_logins(&file.ledger),
        ledger,
        replicas,
        contracts_verified,
        runs_own_code,
        operators,
        spares,
        key_nodes,
        gateways,
        change,
    };
    if let (true, Err(error)) = (has_ledger, verified) {
        return (status, Err(error.into()));
    }
    let verdict = match (working, running, is_sealing) {
        (true, ..) => Ok(()),
        (_, false, _) => Err(Exit::Down.because("the network is not running")),
        _ if !has_ledger => Err(Exit::Down.because("the ledger does not answer; everything waits until it does")),
        _ if status.ledger.as_ref().is_some_and(Heights::waits_for_witnesses) => {
            Err(Exit::Down.because("too few witnesses answer the ledger; nothing becomes final until more do"))
        }
        (.., false) => Err(Exit::Down.because("the ledger seals no blocks; everything waits until it does")),
        _ if !is_finalizing => Err(Exit::Down.because(format!(
            "no block became final in {wait_s} s, and new payslips wait for that; if this ledger takes longer, raise --wait"
        ))),
        _ => Err(Exit::Down.because("too few nodes are ready; requests wait until more are")),
    };
    (status, verdict)
}

impl Group {
    fn ready_ones(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&index| self.nodes[index].state == State::Ready).collect()
    }

    fn discount(&mut self, index: usize, state: State) {
        self.ready -= usize::from(std::mem::replace(&mut self.nodes[index].state, state) == State::Ready);
    }

    fn discount_above(&mut self, head: u64) {
        for index in 0..self.nodes.len() {
            if self.nodes[index].finalized() > Some(head) {
                self.discount(index, State::Ahead);
            }
        }
    }

    async fn ask(needed: usize, peers: Vec<Peer>, expected: Expected<'_>) -> Self {
        let nodes = join_all(peers.iter().map(|peer| Node::ask(peer, expected))).await;
        Self { ready: nodes.iter().filter(|node| node.state == State::Ready).count(), needed, nodes }
    }
}

impl Node {
    fn new(url: &str, state: State) -> Self {
        Self { url: url.into(), state, status: None, version: None, found: None, unreached: Vec::new() }
    }

    fn finalized(&self) -> Option<u64> {
        self.status.as_ref()?["finalized"].as_u64()
    }

    async fn ask(peer: &Peer, expected: Expected<'_>) -> Self {
        let (url, deadline) = (&peer.url(), Instant::now() + CATCH_UP);
        loop {
            let (ready, status) =
                tokio::join!(peer.get("/readyz?alone", PATIENCE), peer.get("/v1/status", PATIENCE));
            let status: Option<Value> = status.ok().and_then(|body| serde_json::from_slice(&body).ok());
            let state = match ready {
                Ok(_) => status.as_ref().map_or(State::Silent, |status| expected.judge(status)),
                Err(PeerError::Unnamed) => State::Silent,
                Err(PeerError::WrongNode(name)) => {
                    return Self { found: Some(name), ..Self::new(url, State::WrongNode) };
                }
                Err(PeerError::Refused { .. }) if stalled_by(status.as_ref()).is_some() => State::Stalled,
                Err(PeerError::Refused { .. }) => State::CatchingUp,
                Err(_) => State::Down,
            };
            let unreached = status.as_ref().map(|status| expected.unreached(status)).unwrap_or_default();
            let misses_votes = status.as_ref().is_some_and(|it| votes::misses_any(it, expected.operators));
            let may_mend = matches!(state, State::Behind | State::CutOff | State::Silent)
                || (state == State::Ready && (misses_votes || !unreached.is_empty()));
            if !may_mend || Instant::now() >= deadline {
                let version =
                    OptionFuture::from(status.is_some().then(|| peer.get("/version", PATIENCE))).await;
                let version = version
                    .and_then(Result::ok)
                    .map(|text| text.escape_ascii().take(MAX_VERSION_CHARS).map(char::from).collect());
                return Self { status, version, unreached, ..Self::new(url, state) };
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

impl Expected<'_> {
    fn unreached(self, status: &Value) -> Vec<usize> {
        let reached = status["key_nodes_reached"].as_array();
        let is_unreached = |&index: &usize| reached.is_some_and(|reached| !reached.contains(&index.into()));
        self.key_nodes.iter().copied().filter(is_unreached).collect()
    }

    /// The state of a node that says that it is ready.
    fn judge(self, status: &Value) -> State {
        let is_below = |field: &str, least: u64| status[field].as_u64().is_some_and(|value| value < least);
        let spare_key_nodes = self.key_nodes.len().saturating_sub(self.streams);
        if is_below("workers", 1) {
            State::NoWorkers
        } else if is_below("head", self.head) || is_below("finalized", self.finalized) {
            State::Behind
        } else if ["operators_up", "key_nodes_up"].iter().any(|field| is_below(field, self.streams as u64))
            || self.unreached(status).len() > spare_key_nodes
        {
            State::CutOff
        } else {
            State::Ready
        }
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.ledger {
            Some(Heights { head, finalized, sealing, finalizing, .. }) => {
                let stands = match (sealing, finalizing) {
                    (true, true) => "",
                    (true, false) => ", and finalizing nothing",
                    (false, _) => ", and standing still",
                };
                write!(f, "ledger     block {head}, final through {finalized}{stands}")?
            }
            None => write!(f, "ledger     down")?,
        }
        writeln!(f, " ({})", self.ledger_url)?;
        write_those_that_stand_out(f, &self.replicas)?;
        self.ledger.iter().try_for_each(|ledger| ledger.write_witnesses(f))?;
        let code = match self.runs_own_code {
            Some(true) => "this release's code",
            Some(false) => {
                "another release's code, or a release that is not complete (see docs/upgrading.md)"
            }
            None => "the ledger has not said which release's code",
        };
        match self.contracts_verified {
            true => writeln!(f, "contracts  verified: {code}, with the network file's committees")?,
            false => writeln!(f, "contracts  not verified")?,
        }
        write!(f, "operators  {}{}", self.operators, self.spares)?;
        write!(f, "key nodes  {}gateways   {}", self.key_nodes, self.gateways)?;
        self.change.iter().try_for_each(|change| change.fmt(f))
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
        let versions: BTreeSet<_> = self.nodes.iter().filter_map(|node| node.version.as_deref()).collect();
        if !versions.is_empty() {
            write!(f, "; version {}", Vec::from_iter(versions).join(" or "))?;
        }
        writeln!(f)?;
        write_those_that_stand_out(f, &self.nodes)
    }
}

/// In the node's own words, which are not trusted.
fn stalled_by(status: Option<&Value>) -> Option<String> {
    Some(status?["stalled_by"].as_str()?.escape_debug().take(MAX_REASON_CHARS).collect())
}

fn write_those_that_stand_out(f: &mut fmt::Formatter<'_>, nodes: &[Node]) -> fmt::Result {
    if nodes.iter().all(|node| node.state == State::Down) {
        return Ok(());
    }
    for (index, node) in nodes.iter().enumerate() {
        // A member may have registered anything.
        let url = node.url.escape_debug();
        if !node.unreached.is_empty() {
            writeln!(f, "  {index:>2} has no stream to the key nodes {:?} ({url})", node.unreached)?;
        }
        if let Some(own_words) = node.status.as_ref().and_then(|status| status["trouble"].as_str()) {
            let shown: String = own_words.escape_debug().take(MAX_TROUBLE_CHARS).collect();
            writeln!(f, "  {index:>2} {shown} ({url})")?;
        }
        let trouble = match node.state {
            State::Ready => continue,
            State::CatchingUp => "is catching up",
            State::Behind => "is behind the ledger",
            State::Ahead => "holds blocks final that the ledger does not have",
            State::CutOff => "is cut off from its peers",
            State::NoWorkers => "has no workers, and computes nothing",
            State::Stalled => {
                &format!("is stalled, waiting for {}", stalled_by(node.status.as_ref()).unwrap_or_default())
            }
            State::Lying => "signs wrong votes",
            State::Unreached => "is not reached by the key nodes",
            State::NotVoting => "sends the key nodes no votes, or sends them late",
            State::Withholding => "sends the gateways no votes, or wrong ones",
            State::Silent => "does not say who or how it is",
            State::WrongNode => &format!("is another node: {}", node.found.as_deref().unwrap_or_default()),
            State::Damaged => "cannot read an old block: its log is damaged, or its archive is away",
            State::OtherChain => "has another chain than the other endpoints",
            State::Down => "is down",
        };
        writeln!(f, "  {index:>2} {trouble} ({url})")?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_node_that_says_that_it_is_ready_stands_out_if_it_can_answer_nothing_new() {
        let state =
            |status| Expected { head: 7, finalized: 5, streams: 3, ..Expected::default() }.judge(&status);
        let node = |url: &str, status| Node::new(url, state(status));
        let nodes = vec![
            node("a", json!({ "workers": 1, "head": 7, "operators_up": 3, "key_nodes_up": 3 })),
            node("b", json!({ "workers": 0 })),
            node("c", json!({})),
            node("d", json!({ "head": 6 })),
            node("e", json!({ "operators_up": 2 })),
            node("f", json!({ "key_nodes_up": 2 })),
            node("g", json!({ "head": 7, "finalized": 4 })),
        ];
        assert_eq!(
            Group { ready: 2, needed: 3, nodes }.to_string(),
            "2 of 7 ready, 3 needed
   1 has no workers, and computes nothing (b)
   3 is behind the ledger (d)
   4 is cut off from its peers (e)
   5 is cut off from its peers (f)
   6 is behind the ledger (g)
"
        );
    }
}
