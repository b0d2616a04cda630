//! Puts fronts and relays around the nodes of a planned network.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::runtime::{self, Runtime};
use tokio::sync::watch;
use veilpay_chain::Rpc;
use veilpay_checker::Recorder;
use veilpay_localnet::{Localnet, NodeId, NodePlan, Plan};
use veilpay_scenario::{FaultKind, Role};

use crate::balancer::Balancer;
use crate::behaviour::Signer;
use crate::behaviour::freeze::Freezer;
use crate::behaviour::pester::{self, Calls, Pesterer};
use crate::conduct::Switch;
use crate::endpoint::{self, Backend};
use crate::front::{self, Guard, Notebook};
use crate::intruder::RigAsks;
use crate::relay::{self, ANY_PORT, Link, address_of};

/// Pesterers call as fast as they are answered, and must not take the machine from the nodes.
const PESTER_THREADS: usize = 2;

/// The faults that each node must be made ready for. No other link pays for a relay.
pub type Exposure = BTreeMap<NodeId, Vec<FaultKind>>;

pub struct Rig {
    pub switches: BTreeMap<NodeId, Switch>,
    pub notebook: Notebook,
    /// Of the way from the replica that goes stale to the rest of the ledger.
    pub stale_link: Switch,
    signers: BTreeMap<NodeId, Arc<OnceLock<Signer>>>,
    /// What probes and pesterers have asked of key nodes.
    pub asks: RigAsks,
    pub runtime: runtime::Handle,
    _threads: Threads,
    pesterers: Mutex<Option<Threads>>,
}

/// Proxies have threads of their own, so that a busy load generator does not slow the network down. They
/// have one for each core: a front that falls behind shields its node from the very load that is being tested.
pub struct Threads(Option<Runtime>);

impl Threads {
    pub fn for_proxies() -> Result<(Self, runtime::Handle)> {
        Self::start(std::thread::available_parallelism().map_or(2, usize::from).max(2))
    }

    fn start(count: usize) -> Result<(Self, runtime::Handle)> {
        let mut builder = runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(count).thread_name("front").enable_all().build()?;
        let handle = runtime.handle().clone();
        Ok((Self(Some(runtime)), handle))
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

impl Rig {
    /// Moves the nodes that need it to new ports, and takes over their old ones.
    pub async fn build(mut plan: Plan, exposure: Exposure, recorder: Recorder) -> Result<(Self, Plan)> {
        let (threads, handle) = Threads::for_proxies()?;
        let build = async move {
            let ids: Vec<_> = plan.nodes().map(|node| node.id).collect();
            let kinds = |id| exposure.get(&id).map_or(&[][..], Vec::as_slice);
            for &id in ids.iter().filter(|&&id| has_front(id, kinds(id)) || loses_packets(kinds(id))) {
                plan.node_mut(id).listen = plan.free_address()?;
            }
            let ledger = Rpc::new(plan.direct_ledger_url())?;
            let rig = Self {
                switches: ids.iter().map(|&id| (id, Switch::default())).collect(),
                signers: ids.iter().map(|&id| (id, Arc::default())).collect(),
                notebook: Notebook::open(recorder, ledger, 0),
                stale_link: Switch::default(),
                asks: RigAsks::default(),
                runtime: runtime::Handle::current(),
                _threads: threads,
                pesterers: Mutex::default(),
            };
            let mut ledger_url = plan.ledger_url();
            if kinds(NodeId::LEDGER).contains(&FaultKind::Stale) {
                ledger_url = rig.balance(&mut plan)?;
            }
            for id in ids {
                rig.guard_inward(&plan, id, kinds(id)).await?;
                rig.guard_outward(&mut plan, id, kinds(id), &ledger_url)?;
            }
            Ok((rig, plan))
        };
        handle.spawn(build).await?
    }

    /// Lets the fronts sign, now that the contracts have addresses.
    pub fn arm(&self, net: &Localnet) {
        for (&id, signer) in &self.signers {
            signer.get_or_init(|| Signer {
                network: net.network().clone(),
                identity: net.identity(id).clone(),
            });
        }
    }

    /// Starts the nodes' pesterers, which wait for their faults to begin.
    pub fn start_pesterers(&self, net: &Localnet, exposure: &Exposure) -> Result<()> {
        let ids: Vec<_> = exposure.iter().filter(|(_, kinds)| kinds.contains(&FaultKind::Pester)).collect();
        if ids.is_empty() {
            return Ok(());
        }
        let (threads, handle) = Threads::start(PESTER_THREADS)?;
        let (prepared, calls) = watch::channel(Calls::default());
        handle.spawn(pester::prepare(net.network().clone(), self.notebook.ledger.clone(), prepared));
        for ((&id, _), host) in ids.into_iter().zip(2..) {
            let mut peers = pester::peers(net.network(), id);
            // Recording these replies would load the fronts, which a real network has not, more than the nodes.
            for (peer, url) in &mut peers {
                if !exposure.get(peer).is_some_and(|kinds| loses_packets(kinds) || withholds(kinds)) {
                    *url = net.plan().node(*peer).direct_url();
                }
            }
            // Nodes tell strangers apart by address, and only Linux has many for the loopback without set-up.
            let source = cfg!(target_os = "linux").then(|| IpAddr::from([127, 0, 0, host]));
            let signer = Signer { network: net.network().clone(), identity: net.identity(id).clone() };
            handle.spawn(
                Pesterer {
                    switch: self.switches[&id].clone(),
                    signer,
                    peers,
                    source,
                    asks: self.asks.clone(),
                }
                .run(calls.clone()),
            );
        }
        *self.pesterers.lock() = Some(threads);
        Ok(())
    }

    pub fn stop_pesterers(&self) {
        self.pesterers.lock().take();
    }

    async fn guard_inward(&self, plan: &Plan, id: NodeId, kinds: &[FaultKind]) -> Result<()> {
        let (node, switch) = (plan.node(id), &self.switches[&id]);
        let public = address_of(&node.url)?;
        let mut inner = node.listen;
        if has_front(id, kinds) {
            let guard = Guard::new(id, &node.direct_url(), self.signers[&id].clone(), &self.notebook);
            let listen = if loses_packets(kinds) { ANY_PORT } else { public };
            inner = front::spawn(listen, node.direct_url(), guard, switch.clone()).await?;
        }
        if loses_packets(kinds) {
            relay::spawn(public, inner, Link::Inward, switch.clone())?;
        }
        Ok(())
    }

    /// Gives every node the ledger through load balancers, and returns their URLs. Each has one healthy
    /// replica, and the last one, whose links to the others can be cut.
    fn balance(&self, plan: &mut Plan) -> Result<String> {
        let healthy: Vec<_> = plan.nodes_of(Role::Ledger).cloned().collect();
        let (stale, healthy) =
            healthy.split_last().filter(|_| healthy.len() > 1).context("the ledger has no replica")?;
        let mut urls = Vec::new();
        for other in healthy {
            for (from, to) in [(stale, other), (other, stale)] {
                let link =
                    relay::spawn(ANY_PORT, address_of(&to.url)?, Link::Outward, self.stale_link.clone())?;
                plan.node_mut(from.id).peer_urls.insert(to.id, format!("http://{link}"));
            }
            let (healthy, stale) = (Backend::new(other.url.clone()), Backend::new(stale.direct_url()));
            urls.push(endpoint::spawn(Balancer { healthy, stale, switch: self.stale_link.clone() })?);
        }
        let url = urls.join(",");
        let callers: Vec<_> = plan.nodes().map(|node| node.id).filter(|id| id.role != Role::Ledger).collect();
        callers.into_iter().for_each(|id| plan.node_mut(id).ledger_url = Some(url.clone()));
        Ok(url)
    }

    fn guard_outward(
        &self,
        plan: &mut Plan,
        id: NodeId,
        kinds: &[FaultKind],
        ledger_url: &str,
    ) -> Result<()> {
        let detour = |url: &str, link| {
            let relay = relay::spawn(ANY_PORT, address_of(url)?, link, self.switches[&id].clone())?;
            anyhow::Ok(format!("http://{relay}"))
        };
        let is_operator = id.role == Role::Operator;
        if id.role != Role::Ledger && (loses_packets(kinds) || (is_operator && is_hostile(kinds))) {
            let link = if is_operator { Link::OperatorToLedger } else { Link::Outward };
            let detours = ledger_url.split(',').map(|url| detour(url, link)).collect::<Result<Vec<_>>>()?;
            plan.node_mut(id).ledger_url = Some(detours.join(","));
        }
        if kinds.contains(&FaultKind::Freeze) {
            let urls = plan.node(id).ledger_url.as_deref().unwrap_or(ledger_url).split(',');
            let freeze = |url: &str| {
                endpoint::spawn(Freezer::new(Backend::new(url.into()), self.switches[&id].clone()))
            };
            plan.node_mut(id).ledger_url = Some(urls.map(freeze).collect::<Result<Vec<_>>>()?.join(","));
        }
        if loses_packets(kinds) {
            // Ledgers call only each other, and the rest reach the ledger by the relay above.
            let peers =
                plan.nodes().filter(|peer| (peer.id.role == Role::Ledger) == (id.role == Role::Ledger));
            let way_to = |peer: &NodePlan| plan.node(id).peer_urls.get(&peer.id).unwrap_or(&peer.url).clone();
            let detours = peers.map(|peer| Ok((peer.id, detour(&way_to(peer), Link::Outward)?)));
            plan.node_mut(id).peer_urls = detours.collect::<Result<_>>()?;
        }
        Ok(())
    }
}

pub fn has_front(id: NodeId, kinds: &[FaultKind]) -> bool {
    matches!(id.role, Role::Operator | Role::Key) || is_hostile(kinds)
}

pub fn is_hostile(kinds: &[FaultKind]) -> bool {
    withholds(kinds)
        || kinds.iter().any(|kind| matches!(kind, FaultKind::Lie | FaultKind::Equivocate | FaultKind::Stall))
}

fn withholds(kinds: &[FaultKind]) -> bool {
    kinds.iter().any(|kind| matches!(kind, FaultKind::Withhold | FaultKind::Pester))
}

pub fn loses_packets(kinds: &[FaultKind]) -> bool {
    kinds.iter().any(|kind| matches!(kind, FaultKind::Cut | FaultKind::Slow | FaultKind::Late))
}
