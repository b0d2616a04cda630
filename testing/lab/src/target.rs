//! The network under test, as the lead sees it: on this machine, spread over many, or started by someone else.

use std::{fs, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::{
    FutureExt,
    future::{join_all, try_join_all},
};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::time::timeout;
use veilpay_adversary::{Injected, InjectionLog, Signer, Testbed, Witness, prowl};
use veilpay_chain::{Rpc, Tag};
use veilpay_checker::{Record, Recorder};
use veilpay_localnet::{NodeId, Options, Registrar};
use veilpay_node::{Peer, TlsFiles};
use veilpay_protocol::{Address, Identity, Network};
use veilpay_scenario::{OPERATORS, Pad, Role, Scenario};

use crate::{
    context::LoadContext,
    measure::{Offered, Probe, SPARE, Sampled, Sampler, on_runtime, role_of},
    milestone::Milestone,
    plan::{FUNDER, Plan, REGISTRAR, Remotes},
    records::{Finished, LEAD, LEDGER_WRITER, Records, Remote},
};

/// For a machine to complete its records, and for the lead to copy the last of them.
const FINISH_PATIENCE: Duration = Duration::from_secs(300);

pub struct Target {
    pub network: Arc<Network>,
    pub funder: Arc<Identity>,
    /// Only a network that was started elsewhere may have none.
    pub registrar: Option<Arc<Identity>>,
    pub has_large_machines: bool,
    /// The key nodes' identities, if they are at hand.
    key_nodes: Vec<Arc<Identity>>,
    spares: Vec<Address>,
    /// A testbed has its own.
    witness: Option<Witness>,
    kind: Kind,
}

enum Kind {
    /// The nodes are dropped before their folder is.
    Here {
        testbed: Arc<Testbed>,
        _folder: TempDir,
    },
    /// `bad_gateway` is there if fronts record what key nodes tell it.
    Spread {
        records: Records,
        remotes: Remotes,
        bad_gateway: Option<Identity>,
    },
    Elsewhere {
        control: Option<Rpc>,
        reorgs: Arc<InjectionLog>,
    },
}

impl Target {
    /// Starts all nodes, unpadded until [`Self::pad_on`].
    pub async fn start(
        scenario: &Scenario,
        gateway_tls: Option<TlsFiles>,
        recorder: Recorder,
        sampler: &Sampler,
    ) -> Result<Self> {
        let folder = TempDir::with_prefix("veilpay-bench-")?;
        let registrar = Arc::new(Identity::generate(&mut rand::thread_rng()));
        let options = Options {
            gateway_tls,
            pad: scenario.pad.free(),
            registrar: Registrar::Account(registrar.address()),
            ..Options::default()
        };
        let testbed = Arc::new(Testbed::start(folder.path(), options, scenario, recorder).await?);
        let plan = testbed.net().plan();
        sampler.fronts(true);
        for node in plan.nodes() {
            let role = if testbed.spares().contains(&node.id) { SPARE } else { role_of(node.id, scenario) };
            let (id, testbed) = (node.id, Arc::downgrade(&testbed));
            let (pid, url) = (Box::new(move || testbed.upgrade()?.net().pid(id)), node.direct_url());
            let sampled =
                Sampled { pid, data_dir: node.data_dir(), url: (id.role != Role::Ledger).then_some(url) };
            sampler.process(id.to_string(), role, sampled);
        }
        Ok(Self {
            network: testbed.net().network().clone(),
            funder: Arc::new(plan.funder().clone()),
            registrar: Some(registrar),
            has_large_machines: false,
            key_nodes: plan.nodes_of(Role::Key).map(|node| Arc::new(node.identity.clone())).collect(),
            spares: testbed.spares().iter().map(|&id| plan.node(id).identity.address()).collect(),
            witness: None,
            kind: Kind::Here { testbed, _folder: folder },
        })
    }

    pub fn spread(
        plan: &Plan,
        network: Arc<Network>,
        records: Records,
        remotes: Remotes,
        recorder: Recorder,
    ) -> Result<Self> {
        let identities =
            |role| plan.nodes(role).map(|node| plan.identity(&node.name())).collect::<Result<Vec<_>>>();
        let bad_gateway = identities(Role::Gateway)?.pop().filter(|_| !plan.recorded.is_empty());
        Ok(Self {
            spares: plan.spares()?.iter().map(|spare| spare.address).collect(),
            witness: Some(plan.witness(network.clone(), recorder)?),
            network,
            funder: Arc::new(plan.identity(FUNDER)?),
            registrar: Some(Arc::new(plan.identity(REGISTRAR)?)),
            has_large_machines: plan.has_large_machines(),
            key_nodes: identities(Role::Key)?.into_iter().map(Arc::new).collect(),
            kind: Kind::Spread { records, remotes, bad_gateway },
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
            network.registrar.is_some() == registrar.is_some(),
            "--registrar must be the key of the network's registrar, and given only if it has one"
        );
        let network = Arc::new(network);
        Ok(Self {
            witness: Some(Witness::start(network.clone(), Rpc::new(&network.ledger)?, recorder)),
            network,
            funder: Arc::new(funder),
            registrar: registrar.map(Arc::new),
            has_large_machines: false,
            key_nodes: Vec::new(),
            spares: Vec::new(),
            kind: Kind::Elsewhere { control: control.map(Rpc::new).transpose()?, reorgs: Arc::default() },
        })
    }

    fn testbed(&self) -> Option<&Testbed> {
        match &self.kind {
            Kind::Here { testbed, .. } => Some(testbed),
            _ => None,
        }
    }

    /// Whether the benchmark has started the nodes, and so switches their pad.
    pub fn is_ours(&self) -> bool {
        !matches!(self.kind, Kind::Elsewhere { .. })
    }

    pub fn other_shards(&self) -> &[Arc<Remote>] {
        match &self.kind {
            Kind::Spread { remotes, .. } => remotes.other_shards(),
            _ => &[],
        }
    }

    /// Lets the other machines see how far the lead has come, if there are any.
    pub fn note(&self, milestone: Milestone, value: &impl serde::Serialize) -> Result<()> {
        match &self.kind {
            Kind::Spread { records, .. } => records.note(milestone, value),
            _ => Ok(()),
        }
    }

    /// Waits until every other shard has played its load or is lost, and gives the last block that they sent to.
    pub async fn played_elsewhere(&self) -> u64 {
        let played =
            join_all(self.other_shards().iter().map(|shard| shard.reached::<Offered>(Milestone::Played)))
                .await;
        played.iter().flatten().map(|offered| offered.finalized).max().unwrap_or(0)
    }

    pub fn probes(&self, operators: impl IntoIterator<Item = usize>) -> Vec<Probe> {
        let probe = |index: usize| {
            let operator = self.network.operators.get(index)?;
            let (id, net) = (NodeId::operator(index), self.testbed().map(Testbed::net));
            let peer =
                Peer::new(net.map_or_else(|| operator.url.clone(), |net| net.plan().node(id).direct_url()));
            let seat = |key: &Arc<Identity>| {
                peer.clone().calling_as(self.network.clone(), key.clone(), operator.address)
            };
            let callers = self.key_nodes.iter().map(seat).chain([peer.clone()]).collect();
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

    /// Whether every `[[replace]]` has taken effect.
    pub fn has_changed_committees(&self, scenario: &Scenario) -> bool {
        self.testbed()
            .is_none_or(|testbed| testbed.injections().committee_changes() == scenario.replaces.len())
    }

    /// The operators' seats that the spares hold, by the finalized ledger.
    pub async fn seats_swapped(&self, rpc: &Rpc) -> Result<Vec<usize>> {
        if self.spares.is_empty() {
            return Ok(Vec::new());
        }
        let (sitting, _) = rpc.sitting(&self.network, Tag::Finalized).await?;
        let is_a_spares = |&seat: &usize| self.spares.contains(&sitting.operators[seat].address);
        Ok((0..sitting.operators.len()).filter(is_a_spares).collect())
    }

    /// What the probes and pesterers on this machine have asked of key nodes.
    pub fn rig_asks(&self) -> u64 {
        self.testbed().map_or(0, |testbed| testbed.asks().count())
    }

    /// The last step before the clock starts. Elsewhere, whoever runs the operators takes it.
    pub async fn pad_on(&self, pad: Pad) -> Result<()> {
        match &self.kind {
            Kind::Here { testbed, .. } => {
                (0..OPERATORS).try_for_each(|operator| testbed.net().set_pad(operator, pad))?;
                testbed.prepare().await
            }
            Kind::Spread { records, remotes, .. } => {
                records.note(Milestone::Accepted, &())?;
                try_join_all(remotes.all.iter().map(|machine| machine.reached::<()>(Milestone::Armed)))
                    .await
                    .map(drop)
            }
            Kind::Elsewhere { .. } => Ok(()),
        }
    }

    /// Lets the operators work off what attackers left. Elsewhere, whoever runs them does this too.
    pub fn pad_off(&self, pad: Pad) -> Result<()> {
        let Some(testbed) = self.testbed() else { return self.note(Milestone::Measured, &()) };
        (0..OPERATORS).try_for_each(|operator| testbed.net().set_pad(operator, pad.free()))
    }

    /// Starts the scenario's faults and reorganizations, and says which of them are not played.
    pub fn play_faults(&self, ctx: &Arc<LoadContext>) -> Result<Vec<String>> {
        let scenario = &ctx.population.scenario;
        let mut notes = Vec::new();
        match &self.kind {
            Kind::Here { testbed, .. } => {
                testbed.play(scenario, ctx.clock().instant(0.0));
                testbed.probe(ctx.probe.clone());
                ctx.time_queue("fronts", on_runtime(testbed.fronts().clone()));
            }
            Kind::Spread { records, bad_gateway, .. } => {
                records.note(Milestone::Started, &ctx.clock().start_unix_s())?;
                if let Some(identity) = bad_gateway.clone() {
                    let (network, rpc, asks) = (self.network.clone(), ctx.rpc(), &ctx.asks);
                    ctx.spawn_service(prowl(network.clone(), rpc.clone(), asks.clone()).map(Ok));
                    ctx.spawn_service(
                        ctx.probe
                            .clone()
                            .run(Signer { network, identity }, rpc.clone(), asks.clone())
                            .map(Ok),
                    );
                }
            }
            Kind::Elsewhere { control, reorgs } => {
                ensure!(
                    scenario.replaces.is_empty(),
                    "`[[replace]]` needs a network that the benchmark starts"
                );
                ensure!(scenario.spares == 0, "`spares` needs a network that the benchmark starts");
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
        Ok(notes)
    }

    /// Waits for every machine to complete its records, and copies the last of them.
    pub async fn gather(&self) -> Result<Finished> {
        let Kind::Spread { records, remotes, .. } = &self.kind else { return Ok(Finished::default()) };
        records.note(Milestone::Ended, &())?;
        let gather = async |machine: &Arc<Remote>| {
            let whole = async {
                let finished: Finished = machine.reached(Milestone::Finished).await?;
                if machine.writer != LEAD {
                    machine.copy_unless_lost(&records.dir).await?;
                }
                anyhow::Ok(finished)
            };
            let whole = timeout(FINISH_PATIENCE, whole).await.unwrap_or_else(|late| Err(late.into()));
            whole.unwrap_or_else(|error| Finished {
                mishaps: vec![format!("the records of {} are not whole: {error:#}", machine.writer)],
                ..Finished::default()
            })
        };
        Ok(join_all(remotes.all.iter().map(gather))
            .await
            .into_iter()
            .fold(Finished::default(), Finished::and))
    }

    /// Saves the ledger in the history, and gives what went wrong on this machine that no fault explains.
    pub async fn finish(&mut self) -> Result<Vec<String>> {
        let mut witness = || self.witness.take().context("the history is finished already");
        match &self.kind {
            Kind::Here { testbed, .. } => return testbed.finish().await,
            Kind::Spread { records, .. } => {
                witness()?.finish_into(Recorder::create(&records.dir, LEDGER_WRITER)?).await?
            }
            Kind::Elsewhere { .. } => witness()?.finish().await?,
        }
        Ok(Vec::new())
    }

    /// Notes what was inflicted from here. Then kills this machine's nodes and deletes their data, all but their logs.
    pub fn close(self, history: &Path) -> Result<()> {
        let testbed = match &self.kind {
            Kind::Here { testbed, .. } => testbed,
            Kind::Elsewhere { reorgs, .. } => return reorgs.save(history, LEAD),
            Kind::Spread { .. } => return Ok(()),
        };
        testbed.injections().save(history, LEAD)?;
        let (net, logs) = (testbed.net(), history.join("logs"));
        fs::create_dir_all(&logs)?;
        for node in net.plan().nodes() {
            net.kill(node.id);
            fs::copy(node.log_file(), logs.join(format!("{}-{}.log", node.id.role.name(), node.id.index)))?;
        }
        Ok(())
    }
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
