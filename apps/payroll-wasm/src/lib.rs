//! Payroll's rules and client for the pages. `tools/wasm.sh` builds this into `apps/web/wasm`.
//!
//! It only passes JSON to and from [`veilpay_payroll_rules`] and [`veilpay_payroll_client`].
//! Its test writes the types of that JSON into `apps/web/src/generated.ts`.

mod employer;
mod firm;
mod host;
mod link;
mod moving;
mod plan;
#[cfg(test)]
mod tests;
mod wallet;
mod worker;

use serde::Serialize;
use serde_json::from_str;
use veilpay_payroll_rules::sheet::{self, Layout};
use wasm_bindgen::prelude::*;

type Json = Result<String, JsError>;

fn json(value: impl Serialize) -> Json {
    Ok(serde_json::to_string(&value)?)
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
