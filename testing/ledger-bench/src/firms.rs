//! The untimed part: the network's contracts, and firms with a quota, a treasury and staff.

use std::sync::Arc;

use alloy_primitives::{Address, B256, Bytes, U256};
use anyhow::{Context, Result};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rand::seq::SliceRandom;
use rand::{Rng, RngCore};
use rand_chacha::ChaCha8Rng;
use veilpay_chain::{Sender, Tag, Tx, Watcher};
use veilpay_client::{Bucket, Quotas};
use veilpay_localnet::deployment::{self, CommitteeFile};
use veilpay_payroll::contract::{self, DEFAULT_BATCH, Hire, Rates};
use veilpay_protocol::{GatewayInfo, Identity, KeyNodeInfo, Network, OperatorInfo};

/// An encrypted amount with its proof.
const INPUT_BYTES: usize = 992;
const RATES: Rates = Rates { federal: 2_200, state: 500, social: 620, retirement: 400 };
const NET_RATE: u16 = 10_000 - RATES.federal - RATES.state - RATES.social - RATES.retirement;
const FOUNDED_AT_ONCE: usize = 4_000;
/// An account sends one transaction after another, so several hand out the gas money.
const BANKERS: usize = 16;
const HIRING_AT_ONCE: usize = 2_000;

/// The workers of one transaction.
pub struct Batch {
    pub employer: Sender,
    pub payroll: Address,
    pub workers: Vec<Address>,
}

pub fn noise() -> Bytes {
    let mut bytes = vec![0; INPUT_BYTES];
    rand::thread_rng().fill_bytes(&mut bytes);
    bytes.into()
}

/// A power law, as real firms have: three in four have under ten workers, and the largest up to a twentieth of all.
pub fn uneven_sizes(workers: usize, rng: &mut impl Rng) -> Vec<usize> {
    let (mut sizes, mut left) = (Vec::new(), workers);
    while left > 0 {
        let size = (2.5 / rng.gen_range(f64::EPSILON..1.0)) as usize;
        left -= *sizes.push_mut(size.min(workers.div_ceil(20)).min(left));
    }
    sizes
}

/// Returns once everyone is hired, with the firms' batches in a random order.
pub async fn set_up(
    funder: &Sender,
    watchers: &[Watcher],
    sizes: &[usize],
    rng: &mut ChaCha8Rng,
) -> Result<Vec<Batch>> {
    let network = deploy(funder, rng).await?;
    let quotas = Quotas::new(funder.rpc().clone(), &network);
    let gas_money = funder.rpc().balance(funder.address(), Tag::Head).await?
        / U256::from(2 * (sizes.len() + 2 * BANKERS));
    let mut accounts = watchers.iter().cycle().map(|it| Sender::new(it, Arc::new(Identity::generate(rng))));
    let bankers: Vec<_> = accounts.by_ref().take(BANKERS).collect();
    let capital = gas_money * U256::from(sizes.len() / BANKERS + 2);
    try_join_all(bankers.iter().map(|banker| give(funder, banker, capital))).await?;
    let found = |(employer, banker): (Sender, &Sender)| {
        let ample = Bucket { capacity_ms: 1 << 40, refill_ms_per_s: 1_000 };
        let (payroll, creation) =
            contract::deploy(&network.contracts, employer.address(), RATES, 2027, B256::ZERO);
        let (quota, sponsorship) = (quotas.set_quota(employer.address(), ample), quotas.sponsor(payroll));
        let (funder, banker) = (funder.clone(), banker.clone());
        let founded = tokio::spawn(async move {
            let quota = funder.send(quota).await?;
            give(&banker, &employer, gas_money).await?;
            quota.included().await?;
            employer.send(sponsorship).await?;
            employer.send(creation).await?;
            employer.send(contract::fund(payroll, B256::repeat_byte(1), noise())).await?.included().await?;
            anyhow::Ok((employer, payroll))
        });
        async { founded.await? }
    };
    let employers = accounts.take(sizes.len()).zip(bankers.iter().cycle());
    let founding = stream::iter(employers).map(found).buffered(FOUNDED_AT_ONCE);
    let firms: Vec<_> = founding.try_collect().await.context("cannot found the firms")?;

    let mut batches = Vec::new();
    for ((employer, payroll), &size) in firms.into_iter().zip(sizes) {
        let staff: Vec<_> = (0..size).map(|_| Address::from(rng.r#gen::<[u8; 20]>())).collect();
        let batch =
            |workers: &[Address]| Batch { employer: employer.clone(), payroll, workers: workers.into() };
        batches.extend(staff.chunks(DEFAULT_BATCH).map(batch));
    }
    batches.shuffle(rng);
    let hire = |batch: &Batch| {
        let hires = batch.workers.iter().map(|&worker| Hire { worker, salary: noise(), limit: Bytes::new() });
        let (employer, tx) =
            (batch.employer.clone(), contract::hire(batch.payroll, NET_RATE, hires.collect()));
        let hired = tokio::spawn(async move { employer.send(tx).await?.included().await.map(drop) });
        async { anyhow::Ok(hired.await??) }
    };
    stream::iter(&batches)
        .map(hire)
        .buffer_unordered(HIRING_AT_ONCE)
        .try_collect::<()>()
        .await
        .context("cannot hire")?;
    funder.send(Tx::filler(funder.address())).await?.finalized().await?;
    Ok(batches)
}

async fn give(from: &Sender, to: &Sender, wei: U256) -> Result<()> {
    from.send(Tx::transfer(to.address(), wei).gas(21_000)).await?.included().await?;
    // Its own replica may not have seen the money yet.
    while to.rpc().balance(to.address(), Tag::Latest).await?.is_zero() {}
    Ok(())
}

/// The committee never runs. The funder is the registrar.
async fn deploy(funder: &Sender, rng: &mut ChaCha8Rng) -> Result<Network> {
    let [operator, key_node, gateway] = [(); 3].map(|()| Identity::generate(rng));
    let url = || funder.rpc().url().to_string();
    let committee = CommitteeFile {
        change_delay_s: 0,
        operator_quorum: 1,
        key_threshold: 1,
        registrar: Some(funder.address()),
        registrar_url: None,
        operators: vec![OperatorInfo { address: operator.address(), url: url() }],
        key_nodes: vec![KeyNodeInfo {
            address: key_node.address(),
            sealing_key: key_node.sealing_key(),
            url: url(),
        }],
        gateways: vec![GatewayInfo { address: gateway.address(), url: url() }],
    };
    let deployment = deployment::deploy(funder, &committee).await?;
    Ok(committee.on(&url(), deployment))
}
