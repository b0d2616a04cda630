//! The coordinator's end of NATS.
//!
//! The server only carries messages, and may lose them. Priorities and retries stay here, so it needs no
//! storage, and restarting it costs only the jobs that were in the air.

use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, ensure};
use async_nats::{Client, ConnectError, ConnectErrorKind, ConnectOptions, ServerAddr};
use futures::StreamExt;
use percent_encoding::percent_decode_str;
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
/// Room for all jobs that may be out at once, and for probes and claims.
const UNSENT_PER_SLOT: usize = 2 * (1 + super::RESERVE_PER_SLOT);
const LEAST_UNSENT: usize = 1024;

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
    let (address, user, password) = split_login(&server.url).context(BadConfig)?;
    if server.token_file.is_some()
        || server.credentials_file.is_some()
        || !user.is_empty()
        || password.is_some()
    {
        cleartext::check(&address.clone().into_inner(), "the NATS login").context(BadConfig)?;
        // A server names the others of its cluster, and the client would log in there too.
        options = if address.tls_required() {
            options.require_tls(true)
        } else {
            options.ignore_discovered_servers()
        };
    }
    options = match password {
        Some(password) => options.user_and_password(user, password),
        None if user.is_empty() => options,
        None => options.token(user),
    };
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
    let failure = format!("cannot join the NATS server at {}", address.clone().into_inner());
    options.connect(address).await.context(failure)
}

/// The address, which may be shown, and the user and password that the URL had. A user alone is a token.
fn split_login(url: &str) -> Result<(ServerAddr, String, Option<String>)> {
    const BAD_URL: &str =
        "bad NATS URL: write tls://USER:PASSWORD@HOST:PORT, with the login, if any, percent-encoded";
    let mut url = url.parse::<ServerAddr>().ok().context(BAD_URL)?.into_inner();
    let decoded = |text| percent_decode_str(text).decode_utf8_lossy().into_owned();
    let (user, password) = (decoded(url.username()), url.password().map(decoded));
    _ = (url.set_username(""), url.set_password(None));
    // A `/`, `?` or `#` in the password has made the rest of it a path.
    ensure!(!url.as_str().contains('@'), BAD_URL);
    Ok((ServerAddr::from_url(url)?, user, password))
}

/// Publishes without waiting, and drops what finds no room. A client that has lost its server soon blocks its caller,
/// who could then not notice that the workers are gone.
fn publisher(client: Client, slots: usize) -> impl Fn(String, Vec<u8>) {
    let (outbox, mut unsent) = mpsc::channel::<(String, Vec<u8>)>(LEAST_UNSENT + UNSENT_PER_SLOT * slots);
    tokio::spawn(async move {
        while let Some((subject, message)) = unsent.recv().await {
            _ = client.publish(subject, message.into()).await;
        }
    });
    move |subject, message| _ = outbox.try_send((subject, message))
}

/// Hands tasks to remote workers, until the returned sender is dropped.
pub async fn dispatch(
    server: &NatsSettings,
    slots: usize,
    owner: B256,
    rules: &InputRules,
    tell: impl Fn(WorkerEvent) + Send + 'static,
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
    let publish = publisher(client, slots);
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
                        publish(TO_COORDINATOR.into(), wire::encode(&ToCoordinator::Claim(owner, claim)));
                    }
                }
                Some(message) = messages.next() => match wire::decode(&message.payload) {
                    Ok(ToCoordinator::Heartbeat(heartbeat)) => {
                        lead.on_worker(Instant::now());
                        if roster.heard(heartbeat, Instant::now()) {
                            publish(to_worker(heartbeat.worker), probe.clone());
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
                        Some(worker) => publish(to_worker(worker), encode_task(epoch, &task)),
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
    use std::process::Stdio;

    use alloy_primitives::keccak256;
    use bytes::Bytes;
    use tokio::{
        io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
        time::timeout,
    };
    use veilpay_protocol::{Address, Handle, Input, Operation};
    use veilpay_scheduler::{Computed, Step};

    use super::*;

    fn server(url: String) -> NatsSettings {
        NatsSettings { url, token_file: None, credentials_file: None, ca_file: None }
    }

    #[tokio::test]
    async fn a_login_in_the_url_is_sent_to_the_server_and_is_in_no_error() {
        for (login, sent) in
            [("op:se%2Fcret", r#""user":"op","pass":"se/cret""#), ("secret", r#""auth_token":"secret""#)]
        {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let server = server(format!("nats://{login}@{}", listener.local_addr().unwrap()));
            let turn_away = async {
                let (mut socket, mut greeting) =
                    (BufReader::new(listener.accept().await.unwrap().0), String::new());
                socket.write_all(b"INFO {}\r\n").await.unwrap();
                socket.read_line(&mut greeting).await.unwrap();
                socket.write_all(b"-ERR 'Authorization Violation'\r\n").await.unwrap();
                (greeting, socket)
            };
            let (joined, (greeting, _)) = tokio::join!(connect(&server, false), turn_away);
            assert!(greeting.contains(sent), "{greeting}");
            assert!(!format!("{:?}", joined.unwrap_err()).contains("cret"));
        }
        for url in
            ["nats://op:se/cret@127.0.0.1:1", "nats://op:1/cret@127.0.0.1:1", "ftp://op:secret@127.0.0.1"]
        {
            assert!(!format!("{:?}", split_login(url).unwrap_err()).contains("cret"));
        }
    }

    #[tokio::test]
    async fn workers_are_given_up_however_many_tasks_wait_for_a_server_that_is_gone() {
        const SLOTS: usize = 5_000;
        let program = concat!(env!("CARGO_MANIFEST_DIR"), "/../../.tools/bin/nats-server");
        let mut command = tokio::process::Command::new(program);
        command.args(["--addr", "127.0.0.1", "--port", "-1"]).stderr(Stdio::piped()).kill_on_drop(true);
        let mut process = command.spawn().unwrap();
        let mut log = BufReader::new(process.stderr.take().unwrap()).lines();
        let server = loop {
            if let Some((_, address)) =
                log.next_line().await.unwrap().unwrap().split_once("client connections on ")
            {
                break server(address.into());
            }
        };
        let rules =
            InputRules { chain_id: 1, executor: Address::ZERO, public_keys: Bytes::new(), seed: [0; 32] };
        let (crews, mut crew) = watch::channel(Crew::default());
        let tell = move |event| {
            if let WorkerEvent::Crew(crew) = event {
                crews.send_replace(crew);
            }
        };
        let (_fit, while_fit) = watch::channel(Progress::default());
        let tasks = dispatch(&server, SLOTS, B256::ZERO, &rules, tell, while_fit).await.unwrap();
        let worker = async {
            let client = join(&server).await.unwrap();
            let mut probes = client.subscribe(to_worker(1)).await.unwrap();
            loop {
                let message = match timeout(HEARTBEAT_EVERY, probes.next()).await {
                    Ok(probe) => {
                        let report =
                            Report { job: PROBE, results: Vec::new(), pad: Duration::ZERO, ready_at: None };
                        ToCoordinator::Report(1, decode_task(&probe.unwrap().payload).unwrap().0, report)
                    }
                    Err(_) => {
                        ToCoordinator::Heartbeat(Heartbeat { worker: 1, threads: SLOTS, cpu: Duration::ZERO })
                    }
                };
                client.publish(TO_COORDINATOR, wire::encode(&message).into()).await.unwrap();
            }
        };
        tokio::select! {
            _ = crew.wait_for(|it| it.slots == SLOTS) => {}
            () = worker => {}
        }

        process.kill().await.unwrap();
        for id in 0..SLOTS as u64 {
            let job = Job { id, operands: Vec::new(), steps: Vec::new() };
            tasks.send(Task::new(job, PadMode::Wait, rules.clone())).unwrap();
        }
        timeout(Duration::from_secs(60), crew.wait_for(|it| it.workers == 0))
            .await
            .expect("it is stuck")
            .unwrap();
    }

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
        let report = Report {
            job: 8,
            results: vec![Computed { handle, ciphertext: bytes }],
            pad: time,
            ready_at: None,
        };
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
