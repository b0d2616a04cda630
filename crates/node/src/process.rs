//! What a long-running process needs from the operating system.

use std::{env, io, os::unix::process::CommandExt, process::Command};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

/// Cancels `token` on SIGTERM or SIGINT. It must be called inside a runtime.
pub fn cancel_on_signal(token: CancellationToken) -> io::Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    tokio::spawn(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        tracing::info!("stopping");
        token.cancel();
    });
    Ok(())
}

/// Runs this program anew under the same process id, with no thread or open file of the old one left. It returns only
/// if that fails.
pub fn start_again() -> io::Error {
    env::current_exe()
        .map_or_else(|error| error, |path| Command::new(path).args(env::args_os().skip(1)).exec())
}

/// The usual soft limit of 1,024 open files is below what one gateway's clients need.
pub fn raise_open_file_limit() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

/// How many sockets callers may have. The other files are for the disk, and for the node's own calls.
pub(crate) fn files_for_callers() -> usize {
    const RESERVE: usize = 4096;
    let limit = getrlimit(Resource::Nofile).current.and_then(|limit| usize::try_from(limit).ok());
    limit.map_or(usize::MAX, |limit| limit - RESERVE.min(limit / 2))
}

/// Makes the calling thread give way to others when the machine is short of cores, by `niceness` from 1 to 19.
/// Only Linux gives each thread a priority of its own, so elsewhere this does nothing.
pub fn give_way(niceness: i32) {
    if cfg!(target_os = "linux") {
        _ = rustix::process::nice(niceness);
    }
}
