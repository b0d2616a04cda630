//! `veilpay worker`: lends a machine's cores to one operator.

use anyhow::Result;
use futures::StreamExt;
use rustix::time::ClockId;
use tokio::sync::mpsc;
use veilpay_node::CancellationToken;
use veilpay_protocol::wire;

use super::{
    cpu_time,
    nats::{self, TO_COORDINATOR, ToCoordinator},
    roster::{HEARTBEAT_EVERY, Heartbeat, WorkerId},
    threads::Slots,
};
use crate::{NatsSettings, settings::cores};

/// Tasks beyond this many for each thread were long since given to others, and are dropped.
const HELD_PER_THREAD: usize = 8;

#[derive(Clone, Debug, clap::Args)]
pub struct WorkerArgs {
    #[command(flatten)]
    pub server: NatsSettings,
    /// Operations to run at once [default: the machine's cores]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub threads: Option<u16>,
}

/// Works until `shutdown`, and then finishes the jobs that it holds.
pub async fn run_worker(args: WorkerArgs, shutdown: CancellationToken) -> Result<()> {
    let worker: WorkerId = rand::random();
    let slots = args.threads.map_or_else(cores, usize::from);
    let Some(client) = shutdown.run_until_cancelled(nats::join(&args.server)).await.transpose()? else {
        return Ok(());
    };
    let mut messages = client.subscribe(nats::to_worker(worker)).await?;
    let (finished, mut reports) = mpsc::unbounded_channel();
    let mut tasks = Some((Slots::start(slots)?, finished));
    let mut heartbeats = tokio::time::interval(HEARTBEAT_EVERY);
    heartbeats.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    tracing::info!(worker, threads = slots, "worker ready");
    loop {
        let message = tokio::select! {
            () = shutdown.cancelled(), if tasks.is_some() => {
                tasks = None;
                heartbeats.reset_immediately();
                continue;
            }
            Some(message) = messages.next() => {
                match (nats::decode_task(&message.payload), &tasks) {
                    (Ok((epoch, task)), Some((threads, finished))) if threads.held() < HELD_PER_THREAD * slots => {
                        let finished = finished.clone();
                        threads.run(task, move |report| _ = finished.send((epoch, report)));
                    }
                    (Ok(_), _) => {}
                    (Err(error), _) => tracing::warn!(%error, "cannot read a task"),
                }
                continue;
            }
            _ = heartbeats.tick() => {
                let threads = if tasks.is_some() { slots } else { 0 };
                ToCoordinator::Heartbeat(Heartbeat { worker, threads, cpu: cpu_time(ClockId::ProcessCPUTime) })
            }
            report = reports.recv() => match report {
                Some((epoch, report)) => ToCoordinator::Report(worker, epoch, report),
                None => break,
            },
        };
        // While the server is away, messages wait in a bounded queue; what does not fit is retried elsewhere.
        _ = tokio::time::timeout(
            HEARTBEAT_EVERY,
            client.publish(TO_COORDINATOR, wire::encode(&message).into()),
        )
        .await;
    }
    _ = tokio::time::timeout(HEARTBEAT_EVERY, client.flush()).await;
    Ok(())
}
