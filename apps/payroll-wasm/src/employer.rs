//! What the employer's page can ask of a firm.

use alloy_primitives::{Address, Bytes};
use serde::{Deserialize, Serialize};
use serde_json::from_str;
use ts_rs::TS;
use veilpay_payroll_client::{
    Backing, Cancellation, Check, Cost, Due, Employer, Enrolment, Error, Examined, Firm, Founding, Funds,
    History, Host, Job, Order, PayPeriod, Percents, ProposalFile, ProposalStatus, RegisterLine, StaffMember,
    Submitted, Totals, Waiting, YearLine,
};
use veilpay_payroll_rules::{Cents, Hex, Micros, Raise};
use wasm_bindgen::prelude::*;

use crate::{Json, host::Page, json};

#[derive(Deserialize, TS)]
#[serde(rename_all = "snake_case")]
#[ts(rename = "EmployerRequest")]
pub(crate) enum Request {
    Name(()),
    Staff(()),
    PresentStaff(()),
    Terms(#[ts(as = "Vec<Hex>")] Vec<Address>),
    /// With their links, if it has the address of the pages.
    Enrolments(Option<String>),
    PlanNewLinks(#[ts(as = "Vec<Hex>")] Vec<Address>),
    /// For this staff number.
    PlanFreshStart(String),
    Debt(#[ts(as = "Hex")] Address),
    Treasury(()),
    Totals(u32),
    Register(PayPeriod),
    Reversed(PayPeriod),
    Years(u16),
    /// For days as a person writes them, such as `2027-Q1`.
    History(String),
    Outsiders(()),
    Cost(Due),
    Release(Due),
    ShowWithdrawal(()),
    CallOff(Waiting),
    Status(ProposalFile),
    Cancel(ProposalFile),
    DepositReference(Cents, String),
    TakeDeposits(()),
    /// For the visitor's own office.
    NameSpare {
        #[ts(as = "Option<Hex>")]
        spare: Option<Address>,
        tokens_follow: bool,
    },
    /// To the spare that the other officer has named.
    AgreeToSpare(#[ts(as = "Hex")] Address),
    /// Puts the visitor in the place of the officer who named it.
    TakeOver {
        #[ts(as = "Hex")]
        reader: Address,
    },
    Revoke(#[ts(as = "Hex")] Address),
    /// Does it, or gives its proposal if the firm has a second approver. With the version of the terms that its
    /// review showed, it does so only under those. That review's Checks go to the approver.
    Apply(Order, Option<u64>, Vec<Check>),
    /// Opens the text of a request with this key, or with the firm's reader, and says what it does.
    Describe(String, #[ts(as = "Option<Hex>")] Option<Address>),
    Countersign(ProposalFile, #[ts(as = "Hex")] Address),
    /// Sends a proposal that has its second approval.
    Finish(ProposalFile),
    /// The sender's agreement to this employer and this second approver.
    Consent(#[ts(as = "Hex")] Address, #[ts(as = "Option<Hex>")] Option<Address>, #[ts(as = "Hex")] Address),
}

type SalaryAndLimit = (Cents, Option<Cents>);

/// Each has the name of its request.
#[derive(Serialize, TS)]
#[serde(rename_all = "snake_case")]
#[ts(rename = "EmployerAnswer")]
pub(crate) enum Answer {
    Name(String),
    Staff(Vec<StaffMember>),
    /// Each with its salary and limit, and the raise that waits.
    PresentStaff(Vec<(StaffMember, SalaryAndLimit, Option<Raise>)>),
    Terms(Vec<(Cents, Option<Cents>)>),
    Enrolments(Vec<Enrolment>),
    PlanNewLinks(Job),
    PlanFreshStart(Job),
    Debt(Option<Micros>),
    Treasury(Funds),
    Totals(Totals),
    Register(Vec<RegisterLine>),
    Reversed(Vec<RegisterLine>),
    Years(Vec<YearLine>),
    History(Box<History>),
    Outsiders(#[ts(as = "Vec<Hex>")] Vec<Address>),
    Cost(Cost),
    Release(()),
    ShowWithdrawal(()),
    CallOff(()),
    Status(ProposalStatus),
    Cancel(Cancellation),
    /// With the colleagues who may have used it.
    DepositReference(#[ts(as = "(String, Vec<Hex>)")] (String, Vec<Address>)),
    /// Whether there were any.
    TakeDeposits(bool),
    /// The other officer, if that must agree first.
    NameSpare(#[ts(as = "Option<Hex>")] Option<Address>),
    AgreeToSpare(()),
    TakeOver(()),
    /// Whether the outsider held anything.
    Revoke(bool),
    Apply(Applied),
    Describe(Box<Described>),
    Countersign(ProposalFile),
    Finish(Applied),
    Consent(#[ts(as = "Hex")] Bytes),
}

/// With no steps, all of it had been done before. With a proposal, nothing was sent yet.
#[derive(Serialize, TS)]
pub(crate) struct Applied {
    steps: usize,
    proposal: Option<ProposalFile>,
}

#[derive(Serialize, TS)]
pub(crate) struct Described {
    proposal: ProposalFile,
    #[serde(flatten)]
    examined: Examined,
}

/// Answers one request of an officer, or of somebody who is to become one.
#[wasm_bindgen]
pub async fn as_employer(page: Page, firm: String, request: String) -> Json {
    let employer = Employer::new(Firm::open(page.clone(), firm.parse()?).await?);
    let report = |progress| page.report(progress);
    json(match from_str(&request)? {
        Request::Name(()) => Answer::Name(employer.name().await?),
        Request::Staff(()) => Answer::Staff(employer.staff().await?),
        Request::PresentStaff(()) => {
            let staff = employer.staff_with_terms(|it| it.is_employed).await?.into_iter();
            Answer::PresentStaff(Vec::from_iter(staff.map(|(it, terms)| {
                let raise = it.next_salary(terms.0);
                (it, terms, raise)
            })))
        }
        Request::Terms(workers) => Answer::Terms(employer.terms(&workers).await?),
        Request::Enrolments(pages) => Answer::Enrolments(employer.enrolments(pages.as_deref()).await?),
        Request::PlanNewLinks(workers) => Answer::PlanNewLinks(employer.plan_new_links(&workers).await?),
        Request::PlanFreshStart(number) => Answer::PlanFreshStart(employer.plan_fresh_start(&number).await?),
        Request::Debt(worker) => Answer::Debt(employer.debt(worker).await?),
        Request::Treasury(()) => Answer::Treasury(employer.funds().await?),
        Request::Totals(run) => Answer::Totals(employer.totals(run).await?),
        Request::Register(period) => Answer::Register(employer.register(&period).await?),
        Request::Reversed(period) => Answer::Reversed(employer.reversed_payments(&period).await?),
        Request::Years(year) => Answer::Years(employer.years(year, &Default::default()).await?),
        Request::History(days) => {
            let days = days.parse().map_err(|_| {
                JsError::new("write the days like 2027-Q1, 2027-01 or 2027-01-01..2027-06-30, up to a year")
            })?;
            Answer::History(employer.history(days).await?.into())
        }
        Request::Outsiders(()) => Answer::Outsiders(employer.outsiders().await?),
        Request::Cost(seen) => Answer::Cost(employer.cost_of(&seen).await?),
        Request::Release(seen) => employer.release(&seen).await.map(Answer::Release)?,
        Request::ShowWithdrawal(()) => employer.show_withdrawal().await.map(Answer::ShowWithdrawal)?,
        Request::CallOff(seen) => employer.call_off(seen).await.map(Answer::CallOff)?,
        Request::Status(file) => Answer::Status(employer.status_of(&file).await?),
        Request::Cancel(file) => Answer::Cancel(employer.cancel_file(&file).await?),
        Request::DepositReference(cents, reference) => {
            employer.deposit_reference(cents, &reference).await.map(Answer::DepositReference)?
        }
        Request::TakeDeposits(()) => {
            let has_some = employer.has_deposits().await?;
            employer.take_deposits().await?;
            let _ = employer.leave_proof().await;
            Answer::TakeDeposits(has_some)
        }
        Request::NameSpare { spare, tokens_follow } => {
            employer.name_spare(spare, tokens_follow).await.map(Answer::NameSpare)?
        }
        Request::AgreeToSpare(spare) => employer.agree_to_spare(spare).await.map(Answer::AgreeToSpare)?,
        Request::TakeOver { reader } => employer.take_over(reader).await.map(Answer::TakeOver)?,
        Request::Revoke(outsider) => Answer::Revoke(employer.revoke(outsider).await?),
        Request::Apply(order, reviewed, checks) => {
            match employer.submit(&order.clone().job()?, None, reviewed, report).await? {
                Submitted::Sent(sent) => Answer::Apply(Applied { steps: sent.steps, proposal: None }),
                Submitted::Proposed(it) => {
                    let file = employer.propose(&order, &it, checks).await?;
                    Answer::Apply(Applied { steps: it.steps(), proposal: Some(file) })
                }
            }
        }
        Request::Describe(text, key) => {
            let proposal = from_str(&text).map_err(|_| Error::NoOrder)?;
            Answer::Describe(Described { examined: employer.examine(&proposal, key).await?, proposal }.into())
        }
        Request::Countersign(mut file, key) => {
            let (mut proposal, order) = employer.open_order(&file, Some(key)).await?;
            employer.countersign(&order.job()?, &mut proposal).await?;
            file.countersignature = proposal.countersignature;
            Answer::Countersign(file)
        }
        Request::Finish(file) => {
            let (proposal, order) = employer.open_order(&file, None).await?;
            let sent = employer.finish(&order.job()?, proposal, report).await?;
            Answer::Finish(Applied { steps: sent.steps, proposal: None })
        }
        Request::Consent(next, approver, reader) => {
            let reader = (next == page.sender()).then_some(reader);
            Answer::Consent(page.sign(page.sender(), &employer.consent(next, approver, reader).await?).await?)
        }
    })
}

#[derive(Deserialize, TS)]
#[serde(untagged)]
pub(crate) enum NewFirm {
    Fresh {
        name: String,
        #[ts(as = "Hex")]
        reader: Address,
        year: u16,
        rates: Box<Percents>,
        #[ts(optional)]
        backing: Option<Backing>,
    },
    Successor {
        name: String,
        #[ts(as = "Hex")]
        reader: Address,
        #[ts(as = "Hex")]
        predecessor: Address,
    },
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
