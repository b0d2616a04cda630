//! What the fault rigs do to a node's disk. They start, signal and kill it with [`veilpay_localnet::Process`].
//!
//! Rigs in Rust call both directly. The others do through this crate's program, as its README says.

use std::{fs, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use tokio::{
    process::Command,
    time::{Instant, sleep},
};
use veilpay_localnet::Signal;

/// Only a bound on a hang. A thread stops once it is out of its system call, and a sync on a busy disk takes seconds.
const STOP_PATIENCE: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(10);

/// Keeps in `copy` what a crash of the process `pid` would leave in `data` at this moment. It stands still meanwhile.
pub async fn copy_disk(pid: Option<u32>, signal: impl Fn(Signal), data: &Path, copy: &Path) -> Result<()> {
    let deadline = Instant::now() + STOP_PATIENCE;
    while pid.is_some_and(has_a_running_thread) {
        ensure!(Instant::now() < deadline, "the process has not stopped after {STOP_PATIENCE:?}");
        signal(Signal::STOP);
        sleep(POLL).await;
    }
    let copied = mirror(data, copy).await;
    signal(Signal::CONT);
    copied
}

/// Makes `to` a copy of `from`, whatever it held before. Files keep their holes and their dates.
pub async fn mirror(from: &Path, to: &Path) -> Result<()> {
    wipe(to).await?;
    let copied = Command::new("cp").arg("-a").args([from, to]).output().await.context("cannot run cp")?;
    ensure!(copied.status.success(), "{}", String::from_utf8_lossy(&copied.stderr).trim());
    Ok(())
}

/// Deletes a data folder, if there is one.
pub async fn wipe(data: &Path) -> Result<()> {
    if !data.exists() {
        return Ok(());
    }
    tokio::fs::remove_dir_all(data).await.with_context(|| format!("cannot delete {}", data.display()))
}

fn has_a_running_thread(pid: u32) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    // The state follows the thread's name, which is in brackets and may hold any character.
    threads
        .filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok())
        .any(|stat| stat.rsplit_once(") ").is_some_and(|(_, rest)| !rest.starts_with(['T', 'Z', 'X'])))
}
