//! The client's [`Host`], as `apps/web/src/firm/host.ts` provides it.

use std::cell::Cell;

use alloy_primitives::{Address, B256, Bytes, Log};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use veilpay_payroll_client::{
    Host, HostError, Message, Network, Opened, Opening, Plaintext, Plaintexts, Progress, TxLog,
    check_version, reader_secret,
};
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
extern "C" {
    /// Each method takes a JSON list of arguments, and gives JSON.
    #[derive(Clone)]
    pub type Page;

    #[wasm_bindgen(method)]
    fn tell(this: &Page, method: &str, arguments: &str) -> String;

    #[wasm_bindgen(method)]
    async fn ask(this: &Page, method: &str, arguments: &str) -> JsValue;
}

thread_local! {
    /// A page serves one network.
    static HAS_PRESENT_CODE: Cell<bool> = const { Cell::new(false) };
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Reply<T> {
    Value(T),
    Reverted(Bytes),
    Pruned(()),
    Unknown(String),
    Other(String),
}

impl Page {
    pub(crate) fn at_once<T: DeserializeOwned>(&self, method: &str, arguments: impl Serialize) -> T {
        serde_json::to_string(&arguments)
            .and_then(|arguments| serde_json::from_str(&self.tell(method, &arguments)))
            .expect("the page is built with this module")
    }

    pub(crate) async fn later<T: DeserializeOwned>(
        &self,
        method: &str,
        arguments: impl Serialize,
    ) -> Result<T, HostError> {
        let reply = self.ask(method, &serde_json::to_string(&arguments).map_err(other)?).await;
        match serde_json::from_str(&reply.as_string().unwrap_or_default()).map_err(other)? {
            Reply::Value(value) => Ok(value),
            Reply::Reverted(data) => Err(HostError::Reverted(data)),
            Reply::Pruned(()) => Err(HostError::Pruned),
            Reply::Unknown(why) => Err(HostError::Unknown(why)),
            Reply::Other(why) => Err(other(why)),
        }
    }

    /// Who has signed in. Another account may be the sender.
    pub fn visitor(&self) -> Address {
        self.at_once("visitor", NONE)
    }

    pub fn report(&self, progress: Progress) {
        self.at_once("report", [progress])
    }
}

fn other(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> HostError {
    HostError::Other(error.into())
}

pub(crate) const NONE: [(); 0] = [];

impl Host for Page {
    fn network(&self) -> Network {
        self.at_once("network", NONE)
    }

    fn actor(&self) -> Address {
        self.visitor()
    }

    fn sender(&self) -> Address {
        self.at_once("sender", NONE)
    }

    fn contracts(&self) -> Vec<Address> {
        self.at_once("contracts", NONE)
    }

    async fn codes(&self, accounts: &[Address]) -> Result<Vec<Bytes>, HostError> {
        self.later("codesOf", [accounts]).await
    }

    async fn now(&self) -> Result<u64, HostError> {
        self.later("now", NONE).await
    }

    async fn finality_s(&self) -> Result<u64, HostError> {
        self.later("finalityS", NONE).await
    }

    async fn check_version(&self) -> Result<(), HostError> {
        if !HAS_PRESENT_CODE.get() {
            check_version(self).await?;
            HAS_PRESENT_CODE.set(true);
        }
        Ok(())
    }

    async fn most_gas(&self) -> Result<u64, HostError> {
        self.later("mostGas", NONE).await
    }

    fn random(&self) -> B256 {
        self.at_once("random", NONE)
    }

    fn carries(&self, limbs: &[i64], bound: u64) -> Option<Vec<u64>> {
        let limbs: Vec<_> = limbs.iter().map(Decimal).collect();
        self.at_once::<Option<_>>("carries", (limbs, Decimal(bound))).map(numbers)
    }

    async fn is_firm(&self, address: Address) -> Result<bool, HostError> {
        self.later("isFirm", [address]).await
    }

    async fn view(&self, to: Address, calls: Vec<Bytes>) -> Result<Vec<Bytes>, HostError> {
        self.later("view", (to, calls)).await
    }

    async fn logs(
        &self,
        block: u64,
        address: Address,
        topics: Vec<Option<B256>>,
    ) -> Result<Vec<TxLog>, HostError> {
        self.later("logs", (block, address, topics)).await
    }

    async fn final_blocks(&self) -> Result<(u64, u64), HostError> {
        self.later("finalBlocks", NONE).await
    }

    async fn logs_between(
        &self,
        blocks: (u64, u64),
        address: Address,
        topics: Vec<Option<B256>>,
    ) -> Result<Vec<(u64, TxLog)>, HostError> {
        self.later("logsBetween", (blocks, address, topics)).await
    }

    async fn receipt(&self, transaction: B256) -> Result<Vec<Log>, HostError> {
        self.later("receipt", [transaction]).await
    }

    async fn send(&self, to: Address, data: Bytes, gas: Option<u64>) -> Result<Vec<Log>, HostError> {
        self.check_version().await?;
        self.later("send", (to, data, gas)).await
    }

    async fn send_as_actor(&self, to: Address, data: Bytes) -> Result<Vec<Log>, HostError> {
        self.check_version().await?;
        self.later("sendAsVisitor", (to, data)).await
    }

    async fn sign(&self, signer: Address, message: &Message) -> Result<Bytes, HostError> {
        self.later("sign", (signer, &message.typed_data)).await
    }

    async fn secret_of(&self, message: &Message) -> Result<B256, HostError> {
        let secret: Bytes = self.later("secretOf", [&message.typed_data]).await?;
        Ok(reader_secret(&secret))
    }

    async fn encrypt(&self, app: Address, values: Vec<Plaintext>) -> Result<Vec<Bytes>, HostError> {
        let values: Vec<_> =
            values.iter().map(|it| (Decimal(it.value), it.limbs, it.sender, it.seed)).collect();
        self.later("encrypt", (app, values)).await
    }

    async fn encrypt_batch(&self, app: Address, batch: Plaintexts) -> Result<Bytes, HostError> {
        let values = Vec::from_iter(batch.values.iter().map(|&(value, limbs)| (Decimal(value), limbs)));
        self.later("encryptBatch", (app, values, batch.sender, batch.seed)).await
    }

    async fn open(&self, reader: Address, handles: &[B256], how: Opening) -> Result<Vec<Opened>, HostError> {
        let opened: Vec<_> = self.later("open", (reader, handles, how)).await?;
        Ok(opened
            .into_iter()
            .map(|(Decimal(value), limbs)| Opened { value, limbs: numbers(limbs) })
            .collect())
    }

    async fn attest(&self, handle: B256) -> Result<(i128, Bytes), HostError> {
        self.later("attest", [handle]).await.map(|(Decimal(value), signatures)| (value, signatures))
    }
}

/// An integer as text, since JavaScript would round a large one.
pub(crate) struct Decimal<T>(pub T);

fn numbers<T>(list: Vec<Decimal<T>>) -> Vec<T> {
    list.into_iter().map(|Decimal(number)| number).collect()
}

impl<T: std::fmt::Display> Serialize for Decimal<T> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

impl<'de, T: std::str::FromStr<Err: std::fmt::Display>> Deserialize<'de> for Decimal<T> {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map(Self).map_err(serde::de::Error::custom)
    }
}
