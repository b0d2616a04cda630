//! Creating a firm, once.

use std::{sync::Arc, time::Duration};

use alloy_primitives::{B256, keccak256};
use futures::future::try_join_all;
use veilpay_chain::{Pending, Sender, Watcher};
use veilpay_client::Client;
use veilpay_protocol::Identity;

use crate::{
    Employer, Error, Firm, When,
    contract::{self, Rates},
    outcome::within,
};

/// The firm that an employer wants to have. Its address follows from these and the employer's.
#[derive(Clone, Debug)]
pub struct Founding<'a> {
    pub rates: Rates,
    pub year: u16,
    /// Tells it from another firm that began with the same rates and year. It may be empty.
    pub reference: &'a str,
}

impl Founding<'_> {
    /// Creates the firm unless it exists, and returns once it is final.
    ///
    /// The employer becomes its sponsor, and gets a quota if the registrar grants on request.
    pub async fn ensure(
        self,
        client: &Client,
        watcher: &Watcher,
        identity: Arc<Identity>,
        timeout: Duration,
    ) -> Result<(Employer, When), Error> {
        let salt = if self.reference.is_empty() { B256::ZERO } else { keccak256(self.reference) };
        if let Some(founding) = client.network().contracts.for_founding_apps() {
            let (address, _) =
                contract::deploy(&founding, identity.address(), self.rates.clone(), self.year, salt);
            match Firm::open(client, watcher, address).await {
                Err(Error::NoPayroll(_)) => {}
                found => return Ok((Employer::new(found?, identity)?, When::Before)),
            }
        }
        let (address, tx) =
            contract::deploy(&client.network().contracts, identity.address(), self.rates, self.year, salt);
        let when = match Firm::open(client, watcher, address).await {
            Err(Error::NoPayroll(_)) => When::Now,
            found => found.map(|_| When::Before)?,
        };
        let sender = Sender::new(watcher, identity.clone());
        let mut sent = Vec::new();
        if client.network().registrar.is_some() {
            // A firm works without a quota, so a registrar that is away or grants none must not stop it.
            let _ = client.quotas().request(identity.address()).await;
            sent.push(sender.send(client.quotas().sponsor(address)).await?);
        }
        // Sent even if the firm was found, because that creation may not be final. A second one does nothing.
        sent.push(sender.send(tx).await?);
        // Another process may take the first one's nonce, and it then runs last.
        within(timeout, try_join_all(sent.iter().map(Pending::finalized))).await?;
        Ok((
            Employer::new(
                Firm::open(client, watcher, address).await.map_err(Error::after_change)?,
                identity,
            )?,
            when,
        ))
    }
}
