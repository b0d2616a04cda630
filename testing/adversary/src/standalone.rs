//! One front as a process of its own, for a node on any machine.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;
use veilpay_chain::{Rpc, Tag};
use veilpay_checker::{Record, Recorder, now_ms};
use veilpay_localnet::{NodeId, Role};
use veilpay_node::{CancellationToken, identity_file, network_file};
use veilpay_protocol::{Address, Network};
use veilpay_scenario::FaultKind;

use crate::behaviour::Signer;
use crate::behaviour::pester::{self, Calls, Pesterer};
use crate::conduct::{Conduct, Switch};
use crate::front::{self, Guard, Notebook};
use crate::injection::{Injected, InjectionLog};
use crate::intruder::RigAsks;
use crate::relay::{self, ANY_PORT, Link, address_of};

/// Stands before one operator, key node or gateway, records what leaves it, and can make it misbehave.
#[derive(Clone, Debug, clap::Args)]
pub struct FrontArgs {
    /// The address that the network file gives for the node
    #[arg(long)]
    pub listen: SocketAddr,
    /// Where the node really listens, such as http://127.0.0.1:7001
    #[arg(long)]
    pub node: String,
    /// The network file
    #[arg(long)]
    pub network: PathBuf,
    /// The node's identity key, which says which node this is and signs its lies
    #[arg(long)]
    pub identity: PathBuf,
    /// The folder to record in. To merge records, copy their files into one folder
    #[arg(long)]
    pub history: PathBuf,
    /// The node's ledger endpoint, if it is not the network file's
    #[arg(long)]
    pub ledger: Option<String>,
    // Off by default. Gain: a fault also reaches the node's own calls to the ledger. Not measured. Why off:
    // the node must be set to use it, and it adds a hop. Turn on: for a node that is to lie, or be cut off or
    // slowed. No journal entry covers the flag; journal/faults.md says why a liar's transactions are stopped.
    /// Also relay the ledger here. Set the node's `ledger` to it, and its own calls are cut, slowed or muzzled too
    #[arg(long)]
    pub ledger_listen: Option<SocketAddr>,
    // Off by default. Gain: the node that ships can be made to lie or fail, with no switch in it. Not
    // measured. Why off: a front before an honest node should only record. Turn on: for the bad nodes of a
    // fault test. See journal/faults.md.
    /// How to misbehave; may be repeated. Without it the front only records
    #[arg(long, value_enum)]
    pub behave: Vec<Behaviour>,
    /// Misbehave only after this many seconds
    #[arg(long, default_value_t = 0)]
    pub after_s: u64,
    /// Misbehave only for this many seconds
    #[arg(long)]
    pub for_s: Option<u64>,
    /// The most by which this machine's clock may be off
    #[arg(long, default_value_t = 250)]
    pub clock_error_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Behaviour {
    Lie,
    Equivocate,
    Withhold,
    Stall,
    Pester,
    Spam,
    Slow,
    Late,
    Cut,
}

impl Behaviour {
    /// Spam is no scenario's fault.
    fn fault(self) -> Option<FaultKind> {
        Some(match self {
            Self::Lie => FaultKind::Lie,
            Self::Equivocate => FaultKind::Equivocate,
            Self::Withhold => FaultKind::Withhold,
            Self::Stall => FaultKind::Stall,
            Self::Pester => FaultKind::Pester,
            Self::Slow => FaultKind::Slow,
            Self::Late => FaultKind::Late,
            Self::Cut => FaultKind::Cut,
            Self::Spam => return None,
        })
    }
}

/// Runs until `shutdown`, and then writes out the rest of its record.
pub async fn run_front(args: FrontArgs, shutdown: CancellationToken) -> Result<()> {
    let network = Arc::new(network_file::read(&args.network)?);
    let identity = identity_file::read(&args.identity)?;
    let id = find(&network, identity.address()).context("the network has no node with this identity")?;
    let faults: Vec<_> = args.behave.iter().filter_map(|behaviour| behaviour.fault()).collect();
    for fault in &faults {
        ensure!(fault.applies_to(id.role), "`{}` does not apply to {id}", fault.name());
    }
    let writer = format!("{id}-{}", now_ms());
    let ledger_url = args.ledger.clone().unwrap_or_else(|| network.ledger.clone());
    let recorder = Recorder::create(&args.history, &writer)
        .with_context(|| format!("cannot record in {}", args.history.display()))?;
    let notebook = Notebook::open(recorder.clone(), Rpc::new(&ledger_url)?, args.clock_error_ms);

    let has = |behaviour| args.behave.contains(&behaviour);
    let bad = Conduct {
        lie: has(Behaviour::Lie),
        equivocate: has(Behaviour::Equivocate),
        withhold: has(Behaviour::Withhold) || has(Behaviour::Pester),
        stall: has(Behaviour::Stall),
        pester: has(Behaviour::Pester) && !has(Behaviour::Cut),
        spam: has(Behaviour::Spam),
        slow: has(Behaviour::Slow),
        late: has(Behaviour::Late),
        cut: has(Behaviour::Cut),
        freeze: false,
    };
    let (switch, needs_relay) = (Switch::default(), bad.slow || bad.late || bad.cut);
    let mut pestering = JoinSet::new();
    if bad.pester {
        let (prepared, calls) = watch::channel(Calls::default());
        let pesterer = Pesterer {
            switch: switch.clone(),
            signer: Signer { network: network.clone(), identity: identity.clone() },
            peers: pester::peers(&network, id),
            source: None,
            asks: RigAsks::default(),
        };
        pestering.spawn(pester::prepare(network.clone(), notebook.ledger.clone(), prepared));
        pestering.spawn(pesterer.run(calls));
    }
    let node_url = args.node.trim_end_matches('/').to_owned();
    let guard = Guard::new(id, &node_url, Arc::new(OnceLock::from(Signer { network, identity })), &notebook);
    let listen = if needs_relay { ANY_PORT } else { args.listen };
    let front = front::spawn(listen, node_url, guard, switch.clone()).await?;
    if needs_relay {
        relay::spawn(args.listen, front, Link::Inward, switch.clone())?;
    }
    if let Some(listen) = args.ledger_listen {
        let link = if id.role == Role::Operator { Link::OperatorToLedger } else { Link::Outward };
        let first_endpoint = ledger_url.split(',').next().unwrap_or_default();
        relay::spawn(listen, address_of(first_endpoint)?, link, switch.clone())?;
    }
    tracing::info!("standing before {id} on {}", args.listen);

    let behave = |conduct: Conduct| {
        recorder.record(Record::Note { text: format!("{id}: {conduct:?}") });
        switch.change(|now| *now = conduct);
    };
    let injections = InjectionLog::default();
    let schedule = async {
        sleep(Duration::from_secs(args.after_s)).await;
        behave(bad);
        faults.iter().for_each(|&kind| injections.begin(Injected::fault(id, kind)));
        injections.save(&args.history, &writer)?;
        if let Some(for_s) = args.for_s {
            sleep(Duration::from_secs(for_s)).await;
            behave(Conduct::default());
            faults.iter().for_each(|&kind| injections.heal(Injected::fault(id, kind)));
            injections.save(&args.history, &writer)?;
        }
        std::future::pending::<Result<()>>().await
    };
    let join = async {
        if id.role == Role::Operator {
            let head = notebook.ledger.header(Tag::Latest).await.map_or(u64::MAX, |head| head.number);
            recorder.record(Record::Joined { operator: id.index as u8, head });
        }
    };
    tokio::join!(join, shutdown.run_until_cancelled(schedule)).1.transpose()?;
    pestering.shutdown().await;

    // Nothing may leave after the record ends.
    switch.change(|conduct| conduct.withhold = true);
    notebook.shares.flush().await;
    recorder.flush().context("cannot write the history")
}

fn find(network: &Network, address: Address) -> Option<NodeId> {
    let gateway =
        || network.gateways.iter().position(|gateway| gateway.address == address).map(NodeId::gateway);
    let key_node = || network.key_node_index(address).map(NodeId::key);
    network.operator_index(address).map(NodeId::operator).or_else(key_node).or_else(gateway)
}
