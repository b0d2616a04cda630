//! Who holds a grant that can be revoked.

use std::collections::BTreeSet;

use alloy_primitives::Address;
use alloy_sol_types::SolEvent;
use futures::{StreamExt, TryStreamExt, stream};
use veilpay_chain::{RpcError, Tag};

use super::{
    Firm, RECORDS_PER_QUERY,
    contract::{self, Payroll},
};
use crate::Error;

const CALLS_AT_ONCE: usize = 16;

impl Firm {
    /// The auditors and tax authorities that may read, as far as the ledger still has their grants' events.
    /// It takes a call for each worker.
    pub async fn readers(&self) -> Result<Vec<Address>, Error> {
        let audits = self.grants::<Payroll::AuditorGranted>(vec![self.address()]).await?;
        let members = self.members().await?.iter().map(|member| member.account).collect();
        let taxes = self.grants::<Payroll::TaxAuthorityGranted>(members).await?;
        let ever = audits.iter().map(|(_, it)| it.auditor).chain(taxes.iter().map(|(_, it)| it.authority));
        let mut readers = Vec::new();
        for reader in ever.collect::<BTreeSet<_>>() {
            if !self.view(Payroll::disclosedToCall { reader }).await?.is_zero() {
                readers.push(reader);
            }
        }
        Ok(readers)
    }

    /// Those of these workers whose year `reader` holds no copy of.
    pub async fn undisclosed(
        &self,
        reader: Address,
        year: u16,
        workers: &[Address],
    ) -> Result<Vec<Address>, Error> {
        if !self.discloses_to(reader).await? {
            return Ok(workers.to_vec());
        }
        let revoked_at = self.revoked_at(reader).await?;
        let call = |worker| Payroll::taxesDisclosedAtCall { authority: reader, worker, year };
        let mut blocks = Vec::new();
        for some in workers.chunks(RECORDS_PER_QUERY) {
            let calls = Vec::from_iter(some.iter().copied().map(call));
            blocks.extend(self.rpc().call_each(self.address(), &calls, Tag::Finalized).await?);
        }
        Ok(workers
            .iter()
            .zip(blocks)
            .filter(|(_, block)| block.saturating_to::<u64>() <= revoked_at)
            .map(|(&it, _)| it)
            .collect())
    }

    /// Whether `reader` holds any grant, in the final state.
    pub async fn discloses_to(&self, reader: Address) -> Result<bool, Error> {
        Ok(!self.view_final(Payroll::disclosedToCall { reader }).await?.is_zero())
    }

    /// The block of a reader's latest revocation, or 0.
    pub(super) async fn revoked_at(&self, reader: Address) -> Result<u64, Error> {
        if self.view(Payroll::revocationsOfCall { reader }).await?.is_zero() {
            return Ok(0);
        }
        let all = self.grants::<Payroll::AccessRevoked>(vec![self.address()]).await?;
        Ok(all.iter().rfind(|(_, it)| it.reader == reader).ok_or(RpcError::Missing)?.0)
    }

    /// Each with its block.
    async fn grants<E: SolEvent>(&self, subjects: Vec<Address>) -> Result<Vec<(u64, E)>, Error> {
        let (rpc, firm) = (self.rpc(), self.address());
        let heights: Vec<u64> = stream::iter(subjects)
            .map(|subject| self.view(Payroll::disclosureBlocksCall { subject }))
            .buffered(CALLS_AT_ONCE)
            .try_concat()
            .await?;
        let head = rpc.header(Tag::Latest).await?;
        let mut grants = Vec::new();
        for height in BTreeSet::from_iter(heights) {
            let logs =
                rpc.logs(&rpc.ancestor(&head, height).await?, firm, &[Some(E::SIGNATURE_HASH)]).await?;
            grants.extend(contract::events(firm, &logs).map(|it| (height, it)));
        }
        Ok(grants)
    }
}
