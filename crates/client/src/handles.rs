//! Where a handle is, and the proof of its ciphertext.

use std::time::Duration;

use alloy_primitives::Bytes;
use tokio::time::timeout_at;
use veilpay_chain::{RpcError, Tag};
use veilpay_protocol::checkpoint::InclusionProof;
use veilpay_protocol::gateway::{HANDLES_PATH, HandleStage, HandleStatus, Problem, ProblemKind};
use veilpay_protocol::{Digest, Handle};

use crate::decrypt::deadline_in;
use crate::gateways::Blame;
use crate::{Client, Error};

/// A handle's one accepted ciphertext, checked against a checkpoint in a final block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvedCiphertext {
    /// Its bytes.
    pub ciphertext: Bytes,
    /// The way from their digest to the checkpoint's root.
    pub proof: InclusionProof,
}

impl ProvedCiphertext {
    /// For the handle of an input: whether its proof failed. No valid input is all zero bytes.
    pub fn is_rejected_input(&self) -> bool {
        self.ciphertext.iter().all(|&byte| byte == 0)
    }
}

impl Client {
    /// Where a handle is, on the word of the first gateway that answers. [`prove`](Self::prove) takes no one's word.
    pub async fn handle_status(&self, handle: Handle) -> Result<HandleStatus, Error> {
        let (mut turns, mut error) = (self.shared.gateways.turns(), Error::NoGateway);
        for _ in 0..self.shared.gateways.len() {
            let Some((gateway, timeout)) = turns.next().await else { break };
            match self.ask_status(gateway, handle, timeout).await {
                Ok(status) => return Ok(status),
                Err(problem) if problem.error == ProblemKind::RateLimited => error = Error::RateLimited,
                Err(_) => {}
            }
        }
        Err(error)
    }

    /// Waits until the ledger has recorded the handle's ciphertext, and checks it against that record.
    pub async fn prove(&self, handle: Handle, timeout: Duration) -> Result<ProvedCiphertext, Error> {
        let mut error = Error::NoGateway;
        let find = async {
            let mut turns = self.shared.gateways.turns();
            while let Some((gateway, timeout)) = turns.next().await {
                let Ok(status) = self.ask_status(gateway, handle, timeout).await else { continue };
                error = match status.stage {
                    HandleStage::Agreed => Error::NotFinal,
                    HandleStage::Accepted | HandleStage::Recorded => Error::NotRecorded,
                    _ => Error::Computing,
                };
                let Some((ciphertext, proof)) = status.ciphertext.zip(status.proof) else { continue };
                match self.is_recorded(handle, &ciphertext, &proof).await {
                    Ok(true) => return Some(ProvedCiphertext { ciphertext, proof }),
                    Ok(false) => {}
                    Err(ledger) => error = ledger.into(),
                }
            }
            None
        };
        timeout_at(deadline_in(timeout), find).await.ok().flatten().ok_or(error)
    }

    async fn is_recorded(
        &self,
        handle: Handle,
        ciphertext: &[u8],
        proof: &InclusionProof,
    ) -> Result<bool, RpcError> {
        let root =
            self.rpc().root_of(self.network().contracts.checkpoints, proof.batch, Tag::Finalized).await?;
        Ok(proof.digest == Digest::of(ciphertext) && proof.root(handle) == root)
    }

    pub(crate) async fn ask_status(
        &self,
        gateway: usize,
        handle: Handle,
        timeout: Duration,
    ) -> Result<HandleStatus, Problem> {
        let gateways = &self.shared.gateways;
        gateways.get(gateway, &format!("{HANDLES_PATH}/{handle}"), timeout).await.inspect_err(|problem| {
            if problem.error == ProblemKind::Unavailable {
                gateways.blame(gateway, Blame::Unreachable);
            }
        })
    }
}
