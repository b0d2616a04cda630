//! A gateway that tampers with what it passes on.

use axum::http::StatusCode;
use rand::Rng;
use serde_json::Value;

use crate::front::Reply;

pub fn tamper(reply: &mut Reply) {
    if let Ok(mut json) = serde_json::from_slice::<Value>(&reply.body) {
        spoil(&mut json, &mut rand::thread_rng());
        reply.body = json.to_string().into();
        reply.status = StatusCode::OK;
    }
}

fn spoil(json: &mut Value, rng: &mut impl Rng) {
    match json {
        Value::String(hex) if hex.starts_with("0x") && hex.len() >= 66 && hex.is_ascii() => {
            let at = rng.gen_range(2..hex.len());
            let digit = if &hex[at..=at] == "0" { "1" } else { "0" };
            hex.replace_range(at..=at, digit);
        }
        Value::Array(items) => items.iter_mut().for_each(|item| spoil(item, rng)),
        Value::Object(fields) => fields.values_mut().for_each(|field| spoil(field, rng)),
        _ => {}
    }
}
