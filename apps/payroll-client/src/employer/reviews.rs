//! Gathers what the ledger knows for the review of a file. The rules themselves are in `veilpay-payroll-rules`.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{Address, B256};
use veilpay_payroll_rules::{
    ChosenPeriod, EarlierPeriod, Employee, HireFacts, PayFacts, Review, review_hire, review_pay,
    review_raises,
    sheet::{Column, NewTerms, Newcomer, Row, Sheet},
};

use super::Employer;
use crate::{Error, Host, PayPeriod, Payday, abi::Views::Standing, job::Inputs};

impl<H: Host> Employer<H> {
    /// What hiring from a file would do, and what may be wrong with that. A contract wallet can be hired.
    pub async fn review_hire(&self, sheet: &Sheet<Newcomer>) -> Result<Review, Error> {
        let records = self.firm.workers(&self.accounts(&sheet.rows).await?).await?;
        let employed =
            sheet.rows.iter().zip(records).filter(|(_, it)| it.worker.isEmployed).map(|(row, _)| row.worker);
        let on = self.firm.host.network();
        let mut contracts =
            vec![self.firm.address(), on.executor, on.decryption, on.app_registry, on.releases];
        // Ledgers keep their precompiles at the lowest addresses.
        let lowest = sheet.rows.iter().map(|row| row.worker).filter(|it| it.starts_with(&[0; 18]));
        contracts.extend(lowest.filter(|it| !it.is_zero()));
        let terms = sheet.with_values(sheet.rows.iter().map(|row| row.value.terms));
        Ok(review_hire(&terms, &HireFacts { employed: employed.collect(), contracts }))
    }

    /// What changing terms from a file would do, and what may be wrong with that.
    pub async fn review_terms(&self, sheet: &Sheet<NewTerms>) -> Result<Review, Error> {
        let rows = sheet.rows.iter().zip(self.present(&sheet.rows).await?);
        Ok(review_raises(
            &sheet.with_values(rows.map(|(row, now)| (now.salary, row.value.salary.unwrap_or(now.salary)))),
        ))
    }

    /// What a payday would do, and what may be wrong with that. `unused` and `skipped` are those of its file.
    pub async fn review(
        &self,
        payday: &Payday,
        unused: Vec<Column>,
        skipped: Vec<u64>,
    ) -> Result<Review, Error> {
        self.check_payday(payday).await?;
        let (summary, accounts) = (self.firm.summary().await?, self.accounts(&payday.rows).await?);
        let mut members = self.firm.members().await?;
        let everyone: Vec<_> = members.iter().map(|member| member.account).collect();
        let standings = self.firm.standings(&payday.period, &everyone).await?;
        let has_begun = standings.iter().any(|it| !it.entry.run.is_zero());

        let (is_ordinary, in_file) =
            (payday.period.off_cycle.is_none(), BTreeMap::from_iter(accounts.iter().zip(&payday.rows)));
        // Nobody is missed in off-cycle pay.
        let is_served = |(it, account): &(Standing, Address)| {
            it.daysPaid != 0 || !(is_ordinary || in_file.contains_key(account))
        };
        let served: BTreeSet<_> =
            standings.into_iter().zip(everyone).filter(is_served).map(|(_, it)| it).collect();
        members.retain(|member| !member.salary.is_zero());
        for member in &mut members {
            let is_regular = in_file.get(&member.account).is_some_and(|row| !row.value.amounts.is_itemised());
            if !(is_regular && is_ordinary) || served.contains(&member.account) {
                member.salary = B256::ZERO;
            }
        }
        let salaries = self.open_terms(members.iter().map(|it| (it.account, it.salary))).await?;

        let PayPeriod { dates, off_cycle } = payday.period;
        let facts = PayFacts {
            period: Some(ChosenPeriod {
                name: off_cycle.unwrap_or(dates.name()),
                dates: Some(dates),
                has_begun,
            }),
            year: summary.year,
            treasury: self.funds().await?.free(),
            staff: members
                .iter()
                .map(|it| Employee { worker: it.account, salary: Some(salaries[&it.salary]) })
                .collect(),
            already_paid: served.iter().copied().collect(),
            earlier: if is_ordinary { self.last_period(summary.runs.to()).await? } else { Vec::new() },
            contracts: Vec::new(),
        };
        let rows = payday.rows.iter().zip(&accounts).map(|(row, &worker)| Row {
            line: row.line,
            worker,
            value: row.value.amounts.beyond_salary(),
        });
        let mut sheet = Sheet { rows: rows.collect(), unused, skipped };
        let mut review = review_pay(&sheet, &facts);
        if sheet.unused.iter().any(|column| column.names.is_some()) {
            sheet.rows.retain(|row| !served.contains(&row.worker));
            review.doubt_names(
                &sheet,
                &self.staff().await?.into_iter().map(|it| (it.worker, it.name)).collect(),
            );
        }
        Ok(review)
    }

    /// Only its length matters to a review, since the contract itself knows who has which days.
    async fn last_period(&self, runs: u32) -> Result<Vec<EarlierPeriod>, Error> {
        for run in (1..=runs).rev() {
            if let PayPeriod { dates, off_cycle: None } = PayPeriod::of(&self.firm.run(run).await?) {
                return Ok(vec![EarlierPeriod {
                    run,
                    name: Some(dates.name()),
                    is_of_this_year: true,
                    paid: Vec::new(),
                }]);
            }
        }
        Ok(Vec::new())
    }
}
