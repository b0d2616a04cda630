//! What the page of a worker's link can ask.

use alloy_primitives::Address;
use serde::Serialize;
use ts_rs::TS;
use veilpay_payroll_client::{Error, Firm, Link};
use veilpay_payroll_rules::Hex;
use wasm_bindgen::prelude::*;

use crate::{Json, host::Page, json};

/// What anybody who has a link is shown.
#[derive(Serialize, TS)]
pub(crate) struct Invitation {
    #[ts(as = "Hex")]
    firm: Address,
    #[ts(as = "Hex")]
    employer: Address,
    /// Once it is claimed: when, and who acts for the worker now.
    #[ts(as = "Option<(String, Hex)>")]
    claimed: Option<(jiff::Timestamp, Address)>,
}

/// Fails for a link that is damaged, replaced or of no genuine firm.
#[wasm_bindgen]
pub async fn look_at_link(page: Page, link: String) -> Json {
    let link: Link = link.parse()?;
    let firm = Firm::open(page, link.firm).await?;
    let claimed = match link.check(&firm).await {
        Err(Error::LinkClaimed(time)) => Some((time, firm.worker(link.account).await?.owner)),
        checked => checked.map(|()| None)?,
    };
    json(Invitation { firm: link.firm, employer: firm.summary().await?.officers.employer, claimed })
}

/// See [`Link::claim`].
#[wasm_bindgen]
pub async fn claim_link(page: Page, link: String, reader: String) -> Json {
    let link: Link = link.parse()?;
    json(link.claim(&Firm::open(page, link.firm).await?, reader.parse()?).await?)
}
