//! Gathers what the ledger knows for the review of a file. The rules themselves are in `veilpay-payroll-rules`.
//!
//! Each review first fails as sending the file would, so that one which passes can be relied on.

mod changes;
mod memos;

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{Address, B256, aliases::U24};
use veilpay_payroll_rules::{
    self as rules, Cents, ChosenPeriod, EarlierPeriod, Employee, HireFacts, Member, PayFacts, Review, Staff,
    StaffMember,
    sheet::{NewTerms, Newcomer, Pay, Row, Sheet, Terms},
};

use super::{Employer, refuse};
use crate::{Error, Host, Job, Names, PayPeriod, Payday, abi::Contract, job::Inputs, secret::excess_bytes};

/// So many of the staff's salaries show what is usual in a firm.
const SALARIES_SAMPLED: usize = 15;
/// The latest days that were paid are looked for in so many runs.
const RUNS_SEARCHED: usize = 200;
const STRANGERS_NAMED: usize = 1000;

impl<H: Host> Employer<H> {
    /// What hiring from a file would do, and what may be wrong with that. A contract wallet can be hired.
    pub async fn review_hire(&self, sheet: &Sheet<Newcomer>) -> Result<Review, Error> {
        let (rows, staff) = (&sheet.rows, self.staff().await?);
        let sheet = self.in_context(sheet.clone()).await?.under(&self.accounts(&sheet.rows).await?);
        let employed = self.employed().await?;
        let new = sheet.rows.iter().filter(|row| !employed.contains_key(&row.worker));
        self.refuse_long_names(new.map(|row| (row, row.value.terms_and_profile()))).await?;
        let mut contracts =
            self.firm.dead_ends(&Vec::from_iter(sheet.rows.iter().map(|row| row.worker))).await?;
        contracts.retain(|it| !it.is_zero());
        let facts = HireFacts {
            employed: employed.keys().copied().collect(),
            contracts,
            names: names_of(&staff),
            salaries: self.some_salaries(&employed).await?,
        };
        let mut review =
            rules::review_hire(&sheet.with_values(sheet.rows.iter().map(|row| row.value.terms)), &facts);
        self.doubt_wallets(rows, &mut review).await?;
        // Those who work here keep their numbers.
        let (staff, is_new) = (Staff::new(&staff), |row: &Row<_>| !employed.contains_key(&row.worker));
        review.add(rules::wrong_numbers(&sheet.only(|row| !is_new(row)), &staff));
        review.add(rules::new_numbers(&sheet.only(is_new), &staff, &BTreeSet::new()));
        Ok(review.labelled(&staff))
    }

    pub(super) async fn doubt_wallets(
        &self,
        rows: &[Row<Newcomer>],
        review: &mut Review,
    ) -> Result<(), Error> {
        let codes = self.firm.host.codes(&Vec::from_iter(rows.iter().map(|row| row.worker))).await?;
        let wallets = rows.iter().zip(codes).filter(|(_, code)| rules::is_contract(code));
        review.doubt_contracts(rows, &Vec::from_iter(wallets.map(|(row, _)| row.worker)));
        Ok(())
    }

    /// A file of new terms without the former staff to whom it gives no amount, as a list of the staff does. It needs
    /// only what is public, so an approver gets the same.
    pub async fn without_leavers(&self, sheet: Sheet<NewTerms>) -> Result<Sheet<NewTerms>, Error> {
        let has_amount = |row: &Row<NewTerms>| row.value.salary.or(row.value.limit).is_some();
        if sheet.rows.iter().all(has_amount) {
            return Ok(sheet);
        }
        self.refuse_crowd(&sheet.rows).await?;
        let records = self.firm.workers(&self.accounts(&sheet.rows).await?).await?;
        let kept = sheet.rows.iter().zip(records);
        let kept = Vec::from_iter(
            kept.map(|(row, it)| has_amount(row) || it.worker.isEmployed || it.worker.salaries == 0),
        );
        // A file of nothing but leavers is refused for them.
        let sheet = if kept.contains(&true) { sheet.keeping(kept) } else { sheet };
        refuse(
            sheet
                .rows
                .iter()
                .map(|row| (row, row.value.is_empty().then(|| "has no salary, limit or name".into()))),
        )?;
        Ok(sheet)
    }

    /// What changing terms from a file would do, and what may be wrong with that.
    pub async fn review_terms(&self, sheet: &Sheet<NewTerms>) -> Result<Review, Error> {
        self.refuse_crowd(&sheet.rows).await?;
        self.check(&Job::SetTerms(sheet.rows.clone())).await?;
        self.refuse_long_names(sheet.rows.iter().map(|row| (row, row.value.clone()))).await?;
        let present = self.present(&sheet.rows).await?;
        // Any other salary is held against the worker's own.
        let salaries = match present.iter().any(|it| it.salary.0 == 0) {
            true => self.some_salaries(&self.employed().await?).await?,
            false => Vec::new(),
        };
        let changes = sheet.rows.iter().zip(present);
        let changes = changes
            .map(|(row, now)| (Terms { salary: now.salary, limit: Some(now.limit) }, row.value.clone()));
        let sheet =
            self.in_context(sheet.with_values(changes)).await?.under(&self.accounts(&sheet.rows).await?);
        let members = self.staff().await?;
        let (mut review, staff) =
            (rules::review_terms(&sheet, &names_of(&members), &salaries), Staff::new(&members));
        review.add(rules::new_numbers(&sheet.only(|_| true), &staff, &BTreeSet::new()));
        review.add(rules::lost_raises(&sheet.rows, &members));
        Ok(review.labelled(&staff))
    }

    /// Whom a file would dismiss, and what may be wrong with that.
    pub async fn review_dismissals(&self, sheet: &Sheet<()>) -> Result<Review, Error> {
        self.refuse_crowd(&sheet.rows).await?;
        let sheet = self.recall(sheet.clone()).await?.under(&self.accounts(&sheet.rows).await?);
        let employed = self.employed().await?.into_keys().collect();
        let members = self.staff().await?;
        let (mut review, staff) =
            (rules::review_dismissals(&sheet, &names_of(&members), &employed), Staff::new(&members));
        review.add(rules::wrong_numbers(&sheet, &staff));
        Ok(review.labelled(&staff))
    }

    /// What paying a file for `period` would do, and what may be wrong with that.
    pub async fn review_pay(&self, period: PayPeriod, sheet: &Sheet<Pay>) -> Result<Review, Error> {
        self.refuse_crowd(&sheet.rows).await?;
        refuse(sheet.rows.iter().map(|row| (row, too_long("payslip note", &row.value.note))))?;
        self.check_payday(&Payday {
            period,
            pay_date: None,
            label: 0,
            is_held: false,
            rows: sheet.rows.clone(),
        })
        .await?;
        let (summary, accounts) = (self.firm.summary().await?, self.accounts(&sheet.rows).await?);
        let (members, profiles) = futures::try_join!(self.firm.members(), self.staff())?;
        let raises = self.raises_of(&period, &sheet.rows, &profiles).await?;
        let raised = raises.iter().filter(|it| it.value.from <= period.dates.first);
        let raised: BTreeMap<_, _> = raised.map(|it| (it.worker, it.value.salary)).collect();
        let everyone: Vec<_> = members.iter().map(|member| member.account).collect();
        let standings = self.firm.standings(&period, &everyone).await?;
        let has_begun = standings.iter().any(|it| !it.entry.run.is_zero());
        let (PayPeriod { dates, off_cycle }, in_file) = (period, BTreeSet::from_iter(&accounts));

        let (paid, unpaid): (Vec<_>, Vec<_>) =
            members.iter().zip(&standings).partition(|(_, it)| it.daysPaid != 0);
        let (due, absent): (Vec<_>, Vec<_>) =
            unpaid.iter().map(|it| it.0).partition(|it| in_file.contains(&it.account));
        // The period may have an earlier salary. Where it has none, the present one only shows what is usual.
        let (mut handles, mut usual, mut earlier) = (BTreeMap::new(), Vec::new(), BTreeSet::new());
        for (it, standing) in unpaid.iter().filter(|it| in_file.contains(&it.0.account)) {
            match standing.salary {
                B256::ZERO => usual.push((it.account, it.salary)),
                salary => _ = handles.insert(it.account, salary),
            }
            earlier.extend((![B256::ZERO, it.salary].contains(&standing.salary)).then_some(it.account));
        }
        let mut cents = self.open_salaries(&period, handles.clone()).await?;
        handles.extend(usual);
        let maybe_paid =
            self.firm.maybe_paid_by_predecessor(&Vec::from_iter(handles.keys().copied())).await?;
        if sheet.states_salaries() {
            let paid = paid.iter().map(|&(it, standing)| (it.account, standing.salary));
            handles.extend(paid.filter(|(account, salary)| in_file.contains(account) && !salary.is_zero()));
        }
        let others = Vec::from_iter(handles.clone().into_iter().filter(|(_, it)| !cents.contains_key(it)));
        if !others.is_empty() {
            cents.extend(self.open_terms(others.into_iter()).await?);
        }
        let staff = members.iter().filter(|member| !member.salary.is_zero());
        // Nobody is missed in off-cycle pay.
        let served = paid.iter().map(|it| it.0).chain(absent.into_iter().filter(|_| off_cycle.is_some()));
        let facts = PayFacts {
            period: Some(ChosenPeriod {
                name: off_cycle.unwrap_or(dates.name()),
                dates: Some(dates),
                has_begun,
            }),
            year: summary.year,
            staff: staff
                .map(|it| Employee {
                    worker: it.account,
                    salary: raised
                        .get(&it.account)
                        .or(handles.get(&it.account).map(|it| &cents[it]))
                        .copied(),
                })
                .collect(),
            already_paid: served.map(|it| it.account).collect(),
            treasury: self.funds().await?.free(),
            earlier: if off_cycle.is_none() {
                self.last_period(summary.runs.to()).await?
            } else {
                Vec::new()
            },
            contracts: Vec::new(),
            includes_salary: off_cycle.is_none()
                && !sheet.rows.iter().any(|it| it.value.amounts.is_itemised()),
            names: if sheet.states_names() { names_of(&profiles) } else { BTreeMap::new() },
        };
        let amounts = sheet.rows.iter().map(|row| row.value.amounts);
        let sheet = self.recall(sheet.with_values(amounts)).await?.under(&accounts);
        let mut review = rules::review_pay(&sheet, &facts);
        let staff = Staff::new(&profiles);
        review.add(rules::wrong_numbers(&sheet, &staff));
        review.add(rules::raises_in(dates, &raises, facts.includes_salary));
        if facts.includes_salary {
            let rows = sheet.rows.iter().filter(|row| earlier.contains(&row.worker));
            let rows =
                rows.map(|&Row { line, worker, .. }| Row { line, worker, value: cents[&handles[&worker]] });
            review.add(rules::earlier_salaries(&Vec::from_iter(rows)));
        }
        if !paid.is_empty() && !due.is_empty() {
            review.add(rules::paid_elsewhere(
                &sheet.rows,
                &staff,
                &paid.iter().map(|it| it.0.account).collect(),
            ));
            let records = self.firm.workers(&Vec::from_iter(due.iter().map(|it| it.account))).await?;
            let new = due.iter().zip(records).filter(|(_, it)| it.worker.year == 0);
            let new = BTreeSet::from_iter(new.map(|(it, _)| it.account));
            let members = Vec::from_iter(members.iter().zip(&standings).map(|(it, standing)| Member {
                worker: it.account,
                is_employed: !it.salary.is_zero(),
                has_this_pay: standing.daysPaid != 0,
                is_new: new.contains(&it.account),
                has_number: !staff.number_of(it.account).is_empty(),
            }));
            review.add(rules::second_wallets(&sheet.rows, &members, &names_of(&profiles)));
        }
        review
            .doubt_old_firm(&Vec::from_iter(sheet.rows.iter().filter(|it| maybe_paid.contains(&it.worker))));
        if let Some(period) =
            facts.earlier.first().and_then(|it| it.dates(summary.year)).filter(|it| it.last < dates.first)
        {
            let last = PayPeriod { dates: period, off_cycle: None };
            let (unpaid, before) = futures::join!(self.firm.unpaid(&last), self.pay_for(&last, &profiles));
            let workers = unpaid?.missed;
            review.add(before.map(|it| rules::changes_since(period, &it, &sheet.rows, &facts)));
            review.add((!workers.is_empty()).then_some(rules::Finding::UnpaidBefore { period, workers }));
        }
        Ok(review.labelled(&staff))
    }

    /// Refuses a file with far more workers than the firm ever had, without asking the ledger about all of them.
    pub async fn refuse_crowd<T>(&self, rows: &[Row<T>]) -> Result<(), Error> {
        let members: usize = self.firm.summary().await?.members.to();
        let Some(rows) = rows.get(..members + STRANGERS_NAMED) else { return Ok(()) };
        let records = self.firm.workers(&self.accounts(rows).await?).await?;
        let reasons =
            records.iter().map(|it| it.salary.is_zero().then(|| "does not work for this firm".into()));
        Ok(refuse(rows.iter().zip(reasons))?)
    }

    pub(super) async fn refuse_long_names<'a, T: 'a>(
        &self,
        changes: impl Iterator<Item = (&'a Row<T>, NewTerms)>,
    ) -> Result<(), Error> {
        let firm = self.name().await?;
        let reason = |new: NewTerms| {
            too_long("name", &Names::default().after(firm.clone(), &new)).filter(|_| new.touches_profile())
        };
        Ok(refuse(changes.map(|(row, new)| (row, reason(new))))?)
    }

    /// With the columns that the firm ignores, and its last period.
    pub(super) async fn in_context<T>(&self, sheet: Sheet<T>) -> Result<Sheet<T>, Error> {
        let sheet = self.recall(sheet).await?;
        if !sheet.states_times() {
            return Ok(sheet);
        }
        let summary = self.firm.summary().await?;
        let last = self.last_period(summary.runs.to()).await?;
        Ok(sheet.paid_like(last.first().and_then(|it| it.dates(summary.year))))
    }

    /// Those who work here, each with the handle of its salary.
    async fn employed(&self) -> Result<BTreeMap<Address, B256>, Error> {
        let members = self.firm.members().await?.into_iter();
        Ok(members.filter(|it| !it.salary.is_zero()).map(|it| (it.account, it.salary)).collect())
    }

    /// Addresses are random, so the first are a fair sample.
    async fn some_salaries(&self, employed: &BTreeMap<Address, B256>) -> Result<Vec<Cents>, Error> {
        let sample = employed.iter().take(SALARIES_SAMPLED).map(|(&account, &salary)| (account, salary));
        Ok(self.open_terms(sample).await?.into_values().collect())
    }

    /// The one with the latest days, which need not be the last that was paid. The contract itself knows who has which.
    async fn last_period(&self, runs: u32) -> Result<Vec<EarlierPeriod>, Error> {
        let numbers = (1..=runs).rev().take(RUNS_SEARCHED);
        let calls = numbers.clone().map(|run| Contract::runOfCall { number: U24::from(run) });
        let records = self.firm.view_each(calls).await?;
        let ordinary = numbers.zip(records).filter(|(_, it)| it.offCycle.is_zero() && it.payments != 0);
        Ok(Vec::from_iter(ordinary.max_by_key(|(run, it)| (it.last, *run)).map(|(run, it)| EarlierPeriod {
            run,
            name: Some(PayPeriod::of(&it).dates.name()),
            is_of_this_year: true,
            paid: Vec::new(),
        })))
    }
}

fn names_of(staff: &[StaffMember]) -> rules::Names {
    staff.iter().map(|it| (it.worker, it.name.clone())).collect()
}

fn too_long(what: &str, text: &impl serde::Serialize) -> Option<String> {
    let excess = excess_bytes(text);
    (excess != 0).then(|| format!("has a {what} that is too long by {excess} bytes"))
}
