//! The `--timeout` option of commands that wait for finality.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, SystemTime},
};

use clap::Args;
use veilpay_client::{Client, Error};
use veilpay_protocol::Network;

use crate::output::note_as_of;

/// A movement of tokens has one time-out, and may wait for finality about this often.
const FINALITIES_PER_WAIT: u64 = 8;

#[derive(Args)]
pub struct TimeoutArg {
    /// How long to wait for each decryption, transaction or reply [default: a few minutes, and longer on a chain
    /// whose finality is slow]
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u64>,
    #[arg(skip)]
    only_shows: AtomicBool,
}

impl TimeoutArg {
    /// For a command that only shows figures. Any other first waits for an endpoint that hears late of finality, or it
    /// could find a change done that has been undone since.
    pub fn skip_catching_up(&self) {
        self.only_shows.store(true, Relaxed);
    }

    /// Gives a client, and the time-out for its ledger. That is `usual_s` where finality takes only seconds.
    pub async fn connect(&self, network: Network, usual_s: u64) -> Result<(Client, Duration), Error> {
        let mut seconds = self.timeout.unwrap_or(usual_s);
        let (client, as_of) = Client::connect_as_of(network, Duration::from_secs(seconds)).await?;
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        // Connecting has read that block, so a quick chain costs no further call.
        let age_s = now.saturating_sub(as_of.time_s);
        if self.timeout.is_none() && FINALITIES_PER_WAIT * age_s > usual_s {
            seconds = usual_s.max(FINALITIES_PER_WAIT * client.rpc().finality_s().await?);
        }
        let timeout = Duration::from_secs(seconds);
        note_as_of(if self.only_shows.load(Relaxed) {
            as_of
        } else {
            client.catch_up(as_of, timeout).await?
        });
        Ok((client, timeout))
    }
}
