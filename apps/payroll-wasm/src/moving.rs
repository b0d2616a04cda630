//! Moving a firm of the first release, whose part `apps/web/src/first-release/moving.ts` provides.

use alloy_primitives::{Address, Bytes};
use serde_json::from_str;
use veilpay_payroll_client::{Employer, Firm, HostError, Move, Predecessor};
use veilpay_payroll_rules::{EarlierPeriod, Micros, retirement_of};
use wasm_bindgen::prelude::*;

use crate::{
    Json,
    host::{Decimal, NONE, Page},
    json,
};

struct OldFirm(Page, Address);

impl Predecessor for OldFirm {
    fn address(&self) -> Address {
        self.1
    }

    async fn periods(&self) -> Result<Vec<EarlierPeriod>, HostError> {
        self.0.later("periods", NONE).await
    }

    async fn open_treasury(&self) -> Result<Micros, HostError> {
        self.0.later("openTreasury", NONE).await.map(|Decimal(micros)| Micros(micros))
    }

    async fn send_in_order(&self, calls: Vec<Bytes>) -> Result<(), HostError> {
        self.0.later("sendInOrder", [calls]).await
    }
}

/// See [`Move::check`].
#[wasm_bindgen]
pub async fn check_move(page: Page, old: String, paid_until: String) -> Json {
    let old = OldFirm(page.clone(), old.parse()?);
    json(Move::check(page, &old, paid_until.parse()?).await?.cutoff)
}

/// See [`Move::finish`].
#[wasm_bindgen]
pub async fn finish_move(page: Page, old: String, paid_until: String, successor: String) -> Json {
    let old = OldFirm(page.clone(), old.parse()?);
    let successor = Employer::new(Firm::open(page.clone(), successor.parse()?).await?);
    let moving = Move::check(page.clone(), &old, paid_until.parse()?).await?;
    moving.finish(&successor, |stage| page.at_once("stage", [stage])).await.map(json)?
}

/// See [`retirement_of`]. It takes a list of years, and gives one answer for each.
#[wasm_bindgen]
pub fn retirement_savings(years: &str, runs: &str) -> Json {
    let (years, runs): (Vec<_>, Vec<_>) = (from_str(years)?, from_str(runs)?);
    json(Vec::from_iter(years.into_iter().map(|year| retirement_of(year, &runs))))
}
