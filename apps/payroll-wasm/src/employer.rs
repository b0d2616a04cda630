//! What the employer's page can ask of a firm.

use alloy_primitives::{Address, Bytes};
use serde::{Deserialize, Serialize};
use serde_json::{from_str, json};
use ts_rs::TS;
use veilpay_payroll_client::{
    Backing, Description, Due, Employer, Firm, Founding, Funds, Host, Job, PayPeriod, Proposal, ProposalFile,
    RegisterLine, StaffMember, Submitted, Totals, Waiting, YearLine,
    abi::{Contract, Rates},
};
use veilpay_payroll_rules::{Cents, Hex, Micros, Rate};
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
    Debt(#[ts(as = "Hex")] Address),
    Treasury(()),
    Totals(u32),
    Register(PayPeriod),
    Years(u16),
    Outsiders(()),
    Release(Due),
    ShowWithdrawal(()),
    CallOff(Waiting),
    Cancel(ProposalFile),
    DepositReference(Cents, String),
    TakeDeposits(()),
    /// For the visitor's own office.
    NameSpare {
        #[ts(as = "Option<Hex>")]
        spare: Option<Address>,
        tokens_follow: bool,
    },
    /// Puts the visitor in the place of the officer who named it.
    TakeOver {
        #[ts(as = "Hex")]
        reader: Address,
    },
    Revoke(#[ts(as = "Hex")] Address),
    /// Does it, or gives its proposal if the firm has a second approver. With the version of the terms that its
    /// review showed, it does so only under those.
    Apply(Order, Option<u64>),
    /// Opens the text of a request with this key, or with the firm's reader, and says what it does.
    Describe(String, #[ts(as = "Option<Hex>")] Option<Address>),
    Countersign(ProposalFile, #[ts(as = "Hex")] Address),
    /// Sends a proposal that has its second approval.
    Finish(ProposalFile),
    /// The sender's agreement to this employer and this second approver.
    Consent(#[ts(as = "Hex")] Address, #[ts(as = "Option<Hex>")] Option<Address>, #[ts(as = "Hex")] Address),
}

/// Each has the name of its request.
#[derive(Serialize, TS)]
#[serde(rename_all = "snake_case")]
#[ts(rename = "EmployerAnswer")]
pub(crate) enum Answer {
    Name(String),
    Staff(Vec<StaffMember>),
    /// Each with its salary and limit.
    PresentStaff(Vec<(StaffMember, (Cents, Option<Cents>))>),
    Terms(Vec<(Cents, Option<Cents>)>),
    Debt(Option<Micros>),
    Treasury(Funds),
    Totals(Totals),
    Register(Vec<RegisterLine>),
    Years(Vec<YearLine>),
    Outsiders(#[ts(as = "Vec<Hex>")] Vec<Address>),
    Release(()),
    ShowWithdrawal(()),
    CallOff(()),
    Cancel(()),
    /// With the colleagues who may have used it.
    DepositReference(#[ts(as = "(String, Vec<Hex>)")] (String, Vec<Address>)),
    /// Whether there were any.
    TakeDeposits(bool),
    NameSpare(()),
    TakeOver(()),
    /// Whether the outsider held anything.
    Revoke(bool),
    Apply(Applied),
    Describe(Described),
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
    order: Order,
    proposal: ProposalFile,
    description: Description,
}

/// A job, or what a second approver could not read in one: its bare calls.
#[derive(Clone, Serialize, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Order {
    Rates(Percents),
    Year(u16),
    CloseDebt(#[ts(as = "Hex")] Address),
    Payees(#[ts(as = "Vec<Hex>")] [Address; 6]),
    Job(Job),
}

#[derive(Clone, Serialize, Deserialize, TS)]
#[ts(type = "string[]")]
pub(crate) struct Percents([String; 4]);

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

/// Opens the file that carries an order to a second approver and back.
async fn open(
    employer: &Employer<Page>,
    file: &ProposalFile,
    key: Option<Address>,
) -> Result<(Proposal, Order), JsError> {
    let (proposal, written) = employer.open_proposal(file, key).await?;
    match Order::deserialize(&written) {
        Ok(order) if json!(order) == written => Ok((proposal, order)),
        _ => Err(no_request()),
    }
}

fn no_request() -> JsError {
    JsError::new("that file is not a request that this page has saved")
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
            Answer::PresentStaff(employer.staff_with_terms(|it| it.is_employed).await?)
        }
        Request::Terms(workers) => Answer::Terms(employer.terms(&workers).await?),
        Request::Debt(worker) => Answer::Debt(employer.debt(worker).await?),
        Request::Treasury(()) => Answer::Treasury(employer.funds().await?),
        Request::Totals(run) => Answer::Totals(employer.totals(run).await?),
        Request::Register(period) => Answer::Register(employer.register(&period).await?),
        Request::Years(year) => Answer::Years(employer.years(year, &Default::default()).await?),
        Request::Outsiders(()) => Answer::Outsiders(employer.outsiders().await?),
        Request::Release(seen) => employer.release(&seen).await.map(Answer::Release)?,
        Request::ShowWithdrawal(()) => employer.show_withdrawal().await.map(Answer::ShowWithdrawal)?,
        Request::CallOff(seen) => employer.call_off(seen).await.map(Answer::CallOff)?,
        Request::Cancel(file) => employer.cancel(&file.outline()).await.map(Answer::Cancel)?,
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
        Request::TakeOver { reader } => employer.take_over(reader).await.map(Answer::TakeOver)?,
        Request::Revoke(outsider) => Answer::Revoke(employer.revoke(outsider).await?),
        Request::Apply(order, reviewed) => {
            match employer.submit(&order.clone().job()?, None, reviewed, report).await? {
                Submitted::Sent(sent) => Answer::Apply(Applied { steps: sent.steps, proposal: None }),
                Submitted::Proposed(it) => {
                    let file = employer.seal_proposal(&it.proposal, &json!(order)).await?;
                    Answer::Apply(Applied { steps: it.steps(), proposal: Some(file) })
                }
            }
        }
        Request::Describe(text, key) => {
            let file = from_str(&text).map_err(|_| no_request())?;
            let (_, order) = open(&employer, &file, key).await?;
            Answer::Describe(Described {
                description: order.clone().job()?.describe()?,
                order,
                proposal: file,
            })
        }
        Request::Countersign(mut file, key) => {
            let (mut proposal, order) = open(&employer, &file, Some(key)).await?;
            employer.countersign(&order.job()?, &mut proposal).await?;
            file.countersignature = proposal.countersignature;
            Answer::Countersign(file)
        }
        Request::Finish(file) => {
            let (proposal, order) = open(&employer, &file, None).await?;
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
