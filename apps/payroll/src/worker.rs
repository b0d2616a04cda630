//! Taking advances in a firm of the first release.

use std::sync::Arc;

use alloy_primitives::{Address, B256, Bytes};
use serde::Serialize;
use veilpay_chain::{SendError, Sender, Tag};
use veilpay_protocol::{Handle, Identity};

use crate::{
    Cents, Error, Firm, Micros, Payslip, Payslips, Rate, When,
    contract::{self, AMOUNT_LIMBS, Payroll, Rates},
    cover::{Claim, Term},
    firm::open_own,
    idempotency::Intent,
    outcome::{refusing_for_good, unless_done, within},
    rejection::refuse_any,
};

/// A worker at a firm of the first release.
#[derive(Clone)]
pub struct Worker {
    firm: Firm,
    identity: Arc<Identity>,
}

/// An advance that is settled for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Advance {
    /// The amount of the advance.
    pub drawn: Micros,
    /// Whether this call drew it, or an earlier one had.
    pub when: When,
    /// What can still be drawn before the next pay.
    pub headroom: Micros,
}

/// What an advance is waiting for. Each step takes a round of finality.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdvanceStep {
    /// Reading how much can be drawn.
    OpeningHeadroom,
    /// Only for the first advance under a salary and a limit.
    ProvingCover,
    /// Having the key nodes confirm that the draw is within the headroom.
    Checking,
    /// Bringing their word to the contract.
    Settling,
}

impl Worker {
    /// Acts with the key of `identity`.
    pub fn new(firm: Firm, identity: Arc<Identity>) -> Self {
        Self { firm, identity }
    }

    /// The worker's address.
    pub fn address(&self) -> Address {
        self.identity.address()
    }

    /// Opens the payslip of a run, by default the latest. [`Payslips`] does that without following the ledger.
    pub async fn payslip(&self, run: Option<u32>) -> Result<Payslip, Error> {
        Payslips::of(&self.firm, self.identity.clone()).open(run, |_, _| {}).await
    }

    /// What can still be drawn. It is negative if the limit was lowered below what is drawn already. Fails with the
    /// reason if nothing can be drawn whatever the limit, as after a dismissal or during instalments.
    pub async fn headroom(&self) -> Result<Micros, Error> {
        Ok(Micros::from_cents(self.open_credit(Tag::Finalized).await?.1))
    }

    /// Draws an advance, to be repaid from the next pay. An amount is drawn once for each `reference`. With an
    /// empty one, an equal amount is refused from then on.
    pub async fn advance(
        &self,
        draw: Cents,
        reference: &str,
        report: impl Fn(AdvanceStep),
    ) -> Result<Advance, Error> {
        draw.within(AMOUNT_LIMBS)?;
        let intent = Intent { action: "advance", amount: draw, reference };
        let key = self.firm.idempotency_key(&self.identity, intent);
        let sender = self.firm.sender(self.identity.clone());
        let is_done = || self.firm.is_done(self.address(), key);
        let remainder =
            unless_done(&sender, self.firm.timeout, is_done, self.draw(&sender, key, draw, report)).await?;
        let headroom = match remainder {
            Some(remainder) => remainder.into(),
            None => {
                self.firm.refuse_without_reference(intent, self.address(), key).await?;
                match self.headroom().await {
                    Err(Error::Refused(_) | Error::NoCredit(_) | Error::LimitNotCovered { .. }) => Micros(0),
                    headroom => headroom?,
                }
            }
        };
        Ok(Advance { drawn: draw.into(), when: When::of(remainder), headroom })
    }

    /// Gives the headroom that is left.
    async fn draw(
        &self,
        sender: &Sender,
        key: B256,
        draw: Cents,
        report: impl Fn(AdvanceStep),
    ) -> Result<Cents, Error> {
        report(AdvanceStep::OpeningHeadroom);
        let split = |tag| async move {
            let (credit, headroom_cents, unproved) = self.open_credit(tag).await?;
            // Where all pay is withheld the contract takes no proof, not even for a limit of zero.
            if unproved.as_ref().is_some_and(|claim| claim.net_rate == 0) {
                return Err(Error::NoCredit(self.address()));
            }
            let remainder = u64::try_from(headroom_cents - i128::from(draw.0)).map_err(|_| {
                Error::OverLimit { asked: draw, headroom: Micros::from_cents(headroom_cents) }
            })?;
            Ok((credit, Cents(remainder), unproved))
        };
        let (credit, remainder, unproved) =
            refusing_for_good(self.firm.timeout, || split(Tag::Head), || split(Tag::Finalized)).await?;

        if let Some(claim) = unproved {
            report(AdvanceStep::ProvingCover);
            self.firm.prove(sender, &claim).await?;
        }

        report(AdvanceStep::Checking);
        let (payroll, timeout) = (self.firm.address(), self.firm.timeout);
        let inputs = self.firm.encrypt(&[draw, remainder], AMOUNT_LIMBS, self.address()).await?;
        let request = contract::request_advance(payroll, key, &credit, inputs[0].clone(), inputs[1].clone());
        let requested = within(timeout, sender.send(request).await?.included()).await?;
        refuse_any(self.firm.rejections(&requested.logs).await)?;
        let check = contract::events::<Payroll::AdvanceRequested>(payroll, &requested.logs).next();
        let check = Handle(check.ok_or(Error::NoPayroll(payroll))?.check);
        // From here on anyone can settle it, so a failure of ours does not mean that nothing was drawn.
        let unknown = |error: Error| Error::Unknown(format!("the advance is requested, but {error}"));
        let attested = self
            .firm
            .client
            .decrypt_public(&[check])
            .for_app(self.firm.address())
            .timeout(timeout)
            .await
            .map_err(|error| unknown(error.into()))?;

        report(AdvanceStep::Settling);
        let signatures = attested.signatures.into_iter().next().unwrap_or_default();
        let settlement = sender
            .send(contract::settle_advance(payroll, check, signatures))
            .await
            .map_err(|error| unknown(error.into()))?;
        match within(timeout, settlement.finalized()).await {
            // If another settled first, ours reverts although the money was drawn.
            Err(Error::Refused(_)) if self.is_settled(key, check).await.map_err(unknown)? => Ok(remainder),
            // Without a reason, as when the gas ran out, the request may still stand.
            Err(Error::Refused(revert)) if revert.data.is_empty() => Err(unknown(Error::Refused(revert))),
            Err(error @ (Error::NoGas | Error::Send(SendError::Refused(_)))) => Err(unknown(error)),
            settled => settled.map(|_| remainder),
        }
    }

    async fn is_settled(&self, key: B256, check: Handle) -> Result<bool, Error> {
        let done_at = self
            .firm
            .view_final(Payroll::doneAtCall { account: self.address(), idempotencyKey: key })
            .await?;
        if done_at == 0 {
            return Ok(false);
        }
        let block = self.firm.rpc().final_header(done_at).await?;
        Ok(!self.firm.events::<Payroll::AdvanceSettled>(&block, check.0).await?.is_empty())
    }

    /// The headroom, its cents, and what must be proved before it can be drawn.
    async fn open_credit(&self, tag: Tag) -> Result<(Payroll::creditOfReturn, i128, Option<Claim>), Error> {
        open_own(self.firm.timeout, || self.open_credit_once(tag)).await
    }

    async fn open_credit_once(
        &self,
        tag: Tag,
    ) -> Result<(Payroll::creditOfReturn, i128, Option<Claim>), Error> {
        let account = self.address();
        let is_proved = match self.firm.view_at(Payroll::checkCreditCall { account }, tag).await {
            Err(Error::Refused(revert)) if revert.is::<Payroll::LimitNotCovered>() => false,
            checked => checked.map(|_| true)?,
        };
        let credit = self.firm.view_at(Payroll::creditOfCall { account }, tag).await?;
        if credit.headroom.is_zero() {
            return Err(Error::NoCredit(account));
        }
        // An advance hands this value back to the firm, in two parts.
        self.firm.client.verify_holding(&self.firm.app, Handle(credit.headroom)).await?;
        let claim = async { if is_proved { Ok(None) } else { self.whole_cover(tag).await.map(Some) } };
        let ([cents], claim) =
            tokio::try_join!(self.firm.decrypt(&self.identity, [Handle(credit.headroom)]), claim)?;
        Ok((credit, cents, claim))
    }

    /// The claim that the net salary covers all of the limit, if that is true.
    async fn whole_cover(&self, tag: Tag) -> Result<Claim, Error> {
        let worker = self.address();
        let record = self.firm.view_at(Payroll::workerOfCall { account: worker }, tag).await?;
        let Payroll::ratesReturn { federal, state, social, retirement } =
            self.firm.view_at(Payroll::ratesCall {}, tag).await?;
        let rates = Rates { federal, state, social, retirement };
        let handles = [record.salary, record.limit];
        let cents = self.firm.decrypt(&self.identity, handles.map(Handle)).await?;
        let [salary, limit] = [0, 1].map(|i| Term { handle: handles[i], cents: Cents(cents[i] as u64) });
        let claim = Claim { worker, salary, new_salary: Bytes::new(), limit, net_rate: rates.net() };
        if claim.share() != Rate::WHOLE {
            return Err(Error::LimitNotCovered { limit: limit.cents, net: rates.net_of(salary.cents) });
        }
        Ok(claim)
    }
}
