//! `veilpay up` and `down`.
//!
//! One process, the supervisor, owns the local network and serves its pages. Every node ends when it does,
//! so `down` has a single process to stop and nothing can be left behind.

mod folder;
mod shape;
mod supervisor;

use std::{
    env, fmt,
    fs::{self, File},
    io::{BufRead, BufReader},
    path::PathBuf,
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use clap::Args;
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use tokio::time::sleep;
use veilpay_node::{CancellationToken, network_file, process::cancel_on_signal};

use self::folder::Folder;
pub use self::shape::Shape;
use crate::{exit::Exit, output::Output};

const POLL: Duration = Duration::from_millis(50);
/// Longer than the supervisor gives its nodes.
const STOP_PATIENCE: Duration = Duration::from_secs(70);

#[derive(Args)]
pub struct UpArgs {
    #[command(flatten)]
    folder: Folder,
    // Off by default. Gain: the pages have a firm to show at once. The time that this saves was not measured;
    // `up --sample` took 45 s in one run. Why off: it puts a made-up firm on the ledger for good. Turn on:
    // for a first look at the pages. See journal/first-use.md and journal/bugs/interrupted-sample.md.
    /// Create a sample firm with one pay run done, whose accounts the pages offer
    #[arg(long)]
    sample: bool,
    // Off by default. Gain: the network ends with the command. Not measured. Why off: the commands that
    // follow `up` need a network that outlives it. Turn on: under a service manager, or in a container. No
    // journal entry covers the flag; journal/local-network.md explains the default.
    /// Stay in the foreground, and stop the network on Ctrl-C
    #[arg(long)]
    foreground: bool,
    /// Serve the web pages from this folder [default: those in the program]
    #[arg(long, value_name = "DIR")]
    pages: Option<PathBuf>,
    /// Be the supervisor that `up` leaves running
    #[arg(long, hide = true)]
    detached: bool,
    #[command(flatten)]
    shape: Shape,
}

#[derive(Args)]
pub struct DownArgs {
    #[command(flatten)]
    folder: Folder,
}

pub async fn up(args: UpArgs, output: Output) -> Result<()> {
    if args.detached {
        // Closing the terminal must not stop the network. Progress goes to the log, as text.
        rustix::process::setsid()?;
        return supervisor::run(args, Output::new(false)).await;
    }
    if args.foreground {
        return supervisor::run(args, output).await;
    }
    if args.folder.supervisor()?.is_some() {
        let summary = args.folder.summary().context("this network is already being started")?;
        let network = network_file::read(&summary.network_file)?;
        let advice =
            "this network was started, but does not work. To start it again, run `veilpay down` first";
        crate::status::check(&network)
            .await
            .map_err(|error| Exit::Down.because(format!("{advice}.\n{error:#}")))?;
        output.progress(
            "This network is already up. To change its options or revive a node, run `veilpay down` first.",
        );
        return output.result(&summary);
    }
    args.shape.options(&args.folder.path)?;
    start_supervisor(&args.folder, output).await
}

/// Runs this same command line again in the background, and relays its progress until the network is up.
async fn start_supervisor(folder: &Folder, output: Output) -> Result<()> {
    fs::create_dir_all(&folder.path).with_context(|| format!("cannot create {}", folder.path.display()))?;
    folder.forget_summary();
    let log = File::create(folder.log_file())?;
    let mut progress = BufReader::new(File::open(folder.log_file())?).lines();
    let interrupted = CancellationToken::new();
    cancel_on_signal(interrupted.clone())?;

    let mut command = Command::new(env::current_exe()?);
    command.args(env::args_os().skip(1)).arg("--detached");
    let mut supervisor = command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).spawn()?;
    loop {
        let ended = supervisor.try_wait()?.is_some();
        if ended {
            // From the log anew, since some of it may have gone by as progress, which `--json` does not show.
            let log = fs::read_to_string(folder.log_file())?;
            bail!("the network did not start:\n{}", log[log.find("error: ").unwrap_or(0)..].trim_end());
        }
        if let Some(summary) = folder.summary() {
            return output.result(&summary);
        }
        progress.by_ref().map_while(Result::ok).for_each(|line| output.progress(line));
        if interrupted.run_until_cancelled(sleep(POLL)).await.is_none() {
            kill_process(Pid::from_child(&supervisor), Signal::TERM)?;
            supervisor.wait()?;
            bail!("interrupted; nothing is left running");
        }
    }
}

#[derive(Serialize)]
struct Stopped {
    was_running: bool,
    dir: PathBuf,
}

impl fmt::Display for Stopped {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.was_running {
            true => write!(f, "Stopped. The data stays in {}; delete it to start anew.", self.dir.display()),
            false => write!(f, "No network is running in {}.", self.dir.display()),
        }
    }
}

pub async fn down(args: DownArgs, output: Output) -> Result<()> {
    let Some(supervisor) = args.folder.supervisor()? else {
        return output.result(&Stopped { was_running: false, dir: args.folder.path });
    };
    // A supervisor that is paused must go on before it can stop. If it is killed, its nodes are too.
    for signal in [Signal::TERM, Signal::KILL] {
        kill_process(supervisor, signal).context("cannot stop the network")?;
        _ = kill_process(supervisor, Signal::CONT);
        let deadline = Instant::now() + STOP_PATIENCE;
        while Instant::now() < deadline {
            if args.folder.supervisor()? != Some(supervisor) {
                return output.result(&Stopped { was_running: true, dir: args.folder.path });
            }
            sleep(POLL).await;
        }
    }
    bail!("process {}, which owns the network, does not end; it may wait for a disk", supervisor.as_raw_pid())
}
