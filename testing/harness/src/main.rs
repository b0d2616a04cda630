//! Carries out the orders on its standard input, one JSON object a line. When that ends, it kills all that it started.

use std::{
    collections::HashMap,
    os::unix::process::ExitStatusExt,
    path::PathBuf,
    process::{Command, ExitStatus},
    sync::Arc,
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde::Deserialize;
use serde_json::json;
use tokio::{
    io::{AsyncBufReadExt, BufReader, stdin},
    signal::unix::{SignalKind, signal},
};
use veilpay_harness::{copy_disk, mirror, wipe};
use veilpay_localnet::{Process, ProcessGroup, Signal};

/// A process is named by the id of the order that started it, which unlike its pid is never used again.
type Id = u64;

#[derive(Deserialize)]
struct Line {
    id: Id,
    #[serde(flatten)]
    order: Order,
}

#[derive(Deserialize)]
#[serde(tag = "do", rename_all = "snake_case")]
enum Order {
    Start(Launch),
    Signal { processes: Vec<Id>, signal: i32 },
    FillDisk { process: Id, most_bytes: u64 },
    CopyDisk { process: Option<Id>, data: PathBuf, copy: PathBuf },
    Rewind { data: PathBuf, copy: PathBuf },
    Wipe { data: PathBuf },
}

#[derive(Deserialize)]
struct Launch {
    command: Vec<String>,
    dir: PathBuf,
    log: PathBuf,
    /// Added to this program's own.
    #[serde(default)]
    env: HashMap<String, String>,
}

#[derive(Clone, Default)]
struct Running(Arc<Mutex<HashMap<Id, Process>>>);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    // These reach the rig too, which may still give orders as it cleans up. A session of our own would also keep them
    // away, but Linux shares processors among sessions, so the nodes would then get another part than their clients.
    let _ignored = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let (group, running) = (ProcessGroup::new()?, Running::default());
    let (mut lines, mut endings) = (BufReader::new(stdin()).lines(), signal(SignalKind::child())?);
    loop {
        tokio::select! {
            _ = endings.recv() => running.report_endings(),
            line = lines.next_line() => {
                let Some(line) = line? else { return Ok(()) };
                running.obey(serde_json::from_str(&line).with_context(|| format!("cannot read {line}"))?, &group);
            }
        }
    }
}

impl Running {
    /// Orders for processes take effect in the order given. Those for disks are slow, and hold up no other.
    fn obey(&self, Line { id, order }: Line, group: &ProcessGroup) {
        match order {
            Order::Start(launch) => match self.start(id, launch, group) {
                Ok(pid) => println!("{}", json!({ "id": id, "pid": pid })),
                Err(error) => reply(id, Err(error)),
            },
            Order::Signal { processes, signal } => {
                let signal = Signal::from_named_raw(signal).context("there is no such signal");
                reply(
                    id,
                    signal.map(|signal| processes.iter().for_each(|&process| self.signal(process, signal))),
                );
            }
            Order::FillDisk { process, most_bytes } => reply(id, self.fill_disk(process, most_bytes)),
            Order::CopyDisk { process, data, copy } => {
                let running = self.clone();
                reply_later(id, async move {
                    let pid = process.and_then(|process| running.pid(process));
                    let signal = |signal| process.into_iter().for_each(|it| running.signal(it, signal));
                    copy_disk(pid, signal, &data, &copy).await
                });
            }
            Order::Rewind { data, copy } => reply_later(id, async move { mirror(&copy, &data).await }),
            Order::Wipe { data } => reply_later(id, async move { wipe(&data).await }),
        }
    }

    fn start(&self, id: Id, Launch { command, dir, log, env }: Launch, group: &ProcessGroup) -> Result<u32> {
        let (program, args) = command.split_first().context("the command is empty")?;
        let process = group.spawn(Command::new(program).args(args).current_dir(dir).envs(env), &log)?;
        let pid = process.pid();
        self.0.lock().insert(id, process);
        Ok(pid)
    }

    fn pid(&self, process: Id) -> Option<u32> {
        let mut all = self.0.lock();
        let process = all.get_mut(&process)?;
        process.exit_status().is_none().then(|| process.pid())
    }

    fn signal(&self, process: Id, signal: Signal) {
        if let Some(process) = self.0.lock().get_mut(&process) {
            process.signal(signal);
        }
    }

    fn fill_disk(&self, process: Id, most_bytes: u64) -> Result<()> {
        if let Some(pid) = self.pid(process) {
            let limit = Rlimit { current: Some(most_bytes), maximum: None };
            prlimit(Pid::from_raw(pid.try_into()?), Resource::Fsize, limit)?;
        }
        Ok(())
    }

    fn report_endings(&self) {
        self.0.lock().retain(|id, process| {
            let Some(status) = process.exit_status() else { return true };
            println!("{}", json!({ "ended": id, "code": code(status) }));
            false
        });
    }
}

/// The exit code, or the signal's number below zero.
fn code(status: ExitStatus) -> Option<i32> {
    status.code().or(status.signal().map(|signal| -signal))
}

fn reply(id: Id, outcome: Result<()>) {
    println!("{}", json!({ "id": id, "error": outcome.err().map(|error| format!("{error:#}")) }));
}

fn reply_later(id: Id, work: impl Future<Output = Result<()>> + Send + 'static) {
    tokio::spawn(async move { reply(id, work.await) });
}
