//! Telling the contract the sums that a payment adds to, which saves it working them out (`Hints.sol`).

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{Address, B256, Bytes};
use alloy_sol_types::SolCall;

use super::{Employer, covers::payments_in};
use crate::{
    Error, Host, HostError,
    abi::{Contract, Hints::Hint},
    firm::in_parallel,
};

impl<H: Host> Employer<H> {
    /// Those that go into a step. A proposal has none, or any other pay of its workers would void it.
    pub(super) async fn signed_hints(&self, accounts: &[Address]) -> Result<Vec<Vec<B256>>, Error> {
        match self.firm.summary().await?.officers.approver.is_zero() {
            true => self.hints(accounts).await,
            false => Ok(vec![Vec::new(); accounts.len()]),
        }
    }

    /// The transaction of a proposal's step, with the present sums of those whom it pays.
    pub(super) async fn with_hints(&self, data: Bytes) -> Result<Bytes, Error> {
        let Contract::executeCall { approval, signatures, step } =
            SolCall::abi_decode(&data).expect("a step was encoded so");
        let payments = step.calls.iter().flat_map(payments_in);
        let accounts = Vec::from_iter(payments.filter(|it| it.sums.is_empty()).map(|it| it.account));
        let hints = self.hints(&accounts).await?.into_iter().zip(accounts);
        let hints = Vec::from_iter(
            hints.filter_map(|(sums, account)| Some(Hint { account, sums: sums.try_into().ok()? })),
        );
        Ok(match hints.is_empty() {
            true => data,
            false => Contract::executeWithSumsCall { approval, signatures, step, hints }.abi_encode().into(),
        })
    }

    /// Each worker's sums. The contract can work them out, but at 28,000 gas for each payment of the year, so it is
    /// asked only about those whose last posting the ledger has pruned.
    async fn hints(&self, accounts: &[Address]) -> Result<Vec<Vec<B256>>, Error> {
        let paid_at: Vec<u64> =
            self.firm.workers(accounts).await?.iter().map(|it| it.worker.paidAt.to()).collect();
        let blocks: BTreeSet<_> = paid_at.iter().copied().filter(|&block| block != 0).collect();
        let postings =
            in_parallel(blocks.into_iter().map(
                async |block| match self.firm.postings_in(block, None).await {
                    Err(Error::Host(HostError::Pruned)) => Ok(Vec::new()),
                    found => Ok(found?.iter().map(|it| ((it.account, block), it.sums().to_vec())).collect()),
                },
            ));
        let mut logged = BTreeMap::new();
        logged.extend(postings.await?.into_iter().flatten());
        in_parallel(accounts.iter().zip(paid_at).map(async |(&account, block)| {
            match logged.get(&(account, block)) {
                None if block != 0 => self.firm.view(Contract::sumsOfCall { account, year: 0 }).await,
                sums => Ok(sums.cloned().unwrap_or_default()),
            }
        }))
        .await
    }
}
