//! The threads and sockets of the flood's readers.
//!
//! When gateways refuse them, their retries can be more than a machine can make. Real employers and workers have other
//! devices, so their transactions and payslips must not queue behind those.

use std::{sync::Arc, thread::available_parallelism};

use anyhow::Result;
use tokio::runtime::{Builder, Handle, Runtime};
use veilpay_client::Client;
use veilpay_protocol::Network;

pub struct FloodRuntime {
    pub handle: Handle,
    /// A connection is served by the runtime that opened it, so no other may use this client.
    pub client: Client,
    _threads: Threads,
}

/// To drop a runtime would block, which no task may.
struct Threads(Option<Runtime>);

impl FloodRuntime {
    /// It has a thread for every second core. Answers are verified elsewhere, which is over half of a read's work.
    pub async fn start(network: Arc<Network>) -> Result<Self> {
        let count = available_parallelism().map_or(1, usize::from).div_ceil(2);
        let runtime =
            Builder::new_multi_thread().worker_threads(count).thread_name("flood").enable_all().build()?;
        let (handle, threads) = (runtime.handle().clone(), Threads(Some(runtime)));
        let client = handle.spawn(Client::connect(network)).await??;
        Ok(Self { handle, client, _threads: threads })
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
