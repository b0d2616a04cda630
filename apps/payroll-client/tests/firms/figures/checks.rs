//! Opening every figure of a story.

use std::collections::BTreeMap;

use jiff::civil::date;
use veilpay_payroll_client::{Error, JournalLine, abi::Contract::ContractErrors::UnknownFunction};
use veilpay_payroll_rules::Period;

use super::{
    ANN, Story,
    books::{BONUS, NET, Payment, for_others, for_worker, shown, sum},
};
use crate::rig::Desk;

fn has_changed(then: &[Payment], now: &[Payment]) -> bool {
    !then.iter().map(|it| it.is_reversed).eq(now.iter().map(|it| it.is_reversed))
}

fn any_due(payments: &[Payment]) -> bool {
    payments.iter().any(|it| it.is_due && !it.is_reversed)
}

impl Story {
    pub async fn check(&self, desk: &Desk, is_released: bool) {
        for worker in
            (0..self.staff.len()).filter(|&worker| self.payments.iter().any(|it| it.worker == worker))
        {
            self.check_payslips(desk, worker).await;
            if desk.token.is_some() && is_released {
                self.check_tokens(&desk.fork(), worker).await;
            }
        }
        let owed = self.worker(desk, ANN).await.owed().await.unwrap();
        assert_eq!(owed.unwrap_or_default().0, self.staff[ANN].owed);
        self.check_years(desk).await;
        self.check_runs(desk, is_released).await;
        self.check_copies(desk).await;
        self.check_history(desk).await;
    }

    async fn check_payslips(&self, desk: &Desk, index: usize) {
        let worker = self.worker(desk, index).await;
        let own = Vec::from_iter(self.payments.iter().filter(|it| it.worker == index && it.run != 0));
        let mut postings = worker.postings(usize::MAX).await.unwrap();
        postings.sort_by_key(|it| std::cmp::Reverse(it.block()));
        let paid = Vec::from_iter(postings.iter().rev().filter(|it| !it.is_reversal));
        assert_eq!(postings.len(), own.len() + own.iter().filter(|it| it.is_reversed).count());
        for (newer, posting) in postings.iter().enumerate() {
            let place = paid.iter().position(|it| it.id() == posting.id()).unwrap();
            let (payment, made) = (own[place], postings[newer..].iter().filter(|it| !it.is_reversal).count());
            // These stories pay their months in order, so what stands counts in the order of its runs.
            let counts = |&(at, it): &(usize, &&Payment)| match payment.is_reversed {
                true => at < made,
                false => (it.run, at) <= (payment.run, place),
            };
            let so_far = Vec::from_iter(own.iter().enumerate().filter(counts).map(|(_, it)| *it));
            let mut year = self.year_of(index, payment.year);
            year.retain(|it| it.run == 0 || so_far.iter().any(|earlier| earlier.note == it.note));
            let slip = worker.payslip(posting).await.unwrap();
            assert!(slip.is_due == payment.is_due || payment.is_reversed);
            assert_eq!(slip.pay_date, payment.pay_date);
            let note = if posting.is_reversal { "A mistake" } else { &payment.note };
            assert_eq!(
                (slip.period, slip.year, slip.is_reversal, slip.note.as_str()),
                (payment.period, payment.year, payment.is_reversed, note)
            );
            assert_eq!(
                (shown(slip.lines), slip.bonus.0),
                (for_worker(payment.figures), payment.figures[BONUS])
            );
            assert_eq!(
                (shown(slip.to_date), slip.bonus_to_date.0),
                (for_worker(sum(&year)), sum(&year)[BONUS])
            );
            assert_eq!(
                (slip.balance.0, slip.lacks_pay_before_move),
                (sum(so_far.iter().copied())[NET], false)
            );
        }
    }

    async fn check_tokens(&self, desk: &Desk, index: usize) {
        let (worker, person) = (self.worker(desk, index).await, &self.staff[index]);
        let key = person.keys.last().unwrap();
        assert_eq!(worker.uncollected().await.unwrap(), worker.collect().await.unwrap());
        let paid = sum(self.payments.iter().filter(|it| it.worker == index && it.run != 0 && !it.is_due));
        assert_eq!(desk.tokens_of(key).0, paid[NET] + person.ever_drawn);
    }

    async fn check_years(&self, desk: &Desk) {
        for year in 2027..=self.year {
            let statements = desk.employer().await.years(year, &Default::default()).await.unwrap();
            for worker in 0..self.staff.len() {
                let (payments, account) = (self.year_of(worker, year), self.account(worker));
                let statement = statements.iter().find(|it| it.worker == account);
                assert_eq!(statement.is_none(), payments.is_empty());
                let Some(statement) = statement else { continue };
                assert_eq!((shown(statement.lines), statement.lacks), (for_others(sum(&payments)), None));
                assert_eq!(statement.number, self.staff[worker].number);
                let own = self.worker(desk, worker).await.whole_year(year).await.unwrap();
                assert_eq!(
                    (shown(own.lines), own.lacks_pay_before_move),
                    (for_worker(sum(&payments)), false)
                );
            }
        }
    }

    async fn check_runs(&self, desk: &Desk, is_released: bool) {
        let employer = desk.employer().await;
        assert_eq!(employer.treasury().await.unwrap().0, self.treasury());
        for (&run, staff) in &self.staff_at {
            let (payments, totals) = (self.run_of(run), employer.totals(run).await.unwrap());
            let (standing, period) =
                (payments.iter().filter(|it| !it.is_reversed).count(), payments[0].period);
            assert_eq!(
                (shown(totals.lines), totals.payments as usize),
                (for_others(sum(&payments)), standing)
            );
            assert_eq!(
                (totals.period, totals.is_due && standing != 0, totals.is_outdated),
                (period, any_due(&payments), false)
            );
            assert_eq!(totals.pay_date, payments[0].pay_date);
            let last = self.bookings.iter().rposition(|it| it.0 == run).unwrap();
            let is_corrected = self.bookings[last..].iter().any(|it| it.0 < run);
            assert_eq!(
                (totals.treasury.0, totals.treasury_lacks_a_correction),
                (self.bookings[last].1, is_corrected)
            );

            let of_period = self.payments.iter().filter(|it| it.period == period);
            let lines = of_period.clone().filter(|it| !it.is_reversed);
            let mut expected =
                Vec::from_iter(lines.map(|it| (self.account(it.worker), it.run, for_others(it.figures))));
            let register = match employer.register(&period).await {
                // The old code cannot show a new reader a past salary.
                Err(Error::Refused(UnknownFunction(_))) if !is_released => continue,
                opened => opened.unwrap(),
            };
            let mut found = Vec::from_iter(register.iter().map(|it| (it.worker, it.run, shown(it.lines))));
            expected.sort();
            found.sort();
            assert_eq!(found, expected);

            if of_period.clone().all(|it| it.run <= run) {
                let unpaid = employer.firm().staff_without(&period).await.unwrap();
                let lacking =
                    Vec::from_iter(self.employed().into_iter().filter(|&it| !self.has_pay(it, period)));
                assert_eq!(unpaid.missed.len() + unpaid.hired_since.len(), lacking.len());
                for &worker in lacking.iter().filter(|it| staff.contains(it)) {
                    assert!(
                        unpaid.missed.contains(&self.account(worker)),
                        "run {run} missed worker {worker}"
                    );
                }
            }
        }
    }

    async fn check_history(&self, desk: &Desk) {
        let days = Period { first: date(2027, 1, 1), last: date(2099, 1, 1) };
        let history = desk.employer().await.history(days).await.unwrap();
        let mut quarters = BTreeMap::<_, Vec<_>>::new();
        for it in self.payments.iter().filter(|it| it.run != 0 && !it.is_reversed) {
            let day = it.pay_date.unwrap_or(it.period.dates.last);
            quarters.entry(format!("{}-Q{}", day.year(), (day.month() + 2) / 3)).or_default().push(it);
        }
        let found = history.quarters.iter().filter(|(_, it)| it.runs != 0);
        assert_eq!(
            Vec::from_iter(found.map(|(name, it)| (name, it.payments as usize, shown(it.amounts)))),
            Vec::from_iter(quarters.iter().map(|(name, all)| (
                name,
                all.len(),
                for_others(sum(all.iter().copied()))
            )))
        );
        let net = |line: &JournalLine| line.debit.0 - line.credit.0;
        assert!(history.entries.iter().all(|it| it.journal.iter().map(net).sum::<i128>() == 0));
        let lines = history.entries.iter().flat_map(|it| &it.journal);
        let treasury: i128 = lines.filter(|it| it.account.starts_with("Treasury")).map(net).sum();
        // The opening deposit may be an earlier release's.
        let lacks_opening = history.notes.iter().any(|it| it.contains("an earlier release"));
        assert_eq!(treasury + if lacks_opening { 1_000_000_000_000 } else { 0 }, self.treasury());
        assert_eq!(history.notes.iter().any(|it| it.contains("are due")), any_due(&self.payments));
    }

    /// What the firm paid before it moved is granted by the old contract.
    async fn check_copies(&self, desk: &Desk) {
        let (firm, outsider) = (desk.firm(&desk.party("auditor")).await, desk.address_of("auditor"));
        for (&(worker, year), then) in &self.tax_copies {
            let (copy, now) =
                (firm.taxes(outsider, self.account(worker), year).await.unwrap(), self.year_of(worker, year));
            let figures = [copy.gross, copy.federal, copy.state, copy.social].map(|it| it.0);
            assert_eq!(figures, sum(then.iter().filter(|it| it.run != 0))[..4]);
            assert_eq!(copy.outdated_by.is_some(), has_changed(then, &now));
            assert_eq!(copy.is_due, any_due(&now[..then.len()]));
        }
        for (&run, then) in &self.audits {
            let (copy, now) = (firm.audit(outsider, run).await.unwrap(), self.run_of(run));
            assert_eq!(shown(copy.lines), for_others(sum(then)));
            assert_eq!(
                (copy.is_outdated, copy.is_due && sum(&now)[NET] != 0),
                (has_changed(then, &now), any_due(&now))
            );
        }
    }
}
