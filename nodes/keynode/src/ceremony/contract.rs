//! A key node's calls to the committees' contract.

use std::time::Duration;

use alloy_sol_types::SolCall;
use anyhow::Result;
use tokio::sync::OnceCell;
use veilpay_chain::{Rpc, RpcError, Sender, Tag, Tx, Watcher};
use veilpay_node::Context;
use veilpay_protocol::abi::Committees::{Ceremony, ceremonyOfCall};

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

    /// Returns once the call is in a block.
    pub async fn send(&self, call: &impl SolCall, spare_gas: u64) -> Result<()> {
        let start = async || {
            anyhow::Ok(Sender::new(&Watcher::start(self.rpc.clone()).await?, self.ctx.identity.clone()))
        };
        let tx = Tx::call(self.ctx.network.contracts.committees, call).spare_gas(spare_gas);
        let pending = self.sender.get_or_try_init(start).await?.send(tx.known_widths()).await?;
        tokio::time::timeout(INCLUSION_TIMEOUT, pending.included()).await??;
        Ok(())
    }
}
