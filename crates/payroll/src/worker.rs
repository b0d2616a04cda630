//! Opening payslips and taking advances.

use std::sync::Arc;

use alloy_primitives::{Address, B256};
use serde::Serialize;
use veilpay_chain::{SendError, Sender, Tag};
use veilpay_client::Error as ClientError;
use veilpay_protocol::{Handle, Identity};

use crate::{
    Cents, Error, Firm, Micros, Payslip, Split, When,
    contract::{self, AMOUNT_LIMBS, Payroll},
    idempotency::Intent,
    outcome::{unless_done, within},
    rejection::refuse_any,
};

/// Where the net pay is among a payslip's handles.
const NET: usize = 5;

#[derive(Clone)]
pub struct Worker {
    firm: Firm,
    identity: Arc<Identity>,
}

/// An advance that is settled for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Advance {
    pub drawn: Micros,
    pub when: When,
    /// What can still be drawn before the next pay.
    pub headroom: Micros,
}

/// What an advance is waiting for. Each step takes a round of finality.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdvanceStep {
    OpeningHeadroom,
    Checking,
    Settling,
}

impl Worker {
    pub fn new(firm: Firm, identity: Arc<Identity>) -> Self {
        Self { firm, identity }
    }

    pub fn address(&self) -> Address {
        self.identity.address()
    }

    /// Opens the payslip of a run, by default the latest. It needs no gas.
    ///
    /// The payment need not be final yet: the answer comes only once it is, and this saves a round of waiting.
    pub async fn payslip(&self, run: Option<u32>) -> Result<Payslip, Error> {
        self.payslip_net_first(run, |_, _| {}).await
    }

    /// Like [`payslip`](Self::payslip), and gives `on_net` the run and its net pay as soon as that is verified.
    /// On a busy payday the net pay is computed and served ahead of the other amounts.
    pub async fn payslip_net_first(
        &self,
        run: Option<u32>,
        on_net: impl Fn(u32, Micros),
    ) -> Result<Payslip, Error> {
        match self.open_payslip(run, &on_net).await {
            // A worker is denied its own payslip only if a reorganization took the payment away meanwhile.
            Err(Error::Client(ClientError::Denied)) => self.open_payslip(run, &on_net).await,
            outcome => outcome,
        }
    }

    async fn open_payslip(&self, run: Option<u32>, on_net: impl Fn(u32, Micros)) -> Result<Payslip, Error> {
        let paid = self.find_payment(run).await?;
        let granted = paid.payslip.handles();
        let open = async |handles: &[Handle]| {
            let request = self.firm.client.decrypt(&self.identity, handles).grants([granted.to_vec()]);
            let opened = request.timeout(self.firm.timeout).await?.values;
            Ok::<Vec<_>, Error>(opened.into_iter().map(|opened| opened.value).collect())
        };
        let net = async {
            let net = open(&[granted[NET]]).await?[0];
            on_net(paid.run, Micros(net));
            Ok(net)
        };
        let others = [&granted[..NET], &granted[NET + 1..]].concat();
        // The net pay is still shown if the other amounts fail first.
        let (net, values): (Result<_, Error>, _) = tokio::join!(biased; net, open(&others));
        let (net, mut values) = (net?, values?);
        values.insert(NET, net);
        let split = |start: usize| Split::new(std::array::from_fn(|index| values[start + index]));
        let (balance, bonus_cents) = (values[6], values[13]);
        Ok(Payslip {
            run: paid.run,
            amounts: split(0),
            year_to_date: split(7),
            bonus_to_date: Micros::from_cents(bonus_cents),
            balance: Micros(balance),
        })
    }

    /// What can still be drawn. It is negative if the limit was lowered below what is drawn already.
    pub async fn headroom(&self) -> Result<Micros, Error> {
        Ok(Micros::from_cents(self.open_credit().await?.1))
    }

    /// Draws an advance, to be repaid from the next pay. An amount is drawn once for each `reference`. With an
    /// empty one, only a prompt repeat counts as done.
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
                let account = self.address();
                let paid_at = self.firm.view_final(Payroll::workerOfCall { account }).await?.paidAt;
                self.firm.refuse_unless_repeat(intent, account, key, paid_at).await?;
                self.headroom().await?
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
        let (credit, headroom_cents) = self.open_credit().await?;
        let remainder = u64::try_from(headroom_cents - i128::from(draw.0))
            .map(Cents)
            .map_err(|_| Error::OverLimit { asked: draw, headroom: Micros::from_cents(headroom_cents) })?;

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

    async fn open_credit(&self) -> Result<(Payroll::creditOfReturn, i128), Error> {
        let credit = self.firm.view(Payroll::creditOfCall { account: self.address() }).await?;
        if credit.headroom.is_zero() {
            return Err(Error::NoCredit(self.address()));
        }
        // An advance hands this value back to the firm, in two parts.
        self.firm.client.verify_holding(&self.firm.app, Handle(credit.headroom)).await?;
        let [cents] = self.firm.decrypt(&self.identity, [Handle(credit.headroom)]).await?;
        Ok((credit, cents))
    }

    /// Follows the worker's payslips back from the latest. Each names the block of the one before.
    async fn find_payment(&self, run: Option<u32>) -> Result<Payroll::Paid, Error> {
        let (rpc, call) = (self.firm.rpc(), Payroll::workerOfCall { account: self.address() });
        let head = rpc.header(Tag::Latest).await?;
        let mut block = rpc.call(self.firm.address(), &call, head.tag()).await?.paidAt;
        while block != 0 {
            let header = rpc.ancestor(&head, block).await?;
            let payments = self.firm.events::<Payroll::Paid>(&header, self.address().into_word()).await?;
            let earlier = payments.first().map(|paid| paid.previousPaidAt).filter(|&earlier| earlier < block);
            if let Some(paid) = payments.into_iter().rfind(|paid| run.is_none_or(|run| run == paid.run)) {
                return Ok(paid);
            }
            block = earlier.unwrap_or(0);
        }
        Err(Error::NoPayslip(self.address()))
    }
}
