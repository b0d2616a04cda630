//! A fixed number of threads for one kind of blocking work.
//!
//! The runtime's own pool starts a thread whenever none is idle yet, which on a busy machine means hundreds, and the
//! allocator keeps megabytes for each.

use std::sync::Arc;

use tokio::{
    runtime::{Builder, Handle, Runtime},
    sync::{OwnedSemaphorePermit, Semaphore},
    task::JoinError,
};

/// A fixed number of threads for callers' work, apart from those that do IO.
pub struct Threads {
    free: Arc<Semaphore>,
    /// Only its pool is used, which starts threads as they are needed and ends idle ones.
    pool: Option<Runtime>,
}

/// The right to the next thread that is free.
pub struct Thread<'a>(&'a Threads, OwnedSemaphorePermit);

impl Threads {
    /// So many, under this name.
    pub fn new(name: &str, count: usize) -> Self {
        let pool = Builder::new_current_thread().max_blocking_threads(count).thread_name(name).build();
        Self { free: Arc::new(Semaphore::new(count)), pool: Some(pool.expect("it opens no file")) }
    }

    /// Callers are served in the order in which they ask.
    pub async fn reserve(&self) -> Thread<'_> {
        Thread(self, self.free.clone().acquire_owned().await.expect("it is never closed"))
    }
}

impl Thread<'_> {
    /// The work goes on if its caller hangs up. The thread counts as taken until the result is, so that results
    /// cannot pile up before anyone has been charged for them.
    pub async fn run<T: Send + 'static>(
        self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, JoinError> {
        let (Self(threads, permit), runtime) = (self, Handle::current());
        let work = move || {
            let _runtime = runtime.enter();
            (work(), permit)
        };
        Ok(threads.pool.as_ref().expect("it is taken only when dropped").spawn_blocking(work).await?.0)
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.pool.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
