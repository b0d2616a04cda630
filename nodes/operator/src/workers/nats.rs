//! The coordinator's end of NATS.
//!
//! The server only carries messages, and may lose them. Priorities and retries stay here, so it needs no
//! storage, and restarting it costs only the jobs that were in the air.

use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
use async_nats::{Client, ConnectError, ConnectErrorKind, ConnectOptions, ServerAddr};
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use tokio::sync::{
    mpsc::{self, UnboundedSender},
    watch,
};
use veilpay_node::{BadConfig, cleartext};
use veilpay_protocol::{B256, wire};
use veilpay_scheduler::Job;

use super::{
    Crew, InputRules, Report, Task, WorkerEvent,
    lead::{Claim, Lead, Progress},
    roster::{HEARTBEAT_EVERY, Heartbeat, PROBE, Roster, WorkerId},
};
use crate::{NatsSettings, PadMode};

pub const TO_COORDINATOR: &str = "veilpay.coordinator";
/// Raise it with any change to the bytes of a task or a report. A worker of another format answers no probe.
const FORMAT: u8 = 1;
const RECONNECT_AFTER: Duration = Duration::from_millis(200);
const JOIN_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// Finds a connection that was cut silently.
const PING_EVERY: Duration = Duration::from_secs(2);

/// Who gave a task. Every coordinator on a server hears every report.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    /// An operator vouches only for results that came from its own operands and its own network's key.
    owner: B256,
    /// Job ids start anew with each process.
    process: u64,
}

#[derive(Serialize, Deserialize)]
pub enum ToCoordinator {
    Heartbeat(Heartbeat),
    Report(WorkerId, Epoch, Report),
    /// From the leading process of this owner, and not from a worker.
    Claim(B256, Claim),
}

fn encode_task(epoch: Epoch, task: &Task) -> Vec<u8> {
    wire::encode(&(FORMAT, epoch, task))
}

pub fn decode_task(bytes: &[u8]) -> Result<(Epoch, Task)> {
    Ok(wire::decode(bytes.strip_prefix(&[FORMAT]).context("its operator is of another release")?)?)
}

pub fn to_worker(worker: WorkerId) -> String {
    format!("veilpay.worker.{worker}")
}

/// Waits for a server that is not up yet, but fails if it is up and turns the worker away.
pub async fn join(server: &NatsSettings) -> Result<Client> {
    use ConnectErrorKind::{Dns, Io, TimedOut};
    let is_absent = |error: &ConnectError| matches!(error.kind(), Dns | Io | TimedOut);
    loop {
        match connect(server, false).await {
            Err(error) if error.downcast_ref().is_some_and(is_absent) => tracing::warn!("{error:#}"),
            outcome => return outcome,
        }
        tokio::time::sleep(JOIN_AGAIN_AFTER).await;
    }
}

/// With `patient`, any failure to connect is retried in the background. A lost server always is.
async fn connect(server: &NatsSettings, patient: bool) -> Result<Client> {
    let mut options = ConnectOptions::new()
        .ping_interval(PING_EVERY)
        .reconnect_delay_callback(|attempts| if attempts > 1 { RECONNECT_AFTER } else { Duration::ZERO })
        .event_callback(|event| async move { tracing::info!(%event, "NATS") });
    let address: ServerAddr = server.url.parse().with_context(|| format!("bad NATS URL {}", server.url))?;
    if server.token_file.is_some() || server.credentials_file.is_some() || address.has_user_pass() {
        cleartext::check(&address.clone().into_inner(), "the NATS login").context(BadConfig)?;
        // A server names the others of its cluster, and the client would log in there too.
        options = if address.tls_required() {
            options.require_tls(true)
        } else {
            options.ignore_discovered_servers()
        };
    }
    if patient {
        options = options.retry_on_initial_connect();
    }
    if let Some(path) = &server.token_file {
        let token =
            std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        options = options.token(token.trim().into());
    }
    if let Some(path) = &server.credentials_file {
        options = options
            .credentials_file(path)
            .await
            .with_context(|| format!("cannot read {}", path.display()))?;
    }
    if let Some(path) = &server.ca_file {
        // The client reads it only as it connects, and would retry for ever.
        std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        options = options.add_root_certificates(path.clone());
    }
    options.connect(address).await.with_context(|| format!("cannot join the NATS server at {}", server.url))
}

/// Hands tasks to remote workers, until the returned sender is dropped.
pub async fn dispatch(
    server: &NatsSettings,
    slots: usize,
    owner: B256,
    rules: &InputRules,
    events: UnboundedSender<WorkerEvent>,
    mut while_fit: watch::Receiver<Progress>,
) -> Result<UnboundedSender<Task>> {
    // This does not wait for the server, so only the settings can make it fail.
    let client = connect(server, true).await.context(BadConfig)?;
    let mut messages = client.subscribe(TO_COORDINATOR).await?;
    let (sender, mut tasks) = mpsc::unbounded_channel::<Task>();
    let (epoch, mut roster) = (Epoch { owner, process: rand::random() }, Roster::new(slots));
    let empty = Job { id: PROBE, operands: Vec::new(), steps: Vec::new() };
    let probe = encode_task(epoch, &Task::new(empty, PadMode::Wait, rules.clone()));
    let mut sweeps = tokio::time::interval(HEARTBEAT_EVERY);
    let tell = move |event| _ = events.send(event);
    tokio::spawn(async move {
        let (mut told, mut lead) = (roster.crew(), Lead::new(epoch.process));
        loop {
            let mut lost = Vec::new();
            tokio::select! {
                // Heartbeats that are waiting come before the sweep that would miss them.
                biased;
                Ok(()) = while_fit.changed() => {
                    let progress = *while_fit.borrow();
                    if let Some(claim) = lead.claim(progress).filter(|_| told.workers > 0) {
                        _ = client.publish(TO_COORDINATOR, wire::encode(&ToCoordinator::Claim(owner, claim)).into()).await;
                    }
                }
                Some(message) = messages.next() => match wire::decode(&message.payload) {
                    Ok(ToCoordinator::Heartbeat(heartbeat)) => {
                        lead.on_worker(Instant::now());
                        if roster.heard(heartbeat, Instant::now()) {
                            _ = client.publish(to_worker(heartbeat.worker), probe.clone().into()).await;
                        }
                    }
                    Ok(ToCoordinator::Claim(of, claim)) if of == owner => lead.on_claim(claim),
                    Ok(ToCoordinator::Claim(..)) => {}
                    Ok(ToCoordinator::Report(_, of, _)) if of.owner != owner => {}
                    Ok(ToCoordinator::Report(worker, of, report)) if of == epoch && roster.delivered(worker, report.job) => {
                        tell(WorkerEvent::Finished(report));
                    }
                    Ok(ToCoordinator::Report(_, _, report)) => tell(WorkerEvent::Late(report)),
                    Err(error) => tracing::warn!(%error, "a malformed message from a worker"),
                },
                task = tasks.recv() => {
                    let Some(task) = task else { return };
                    match roster.assign(&task.job, Instant::now()) {
                        // A task that is not sent is overdue in time, like one that is lost.
                        Some(worker) => _ = client.publish(to_worker(worker), encode_task(epoch, &task).into()).await,
                        None => lost.push(task.job.id),
                    }
                }
                _ = sweeps.tick() => lost = roster.sweep(Instant::now()),
            }
            // The coordinator must learn that there is less room before it is given jobs back.
            if std::mem::replace(&mut told, Crew { is_led_by_another: !lead.leads(), ..roster.crew() })
                != told
            {
                tell(WorkerEvent::Crew(told));
            }
            lost.into_iter().map(WorkerEvent::Lost).for_each(&tell);
        }
    });
    Ok(sender)
}

#[cfg(test)]
mod tests {
    use alloy_primitives::keccak256;
    use bytes::Bytes;
    use veilpay_protocol::{Address, Handle, Input, Operation};
    use veilpay_scheduler::{Computed, Step};

    use super::*;

    #[test]
    fn the_bytes_of_messages_change_only_with_their_format() {
        let (handle, bytes, app) =
            (Handle(B256::repeat_byte(1)), Bytes::from("bytes"), Address::repeat_byte(2));
        let input = Input { app, sender: Address::repeat_byte(3), limbs: 4, bytes: bytes.clone() };
        let operations = [
            Operation::Input(input.into()),
            Operation::Constant(5),
            Operation::Add(handle, handle),
            Operation::Sub(handle, handle),
            Operation::Neg(handle),
            Operation::Mul(handle, 6),
            Operation::Fold(handle),
        ];
        let steps = operations.map(|operation| Step { result: handle, operation, pad_us: 7 }).into();
        let task = Task {
            job: Job { id: 8, operands: vec![(handle, bytes.clone())], steps },
            mode: PadMode::Wait,
            rules: InputRules { chain_id: 9, executor: app, public_keys: bytes.clone(), seed: [10; 32] },
        };
        let (epoch, time) =
            (Epoch { owner: B256::repeat_byte(11), process: 12 }, Duration::from_millis(1300));
        let report = Report { job: 8, results: vec![Computed { handle, ciphertext: bytes }], pad: time };
        let back = [
            ToCoordinator::Heartbeat(Heartbeat { worker: 14, threads: 15, cpu: time }),
            ToCoordinator::Report(14, epoch, report),
        ];
        let mut there = encode_task(epoch, &task);
        let hash = keccak256([there.clone(), wire::encode(&back)].concat()).to_string();
        assert_eq!((FORMAT, &hash[..18]), (1, "0x63a974ae31db6243"));
        assert_eq!(encode_task(epoch, &decode_task(&there).unwrap().1), there);
        there[0] += 1;
        assert!(decode_task(&there).is_err_and(|error| error.to_string().contains("another release")));
    }
}
