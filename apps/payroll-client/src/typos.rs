//! Addresses that were mistyped. The key that was meant can take such a worker over (`Typos.sol`).

use alloy_primitives::Address;
use veilpay_payroll_rules::means;

use crate::{Error, Firm, Host};

impl<H: Host> Firm<H> {
    /// The address that this firm hired when it meant `key`, if it made that mistake.
    pub async fn mistyped(&self, key: Address) -> Result<Option<Address>, Error> {
        Ok(self.members().await?.iter().map(|it| it.account).find(|&it| it != key && means(it, key)))
    }

    /// The present owners of the workers that name `key` as their spare, also mistyped.
    pub async fn spare_for(&self, key: Address) -> Result<Vec<Address>, Error> {
        let members = self.members().await?;
        let workers = self.workers(&Vec::from_iter(members.iter().map(|it| it.account))).await?;
        Ok(workers.iter().filter(|it| means(it.worker.recovery, key)).map(|it| it.worker.owner).collect())
    }
}
