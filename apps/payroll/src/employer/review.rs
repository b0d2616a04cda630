//! Gathering the facts for the review of a file. The rules are in `veilpay-payroll-rules`.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use alloy_primitives::Address;
use futures::{StreamExt, TryStreamExt, stream};
use veilpay_payroll_rules::{
    Employee, HireFacts, PayFacts, Review, is_unusual_raise, review_hire, review_pay, review_unopened, rivals,
};
use veilpay_protocol::MAX_REQUEST_HANDLES;

use super::{Employer, PayPlan, salaries::SalaryCheck, terms::REQUESTS_IN_FLIGHT};
use crate::{
    Cents, Error,
    contract::{Member, Payroll},
    host::contracts_among,
    rejection::refuse_any,
    sheet::{Row, Sheet, Terms},
};

/// How long a run that has its yes waits for amounts that can only raise doubts.
const PATIENCE: Duration = Duration::from_secs(10);

impl Employer {
    /// The present salary, if `salary` is so far above it that it needs a yes.
    pub async fn review_raise(&self, account: Address, salary: Cents) -> Result<Option<Cents>, Error> {
        let handle = self.firm.view_final(Payroll::workerOfCall { account }).await?.salary;
        let present = self.open_each(vec![handle]).await?(handle);
        Ok(is_unusual_raise(present, salary).then_some(present))
    }

    /// What hiring from `sheet` would do, and what may be wrong with that. Sends nothing.
    pub async fn review_hire(&self, sheet: &Sheet<Terms>) -> Result<Review, Error> {
        self.wait_for_earlier_transactions().await?;
        let (employed, new) =
            self.partition(&sheet.rows, |accounts| Payroll::areEmployedCall { accounts }).await?;
        let employed = employed.iter().map(|row| row.worker).collect();
        let mut last = None;
        if sheet.states_times() {
            let (periods, year) = (self.firm.periods().await?, self.firm.year().await?);
            last = periods.iter().filter_map(|it| it.dates(year)).max_by_key(|it| it.last);
        }
        Ok(review_hire(
            &sheet.clone().paid_like(last),
            &HireFacts {
                employed,
                contracts: contracts_among(self.firm.rpc(), &new).await?,
                ..HireFacts::default()
            },
        ))
    }

    /// Fails as [`hire`](Self::hire) or [`rehire`](Self::rehire) would before sending anything.
    pub async fn check_hire(&self, rows: &[Row<Terms>], is_rehire: bool) -> Result<(), Error> {
        let new = self.newcomers(rows, &vec![if is_rehire { u64::MAX } else { 0 }; rows.len()]).await?;
        self.refuse_uncovered_hires(&new).await.map(drop)
    }

    /// What paying `plan`, which was made from `sheet`, would do, and what may be wrong with that. Sends nothing.
    ///
    /// A run that `has_yes` is not held up by an outage or a backlog, unless the amounts could have it refused.
    pub async fn review_pay(
        &self,
        sheet: &Sheet<Cents>,
        plan: &PayPlan,
        has_yes: bool,
    ) -> Result<Review, Error> {
        if plan.period.is_none() && plan.runs_of(plan.start.period).next().is_none() {
            return Err(Error::PeriodUnnamed);
        }
        let mut members = self.firm.members().await?;
        members.retain(|member| !member.salary.is_zero());
        let staff: Vec<_> = members.iter().map(|it| Row { line: 0, worker: it.account, value: () }).collect();
        let rivals = plan.period.map(|period| rivals(&period, plan.year, &plan.earlier)).unwrap_or_default();
        let mut earlier = plan.earlier.clone();
        for period in earlier.iter_mut().filter(|period| rivals.contains(&period.run)) {
            period.paid = self.paid_for(plan, period.run, &staff).await?;
        }
        // For the file's own rows the plan decides, since another process may have paid some of them since.
        let due: HashSet<_> = plan.due.iter().map(|row| row.worker).collect();
        let mut already_paid = self.paid_for(plan, plan.start.period, &staff).await?;
        already_paid.extend(sheet.rows.iter().map(|row| row.worker));
        already_paid.retain(|worker| !due.contains(worker));

        let mut facts = PayFacts {
            period: plan.period,
            year: plan.year,
            treasury: Default::default(),
            staff: staff.iter().map(|it| Employee { worker: it.worker, salary: Some(Cents(0)) }).collect(),
            already_paid,
            earlier,
            contracts: [contracts_among(self.firm.rpc(), &plan.due).await?, vec![self.firm.address()]]
                .concat(),
            includes_salary: true,
            names: Default::default(),
        };
        let open = async { tokio::try_join!(self.salaries_of(&plan.due, &members), self.treasury()) };
        let (salaries, treasury) = match review_unopened(sheet, &facts).filter(|_| has_yes) {
            None => open.await?,
            Some(unopened) => match tokio::time::timeout(PATIENCE, open).await {
                Err(_) | Ok(Err(Error::Client(_))) => return Ok(unopened),
                Ok(opened) => opened?,
            },
        };
        facts.treasury = treasury;
        facts.staff.iter_mut().for_each(|it| it.salary = salaries.get(&it.worker).copied());
        Ok(review_pay(sheet, &facts))
    }

    /// Fails if one of them is zero only because the network rejected it.
    async fn salaries_of(
        &self,
        due: &[Row<Cents>],
        staff: &[Member],
    ) -> Result<HashMap<Address, Cents>, Error> {
        let wanted: HashSet<_> = due.iter().map(|row| row.worker).collect();
        let staff: Vec<_> = staff.iter().filter(|member| wanted.contains(&member.account)).collect();
        let mut requests = Vec::new();
        for staff in staff.chunks(MAX_REQUEST_HANDLES) {
            requests.push(async move {
                let cents_of = self.open_each(staff.iter().map(|it| it.salary).collect()).await?;
                Ok::<HashMap<_, _>, Error>(staff.iter().map(|it| (it.account, cents_of(it.salary))).collect())
            });
        }
        let salaries = stream::iter(requests).buffer_unordered(REQUESTS_IN_FLIGHT).try_concat().await?;
        let zeros: Vec<_> =
            due.iter().filter(|row| salaries.get(&row.worker) == Some(&Cents(0))).cloned().collect();
        refuse_any(SalaryCheck::new(self).rejected(&zeros).await?)?;
        Ok(salaries)
    }

    async fn paid_for(&self, plan: &PayPlan, period: u32, staff: &[Row<()>]) -> Result<Vec<Address>, Error> {
        let mut found = Vec::new();
        for run in plan.runs_of(period) {
            let (paid, _) = self.partition(staff, |workers| Payroll::arePaidCall { run, workers }).await?;
            found.extend(paid.iter().map(|row| row.worker));
        }
        Ok(found)
    }
}
