//! Sends the calls that workers have signed, and pays for their gas. The firm or its token checks each
//! signature, so the relayer can only delay a call or drop it.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_primitives::{Address, B256, Bytes, U256};
use alloy_sol_types::{SolInterface, sol};
use axum::http::StatusCode;
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::sync::OnceCell;
use veilpay_chain::{Rpc, RpcError, SendError, Sender, Tag, Tx};
use veilpay_client::Client;
use veilpay_payroll::{Employee, Keys, Native};
use veilpay_payroll_client::{
    Host,
    abi::Contract::{ContractCalls, earlierReadersOfCall, requesterOfCall, summaryCall, workerOfCall},
};
use veilpay_protocol::{Identity, Network};
use veilpay_token::abi::Token::TokenCalls;

use crate::{budget::Budget, turns::Turns};

sol! {
    function originOf(address app) returns (address creator, bytes32 codeHash);
    function hasAgreedToSponsor(address sponsor, address app) returns (bool);
}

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
    #[error("too many calls of this worker are on their way")]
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
    turns: Turns,
}

impl Relayer {
    pub fn new(network: Arc<Network>, identity: Arc<Identity>, calls_per_day: u64) -> Self {
        Self {
            network,
            identity,
            host: OnceCell::new(),
            started: Instant::now(),
            budget: Budget::new(calls_per_day).into(),
            turns: Turns::default(),
        }
    }

    /// Gives the transaction's hash once it is in a block. It must not be cancelled, or a copy could be paid for too.
    pub async fn relay(&self, sender: &Sender, call: Call) -> Result<B256, Refusal> {
        let firm = call.worker.map_or(call.to, |it| it.firm);
        let sponsor = self.sponsor_of(sender, firm).await?;
        let worker = subject_of(sender.rpc(), &call).await?.ok_or(Refusal::NotPaidFor)?;
        let tx = Tx::raw(call.to, call.data.clone()).known_widths().gas(GAS);
        // It checks the signature, so no stranger takes a worker's turn.
        sender.simulate(&tx, Tag::Head).await?;
        let _turn = self.turns.take(worker).await.ok_or(Refusal::Busy)?;
        // Until a call is in a block, its copies look as good.
        sender.simulate(&tx, Tag::Head).await?;
        if subject_of(sender.rpc(), &call).await? != Some(worker) {
            return Err(Refusal::Reverted);
        }
        if sender.rpc().balance(sender.address(), Tag::Head).await? < U256::from(RESERVE_WEI) {
            return Err(unavailable("this account is down to its reserve of gas"));
        }
        if !self.budget.lock().charge(sponsor, worker, self.started.elapsed().as_millis() as u64) {
            return Err(Refusal::UsedUp);
        }
        Ok(sender.send(tx).await?.included().await?.transaction)
    }

    /// Firms are free, so the budget goes by sponsor, whom the registrar has admitted. While a firm's next sponsor has
    /// not agreed, or has no quota, its creator's agreement still counts.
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
        let quotas = host.client().quotas();
        let quota = quotas.paying_for(firm).await?.ok_or(Refusal::NoQuota)?;
        if quota.bucket.capacity_ms > 0 {
            return Ok(quota.sponsor);
        }
        let (rpc, contracts) = (sender.rpc(), &self.network.contracts);
        let sponsor = rpc.call(contracts.app_registry, &originOfCall { app: firm }, Tag::Head).await?.creator;
        let has_agreed =
            rpc.call(contracts.executor, &hasAgreedToSponsorCall { sponsor, app: firm }, Tag::Head).await?;
        (has_agreed && quotas.of(sponsor).await?.bucket.capacity_ms > 0)
            .then_some(sponsor)
            .ok_or(Refusal::NoQuota)
    }
}

/// The worker whose own call this is. Anyone may settle a check, which counts as a call of whoever asked for it.
async fn subject_of(rpc: &Rpc, call: &Call) -> Result<Option<Employee>, RpcError> {
    if let Some(worker) = call.worker {
        return Ok(spends_own_pay(rpc, worker, call).await?.then_some(worker));
    }
    let firm = call.to;
    let requester = async |check| rpc.call(firm, &requesterOfCall { check }, Tag::Head).await;
    let account = match ContractCalls::abi_decode(&call.data) {
        Ok(ContractCalls::relay(it)) => signed_for(rpc, firm, it.signer, &it.call).await?.unwrap_or_default(),
        Ok(ContractCalls::settleAdvance(it)) => requester(it.check).await?,
        Ok(ContractCalls::confirmCover(it)) => requester(it.check).await?,
        _ => return Ok(None),
    };
    Ok((!account.is_zero()).then_some(Employee { firm, account }))
}

/// Whether a call is to the firm's token, for the address that this worker's pay goes to. That signs it, or its reader
/// does, or an earlier reader that gives its tokens up.
async fn spends_own_pay(
    rpc: &Rpc,
    Employee { firm, account }: Employee,
    call: &Call,
) -> Result<bool, RpcError> {
    let (signer, signed) = match TokenCalls::abi_decode(&call.data) {
        Ok(TokenCalls::relay(it)) => (it.signer, TokenCalls::abi_decode(&it.call).ok()),
        Ok(TokenCalls::finalize(it)) => (it.from, None),
        _ => return Ok(false),
    };
    if call.to.is_zero() || rpc.call(firm, &summaryCall {}, Tag::Head).await?.token != call.to {
        return Ok(false);
    }
    let found = rpc.call(firm, &workerOfCall { account }, Tag::Head).await?;
    let (owner, is_reader) = (found.worker.owner, signer == found.worker.reader);
    Ok(!found.salary.is_zero()
        && match signed {
            _ if signer == owner => true,
            Some(TokenCalls::showCredits(it)) => is_reader && it.account == owner,
            Some(TokenCalls::showMovement(it)) => is_reader && it.account == owner,
            Some(TokenCalls::showBalance(it)) => it.account == owner,
            Some(TokenCalls::moveToWallet(_)) => is_reader,
            Some(TokenCalls::dedicate(it)) if it.wallet == owner => {
                rpc.call(firm, &earlierReadersOfCall { party: account }, Tag::Head).await?.contains(&signer)
            }
            _ => false,
        })
}

/// The worker that a call names, if its signer acts for that worker. An employer may make some of these calls too.
async fn signed_for(
    rpc: &Rpc,
    firm: Address,
    signer: Address,
    call: &[u8],
) -> Result<Option<Address>, RpcError> {
    let call = ContractCalls::abi_decode(call);
    let account = match &call {
        // The firm takes one claim of a worker, and only with its link's signature.
        Ok(ContractCalls::claimLink(it)) => return Ok(Some(it.account)),
        Ok(ContractCalls::requestAdvance(it)) => it.request.account,
        Ok(ContractCalls::settleAdvance(it)) => {
            rpc.call(firm, &requesterOfCall { check: it.check }, Tag::Head).await?
        }
        Ok(ContractCalls::claimCover(it)) => it.account,
        Ok(ContractCalls::collect(it)) => it.account,
        Ok(ContractCalls::sumUp(it)) => it.account,
        Ok(ContractCalls::showUncollected(it)) => it.account,
        Ok(ContractCalls::setKeys(it)) => it.account,
        Ok(ContractCalls::declareKey(it)) => it.account,
        Ok(ContractCalls::keepSecret(it)) => it.account,
        Ok(ContractCalls::carryOwn(it)) => it.account,
        Ok(ContractCalls::recover(it)) => it.account,
        Ok(ContractCalls::recoverTokens(it)) => it.account,
        Ok(ContractCalls::reissue(it)) => it.payment.account,
        Ok(ContractCalls::reissueYear(it)) => it.account,
        _ => return Ok(None),
    };
    let worker = rpc.call(firm, &workerOfCall { account }, Tag::Head).await?.worker;
    let is_meant =
        [worker.recovery, worker.owner].iter().any(|&it| veilpay_payroll_client::means(it, signer));
    let takes_over = matches!(call, Ok(ContractCalls::recover(_))) && is_meant;
    use ContractCalls::{declareKey, reissue, reissueYear, showUncollected, sumUp};
    let is_readers =
        matches!(call, Ok(declareKey(_) | reissue(_) | reissueYear(_) | showUncollected(_) | sumUp(_)));
    Ok((signer == worker.owner || takes_over || is_readers && signer == worker.reader).then_some(account))
}
