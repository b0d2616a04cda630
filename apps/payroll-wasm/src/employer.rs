//! What the employer's page can ask of a firm.

use alloy_primitives::Address;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, from_str, from_value, json};
use veilpay_payroll_client::{
    Backing, Employer, Firm, Founding, Host, Job, PayPeriod, Prepared, Progress, Proposal,
    abi::{Contract, Rates},
};
use veilpay_payroll_rules::Rate;
use wasm_bindgen::prelude::*;

use crate::{Json, host::Page, json};

const APPROVAL_VALID_S: u64 = 3_600;

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Request {
    Name(()),
    Staff(()),
    Terms(Vec<Address>),
    Debt(Address),
    Treasury(()),
    Totals(u32),
    Register(PayPeriod),
    Years(u16),
    Outsiders(()),
    Fund(()),
    TakeDeposits(()),
    Revoke(Address),
    /// Does it, or gives its proposal if the firm has a second approver. With the version of the terms that its
    /// review showed, it does so only under those.
    Apply(Order, Option<u64>),
    Countersign(Order, Proposal),
    /// Sends a proposal that has its second approval.
    Finish(Order, Proposal),
    /// The sender's agreement to this employer and this second approver.
    Consent(Address, Option<Address>, Address),
}

/// A job, or what a second approver could not read in one: its bare calls.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Order {
    Rates(Percents),
    Year(u16),
    CloseDebt(Address),
    Payees([Address; 6]),
    Job(Job),
}

#[derive(Clone, Serialize, Deserialize)]
struct Percents([String; 4]);

impl Percents {
    fn rates(self) -> Result<Rates, JsError> {
        let [federal, state, social, retirement] = self.0.map(|it| it.parse().map(|Rate(points)| points));
        Ok(Rates { federal: federal?, state: state?, social: social?, retirement: retirement? })
    }
}

impl Order {
    fn job(self) -> Result<Job, JsError> {
        Ok(match self {
            Self::Rates(percents) => Job::call(Contract::setRatesCall { next: percents.rates()? }),
            Self::Year(next) => Job::call(Contract::startYearCall { next }),
            Self::CloseDebt(account) => Job::call(Contract::closeDebtCall { account }),
            Self::Payees(next) => Job::call(Contract::setPayeesCall { next }),
            Self::Job(job) => job,
        })
    }
}

/// Reads the file that carries an order to a second approver and back, and says what it does.
#[wasm_bindgen]
pub fn read_request(file: &str) -> Json {
    let mut fields: Map<_, _> = from_str(file)?;
    let written = fields.remove("order").unwrap_or_default();
    let (order, proposal): (_, Proposal) =
        (Order::deserialize(&written)?, from_value(Value::Object(fields))?);
    if json!(order) != written {
        return Err(JsError::new("its order has something that this page would not have written"));
    }
    json(json!({ "order": written, "proposal": proposal, "description": order.job()?.describe()? }))
}

/// Answers one request of an officer, or of somebody who is to become one.
#[wasm_bindgen]
pub async fn as_employer(page: Page, firm: String, request: String) -> Json {
    let employer = Employer::new(Firm::open(page.clone(), firm.parse()?).await?);
    match from_str(&request)? {
        Request::Name(()) => json(employer.name().await?),
        Request::Staff(()) => json(employer.staff().await?),
        Request::Terms(workers) => json(employer.terms(&workers).await?),
        Request::Debt(worker) => json(employer.debt(worker).await?),
        Request::Treasury(()) => json(employer.funds().await?),
        Request::Totals(run) => json(employer.totals(run).await?),
        Request::Register(period) => json(employer.register(&period).await?),
        Request::Years(year) => json(employer.years(year).await?),
        Request::Outsiders(()) => json(employer.outsiders().await?),
        Request::Fund(()) => {
            employer.lift_holds().await?;
            employer.fund().await.map(json)?
        }
        Request::TakeDeposits(()) => employer.take_deposits().await.map(json)?,
        Request::Revoke(outsider) => json(employer.revoke(outsider).await?),
        Request::Apply(order, reviewed) => {
            let (job, is_alone) =
                (order.clone().job()?, employer.firm().summary().await?.officers.approver.is_zero());
            let prepared =
                employer.prepare(&job, if is_alone { APPROVAL_VALID_S } else { Proposal::VALID_S }).await?;
            // Read afterwards, so that the approval is for no later version than this one.
            let version = employer.firm().summary().await?.termsVersion;
            if reviewed.is_some_and(|it| it != version) {
                return Err(JsError::new(
                    "nothing was sent: the staff or the terms have changed since the review, so choose the file again",
                ));
            }
            if !is_alone && prepared.steps() != 0 {
                return json(
                    json!({ "steps": prepared.steps(), "proposal": prepared.proposal, "order": order }),
                );
            }
            send(&page, &employer, &job, &prepared).await
        }
        Request::Countersign(order, mut proposal) => {
            employer.countersign(&order.job()?, &mut proposal).await?;
            json(proposal)
        }
        Request::Finish(order, proposal) => {
            let job = order.job()?;
            send(&page, &employer, &job, &employer.resume(&job, proposal).await?).await
        }
        Request::Consent(next, approver, reader) => {
            let reader = (next == page.sender()).then_some(reader);
            json(page.sign(page.sender(), &employer.consent(next, approver, reader).await?).await?)
        }
    }
}

async fn send(page: &Page, employer: &Employer<Page>, job: &Job, prepared: &Prepared) -> Json {
    // The page learns from this how much gas it will need.
    page.report(Progress { done: 0, total: prepared.steps() });
    employer.send(job, prepared, |progress| page.report(progress)).await?;
    json(json!({ "steps": prepared.steps() }))
}

#[derive(Deserialize)]
#[serde(untagged)]
enum NewFirm {
    Fresh { name: String, reader: Address, year: u16, rates: Box<Percents>, backing: Option<Backing> },
    Successor { name: String, reader: Address, predecessor: Address },
}

fn founding(firm: &str) -> Result<(Founding, String), JsError> {
    Ok(match from_str(firm)? {
        NewFirm::Fresh { name, reader, year, rates, backing } => {
            // Or two firms of one employer that differ only in their names would be one.
            let reference = name.clone();
            (Founding { rates: rates.rates()?, year, reader, predecessor: None, reference, backing }, name)
        }
        NewFirm::Successor { name, reader, predecessor } => (Founding::succeeding(predecessor, reader), name),
    })
}

/// The address that [`create`] gives a firm.
#[wasm_bindgen]
pub fn address_of(page: Page, firm: &str) -> Json {
    json(founding(firm)?.0.creation(&page.network(), page.sender()).0)
}

/// Creates a firm for the page's sender.
#[wasm_bindgen]
pub async fn create(page: Page, firm: String) -> Json {
    let (founding, name) = founding(&firm)?;
    json(Employer::create(page, &founding, &name).await?.firm().address())
}
