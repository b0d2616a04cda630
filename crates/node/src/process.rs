//! What a process needs from the operating system.

use std::{
    env,
    fmt::Display,
    io::{self, Write},
    mem,
    os::unix::process::CommandExt,
    process::Command,
    thread,
    time::Duration,
};

use mio::{Events, Interest, Poll, Token};
use mio_signals::{Signal, Signals};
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

/// Gives a token that is cancelled once SIGTERM or SIGINT has been sent, even to an earlier run of this process.
/// It must be called before any thread is started.
///
/// Both are blocked and never taken, so Linux keeps them pending across [`start_again`]. A signal that a handler had
/// taken would be lost with its thread.
pub fn keep_stop_signals_pending() -> io::Result<CancellationToken> {
    let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(1));
    // Dropping it would unblock them.
    let mut signals = mem::ManuallyDrop::new(Signals::new(Signal::Terminate | Signal::Interrupt)?);
    poll.registry().register(&mut *signals, Token(0), Interest::READABLE)?;
    // A wait fails only by being interrupted.
    let mut is_sent_within = move |patience| poll.poll(&mut events, patience).is_ok() && !events.is_empty();
    let stop = CancellationToken::new();
    if is_sent_within(Some(Duration::ZERO)) {
        stop.cancel();
    } else {
        let stop = stop.clone();
        thread::Builder::new().name("signals".into()).spawn(move || {
            while !is_sent_within(None) {}
            tracing::info!("stopping");
            stop.cancel();
        })?;
    }
    Ok(stop)
}

/// Runs this program anew under the same process id, with no thread or open file of the old one left. It returns only
/// if that fails. Only a process that has called [`keep_stop_signals_pending`] is sure not to forget a signal to stop.
pub fn start_again() -> io::Error {
    start_again_with(&[])
}

/// [`start_again`], with these added to its environment.
pub fn start_again_with(variables: &[(&str, &str)]) -> io::Error {
    // An upgrade may have replaced the file. Otherwise its path is better, since that names the process.
    let path = env::current_exe().ok().filter(|path| path.exists());
    crate::flush_logs();
    Command::new(path.unwrap_or_else(|| "/proc/self/exe".into()))
        .args(env::args_os().skip(1))
        .envs(variables.iter().copied())
        .exec()
}

/// Writes a command's result to standard output. A reader that has left, as `head` does, is no error.
pub fn print(result: impl Display) -> io::Result<()> {
    match writeln!(io::stdout(), "{}", result.to_string().trim_end()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        written => written,
    }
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
