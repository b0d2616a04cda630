//! Payroll's rules and client for the pages. `tools/wasm.sh` builds this into `apps/web/wasm`.
//!
//! It only passes JSON to and from [`veilpay_payroll_rules`] and [`veilpay_payroll_client`].
//! `apps/web/src/payroll/rules.ts` and `apps/web/src/firm/types.ts` have the types of that JSON.

mod employer;
mod firm;
mod host;
mod plan;
mod worker;

use serde::Serialize;
use serde_json::from_str;
use veilpay_payroll_rules::{
    self as rules, EarlierPeriod, Period,
    sheet::{self, Layout},
};
use wasm_bindgen::prelude::*;

type Json = Result<String, JsError>;

fn json(value: impl Serialize) -> Json {
    Ok(serde_json::to_string(&value)?)
}

/// See [`Layout::hires`].
#[wasm_bindgen]
pub fn hires(file: &[u8], layout: &str) -> Json {
    json(from_str::<Layout>(layout)?.hires(file))
}

/// See [`Layout::bonuses`].
#[wasm_bindgen]
pub fn bonuses(file: &[u8], layout: &str) -> Json {
    json(from_str::<Layout>(layout)?.bonuses(file))
}

/// See [`Layout::outline`].
#[wasm_bindgen]
pub fn outline(file: &[u8], layout: &str) -> Json {
    json(from_str::<Layout>(layout)?.outline(file))
}

/// See [`sheet::MAX_BYTES`].
#[wasm_bindgen]
pub fn max_bytes() -> usize {
    sheet::MAX_BYTES
}

/// See [`rules::choose_period`].
#[wasm_bindgen]
pub fn choose_period(typed: &str, year: u16, earlier: &str) -> Json {
    json(rules::choose_period(typed, year, &from_str::<Vec<_>>(earlier)?)?)
}

/// See [`EarlierPeriod::chosen`].
#[wasm_bindgen]
pub fn chosen(earlier: &str, year: u16) -> Json {
    json(from_str::<EarlierPeriod>(earlier)?.chosen(year))
}

/// See [`Period::spellings`]. What was typed is among them, if it can be a name.
#[wasm_bindgen]
pub fn spellings(typed: &str) -> Json {
    let mut names = typed.parse().map(Period::spellings).unwrap_or_default();
    names.extend(typed.parse::<rules::PeriodName>());
    json(names)
}

/// See [`rules::rivals`].
#[wasm_bindgen]
pub fn rivals(period: &str, year: u16, earlier: &str) -> Json {
    json(rules::rivals(&from_str(period)?, year, &from_str::<Vec<_>>(earlier)?))
}

/// See [`rules::review_pay`].
#[wasm_bindgen]
pub fn review_pay(sheet: &str, facts: &str) -> Json {
    json(rules::review_pay(&from_str(sheet)?, &from_str(facts)?))
}

/// See [`rules::review_hire`].
#[wasm_bindgen]
pub fn review_hire(sheet: &str, facts: &str) -> Json {
    json(rules::review_hire(&from_str(sheet)?, &from_str(facts)?))
}

/// See [`rules::is_contract`].
#[wasm_bindgen]
pub fn is_contract(code: &[u8]) -> bool {
    rules::is_contract(code)
}
