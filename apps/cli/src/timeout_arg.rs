//! The `--timeout` option of commands that wait for finality.

use std::time::{Duration, SystemTime};

use clap::Args;
use veilpay_client::{Client, Error};
use veilpay_protocol::Network;

/// A movement of tokens has one time-out, and may wait for finality about this often.
const FINALITIES_PER_WAIT: u64 = 8;

#[derive(Args)]
pub struct TimeoutArg {
    /// How long to wait for each decryption, transaction or reply [default: a few minutes, and longer on a chain
    /// whose finality is slow]
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u64>,
}

impl TimeoutArg {
    /// Gives a client, and the time-out for its ledger. That is `usual_s` where finality takes only seconds.
    pub async fn connect(&self, network: Network, usual_s: u64) -> Result<(Client, Duration), Error> {
        let mut seconds = self.timeout.unwrap_or(usual_s);
        let client = Client::connect_within(network, Duration::from_secs(seconds)).await?;
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        // Connecting has read that block, so a quick chain costs no further call.
        let age_s = client.rpc().known_final_header().map_or(0, |it| now.saturating_sub(it.timestamp));
        if self.timeout.is_none() && FINALITIES_PER_WAIT * age_s > usual_s {
            seconds = usual_s.max(FINALITIES_PER_WAIT * client.rpc().finality_s().await?);
        }
        Ok((client, Duration::from_secs(seconds)))
    }
}
