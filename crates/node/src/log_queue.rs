//! Takes log lines to standard error on a thread of their own. That may be a file on a frozen disk, or a pipe that
//! nobody reads, and no node may wait for it.

use std::io::{self, Write, stderr};
use std::sync::OnceLock;
use std::thread;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

/// Lines that find more than this waiting are dropped, and counted.
const MAX_QUEUED_BYTES: usize = 4 << 20;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

/// It starts with the first line, so that its thread inherits the signal mask that a role sets before it logs.
static STDERR: OnceLock<&LogQueue> = OnceLock::new();

#[derive(Default)]
pub(crate) struct LogQueue {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    text: Vec<u8>,
    dropped_lines: u64,
    is_writing: bool,
}

/// For a process that is about to end: gives the log lines that still wait a second to be written.
pub fn flush_logs() {
    STDERR.get().inspect(|queue| queue.drain(FLUSH_TIMEOUT));
}

pub(crate) fn queued_stderr() -> &'static LogQueue {
    STDERR.get_or_init(|| LogQueue::start(stderr()))
}

impl LogQueue {
    fn start(sink: impl Write + Send + 'static) -> &'static Self {
        let queue: &Self = Box::leak(Box::default());
        thread::spawn(move || queue.write_out(sink));
        queue
    }

    fn write_out(&self, mut sink: impl Write) {
        let mut state = self.state.lock();
        loop {
            self.changed.wait_while(&mut state, |state| state.text.is_empty());
            let State { text, dropped_lines, .. } =
                std::mem::replace(&mut *state, State { is_writing: true, ..State::default() });
            MutexGuard::unlocked(&mut state, || {
                // A line at a time, since several processes may share a pipe. A full disk must not fail the node.
                text.split_inclusive(|byte| *byte == b'\n').for_each(|line| _ = sink.write_all(line));
                if dropped_lines > 0 {
                    tracing::error!(
                        dropped_lines,
                        "log lines were dropped, since standard error did not take them"
                    );
                }
            });
            state.is_writing = false;
            self.changed.notify_all();
        }
    }

    fn drain(&self, timeout: Duration) {
        let is_busy = |state: &mut State| state.is_writing || !state.text.is_empty();
        self.changed.wait_while_for(&mut self.state.lock(), is_busy, timeout);
    }
}

/// Each write must be whole lines.
impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut state = self.state.lock();
        if state.text.len() < MAX_QUEUED_BYTES {
            state.text.extend_from_slice(line);
            self.changed.notify_all();
        } else {
            state.dropped_lines += 1;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn a_pipe_that_nobody_reads_holds_up_no_writer_and_later_gets_whole_lines_in_order() {
        let (reader, writer) = io::pipe().unwrap();
        let mut queue = LogQueue::start(writer);
        (0..20_000).for_each(|number| queue.write_all(format!("{number:01000}\n").as_bytes()).unwrap());
        queue.drain(Duration::from_millis(10));
        assert!(queue.state.lock().dropped_lines > 0);
        assert!(queue.state.lock().text.len() <= MAX_QUEUED_BYTES + 1_001);

        let lines = BufReader::new(reader).lines().map(|line| line.unwrap().parse::<u32>().unwrap());
        assert!(lines.take(4_000).eq(0..4_000));
    }
}
