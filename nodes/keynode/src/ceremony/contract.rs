//! A key node's calls to the committees' contract.

use std::time::Duration;

use alloy_primitives::Bytes;
use alloy_sol_types::SolCall;
use anyhow::{Context as _, Result};
use tokio::sync::OnceCell;
use veilpay_chain::{Rpc, RpcError, Sender, Tag, Tx, Watcher};
use veilpay_node::Context;
use veilpay_protocol::abi::Committees::{Ceremony, Roster, ceremonyOfCall};
use veilpay_protocol::{Address, B256, Signature};

const INCLUSION_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Contract<'a> {
    pub ctx: &'a Context,
    pub rpc: &'a Rpc,
    /// It follows the chain for itself, so it is made only if there is something to send.
    sender: OnceCell<Sender>,
}

impl<'a> Contract<'a> {
    pub fn new(ctx: &'a Context, rpc: &'a Rpc) -> Self {
        Self { ctx, rpc, sender: OnceCell::new() }
    }

    pub async fn call<C: SolCall>(&self, call: &C, tag: Tag) -> Result<C::Return, RpcError> {
        self.rpc.call(self.ctx.network.contracts.committees, call, tag).await
    }

    pub async fn ceremony(&self, serial: u32, tag: Tag) -> Result<Ceremony, RpcError> {
        self.call(&ceremonyOfCall { serial }, tag).await
    }

    pub fn seat_in(&self, ceremony: &Ceremony) -> Option<u8> {
        let own = self.ctx.identity.address();
        ceremony.roster.members.iter().position(|&member| member == own).map(|seat| seat as u8)
    }

    /// The signatures of `hash` that members have published where `ask` finds them, if they are a quorum.
    pub async fn quorum<C: SolCall<Return = Bytes>>(
        &self,
        roster: &Roster,
        hash: B256,
        ask: impl Fn(Address) -> C,
    ) -> Result<Option<Bytes>, RpcError> {
        let calls: Vec<_> = roster.members.iter().copied().map(ask).collect();
        let found = self.rpc.call_each(self.ctx.network.contracts.committees, &calls, Tag::Head).await?;
        let valid = roster.members.iter().zip(found).filter_map(|(&member, bytes)| {
            let signature = Signature(bytes[..].try_into().ok()?);
            (signature.signer(hash) == Some(member)).then_some((member, signature))
        });
        let valid: Vec<_> = valid.collect();
        Ok((valid.len() >= roster.threshold.into()).then(|| Signature::concatenate(valid)))
    }

    /// Returns once the call is in a block.
    pub async fn send(&self, call: &impl SolCall, spare_gas: u64) -> Result<()> {
        let start = async || {
            anyhow::Ok(Sender::new(&Watcher::start(self.rpc.clone()).await?, self.ctx.identity.clone()))
        };
        let tx = Tx::call(self.ctx.network.contracts.committees, call).spare_gas(spare_gas);
        let send = async {
            self.sender.get_or_try_init(start).await?.send(tx.known_widths()).await?.included().await?;
            Ok(())
        };
        tokio::time::timeout(INCLUSION_TIMEOUT, send).await.context("its transaction is in no block yet")?
    }
}
