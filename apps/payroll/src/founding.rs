//! Creating a firm, once.

use std::{sync::Arc, time::Duration};

use alloy_primitives::{Address, B256, keccak256};
use futures::future::try_join_all;
use veilpay_chain::{Pending, Sender, Watcher};
use veilpay_client::Client;
use veilpay_protocol::Identity;

use crate::{
    Employer, Error, Firm, When,
    contract::{self, Rates},
    firm::{DEFAULT_TIMEOUT, verify_payroll},
    outcome::within,
};

/// The firm that an employer wants to have. Its address follows from these and the employer's.
#[derive(Clone, Debug)]
pub struct Founding<'a> {
    /// What is withheld from each payment.
    pub rates: Rates,
    /// The first tax year.
    pub year: u16,
    /// Tells it from another firm that began with the same rates and year. It may be empty.
    pub reference: &'a str,
}

impl Employer {
    /// Creates a firm, or finds the one that this employer created with the same rates and year.
    pub async fn deploy(
        client: &Client,
        watcher: &Watcher,
        identity: Arc<Identity>,
        rates: Rates,
        year: u16,
    ) -> Result<Self, Error> {
        let founding = Founding { rates, year, reference: "" };
        Ok(founding.ensure(client, watcher, identity, DEFAULT_TIMEOUT).await?.0)
    }
}

impl Founding<'_> {
    /// The firm that `employer` created in this way before the network was upgraded, if any.
    pub async fn made_by_first_release(
        &self,
        client: &Client,
        employer: Address,
    ) -> Result<Option<Address>, Error> {
        let Some(founding) = client.network().contracts.for_founding_apps() else { return Ok(None) };
        let (address, _) = contract::deploy(&founding, employer, self.rates.clone(), self.year, self.salt());
        match verify_payroll(client, address).await {
            Err(Error::NoPayroll(_)) => Ok(None),
            found => found.map(|_| Some(address)),
        }
    }

    fn salt(&self) -> B256 {
        if self.reference.is_empty() { B256::ZERO } else { keccak256(self.reference) }
    }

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
        if let Some(address) = self.made_by_first_release(client, identity.address()).await? {
            return Ok((Employer::new(Firm::open(client, watcher, address).await?, identity)?, When::Before));
        }
        let salt = self.salt();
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
