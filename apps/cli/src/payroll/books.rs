//! Totals, debts, and the employer's lists.

use std::path::PathBuf;

use anyhow::Result;
use serde::Serialize;
use serde_json::json;
use veilpay_payroll::{Error as HostError, Micros, Native};
use veilpay_payroll_client::{
    Employer, Firm, Lack, Lines, PayPeriod, StaffMember, Totals as Books, abi::Run,
};
use veilpay_protocol::Address;

use super::{
    first_release,
    office::Office,
    outsiders::{advise_if_denied, is_denial},
    party::AtFirm,
    periods::{Found, label},
    selection::Selection,
    statements::{Totals, shown},
    table::{Table, plain},
    years::show_years,
};
use crate::output::Output;

pub async fn totals(firm: &Firm<Native>, at: &AtFirm, which: &Selection, output: Output) -> Result<()> {
    if let Some(days) = which.several_paydays(firm).await?
        && firm.summary().await?.officers.employer == at.party.host().await?.actor()
    {
        return Office::open(firm.clone(), at, output).await?.sums(days).await;
    }
    let mut found = match which.find(firm, &at.party, None).await? {
        Found::BeforeMove(run) => {
            return first_release::totals(&run.firm, &at.party, run.number, output).await;
        }
        found => found.here("totals")?.only(which.run),
    };
    let host = at.party.host().await?;
    let employer =
        (firm.summary().await?.officers.employer == host.actor()).then(|| Employer::new(firm.clone()));
    let dates = found.period.dates;
    if employer.is_some() && found.period.off_cycle.is_none() && dates.days() > 62 {
        output.warn(format!(
            "these are the totals of one payday. For all that was paid on its days, as a tax return asks, run \
             `veilpay payroll history --from {} --to {}`",
            dates.first, dates.last
        ));
    }
    let run = label(&found.runs[0]);
    // The treasury is to be that after the period's last change.
    found.runs.sort_by_key(|(_, run)| run.bookedAt);
    output.progress("Asking the key nodes, who answer once the request is final");
    let open = found.runs.iter().map(async |&(run, _)| match &employer {
        Some(employer) => employer.totals(run).await,
        None => firm.audit(host.actor(), run).await,
    });
    let mut opened = futures::future::join_all(open).await;
    // A period may have got another run since the grant.
    if opened.iter().any(Result::is_ok) {
        opened.retain(|it| !it.as_ref().is_err_and(is_denial));
    }
    let advice = "the employer has not granted this run (`veilpay payroll grant-auditor`)";
    let books: Vec<Books> = advise_if_denied(opened.into_iter().collect(), advice)?;
    let workers_paid = books.iter().map(|it| it.payments).sum();
    let treasury_now = match &employer {
        Some(employer) => Some(employer.treasury().await?),
        None => None,
    };
    // Totals take long to open, and more of the period may have landed since. The runs are read last, so they show it.
    let unpaid = firm.unpaid(&found.period).await?;
    let mut now = firm.runs().await?;
    now.retain(|it| {
        PayPeriod::of(&it.1).is_same(&found.period) && which.run.is_none_or(|run| run == label(it))
    });
    let is_unseen = |(number, run): &(u32, Run)| {
        found.runs.iter().all(|(it, seen)| it != number || seen.books != run.books)
    };
    output.figures(&Totals {
        run,
        period: found.period,
        pay_date: books[0].pay_date.filter(|&date| books.iter().all(|it| it.pay_date == Some(date))),
        workers_paid,
        workers_unpaid: unpaid.missed.len(),
        workers_hired_since: unpaid.hired_since.len(),
        workers_paid_since: now.iter().map(|(_, it)| it.payments).sum::<u32>().saturating_sub(workers_paid),
        is_due: books.iter().any(|it| it.is_due),
        is_outdated: books.len() < now.len()
            || now.iter().any(is_unseen)
            || books.iter().any(|it| it.is_outdated),
        amounts: books.iter().fold(Lines::default(), |sum, it| sum + it.lines),
        treasury: books[books.len() - 1].treasury,
        treasury_now,
        treasury_lacks_a_correction: books[books.len() - 1].treasury_lacks_a_correction,
        waiting: firm.waiting_taxes().await?,
    })
}

#[derive(Serialize)]
struct Debt {
    worker: Address,
    owed: Micros,
    treasury: Micros,
}

impl std::fmt::Display for Debt {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { worker, owed, treasury } = self;
        write!(f, "{worker} owes {owed}, which was charged to the treasury. That is now {treasury}.")
    }
}

impl Office<'_> {
    pub async fn debt(&self, worker: Address) -> Result<()> {
        self.refuse_former_staff(worker).await?;
        let owed = self.employer.debt(worker).await?.ok_or(HostError::NoDebt(worker))?;
        self.output.figures(&Debt { worker, owed, treasury: self.employer.treasury().await? })
    }

    pub async fn staff(&self, search: Option<&str>) -> Result<()> {
        let search = search.unwrap_or_default().to_lowercase();
        let recovered = self.firm().resolve(search.parse().ok().as_slice()).await?;
        let is_wanted = |it: &StaffMember| {
            recovered.contains(&it.worker)
                || format!("{}\n{}\n{}", it.name, it.number, it.worker).to_lowercase().contains(&search)
        };
        let staff = self.employer.staff_with_terms(is_wanted).await?;
        let has_raises = staff.iter().any(|(it, (salary, _))| it.next_salary(*salary).is_some());
        let columns = ["status", "salary", "limit"].into_iter().chain(has_raises.then_some("waiting_raise"));
        let mut table = Table::of_workers(columns);
        for (it, (salary, limit)) in staff {
            let status = if it.is_employed {
                "employed"
            } else if it.owes {
                "owes"
            } else {
                "dismissed"
            };
            let raise = it
                .next_salary(salary)
                .map(|it| format!("{} from {}", it.salary, it.from).replace(['$', ','], ""));
            let cells = [json!(status), json!(it.is_employed.then_some(salary)), json!(limit)];
            table.push(
                &it.name,
                &it.number,
                it.worker,
                cells.into_iter().chain(has_raises.then(|| json!(raise))),
            );
        }
        self.output.figures(&table)
    }

    pub async fn register(&self, which: &Selection) -> Result<()> {
        let found = which.find(self.firm(), &self.at.party, None).await?.here("register")?.only(which.run);
        let (period, numbers) = (found.period, found.numbers());
        let funded = self.summary.fundedRuns.to();
        self.output.progress(format!("The register for {period}"));
        let mut table = Table::of_workers(shown(Lines::default()).map(|(name, _)| name).chain(["status"]));
        let lines = self.employer.register(&period).await?.into_iter();
        for it in lines.filter(|it| which.run.is_none() || numbers.contains(&it.run)) {
            if it.is_lost {
                self.output.warn(format!(
                    "the operators rejected the proof of the payment to {}. Reverse it",
                    it.worker
                ));
            }
            let status = json!(if it.run > funded { "due" } else { "paid" });
            table.push(
                &it.name,
                &it.number,
                it.worker,
                shown(it.lines).map(|(_, amount)| json!(amount)).chain([status]),
            );
        }
        // Not in the table, whose sums must be the period's.
        let reversed = self.employer.reversed_payments(&period).await;
        let unknown = |error: &_| self.output.warn(format!("reversed payments cannot be listed: {error}"));
        for it in reversed.inspect_err(unknown).unwrap_or_default() {
            let (name, gross) = (plain(&it.name), it.lines.gross);
            self.output.warn(format!("reversed, and in no total: {gross} gross to {} {name}", it.worker));
        }
        self.output.figures(&table)
    }

    /// For after sums were read. Pay that is due neither before nor after that is paid, if they have it.
    pub async fn warn_of_due_pay(&self, year: u16) -> Result<()> {
        let (was_due, now) = (self.summary.fundedRuns < self.summary.runs, self.firm().summary().await?);
        if was_due && year == self.summary.year || now.fundedRuns < now.runs && year == now.year {
            self.output.warn("these sums include payments that are due, and not yet paid");
        }
        Ok(())
    }

    pub async fn statements(&self, year: Option<u16>, old_files: &[PathBuf]) -> Result<()> {
        let year = year.unwrap_or(self.summary.year);
        let years = self.employer.years(year, &self.old_bonuses(old_files).await?).await?;
        if years.iter().any(|it| it.lacks == Some(Lack::Everything)) {
            self.output.warn(format!(
                "some rows are empty, since this key cannot read their pay from before the firm moved. The key that ran \
                 it then grants the earlier pay, with `veilpay payroll grant-tax {} FILE --year {year} --payroll {}`",
                self.host.actor(),
                self.summary.predecessor
            ));
        }
        self.warn_of_due_pay(year).await?;
        show_years(years, self.output)
    }
}
