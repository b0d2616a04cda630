//! All that one machine does in a run.

use std::{
    fs,
    sync::Arc,
    thread::available_parallelism,
    time::{Duration, Instant},
};

use alloy_primitives::{U256, uint};
use anyhow::{Context, Result, ensure};
use futures::future::{OptionFuture, join_all, try_join_all};
use tokio::{
    task::{JoinSet, spawn_blocking},
    time::{sleep, timeout_at},
};
use veilpay_adversary::Supervisor;
use veilpay_chain::{Rpc, Sender, Watcher};
use veilpay_checker::Recorder;
use veilpay_localnet::{Role, changes, deployment};
use veilpay_node::{cleartext, network_file};
use veilpay_protocol::Network;

use super::{
    NETWORK_FILE, RECORDS_DIR, RunArgs,
    nodes::{Nodes, until_ready},
    probes::Probes,
};
use crate::{
    bench::Lead,
    clock::Clock,
    context::LoadContext,
    generator::{Prepared, add_gas},
    layout::Service,
    measure::{Delays, Measurements, Sampler, on_runtime},
    milestone::Milestone,
    plan::{FUNDER, Plan, Remotes, listen_address},
    population::{Population, Shard},
    records::{Finished, Records},
    report, setup,
    start::StartArgs,
    target::Target,
};

/// The first so many shards keep a copy of every machine's records.
const KEEPERS: usize = 2;
/// Time for every machine to hear of the start.
const START_AHEAD_S: u32 = 3;
const CONGESTION_CONTROL: &str = "/proc/sys/net/ipv4/tcp_congestion_control";
/// 10,000 ether for each node.
const GAS_MONEY_WEI: U256 = uint!(10_000_000_000_000_000_000_000_U256);

pub struct Machine {
    plan: Arc<Plan>,
    records: Records,
    remotes: Remotes,
    nodes: Nodes,
    /// Of the fronts. A shard has a file of its own.
    recorder: Recorder,
    shard: Option<Shard>,
    probes: Option<Probes>,
    began: Instant,
    _copying: JoinSet<()>,
}

impl Machine {
    pub async fn open(plan: Plan, args: &RunArgs) -> Result<Self> {
        let (plan, host, dir) = (Arc::new(plan), &args.host, std::path::absolute(&args.dir)?);
        ensure!(plan.machines.iter().any(|machine| machine.host == *host), "the plan has no host `{host}`");
        // Said here, since a front would only refuse every call between nodes, in silence.
        plan.processes.iter().try_for_each(|process| {
            anyhow::Ok(cleartext::check(&process.url().parse()?, "nodes' credentials")?)
        })?;
        let records = Records { dir: dir.join(RECORDS_DIR), writer: plan.writer(host) };
        let recorder = Recorder::create(&records.dir, &format!("{}.fronts", records.writer))
            .with_context(|| format!("cannot record in {}; use a new folder", records.dir.display()))?;
        fs::create_dir_all(&args.logs)?;
        let sampler = Arc::new(Sampler::new(&records.dir, &records.writer));
        records.serve(listen_address(host, plan.first_port), sampler.clone()).await?;

        let mut roles: Vec<_> = plan.processes_on(host).map(|process| process.service.role()).collect();
        roles.sort_unstable();
        roles.dedup();
        sampler.machine(&roles.join("+"));

        let (remotes, count) = (plan.remotes(), plan.all(Service::Load).count());
        let shard =
            plan.all(Service::Load).position(|load| load.host == *host).map(|index| Shard { index, count });
        sampler.fronts(shard.is_some());
        let mut copying = JoinSet::new();
        // A namespace cannot be lost.
        if shard.is_some_and(|shard| shard.index < KEEPERS) && plan.emulation.is_none() {
            for remote in remotes.all.iter().filter(|remote| remote.writer != records.writer) {
                let (remote, dir) = (remote.clone(), records.dir.clone());
                copying.spawn(async move { remote.keep_copying(&dir).await });
            }
        }
        let supervisor = Supervisor::new(
            plan.scenario.clone(),
            plan.replica_urls(),
            plan.recorded_nodes(),
            recorder.sampling(plan.sample),
        )?;
        let probes = Probes::start(&plan, host)?;
        let (host, logs, supervisor) = (host.clone(), args.logs.clone(), Arc::new(supervisor));
        let nodes =
            Nodes { plan: plan.clone(), host, dir, logs, supervisor, sampler, others: Default::default() };
        Ok(Self {
            plan,
            records,
            remotes,
            nodes,
            recorder,
            shard,
            probes,
            began: Instant::now(),
            _copying: copying,
        })
    }

    /// Plays this machine's part. The nodes go on running afterwards, even if it fails.
    pub async fn run(&self) -> Result<()> {
        let outcome = self.play().await;
        outcome
            .as_ref()
            .err()
            .map_or(Ok(()), |error| self.records.note(Milestone::Failed, &format!("{error:#}")))?;
        outcome
    }

    async fn play(&self) -> Result<()> {
        OptionFuture::from(self.probes.as_ref().map(Probes::check)).await.transpose()?;
        self.nodes.start_ledger().await?;
        if self.shard.is_some_and(Shard::is_lead) {
            self.deploy().await.context("cannot deploy the contracts")?;
        }
        let file = self.nodes.dir.join(NETWORK_FILE);
        fs::write(&file, self.remotes.lead().reached::<String>(Milestone::Deployed).await?)?;
        let network = Arc::new(network_file::read(&file)?);
        self.nodes.start_members(&network).await?;
        self.records.note(Milestone::Running, &())?;
        if self.shard.is_some_and(Shard::is_lead) && self.plan.scenario.spares > 0 {
            self.admit_spares(&network).await.context("cannot admit the spares")?;
        }

        let load = self.plan.all(Service::Load).find(|load| load.host == self.nodes.host);
        let network = load.map_or(network.clone(), |load| Arc::new(self.plan.known_to(load, &network)));
        match self.shard {
            Some(shard) if shard.is_lead() => {
                let nodes = async { self.finish(self.play_faults().await?).await };
                tokio::try_join!(self.lead(network, shard), nodes).map(drop)
            }
            Some(shard) => {
                self.finish(tokio::try_join!(self.play_faults(), self.play_load(network, shard))?.0).await
            }
            None => self.finish(self.play_faults().await?).await,
        }
    }

    async fn deploy(&self) -> Result<()> {
        let (replicas, committee) = (self.plan.replica_urls(), self.plan.committee()?);
        try_join_all(replicas.iter().map(|url| until_ready(url, || true))).await?;
        let watcher = Watcher::start(Rpc::new(replicas.join(","))?).await?;
        let funder = Sender::new(&watcher, Arc::new(self.plan.identity(FUNDER)?));
        let members = self.plan.processes.iter().filter(|process| process.node().is_some());
        let members = members.map(|member| Ok(self.plan.identity(&member.name())?.address()));
        deployment::fund(&funder, &members.collect::<Result<Vec<_>>>()?, GAS_MONEY_WEI).await?;
        let (deployed, file) =
            (deployment::deploy(&funder, &committee).await?, self.nodes.dir.join(NETWORK_FILE));
        network_file::write(&file, &committee.on(&self.plan.ledger_urls().join(","), deployed))?;
        self.records.note(Milestone::Deployed, &fs::read_to_string(file)?)
    }

    async fn admit_spares(&self, network: &Network) -> Result<()> {
        try_join_all(self.remotes.all.iter().map(|it| it.reached::<()>(Milestone::Running))).await?;
        let watcher = Watcher::start(Rpc::new(self.plan.replica_urls().join(","))?).await?;
        let key_nodes = self.plan.nodes(Role::Key);
        let key_nodes =
            key_nodes.map(|node| Ok(Sender::new(&watcher, Arc::new(self.plan.identity(&node.name())?))));
        let spares = Vec::from_iter(self.plan.spares()?.iter().map(|spare| spare.address));
        changes::admit(&key_nodes.collect::<Result<Vec<_>>>()?, network, &spares).await
    }

    async fn play_faults(&self) -> Result<Finished> {
        let (lead, supervisor) = (self.remotes.lead(), &self.nodes.supervisor);
        lead.reached::<()>(Milestone::Accepted).await?;
        OptionFuture::from(self.probes.as_ref().map(Probes::check_again)).await.transpose()?;
        supervisor.set_padded(true)?;
        supervisor.copy_disks().await?;
        self.records.note(Milestone::Armed, &())?;

        let clock = Clock::starting_at(lead.reached(Milestone::Started).await?);
        let save_faults = || supervisor.injections.save(&self.records.dir, &self.records.writer);
        let delays = Delays::default();
        let faults = async {
            let keep_saving = async {
                loop {
                    sleep(Duration::from_secs(5)).await;
                    // The last save reports a failure.
                    let _ = save_faults();
                }
            };
            let timing = delays.sample("fronts", on_runtime(supervisor.proxies.clone()));
            let probing = async {
                clock.until(0.0).await;
                OptionFuture::from(self.probes.as_ref().map(Probes::measure)).await
            };
            tokio::join!(supervisor.play(clock.instant(0.0)), keep_saving, timing, probing)
        };
        tokio::select! {
            ended = self.until_ended() => ended?,
            _ = faults => {}
        }
        let mishaps = supervisor.finish().await;
        save_faults()?;
        Ok(Finished {
            mishaps,
            rig_asks: supervisor.asks.count(),
            fronts_delay_s: delays.percentiles().remove("fronts"),
            round_trips: OptionFuture::from(self.probes.as_ref().map(Probes::finish))
                .await
                .unwrap_or_default(),
        })
    }

    /// Without the lead, the run goes on for as long as any other shard has load.
    async fn until_ended(&self) -> Result<()> {
        let lead = self.remotes.lead();
        if !self.plan.scenario.attacks.is_empty() && lead.reached::<()>(Milestone::Measured).await.is_ok() {
            self.nodes.supervisor.set_padded(false)?;
        }
        if let Err(error) = lead.reached::<()>(Milestone::Ended).await {
            eprintln!("{error:#}");
            let shards = self.remotes.other_shards().iter();
            join_all(shards.map(|shard| shard.reached::<serde_json::Value>(Milestone::Played))).await;
        }
        Ok(())
    }

    async fn finish(&self, finished: Finished) -> Result<()> {
        self.nodes.sampler.stop().await;
        self.recorder.flush().context("cannot write the history")?;
        self.records.note(Milestone::Finished, &finished)
    }

    async fn play_load(&self, network: Arc<Network>, shard: Shard) -> Result<()> {
        let (lead, Records { dir, writer }) = (self.remotes.lead(), &self.records);
        let (scenario, funder) = (self.plan.scenario.clone(), self.plan.identity(FUNDER)?);
        let population = spawn_blocking(move || Population::new(scenario, &funder, shard)).await?;
        let opening = lead.reached(Milestone::Opened).await?;
        let ctx =
            LoadContext::connect(population, network, self.plan.sockets, Recorder::create(dir, writer)?)
                .await?;
        let (fixtures, finalizing) = setup::found(&ctx, opening).await?;
        let prepared = Prepared::new(&ctx, fixtures, finalizing).await?;
        self.records.note(Milestone::Hired, &prepared.last_block)?;

        ctx.start(Clock::starting_at(lead.reached(Milestone::Started).await?));
        let generator = prepared.play(&ctx, &self.nodes.sampler, dir, writer);
        let _ = timeout_at(ctx.clock().instant(ctx.deadline_s), generator.answered()).await;
        let mut offered = generator.close().await;
        add_gas(&ctx, &mut offered).await;
        self.records.note(Milestone::Played, &offered)?;

        // A stranger's request could still be answered.
        let _ = lead.reached::<()>(Milestone::Ended).await;
        ctx.end_services();
        ctx.recorder.flush().context("cannot write the history")
    }

    async fn lead(&self, network: Arc<Network>, shard: Shard) -> Result<()> {
        try_join_all(self.remotes.all.iter().map(|machine| machine.reached::<()>(Milestone::Running)))
            .await?;
        let recorder = Recorder::create(&self.records.dir, &self.records.writer)?;
        let mut target = Target::spread(
            &self.plan,
            network,
            self.records.clone(),
            self.remotes.clone(),
            recorder.clone(),
        )?;
        let lead = Lead {
            shard,
            history: &self.records.dir,
            recorder,
            sampler: &self.nodes.sampler,
            start: &StartArgs { start_file: None, lead_s: START_AHEAD_S },
            junk_input_bytes: 0,
            sockets: self.plan.sockets,
            began: self.began,
        };
        let sampled = match self.plan.sample.count() {
            _ if self.plan.recorded.is_empty() => {
                Some("the votes and shares of honest nodes were not recorded".into())
            }
            1 => None,
            count => Some(format!(
                "every answer was checked, but only the votes for one handle and the shares for one request in {count}"
            )),
        };
        let mut measured = Measurements {
            commit: self.plan.commit.clone(),
            machines: self.plan.machines.len(),
            cores: self.plan.cores(),
            congestion_control: fs::read_to_string(CONGESTION_CONTROL).unwrap_or_default().trim().into(),
            notes: Vec::from_iter(sampled),
            ..Measurements::new(self.plan.scenario.clone())
        };
        if let Some(emulation) = &self.plan.emulation {
            let note = format!("the regions were emulated, with {} network namespaces", measured.machines);
            measured.notes.push(note);
            measured.congestion_control.clone_from(&emulation.congestion_control);
            (measured.machines, measured.cores) = (1, available_parallelism().map_or(1, usize::from));
        }
        lead.measure(&mut target, measured).await?;
        self.records.note(Milestone::Saved, &())?;
        if self.plan.emulation.is_some() {
            // Whoever made the namespaces stops the nodes first, and then checks.
            return Ok(());
        }

        let (history, report) = (self.records.dir.clone(), self.nodes.logs.join("report.json"));
        // The figures come first, so that they are there even if the check runs out of memory.
        let conclude = move || {
            report::write_unchecked(&history, &report).and_then(|_| report::conclude(&history, Some(&report)))
        };
        self.records.note(Milestone::Checked, &spawn_blocking(conclude).await??)
    }
}
