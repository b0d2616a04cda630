//! Funding what is due (`Fundings.sol`).

use alloy_primitives::{B256, aliases::U24};
use alloy_sol_types::SolCall;
use futures::future::try_join_all;
use veilpay_payroll_rules::Micros;

use super::{
    Employer,
    payees::{DuePay, Payments},
};
use crate::{
    Due, Error, Host, Lines, PayPeriod, Plaintexts, Witnesses,
    abi::{Contract, Contract::ContractErrors as Refusal, Run, Views::Summary},
    bindings, checks_in,
    firm::{TRIES_UNDER_CHANGE, decode},
    overtaken::unless_done,
};

impl<H: Host> Employer<H> {
    /// Proves that the treasury covers all that is due, which is then paid and can no longer be reversed. No prompt.
    /// Unlike [`release`](Self::release), it takes it that no payment is zero.
    pub async fn fund(&self) -> Result<(), Error> {
        self.fund_as_of(&self.firm.summary().await?).await
    }

    /// Funds a backed firm's new credit limits. Gives `false` instead if that would also pay what is due.
    pub async fn fund_limits(&self) -> Result<bool, Error> {
        for _ in 0..TRIES_UNDER_CHANGE {
            let (due, summary) = self.firm.due_and_summary().await?;
            if !due.is_same(&Due::default()) {
                return Ok(!summary.awaitsFunding);
            }
            match self.fund_as_of(&summary).await {
                Err(Error::Refused(Refusal::StaleTreasury(_))) => {}
                funded => return funded.map(|()| true),
            }
        }
        Err(Error::KeepsChanging)
    }

    /// Has the key nodes find that the [checks](checks_in) of a request are zero, and makes all that is due paid.
    pub async fn finalize_funding(&self, checks: Vec<B256>) -> Result<(), Error> {
        let call =
            |it: &[_]| Contract::finalizeFundingCall { checks: checks.clone(), signatures: it.to_vec() };
        match self.firm.send_attested(&checks, call).await {
            Err(Error::ProofRejected) => self.refuse_bad_proofs().await.and(Err(Error::ProofRejected)),
            sent => sent,
        }
    }

    /// Fails if a payment is due whose batch had a bad proof. No funding can cover that.
    pub(super) async fn refuse_bad_proofs(&self) -> Result<(), Error> {
        let (lost, reader) =
            futures::try_join!(self.firm.view_if_known(Contract::lostPaymentsCall {}), self.reader())?;
        match self.open_fund(reader, lost.unwrap_or_default()).await? {
            Micros(0) => Ok(()),
            Micros(count) => Err(Error::BadProof(count as usize)),
        }
    }

    async fn fund_as_of(&self, summary: &Summary) -> Result<(), Error> {
        let is_done =
            |now: &Summary| now.fundedRuns >= summary.runs && !(summary.awaitsFunding && now.awaitsFunding);
        if is_done(summary) {
            return Ok(());
        }
        let attempt = async {
            let (witnesses, _) = self.prove_funds(summary).await?;
            self.finalize_funding(self.request(summary.treasury, witnesses).await?).await
        };
        unless_done(attempt.await, async { Ok(is_done(&self.firm.summary().await?).then_some(())) }).await
    }

    /// Gives the checks, which are zero if the treasury covers all that is due.
    pub(super) async fn request_funding(&self, summary: &Summary) -> Result<Vec<B256>, Error> {
        let (witnesses, due) = self.prove_funds(summary).await?;
        self.request(summary.treasury, Witnesses { remittance: self.remittance(&due).await?, ..witnesses })
            .await
    }

    /// What the last batch of `planned` would show, and the treasury that they begin with. `None` if that funding could
    /// pay anything else, or would fail. It is then asked for afterwards, where the reason is found and told.
    pub(super) async fn funding_after(
        &self,
        planned: impl Future<Output = Result<Vec<DuePay>, Error>>,
    ) -> Result<Option<(B256, Witnesses)>, Error> {
        let ((due, summary), has_deposits) =
            futures::try_join!(self.firm.due_and_summary(), self.has_deposits())?;
        if has_deposits || !due.is_same(&Due::default()) {
            return Ok(None);
        }
        let (before, planned) = futures::try_join!(self.open_treasury(&summary), planned)?;
        let cost: i128 = planned.iter().map(|it| it.totals.gross.0 + it.totals.reimbursement.0).sum();
        let planned = if summary.token.is_zero() { Vec::new() } else { planned };
        let after = Witnesses {
            free: Micros(before.free.0 - cost),
            remittance: self.remittance(&planned).await?,
            ..withholding(before, &planned)
        };
        Ok(after.values().is_ok().then_some((summary.treasury, after)))
    }

    async fn prove_funds(&self, summary: &Summary) -> Result<(Witnesses, Vec<DuePay>), Error> {
        let (funds, due, ()) = futures::try_join!(
            self.open_treasury(summary),
            self.open_due_runs(summary),
            self.refuse_bad_proofs()
        )?;
        let witnesses = withholding(funds, &due);
        witnesses.values().map(|_| (witnesses, due))
    }

    async fn open_treasury(&self, summary: &Summary) -> Result<Witnesses, Error> {
        let open = |handle| self.open_fund(summary.officers.reader, handle);
        let (treasury, reserved) = futures::try_join!(open(summary.treasury), open(summary.reserved))?;
        Ok(Witnesses {
            free: Micros(treasury.0 - reserved.0),
            reserved: Witnesses::has_grown(summary.reserved).then_some(reserved),
            ..Witnesses::default()
        })
    }

    async fn request(&self, basis: B256, witnesses: Witnesses) -> Result<Vec<B256>, Error> {
        let (firm, (is_in_parts, lines_apart)) = (&self.firm, witnesses.remittance.encode());
        let values = Plaintexts::new(firm.host.random(), bindings::firm(), witnesses.values()?);
        let inputs = firm.host.encrypt_batch(firm.address(), values).await?;
        let call =
            Contract::requestFundingCall { basis, inputs, isInParts: is_in_parts, linesApart: lines_apart };
        let checks = checks_in(firm.address(), &firm.send(call).await?);
        if checks.is_empty() { Err(Error::NotAFirm(firm.address())) } else { Ok(checks) }
    }

    /// None in a firm without a token, which credits no payee.
    async fn open_due_runs(&self, summary: &Summary) -> Result<Vec<DuePay>, Error> {
        if summary.token.is_zero() {
            return Ok(Vec::new());
        }
        let runs = (summary.fundedRuns.to::<u32>() + 1..).zip(self.due_books(summary).await?);
        let due = runs.filter(|(_, (run, _))| run.payments != 0).map(|(number, (run, books))| DuePay {
            is_itemised: run.isItemised,
            is_off_cycle: PayPeriod::of(&run).off_cycle.is_some(),
            count: run.payments as usize,
            totals: Lines::new(&books[..6], &books[7..]),
            payments: Payments::Booked(number, run.into()),
        });
        Ok(due.collect())
    }

    /// The contract checks only the treasury's handle. So one block must show these books beside it, or a replica that
    /// lags could have the proof publish a difference of two totals.
    async fn due_books(&self, summary: &Summary) -> Result<Vec<(Run, Vec<i128>)>, Error> {
        let due = summary.fundedRuns.to::<u32>() + 1..=summary.runs.to();
        let books = try_join_all(due.clone().map(|run| self.open_books(run))).await?;
        let runs = due.map(|run| Contract::runOfCall { number: U24::from(run) }.abi_encode());
        let calls = [Contract::summaryCall {}.abi_encode()].into_iter().chain(runs);
        let outputs = self.firm.view_raw(calls.map(Into::into).collect()).await?;
        let mut is_same = decode::<Contract::summaryCall>(&outputs[0])?.treasury == summary.treasury;
        for (output, (run, _)) in outputs[1..].iter().zip(&books) {
            is_same &= decode::<Contract::runOfCall>(output)? == *run;
        }
        if is_same { Ok(books) } else { Err(Error::Refused(Refusal::StaleTreasury(Contract::StaleTreasury))) }
    }
}

/// With the sums from which the payees are credited.
fn withholding(funds: Witnesses, due: &[DuePay]) -> Witnesses {
    let total = |is_itemised| {
        due.iter()
            .filter(|it| it.is_itemised == is_itemised)
            .map(|it| it.totals)
            .reduce(|sum, part| sum + part)
    };
    Witnesses { regular: total(false).map(|it| it.gross), itemised: total(true), ..funds }
}
