//! The token that a scenario's firms may pay in, and their deposits.

use alloy_primitives::{Address, U256};
use anyhow::Result;
use veilpay_chain::{Sender, Tx};
use veilpay_payroll_client::{Backing, abi::Contract};
use veilpay_token::{
    TestDollars,
    abi::{TestDollar, Token},
};

use crate::{apps, context::LoadContext};

const UNITS_PER_CENT: u64 = 10_000;

fn dollars(ctx: &LoadContext) -> Option<TestDollars> {
    let issuer = || ctx.population.owner().address();
    ctx.population.scenario.firms.token.then(|| TestDollars::of(&ctx.network.contracts, issuer()))
}

/// All firms have the same tax authorities, so each credit builds on another firm's.
pub fn backing(ctx: &LoadContext) -> Option<Backing> {
    dollars(ctx).map(|it| Backing { token: it.token, payees: [1, 2, 3, 4, 5, 6].map(Address::repeat_byte) })
}

/// Creates it, and gives each shard's source of gas the dollars for its firms.
pub async fn issue(ctx: &LoadContext) -> Result<()> {
    let (Some(dollars), population) = (dollars(ctx), &ctx.population) else { return Ok(()) };
    let owner = ctx.sender(&population.owner());
    dollars.create(&owner).await?;
    let sources = (0..population.shard.count).map(|shard| population.gas_source(shard).address());
    Ok(dollars.top_up(&owner, &Vec::from_iter(sources), u64::MAX).await?)
}

/// Makes the deposits of one shard's firms.
pub struct Bank {
    source: Sender,
    token: Address,
}

impl Bank {
    pub async fn open(ctx: &LoadContext) -> Result<Option<Self>> {
        let Some(TestDollars { asset, token, .. }) = dollars(ctx) else { return Ok(None) };
        let source = ctx.sender(&ctx.population.gas_source(ctx.population.shard.index));
        let approval = apps::call(asset, &TestDollar::approveCall { spender: token, amount: U256::MAX });
        source.send(approval).await?.included().await?;
        Ok(Some(Self { source, token }))
    }

    /// Gives the transaction with which the employer then takes it in.
    pub async fn deposit(&self, ctx: &LoadContext, firm: Address, cents: u64) -> Result<Tx> {
        let wrap = Token::wrapCall { key: firm.into_word(), to: firm, amount: cents * UNITS_PER_CENT };
        ctx.gas.founded(&*self.source.send(apps::call(self.token, &wrap)).await?.included().await?);
        Ok(apps::call(firm, &Contract::takeDepositsCall {}))
    }
}
