//! Keeps some of this process's open files from the load. Late readers hold sockets, and a run in which they have taken
//! every file must still be saved and checked.

use std::fs;

use rustix::{
    io::Errno,
    process::{Resource, Rlimit, getrlimit, setrlimit},
};
use veilpay_node::process::raise_open_file_limit;

/// For the ledger, every operator, and every machine's records.
const RESERVED: u64 = 1024;
/// Sockets come and go, so a process that is being refused some may have a few files free at any moment.
const NEARLY_NONE: u64 = 16;

/// Lowers the limit until it is dropped.
pub struct Reserve(());

impl Reserve {
    pub fn take() -> Self {
        let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
        let current = current.map(|limit| limit - RESERVED.min(limit / 4));
        setrlimit(Resource::Nofile, Rlimit { current, maximum }).expect("any process may lower its limit");
        Self(())
    }
}

impl Drop for Reserve {
    fn drop(&mut self) {
        raise_open_file_limit();
    }
}

/// How many are open. `None` on a system that does not say.
pub fn count() -> Option<u64> {
    match fs::read_dir("/proc/self/fd") {
        Ok(files) => Some(files.count() as u64),
        Err(error) => limit().filter(|_| Errno::from_io_error(&error) == Some(Errno::MFILE)),
    }
}

pub fn are_used_up() -> bool {
    count().zip(limit()).is_some_and(|(count, limit)| count + NEARLY_NONE >= limit)
}

fn limit() -> Option<u64> {
    getrlimit(Resource::Nofile).current
}
