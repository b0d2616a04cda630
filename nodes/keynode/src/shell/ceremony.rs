//! Takes part in key generation, and rebuilds the key share from the ledger.
//!
//! The share is never written to disk. Every start rebuilds it, so recovery from a lost disk is not a
//! special path that is tried for the first time on the worst day.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use tracing::{info, warn};
use veilpay_chain::{Header, Rpc, Sender, Tag, Tx, Watcher};
use veilpay_cipher::{Ceremony, KeyShare, PublicKeys, SealingKey};
use veilpay_node::Context;
use veilpay_protocol::abi::KeyGeneration::{
    attemptCall, confirmCall, dealCall, dealingOfCall, dealtAtCall, hasConfirmedCall, publicKeysCall,
    restartCall,
};

use crate::keygen::{Keygen, Step, View};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const INCLUSION_TIMEOUT: Duration = Duration::from_secs(60);
/// Gas is not estimated: whoever happens to confirm last also pays for storing the keys.
const BASE_GAS: u64 = 200_000;
const GAS_PER_KEY_NODE: u64 = 100_000;

type Key = (PublicKeys, KeyShare);

/// Waits until the key is active in a finalized block, and gives this node's share of it.
pub async fn obtain_share(ctx: &Context, rpc: &Rpc, index: usize) -> Result<Key> {
    let mut member = Member { ctx, rpc, index: index as u8, keygen: Keygen::new(index), sender: None };
    let (started, mut last_problem) = (Instant::now(), String::new());
    loop {
        match member.advance(started.elapsed().as_millis() as u64).await {
            Ok(Some(key)) => return Ok(key),
            Ok(None) => {}
            Err(error) if ctx.alarm().is_some() => return Err(error),
            Err(error) if error.to_string() == last_problem => {}
            Err(error) => {
                last_problem = error.to_string();
                warn!(%error, "key generation is held up; trying again");
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

struct Member<'a> {
    ctx: &'a Context,
    rpc: &'a Rpc,
    index: u8,
    keygen: Keygen,
    /// It follows the chain for itself, so it is made only if there is something to send.
    sender: Option<Sender>,
}

impl Member<'_> {
    async fn advance(&mut self, now_ms: u64) -> Result<Option<Key>> {
        let contract = self.ctx.network.contracts.key_generation;
        let active = self.rpc.call(contract, &publicKeysCall {}, Tag::Finalized).await?;
        if !active.is_empty() {
            return self.rebuild(&active).await.map(Some);
        }
        let finalized = self.rpc.header(Tag::Finalized).await?.number;
        let head = self.rpc.header(Tag::Latest).await?;
        let view = self.view(&head).await?;
        let attempt = view.attempt;
        let tx = match self.keygen.step(&view, head.number, finalized, now_ms) {
            Step::Wait => return Ok(None),
            Step::Deal => {
                info!(attempt, "dealing");
                let dealing = self.ceremony(attempt).deal(self.index, &mut rand::thread_rng())?.into();
                Tx::call(contract, &dealCall { attempt, dealing })
            }
            Step::Check => match self.derive(attempt, &self.dealings(attempt).await?) {
                Ok((keys, _)) => {
                    info!(attempt, "every dealing is good; confirming");
                    Tx::call(contract, &confirmCall { attempt, publicKeys: keys.to_bytes().into() })
                }
                Err(fault) => {
                    warn!(attempt, %fault, "restarting key generation");
                    Tx::call(contract, &restartCall { attempt })
                }
            },
            Step::Restart => {
                let silent: Vec<usize> =
                    (0..view.dealt_at.len()).filter(|&i| view.dealt_at[i] == 0).collect();
                warn!(attempt, has_not_dealt = ?silent, "key generation stalled; restarting it");
                Tx::call(contract, &restartCall { attempt })
            }
        };
        self.send(tx).await?;
        Ok(None)
    }

    /// Nothing about a key changes once it is active, so the calls need not name one block. A slow ledger would
    /// have dropped that block's state before the last of them.
    async fn rebuild(&self, active: &[u8]) -> Result<Key> {
        let contract = self.ctx.network.contracts.key_generation;
        let attempt = self.rpc.call(contract, &attemptCall {}, Tag::Finalized).await?;
        let reason = match self.derive(attempt, &self.dealings(attempt).await?) {
            Ok((keys, share)) if keys.to_bytes() == active => {
                info!(attempt, "rebuilt the key share from the ledger; it matches its public share");
                return Ok((keys, share));
            }
            Ok(_) => "they give other public keys".into(),
            Err(fault) => fault.to_string(),
        };
        Err(self
            .ctx
            .halt(format!("the active key cannot be rebuilt from the ledger's dealings: {reason}"))
            .into())
    }

    async fn view(&self, block: &Header) -> Result<View> {
        let (contract, tag) = (self.ctx.network.contracts.key_generation, block.tag());
        let attempt = self.rpc.call(contract, &attemptCall {}, tag).await?;
        Ok(View {
            attempt,
            dealt_at: self.rpc.call(contract, &dealtAtCall { attempt }, tag).await?,
            has_confirmed: self
                .rpc
                .call(contract, &hasConfirmedCall { attempt, index: self.index }, tag)
                .await?,
            is_active: !self.rpc.call(contract, &publicKeysCall {}, tag).await?.is_empty(),
        })
    }

    /// Every key node's dealing, by index, from the final state.
    async fn dealings(&self, attempt: u32) -> Result<Vec<Bytes>> {
        let network = &self.ctx.network;
        let calls: Vec<_> =
            (0..network.key_nodes.len() as u8).map(|index| dealingOfCall { attempt, index }).collect();
        let dealings = self.rpc.call_each(network.contracts.key_generation, &calls, Tag::Finalized).await?;
        ensure!(dealings.iter().all(|dealing| !dealing.is_empty()), "not every dealing is final yet");
        Ok(dealings.into_iter().map(Bytes::from).collect())
    }

    fn derive(&self, attempt: u32, dealings: &[Bytes]) -> veilpay_cipher::Result<Key> {
        let (ceremony, key) =
            (self.ceremony(attempt), SealingKey::from_bytes(&self.ctx.identity.sealing_secret()));
        let received =
            dealings.iter().zip(0..).map(|(bytes, dealer)| ceremony.receive(dealer, bytes, self.index, &key));
        ceremony.finish(self.index, &received.collect::<Result<Vec<_>, _>>()?)
    }

    fn ceremony(&self, attempt: u32) -> Ceremony {
        let network = &self.ctx.network;
        Ceremony {
            chain_id: network.chain_id,
            contract: network.contracts.key_generation.into_array(),
            attempt,
            threshold: network.key_nodes.threshold as u8,
            sealing_keys: network.key_nodes.iter().map(|node| node.sealing_key.0).collect(),
        }
    }

    async fn send(&mut self, tx: Tx) -> Result<()> {
        let sender = match &self.sender {
            Some(sender) => sender,
            None => self
                .sender
                .insert(Sender::new(&Watcher::start(self.rpc.clone()).await?, self.ctx.identity.clone())),
        };
        let pending = sender
            .send(tx.gas(BASE_GAS + GAS_PER_KEY_NODE * self.ctx.network.key_nodes.len() as u64))
            .await?;
        tokio::time::timeout(INCLUSION_TIMEOUT, pending.included()).await??;
        Ok(())
    }
}
