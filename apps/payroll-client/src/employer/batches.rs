//! Cutting a pay file into batches. Each is one table, with one proof for all of its amounts (`Payments.sol`).

use std::collections::BTreeMap;

use alloy_primitives::{Address, B256, Bytes};
use alloy_sol_types::{SolCall, SolInterface};
use futures::future::try_join_all;

use super::{
    Employer,
    batching::{Batching, ITEMISED, REGULAR, carrying_gas},
    payees::{DuePay, Payments},
};
use crate::{
    Error, Host, Lines, Pay, PayPeriod, Payday, Plaintexts, Prepared, Proposal, Step,
    abi::{self, Contract, Contract::ContractCalls as Call},
    bindings,
    firm::{Record, in_parallel},
    job::Inputs,
};

/// A row of the file that is yet to be paid.
struct Unpaid<'a> {
    account: Address,
    pay: &'a Pay,
    record: Record,
    /// That of the period. It is zero for off-cycle pay.
    salary: B256,
}

/// What a batch shows of one of its payments.
pub(super) struct Listed {
    pub is_itemised: bool,
    /// The input of a net that may have to cover a debt, or nothing.
    pub net: Bytes,
}

impl abi::Batch {
    /// Regular pay with no hold, pay date or notes. The `inputs` are for [`bindings::batch`].
    pub fn regular(period: abi::Period, label: u32, accounts: Vec<Address>, inputs: Bytes) -> Self {
        let (notes, nets) = Default::default();
        Self { period, payDate: 0, label, isItemised: false, isHeld: false, accounts, inputs, notes, nets }
    }
}

impl Step {
    /// The most regular payments that one step makes.
    pub const PAYMENTS: usize = REGULAR.workers;

    /// Pays workers who have no credit. With a `request`, its inputs end with the [witnesses](crate::Witnesses).
    pub fn pay(batch: abi::Batch, request: Option<abi::Request>) -> Self {
        let gas = if batch.isItemised { ITEMISED } else { REGULAR }.gas(batch.accounts.len());
        match request {
            Some(request) => Self::of(Contract::payAndRequestFundingCall { batch, request }, gas),
            None => Self::of(Contract::payCall { batch }, gas),
        }
    }
}

impl Prepared {
    /// Each payment that it makes.
    pub(super) fn payments(&self) -> BTreeMap<Address, Listed> {
        let batches =
            self.steps.iter().flat_map(|step| &step.calls).filter_map(|call| match Call::abi_decode(call) {
                Ok(Call::pay(call)) => Some(call.batch),
                Ok(Call::payAndRequestFunding(call)) => Some(call.batch),
                _ => None,
            });
        let listed = batches.flat_map(|abi::Batch { accounts, nets, isItemised: is_itemised, .. }| {
            let nets = nets.into_iter().chain(std::iter::repeat(Bytes::new()));
            accounts.into_iter().zip(nets.map(move |net| Listed { is_itemised, net }))
        });
        listed.collect()
    }
}

impl Unpaid<'_> {
    /// Who does owe an advance can change after a proposal.
    fn may_owe(&self) -> bool {
        !self.record.worker.limit.is_zero()
    }
}

impl<H: Host> Employer<H> {
    /// The most that any of a file's workers needs, to bring its sums along from earlier code.
    pub(super) async fn carrying_gas(&self, payday: &Payday) -> Result<u64, Error> {
        let records = self.firm.workers(&self.accounts(&payday.rows).await?).await?;
        Ok(records.iter().map(carrying_gas).max().unwrap_or(0))
    }

    pub(super) async fn pay_steps(&self, payday: &Payday, on: &Proposal) -> Result<Vec<Step>, Error> {
        let accounts = self.accounts(&payday.rows).await?;
        let (standings, records) =
            futures::try_join!(self.firm.standings(&payday.period, &accounts), self.firm.workers(&accounts))?;
        let rows = accounts.into_iter().zip(&payday.rows).zip(records).zip(standings);
        let unpaid = rows.filter(|(_, standing)| standing.daysPaid == 0);
        let (itemised, regular): (Vec<_>, Vec<_>) = unpaid
            .map(|(((account, row), record), it)| Unpaid {
                account,
                pay: &row.value,
                record,
                salary: it.salary,
            })
            .partition(|it| it.pay.amounts.is_itemised());

        let mut batches = Vec::new();
        for (rows, kind) in [(&regular, REGULAR), (&itemised, ITEMISED)] {
            let kind = kind.for_debtors(rows.iter().any(Unpaid::may_owe)).plus(on.carrying_gas);
            batches.extend(rows.chunks(kind.within(on.step_gas)).map(|some| (some, kind)));
        }
        let Some(last) = batches.pop() else { return Ok(Vec::new()) };
        let last = async {
            let mut funding = None;
            if on.asks_for_funding {
                let planned = self.planned(&payday.period, [&regular, &itemised]);
                if let Some((basis, witnesses)) = self.funding_after(planned).await? {
                    funding = Some((
                        witnesses.request(basis, regular.len() + itemised.len())?,
                        witnesses.values()?,
                    ));
                }
            }
            self.batch(payday, last, funding, on).await
        };
        let others = Vec::from_iter(batches.into_iter().map(|batch| self.batch(payday, batch, None, on)));
        let (last, mut steps) = futures::try_join!(last, in_parallel(others.into_iter()))?;
        steps.push(last);
        Ok(steps)
    }

    async fn batch(
        &self,
        payday: &Payday,
        (rows, kind): (&[Unpaid<'_>], Batching),
        funding: Option<(abi::Request, Vec<(u64, u8)>)>,
        on: &Proposal,
    ) -> Result<Step, Error> {
        let (period, is_itemised) = (payday.period.encode()?, rows[0].pay.amounts.is_itemised());
        let (mut values, mut nets, mut notes) = (Vec::new(), Vec::new(), Vec::new());
        // If anybody has a note, everybody gets one, so that the ledger does not show who.
        let has_notes = payday.rows.iter().any(|row| !row.value.note.is_empty());
        for row in rows {
            let mut own = row.pay.amounts.inputs()?;
            // A cover is proved of a handle before the payment is made, so that net is an input by itself.
            let net = (is_itemised && row.may_owe()).then(|| (std::mem::take(&mut own[0].0), own[0].1));
            nets.push(self.seal(on, bindings::pay(&period, row.account), net));
            values.extend(own);
            if has_notes {
                notes.push(on.keyring.of_worker(row.account).present.seal(on.seed, &row.pay.note)?);
            }
        }
        let (request, witnesses) = funding.unzip();
        values.extend(witnesses.into_iter().flatten());
        let accounts = Vec::from_iter(rows.iter().map(|it| it.account));
        let values = Plaintexts::new(on.seed, bindings::batch(&period, &accounts), values);
        let inputs = async { Ok(self.firm.host.encrypt_batch(self.firm.address(), values).await?) };
        let (inputs, nets) = futures::try_join!(inputs, try_join_all(nets))?;
        let mut nets = Vec::from_iter(nets.into_iter().map(|mut it| it.pop().unwrap_or_default()));

        let covered = accounts.iter().zip(&nets).filter(|(_, net)| !net.is_empty());
        let (debtors, pays): (Vec<_>, Vec<_>) =
            covered.map(|(&it, net)| (it, self.net_handle(&period, it, net))).unzip();
        let check = (!debtors.is_empty()).then_some(Contract::checkCoversCall { accounts: debtors, pays });
        if check.is_none() {
            nets.clear();
        }
        let batch = abi::Batch {
            period,
            payDate: payday.pay_day()?,
            label: payday.label,
            isItemised: is_itemised,
            isHeld: payday.is_held,
            accounts,
            inputs,
            notes,
            nets,
        };
        let calls = check.map(|it| it.abi_encode().into()).into_iter().chain(Step::pay(batch, request).calls);
        Ok(Step { calls: calls.collect(), gas: kind.gas(rows.len()) })
    }

    /// What the contract will make of these rows, for each kind of run that has any.
    async fn planned(&self, period: &PayPeriod, kinds: [&Vec<Unpaid<'_>>; 2]) -> Result<Vec<DuePay>, Error> {
        let is_off_cycle = period.off_cycle.is_some();
        let salary = |it: &Unpaid| if it.pay.amounts.is_itemised() { B256::ZERO } else { it.salary };
        let salaries = Vec::from_iter(kinds[0].iter().map(|it| (it.account, salary(it))));
        let (cents, summary) = futures::try_join!(self.open_salaries(period, salaries), self.firm.summary())?;
        let planned = kinds.into_iter().filter(|rows| !rows.is_empty()).map(|rows| {
            let lines = rows
                .iter()
                .map(|it| (it.account, Lines::of(&it.pay.amounts, cents[&salary(it)], &summary.rates)));
            let lines = Vec::from_iter(lines);
            DuePay {
                is_itemised: rows[0].pay.amounts.is_itemised(),
                is_off_cycle,
                count: rows.len(),
                totals: lines.iter().fold(Lines::default(), |sum, it| sum + it.1),
                payments: Payments::Planned(lines),
            }
        });
        Ok(planned.collect())
    }
}
