//! What every role shares.
//!
//! A role is one function, `async fn run(ctx: Context) -> anyhow::Result<()>`. The [`Context`] tells it who
//! it is and where it keeps its data, and serves its routes. It calls other nodes through a [`Peer`] and
//! answers them with [`RouterExt::answer_metered`], which shares its time among them. To wait for something, it
//! keeps a stream open with [`Peer::stay_subscribed`], whose other end is [`Subscribers`].
#![warn(missing_docs)]

mod activity;
mod address_turns;
mod answer;
mod callee;
mod caller;
mod config;
mod context;
mod exchange;
pub mod folder;
pub mod identity_file;
mod keyed_semaphore;
mod log_queue;
mod meter;
pub mod network_file;
mod peer;
pub mod process;
mod read_turns;
mod refusal;
mod room;
mod route;
mod server;
mod stream;
mod subscribers;
mod telemetry;
mod threads;
mod time_share;
pub mod tls;
pub mod usage;
pub mod whole_file;

pub use answer::{RouterExt, decode_call};
pub use caller::{Caller, identify_callers};
pub use config::{Limits, NodeConfig, TlsFiles};
pub use context::{Alarm, BadConfig, Context, READY_FOR};
pub use keyed_semaphore::KeyedSemaphore;
pub use log_queue::flush_logs;
pub use meter::Meter;
pub use peer::{Peer, PeerError};
pub use refusal::Refusal;
pub use room::{Hold, Member, Priority, caller_at};
pub use server::Server;
pub use stream::{HEARTBEAT, Inbox, Outbox, SILENCE, StreamEvent};
pub use subscribers::{Subscriber, Subscribers, accept_stream};
pub use telemetry::{init_logs, metrics_routes};
pub use threads::{Thread, Threads};
pub use time_share::{Account, Paid, TimeShare, thread_cpu_time};
pub use tokio_util::sync::CancellationToken;
pub use veilpay_transport::{cleartext, endpoints, http};
