//! One network's life: hiring and a first payday without a pad, and then the payday that is measured.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use serde::Serialize;
use tokio::{task::block_in_place, time::sleep};
use veilpay_chain::Tag;
use veilpay_node::Peer;
use veilpay_protocol::{BatchId, Tier, abi::Committees, wire::AskEndorsements};

use crate::{
    Args,
    feed::receipt_of,
    payroll::{Load, Payroll, Round},
    readers,
    site::{OPERATOR, Site, Status, status_when},
};

/// The operator has this many blocks to fill its slots before rates are taken.
const RAMP_BLOCKS: u64 = 3;
const TIME_TO_CLAIM_THE_LEAD: Duration = Duration::from_secs(2);
const SAMPLE_EVERY: Duration = Duration::from_millis(37);

/// The figures of a second payday.
#[derive(Serialize)]
pub struct Payday {
    slots: usize,
    seconds: usize,
    /// Until it is ready with all its workers, on the history of the two rounds before.
    start_s: f64,
    offered_per_s: f64,
    pub ops_per_s: f64,
    pub slots_busy: f64,
    /// With the time by which sleeping slots woke late.
    slots_in_the_pad: f64,
    least_backlog: usize,
    most_backlog: usize,
    pub overhead_us_per_op: f64,
    coordinator_us_per_op: f64,
    nats_us_per_op: f64,
    workers_us_per_op: f64,
    pub disk_bytes_per_handle: f64,
    written_bytes_per_handle: Option<f64>,
    pub peak_rss_mb: f64,
}

struct Trial {
    site: Site,
    payroll: Payroll,
    handles: usize,
}

pub async fn payday(args: &Args, slots: usize, seconds: usize) -> Result<Payday> {
    let mut trial = Trial::start(args, slots, seconds, false).await?;
    trial.prepare(&[]).await?;
    let start_s = trial.site.restart_cold().await?.as_secs_f64();
    let round = trial.begin_round().await?;
    let (site, cpu_before) = (&trial.site, trial.site.cpu_s());
    let samples = round.sample(site).await?;
    let evaluated = round.check(&site.operator).await?.evaluated;
    ensure!(
        evaluated >= round.operations as u64,
        "it evaluated {evaluated} of {} operations",
        round.operations
    );

    let (operations, cpu_after) = (round.operations as f64, site.cpu_s());
    let cpu_us: [f64; 3] = std::array::from_fn(|at| (cpu_after[at] - cpu_before[at]) * 1e6 / operations);
    let (peak_rss_mb, written) = (site.usage().peak_rss_mb, site.bytes_written());
    site.net.terminate(OPERATOR).await;
    let backlogs = || samples.iter().map(|(status, _)| status.backlog);
    Ok(Payday {
        slots,
        seconds,
        start_s,
        offered_per_s: operations / seconds as f64,
        ops_per_s: slope(&samples, |it| it.evaluated as f64),
        slots_busy: slope(&samples, |it| it.owed_pad_s) / slots as f64,
        slots_in_the_pad: slope(&samples, |it| it.pad_s) / slots as f64,
        least_backlog: backlogs().min().unwrap_or(0),
        most_backlog: backlogs().max().unwrap_or(0),
        overhead_us_per_op: cpu_us.iter().sum(),
        coordinator_us_per_op: cpu_us[0],
        nats_us_per_op: cpu_us[1],
        workers_us_per_op: cpu_us[2],
        disk_bytes_per_handle: site.bytes_kept() as f64 / trial.handles as f64,
        written_bytes_per_handle: written.map(|bytes| bytes as f64 / operations),
        peak_rss_mb,
    })
}

#[derive(Serialize)]
pub struct Failover {
    /// From the coordinator's death until the standby has a result of a job that it handed out itself.
    pub failover_s: f64,
    /// The pad that the workers paid, over the pad that the payday's operations owe.
    pad_paid_over_owed: f64,
}

pub async fn failover(args: &Args, slots: usize, seconds: usize) -> Result<Failover> {
    ensure!(!args.without_nats, "a standby needs NATS");
    let mut trial = Trial::start(args, slots, seconds, false).await?;
    status_when(&trial.site.operator, |it| it.ready).await?;
    sleep(TIME_TO_CLAIM_THE_LEAD).await;
    let (standby, _process) = trial.site.start_standby()?;
    status_when(&standby, |it| it.ready).await?;
    trial.prepare(std::slice::from_ref(&standby)).await?;
    let before = status_when(&standby, |_| true).await?;
    let (round, site) = (trial.begin_round().await?, &trial.site);
    let last = status_when(&site.operator, |it| it.head >= round.blocks.start + seconds as u64 / 2).await?;
    ensure!(last.running_jobs > 0, "the standby was at work before the coordinator died");
    let died = Instant::now();
    // A machine that dies closes no connection.
    site.net.pause(OPERATOR)?;
    let taken_over = status_when(&standby, |it| it.running_jobs > 0).await?;
    status_when(&standby, |it| it.evaluated > taken_over.evaluated).await?;
    let failover_s = died.elapsed().as_secs_f64();
    site.balance_to(&standby).await?;
    let after = round.check(&standby).await?;
    Ok(Failover {
        failover_s,
        pad_paid_over_owed: (after.pad_s - before.pad_s) / (after.owed_pad_s - before.owed_pad_s),
    })
}

#[derive(Serialize)]
pub struct Reads {
    /// From a read being due until its bytes are checked.
    pub p99_s: BTreeMap<&'static str, f32>,
    /// For each kind of call, the largest part of a core that one caller used. Each has an allowance.
    most_cores_of_a_caller: BTreeMap<String, f64>,
    coordinator_cores: f64,
    slots_busy: f64,
}

pub async fn reads(args: &Args, slots: usize, seconds: usize) -> Result<Reads> {
    let mut trial = Trial::start(args, slots, seconds, true).await?;
    let earlier = trial.prepare(&[]).await?;
    let (round, site) = (trial.begin_round().await?, &trial.site);
    let (start, cpu_before_s) = (Instant::now(), site.usage().cpu_s);
    let (p99_s, samples) =
        tokio::try_join!(readers::play(&site.net, &earlier, &round, args.scale), round.sample(site))?;
    let slots_busy = slope(&samples, |it| it.owed_pad_s) / slots as f64;
    let coordinator_cores = (site.usage().cpu_s - cpu_before_s) / start.elapsed().as_secs_f64();
    let mut most_cores_of_a_caller = site.most_charged_s().await?;
    most_cores_of_a_caller.values_mut().for_each(|charged_s| *charged_s /= seconds as f64);
    round.check(&site.operator).await?;
    Ok(Reads { p99_s, most_cores_of_a_caller, coordinator_cores, slots_busy })
}

impl Trial {
    async fn start(args: &Args, slots: usize, seconds: usize, is_read: bool) -> Result<Self> {
        let site = Site::start(args.binary(), slots, is_read, !args.without_nats).await?;
        let (rpc, network) = (site.net.rpc(), site.net.network());
        let keys =
            rpc.call(network.contracts.committees, &Committees::publicKeysCall {}, Tag::Latest).await?;
        let payroll = Payroll::new(network, &keys, seconds, args.payments_per_s(), args.seed)?;
        Ok(Self { site, payroll, handles: 0 })
    }

    /// Returns the first payday.
    async fn prepare(&mut self, standbys: &[Peer]) -> Result<Round> {
        let mut play = async |name: &str| {
            eprintln!("  {name}");
            let round = self.begin_round().await?;
            for operator in [&self.site.operator].into_iter().chain(standbys) {
                round.check(operator).await?;
            }
            anyhow::Ok(round)
        };
        play("hiring").await?;
        let first = play("the first payday").await?;
        eprintln!("  the second payday");
        self.site.set_real_pad().map(|()| first)
    }

    async fn begin_round(&mut self) -> Result<Round> {
        let keep = |it: Load| ((receipt_of(it.logs), it.root, it.operations), it.payments);
        let (loads, payments): (Vec<_>, _) =
            block_in_place(|| self.payroll.next_round(keep)).into_iter().unzip();
        let first = self.site.net.rpc().header(Tag::Latest).await?.number + 3;
        let (roots, operations) =
            (Vec::from_iter(loads.iter().map(|it| it.1)), loads.iter().map(|it| it.2).sum());
        self.site.feed.schedule(first, loads.into_iter().map(|it| it.0));
        self.handles += operations;
        Ok(Round { blocks: first..first + roots.len() as u64, roots, payments, operations })
    }
}

impl Round {
    /// The operator's status while the round's blocks appear, each with its time in seconds.
    async fn sample(&self, site: &Site) -> Result<Vec<(Status, f64)>> {
        let (mut samples, start) = (Vec::new(), Instant::now());
        while let head = site.net.rpc().header(Tag::Latest).await?.number
            && head < self.blocks.end
        {
            if head >= self.blocks.start + RAMP_BLOCKS {
                samples.push((status_when(&site.operator, |_| true).await?, start.elapsed().as_secs_f64()));
            }
            sleep(SAMPLE_EVERY).await;
        }
        Ok(samples)
    }

    /// Waits until the round's checkpoints are final. Their roots cover every byte of every result.
    async fn check(&self, operator: &Peer) -> Result<Status> {
        let status = status_when(operator, |it| it.recorded_through >= self.blocks.end).await?;
        for (block, root) in self.blocks.clone().zip(&self.roots) {
            let call = AskEndorsements(vec![BatchId::new(block, Tier::Covered)]);
            let signed = operator.call(&call, Duration::from_secs(60)).await?;
            ensure!(
                signed.first().map(|it| it.root) == Some(*root),
                "the results of block {block} are wrong"
            );
        }
        Ok(status)
    }
}

/// By least squares, since a status may be a tenth of a second old.
fn slope(samples: &[(Status, f64)], of: fn(&Status) -> f64) -> f64 {
    let middle_s = samples.iter().map(|(_, at_s)| at_s).sum::<f64>() / samples.len() as f64;
    let covariance: f64 = samples.iter().map(|(status, at_s)| (at_s - middle_s) * of(status)).sum();
    covariance / samples.iter().map(|(_, at_s)| (at_s - middle_s).powi(2)).sum::<f64>()
}
