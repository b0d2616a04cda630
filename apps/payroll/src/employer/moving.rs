//! Moving a firm of the first release into a new one.
//!
//! Dismissal is the only way to stop the old contract from paying, and it shows a debt to the employer. So credit is
//! stopped first, and nobody is dismissed until all debts are repaid. The new firm pays nothing until then.

use std::collections::BTreeMap;

use alloy_primitives::{Address, Bytes, U256};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use jiff::civil::Date;
use veilpay_chain::{Tag, Tx};
use veilpay_payroll_client::{
    self as new, Job, NewTerms, Newcomer, PayPeriod,
    abi::{self, Contract},
};
use veilpay_protocol::Handle;

use super::{
    Employer,
    runs::refuse_unfinished,
    terms::{RECORDS_PER_QUERY, REQUESTS_IN_FLIGHT, WORKERS_PER_REQUEST},
};
use crate::{
    Cents, Error, Firm, Micros, Native,
    contract::{Payroll, SMALL_CALL_GAS, WorkerRecord},
    sheet::{Row, Terms},
};

/// `finishMove` checks this many of the old firm's members in one call.
const MEMBERS_PER_CHECK: usize = 1_000;

type Successor = new::Employer<Native>;

impl Employer {
    /// Moves this firm, or goes on with that, and gives the firm that takes over. Everyone must be paid up to and
    /// including `paid_until`. It pays nothing, and opens no advance.
    pub async fn move_on(
        &self,
        host: &Native,
        name: &str,
        paid_until: Date,
        report: impl Fn(&str),
    ) -> Result<Successor, Error> {
        self.wait_for_earlier_transactions().await?;
        self.refuse_early_day(paid_until).await?;
        let first_day = PayPeriod::day(paid_until)? + 1;

        report("Creating the new firm");
        // The address follows from these, so they must be the same on every try. Both are set below.
        let founding = new::Founding {
            rates: abi::Rates::default(),
            year: 1970,
            reader: host.reader(),
            predecessor: Some(self.firm.address()),
            backing: None,
            reference: String::new(),
        };
        let successor = host.found(&founding, name).await?;
        let summary = successor.firm().summary().await?;
        if !summary.isMoving {
            return if summary.firstDay == first_day { Ok(successor) } else { Err(Error::MovedWithOtherDay) };
        }

        report("Copying the staff and their terms");
        self.copy_terms(&successor).await?;
        report("Stopping credit in the old firm");
        self.stop_credit().await?;
        let debtors = self.staff().await?.iter().filter(|(_, it)| it.advances != 0).count();
        if debtors != 0 {
            return Err(Error::DebtsBeforeMove(debtors));
        }

        report("Closing the old firm");
        if !summary.isStaffCopied {
            successor.apply(&Job::call(Contract::markStaffCopiedCall {}), |_| ()).await?;
        }
        let dismiss = |(account, _): &(Address, _)| {
            Tx::call(self.firm.address(), &Payroll::dismissCall { account: *account })
        };
        self.send_all(self.staff().await?.iter().map(dismiss)).await?;
        // Only now can no other clerk pay in the old firm.
        self.refuse_early_day(paid_until).await?;

        report("Opening the new firm");
        if let Ok(cents) = u64::try_from(self.treasury().await?.0 / Micros::from_cents(1).0) {
            let reference = format!("{cents} cents from {}", self.firm.address());
            successor.apply(&Job::Deposit { cents: Cents(cents), reference, is_whole: true }, |_| ()).await?;
        }
        let finish = Job::call(Contract::finishMoveCall { firstDay: first_day });
        for _ in 0..=self.members().await?.len() / MEMBERS_PER_CHECK {
            if successor.firm().summary().await?.isMoving {
                successor.apply(&finish, |_| ()).await?;
            }
        }
        Ok(successor)
    }

    /// The gross and the three taxes of everyone whom this firm paid in a year. Its employer may read no more.
    pub async fn taxes_of_all(&self, year: u16) -> Result<BTreeMap<Address, [Micros; 4]>, Error> {
        let everyone: Vec<_> = self.members().await?.iter().map(|it| it.account).collect();
        let paid = self.firm.taxes_of(year, &everyone).await?;
        let workers: Vec<_> = paid.keys().copied().collect();
        let prepare = |some: &[Address]| {
            self.transact(Payroll::prepareTaxesCall { year_: year, workers: some.to_vec() })
        };
        try_join_all(workers.chunks(self.batch_size).map(prepare)).await?;
        let open =
            async |(worker, sums)| Ok((worker, self.firm.decrypt(&self.identity, sums).await?.map(Micros)));
        stream::iter(paid).map(open).buffered(REQUESTS_IN_FLIGHT).try_collect().await
    }

    /// The new firm would pay a second time for any later day that this one has paid.
    async fn refuse_early_day(&self, paid_until: Date) -> Result<(), Error> {
        let (runs, year) = (self.history().await?, self.firm.view_final(Payroll::yearCall {}).await?);
        runs.iter().try_for_each(|(run, record)| refuse_unfinished(*run, record))?;
        let periods = self.earlier_periods(&runs, None).await?;
        match periods.iter().filter_map(|period| period.dates(year)).map(|dates| dates.last).max() {
            Some(last) if last > paid_until => Err(Error::PaidBeyond { last, paid_until }),
            _ => Ok(()),
        }
    }

    /// An earlier try may have copied older terms, and has then set the old limits to zero.
    async fn copy_terms(&self, successor: &Successor) -> Result<(), Error> {
        let (staff, firm) = (self.staff().await?, successor.firm());
        let old =
            try_join_all(staff.chunks(WORKERS_PER_REQUEST).map(|some| self.terms_of(some))).await?.concat();
        let accounts: Vec<_> = old.iter().map(|(account, ..)| *account).collect();
        let copied: BTreeMap<_, _> =
            firm.members().await?.iter().map(|it| (it.account, !it.salary.is_zero())).collect();
        let (mut hires, mut changes) = (Vec::new(), Vec::new());
        for ((worker, salary, limit), now) in old.into_iter().zip(successor.terms(&accounts).await?) {
            let limit = Some(limit).filter(|it| it.0 != 0);
            if copied.get(&worker) != Some(&true) {
                let value = Newcomer { name: String::new(), terms: Terms { salary, limit } };
                hires.push(Row { line: 0, worker, value });
            } else if (salary, limit.or(now.1)) != now {
                changes.push(Row {
                    line: 0,
                    worker,
                    value: NewTerms { salary: Some(salary), limit, name: None },
                });
            }
        }
        let rates = self.firm.view_final(Payroll::ratesCall {}).await?;
        let next = abi::Rates {
            federal: rates.federal,
            state: rates.state,
            social: rates.social,
            retirement: rates.retirement,
        };
        let summary = firm.summary().await?;
        // After that mark, it is the move that has dismissed them.
        let is_gone = |it: &Address| !summary.isStaffCopied && copied[it] && !accounts.contains(it);
        let mut jobs = vec![
            Job::Dismiss(copied.keys().copied().filter(is_gone).collect()),
            Job::Hire { rows: hires, takes_back: true },
            Job::SetTerms(changes),
        ];
        jobs.extend((summary.rates != next).then(|| Job::call(Contract::setRatesCall { next })));
        for job in &jobs {
            successor.apply(job, |_| ()).await?;
        }
        Ok(())
    }

    /// A new limit also voids every draw that is on its way.
    async fn stop_credit(&self) -> Result<(), Error> {
        let version = self.firm.view_final(Payroll::termsVersionCall {}).await?;
        let staff = self.staff().await?.into_iter().filter(|(_, it)| !it.limit.is_zero());
        self.send_all((0u64..).zip(staff).map(|(earlier, (account, _))| {
            let checked = version + U256::from(earlier);
            Tx::call(
                self.firm.address(),
                &Payroll::setLimitCall { checkedVersion: checked, account, limit: Bytes::new() },
            )
        }))
        .await
    }

    async fn staff(&self) -> Result<Vec<(Address, WorkerRecord)>, Error> {
        let members = self.members().await?.into_iter().filter(|it| !it.salary.is_zero());
        let rows: Vec<_> = members.map(|it| Row { line: 0, worker: it.account, value: () }).collect();
        Ok(rows.iter().map(|row| row.worker).zip(self.all_records(&rows).await?).collect())
    }

    /// In order, since each may rest on the one before.
    async fn send_all(&self, transactions: impl Iterator<Item = Tx>) -> Result<(), Error> {
        let mut sent = Vec::new();
        for tx in transactions {
            sent.push(self.send(tx.gas(SMALL_CALL_GAS)).await?);
        }
        try_join_all(sent.iter().map(|pending| self.finalized(pending))).await.map(drop)
    }
}

impl Firm {
    /// The handles of those four sums, for those of these workers who were paid in that year.
    pub async fn taxes_of(
        &self,
        year: u16,
        workers: &[Address],
    ) -> Result<BTreeMap<Address, [Handle; 4]>, Error> {
        let mut found = BTreeMap::new();
        for some in workers.chunks(RECORDS_PER_QUERY) {
            let calls: Vec<_> =
                some.iter().map(|&account| Payroll::taxesOfCall { account, year_: year }).collect();
            let sums = some.iter().zip(self.rpc().call_each(self.address(), &calls, Tag::Finalized).await?);
            found.extend(
                sums.filter(|(_, sums)| !sums[0].is_zero()).map(|(&it, sums)| (it, sums.map(Handle))),
            );
        }
        Ok(found)
    }
}
