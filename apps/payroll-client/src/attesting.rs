//! Finishing a proof with the key nodes' word that its checks are zero.

use alloy_primitives::{B256, Bytes, I256};
use alloy_sol_types::SolCall;
use futures::future::try_join_all;

use crate::{Error, Firm, Host, HostError, abi::network};

impl<H: Host> Firm<H> {
    /// Signatures count only while their signers sit. So if a change of members overtakes them, the newcomers are asked.
    pub(crate) async fn send_attested<C: SolCall>(
        &self,
        checks: &[B256],
        call: impl Fn(&[Bytes]) -> C,
    ) -> Result<(), Error> {
        let signatures = self.zeros(checks).await?;
        match self.send(call(&signatures)).await {
            Err(Error::Host(HostError::Reverted(_) | HostError::Unknown(_)))
                if self.are_void(checks, &signatures).await =>
            {
                self.send(call(&self.zeros(checks).await?)).await.map(drop)
            }
            sent => sent.map(drop),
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
