//! Whether the operators accept an input.
//!
//! The ledger takes any bytes, and an input whose proof fails counts as zero. But the verdict depends only on
//! the bytes, on where they are used and on the network's key, so a client can reach it without waiting for the
//! operators and without taking anybody's word.

use alloy_primitives::Log;
use futures::future::join_all;
use veilpay_chain::{RpcError, Tag};
use veilpay_cipher::{InputContext, PublicKeys};
use veilpay_protocol::abi::Committees;
use veilpay_protocol::{Event, Handle, Input, Operation};

use crate::threads::{Provers, off_thread};
use crate::{Client, Error};

/// What the operators make of an input that a transaction submitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InputVerdict {
    /// The handle that the executor gave it.
    pub handle: Handle,
    /// Its proof fails, so its value is zero.
    pub is_rejected: bool,
}

impl Client {
    /// Fails if any of these would be rejected. Call it just before sending, and describe each input as the
    /// contract will take it: from the account that signs, in the width that it passes to `fromExternal`.
    pub async fn check_inputs(&self, inputs: impl IntoIterator<Item = Input>) -> Result<(), Error> {
        let verdicts = join_all(inputs.into_iter().map(|input| self.is_accepted(input)));
        let (ledger, verdicts) = tokio::join!(self.check_key(), verdicts);
        verdicts.iter().position(|accepted| !accepted).map_or(ledger, |index| Err(Error::BadInput { index }))
    }

    /// The verdict on each input among a transaction's logs, in the order in which the contract took them.
    pub async fn judge_inputs(&self, logs: &[Log]) -> Vec<InputVerdict> {
        let mut verdicts = Vec::new();
        for log in logs {
            let event = Event::decode(&self.network().contracts, log.address, log.topics(), &log.data.data);
            let Ok(Some(Event::Program(program))) = event else { continue };
            for computation in program.computations {
                let (handle, Operation::Input(input)) = (computation.result, computation.operation) else {
                    continue;
                };
                verdicts.push(async move {
                    InputVerdict { handle, is_rejected: !self.is_accepted(*input).await }
                });
            }
        }
        join_all(verdicts).await
    }

    /// Another chain, or a network that is set up anew, may have the same addresses, but never the same key.
    async fn check_key(&self) -> Result<(), Error> {
        let call = Committees::publicKeysCall {};
        let read = |tag| self.rpc().call(self.network().contracts.committees, &call, tag);
        let keys = match read(Tag::Latest).await {
            Ok(keys) if !keys.is_empty() => keys,
            // A stale backend may be from before the key.
            Ok(_) | Err(RpcError::Malformed(_)) => read(Tag::Head).await?,
            Err(error) => return Err(error.into()),
        };
        // The network key comes first. The public shares after it change with each epoch.
        match PublicKeys::from_bytes(&keys) {
            Ok(keys) if keys.to_bytes()[..32] == self.public_keys().to_bytes()[..32] => Ok(()),
            _ => Err(Error::KeyChanged),
        }
    }

    async fn is_accepted(&self, Input { app, sender, limbs, bytes }: Input) -> bool {
        let (chain_id, executor) = (self.network().chain_id, self.network().contracts.executor);
        let context =
            InputContext { chain_id, executor: executor.into(), app: app.into(), sender: sender.into() };
        let shared = self.shared.clone();
        off_thread(&Provers, move || shared.input_key.verify(&bytes, limbs, &context).is_ok()).await
    }
}
