//! The gas that payments cost: their approved steps, their funding, and their part of the transactions that carry requests.

use alloy_primitives::{Address, B256, Bytes, U64, map::B256Set};
use alloy_sol_types::{SolCall, SolValue};
use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::json;
use veilpay_chain::{Receipt, Rpc, Tag};
use veilpay_protocol::{Network, Request, RequestId, abi::Decryption};

const CALLS_IN_A_BATCH: usize = 50;
const BLOCKS_AT_ONCE: usize = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PaymentGas {
    /// Payments in final blocks.
    pub payments: u64,
    pub pay_transactions: u64,
    /// Those that failed too.
    pub funding_transactions: u64,
    /// For the checks of fundings, which are always put on the ledger.
    pub funding_requests: f64,
    /// For payslips and statements.
    pub requests: f64,
    /// Set-up's is reported beside that of payments. This is for creating firms, and their deposits.
    pub founding: u64,
    pub hiring: u64,
}

impl PaymentGas {
    pub fn add(&mut self, other: Self) {
        self.payments += other.payments;
        self.pay_transactions += other.pay_transactions;
        self.funding_transactions += other.funding_transactions;
        self.funding_requests += other.funding_requests;
        self.requests += other.requests;
        self.founding += other.founding;
        self.hiring += other.hiring;
    }

    pub fn per_payment(&self) -> f64 {
        ((self.pay_transactions + self.funding_transactions) as f64 + self.funding_requests + self.requests)
            / self.payments.max(1) as f64
    }
}

#[derive(Default)]
pub struct GasMeter(Mutex<Metered>);

#[derive(Default)]
struct Metered {
    gas: PaymentGas,
    /// Those of any shard. They carry no request, so they need not be read.
    firms_transactions: B256Set,
    requests: B256Set,
    funding_requests: B256Set,
    last_pay_block: u64,
    /// The first block, on any fork, in which one of the requests was seen.
    first_request_block: Option<u64>,
}

#[derive(Deserialize)]
struct Transaction {
    hash: B256,
    to: Option<Address>,
    input: Bytes,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct GasReceipt {
    gas_used: U64,
}

impl GasMeter {
    /// With room for so many requests. To grow a table of millions would hold up every reader for a moment.
    pub fn expecting(requests: usize) -> Self {
        let requests = B256Set::with_capacity_and_hasher(requests, Default::default());
        Self(Mutex::new(Metered { requests, ..Metered::default() }))
    }

    /// Counts a pay transaction that is final.
    pub fn paid(&self, receipt: &Receipt, payments: usize) {
        let mut metered = self.0.lock();
        metered.last_pay_block = metered.last_pay_block.max(receipt.block.number);
        metered.gas.pay_transactions += receipt.gas_used;
        metered.gas.payments += payments as u64;
    }

    /// Counts a transaction of a funding that is final.
    pub fn funded(&self, receipt: &Receipt) {
        let mut metered = self.0.lock();
        metered.last_pay_block = metered.last_pay_block.max(receipt.block.number);
        metered.gas.funding_transactions += receipt.gas_used;
    }

    pub fn founded(&self, receipt: &Receipt) {
        self.0.lock().gas.founding += receipt.gas_used;
    }

    pub fn hired(&self, receipt: &Receipt) {
        self.0.lock().gas.hiring += receipt.gas_used;
    }

    pub fn seen_at_a_firm(&self, transaction: B256) {
        self.0.lock().firms_transactions.insert(transaction);
    }

    pub fn requested_for_funding(&self, id: RequestId) {
        self.0.lock().funding_requests.insert(id);
    }

    /// Notes a request for a payslip or a statement.
    pub fn requested(&self, id: RequestId) {
        self.0.lock().requests.insert(id);
    }

    /// Notes that a block has an event about a request, whoever made it.
    pub fn seen_on_ledger(&self, id: &RequestId, block: u64) {
        let mut metered = self.0.lock();
        if metered.requests.contains(id) || metered.funding_requests.contains(id) {
            metered.first_request_block =
                Some(metered.first_request_block.map_or(block, |first| first.min(block)));
        }
    }

    /// No block up to this one need be searched.
    pub fn last_block_without_requests(&self) -> u64 {
        self.0.lock().first_request_block.map_or(u64::MAX, |first| first - 1)
    }

    pub fn last_pay_block(&self) -> u64 {
        self.0.lock().last_pay_block
    }

    /// Finds the requests in the final blocks after `start_block`. It reads transactions and not events,
    /// because a request that a second gateway submits again costs gas and emits nothing.
    pub async fn total(&self, rpc: &Rpc, network: &Network, start_block: u64) -> Result<PaymentGas> {
        let metered = &std::mem::take(&mut *self.0.lock());
        if start_block == u64::MAX {
            return Ok(metered.gas);
        }
        let in_block = |number| async move {
            metered.of_requests(rpc, network, rpc.final_header(number).await?.transactions).await
        };
        let numbers = start_block + 1..=rpc.header(Tag::Finalized).await?.number;
        let (mut blocks, mut gas) =
            (stream::iter(numbers).map(in_block).buffered(BLOCKS_AT_ONCE), metered.gas);
        while let Some(of_block) = blocks.try_next().await? {
            gas.add(of_block);
        }
        Ok(gas)
    }
}

impl Metered {
    async fn of_requests(&self, rpc: &Rpc, network: &Network, mut hashes: Vec<B256>) -> Result<PaymentGas> {
        let mut ours = PaymentGas::default();
        hashes.retain(|hash| !self.firms_transactions.contains(hash));
        for hashes in hashes.chunks(CALLS_IN_A_BATCH) {
            let params = hashes.iter().map(|hash| json!([hash])).collect();
            let (mut params_of_ours, mut shares) = (Vec::new(), Vec::new());
            for sent in rpc.batch::<Transaction>("eth_getTransactionByHash", params).await? {
                let sent = sent.context("a final transaction is missing")?;
                if sent.to != Some(network.contracts.decryption) {
                    continue;
                }
                let share = [&self.requests, &self.funding_requests].map(|ours| {
                    share_of_call_data(&sent.input, |request| ours.contains(&id_of(request, network)))
                });
                if share != [None; 2] {
                    params_of_ours.push(json!([sent.hash]));
                    shares.push(share);
                }
            }
            let receipts = rpc.batch::<GasReceipt>("eth_getTransactionReceipt", params_of_ours).await?;
            for (receipt, [payslips, fundings]) in receipts.into_iter().zip(shares) {
                let gas = receipt.context("a final receipt is missing")?.gas_used.to::<u64>() as f64;
                ours.requests += gas * payslips.unwrap_or(0.0);
                ours.funding_requests += gas * fundings.unwrap_or(0.0);
            }
        }
        Ok(ours)
    }
}

fn id_of(request: &Decryption::SignedRequest, network: &Network) -> RequestId {
    Request::from(request).id(network)
}

/// A transaction carries many people's requests, and the ledger does not say what each one cost. Both size
/// and cost are a fixed part and a part for each handle, so the gas is shared by size.
fn share_of_call_data(input: &[u8], is_ours: impl Fn(&Decryption::SignedRequest) -> bool) -> Option<f64> {
    let requests = Decryption::submitCall::abi_decode(input).ok()?.requests;
    let all_bytes: usize = requests.iter().map(SolValue::abi_encoded_size).sum();
    let our_bytes: usize = requests.iter().filter(|each| is_ours(each)).map(SolValue::abi_encoded_size).sum();
    (our_bytes > 0).then(|| our_bytes as f64 / all_bytes as f64)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use veilpay_chain::{Sender, Tx};
    use veilpay_client::Client;
    use veilpay_localnet::{Options, Plan};
    use veilpay_protocol::Identity;

    use veilpay_protocol::Handle;

    use super::*;

    /// Needs the `veilpay` binary to be built.
    #[tokio::test(flavor = "multi_thread")]
    async fn the_meter_finds_the_gas_of_our_requests_on_the_ledger_and_of_nobody_elses() {
        let folder = tempfile::tempdir().unwrap();
        let net = Plan::new(folder.path().join("net"), Options::small()).unwrap().start().await.unwrap();
        let reader = Arc::new(Identity::generate(&mut rand::thread_rng()));
        net.fund(&[reader.address()]).await.unwrap();
        let client = Client::connect(net.network().clone()).await.unwrap();
        let sender = Sender::new(net.watcher(), reader.clone());
        let submit = async |handle| {
            let decrypt = client.decrypt(&reader, &[Handle(B256::repeat_byte(handle))]);
            let call = Decryption::submitCall { requests: vec![decrypt.request().to_abi()] };
            let sent = sender.send(Tx::call(net.network().contracts.decryption, &call)).await.unwrap();
            (decrypt.id(), sent.finalized().await.unwrap().gas_used)
        };
        let ((ours, gas_used), _) = tokio::join!(submit(1), submit(2));

        let meter = GasMeter::default();
        meter.requested(ours);
        let metered = meter.total(net.rpc(), net.network(), 0).await.unwrap().requests;
        assert!(metered > 20_000.0);
        assert_eq!(metered, gas_used as f64);
    }

    #[test]
    fn a_shared_transaction_is_charged_by_the_size_of_our_requests() {
        let request = |handles| Decryption::SignedRequest {
            reader: Address::ZERO,
            handles: vec![B256::ZERO; handles],
            publicKey: B256::ZERO,
            expiry: 0,
            signature: vec![0; 65].into(),
            grants: Vec::new(),
            viaLedger: false,
            isFolded: true,
        };
        let input = Decryption::submitCall { requests: vec![request(1), request(13)] }.abi_encode();
        let share = |handles| share_of_call_data(&input, |request| request.handles.len() == handles);
        assert_eq!([share(1), share(13), share(7)], [Some(16.0 / 44.0), Some(28.0 / 44.0), None]);
    }
}
