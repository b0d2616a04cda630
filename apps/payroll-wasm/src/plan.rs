//! From a file to a job and its review.

use serde::Deserialize;
use serde_json::{Value, from_str, json};
use veilpay_payroll_client::{Employer, Error, Firm, Job, PayPeriod, Payday};
use veilpay_payroll_rules::{Review, sheet::Layout};
use wasm_bindgen::prelude::*;

use crate::{Json, host::Page, json};

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Purpose {
    Hire { takes_back: bool },
    Terms(()),
    Dismiss(()),
    Pay { period: String, off_cycle: String },
}

/// Makes a job of a file, with its review. A file with bad lines gives those as `Err`.
#[wasm_bindgen]
pub async fn plan(page: Page, firm: String, purpose: String, file: Vec<u8>, layout: String) -> Json {
    let employer = Employer::new(Firm::open(page, firm.parse()?).await?);
    let (layout, version): (Layout, _) = (from_str(&layout)?, employer.firm().summary().await?.termsVersion);
    let planned = match from_str(&purpose)? {
        Purpose::Terms(()) => terms(&employer, &layout, &file).await,
        Purpose::Hire { takes_back } => hire(&employer, takes_back, &layout, &file).await,
        Purpose::Dismiss(()) => dismiss(&employer, &layout, &file).await,
        Purpose::Pay { period, off_cycle } => {
            let off_cycle = (!off_cycle.is_empty()).then(|| off_cycle.parse()).transpose().map_err(|_| {
                JsError::new("a reference has up to 32 letters, digits and hyphens, such as winter-bonus")
            })?;
            pay(&employer, PayPeriod { dates: period.parse()?, off_cycle }, &layout, &file).await
        }
    };
    match planned {
        Err(Error::Lines(problems)) => json(json!({ "Err": problems })),
        planned => json(json!({ "Ok": planned?, "version": version })),
    }
}

type Planned = Result<Value, Error>;

async fn pay(employer: &Employer<Page>, period: PayPeriod, layout: &Layout, file: &[u8]) -> Planned {
    let sheet = layout.payments(file)?;
    let review = employer.review_pay(period, &sheet).await?;
    planned(employer, Job::Pay(Payday { period, label: 0, is_held: true, rows: sheet.rows }), review).await
}

async fn hire(employer: &Employer<Page>, takes_back: bool, layout: &Layout, file: &[u8]) -> Planned {
    let sheet = layout.newcomers(file)?;
    let job = Job::Hire { rows: sheet.rows.clone(), takes_back };
    employer.check(&job).await?;
    let review = employer.review_hire(&sheet).await?;
    planned(employer, job, review).await
}

async fn terms(employer: &Employer<Page>, layout: &Layout, file: &[u8]) -> Planned {
    let sheet = layout.new_terms(file)?;
    let review = employer.review_terms(&sheet).await?;
    planned(employer, Job::SetTerms(sheet.rows), review).await
}

async fn dismiss(employer: &Employer<Page>, layout: &Layout, file: &[u8]) -> Planned {
    let sheet = layout.leavers(file)?;
    let review = employer.review_dismissals(&sheet).await?;
    planned(employer, Job::Dismiss(sheet.rows.iter().map(|row| row.worker).collect()), review).await
}

async fn planned(employer: &Employer<Page>, job: Job, review: Review) -> Planned {
    Ok(json!({ "review": review, "work": employer.work(&job).await?, "job": job }))
}
