//! The Rust SDK.
//!
//! ```no_run
//! # use veilpay_protocol::{Handle, Identity, Network};
//! # async fn payslip(network: Network, worker: Identity, net_pay: Handle) -> Result<(), veilpay_client::Error> {
//! let client = veilpay_client::Client::connect(network).await?;
//! let payslip = client.decrypt(&worker, &[net_pay]).on_progress(|waiting| eprintln!("{waiting}")).await?;
//! println!("{}", payslip.values[0].value);
//! # Ok(())
//! # }
//! ```
//!
//! A client trusts its ledger endpoint, and its network file for who the committees are. It verifies the network's
//! contracts when it connects, and an application's in [`Client::verify_app`]. Whatever a gateway or a key node
//! sends is checked, and one that stalls or lies is passed over.
#![warn(missing_docs)]

mod app;
mod asking;
mod calls;
mod carries;
mod client;
mod collector;
mod connections;
mod decrypt;
mod error;
mod freshness;
mod gateways;
mod grants;
mod handles;
mod hedge;
mod inputs;
mod origin;
mod permits;
mod public;
mod query;
mod quota;
mod race;
mod refusal;
mod sitting;
mod threads;

pub use app::AppCode;
pub use carries::{Witness, carry_inputs};
pub use client::{Client, EncryptedInput};
pub use collector::Opened;
pub use decrypt::{Decrypt, Decrypted};
pub use error::{Error, Waiting};
pub use freshness::AsOf;
pub use gateways::FIRST_TURN_TIMEOUT;
pub use handles::ProvedCiphertext;
pub use hedge::Hedge;
pub use inputs::InputVerdict;
pub use origin::App;
pub use permits::ReadSession;
pub use public::{Attested, DecryptPublic};
pub use quota::{Bucket, Prices, QUOTAS_PATH, Quota, Quotas, RequestQuotaError, Shortfall, Work};
pub use threads::{Threads, Verifiers};
pub use veilpay_protocol::gateway::{HandleStage, HandleStatus};
