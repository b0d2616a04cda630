//! What the worker's page can ask of a firm.

use alloy_primitives::{Address, B256};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use serde_json::from_str;
use ts_rs::TS;
use veilpay_payroll_client::{Error, Firm, Names, PayPeriod, Payslip, Worker, abi::Contract};
use veilpay_payroll_rules::{Cents, Hex, Micros};
use wasm_bindgen::prelude::*;

use crate::{Json, firm::given, host::Page, json};

#[derive(Deserialize, TS)]
#[serde(rename_all = "snake_case")]
#[ts(rename = "WorkerRequest")]
pub(crate) enum Request {
    /// Nothing, if the visitor was never hired.
    Record(()),
    Names(()),
    Postings(usize),
    Payslip {
        #[ts(as = "Hex")]
        net: B256,
        is_reversal: bool,
    },
    Headroom(()),
    Owed(()),
    Uncollected(()),
    Collect(()),
    Advance(Cents, String),
    NameSpare {
        #[ts(as = "Option<Hex>")]
        spare: Option<Address>,
        tokens_follow: Option<bool>,
    },
    /// Takes over from the worker whose key is lost.
    Recover {
        #[ts(as = "Hex")]
        lost: Address,
        #[ts(as = "Hex")]
        reader: Address,
        are_lost: bool,
    },
}

/// Each has the name of its request.
#[derive(Serialize, TS)]
#[serde(rename_all = "snake_case")]
#[ts(rename = "WorkerAnswer")]
pub(crate) enum Answer {
    Record(Option<WorkerRecord>),
    Names(Names),
    Postings(Vec<Posting>),
    Payslip(Box<Payslip>),
    Headroom(Headroom),
    Owed(Option<Micros>),
    Uncollected(Micros),
    /// What this request moved into the token.
    Collect(Micros),
    /// Whether this request drew it.
    Advance(bool),
    NameSpare(()),
    /// The former keys that may still hold tokens.
    Recover(#[ts(as = "Vec<Hex>")] Vec<Address>),
}

#[derive(Serialize, TS)]
pub(crate) struct WorkerRecord {
    /// The address that was hired.
    #[ts(as = "Hex")]
    account: Address,
    #[ts(as = "Hex")]
    owner: Address,
    #[ts(as = "Hex")]
    reader: Address,
    #[ts(as = "Option<Hex>")]
    recovery: Option<Address>,
    is_employed: bool,
    has_limit: bool,
    has_debt: bool,
    has_repaid: bool,
    /// What no pay has withheld, in basis points of the debt.
    share_owed: u16,
    credit_version: u64,
    paid_at: u64,
}

#[derive(Serialize, TS)]
pub(crate) struct Posting {
    run: u32,
    block: u64,
    is_reversal: bool,
    is_taken_back: bool,
    /// It rises whenever its year to date changes.
    corrections: usize,
    #[ts(as = "Hex")]
    net: B256,
    period: PayPeriod,
}

#[derive(Serialize, TS)]
pub(crate) struct Headroom {
    dollars: Micros,
    version: u64,
}

/// Answers one request of the page's visitor: for itself, or for the worker `hired_as`, whom it has taken over from.
#[wasm_bindgen]
pub async fn as_worker(page: Page, firm: String, request: String, hired_as: Option<String>) -> Json {
    let (visitor, firm) = (page.visitor(), Firm::open(page, firm.parse()?).await?);
    let (request, address) = match from_str(&request)? {
        request @ Request::Recover { lost, .. } => (request, lost),
        other => (other, hired_as.map_or(Ok(visitor), |it| it.parse())?),
    };
    let worker = match Worker::open(firm.clone(), address).await {
        Err(Error::NotAWorker(_)) if matches!(request, Request::Record(())) => {
            return json(Answer::Record(None));
        }
        worker => worker?,
    };
    json(match request {
        Request::Record(()) => {
            let (it, paid_at) = futures::try_join!(worker.record(), worker.posted_at())?;
            Answer::Record(Some(WorkerRecord {
                account: worker.account(),
                owner: it.owner,
                reader: it.reader,
                recovery: given(it.recovery),
                is_employed: it.isEmployed,
                has_limit: !it.limit.is_zero(),
                has_debt: it.advances != 0,
                has_repaid: !it.repaidIn.is_zero(),
                share_owed: it.shareOwed,
                credit_version: it.creditVersion.to::<u64>(),
                paid_at,
            }))
        }
        Request::Names(()) => Answer::Names(worker.names().await?),
        Request::Postings(count) => {
            let postings = worker.postings(count).await?;
            let runs = try_join_all(postings.iter().map(|it| firm.run_of(it))).await?;
            Answer::Postings(Vec::from_iter(postings.iter().zip(runs).map(|(it, run)| Posting {
                run: it.run,
                block: it.block(),
                is_reversal: it.is_reversal,
                is_taken_back: it.is_taken_back(),
                corrections: it.corrections(),
                net: it.net(),
                period: PayPeriod::of(&run),
            })))
        }
        Request::Payslip { net, is_reversal } => {
            let posting = worker.find(|it| (it.net(), it.is_reversal) == (net, is_reversal)).await?;
            let posting = posting.ok_or(Error::NoPayment(worker.account()))?;
            Answer::Payslip(worker.payslip(&posting).await?.into())
        }
        Request::Headroom(()) => {
            // Read first, so that it is never newer than the headroom that the worker is shown.
            let credit = firm.view(Contract::creditOfCall { account: worker.account() }).await?;
            let dollars = match worker.headroom().await {
                Err(Error::Refused(Contract::ContractErrors::RepaymentDue(_))) => Err(JsError::new(
                    "your last pay repays an advance, so you can draw again once your employer has released it",
                ))?,
                headroom => headroom?,
            };
            Answer::Headroom(Headroom { dollars, version: credit.creditVersion.to::<u64>() })
        }
        Request::Owed(()) => Answer::Owed(worker.owed().await?),
        Request::Uncollected(()) => Answer::Uncollected(worker.uncollected().await?),
        Request::Collect(()) => Answer::Collect(worker.collect().await?),
        Request::Advance(cents, reference) => Answer::Advance(worker.advance(cents, &reference).await?),
        Request::NameSpare { spare, tokens_follow } => {
            worker.name_spare(spare, tokens_follow).await.map(Answer::NameSpare)?
        }
        Request::Recover { reader, are_lost, .. } => {
            Answer::Recover(worker.recover(visitor, reader, are_lost).await?)
        }
    })
}
