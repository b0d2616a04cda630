//! Sends the calls that workers have signed, and pays for their gas. The firm or its token checks each
//! signature, so the relayer can only delay a call or drop it.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_primitives::{Address, B256, Bytes, Log, U256};
use alloy_sol_types::{SolEvent, SolInterface};
use axum::http::StatusCode;
use lru::LruCache;
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::sync::OnceCell;
use veilpay_chain::{Rpc, RpcError, SendError, Sender, Tag, Tx};
use veilpay_client::Client;
use veilpay_payroll::{Employee, Keys, Native};
use veilpay_payroll_client::{
    Host,
    abi::Contract::{
        AdvanceRequested, ContractCalls, CoverClaimed, summaryCall, uncollectedOfCall, workerOfCall,
    },
};
use veilpay_protocol::{Identity, Network};
use veilpay_token::abi::Token::{SpendRequested, TokenCalls};

use crate::budget::{Budget, Denial, REMEMBERED};

/// The most that one call may cost.
const GAS: u64 = 2_000_000;
/// A tenth of an ether is kept, so that relaying never stops the granting of quotas.
const RESERVE_WEI: u64 = 100_000_000_000_000_000;

#[derive(Deserialize)]
pub struct Call {
    to: Address,
    data: Bytes,
    /// Given if `to` is a token. Its holders are free, so only those whom a firm pays in it are paid for.
    worker: Option<Employee>,
}

/// After any of these but `Unknown`, the call has had no effect.
#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error("it pays only for a worker's own calls to a genuine firm or its token")]
    NotPaidFor,
    #[error("it pays only for firms that have a quota")]
    NoQuota,
    #[error("it has paid for as many calls as it may today")]
    UsedUp,
    #[error("another call of this worker is on its way")]
    Busy,
    #[error("the contract refused the call")]
    Reverted,
    #[error("it cannot send just now")]
    Unavailable,
    #[error("it lost track of the call")]
    Unknown,
}

impl Refusal {
    pub fn status(&self) -> StatusCode {
        match self {
            Self::NotPaidFor | Self::NoQuota => StatusCode::FORBIDDEN,
            Self::UsedUp | Self::Busy => StatusCode::TOO_MANY_REQUESTS,
            Self::Reverted => StatusCode::CONFLICT,
            // Not 503, which a proxy also says of a call that it has passed on.
            Self::Unavailable => StatusCode::FAILED_DEPENDENCY,
            Self::Unknown => StatusCode::BAD_GATEWAY,
        }
    }
}

impl From<SendError> for Refusal {
    fn from(error: SendError) -> Self {
        match error {
            SendError::Reverted(_) => Self::Reverted,
            SendError::Dropped | SendError::Abandoned(_) | SendError::Halted(_) => Self::Unknown,
            other => unavailable(other),
        }
    }
}

impl From<RpcError> for Refusal {
    fn from(error: RpcError) -> Self {
        SendError::from(error).into()
    }
}

fn unavailable(error: impl std::fmt::Display) -> Refusal {
    tracing::warn!(%error, "cannot relay a call");
    Refusal::Unavailable
}

pub struct Relayer {
    network: Arc<Network>,
    identity: Arc<Identity>,
    /// A client connects only once the network has its key.
    host: OnceCell<Native>,
    started: Instant,
    budget: Mutex<Budget>,
    /// The checks of relayed requests, by contract. Anyone may settle a check, so no other settlement is paid for.
    unsettled: Mutex<LruCache<(Address, B256), Employee>>,
}

impl Relayer {
    pub fn new(network: Arc<Network>, identity: Arc<Identity>, calls_per_day: u64) -> Self {
        Self {
            network,
            identity,
            host: OnceCell::new(),
            started: Instant::now(),
            budget: Budget::new(calls_per_day).into(),
            unsettled: LruCache::new(REMEMBERED).into(),
        }
    }

    /// Gives the transaction's hash once it is in a block. It must not be cancelled, or its worker stays busy.
    pub async fn relay(&self, sender: &Sender, call: Call) -> Result<B256, Refusal> {
        let (worker, check) = self.subject_of(&call).ok_or(Refusal::NotPaidFor)?;
        let (to, sponsor) = (call.to, self.sponsor_of(sender, worker.firm).await?);
        if call.worker.is_some() && check.is_none() && !spends_own_pay(sender.rpc(), worker, &call).await? {
            return Err(Refusal::NotPaidFor);
        }
        let tx = Tx::raw(to, call.data).known_widths().gas(GAS);
        // It checks the signature, so no stranger is charged to a worker.
        sender.simulate(&tx, Tag::Head).await?;
        if sender.rpc().balance(sender.address(), Tag::Head).await? < U256::from(RESERVE_WEI) {
            return Err(unavailable("this account is down to its reserve of gas"));
        }
        let now_ms = self.started.elapsed().as_millis() as u64;
        self.budget.lock().begin(sponsor, worker, now_ms).map_err(|denial| match denial {
            Denial::Busy => Refusal::Busy,
            Denial::UsedUp => Refusal::UsedUp,
        })?;
        let receipt = async { sender.send(tx).await?.included().await }.await;

        let mut unsettled = self.unsettled.lock();
        check.and_then(|check| unsettled.pop(&(to, check)));
        for check in receipt.iter().flat_map(|it| &it.logs).filter_map(check_in) {
            unsettled.put((to, check), worker);
        }
        self.budget.lock().finish(worker);
        Ok(receipt?.transaction)
    }

    /// The worker whom a call is for, and the check that it settles.
    fn subject_of(&self, Call { to, data, worker }: &Call) -> Option<(Employee, Option<B256>)> {
        let check = match worker {
            Some(worker) => match TokenCalls::abi_decode(data).ok()? {
                TokenCalls::relay(_) => return Some((*worker, None)),
                TokenCalls::finalize(it) => it.check,
                _ => return None,
            },
            None => match ContractCalls::abi_decode(data).ok()? {
                ContractCalls::relay(it) => {
                    return Some((Employee { firm: *to, account: account_in(&it.call)? }, None));
                }
                ContractCalls::settleAdvance(it) => it.check,
                ContractCalls::confirmCover(it) => it.check,
                _ => return None,
            },
        };
        Some((*self.unsettled.lock().peek(&(*to, check))?, Some(check)))
    }

    /// Firms are free, so the budget goes by sponsor, whom the registrar has admitted.
    async fn sponsor_of(&self, sender: &Sender, firm: Address) -> Result<Address, Refusal> {
        let connect = || async {
            let keys = Keys { own: self.identity.clone(), wallet: None, payer: None };
            let client = Client::connect_through(sender.rpc().clone(), self.network.clone()).await;
            client.map(|client| Native::new(client, keys, Duration::ZERO))
        };
        let host = self.host.get_or_try_init(connect).await.map_err(unavailable)?;
        if !host.is_firm(firm).await.map_err(unavailable)? {
            return Err(Refusal::NotPaidFor);
        }
        let quota = host.client().quotas().paying_for(firm).await?;
        quota.filter(|it| it.bucket.capacity_ms > 0).map(|it| it.sponsor).ok_or(Refusal::NoQuota)
    }
}

/// Whether a call is to the firm's token, and is signed for the key that this worker's pay goes to.
async fn spends_own_pay(
    rpc: &Rpc,
    Employee { firm, account }: Employee,
    call: &Call,
) -> Result<bool, RpcError> {
    let Ok(TokenCalls::relay(signed)) = TokenCalls::abi_decode(&call.data) else { return Ok(false) };
    Ok(!call.to.is_zero()
        && rpc.call(firm, &summaryCall {}, Tag::Head).await?.token == call.to
        && !rpc.call(firm, &workerOfCall { account }, Tag::Head).await?.salary.is_zero()
        && rpc.call(firm, &uncollectedOfCall { account }, Tag::Head).await?.to == signed.signer)
}

fn account_in(call: &[u8]) -> Option<Address> {
    match ContractCalls::abi_decode(call).ok()? {
        ContractCalls::requestAdvance(it) => Some(it.request.account),
        ContractCalls::claimCover(it) => Some(it.account),
        ContractCalls::collect(it) => Some(it.account),
        ContractCalls::setKeys(it) => Some(it.account),
        ContractCalls::recover(it) => Some(it.account),
        ContractCalls::recoverTokens(it) => Some(it.account),
        ContractCalls::keepSecret(it) => Some(it.account),
        ContractCalls::sumUp(it) => Some(it.account),
        ContractCalls::reissue(it) => Some(it.payment.account),
        ContractCalls::reissueYear(it) => Some(it.account),
        _ => None,
    }
}

fn check_in(log: &Log) -> Option<B256> {
    let requested = AdvanceRequested::decode_log_data(&log.data).map(|it| it.check);
    let claimed = requested.or_else(|_| CoverClaimed::decode_log_data(&log.data).map(|it| it.check));
    claimed.or_else(|_| SpendRequested::decode_log_data(&log.data).map(|it| it.check)).ok()
}
