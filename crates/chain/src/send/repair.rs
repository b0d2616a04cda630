//! Finds out why an account's transactions are in no block, and puts that right.
//!
//! All that is sent for one transaction has one nonce, so at most one of those lands, and a wrong guess here can
//! cost only time and gas. The nonce changes, or a refusal is reported, only once a final block has used it up.

use std::sync::Arc;

use tokio::sync::Mutex;
use tracing::{debug, error, info};

use super::account::{Account, Reply, broadcast};
use super::fees::Fees;
use super::shared::Shared;
use super::stall::Stall;
use super::{SendError, Status, Tx};
use crate::{RpcError, Tag};

/// How many nonces one repair looks at. The rest follow once these have landed.
const MAX_RESENT: usize = 512;
/// After this many rejections in a row a transaction is cancelled, so that those behind it can go on.
const REJECTIONS_BEFORE_CANCELLING: u32 = 3;
/// The same, where the endpoint is at fault, or blames itself. Some clients give that code for every error.
const FAILURES_BEFORE_CANCELLING: u32 = 120;

/// Repairs one account, once at a time.
pub(super) struct Repairer {
    pub account: Arc<Account>,
    state: Mutex<Repair>,
}

/// What one repair leaves for the next.
#[derive(Default)]
struct Repair {
    stall: Stall,
    spent: Spent,
}

/// Every nonce below `count` was used in a final block at `height` or below.
#[derive(Clone, Copy, Default)]
struct Spent {
    count: u64,
    height: u64,
}

impl Repairer {
    pub fn new(account: Account) -> Self {
        Self { account: Arc::new(account), state: Mutex::default() }
    }

    pub async fn repair(self: Arc<Self>, shared: Arc<Shared>) {
        let Ok(mut repair) = self.state.try_lock() else { return };
        let _turn = shared.repairs.acquire().await;
        let resent = self.account.resend(&shared, &mut repair.stall).await;
        let renumbered = self.account.renumber_displaced(&shared, &mut repair.spent).await;
        if let Err(error) = resent.and(renumbered) {
            debug!(account = %self.account.address(), %error, "repair failed; trying again with the next block");
        }
    }
}

impl Account {
    /// Sends what the ledger lacks. The `pending` nonce says where that begins, but some clients count past a gap.
    /// So while the account stands still, everything is sent from time to time.
    async fn resend(&self, shared: &Shared, stall: &mut Stall) -> Result<(), RpcError> {
        let (rpc, account) = (&shared.rpc, self.address());
        let Some(&last) = shared.outbox.lock().waiting(account).last() else { return Ok(()) };
        // A stale backend's nonce among fresh ones would look like movement, and no alert would ever come.
        let (first, pending) =
            tokio::try_join!(rpc.nonce(account, Tag::Head), rpc.nonce(account, Tag::Pending))?;
        let is_alert = stall.observe(first, shared.outbox.lock().head());
        if is_alert {
            shared.refresh_priority_fee().await;
        }
        let market = shared.market().after(stall.bumps());
        for nonce in (first..=last).take(MAX_RESENT) {
            let (slot, is_first) = ((account, nonce), nonce == first);
            let may_be_missing = is_alert || nonce >= pending;
            // What holds up the account may be another process's transaction that pays too little.
            let bumps = if is_first { stall.bumps() } else { 0 };
            let bid = market.bid(bumps);

            let found = shared
                .outbox
                .lock()
                .get(slot)
                .map(|entry| (entry.may_be_sent(), entry.fees(), entry.rejections));
            match found {
                // An earlier process's, or given up. It would hold up all later ones for ever.
                None if may_be_missing => self.fill(shared, nonce, bid, None).await?,
                Some((true, fees, rejections)) => {
                    let must_outbid = bumps > 0 && rejections > 0 && fees.max_wei < bid.max_wei;
                    let gas_limit = shared.outbox.lock().get(slot).map(|entry| entry.tx.gas_limit());
                    let bid = gas_limit.filter(|_| bumps == 0).map_or(bid, |gas| market.fees_for(gas));
                    let must_raise = market.has_outgrown(fees) || must_outbid;
                    let raised = market.replacing(fees, bid).filter(|_| must_raise);
                    if let Some(fees) = raised {
                        info!(%account, nonce, ?fees, "raising a transaction's fees");
                        self.add_version(shared, nonce, fees);
                    } else if must_raise && is_first && is_alert {
                        error!(%account, nonce, market.max_fee_gwei, "a transaction waits at the cap on its fees; raise it with --max-fee-gwei");
                    }
                    if raised.is_some() || may_be_missing || rejections > 0 {
                        let passed_over = self.offer(shared, nonce, is_first).await?;
                        if let Some(error) = passed_over.filter(|_| bumps > 0 && is_alert) {
                            error!(%account, nonce, %error, "a transaction waits, and its higher fees are refused; see that the account has the money for them");
                        }
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn add_version(&self, shared: &Shared, nonce: u64, fees: Fees) {
        let slot = (self.address(), nonce);
        let Some(tx) = shared.outbox.lock().get(slot).map(|entry| entry.tx.clone()) else { return };
        let signed = self.sign(&tx, nonce, fees);
        shared.outbox.lock().add_version(slot, signed);
    }

    /// Broadcasts the dearest version that the ledger takes, which may be one that the account can still afford.
    /// If that is not the dearest of all, it gives the reason.
    async fn offer(&self, shared: &Shared, nonce: u64, is_first: bool) -> Result<Option<RpcError>, RpcError> {
        let slot = (self.address(), nonce);
        let versions = shared.outbox.lock().get(slot).map_or_else(Vec::new, |entry| entry.versions.clone());
        let tipless = shared.market().without_tip();
        let mut rejected = None;
        for signed in versions.iter().rev() {
            match broadcast(&shared.rpc, signed).await {
                Reply::Accepted => {
                    shared.outbox.lock().update(slot, |entry| entry.rejections = 0);
                    // The base fee may have passed the one that it holds. The next alert offers one that only
                    // follows that, unless the ledger has refused a replacement that was no dearer.
                    let held = signed.fees;
                    if is_first
                        && tipless.has_outgrown(held)
                        && rejected.is_some()
                        && let Some(fees) = tipless.replacing(held, tipless.fees())
                        && !versions
                            .iter()
                            .any(|it| (held.max_wei + 1..=fees.max_wei).contains(&it.fees.max_wei))
                    {
                        self.add_version(shared, nonce, fees);
                    }
                    return Ok(rejected.map(|(error, _)| error));
                }
                Reply::Rejected(error) => _ = rejected.get_or_insert((error, signed.fees)),
                Reply::Lost(error) => return Err(error),
            }
        }
        let Some((error, fees)) = rejected else { return Ok(None) };
        debug!(account = %self.address(), nonce, %error, "not taken again");
        let rejections = shared.outbox.lock().update(slot, |entry| {
            entry.rejections = entry.rejections.saturating_add(1);
            entry.rejections
        });
        let is_in_doubt =
            error.is_transient() || self.has_the_funds_after_all(shared, nonce, fees, &error).await?;
        let limit = if is_in_doubt { FAILURES_BEFORE_CANCELLING } else { REJECTIONS_BEFORE_CANCELLING };
        let cheapest = versions[0].fees;
        let is_outgrown = tipless.has_outgrown(cheapest) && cheapest.max_wei < tipless.fees().max_wei;
        if is_first && (cheapest.priority_wei > 0 || is_outgrown) {
            // The account may have the money for the present base fee, but not for a tip. The next repair offers this.
            self.add_version(shared, nonce, tipless.fees());
        } else if is_first && rejections >= Some(limit) {
            // At equal fees, a ledger that holds the transaction after all will not replace it.
            self.fill(shared, nonce, fees, Some(error)).await?;
        }
        Ok(None)
    }

    /// Whether `error` is about funds that the head shows to be there. A stale backend has not seen them arrive.
    async fn has_the_funds_after_all(
        &self,
        shared: &Shared,
        nonce: u64,
        fees: Fees,
        error: &RpcError,
    ) -> Result<bool, RpcError> {
        let cost_wei = shared.outbox.lock().get((self.address(), nonce)).map(|it| it.tx.max_cost_wei(fees));
        match (error, cost_wei) {
            (RpcError::Rejected(rejection), Some(cost_wei)) if rejection.says(&["insufficient funds"]) => {
                Ok(shared.rpc.balance(self.address(), Tag::Head).await? >= cost_wei)
            }
            _ => Ok(false),
        }
    }

    /// Uses up a nonce, without a tip if the ledger will not take `fees`. With an error, that cancels a transaction.
    async fn fill(
        &self,
        shared: &Shared,
        nonce: u64,
        fees: Fees,
        cancel_for: Option<RpcError>,
    ) -> Result<(), RpcError> {
        let without_tip = (fees.priority_wei > 0).then(|| shared.market().without_tip().fees());
        for fees in [fees].into_iter().chain(without_tip) {
            let filler = self.sign(&Tx::filler(self.address()), nonce, fees);
            if let Some(error) = &cancel_for {
                shared.outbox.lock().add_cancellation((self.address(), nonce), filler.hash, error.clone());
            }
            match broadcast(&shared.rpc, &filler).await {
                Reply::Accepted => break,
                Reply::Rejected(_) => {}
                Reply::Lost(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Signs anew a transaction whose nonce went to another. That is safe only when the other one is final, and
    /// we have seen every block up to it without finding ours.
    async fn renumber_displaced(&self, shared: &Shared, spent: &mut Spent) -> Result<(), RpcError> {
        let (waiting, seen_final) = {
            let outbox = shared.outbox.lock();
            (outbox.waiting(self.address()), outbox.finalized())
        };
        if seen_final < spent.height {
            return Ok(());
        }
        for nonce in waiting.into_iter().take_while(|&nonce| nonce < spent.count) {
            let slot = (self.address(), nonce);
            let displaced =
                shared.outbox.lock().get(slot).map(|entry| (entry.tx.clone(), entry.status.clone()));
            let Some((tx, status)) = displaced else { continue };
            info!(account = %self.address(), nonce, "another transaction took this nonce");
            let renumbered = if tx.nonce.is_some() {
                Err(SendError::Displaced)
            } else {
                self.submit(shared, &tx, &status).await
            };
            match renumbered {
                Ok(()) => {}
                Err(SendError::NotSent(error)) => return Err(error),
                Err(error) => _ = status.send_replace(Status::Failed(error)),
            }
            shared.outbox.lock().remove(slot);
        }
        let finalized = shared.rpc.header(Tag::Finalized).await?;
        let count = shared.rpc.nonce(self.address(), finalized.tag()).await?;
        *spent = Spent { count, height: finalized.number };
        Ok(())
    }
}
