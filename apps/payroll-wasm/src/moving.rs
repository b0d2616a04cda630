//! Moving a firm of the first release, whose part `apps/web/src/first-release/moving.ts` provides.

use alloy_primitives::{Address, Bytes};
use veilpay_payroll_client::{Employer, Firm, HostError, Move, Predecessor};
use veilpay_payroll_rules::{EarlierPeriod, Micros};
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
