//! Answers each request of payroll's client.

use std::{collections::BTreeMap, sync::LazyLock, time::Duration};

use alloy_primitives::{Address, B256, Bytes, Log, U64, hex};
use alloy_sol_types::SolValue;
use futures::future::try_join_all;
use serde::Deserialize;
use serde_json::json;
use veilpay_chain::{Rpc, RpcError, Tag, Tx, until_found};
use veilpay_client::{AppCode, Client, Error as ClientError, carry_inputs};
use veilpay_payroll_client::{
    Host, HostError, Message, Network, Opened, Opening, Plaintext, Plaintexts, TxLog, check_version,
};
use veilpay_payroll_rules::is_contract;
use veilpay_protocol::{BatchInput, Handle, Input, code_name};

use super::{Native, Snapshot, call_to, failure, network_of};
use crate::{Error, first_release::COPY_LIMB, relayed::Employee, sheet::Row};

static PROXY: LazyLock<AppCode> = LazyLock::new(|| {
    AppCode::new(
        hex::decode(include_str!("../../../../contracts/artifacts/Proxy.bin")).expect("the artifact is hex"),
    )
});
const PROXY_RUNTIME: &str = include_str!("../../../../contracts/artifacts/Proxy.runtime");
const CODES_PER_QUERY: usize = 64;

#[derive(Deserialize)]
struct Receipt {
    logs: Vec<Log>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Dated {
    block_number: U64,
    #[serde(flatten)]
    log: TxLog,
}

#[derive(Deserialize)]
struct PendingBlock {
    timestamp: U64,
}

impl Native {
    /// Whether the network's registry created a proxy there. Asking again takes no call.
    pub async fn may_be_firm(&self, address: Address) -> Result<bool, HostError> {
        match self.client().verify_app(address, &PROXY).await {
            Ok(app) => Ok(app.registry() == self.client().network().contracts.app_registry),
            Err(ClientError::UnverifiedApp(_)) => Ok(false),
            Err(error) => Err(failure(error)),
        }
    }
}

impl Host for Native {
    fn network(&self) -> Network {
        network_of(self.client().network())
    }

    fn actor(&self) -> Address {
        Native::actor(self)
    }

    fn sender(&self) -> Address {
        if self.0.relayer.get().is_some() { Address::ZERO } else { self.sending_key().address() }
    }

    fn reader(&self) -> Address {
        Native::reader(self)
    }

    fn only_reads(&self) -> bool {
        Native::only_reads(self)
    }

    fn contracts(&self) -> Vec<Address> {
        let network = self.client().network();
        network.contracts.addresses().chain(network.token).collect()
    }

    async fn now(&self) -> Result<u64, HostError> {
        let rpc = self.client().rpc();
        let next = rpc.request("eth_getBlockByNumber", json!([Tag::Pending, false]));
        let (newest, next) = tokio::join!(self.patiently(|| rpc.header(Tag::Latest)), next);
        Ok(newest
            .map_err(failure)?
            .timestamp
            .max(next.map_or(0, |PendingBlock { timestamp }| timestamp.to())))
    }

    async fn finality_s(&self) -> Result<u64, HostError> {
        self.patiently(|| self.client().rpc().finality_s()).await.map_err(failure)
    }

    async fn check_version(&self) -> Result<(), HostError> {
        self.0.has_present_code.get_or_try_init(|| check_version(self)).await.copied()
    }

    async fn most_gas(&self) -> Result<u64, HostError> {
        Ok(self.patiently(|| self.client().rpc().header(Tag::Latest)).await.map_err(failure)?.most_tx_gas())
    }

    fn random(&self) -> B256 {
        B256::new(rand::random())
    }

    fn carries(&self, limbs: &[i64], bound: u64) -> Option<Vec<u64>> {
        carry_inputs(limbs, bound)
    }

    async fn is_firm(&self, address: Address) -> Result<bool, HostError> {
        if !self.may_be_firm(address).await? {
            return Ok(false);
        }
        let read = || async {
            self.client().rpc().read_state("eth_getCode", json!(address), self.final_block().await?).await
        };
        let code: Bytes = self.patiently(read).await.map_err(failure)?;
        if code.is_empty() {
            return Err(failure(ClientError::NotFinal));
        }
        let genuine = PROXY_RUNTIME
            .replace("{_releases}", &hex::encode(self.client().network().contracts.releases.abi_encode()))
            .replace("{_name}", &hex::encode(code_name("payroll")));
        Ok(hex::encode(code) == genuine)
    }

    async fn codes(&self, accounts: &[Address]) -> Result<Vec<Bytes>, HostError> {
        self.patiently(|| codes(self.client().rpc(), accounts)).await.map_err(failure)
    }

    async fn view(&self, to: Address, calls: Vec<Bytes>) -> Result<Vec<Bytes>, HostError> {
        self.patiently(|| self.call_each(to, &calls)).await.map_err(failure)
    }

    async fn logs(
        &self,
        block: u64,
        address: Address,
        topics: Vec<Option<B256>>,
    ) -> Result<Vec<TxLog>, HostError> {
        let rpc = self.client().rpc();
        let read = || async {
            let filter = json!([{ "blockHash": rpc.final_header(block).await?.hash, "address": address, "topics": topics }]);
            until_found(|| rpc.request("eth_getLogs", filter.clone())).await
        };
        self.patiently(read).await.map_err(of_history)
    }

    async fn final_blocks(&self) -> Result<(u64, u64), HostError> {
        let last = self.patiently(|| self.client().rpc().header(Tag::Finalized)).await.map_err(failure)?;
        Ok((self.client().network().deployed_at, last.number))
    }

    async fn logs_between(
        &self,
        (first, last): (u64, u64),
        address: Address,
        topics: Vec<Option<B256>>,
    ) -> Result<Vec<(u64, TxLog)>, HostError> {
        let filter = json!([{ "fromBlock": U64::from(first), "toBlock": U64::from(last), "address": address, "topics": topics }]);
        let logs: Vec<Dated> =
            self.client().rpc().request("eth_getLogs", filter).await.map_err(of_history)?;
        Ok(logs.into_iter().map(|it| (it.block_number.to(), it.log)).collect())
    }

    async fn receipt(&self, transaction: B256) -> Result<Vec<Log>, HostError> {
        let read = || self.client().rpc().request("eth_getTransactionReceipt", json!([transaction]));
        self.patiently(|| until_found(read)).await.map(|Receipt { logs }| logs).map_err(of_history)
    }

    async fn send(&self, to: Address, data: Bytes, gas: Option<u64>) -> Result<Vec<Log>, HostError> {
        self.check_version().await?;
        let sent = match self.0.relayer.get() {
            Some(relayer) => self.relay(relayer, to, data).await,
            None => self.transact(gas.into_iter().fold(call_to(to, data), Tx::gas)).await,
        };
        // A refusal may be of what was read from an earlier block, such as a nonce.
        sent.inspect_err(|_| _ = self.with_snapshot(|it| *it = Snapshot::default())).map_err(failure)
    }

    async fn send_to_token(
        &self,
        token: Address,
        data: Bytes,
        worker: Option<(Address, Address)>,
    ) -> Result<Vec<Log>, HostError> {
        self.check_version().await?;
        let sent = match self.0.relayer.get().zip(worker) {
            Some((relayer, (firm, account))) => {
                self.pay_or_relay(relayer, token, data, Some(Employee { firm, account })).await
            }
            None => self.transact(call_to(token, data)).await,
        };
        sent.inspect(|_| self.note_change()).map_err(failure)
    }

    async fn sign(&self, signer: Address, message: &Message) -> Result<Bytes, HostError> {
        self.may_change().map_err(failure)?;
        let signer = if Some(signer) == self.0.keys.wallet { self.0.keys.own.address() } else { signer };
        Ok(self.key_of(signer).map_err(failure)?.sign(message.digest).0.into())
    }

    async fn encrypt(&self, app: Address, values: Vec<Plaintext>) -> Result<Vec<Bytes>, HostError> {
        let client = self.client();
        let inputs =
            values.iter().map(|it| client.encrypt_seeded(it.value, it.limbs, app, it.sender, it.seed.0));
        let inputs: Vec<_> =
            try_join_all(inputs).await.map_err(failure)?.into_iter().map(|it| it.bytes).collect();
        // An input that the operators reject counts as zero, so each is judged here first.
        let as_used = values.iter().zip(&inputs).map(|(it, bytes)| Input {
            app,
            sender: it.sender,
            limbs: it.limbs,
            bytes: bytes.0.clone(),
        });
        match client.check_inputs(as_used.collect::<Vec<_>>()).await {
            Err(error) if !error.is_delay() => Err(failure(error)),
            _ => Ok(inputs),
        }
    }

    async fn encrypt_batch(&self, app: Address, batch: Plaintexts) -> Result<Bytes, HostError> {
        let (client, Plaintexts { values, sender, seed }) = (self.client(), batch);
        let bytes = client.encrypt_batch_seeded(&values, app, sender, seed.0).await.map_err(failure)?;
        let widths = values.iter().map(|&(_, limbs)| limbs).collect();
        match client.check_batch(BatchInput { app, sender, widths, bytes: bytes.0.clone() }).await {
            Err(error) if !error.is_delay() => Err(failure(error)),
            _ => Ok(bytes),
        }
    }

    async fn open(&self, reader: Address, handles: &[B256], how: Opening) -> Result<Vec<Opened>, HostError> {
        let kept = |values: &BTreeMap<_, _>| {
            let opened = |&it| Some(Opened { value: *values.get(&(reader, it))?, limbs: Vec::new() });
            handles.iter().map(opened).collect::<Option<_>>()
        };
        if let Some(opened) = self.0.values.lock().as_ref().filter(|_| how == Opening::Values).and_then(kept)
        {
            return Ok(opened);
        }
        let asked: Vec<_> = handles.iter().copied().map(Handle).collect();
        let request = self.client().decrypt(self.key_of(reader).map_err(failure)?, &asked);
        let request = match how {
            Opening::Values => request,
            Opening::Limbs => request.unfolded(),
            Opening::Copies => request.expecting(COPY_LIMB),
        };
        let opened = request.grants([]).timeout(self.0.timeout).await.map_err(failure)?.values;
        if let Some(values) = self.0.values.lock().as_mut().filter(|_| how == Opening::Values) {
            values.extend(handles.iter().zip(&opened).map(|(&handle, it)| ((reader, handle), it.value)));
        }
        Ok(opened
            .into_iter()
            .map(|it| Opened { value: it.value, limbs: it.limbs.unwrap_or_default() })
            .collect())
    }

    async fn attest(&self, handle: B256) -> Result<(i128, Bytes), HostError> {
        let begun = self.0.attesting.lock().remove(&handle);
        let attested = match begun {
            Some(task) => task.await.expect("nothing aborts it"),
            None => Err(ClientError::NotFinal),
        };
        match attested {
            // It may have been asked for on a fork that was dropped.
            Err(ClientError::NotFinal | ClientError::Denied) => {
                attest(self.client().clone(), handle, self.0.timeout).await
            }
            attested => attested,
        }
        .map_err(failure)
    }
}

pub(super) async fn attest(
    client: Client,
    handle: B256,
    timeout: Duration,
) -> Result<(i128, Bytes), ClientError> {
    match client.decrypt_public(&[Handle(handle)]).timeout(timeout).await {
        Ok(mut attested) => Ok((attested.decrypted.values[0].value, attested.signatures.remove(0))),
        Err(ClientError::Cipher(_)) if Handle(handle).bound() == 0 => Ok((1, Bytes::new())),
        Err(error) => Err(error),
    }
}

/// Those of a file's workers whose code is a contract's.
pub(crate) async fn contracts_among<T>(rpc: &Rpc, rows: &[Row<T>]) -> Result<Vec<Address>, Error> {
    let workers: Vec<_> = rows.iter().map(|row| row.worker).collect();
    let found = codes(rpc, &workers).await?.into_iter().zip(workers);
    Ok(found.filter_map(|(code, worker)| is_contract(&code).then_some(worker)).collect())
}

async fn codes(rpc: &Rpc, accounts: &[Address]) -> Result<Vec<Bytes>, RpcError> {
    let mut found = Vec::new();
    for some in accounts.chunks(CODES_PER_QUERY) {
        found.extend(
            rpc.batch::<Bytes>("eth_getCode", some.iter().map(|it| json!([it, Tag::Latest])).collect())
                .await?,
        );
    }
    found.into_iter().collect::<Option<_>>().ok_or(RpcError::Missing)
}

fn of_history(error: RpcError) -> HostError {
    if crate::error::is_lost(&error) { HostError::Pruned } else { failure(error) }
}
