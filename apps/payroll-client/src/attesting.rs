//! Finishing a proof with the key nodes' word that its checks are zero.

use alloy_primitives::{Address, B256, Bytes, I256, Log};
use alloy_sol_types::SolCall;
use futures::future::try_join_all;

use crate::{
    Error, Firm, Host, HostError,
    abi::{Contract, network},
    firm::events,
};

/// What a transaction has left for the key nodes to check: of a funding, a claim or an advance. Mostly there is nothing.
pub fn checks_in(firm: Address, logs: &[Log]) -> Vec<B256> {
    let funding =
        events::<Contract::FundingRequested>(firm, logs).last().into_iter().flat_map(|it| it.checks);
    let claims = events::<Contract::CoverClaimed>(firm, logs).map(|it| it.check);
    funding.chain(claims).chain(events::<Contract::AdvanceRequested>(firm, logs).map(|it| it.check)).collect()
}

impl<H: Host> Firm<H> {
    pub(crate) async fn send_attested<C: SolCall>(
        &self,
        checks: &[B256],
        call: impl Fn(&[Bytes]) -> C,
    ) -> Result<(), Error> {
        self.with_attestations(checks, |it| self.send(call(&it))).await.map(drop)
    }

    /// Signatures count only while their signers sit. So if a change of members overtakes them, the newcomers are asked.
    pub(crate) async fn with_attestations<T, F: Future<Output = Result<T, Error>>>(
        &self,
        checks: &[B256],
        send: impl Fn(Vec<Bytes>) -> F,
    ) -> Result<T, Error> {
        let signatures = self.zeros(checks).await?;
        match send(signatures.clone()).await {
            Err(Error::Host(HostError::Reverted(_) | HostError::Unknown(_)))
                if self.are_void(checks, &signatures).await =>
            {
                send(self.zeros(checks).await?).await
            }
            sent => sent,
        }
    }

    async fn zeros(&self, checks: &[B256]) -> Result<Vec<Bytes>, Error> {
        let attested = try_join_all(checks.iter().map(|&check| self.host.attest(check))).await?;
        attested
            .into_iter()
            .map(|(value, it)| if value == 0 { Ok(it) } else { Err(Error::ProofRejected) })
            .collect()
    }

    async fn are_void(&self, checks: &[B256], signatures: &[Bytes]) -> bool {
        let calls = Vec::from_iter(checks.iter().zip(signatures).map(|(&handle, it)| {
            network::checkSignaturesCall { handle, value: I256::ZERO, signatures: it.clone() }
        }));
        let verdicts = self.view_at(self.host.network().decryption, &calls).await;
        matches!(verdicts, Err(Error::Host(HostError::Reverted(_))))
    }
}
