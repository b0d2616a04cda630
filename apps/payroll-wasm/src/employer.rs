//! What the employer's page can ask of a firm.

use alloy_primitives::Address;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, from_str, from_value, json};
use veilpay_payroll_client::{
    Backing, Due, Employer, Firm, Founding, Host, Job, PayPeriod, Proposal, Submitted, Waiting,
    abi::{Contract, Rates},
};
use veilpay_payroll_rules::{Cents, Rate};
use wasm_bindgen::prelude::*;

use crate::{Json, host::Page, json};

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
    Release(Due),
    CallOff(Waiting),
    Cancel(Proposal),
    DepositReference(Cents, String),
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
    let report = |progress| page.report(progress);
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
        Request::Release(seen) => employer.release(&seen).await.map(json)?,
        Request::CallOff(seen) => employer.call_off(seen).await.map(json)?,
        Request::Cancel(proposal) => employer.cancel(&proposal).await.map(json)?,
        Request::DepositReference(cents, reference) => {
            employer.deposit_reference(cents, &reference).await.map(json)?
        }
        Request::TakeDeposits(()) => {
            let has_some = employer.has_deposits().await?;
            employer.take_deposits().await?;
            let _ = employer.leave_proof().await;
            json(has_some)
        }
        Request::Revoke(outsider) => json(employer.revoke(outsider).await?),
        Request::Apply(order, reviewed) => {
            match employer.submit(&order.clone().job()?, None, reviewed, report).await? {
                Submitted::Sent(sent) => json(json!({ "steps": sent.steps })),
                Submitted::Proposed(it) => {
                    json(json!({ "steps": it.steps(), "proposal": it.proposal, "order": order }))
                }
            }
        }
        Request::Countersign(order, mut proposal) => {
            employer.countersign(&order.job()?, &mut proposal).await?;
            json(proposal)
        }
        Request::Finish(order, proposal) => {
            let job = order.job()?;
            let sent = employer.send(&job, &employer.resume(&job, proposal).await?, report).await?;
            json(json!({ "steps": sent.steps }))
        }
        Request::Consent(next, approver, reader) => {
            let reader = (next == page.sender()).then_some(reader);
            json(page.sign(page.sender(), &employer.consent(next, approver, reader).await?).await?)
        }
    }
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
