//! Signing in, with a plain key or a contract wallet.

use alloy_primitives::{Address, Bytes};
use serde::{Deserialize, Serialize};
use serde_json::from_str;
use ts_rs::TS;
use veilpay_payroll_client::{
    Employer, Firm, Host, Left, Message, Wallet, Worker, earlier_reader_secrets, reader_secret,
};
use veilpay_payroll_rules::{Hex, is_contract};
use wasm_bindgen::prelude::*;

use crate::{Json, host::Page, json};

/// In bytes.
const KEY_SIGNATURE: usize = 65;

#[derive(Deserialize, TS)]
#[serde(rename_all = "snake_case")]
#[ts(rename = "WalletRequest")]
pub(crate) enum Request {
    /// Names the reader wherever it is not named, and moves what earlier readers hold for this wallet alone.
    SignIn {
        #[ts(as = "Hex")]
        reader: Address,
        role: Role,
        /// Earlier readers that the page can sign as.
        #[ts(as = "Vec<Hex>")]
        at_hand: Vec<Address>,
    },
    /// Moves what one of them holds, on the visitor's word.
    Fetch {
        #[ts(as = "Hex")]
        reader: Address,
        role: Role,
        #[ts(as = "Hex")]
        key: Address,
    },
}

#[derive(Clone, Copy, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
#[ts(rename = "WalletRole")]
pub(crate) enum Role {
    Employer,
    /// With the address that was hired.
    Worker(#[ts(as = "Hex")] Address),
    /// It only holds this token, as a payee does.
    Holder(#[ts(as = "Hex")] Address),
}

/// Each has the name of its request.
#[derive(Serialize, TS)]
#[serde(rename_all = "snake_case")]
#[ts(rename = "WalletAnswer")]
pub(crate) enum Answer {
    SignIn(Vec<Left>),
    Fetch(()),
}

/// Answers one request of a visitor that is a contract wallet. The page must be able to sign as the reader.
#[wasm_bindgen]
pub async fn as_wallet(page: Page, firm: String, request: String) -> Json {
    let request = from_str(&request)?;
    let (Request::SignIn { reader, role, .. } | Request::Fetch { reader, role, .. }) = request;
    let open = async || Ok::<_, JsError>(Firm::open(page.clone(), firm.parse()?).await?);
    let wallet = match role {
        Role::Employer => {
            let employer = Employer::new(open().await?);
            employer.name_reader(reader).await?;
            employer.wallet(reader).await?
        }
        Role::Worker(hired_as) => {
            let worker = Worker::open(open().await?, hired_as).await?;
            worker.name_reader(reader).await?;
            worker.wallet(reader).await?
        }
        Role::Holder(token) => Some(Wallet::new(page.clone(), token, reader)),
    };
    json(match (request, wallet) {
        (Request::SignIn { at_hand, .. }, Some(wallet)) => Answer::SignIn(wallet.sign_in(&at_hand).await?),
        (Request::SignIn { .. }, None) => Answer::SignIn(Vec::new()),
        (Request::Fetch { key, .. }, Some(wallet)) => Answer::Fetch(wallet.fetch(key).await?),
        (Request::Fetch { .. }, None) => Answer::Fetch(()),
    })
}

/// Has the page's sender, which is a plain key, sign in. Gives the secret key of its reader.
#[wasm_bindgen]
pub async fn sign_in(page: Page) -> Json {
    if is_contract(&page.codes(&[page.sender()]).await?[0]) {
        return Err(JsError::new("no key may follow from a contract wallet's signature"));
    }
    match signature(&page).await? {
        it if (KEY_SIGNATURE - 1..=KEY_SIGNATURE).contains(&it.len()) => json(reader_secret(&it)),
        _ => Err(JsError::new(
            "this wallet has no contract on the ledger yet. Send any transaction with it first",
        )),
    }
}

/// Has a contract wallet sign as it did for earlier releases, and gives the secret keys that they derived from that.
#[wasm_bindgen]
pub async fn earlier_readers(page: Page) -> Json {
    json(earlier_reader_secrets(&signature(&page).await?, page.actor()))
}

async fn signature(page: &Page) -> Result<Bytes, JsError> {
    Ok(page.sign(page.actor(), &Message::sign_in(&page.network())).await?)
}
