//! Threads that share one piece of work. Each kind of work has its own, so that callers cannot hold up a block.

use std::sync::{LazyLock, OnceLock};

use rayon::prelude::*;

use crate::lanes::cores;

/// Hashes, encodes and decodes new blocks.
pub static NEW_BLOCKS: LazyLock<ThreadPool> = LazyLock::new(|| ThreadPool::new("new-blocks", cores()));
/// Decodes old blocks, and encodes receipts, for callers.
pub static SERVING: LazyLock<ThreadPool> = LazyLock::new(|| ThreadPool::new("serving", cores()));

pub struct ThreadPool {
    name: &'static str,
    width: usize,
    /// Started on first use, which a quiet chain never comes to. If that fails, the caller's thread does the work.
    threads: OnceLock<Option<rayon::ThreadPool>>,
}

impl ThreadPool {
    pub fn new(name: &'static str, width: usize) -> Self {
        Self { name, width, threads: OnceLock::new() }
    }

    pub fn width(&self) -> usize {
        self.width
    }

    /// The results of `work` for each index below `count`, in order.
    pub fn map<T: Send>(&self, count: usize, work: impl Fn(usize) -> T + Send + Sync) -> Vec<T> {
        let name = self.name;
        let start = || {
            rayon::ThreadPoolBuilder::new().num_threads(self.width).thread_name(move |_| name.into()).build()
        };
        match (count.min(self.width) > 1).then(|| self.threads.get_or_init(|| start().ok())) {
            Some(Some(threads)) => {
                threads.install(|| (0..count).into_par_iter().with_max_len(1).map(work).collect())
            }
            _ => (0..count).map(work).collect(),
        }
    }
}
