//! Who holds a grant that can be revoked.

use std::collections::BTreeSet;

use alloy_primitives::Address;
use alloy_sol_types::SolEvent;
use futures::{StreamExt, TryStreamExt, stream};
use veilpay_chain::Tag;

use crate::{
    Employer, Error,
    contract::{self, Payroll},
};

const CALLS_AT_ONCE: usize = 16;

impl Employer {
    /// The auditors and tax authorities that may read, as far as the ledger still has their grants' events.
    /// It takes a call for each worker.
    pub async fn readers(&self) -> Result<Vec<Address>, Error> {
        let audits = self.grants::<Payroll::AuditorGranted>(vec![self.firm.address()]).await?;
        let members = self.members().await?.iter().map(|member| member.account).collect();
        let taxes = self.grants::<Payroll::TaxAuthorityGranted>(members).await?;
        let ever = audits.iter().map(|it| it.auditor).chain(taxes.iter().map(|it| it.authority));
        let mut readers = Vec::new();
        for reader in ever.collect::<BTreeSet<_>>() {
            if !self.firm.view(Payroll::disclosedToCall { reader }).await?.is_zero() {
                readers.push(reader);
            }
        }
        Ok(readers)
    }

    async fn grants<E: SolEvent>(&self, subjects: Vec<Address>) -> Result<Vec<E>, Error> {
        let (rpc, firm) = (self.firm.rpc(), self.firm.address());
        let heights: Vec<u64> = stream::iter(subjects)
            .map(|subject| self.firm.view(Payroll::disclosureBlocksCall { subject }))
            .buffered(CALLS_AT_ONCE)
            .try_concat()
            .await?;
        let head = rpc.header(Tag::Latest).await?;
        let mut grants = Vec::new();
        for height in BTreeSet::from_iter(heights) {
            let logs =
                rpc.logs(&rpc.ancestor(&head, height).await?, firm, &[Some(E::SIGNATURE_HASH)]).await?;
            grants.extend(contract::events(firm, &logs));
        }
        Ok(grants)
    }
}
