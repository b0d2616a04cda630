//! A running local network.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::PathBuf,
    process::ExitStatus,
    sync::Arc,
    time::Duration,
};

use alloy_primitives::{Address, Bytes, U256, uint};
use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rustix::process::Signal;
use serde_json::json;
use veilpay_chain::{Rpc, Sender, Tag, Watcher};
use veilpay_node::network_file;
use veilpay_protocol::{
    Identity, Network,
    abi::Committees::{Change, isBarredCall},
};

use crate::{
    NodeId, NodePlan, Pad, Plan, Role,
    changes::{self, role_of},
    deployment::{self, Deployment},
    earlier::{follow_the_ledgers_upgrade, on_another_ledger},
    launch,
    nodes::{Nodes, PATIENCE, POLL},
    plan::CHANGE_DELAY_S,
    release,
    starting::{start_ledger, start_members, without_keys},
    upgrade, witness,
};

/// 10,000 ether, the gas of a whole payday at a gwei.
const GAS_MONEY_WEI: U256 = uint!(10_000_000_000_000_000_000_000_U256);
/// A ledger that halts fails calls before it ends, and its own reason is the one to give.
const HALTING_TIME: Duration = Duration::from_secs(2);
/// Names the factory of the code that a start has last deployed for its folder.
const RELEASE_FILE: &str = "release";

/// Dropping it kills every node, and so does the end of this process. The folder stays.
pub struct Localnet {
    network: Arc<Network>,
    rpc: Rpc,
    watcher: Watcher,
    funder: Sender,
    nodes: Nodes,
    absent: BTreeSet<NodeId>,
}

impl Plan {
    /// Starts the ledger, deploys the contracts unless they are there, starts every other node, and waits
    /// until the key is active and all are ready, but for the [absent](Localnet::absent).
    pub async fn start(self) -> Result<Localnet> {
        Localnet::launch(self).await
    }
}

impl Localnet {
    async fn launch(plan: Plan) -> Result<Self> {
        witness::keep_outside(&plan)?;
        let mut nodes = Nodes::new(plan)?;
        start_ledger(&nodes).await?;

        // Not the advertised URL: set-up must work whatever a test puts in front of the ledger.
        let rpc = Rpc::new(nodes.plan.direct_ledger_url())?;
        veilpay_chain::check_fitness(&rpc).await?;
        follow_the_ledgers_upgrade(&mut nodes.plan, &rpc).await?;
        let plan = &nodes.plan;
        let watcher = Watcher::start(rpc.clone()).await.context("cannot reach the ledger")?;
        let funder = Sender::new(&watcher, Arc::new(plan.funder().clone()));

        let members = || plan.nodes().filter(|node| node.id.role != Role::Ledger);
        let committee = plan.committee(&BTreeMap::new());
        let earlier = earlier_deployment(plan, &rpc).await?;
        let set_up = async {
            deployment::fund(&funder, &new_accounts(plan), GAS_MONEY_WEI).await?;
            if let Some(old) = plan.earlier.as_ref().filter(|old| old.needs_upgrade()) {
                without_keys(plan, old)?;
                tracing::info!("upgrading the network");
                let network = upgrade::deploy(&funder, old, CHANGE_DELAY_S).await?;
                return upgrade::carry(&funder, &network).await.map(|()| Deployment::from(&network));
            }
            if let Some(deployment) = earlier {
                return Ok(deployment);
            }
            tracing::info!("deploying the contracts");
            deployment::deploy(&funder, &committee).await
        };
        let set_up = async {
            tokio::select! {
                deployment = set_up => deployment,
                error = watcher.blinded() => Err(error).context("the ledger keeps refusing a block's receipts"),
            }
        };
        let deployment = tokio::time::timeout(PATIENCE, set_up).await.with_context(|| {
            format!("the ledger has not made the network's transactions final after {PATIENCE:?}")
        })??;
        let network = plan.network(&BTreeMap::new(), deployment);
        let sitting = rpc.sitting_with_urls(&network, Tag::Head, |_| true).await?;
        let keyless = without_keys(plan, &sitting)?;
        launch::forget_earlier_ledger(plan)?;
        network_file::write(&plan.network_file(), &network)?;

        tracing::info!("starting {} nodes, and waiting for the key", members().count());
        members().try_for_each(|node| launch::configure(plan, node, &network))?;
        let create_token = async {
            let Some(dollars) = plan.test_dollars(&network.contracts) else { return Ok(()) };
            let created = async {
                while release::awaits_operators(&rpc, &network).await.unwrap_or(true) {
                    tokio::time::sleep(POLL).await;
                }
                dollars.create(&funder).await
            };
            let created = tokio::time::timeout(PATIENCE, created).await;
            created.context("the test dollars have not become final")?.context("cannot create test dollars")
        };
        let started = async {
            let started = tokio::try_join!(
                start_members(&nodes, &sitting, keyless),
                nodes.start_registrar(),
                create_token
            );
            if started.is_err() {
                tokio::time::sleep(HALTING_TIME).await;
            }
            started
        };
        let (absent, ..) = tokio::select! {
            started = started => started?,
            ended = nodes.end_of_a_ledger() => return Err(ended),
        };
        let adopted = async {
            while veilpay_chain::check_adoption(&rpc, &network).await.is_err() {
                tokio::time::sleep(POLL).await;
            }
        };
        tokio::time::timeout(PATIENCE, adopted).await.context("the key nodes have not registered")?;
        Ok(Self { network: Arc::new(network), rpc, watcher, funder, nodes, absent })
    }

    /// The members without which it has started, since they have no key or did not get ready.
    pub fn absent(&self) -> &BTreeSet<NodeId> {
        &self.absent
    }

    pub fn plan(&self) -> &Plan {
        &self.nodes.plan
    }

    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    pub fn network_file(&self) -> PathBuf {
        self.plan().network_file()
    }

    pub fn identity(&self, id: NodeId) -> &Identity {
        &self.plan().node(id).identity
    }

    /// The ledger itself, whatever stands at its advertised URL.
    pub fn rpc(&self) -> &Rpc {
        &self.rpc
    }

    pub fn watcher(&self) -> &Watcher {
        &self.watcher
    }

    pub fn funder(&self) -> &Sender {
        &self.funder
    }

    /// Gives each account plenty of gas money, and returns once that is in a block.
    pub async fn fund(&self, accounts: &[Address]) -> Result<()> {
        deployment::fund(&self.funder, accounts, GAS_MONEY_WEI).await
    }

    /// Starts a node that is not running. See [`wait_ready`](Self::wait_ready).
    pub fn start(&self, id: NodeId) -> Result<()> {
        self.nodes.start(id)
    }

    /// Waits until the node says that it has caught up, and fails if it ends instead.
    pub async fn wait_ready(&self, id: NodeId) -> Result<()> {
        self.nodes.wait_ready(id).await
    }

    /// SIGKILL, if it is running. The process is gone on return.
    pub fn kill(&self, id: NodeId) {
        drop(self.nodes.take(id));
    }

    /// SIGTERM. There is no status if it was not running, or had to be killed after all.
    pub async fn terminate(&self, id: NodeId) -> Option<ExitStatus> {
        self.nodes.terminate(id).await
    }

    pub fn signal(&self, id: NodeId, signal: Signal) -> Result<()> {
        self.nodes.signal(id, signal)
    }

    pub fn pause(&self, id: NodeId) -> Result<()> {
        self.nodes.signal(id, Signal::STOP)
    }

    pub fn resume(&self, id: NodeId) -> Result<()> {
        self.nodes.signal(id, Signal::CONT)
    }

    /// Kills the node and deletes its data folder. Its configuration and identity stay.
    pub fn wipe(&self, id: NodeId) -> Result<()> {
        self.kill(id);
        let data = self.plan().node(id).data_dir();
        if data.exists() {
            fs::remove_dir_all(&data).with_context(|| format!("cannot delete {}", data.display()))?;
        }
        Ok(())
    }

    /// The node's process id, while it runs.
    pub fn pid(&self, id: NodeId) -> Option<u32> {
        self.nodes.pid(id)
    }

    /// How the node ended, if it did so by itself.
    pub fn exit_status(&self, id: NodeId) -> Option<ExitStatus> {
        self.nodes.exit_status(id)
    }

    /// Changes an operator's costs: at once if it is running, and for its later starts.
    pub fn set_pad(&self, operator: usize, pad: Pad) -> Result<()> {
        let id = NodeId::operator(operator);
        launch::rewrite_pad(&self.plan().node(id).config_file(), pad)?;
        if self.pid(id).is_some() { self.nodes.signal(id, Signal::HUP) } else { Ok(()) }
    }

    /// Gives the seat of the first of each pair to the second, a [newcomer](Plan::add_newcomer), and stops the first.
    /// All must have one role. With no pairs it refreshes the key nodes' shares.
    pub async fn replace(&self, pairs: &[(NodeId, NodeId)]) -> Result<()> {
        let (sitting, _) = self.rpc.sitting(&self.network, Tag::Finalized).await?;
        let addresses: Vec<_> = pairs
            .iter()
            .map(|&(old, new)| (self.identity(old).address(), self.identity(new).address()))
            .collect();
        let change = match pairs {
            [] => changes::same_roster(&sitting, Role::Key),
            _ => changes::replacement(&sitting, &addresses)?,
        };
        self.fund(&Vec::from_iter(addresses.iter().map(|&(_, new)| new))).await?;
        pairs.iter().try_for_each(|&(_, new)| self.start(new))?;

        let seated = async {
            self.approve(&sitting, &change).await?;
            while !self.rpc.is_outdated(&sitting).await.unwrap_or(false) {
                tokio::time::sleep(POLL).await;
            }
            anyhow::Ok(())
        };
        tokio::time::timeout(PATIENCE, seated).await.context("the change has not ended")??;
        pairs.iter().for_each(|&(old, _)| self.kill(old));
        try_join_all(pairs.iter().map(|&(_, new)| self.wait_ready(new))).await.map(drop)
    }

    /// Starts these [newcomers](Plan::add_newcomer), and has the key nodes admit them as spares. It leaves out any that
    /// has a seat or has lost one for lying, and those for which there is no room.
    pub async fn admit_spares(&self, newcomers: &[NodeId]) -> Result<()> {
        let sitting = self.rpc.sitting_with_urls(&self.network, Tag::Finalized, |_| true).await?;
        let (contract, mut spares) = (self.network.contracts.committees, Vec::new());
        for &id in newcomers {
            let account = self.identity(id).address();
            if role_of(&sitting, account).is_none()
                && !sitting.is_spare(account)
                && !self.rpc.call(contract, &isBarredCall { account }, Tag::Finalized).await?
                && sitting.spares.len() + spares.len() < sitting.most_spares()
            {
                spares.push(account);
            }
        }
        self.fund_the_penniless(&spares).await?;
        newcomers.iter().filter(|&&id| self.pid(id).is_none()).try_for_each(|&id| self.start(id))?;
        let admitted =
            async { changes::admit(&self.approvers(&sitting).await?, &self.network, &spares).await };
        tokio::time::timeout(PATIENCE, admitted).await.context("the spares have not been admitted")?
    }

    /// Whether the contracts run this program's code, as a network does that it has made or released code for.
    pub async fn runs_own_code(&self) -> Result<bool> {
        Ok(release::runs_own_code(&self.rpc, &self.network).await?)
    }

    /// Has the key nodes release this program's code, and waits until it runs. It goes on from an interrupted try.
    pub async fn release_own_code(&self) -> Result<()> {
        let released = async {
            let factory = match self.own_release().await? {
                Some(factory) => factory,
                None => release::deploy(&self.funder).await?,
            };
            fs::write(self.plan().dir().join(RELEASE_FILE), factory.to_string())?;
            let (sitting, _) = self.rpc.sitting(&self.network, Tag::Finalized).await?;
            let change = release::change(factory);
            if let Some((serial, begun)) = changes::under_way(&self.rpc, &sitting).await? {
                ensure!(begun == change, "a release would cancel change {serial}, which is under way");
            } else if !release::is_running(&self.rpc, &self.network, factory).await? {
                self.approve(&sitting, &change).await?;
            }
            while !self.runs_own_code().await.unwrap_or(false) {
                tokio::time::sleep(POLL).await;
            }
            anyhow::Ok(())
        };
        tokio::time::timeout(PATIENCE, released).await.context("the new code does not run yet")?
    }

    /// The factory from which an earlier start has deployed this very code.
    async fn own_release(&self) -> Result<Option<Address>> {
        let noted = fs::read_to_string(self.plan().dir().join(RELEASE_FILE)).ok();
        let Some(factory) = noted.and_then(|it| it.parse().ok()) else { return Ok(None) };
        Ok(release::is_deployed(&self.rpc, factory).await?.then_some(factory))
    }

    async fn approve(&self, sitting: &Network, change: &Change) -> Result<()> {
        let key_nodes = self.approvers(sitting).await?;
        try_join_all(key_nodes.iter().map(|node| changes::approve(node, sitting, change))).await.map(drop)
    }

    /// Every sitting key node that runs here.
    async fn approvers(&self, sitting: &Network) -> Result<Vec<Sender>> {
        let key_nodes = self
            .plan()
            .nodes_of(Role::Key)
            .filter(|node| role_of(sitting, node.identity.address()).is_some());
        let key_nodes = key_nodes.filter(|node| self.pid(node.id).is_some());
        let key_nodes: Vec<_> =
            key_nodes.map(|node| Sender::new(&self.watcher, Arc::new(node.identity.clone()))).collect();
        // A restore may have taken a newcomer's gas back.
        self.fund_the_penniless(&Vec::from_iter(key_nodes.iter().map(Sender::address))).await?;
        Ok(key_nodes)
    }

    async fn fund_the_penniless(&self, accounts: &[Address]) -> Result<()> {
        let balances = try_join_all(accounts.iter().map(|&it| self.rpc.balance(it, Tag::Head))).await?;
        let penniless = accounts.iter().zip(balances).filter(|(_, balance)| balance.is_zero());
        let penniless = Vec::from_iter(penniless.map(|(&account, _)| account));
        if penniless.is_empty() { Ok(()) } else { self.fund(&penniless).await }
    }

    /// Kills the registrar, which is the relayer too, and starts it again.
    pub async fn restart_registrar(&self) -> Result<()> {
        self.nodes.start_registrar().await
    }

    /// Shuts every node down cleanly.
    pub async fn stop(&self) {
        self.nodes.terminate_all().await;
    }
}

/// The contracts of an earlier start in the same folder.
async fn earlier_deployment(plan: &Plan, rpc: &Rpc) -> Result<Option<Deployment>> {
    let Some(old) = &plan.earlier else { return Ok(None) };
    let code: Bytes = rpc.request("eth_getCode", json!([old.contracts.executor, Tag::Latest])).await?;
    ensure!(!code.is_empty(), "{}", on_another_ledger(plan.dir(), old));
    Ok(Some(old.into()))
}

/// The nodes' accounts that no earlier start has given gas.
fn new_accounts(plan: &Plan) -> Vec<Address> {
    let address = |node: &NodePlan| node.identity.address();
    match &plan.earlier {
        Some(old) => plan.nodes_of(Role::Gateway).skip(old.gateways.len()).map(address).collect(),
        None => {
            let members = plan.nodes().filter(|node| node.id.role != Role::Ledger).map(address);
            members.chain(plan.registrar.as_ref().map(|registrar| registrar.account)).collect()
        }
    }
}
