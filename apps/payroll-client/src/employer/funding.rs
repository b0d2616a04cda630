//! Funding what is due (`Fundings.sol`).

use alloy_primitives::{B256, aliases::U24};
use alloy_sol_types::SolCall;
use futures::future::try_join_all;
use veilpay_payroll_rules::Micros;

use super::{
    Employer,
    payees::{OpenedRun, Remittance},
};
use crate::{
    Due, Error, Host, Opening,
    abi::{Contract, Contract::ContractErrors as Refusal, Fundings::Witness, Run, Views::Summary},
    bindings,
    firm::{TRIES_UNDER_CHANGE, decode, events},
    overtaken::unless_done,
    witness::{Sum, Unit},
};

const GROSS: usize = 0;
/// Where an itemised run's books have each payee's line.
const PAYEE_LINES: [usize; 6] = [1, 2, 3, 4, 7, 8];

/// That a treasury covers these runs.
struct Proof {
    basis: B256,
    witnesses: Vec<Witness>,
    runs: Vec<OpenedRun>,
}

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

    async fn fund_as_of(&self, summary: &Summary) -> Result<(), Error> {
        let is_done =
            |now: &Summary| now.fundedRuns >= summary.runs && !(summary.awaitsFunding && now.awaitsFunding);
        if is_done(summary) {
            return Ok(());
        }
        let attempt = async {
            self.finalize_funding(self.request(self.prove_funds(summary).await?, Remittance::ByCount).await?)
                .await
        };
        unless_done(attempt.await, async { Ok(is_done(&self.firm.summary().await?).then_some(())) }).await
    }

    /// Gives the checks, which are zero if the treasury covers all that is due.
    pub(super) async fn request_funding(&self, summary: &Summary) -> Result<Vec<B256>, Error> {
        let proof = self.prove_funds(summary).await?;
        let remittance = self.remittance(&proof.runs).await?;
        self.request(proof, remittance).await
    }

    async fn prove_funds(&self, summary: &Summary) -> Result<Proof, Error> {
        let basis = summary.treasury;
        let open = async |handle: B256| match handle.is_zero() {
            true => Ok(Sum::new(handle, &[])),
            false => self.open_sums(summary, &[handle]).await.map(|sums| sums[0]),
        };
        let (treasury, reserved, runs) =
            futures::try_join!(open(basis), open(summary.reserved), self.open_due_runs(summary))?;
        let free = treasury - reserved;
        if free.value() < 0 {
            return Err(Error::TreasuryShort(Micros(-free.value())));
        }
        let reserved = reserved.has_grown().then_some((reserved, Unit::Micros));
        let shown = [(free, Unit::Micros)].into_iter().chain(withheld(&runs)).chain(reserved);
        let witnesses = try_join_all(shown.map(|(sum, unit)| self.witness(sum, unit))).await?;
        Ok(Proof { basis, witnesses, runs })
    }

    async fn request(&self, proof: Proof, remittance: Remittance) -> Result<Vec<B256>, Error> {
        let (firm, Proof { basis, mut witnesses, runs }) = (&self.firm, proof);
        let due = withheld(&runs);
        let logs = match remittance {
            Remittance::ByCount => firm.send(Contract::requestFundingCall { basis, witnesses }).await?,
            Remittance::Apart(lines) => {
                let waiting = Vec::new();
                firm.send(Contract::requestFundingInPartsCall {
                    basis,
                    witnesses,
                    waiting,
                    linesApart: lines,
                })
                .await?
            }
            Remittance::InSecret { regular, itemised } => {
                let has_regular = runs.iter().any(|it| !it.run.isItemised);
                let parts =
                    Vec::from_iter(has_regular.then_some(regular).into_iter().chain(itemised).zip(&due));
                let zeros = Vec::from_iter(parts.iter().map(|(_, (_, unit))| (0, unit.limbs())));
                let mut waiting = firm.encrypt(bindings::firm(), zeros).await?;
                // Of each sum's two parts, one is zero. So the carries are the same either way.
                for index in (0..parts.len()).filter(|&it| parts[it].0) {
                    std::mem::swap(&mut waiting[index], &mut witnesses[1 + index].value);
                }
                firm.send(Contract::requestFundingInPartsCall { basis, witnesses, waiting, linesApart: 0 })
                    .await?
            }
        };
        let requested = events::<Contract::FundingRequested>(firm.address(), &logs).next();
        Ok(requested.ok_or(Error::NotAFirm(firm.address()))?.checks)
    }

    pub(super) async fn finalize_funding(&self, checks: Vec<B256>) -> Result<(), Error> {
        let call =
            |it: &[_]| Contract::finalizeFundingCall { checks: checks.clone(), signatures: it.to_vec() };
        self.firm.send_attested(&checks, call).await
    }

    async fn witness(&self, sum: Sum, unit: Unit) -> Result<Witness, Error> {
        let values = sum.witness(unit, |limbs, bound| self.firm.host.carries(limbs, bound));
        let mut carries = self.firm.encrypt(bindings::firm(), values.ok_or(Error::TooLarge)?).await?;
        Ok(Witness { value: carries.pop().unwrap_or_default(), carries })
    }

    /// None in a firm without a token, which credits no payee.
    async fn open_due_runs(&self, summary: &Summary) -> Result<Vec<OpenedRun>, Error> {
        if summary.token.is_zero() {
            return Ok(Vec::new());
        }
        let runs = (summary.fundedRuns.to::<u32>() + 1..).zip(self.due_books(summary).await?);
        let runs = Vec::from_iter(runs.filter(|(_, (run, _))| run.payments != 0));
        let opened = try_join_all(runs.iter().map(|(_, (_, books))| self.open_sums(summary, books))).await?;
        Ok(runs
            .into_iter()
            .zip(opened)
            .map(|((number, (run, _)), books)| OpenedRun { number, run, books })
            .collect())
    }

    /// The contract checks only the treasury's handle. So one block must show these books beside it, or a replica that
    /// lags could have the proof publish a difference of two totals.
    async fn due_books(&self, summary: &Summary) -> Result<Vec<(Run, Vec<B256>)>, Error> {
        let due = summary.fundedRuns.to::<u32>() + 1..=summary.runs.to();
        let books = try_join_all(due.clone().map(|run| self.books(run))).await?;
        let runs = due.map(|run| Contract::runOfCall { number: U24::from(run) }.abi_encode());
        let calls = [Contract::summaryCall {}.abi_encode()].into_iter().chain(runs);
        let outputs = self.firm.host.view(self.firm.address(), calls.map(Into::into).collect()).await?;
        let mut is_same = decode::<Contract::summaryCall>(&outputs[0])?.treasury == summary.treasury;
        for (output, (run, _)) in outputs[1..].iter().zip(&books) {
            is_same &= decode::<Contract::runOfCall>(output)? == *run;
        }
        if is_same { Ok(books) } else { Err(Error::Refused(Refusal::StaleTreasury(Contract::StaleTreasury))) }
    }

    async fn open_sums(&self, summary: &Summary, list: &[B256]) -> Result<Vec<Sum>, Error> {
        let opened = self.firm.host.open(summary.officers.reader, list, Opening::Limbs).await?;
        Ok(list.iter().zip(opened).map(|(&handle, it)| Sum::new(handle, &it.limbs)).collect())
    }
}

/// The sums from which the payees are credited, in the contract's order.
fn withheld(runs: &[OpenedRun]) -> Vec<(Sum, Unit)> {
    let total = |is_itemised, line: usize, unit| {
        let parts = runs.iter().filter(|it| it.run.isItemised == is_itemised).map(|it| it.books[line]);
        parts.reduce(|sum, part| sum + part).map(|sum| (sum, unit))
    };
    let itemised = PAYEE_LINES.into_iter().filter_map(|line| total(true, line, Unit::Micros));
    total(false, GROSS, Unit::Cents).into_iter().chain(itemised).collect()
}
