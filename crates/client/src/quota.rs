//! Quotas: what a sponsor has, what work costs, and whether the one covers the other.
//!
//! Work that no quota covers is still computed, but as best effort: behind everyone's covered work.

use std::{
    fmt,
    ops::{Add, Mul},
    sync::{Arc, OnceLock},
    time::Duration,
};

use alloy_primitives::Bytes;
use alloy_sol_types::SolCall;
use serde::Serialize;
use serde_json::json;
use tokio::sync::Semaphore;
use veilpay_chain::{Rpc, RpcError, Tag, Tx};
use veilpay_protocol::abi::Registrar;
use veilpay_protocol::{Address, Contracts, Network, abi::Executor};

/// The dearest of the calls here fills a storage slot and emits an event.
const CALL_GAS: u64 = 100_000;
/// Each holds a connection to the registrar until its block.
const MAX_OPEN_REQUESTS: usize = 64;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// A registrar that grants on request takes an empty POST at this path, followed by `/` and the sponsor.
pub const QUOTAS_PATH: &str = "/v1/quotas";

/// Operations, counted by their price.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    /// With subtractions, negations and constants.
    pub adds: u64,
    /// With folds.
    pub muls: u64,
    /// Encrypted inputs, whose proofs are checked.
    pub inputs: u64,
}

/// In core-milliseconds. None may be zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Prices {
    /// For each of [`Work::adds`].
    pub add_ms: u32,
    /// For each of [`Work::muls`].
    pub mul_ms: u32,
    /// For each of [`Work::inputs`].
    pub input_ms: u32,
}

/// What a registrar gives a sponsor. With no refill it is given once, and with no capacity it is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Bucket {
    /// The most core-milliseconds that it holds.
    pub capacity_ms: u64,
    /// The core-milliseconds that it gains in a second.
    pub refill_ms_per_s: u64,
}

/// A sponsor's bucket as it stands in the newest block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Quota {
    /// Whose it is.
    pub sponsor: Address,
    /// Its size and its refill.
    #[serde(flatten)]
    pub bucket: Bucket,
    /// The core-milliseconds that it holds now.
    pub available_ms: u64,
}

/// Work that costs more than a quota holds just now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Shortfall {
    /// Of the work, in core-milliseconds.
    pub cost_ms: u64,
    /// The quota that would pay for it.
    pub quota: Quota,
    /// When the bucket will hold enough, if nothing is spent meanwhile. `None` if it never will.
    pub fits_in_s: Option<u64>,
}

/// A network's quotas, as its executor keeps them.
#[derive(Clone)]
pub struct Quotas {
    rpc: Rpc,
    contracts: Contracts,
    registrar: Option<Address>,
    seat: Seat,
    registrar_url: Option<String>,
    http: Arc<OnceLock<reqwest::Client>>,
    open_requests: Arc<Semaphore>,
    timeout: Duration,
}

/// Where the registrar's transactions go.
#[derive(Clone, Copy)]
struct Seat {
    executor: Address,
    /// The contract through which the key acts, on a network of `45467612`.
    forwarder: Option<Address>,
    /// Whether it is still the first executor's registrar.
    rules_first: bool,
}

/// Why the registrar gave no quota.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum RequestQuotaError {
    #[error("this network's registrar does not grant on request; ask whoever runs it")]
    NotOnRequest,
    #[error("the registrar did not answer: {0}")]
    Unanswered(#[from] reqwest::Error),
}

impl Quotas {
    /// For a program that needs no [`Client`](crate::Client).
    pub fn new(rpc: Rpc, network: &Network) -> Self {
        Self {
            rpc,
            contracts: network.contracts,
            registrar: network.registrar,
            seat: Seat { executor: network.contracts.executor, forwarder: None, rules_first: true },
            registrar_url: network.registrar_url.clone(),
            http: Arc::default(),
            open_requests: Arc::new(Semaphore::new(MAX_OPEN_REQUESTS)),
            timeout: REQUEST_TIMEOUT,
        }
    }

    /// For somebody who waits no longer than `timeout` for the registrar.
    pub fn within(self, timeout: Duration) -> Self {
        Self { timeout: timeout.min(self.timeout), ..self }
    }

    /// For the registrar, whose transactions depend on the network's history. Also gives its key at `tag`.
    pub async fn as_registrar(self, tag: Tag) -> Result<(Self, Option<Address>), RpcError> {
        let Some(first) = self.registrar else { return Ok((self, None)) };
        let executor = self.rpc.newest(&self.contracts, tag).await?.executor;
        let named = self.rpc.call(executor, &Executor::registrarCall {}, tag).await?;
        let call = json!({ "to": named, "data": Bytes::from(Registrar::registrarKeyCall {}.abi_encode()) });
        // A plain key answers with no bytes, and another contract reverts.
        let answer: Bytes = match self.rpc.read_state("eth_call", call, tag).await {
            Err(RpcError::Reverted(_)) => Bytes::new(),
            answer => answer?,
        };
        let key = Registrar::registrarKeyCall::abi_decode_returns(&answer).ok();
        let seat = Seat { executor, forwarder: key.map(|_| named), rules_first: named == first };
        Ok((Self { seat, ..self }, key.or(Some(named))))
    }

    /// Where key nodes name the next key, as [`Self::as_registrar`] has found. `None` until the network has an
    /// executor that heeds them.
    pub fn nominations(&self) -> Option<Address> {
        let is_fixed = self.contracts.second.is_some() && self.seat.executor == self.contracts.executor;
        self.seat.forwarder.or((!is_fixed).then_some(self.seat.executor))
    }

    /// On a network with two executors, the same for the apps of the first, if the registrar rules that too.
    pub fn of_first_executor(&self) -> Option<Self> {
        let seat = Seat { executor: self.contracts.executor, ..self.seat };
        (seat.rules_first && seat.executor != self.seat.executor).then(|| Self { seat, ..self.clone() })
    }

    /// The quota that pays for `account`: its sponsor's if it is a contract that has one, and else its own.
    /// `None` on a network without a registrar, where all work is covered.
    pub async fn paying_for(&self, account: Address) -> Result<Option<Quota>, RpcError> {
        if self.registrar.is_none() {
            return Ok(None);
        }
        let sponsor = self.view(&Executor::sponsorOfCall { app: account }, Tag::Head).await?;
        self.of(sponsor).await.map(Some)
    }

    /// The account's own bucket, whoever may be its sponsor.
    pub async fn of(&self, sponsor: Address) -> Result<Quota, RpcError> {
        let quota = self.view(&Executor::quotaOfCall { sponsor }, Tag::Head).await?;
        let bucket = Bucket { capacity_ms: quota.capacityMs, refill_ms_per_s: quota.refillMsPerSecond };
        Ok(Quota { sponsor, bucket, available_ms: quota.availableMs })
    }

    /// Whether the account has a bucket, and a final block has the same.
    pub async fn is_final(&self, sponsor: Address) -> Result<bool, RpcError> {
        let quota = self.view(&Executor::quotaOfCall { sponsor }, Tag::Finalized).await?;
        let bucket = Bucket { capacity_ms: quota.capacityMs, refill_ms_per_s: quota.refillMsPerSecond };
        Ok(bucket.capacity_ms != 0 && bucket == self.of(sponsor).await?.bucket)
    }

    /// Returns once the registrar says that a block gives `sponsor` a quota. One that it has is left as it is.
    pub async fn request(&self, sponsor: Address) -> Result<(), RequestQuotaError> {
        let url = self.registrar_url.as_deref().ok_or(RequestQuotaError::NotOnRequest)?.trim_end_matches('/');
        let _permit = self.open_requests.acquire().await;
        let call = self
            .http
            .get_or_init(veilpay_transport::http::client)
            .post(format!("{url}{QUOTAS_PATH}/{sponsor}"));
        call.timeout(self.timeout).send().await?.error_for_status()?;
        Ok(())
    }

    /// What each kind of operation takes from a quota.
    pub async fn prices(&self) -> Result<Prices, RpcError> {
        let prices = self.view(&Executor::pricesCall {}, Tag::Head).await?;
        Ok(Prices { add_ms: prices.addMs, mul_ms: prices.mulMs, input_ms: prices.inputMs })
    }

    /// What `app` would lack if it sent `work` now. Unfinished best-effort work beneath that would cost more.
    pub async fn shortfall(&self, app: Address, work: Work) -> Result<Option<Shortfall>, RpcError> {
        let Some(quota) = self.paying_for(app).await? else { return Ok(None) };
        Ok(quota.shortfall(self.prices().await?.cost_ms(work)))
    }

    /// Its sender agrees to pay for `app`. That counts while `app` names the sender as its sponsor.
    pub fn sponsor(&self, app: Address) -> Tx {
        Tx::call(self.contracts.executor, &Executor::setSponsorshipCall { app, isAgreed: true }).gas(CALL_GAS)
    }

    /// Like [`Self::set_quota`], but it leaves a quota that the sponsor has when it runs.
    pub fn offer_quota(&self, sponsor: Address, bucket: Bucket) -> Tx {
        let Bucket { capacity_ms, refill_ms_per_s } = bucket;
        let call =
            Executor::offerQuotaCall { sponsor, capacityMs: capacity_ms, refillMsPerSecond: refill_ms_per_s };
        // The second executor starts each sponsor from its quota in the first.
        self.of_first_executor().as_ref().unwrap_or(self).by_the_registrar(&call)
    }

    /// For [the registrar](Self::as_registrar) to send. The bucket starts full.
    pub fn set_quota(&self, sponsor: Address, bucket: Bucket) -> Tx {
        let Bucket { capacity_ms, refill_ms_per_s } = bucket;
        let call =
            Executor::setQuotaCall { sponsor, capacityMs: capacity_ms, refillMsPerSecond: refill_ms_per_s };
        self.by_the_registrar(&call)
    }

    /// For the registrar to send.
    pub fn set_prices(&self, prices: Prices) -> Tx {
        let next = Executor::Prices { addMs: prices.add_ms, mulMs: prices.mul_ms, inputMs: prices.input_ms };
        self.by_the_registrar(&Executor::setPricesCall { next })
    }

    async fn view<C>(&self, call: &C, tag: Tag) -> Result<C::Return, RpcError>
    where
        C: SolCall,
    {
        self.rpc.call(self.rpc.newest(&self.contracts, tag).await?.executor, call, tag).await
    }

    fn by_the_registrar(&self, call: &impl SolCall) -> Tx {
        let Seat { executor, forwarder, .. } = self.seat;
        let forward = Registrar::forwardCall { executor, data: call.abi_encode().into() };
        forwarder.map_or(Tx::call(executor, call), |contract| Tx::call(contract, &forward)).gas(CALL_GAS)
    }
}

impl Prices {
    /// The core-milliseconds that `work` takes from a quota.
    pub fn cost_ms(&self, work: Work) -> u64 {
        let parts = [(work.adds, self.add_ms), (work.muls, self.mul_ms), (work.inputs, self.input_ms)];
        parts
            .into_iter()
            .fold(0, |sum, (count, price_ms)| sum.saturating_add(count.saturating_mul(price_ms.into())))
    }
}

impl Quota {
    /// `None` if it covers work of this cost.
    pub fn shortfall(self, cost_ms: u64) -> Option<Shortfall> {
        let Bucket { capacity_ms, refill_ms_per_s } = self.bucket;
        let lacking_ms = cost_ms.checked_sub(self.available_ms).filter(|&lacking_ms| lacking_ms > 0)?;
        let will_fit = cost_ms <= capacity_ms && refill_ms_per_s > 0;
        Some(Shortfall {
            cost_ms,
            quota: self,
            fits_in_s: will_fit.then(|| lacking_ms.div_ceil(refill_ms_per_s)),
        })
    }
}

impl Add for Work {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            adds: self.adds + other.adds,
            muls: self.muls + other.muls,
            inputs: self.inputs + other.inputs,
        }
    }
}

impl Mul<usize> for Work {
    type Output = Self;

    fn mul(self, times: usize) -> Self {
        let times = times as u64;
        Self { adds: self.adds * times, muls: self.muls * times, inputs: self.inputs * times }
    }
}

/// Core-milliseconds, shown as core-seconds.
struct Seconds(u64);

impl fmt::Display for Seconds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.0 as f64 / 1e3)
    }
}

impl fmt::Display for Prices {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { add_ms, mul_ms, input_ms } = self;
        write!(
            f,
            "An addition costs {add_ms} core-milliseconds, a multiplication {mul_ms} and an input {input_ms}."
        )
    }
}

impl fmt::Display for Quota {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { sponsor, bucket: Bucket { capacity_ms, refill_ms_per_s }, available_ms } = *self;
        if capacity_ms == 0 {
            return write!(f, "{sponsor} has no quota.");
        }
        write!(f, "{sponsor} has {} of {} core-seconds", Seconds(available_ms), Seconds(capacity_ms))?;
        match refill_ms_per_s {
            0 => write!(f, ", which do not refill."),
            _ => write!(f, ", and gains {} each second.", Seconds(refill_ms_per_s)),
        }
    }
}

impl fmt::Display for Shortfall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "This takes {} core-seconds. {} ", Seconds(self.cost_ms), self.quota)?;
        write!(
            f,
            "Nothing is refused, but what the quota does not cover is best effort: it waits behind all covered \
             work, which on a busy network can take long. "
        )?;
        match self.fits_in_s {
            Some(wait_s @ ..120) => write!(f, "All of it would fit in {wait_s} s."),
            Some(wait_s @ ..7200) => write!(f, "All of it would fit in {} minutes.", wait_s.div_ceil(60)),
            Some(wait_s) => write!(f, "All of it would fit in {} hours.", wait_s.div_ceil(3600)),
            None => write!(f, "Waiting will not make it fit: ask the registrar for more."),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn quota(available_ms: u64, capacity_ms: u64, refill_ms_per_s: u64) -> Quota {
        Quota { sponsor: Address::ZERO, bucket: Bucket { capacity_ms, refill_ms_per_s }, available_ms }
    }

    #[test]
    fn work_fits_later_only_if_the_bucket_refills_and_is_large_enough() {
        let fits_in_s = |quota: Quota| quota.shortfall(1000).map(|shortfall| shortfall.fits_in_s);
        assert_eq!(fits_in_s(quota(1000, 1000, 0)), None);
        assert_eq!(fits_in_s(quota(899, 1000, 50)), Some(Some(3)));
        assert_eq!(fits_in_s(quota(899, 1000, 0)), Some(None));
        assert_eq!(fits_in_s(quota(899, 999, 50)), Some(None));
        assert_eq!(fits_in_s(quota(0, 0, 0)), Some(None));
    }
}
