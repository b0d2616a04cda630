//! Where the network runs: on this machine behind fronts, or wherever someone else started it.

use std::{collections::BTreeMap, fs, path::Path, sync::Arc};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tempfile::TempDir;
use veilpay_adversary::{Injected, InjectionLog, Testbed, Witness};
use veilpay_chain::Rpc;
use veilpay_checker::{Record, Recorder};
use veilpay_localnet::{NodeId, Options, Registrar};
use veilpay_node::{Peer, usage::Usage};
use veilpay_protocol::{Identity, Network};
use veilpay_scenario::{OPERATORS, Pad, Role, Scenario};

use crate::{
    context::LoadContext,
    measure::{Probe, on_runtime},
};

pub struct Target {
    pub network: Arc<Network>,
    pub funder: Arc<Identity>,
    /// Only a network that was started elsewhere may have none.
    pub registrar: Option<Arc<Identity>>,
    kind: Kind,
}

enum Kind {
    /// The nodes are dropped before their folder is.
    Here {
        testbed: Testbed,
        _folder: TempDir,
    },
    Elsewhere {
        witness: Option<Witness>,
        control: Option<Rpc>,
        reorgs: Arc<InjectionLog>,
    },
}

/// The CPU time so far of each process of the network, by its id.
pub type CpuTimes = BTreeMap<u32, (Role, f64)>;

impl Target {
    /// Starts all nodes, unpadded until [`Self::pad_on`].
    pub async fn start(scenario: &Scenario, recorder: Recorder) -> Result<Self> {
        let folder = TempDir::with_prefix("veilpay-bench-")?;
        let registrar = Arc::new(Identity::generate(&mut rand::thread_rng()));
        let options = Options {
            pad: unpadded(scenario.pad),
            registrar: Registrar::Account(registrar.address()),
            ..Options::default()
        };
        let testbed = Testbed::start(folder.path(), options, scenario, recorder).await?;
        let (network, funder) = (testbed.net().network().clone(), testbed.net().plan().funder().clone());
        Ok(Self {
            network,
            funder: Arc::new(funder),
            registrar: Some(registrar),
            kind: Kind::Here { testbed, _folder: folder },
        })
    }

    pub fn join(
        network: Network,
        funder: Identity,
        registrar: Option<Identity>,
        control: Option<&str>,
        recorder: Recorder,
    ) -> Result<Self> {
        ensure!(
            network.registrar == registrar.as_ref().map(Identity::address),
            "--registrar must be the key of the network's registrar, and given only if it has one"
        );
        let network = Arc::new(network);
        let witness = Some(Witness::start(network.clone(), Rpc::new(&network.ledger)?, recorder));
        let control = control.map(Rpc::new).transpose()?;
        Ok(Self {
            network,
            funder: Arc::new(funder),
            registrar: registrar.map(Arc::new),
            kind: Kind::Elsewhere { witness, control, reorgs: Arc::default() },
        })
    }

    fn testbed(&self) -> Option<&Testbed> {
        match &self.kind {
            Kind::Here { testbed, .. } => Some(testbed),
            Kind::Elsewhere { .. } => None,
        }
    }

    pub fn is_here(&self) -> bool {
        self.testbed().is_some()
    }

    pub fn probes(&self, operators: impl IntoIterator<Item = usize>) -> Vec<Probe> {
        let probe = |index: usize| {
            let operator = self.network.operators.get(index)?;
            let (id, net) = (NodeId::operator(index), self.testbed().map(Testbed::net));
            let peer =
                Peer::new(net.map_or_else(|| operator.url.clone(), |net| net.plan().node(id).direct_url()));
            let nodes = net.into_iter().flat_map(|net| net.plan().nodes());
            let seats = nodes.filter(|node| node.id.role == Role::Key).map(|node| {
                peer.clone().calling_as(
                    self.network.clone(),
                    Arc::new(node.identity.clone()),
                    operator.address,
                )
            });
            let callers = seats.chain([peer.clone()]).collect();
            Some(Probe { index, peer, callers, pid: net.and_then(|net| net.pid(id)) })
        };
        operators.into_iter().filter_map(probe).collect()
    }

    /// Behind their fronts, if those are on this machine.
    pub fn key_nodes(&self) -> Vec<Peer> {
        match self.testbed() {
            Some(testbed) => {
                testbed.net().plan().nodes_of(Role::Key).map(|node| Peer::new(node.direct_url())).collect()
            }
            None => self.network.key_nodes.iter().map(|node| Peer::new(&node.url)).collect(),
        }
    }

    /// What the probes and pesterers on this machine have asked of key nodes.
    pub fn rig_asks(&self) -> u64 {
        self.testbed().map_or(0, |testbed| testbed.asks().count())
    }

    pub fn cpu_times(&self) -> CpuTimes {
        let Some(net) = self.testbed().map(Testbed::net) else { return CpuTimes::new() };
        let running = net.plan().nodes().filter_map(|node| Some((net.pid(node.id)?, node.id.role)));
        running.filter_map(|(pid, role)| Some((pid, (role, Usage::of(pid)?.cpu_s)))).collect()
    }

    /// The last step before the clock starts. Elsewhere, whoever runs the operators takes it.
    pub async fn pad_on(&self, pad: Pad) -> Result<()> {
        let Some(testbed) = self.testbed() else { return Ok(()) };
        (0..OPERATORS).try_for_each(|operator| testbed.net().set_pad(operator, pad))?;
        testbed.prepare().await
    }

    /// Lets the operators work off what attackers left. Elsewhere, whoever runs them does this too.
    pub fn pad_off(&self, pad: Pad) -> Result<()> {
        let Some(testbed) = self.testbed() else { return Ok(()) };
        (0..OPERATORS).try_for_each(|operator| testbed.net().set_pad(operator, unpadded(pad)))
    }

    /// Starts the scenario's faults and reorganizations, and says which of them are not played from here.
    pub fn play_faults(&self, ctx: &Arc<LoadContext>) -> Vec<String> {
        let scenario = &ctx.population.scenario;
        let mut notes = Vec::new();
        match &self.kind {
            Kind::Here { testbed, .. } => {
                testbed.play(scenario, ctx.clock().instant(0.0));
                testbed.probe(ctx.probe.clone());
                ctx.time_queue("fronts", on_runtime(testbed.fronts().clone()));
            }
            Kind::Elsewhere { control, reorgs, .. } => {
                match control {
                    Some(control) => ctx.spawn(reorganize(ctx.clone(), control.clone(), reorgs.clone())),
                    None if scenario.reorgs.is_empty() => {}
                    None => notes
                        .push("no control port was given, so the benchmark forced no reorganization".into()),
                }
                if !scenario.faults.is_empty() {
                    notes.push("the faults were left to whoever ran the network".into());
                }
            }
        }
        notes
    }

    /// The faults and reorganizations that were inflicted from here.
    pub fn injections(&self) -> &InjectionLog {
        match &self.kind {
            Kind::Here { testbed, .. } => testbed.injections(),
            Kind::Elsewhere { reorgs, .. } => reorgs,
        }
    }

    /// Completes the history, and gives what went wrong with the network that no fault explains.
    pub async fn finish(&mut self) -> Result<Vec<String>> {
        match &mut self.kind {
            Kind::Here { testbed, .. } => testbed.finish().await,
            Kind::Elsewhere { witness, .. } => {
                witness.take().context("the history is finished already")?.finish().await.map(|()| Vec::new())
            }
        }
    }

    /// Kills the nodes and deletes their data, all but their logs.
    pub fn close(self, logs: &Path) -> Result<()> {
        let Some(net) = self.testbed().map(Testbed::net) else { return Ok(()) };
        fs::create_dir_all(logs)?;
        for node in net.plan().nodes() {
            net.kill(node.id);
            fs::copy(node.log_file(), logs.join(format!("{}-{}.log", node.id.role.name(), node.id.index)))?;
        }
        Ok(())
    }
}

fn unpadded(pad: Pad) -> Pad {
    Pad { add_ms: 0.0, mul_ms: 0.0, input_ms: 0.0, ..pad }
}

async fn reorganize(ctx: Arc<LoadContext>, control: Rpc, done: Arc<InjectionLog>) -> Result<()> {
    let scenario = &ctx.population.scenario;
    for (count, reorg) in (0..).zip(scenario.reorg_schedule()) {
        ctx.until(reorg.at_s).await;
        let params = json!([reorg.depth, reorg.fate, scenario.seed.wrapping_add(count)]);
        control.request::<Value>("ledger_reorg", params).await.context("cannot reorganize the ledger")?;
        done.begin(Injected::Reorg { depth: reorg.depth, fate: reorg.fate });
        let text = format!("reorganized {} blocks: {}", reorg.depth, reorg.fate.name());
        ctx.recorder.record(Record::Note { text });
    }
    Ok(())
}
