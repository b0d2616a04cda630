//! Who gets how much quota, and the registrar that gives it.

use std::sync::Arc;

use alloy_primitives::Address;
use anyhow::{Context, Result};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use veilpay_chain::{Pending, SendError, Sender, Tx};
use veilpay_client::{Bucket, Prices, Quotas, Work};
use veilpay_protocol::Identity;
use veilpay_scenario::{Attack, Pad};

use crate::{context::LoadContext, load, population::Population, token};

/// Each sponsor's quota is this many times the work that it will send: the least that the scenarios allow.
pub const MULTIPLE: u64 = 2;
const FOR_SETUP: Bucket = Bucket { capacity_ms: u64::MAX, refill_ms_per_s: 0 };
/// Each waits for its block. The ledger's pool takes 16,384 from one sender.
const GRANTS_AT_ONCE: usize = 12_288;

/// The pad, as near as the ledger can price it: in whole milliseconds, and never free.
pub fn prices(pad: &Pad) -> Prices {
    let [add_ms, mul_ms, input_ms] =
        [pad.add_ms, pad.mul_ms, pad.input_ms].map(|ms| (ms.ceil() as u32).max(1));
    Prices { add_ms, mul_ms, input_ms }
}

/// What every sponsor has when the clock starts: each firm, the workbench's owner, and each insider.
fn for_the_run(population: &Population) -> Vec<(Address, Bucket)> {
    let (scenario, prices) = (&population.scenario, prices(&population.scenario.pad));
    // An empty bucket would be no quota at all, and reads of the owner's handles would be best effort.
    let ample = |work: Work| once(prices.cost_ms(work).saturating_mul(MULTIPLE).max(1));
    let firm = |(index, work): (usize, Work)| {
        let firm = &population.firms[index];
        let batch_ms = prices.cost_ms(load::PAYMENT * firm.workers.len().min(scenario.pay.batch));
        // Every pay transaction runs dry, and the next finds enough to pay for what was left over.
        let short = Bucket { capacity_ms: batch_ms * 3 / 4, refill_ms_per_s: batch_ms * 3 / 4 };
        (firm.employer.address(), if index < scenario.firms.short_of_quota { short } else { ample(work) })
    };
    let insider = |(attack, accounts): (&Attack, &Vec<Arc<Identity>>)| {
        (attack.quota_s > 0.0).then(|| (accounts[0].address(), once((attack.quota_s * 1e3).ceil() as u64)))
    };
    (load::work_of_firms(population).into_iter().enumerate().map(firm))
        .chain([(population.owner().address(), ample(load::work_of_owner(scenario)))])
        .chain(scenario.attacks.iter().zip(&population.attackers).filter_map(insider))
        .collect()
}

fn once(capacity_ms: u64) -> Bucket {
    Bucket { capacity_ms, refill_ms_per_s: 0 }
}

pub struct Registrar {
    sender: Sender,
    quotas: Quotas,
    population: Arc<Population>,
    token: Option<Address>,
}

impl Registrar {
    pub async fn new(ctx: &LoadContext, identity: &Arc<Identity>) -> Result<Self> {
        let (quotas, key) = ctx.client.quotas().as_registrar(veilpay_chain::Tag::Head).await?;
        anyhow::ensure!(
            key == Some(identity.address()),
            "--registrar must be the key of the network's registrar"
        );
        Ok(Self {
            sender: ctx.sender(identity),
            quotas,
            population: ctx.population.clone(),
            token: token::backing(ctx).map(|it| it.token),
        })
    }

    pub fn address(&self) -> Address {
        self.sender.address()
    }

    /// A token is its own sponsor.
    fn buckets(&self) -> impl Iterator<Item = (Address, Bucket)> {
        let scenario = &self.population.scenario;
        let of_token = once(prices(&scenario.pad).cost_ms(load::work_of_token(scenario)) * MULTIPLE);
        for_the_run(&self.population).into_iter().chain(self.token.map(|it| (it, of_token)))
    }

    /// Sets the prices, and lets every sponsor set up for free. Returns once that is in a block.
    pub async fn cover_setup(&self) -> Result<()> {
        let quotas = self.buckets().map(|(sponsor, _)| self.quotas.set_quota(sponsor, FOR_SETUP));
        let all = quotas.chain([self.quotas.set_prices(prices(&self.population.scenario.pad))]);
        self.send_all(all).map_ok(drop).try_collect().await.context("cannot give quotas for set-up")
    }

    /// Call it once all of set-up is in blocks, so that none of it is paid from these. Returns once they are final.
    pub async fn cover_the_run(&self) -> Result<()> {
        let all = self.buckets().map(|(sponsor, bucket)| self.quotas.set_quota(sponsor, bucket));
        let finalized = self.send_all(all).map_ok(async |it| it.finalized().await.map(drop));
        finalized.try_buffer_unordered(usize::MAX).try_collect().await.context("cannot give quotas")
    }

    /// Gives each once it is in a block.
    fn send_all(&self, all: impl Iterator<Item = Tx>) -> impl Stream<Item = Result<Pending, SendError>> {
        let send = async |tx: Tx| {
            let pending = self.sender.send(tx.pipelined()).await?;
            pending.included().await.map(|_| pending)
        };
        stream::iter(all).map(send).buffer_unordered(GRANTS_AT_ONCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::population::{Shard, tests::storm};

    #[test]
    fn the_quotas_are_twice_all_the_load_that_computes() {
        let population = storm(|_| ());
        let quotas = for_the_run(&population);
        let (firms, owner) = quotas.split_at(population.firms.len());
        let [pay, chain, hot, credit] =
            [2 * 2000 * 280, 50 + 5000 * 5, 150 * 20 * 5, 160 * 2 * (2 * 135 + 30)];
        let covers = 320 * (7 * 5 + 5 * 25 + 3 * 50);
        let funding = 2 * 120 * (9 * 5 + 5 * 25 + 5 * 50);
        let batches = population.firms.iter().map(|it| it.workers.len().div_ceil(20) as u64).sum::<u64>();
        let pay = pay + 2 * batches * (2 * 5 + 25);
        let total_ms: u64 = firms.iter().map(|(_, bucket)| bucket.capacity_ms).sum();
        assert_eq!(total_ms, 2 * (pay + funding + chain + hot + credit + covers));
        assert_eq!(owner, [(population.owner().address(), once(2 * 160 * 50))], "the bad inputs");
    }

    #[test]
    fn only_an_insider_gets_a_quota_and_only_once() {
        let scenario = include_str!("../../../scenarios/hostile-tenants.toml").parse().unwrap();
        let population = Population::new(scenario, &Identity::from_secret(&[1; 32]).unwrap(), Shard::WHOLE);
        let mut quotas = for_the_run(&population);
        quotas
            .retain(|&(sponsor, _)| population.attackers.iter().flatten().any(|it| it.address() == sponsor));
        assert_eq!(quotas, [(population.attackers[2][0].address(), once(100_000))]);
    }
}
