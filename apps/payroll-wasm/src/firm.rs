//! What an auditor, a tax authority or anybody can ask of a firm.

use alloy_primitives::{Address, B256, aliases::U24};
use alloy_sol_types::SolEvent;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use serde_json::from_str;
use ts_rs::TS;
use veilpay_payroll_client::{
    Due, Employer, Error, Firm, Host, HostError, PayPeriod, SpareOf, Taxes, Totals, Unpaid, abi::Contract,
};
use veilpay_payroll_rules::{Hex, Micros, Rate, WaitingTax};
use wasm_bindgen::prelude::*;

use crate::{Json, host::Page, json};

#[derive(Deserialize, TS)]
#[serde(rename_all = "snake_case")]
#[ts(rename = "PublicRequest")]
pub(crate) enum Request {
    Summary(()),
    Runs(()),
    Due(()),
    /// What was sent to the firm, and is not in its treasury yet: a public sum, and a count of secret ones.
    Arrived(#[ts(as = "Hex")] Address),
    WaitingTaxes(()),
    /// Those of the employer and of the second approver.
    Spares(()),
    /// Those that the other officer has yet to agree to.
    WaitingSpares(()),
    /// What to tell an officer whose spare is from before a restore of the ledger.
    OfficersRevival(#[ts(as = "Hex")] Address),
    /// The same for the worker that was hired as this address.
    WorkersRevival(#[ts(as = "Hex")] Address),
    Unpaid(PayPeriod),
    /// The keys of the worker that an address was hired as, or has recovered, if any.
    Keys(#[ts(as = "Hex")] Address),
    /// The address that was hired in place of this one, if it was mistyped.
    Mistyped(#[ts(as = "Hex")] Address),
    /// The keys of the workers that name this address as their spare.
    SpareFor(#[ts(as = "Hex")] Address),
    /// Each run that the sender may audit, with the block of its latest grant.
    Granted(()),
    Audit(u32),
    Taxes(#[ts(as = "Hex")] Address, u16),
    /// Of a copy of a worker's year, with the block of its grant.
    SinceGrant(#[ts(as = "Hex")] Address, u16, u64),
    /// Why it looks too early to start this tax year, if it does.
    EarlyYear(u16),
}

/// Each has the name of its request.
#[derive(Serialize, TS)]
#[serde(rename_all = "snake_case")]
#[ts(rename = "PublicAnswer")]
pub(crate) enum Answer {
    Summary(Summary),
    Runs(Vec<Run>),
    Due(Due),
    Arrived((Micros, usize)),
    WaitingTaxes(Vec<WaitingTax>),
    Spares(#[ts(as = "(Option<Hex>, Option<Hex>)")] [Option<Address>; 2]),
    WaitingSpares(#[ts(as = "(Option<Hex>, Option<Hex>)")] [Option<Address>; 2]),
    OfficersRevival(Option<String>),
    WorkersRevival(Option<String>),
    Unpaid(Unpaid),
    Keys(Option<Keys>),
    Mistyped(#[ts(as = "Option<Hex>")] Option<Address>),
    SpareFor(#[ts(as = "Vec<Hex>")] Vec<Address>),
    Granted(Vec<(u32, u64)>),
    Audit(Totals),
    Taxes(Taxes),
    SinceGrant((Option<u32>, bool)),
    EarlyYear(Option<String>),
}

#[derive(Serialize, TS)]
pub(crate) struct Summary {
    #[ts(as = "Hex")]
    employer: Address,
    #[ts(as = "Option<Hex>")]
    approver: Option<Address>,
    #[ts(as = "Hex")]
    reader: Address,
    year: u16,
    /// In percent: federal, state, social security and retirement.
    rates: [String; 4],
    terms_version: u64,
    runs: u32,
    funded_runs: u32,
    /// It changes with every deposit, payment and reversal.
    #[ts(as = "Hex")]
    treasury: B256,
    /// The firm of the first release that this one took over from.
    #[ts(as = "Option<Hex>")]
    predecessor: Option<Address>,
    is_moving: bool,
    /// The first day after that move, counted from 1970.
    first_day: u16,
    /// The token that it pays in. Without one it only keeps books.
    #[ts(as = "Option<Hex>")]
    token: Option<Address>,
    /// A new credit limit or a withdrawal waits for the next release.
    awaits_funding: bool,
    /// Members whose limits are from before the token, and not set aside yet.
    unreserved: u32,
}

#[derive(Serialize, TS)]
pub(crate) struct Run {
    run: u32,
    period: PayPeriod,
    year: u16,
    is_itemised: bool,
    booked_at: u64,
}

#[derive(Serialize, TS)]
pub(crate) struct Keys {
    #[ts(as = "Hex")]
    account: Address,
    #[ts(as = "Hex")]
    owner: Address,
    #[ts(as = "Hex")]
    reader: Address,
}

/// Answers one request of the page's sender.
#[wasm_bindgen]
pub async fn as_anyone(page: Page, firm: String, request: String) -> Json {
    let (sender, firm) = (page.sender(), Firm::open(page.clone(), firm.parse()?).await?);
    json(match from_str(&request)? {
        Request::Summary(()) => {
            let it = firm.summary().await?;
            let rates = [it.rates.federal, it.rates.state, it.rates.social, it.rates.retirement];
            Answer::Summary(Summary {
                employer: it.officers.employer,
                approver: given(it.officers.approver),
                reader: it.officers.reader,
                year: it.year,
                rates: rates.map(|points| Rate(points).to_string()),
                terms_version: it.termsVersion,
                runs: it.runs.to::<u32>(),
                funded_runs: it.fundedRuns.to::<u32>(),
                treasury: it.treasury,
                predecessor: given(it.predecessor),
                is_moving: it.isMoving,
                first_day: it.firstDay,
                token: given(it.token),
                awaits_funding: it.awaitsFunding,
                unreserved: it.unreserved,
            })
        }
        Request::Runs(()) => {
            Answer::Runs(Vec::from_iter(firm.runs().await?.iter().map(|&(run, ref it)| Run {
                run,
                period: PayPeriod::of(it),
                year: it.year,
                is_itemised: it.isItemised,
                booked_at: it.bookedAt.to::<u64>(),
            })))
        }
        Request::Due(()) => Answer::Due(firm.due().await?),
        Request::Arrived(token) => Answer::Arrived(firm.credits_of(token, firm.address()).await?),
        Request::WaitingTaxes(()) => Answer::WaitingTaxes(firm.waiting_taxes().await?),
        Request::WaitingSpares(()) => Answer::WaitingSpares(Employer::new(firm).waiting_spares().await?),
        Request::Spares(()) => Answer::Spares(Employer::new(firm).spares().await?),
        Request::OfficersRevival(officer) => {
            Answer::OfficersRevival(firm.revival(SpareOf::Officer(officer)).await?.map(|it| it.to_string()))
        }
        Request::WorkersRevival(account) => {
            Answer::WorkersRevival(firm.revival(SpareOf::Worker(account)).await?.map(|it| it.to_string()))
        }
        Request::Unpaid(period) => Answer::Unpaid(firm.staff_without(&period).await?),
        Request::Keys(address) => match firm.account_of(address).await {
            Err(Error::NotAWorker(_)) => Answer::Keys(None),
            account => {
                let (account, it) = (account?, firm.worker(address).await?);
                Answer::Keys(Some(Keys { account, owner: it.owner, reader: it.reader }))
            }
        },
        Request::Mistyped(key) => Answer::Mistyped(firm.mistyped(key).await?),
        Request::SpareFor(key) => Answer::SpareFor(firm.spare_for(key).await?),
        Request::Granted(()) => Answer::Granted(granted(&page, &firm).await?),
        Request::Audit(run) => Answer::Audit(firm.audit(sender, run).await?),
        Request::Taxes(worker, year) => Answer::Taxes(firm.taxes(sender, worker, year).await?),
        Request::SinceGrant(worker, year, block) => {
            Answer::SinceGrant(firm.since_grant(worker, year, block).await?)
        }
        Request::EarlyYear(next) => Answer::EarlyYear(firm.doubt_about_year(next).await?),
    })
}

async fn granted(page: &Page, firm: &Firm<Page>) -> Result<Vec<(u32, u64)>, Error> {
    let outsider = page.sender();
    if firm.view(Contract::disclosedToCall { outsider }).await?.is_zero() {
        return Ok(Vec::new());
    }
    let runs = 1..=firm.summary().await?.runs.to::<u32>();
    let when =
        |run| Contract::disclosedAtCall { outsider, subject: firm.address(), yearOrRun: U24::from(run) };
    let blocks = try_join_all(runs.clone().map(|run| firm.view(when(run)))).await?;
    let grants = runs.zip(blocks.iter().map(|block| block.to::<u64>())).filter(|&(_, block)| block != 0);
    let Some(first) = grants.clone().map(|(_, block)| block).min() else { return Ok(Vec::new()) };
    let revoked_at = last_revocation(page, firm, first).await?;
    Ok(grants.filter(|&(_, block)| Some(block) > revoked_at).collect())
}

/// The contract keeps the block of a grant that it has revoked, so only its events tell.
async fn last_revocation(page: &Page, firm: &Firm<Page>, since: u64) -> Result<Option<u64>, Error> {
    let mut blocks = firm.view(Contract::disclosureBlocksCall { subject: firm.address() }).await?;
    blocks.dedup();
    let topics = vec![Some(Contract::AccessRevoked::SIGNATURE_HASH), Some(page.sender().into_word())];
    for block in blocks.into_iter().rev().take_while(|&block| block >= since) {
        match page.logs(block, firm.address(), topics.clone()).await {
            Ok(logs) if !logs.is_empty() => return Ok(Some(block)),
            // A grant stays listed unless it is known to be revoked. Opening it gives the verdict.
            Ok(_) | Err(HostError::Pruned) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(None)
}

/// The contract has the zero address for nobody.
pub(crate) fn given(address: Address) -> Option<Address> {
    (!address.is_zero()).then_some(address)
}
