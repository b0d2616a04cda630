//! A local network behind fronts, with a witness on its ledger.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::Instant;
use veilpay_chain::Tag;
use veilpay_checker::{Record, Recorder};
use veilpay_localnet::{Ledger, Localnet, NodeId, Options, Plan};
use veilpay_protocol::Network;
use veilpay_scenario::{Pad, Role, Scenario};

use crate::behaviour::{Signer, prowl};
use crate::rig::{Exposure, Rig};
use crate::succession::{self, Handover};
use crate::{DirectProbe, InjectionLog, RigAsks, Saboteur, Witness, schedule};

/// Dropping it kills every node. The folder stays.
pub struct Testbed {
    saboteur: Arc<Saboteur>,
    recorder: Recorder,
    witness: Mutex<Option<Witness>>,
    schedule: Mutex<JoinSet<Result<()>>>,
    handovers: Vec<Handover>,
    spares: Vec<NodeId>,
}

impl Testbed {
    /// Starts a network in `dir` that is ready for all of a scenario's faults.
    ///
    /// The scenario decides the block interval and the ledger's nodes and control port. Operators start at
    /// `options.pad`, so that set-up can run unpadded.
    pub async fn start(
        dir: &Path,
        mut options: Options,
        scenario: &Scenario,
        recorder: Recorder,
    ) -> Result<Self> {
        options.block_ms = scenario.ledger.block_ms;
        if let Ledger::Bundled { nodes, control } = &mut options.ledger {
            *control |= !scenario.reorgs.is_empty();
            *nodes = scenario.ledger_nodes().max(*nodes);
        }
        let mut exposure = Exposure::new();
        for fault in &scenario.faults {
            for &index in &fault.nodes {
                exposure.entry(NodeId { role: fault.role, index }).or_default().push(fault.kind);
            }
        }
        let mut plan = Plan::new(dir, options)?;
        let spares =
            (0..scenario.spares).map(|_| plan.add_newcomer(Role::Operator)).collect::<Result<_>>()?;
        let handovers = succession::plan(scenario, &mut plan)?;
        Ok(Self {
            handovers,
            ..Self::launch_with_spares(plan, spares, exposure, scenario.pad, recorder).await?
        })
    }

    /// Starts any planned network, for faults that are inflicted by hand through the [`Saboteur`].
    /// `pad` is what operations will cost on an operator that is not slow.
    pub async fn launch(plan: Plan, exposure: Exposure, pad: Pad, recorder: Recorder) -> Result<Self> {
        Self::launch_with_spares(plan, Vec::new(), exposure, pad, recorder).await
    }

    /// The same, and the key nodes admit these first newcomers of the plan.
    pub async fn launch_with_spares(
        plan: Plan,
        spares: Vec<NodeId>,
        mut exposure: Exposure,
        pad: Pad,
        recorder: Recorder,
    ) -> Result<Self> {
        // Any replica may be the one that leads when a fault begins.
        let replicas: Vec<_> = plan.nodes_of(Role::Ledger).map(|node| node.id).collect();
        let kinds: Vec<_> = replicas.iter().filter_map(|id| exposure.get(id)).flatten().copied().collect();
        exposure.extend(replicas.into_iter().map(|id| (id, kinds.clone())));
        let (rig, plan) = Rig::build(plan, exposure.clone(), recorder.clone()).await?;
        let net = plan.start().await?;
        rig.arm(&net);
        rig.start_pesterers(&net, &exposure)?;
        let mut network = Network::clone(net.network());
        if !spares.is_empty() {
            // They compute nothing of set-up, so their pad is on from the start.
            spares.iter().try_for_each(|spare| net.set_pad(spare.index, pad))?;
            net.admit_spares(&spares).await?;
            network.spares = net.rpc().sitting_with_urls(&network, Tag::Finalized, |_| true).await?.spares;
        }
        let witness = Witness::start(network.into(), net.rpc().clone(), recorder.clone());
        let saboteur = Arc::new(Saboteur::new(net, rig, exposure, pad, recorder.clone()));
        Ok(Self {
            saboteur,
            recorder,
            witness: Mutex::new(Some(witness)),
            schedule: Mutex::default(),
            handovers: Vec::new(),
            spares,
        })
    }

    pub fn net(&self) -> &Localnet {
        &self.saboteur.net
    }

    /// The operators that began as spares.
    pub fn spares(&self) -> &[NodeId] {
        &self.spares
    }

    pub fn saboteur(&self) -> &Saboteur {
        &self.saboteur
    }

    pub fn injections(&self) -> &InjectionLog {
        &self.saboteur.injections
    }

    /// What the probes and pesterers have asked of key nodes.
    pub fn asks(&self) -> &RigAsks {
        &self.saboteur.rig.asks
    }

    /// Where the fronts and relays run.
    pub fn fronts(&self) -> &tokio::runtime::Handle {
        &self.saboteur.rig.runtime
    }

    /// Copies the disks that will be rewound. Call it just before the clock starts.
    pub async fn prepare(&self) -> Result<()> {
        self.saboteur.copy_disks().await
    }

    /// Plays the scenario's faults and reorganizations in the background, counting from `clock_start`.
    /// Meanwhile a stranger asks the key nodes for shares that they must not give.
    pub fn play(&self, scenario: &Scenario, clock_start: impl Into<Instant>) {
        let mut tasks = self.schedule.lock();
        let clock_start = clock_start.into();
        schedule::play(&self.saboteur, scenario, clock_start, &mut tasks);
        tasks.spawn(succession::play(self.saboteur.clone(), self.handovers.clone(), clock_start));
        tasks.spawn(
            prowl::run(self.net().network().clone(), self.net().rpc().clone(), self.asks().clone()).map(Ok),
        );
    }

    /// Has a bad gateway show `probe`'s requests to the key nodes, until the history is finished.
    pub fn probe(&self, probe: DirectProbe) {
        let (net, network) = (self.net(), self.net().network().clone());
        let identity = net.identity(NodeId::gateway(network.gateways.len() - 1)).clone();
        self.schedule
            .lock()
            .spawn(probe.run(Signer { network, identity }, net.rpc().clone(), self.asks().clone()).map(Ok));
    }

    /// Ends the schedule and completes the history; see [`Witness::finish`]. The nodes keep running.
    ///
    /// Returns the mishaps: faults that could not be played, and nodes that ended with no fault to blame.
    /// A run with any did not test what it set out to.
    pub async fn finish(&self) -> Result<Vec<String>> {
        let mut schedule = std::mem::take(&mut *self.schedule.lock());
        schedule.abort_all();
        // The witness needs the operators' attention.
        self.saboteur.rig.stop_pesterers();
        let mut mishaps = Vec::new();
        while let Some(task) = schedule.join_next().await {
            mishaps.extend(task.ok().and_then(Result::err).map(|error| format!("{error:#}")));
        }
        mishaps.extend(self.saboteur.casualties());
        mishaps.iter().for_each(|text| self.recorder.record(Record::Note { text: text.clone() }));

        for replica in self.net().plan().nodes_of(Role::Ledger) {
            self.saboteur.heal_all(replica.id).await?;
        }
        let witness = self.witness.lock().take().context("the history is finished already")?;
        let operators = self
            .net()
            .plan()
            .nodes_of(Role::Operator)
            .filter(|node| !self.saboteur.retired.lock().contains(&node.id));
        let operators = operators.map(|node| node.direct_url()).collect();
        witness.finish_asking(operators).await?;
        self.saboteur.rig.notebook.shares.flush().await;
        self.recorder.flush().context("cannot write the history")?;
        Ok(mishaps)
    }
}
