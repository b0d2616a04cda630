//! A worker's pay, credit and keys.

mod before_move;
mod earlier_use;
mod keys;
mod payslips;
mod references;

use alloy_primitives::{Address, B256};
use veilpay_payroll_rules::{Cents, Micros, Rate};

pub use self::{before_move::WholeYear, keys::Holder};
use crate::{
    Error, Firm, Host, HostError, Names, Posting,
    abi::{self, Contract, Contract::ContractErrors as Refusal, Credit::AdvanceRequest},
    bindings,
    cover::Claim,
    firm::{TRIES_UNDER_CHANGE, events},
    grants::Cell,
    job::amount,
};

/// As in `Sums.sol` and `Collecting.sol`.
pub(crate) const MOST_UNSUMMED: u16 = 32;
const SUMMED_PER_CALL: u16 = 48;

/// One worker of a firm. If the host sends from another account than the worker's, the worker needs no gas.
#[derive(Clone)]
pub struct Worker<H> {
    firm: Firm<H>,
    account: Address,
}

impl<H: Host> Worker<H> {
    /// The worker that `address` was hired as, or has recovered.
    pub async fn open(firm: Firm<H>, address: Address) -> Result<Self, Error> {
        Ok(Self { account: firm.account_of(address).await?, firm })
    }

    pub(crate) fn at(firm: Firm<H>, account: Address) -> Self {
        Self { firm, account }
    }

    /// The net pay that a backed firm has paid, and that [`collect`](Self::collect) has not moved into its token yet. For
    /// a reader that is newer than that pay, it takes a transaction.
    pub async fn uncollected(&self) -> Result<Micros, Error> {
        let (firm, account, reader) = (&self.firm, self.account, self.record().await?.reader);
        for _ in 0..TRIES_UNDER_CHANGE {
            let it = firm.view(Contract::uncollectedOfCall { account }).await?;
            if it.funded == it.collected {
                return Ok(Micros(0));
            }
            let both =
                futures::try_join!(self.balance(reader, it.funded), self.balance(reader, it.collected))?;
            if let (Some(funded), Some(collected)) = both {
                return Ok(Micros(funded - collected));
            }
            if firm.host.check_version().await.is_err() {
                return Err(Error::Unreadable(account));
            }
            self.sum_up().await?;
            firm.send_as(reader, Contract::showUncollectedCall { account }).await?;
        }
        Err(Error::KeepsChanging)
    }

    /// One of the worker's balances, if `reader` was granted it alone, or with a payslip that the ledger still has.
    async fn balance(&self, reader: Address, handle: B256) -> Result<Option<i128>, Error> {
        let firm = &self.firm;
        if handle.is_zero() {
            return Ok(Some(0));
        }
        // The token may have granted it first, as the amount of a first collection.
        let granted = [abi::network::appThatGrantedCall { reader, list: vec![handle] }];
        if !firm.view_executor(&granted).await?[0].is_zero() {
            return Ok(Some(firm.open_list(reader, &[handle]).await?[0]));
        }
        if Cell::of(handle).is_some() {
            let is_granted = firm.has_granted(reader, &[handle]).await?;
            return Ok(if is_granted { Some(firm.open_list(reader, &[handle]).await?[0]) } else { None });
        }
        let shows_it = |posting: &Posting| posting.sums()[0] == handle;
        let postings = match firm.postings(self.account, 0, |found| found.iter().any(shows_it)).await {
            Err(Error::Host(HostError::Pruned)) => Vec::new(),
            found => found?,
        };
        match postings.into_iter().find(shows_it) {
            Some(Posting { payslip, .. }) if firm.has_granted(reader, &payslip).await? => {
                Ok(Some(firm.open_list(reader, &payslip).await?[6]))
            }
            _ => Ok(None),
        }
    }

    /// Runs `read` until no pay was collected while it ran. So what it finds in the token and in the firm adds up.
    pub async fn between_collections<T, E: From<Error>>(
        &self,
        read: impl AsyncFn() -> Result<T, E>,
    ) -> Result<T, E> {
        let collected = async || {
            self.firm.view(Contract::uncollectedOfCall { account: self.account }).await.map(|it| it.collected)
        };
        loop {
            let (before, found) = (collected().await?, read().await?);
            if collected().await? == before {
                return Ok(found);
            }
        }
    }

    /// Moves all of that into the token, where it can be spent at once. Gives what this call moved.
    pub async fn collect(&self) -> Result<Micros, Error> {
        let (firm, account) = (&self.firm, self.account);
        self.sum_up().await?;
        let it = firm.view(Contract::uncollectedOfCall { account }).await?;
        if it.funded == it.collected {
            return Ok(Micros(0));
        }
        let is_collected = async || {
            firm.view(Contract::uncollectedOfCall { account })
                .await
                .is_ok_and(|now| now.collected == it.funded)
        };
        let abi::Worker { owner: to, reader, .. } = self.record().await?;
        let logs = match firm.send_as(to, Contract::collectCall { account, to }).await {
            // Another process of the worker's came first at the relayer.
            Err(Error::Host(HostError::Unknown(_))) if is_collected().await => Vec::new(),
            sent => sent?,
        };
        let Some(moved) = events::<Contract::Collected>(firm.address(), &logs).next() else {
            return Ok(Micros(0));
        };
        Ok(Micros(firm.open_list(reader, &[moved.amount]).await?[0]))
    }

    async fn sum_up(&self) -> Result<(), Error> {
        let record = self.firm.workers(&[self.account]).await?.remove(0);
        self.firm.sum_up(self.account, record.unsummed, record.worker.reader).await
    }

    /// The block of its latest payment or reversal, or 0.
    pub async fn posted_at(&self) -> Result<u64, Error> {
        Ok(self.firm.latest(self.account, 1, &[]).await?.0.as_of)
    }

    /// The limit less what was drawn. It is negative if the limit was lowered under a debt.
    pub async fn headroom(&self) -> Result<Micros, Error> {
        Ok(Micros::from_cents(self.credit().await?.1))
    }

    /// What was drawn and is not repaid in full, or `None` if there is no debt. Instalments are not taken off.
    pub async fn owed(&self) -> Result<Option<Micros>, Error> {
        let worker = self.record().await?;
        if worker.advances == 0 {
            return Ok(None);
        }
        Ok(Some(Micros(self.firm.open_list(worker.reader, &[worker.owed]).await?[0])))
    }

    /// Draws an advance once for each `reference`, and says whether this call did.
    pub async fn advance(&self, cents: Cents, reference: &str) -> Result<bool, Error> {
        let (firm, account, worker) = (&self.firm, self.account, self.record().await?);
        let key = self.key_of_advance(&worker, cents, reference).await?;
        let done_at = || firm.view(Contract::doneAtCall { account, idempotencyKey: key });
        match done_at().await? {
            0 => {}
            block if reference.is_empty() => return Err(Error::NeedsReference { block }),
            _ => return Ok(false),
        }
        for _ in 0..TRIES_UNDER_CHANGE {
            let (terms, paid_at) = (firm.summary().await?.termsVersion, self.posted_at().await?);
            match self.draw(&worker, cents, key).await {
                // Anyone may settle a request, and another process may have made the same one.
                Err(Error::Refused(_) | Error::OverLimit { .. }) if done_at().await? != 0 => {
                    return Ok(false);
                }
                // The proof was for terms that have changed since, and the new ones may cover as much.
                Err(Error::Refused(
                    Refusal::LimitNotCovered(_)
                    | Refusal::DebtInInstalments(_)
                    | Refusal::StaleTerms(_)
                    | Refusal::StaleHeadroom(_),
                )) if firm.summary().await?.termsVersion != terms => {}
                // A pay has changed the headroom, which voids the request.
                Err(Error::Refused(Refusal::StaleHeadroom(_))) if self.posted_at().await? != paid_at => {}
                drawn => return drawn,
            }
        }
        Err(Error::KeepsChanging)
    }

    /// Gives false if `key` turns out to have drawn before.
    async fn draw(&self, worker: &abi::Worker, cents: Cents, key: B256) -> Result<bool, Error> {
        let (firm, account) = (&self.firm, self.account);
        let (credit, headroom) = self.credit().await?;
        // An earlier request may have been settled just before that credit was read.
        if firm.view(Contract::doneAtCall { account, idempotencyKey: key }).await? != 0 {
            return Ok(false);
        }
        let remainder = remainder(headroom, cents)?;
        self.cover_limit().await?;
        let mut inputs =
            firm.encrypt(bindings::worker(account), [amount(cents)?, amount(remainder)?]).await?;
        let request = AdvanceRequest {
            account,
            idempotencyKey: key,
            creditVersion: credit.creditVersion,
            headroom: credit.headroom,
            draw: inputs.remove(0),
            remainder: inputs.remove(0),
        };
        let logs = firm.send_as(worker.owner, Contract::requestAdvanceCall { request }).await?;
        let requested = events::<Contract::AdvanceRequested>(firm.address(), &logs).next();
        let check = requested.ok_or(Error::NotAFirm(firm.address()))?.check;
        match firm
            .send_attested(&[check], |it| Contract::settleAdvanceCall { check, signatures: it[0].clone() })
            .await
        {
            // Only the contract's refusal ends a request.
            Err(Error::Host(HostError::Other(cause))) => {
                Err(HostError::Unknown(format!("{cause}, and anyone can settle the request for an hour"))
                    .into())
            }
            settled => settled.map(|()| true),
        }
    }

    /// The address that it was hired as.
    pub fn account(&self) -> Address {
        self.account
    }

    /// What the firm calls it, and itself.
    pub async fn names(&self) -> Result<Names, Error> {
        let profile = self.firm.profile(self.record().await?.reader, self.account).await?;
        Ok(profile.unwrap_or_default().1)
    }

    /// What is public about it.
    pub async fn record(&self) -> Result<abi::Worker, Error> {
        Ok(self.firm.view(Contract::workerOfCall { account: self.account }).await?.worker)
    }

    /// With the headroom in cents. Fails with the reason if nothing can be drawn.
    async fn credit(&self) -> Result<(Contract::creditOfReturn, i128), Error> {
        match self.firm.view(Contract::checkCreditCall { account: self.account }).await {
            Ok(_) => {}
            // Under new terms, that the salary covers the limit or the debt may be true, and only not proved yet.
            Err(Error::Refused(Refusal::LimitNotCovered(_) | Refusal::DebtInInstalments(_)))
                if self.can_cover().await? => {}
            Err(error) => return Err(error),
        }
        let credit = self.firm.view(Contract::creditOfCall { account: self.account }).await?;
        let reader = self.record().await?.reader;
        // A request encrypts what is left of this value, so it must be none that another app keeps for the worker.
        if !self.firm.has_granted(reader, &[credit.headroom]).await? {
            return Err(Error::ForeignHeadroom);
        }
        let headroom = self.firm.open_list(reader, &[credit.headroom]).await?[0];
        Ok((credit, headroom))
    }

    async fn can_cover(&self) -> Result<bool, Error> {
        let (worker, claims) = self.claims().await?;
        let is_settled = worker.repaidIn <= self.firm.summary().await?.fundedRuns;
        let is_untouched = worker.advances == 0 || worker.shareOwed == Rate::WHOLE.0;
        Ok(is_settled && is_untouched && claims.iter().all(Claim::is_whole))
    }

    async fn cover_limit(&self) -> Result<(), Error> {
        let (worker, claims) = self.claims().await?;
        for claim in claims {
            self.firm.prove(claim, worker.owner, bindings::worker(self.account)).await?;
        }
        Ok(())
    }

    /// That the salary covers the limit, and the one that a debt was drawn under.
    async fn claims(&self) -> Result<(abi::Worker, Vec<Claim>), Error> {
        let (firm, account) = (&self.firm, self.account);
        let Contract::workerOfReturn { worker, salary } =
            firm.view(Contract::workerOfCall { account }).await?;
        let limits = [worker.limit].into_iter().chain((worker.advances != 0).then_some(worker.drawnUnder));
        let cents = firm.open_terms(worker.reader, limits.clone().chain([salary])).await?;
        let (pay, net_rate) = ((salary, cents[&salary]), firm.summary().await?.rates.net());
        let claims = limits.map(|it| Claim { account, pay, limit: (it, cents[&it]), net_rate, net: None });
        Ok((worker, claims.collect()))
    }
}

impl<H: Host> Firm<H> {
    /// The code of 0.2.0 let an employer leave more of a worker's payments `unsummed` than a call can replay.
    pub(crate) async fn sum_up(&self, account: Address, unsummed: u16, signer: Address) -> Result<(), Error> {
        if unsummed <= MOST_UNSUMMED {
            return Ok(());
        }
        let (latest, calls) = match self.postings(account, 0, |found| !found.is_empty()).await {
            Err(Error::Host(HostError::Pruned)) => (Vec::new(), unsummed.div_ceil(SUMMED_PER_CALL)),
            last => (last?.first().map(|it| it.sums().to_vec()).unwrap_or_default(), 1),
        };
        for _ in 0..calls {
            self.send_as(signer, Contract::sumUpCall { account, latest: latest.clone() }).await?;
        }
        Ok(())
    }
}

/// What an advance leaves of a headroom in cents.
fn remainder(headroom: i128, asked: Cents) -> Result<Cents, Error> {
    let over_limit = |_| Error::OverLimit { asked, headroom: Micros::from_cents(headroom) };
    u64::try_from(headroom - i128::from(asked.0)).map(Cents).map_err(over_limit)
}
