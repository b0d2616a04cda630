//! From a file to a job and its review.

use alloy_primitives::Address;
use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use serde_json::from_str;
use ts_rs::TS;
use veilpay_payroll_client::{Employer, Error, Firm, Job, PayPeriod, Payday, Work};
use veilpay_payroll_rules::{
    Hex, Review, RosterOptions,
    sheet::{Column, Layout, Problem, Sheet},
};
use wasm_bindgen::prelude::*;

use crate::{Json, host::Page, json};

#[derive(Deserialize, TS)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Purpose {
    Hire { takes_back: bool },
    Terms(()),
    Dismiss(()),
    Roster(RosterOptions),
    Pay { period: String, off_cycle: String, pay_date: String },
}

/// A file with bad lines has only those.
#[derive(Default, Serialize, TS)]
pub(crate) struct Plan {
    job: Option<Job>,
    /// The raises that a payday is the first to pay. They are set before it.
    raises: Option<Job>,
    review: Option<Review>,
    work: Option<Work>,
    /// That of the terms from before the review.
    version: u64,
    /// Those of a pay file who get nothing now.
    #[ts(as = "Vec<Hex>")]
    paid_before: Vec<Address>,
    problems: Vec<Problem>,
    /// Each can be ignored, or is.
    unread: Vec<Column>,
    /// For [`remember`].
    choices: Choices,
}

/// What the firm is to remember if the job is sent.
#[derive(Default, Serialize, Deserialize, TS)]
pub(crate) struct Choices {
    columns: Vec<String>,
    reference: Option<String>,
}

/// See [`Employer::remember`].
#[wasm_bindgen]
pub async fn remember(page: Page, firm: String, choices: String) -> Json {
    let Choices { columns, reference } = from_str(&choices)?;
    json(
        Employer::new(Firm::open(page, firm.parse()?).await?)
            .remember(&columns, reference.as_deref())
            .await?,
    )
}

/// See [`Employer::unignore`].
#[wasm_bindgen]
pub async fn unignore(page: Page, firm: String, header: String) -> Json {
    json(Employer::new(Firm::open(page, firm.parse()?).await?).unignore(&header).await?)
}

/// Makes a job of a file, with its review.
#[wasm_bindgen]
pub async fn plan(page: Page, firm: String, purpose: String, file: Vec<u8>, layout: String) -> Json {
    let employer = Employer::new(Firm::open(page, firm.parse()?).await?);
    let (layout, version): (Layout, _) = (from_str(&layout)?, employer.firm().summary().await?.termsVersion);
    let planned = match from_str(&purpose)? {
        Purpose::Terms(()) => terms(&employer, &layout, &file).await,
        Purpose::Hire { takes_back } => hire(&employer, takes_back, &layout, &file).await,
        Purpose::Dismiss(()) => dismiss(&employer, &layout, &file).await,
        Purpose::Roster(options) => roster(&employer, options, &layout, &file).await,
        Purpose::Pay { period, off_cycle: reference, pay_date } => {
            let off_cycle = (!reference.is_empty()).then(|| reference.parse()).transpose().map_err(|_| {
                JsError::new("a reference has up to 32 letters, digits and hyphens, such as winter-bonus")
            })?;
            let pay_date = (!pay_date.is_empty()).then(|| pay_date.parse()).transpose();
            let pay_date = pay_date.map_err(|_| JsError::new("write the pay date like 2027-02-05"))?;
            pay(
                &employer,
                (PayPeriod { dates: period.parse()?, off_cycle }, pay_date),
                &reference,
                &layout,
                &file,
            )
            .await
        }
    };
    match planned {
        Err(Error::Lines(problems)) => json(Plan { problems: problems.0, ..Plan::default() }),
        planned => json(Plan { version, ..planned? }),
    }
}

type Planned = Result<Plan, Error>;

async fn pay(
    employer: &Employer<Page>,
    (period, pay_date): (PayPeriod, Option<Date>),
    reference: &str,
    layout: &Layout,
    file: &[u8],
) -> Planned {
    let sheet = employer.identify(layout.payments(file)?.paid_on(pay_date, period.dates)?).await?;
    let mut review = employer.review_pay(period, &sheet).await?;
    let mut payday =
        Payday { period, pay_date: sheet.pay_date(), label: 0, is_held: true, rows: sheet.rows.clone() };
    review.add(employer.other_spelling(reference, &payday).await?);
    let paid_before = employer.paid_before(&payday).await?;
    // A file that pays nobody is a repeat, and no wish to stop a release.
    payday.is_held = paid_before.len() < payday.rows.len();
    let raises = if review.has_due_raises() { employer.due_raises(&payday).await? } else { None };
    let mut plan = planned(employer, Job::Pay(payday), review, sheet).await?;
    plan.choices.reference = period.off_cycle.map(|_| reference.into());
    Ok(Plan { paid_before, raises, ..plan })
}

async fn hire(employer: &Employer<Page>, takes_back: bool, layout: &Layout, file: &[u8]) -> Planned {
    let sheet = employer.identify_hires(layout.newcomers(file)?).await?;
    let job = Job::Hire { rows: sheet.rows.clone(), takes_back };
    employer.check(&job).await?;
    let review = employer.review_hire(&sheet).await?;
    planned(employer, job, review, sheet).await
}

async fn terms(employer: &Employer<Page>, layout: &Layout, file: &[u8]) -> Planned {
    let sheet = employer.without_leavers(employer.identify(layout.new_terms(file)?).await?).await?;
    let review = employer.review_terms(&sheet).await?;
    planned(employer, Job::SetTerms(sheet.rows.clone()), review, sheet).await
}

async fn dismiss(employer: &Employer<Page>, layout: &Layout, file: &[u8]) -> Planned {
    let sheet = employer.identify(layout.leavers(file)?).await?;
    let review = employer.review_dismissals(&sheet).await?;
    planned(employer, Job::Dismiss(sheet.rows.iter().map(|row| row.worker).collect()), review, sheet).await
}

async fn roster(employer: &Employer<Page>, options: RosterOptions, layout: &Layout, file: &[u8]) -> Planned {
    let sheet = layout.roster(file)?;
    let (job, review) = employer.plan_roster(&sheet, options).await?;
    planned(employer, job, review, sheet).await
}

async fn planned<T>(employer: &Employer<Page>, job: Job, review: Review, sheet: Sheet<T>) -> Planned {
    Ok(Plan {
        review: Some(review),
        work: employer.work(&job).await?,
        job: Some(job),
        choices: Choices { columns: sheet.ignored_keys(), reference: None },
        unread: employer.recall(sheet).await?.unread,
        ..Plan::default()
    })
}
