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
use veilpay_cipher::{
    InputContext, batch_len, input_len, input_width,
    testing::{retagged, retagged_batch},
};
use veilpay_client::{Bucket, Quotas};
use veilpay_localnet::deployment::{self, CommitteeFile};
use veilpay_payroll::{approve, network_of};
use veilpay_payroll_client::abi::{Rates, Staffing::Terms};
use veilpay_payroll_client::{Founding, Step, bindings};
use veilpay_payroll_rules::AMOUNT_LIMBS;
use veilpay_protocol::{GatewayInfo, Identity, KeyNodeInfo, Network, OperatorInfo};

const RATES: Rates = Rates { federal: 2_200, state: 500, social: 620, retirement: 400 };
const CREATION_GAS: u64 = 3_000_000;
const DEPOSIT_GAS: u64 = 1_000_000;
const FOUNDED_AT_ONCE: usize = 4_000;
/// An account sends one transaction after another, so several hand out the gas money.
const BANKERS: usize = 16;
const HIRING_AT_ONCE: usize = 2_000;
/// One approval hires so many, which are all in memory until they are sent.
const HIRES_PER_APPROVAL: usize = 256 * Step::HIRES;

pub struct Firm {
    pub employer: Sender,
    pub address: Address,
    key: Arc<Identity>,
    network: Arc<Network>,
}

/// The workers of one transaction.
pub struct Batch {
    pub firm: Arc<Firm>,
    pub terms_version: u64,
    pub workers: Vec<Address>,
}

impl Firm {
    /// As long as a ciphertext with its proof. The contract checks only its tag.
    pub fn noise(&self, sender: Address, limbs: u8) -> Bytes {
        let mut bytes = vec![0; noise_len(limbs)];
        rand::thread_rng().fill_bytes(&mut bytes);
        retagged(&bytes, limbs, &self.context(sender)).into()
    }

    /// The same for the bonuses of so many workers, under one proof.
    pub fn batch_noise(&self, sender: Address, workers: usize) -> Bytes {
        let mut bytes = vec![0; batch_len(workers * usize::from(AMOUNT_LIMBS))];
        rand::thread_rng().fill_bytes(&mut bytes);
        retagged_batch(&bytes, &vec![AMOUNT_LIMBS; workers], &self.context(sender)).into()
    }

    fn context(&self, sender: Address) -> InputContext {
        let (chain_id, executor) = (self.network.chain_id, self.network.contracts.executor.into());
        InputContext { chain_id, executor, app: self.address.into(), sender: sender.into() }
    }

    pub fn approve(&self, terms_version: u64, steps: &[Step]) -> Vec<Tx> {
        approve(&self.network, &self.key, self.address, terms_version, steps)
    }

    async fn hire(&self, staff: &[Address]) -> Result<()> {
        let terms = |&account: &Address| Terms {
            account,
            salary: self.noise(bindings::terms(account), AMOUNT_LIMBS),
            limit: Bytes::new(),
        };
        let mut terms_version = 0;
        for part in staff.chunks(HIRES_PER_APPROVAL) {
            let step = |some: &[Address]| Step::hire(some.iter().map(terms).collect());
            let (steps, mut sent) = (Vec::from_iter(part.chunks(Step::HIRES).map(step)), Vec::new());
            for tx in self.approve(terms_version, &steps) {
                sent.push(self.employer.send(tx).await?);
            }
            for pending in sent {
                pending.included().await?;
            }
            terms_version += steps.len() as u64;
        }
        Ok(())
    }
}

/// The size of an input of format 2, which is the other one of this width.
fn noise_len(limbs: u8) -> usize {
    let is_it = |&len: &usize| len != input_len(limbs) && input_width(len) == Some(limbs);
    (0..).step_by(8).find(is_it).expect("each format has every width")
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
    let network = Arc::new(deploy(funder, rng).await?);
    let quotas = Quotas::new(funder.rpc().clone(), &network);
    let gas_money = funder.rpc().balance(funder.address(), Tag::Head).await?
        / U256::from(2 * (sizes.len() + 2 * BANKERS));
    let account = |watcher| {
        let key = Arc::new(Identity::generate(rng));
        (Sender::new(watcher, key.clone()), key)
    };
    let mut accounts = watchers.iter().cycle().map(account);
    let bankers: Vec<_> = accounts.by_ref().take(BANKERS).map(|(sender, _)| sender).collect();
    let capital = gas_money * U256::from(sizes.len() / BANKERS + 2);
    try_join_all(bankers.iter().map(|banker| give(funder, banker, capital))).await?;
    let found = |((employer, key), banker): ((Sender, Arc<Identity>), &Sender)| {
        let ample = Bucket { capacity_ms: 1 << 40, refill_ms_per_s: 1_000 };
        let founding = Founding {
            rates: RATES,
            year: 2027,
            reader: key.address(),
            predecessor: None,
            backing: None,
            reference: String::new(),
        };
        let (address, creation) = founding.creation(&network_of(&network), key.address());
        let creation = Tx::raw(network.contracts.app_registry, creation).gas(CREATION_GAS);
        let (quota, sponsorship) = (quotas.set_quota(employer.address(), ample), quotas.sponsor(address));
        let (funder, banker) = (funder.clone(), banker.clone());
        let firm = Firm { employer: employer.clone(), address, key, network: network.clone() };
        let founded = tokio::spawn(async move {
            let quota = funder.send(quota).await?;
            give(&banker, &employer, gas_money).await?;
            quota.included().await?;
            employer.send(sponsorship).await?;
            employer.send(creation).await?;
            let cents = firm.noise(bindings::deposit(B256::ZERO), Step::DEPOSIT_LIMBS);
            let deposit = Step { gas: Some(DEPOSIT_GAS), ..Step::deposit(B256::ZERO, cents, false) };
            employer.send(firm.approve(0, &[deposit]).remove(0)).await?.included().await?;
            anyhow::Ok(Arc::new(firm))
        });
        async { founded.await? }
    };
    let employers = accounts.take(sizes.len()).zip(bankers.iter().cycle());
    let founding = stream::iter(employers).map(found).buffered(FOUNDED_AT_ONCE);
    let firms: Vec<_> = founding.try_collect().await.context("cannot found the firms")?;

    let (mut batches, mut staffs) = (Vec::new(), Vec::new());
    for (firm, &size) in firms.into_iter().zip(sizes) {
        let staff: Vec<_> = (0..size).map(|_| Address::from(rng.r#gen::<[u8; 20]>())).collect();
        let terms_version = size.div_ceil(Step::HIRES) as u64;
        let batch =
            |workers: &[Address]| Batch { firm: firm.clone(), terms_version, workers: workers.into() };
        batches.extend(staff.chunks(Step::PAYMENTS).map(batch));
        staffs.push((firm, staff));
    }
    batches.shuffle(rng);
    let hire = |(firm, staff): (Arc<Firm>, Vec<Address>)| {
        let hired = tokio::spawn(async move { firm.hire(&staff).await });
        async { hired.await? }
    };
    stream::iter(staffs)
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
