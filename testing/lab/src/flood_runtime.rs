//! The threads and sockets of the flood's readers.
//!
//! When gateways refuse them, their retries can be more than a machine can make. Real employers and workers have other
//! devices, so their transactions and payslips must not queue behind those.

use std::sync::Arc;

use anyhow::Result;
use tokio::runtime::{Builder, Handle, Runtime};
use veilpay_client::Client;
use veilpay_node::process::give_way;
use veilpay_protocol::Network;

const NICENESS: i32 = 1;

pub struct FloodRuntime {
    pub handle: Handle,
    /// A connection is served by the runtime that opened it, so no other may use this client.
    pub client: Client,
    _threads: Threads,
}

/// To drop a runtime would block, which no task may.
struct Threads(Option<Runtime>);

impl FloodRuntime {
    /// It has a thread for each core, since a host may take half of a machine, and these give way to all others.
    pub async fn start(network: Arc<Network>) -> Result<Self> {
        let runtime = Builder::new_multi_thread()
            .thread_name("flood")
            .on_thread_start(|| give_way(NICENESS))
            .enable_all()
            .build()?;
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
