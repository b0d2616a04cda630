//! Child processes that cannot outlive their parent.

use std::{
    fs::OpenOptions,
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, ExitStatus, Stdio},
    time::Duration,
};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{Instant, sleep};

/// Waits for the end of its input, then kills its whole process group. The kernel sends SIGHUP to an
/// orphaned group with a paused member, which the watchdog has to survive.
const WATCHDOG: &str = "trap '' HUP INT TERM; read -r _; kill -KILL 0";

/// Its processes are killed when it is dropped, or when this process ends in any way, SIGKILL included.
#[derive(Debug)]
pub struct ProcessGroup {
    watchdog: Child,
}

impl ProcessGroup {
    pub fn new() -> Result<Self> {
        let mut shell = Command::new("sh");
        shell.args(["-c", WATCHDOG]).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        Ok(Self { watchdog: shell.process_group(0).spawn().context("cannot start a watchdog")? })
    }

    /// Starts `command`, with its output appended to `log_file`.
    pub fn spawn(&self, command: &mut Command, log_file: &Path) -> Result<Process> {
        let log = OpenOptions::new().create(true).append(true).open(log_file);
        let log = log.with_context(|| format!("cannot write {}", log_file.display()))?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = command.process_group(Pid::from_child(&self.watchdog).as_raw_pid()).spawn();
        Ok(Process(child.with_context(|| format!("cannot start {}", command.get_program().display()))?))
    }
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        // `wait` closes the watchdog's input first.
        let _ = self.watchdog.wait();
    }
}

/// A child process. Dropping it kills it, and waits until it is gone.
#[derive(Debug)]
pub struct Process(Child);

impl Process {
    pub fn pid(&self) -> u32 {
        self.0.id()
    }

    /// How it ended, if it has.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }

    /// Does nothing to a process that has ended, whose id may be another's by now.
    pub fn signal(&mut self, signal: Signal) {
        if self.exit_status().is_none() {
            let _ = kill_process(Pid::from_child(&self.0), signal);
        }
    }

    /// Asks it to stop, and kills it if it has not after `patience`, in which case there is no status.
    pub async fn terminate(mut self, patience: Duration) -> Option<ExitStatus> {
        self.signal(Signal::TERM);
        self.signal(Signal::CONT);
        let deadline = Instant::now() + patience;
        while self.exit_status().is_none() && Instant::now() < deadline {
            sleep(Duration::from_millis(20)).await;
        }
        self.exit_status()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    #[test]
    fn even_a_paused_process_ends_with_its_group() {
        let group = ProcessGroup::new().unwrap();
        let mut sleeper = group.spawn(Command::new("sleep").arg("100"), Path::new("/dev/null")).unwrap();
        sleeper.signal(Signal::STOP);
        drop(group);
        assert_eq!(sleeper.0.wait().unwrap().signal(), Some(Signal::KILL.as_raw()));
    }
}
