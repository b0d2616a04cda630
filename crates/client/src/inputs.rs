//! Whether the operators accept an input.
//!
//! The ledger takes any bytes, and an input whose proof fails counts as zero. But the verdict depends only on
//! the bytes, on where they are used and on the network's key, so a client can reach it without waiting for the
//! operators and without taking anybody's word.

use alloy_primitives::{Address, Bytes, Log};
use futures::future::{Either, join_all, ready};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use veilpay_chain::{RpcError, Tag};
use veilpay_cipher::{InputContext, PublicKeys};
use veilpay_protocol::abi::Committees;
use veilpay_protocol::{BatchInput, Computation, Event, Handle, Input, Operation};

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

    /// The same for a table's inputs, of which one bad one makes all zero.
    pub async fn check_batch(&self, batch: BatchInput) -> Result<(), Error> {
        let (ledger, is_accepted) = tokio::join!(self.check_key(), self.is_batch_accepted(batch));
        if is_accepted { ledger } else { Err(Error::BadInput { index: 0 }) }
    }

    /// The verdict on each input among a transaction's logs, in the order in which the contract took them.
    pub async fn judge_inputs(&self, logs: &[Log]) -> Vec<InputVerdict> {
        let mut verdicts = Vec::new();
        for log in logs {
            let event = Event::decode(&self.network().contracts, log.address, log.topics(), &log.data.data);
            let Some(program) = event.iter().flatten().find_map(Event::program) else { continue };
            let mut is_batch_accepted = false;
            for Computation { result: handle, operation } in program.computations.clone() {
                let is_accepted = match operation {
                    Operation::Input(input) => Either::Left(self.is_accepted(*input)),
                    Operation::BatchedInput(..) => Either::Right(ready(is_batch_accepted)),
                    Operation::Verdict(batch) => {
                        is_batch_accepted = self.is_batch_accepted(*batch).await;
                        continue;
                    }
                    _ => continue,
                };
                verdicts.push(async move { InputVerdict { handle, is_rejected: !is_accepted.await } });
            }
        }
        join_all(verdicts).await
    }

    /// Encrypts each value in so many bytes, as the inputs of one table: row by row, and then the footer's. Only
    /// `sender` can use the result, and only with the contract `app`.
    pub async fn encrypt_batch(
        &self,
        amounts: &[(u64, u8)],
        app: Address,
        sender: Address,
    ) -> Result<Bytes, Error> {
        self.encrypt_batch_seeded(amounts, app, sender, rand::random()).await
    }

    /// The same, with all randomness drawn from `seed`, so that whoever has it can make the same bytes again. The seed
    /// is as secret as the amounts.
    pub async fn encrypt_batch_seeded(
        &self,
        amounts: &[(u64, u8)],
        app: Address,
        sender: Address,
        seed: [u8; 32],
    ) -> Result<Bytes, Error> {
        let (shared, amounts, context) =
            (self.shared.clone(), amounts.to_vec(), self.input_context(app, sender));
        let prove =
            move || shared.input_key.encrypt_batch(&amounts, &context, &mut ChaCha20Rng::from_seed(seed));
        Ok(off_thread(&Provers, prove).await?.into())
    }

    /// [`encrypt_batch`](Self::encrypt_batch) on the caller's thread. The proof takes a few milliseconds for each input.
    pub fn encrypt_batch_blocking(
        &self,
        amounts: &[(u64, u8)],
        app: Address,
        sender: Address,
    ) -> Result<Bytes, Error> {
        let context = self.input_context(app, sender);
        Ok(self.shared.input_key.encrypt_batch(amounts, &context, &mut rand::thread_rng())?.into())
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
        let (shared, context) = (self.shared.clone(), self.input_context(app, sender));
        off_thread(&Provers, move || shared.input_key.verify(&bytes, limbs, &context).is_ok()).await
    }

    async fn is_batch_accepted(&self, BatchInput { app, sender, widths, bytes }: BatchInput) -> bool {
        let (shared, context) = (self.shared.clone(), self.input_context(app, sender));
        off_thread(&Provers, move || shared.input_key.verify_batch(&bytes, &widths, &context).is_ok()).await
    }

    fn input_context(&self, app: Address, sender: Address) -> InputContext {
        let (chain_id, executor) = (self.network().chain_id, self.network().contracts.executor);
        InputContext { chain_id, executor: executor.into(), app: app.into(), sender: sender.into() }
    }
}
