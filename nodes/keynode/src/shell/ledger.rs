//! Asks the ledger's state what a node does not remember.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use futures::future::try_join_all;
use metrics::{counter, histogram};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use veilpay_chain::{AskedAt, Header, Rpc, RpcError, Tables, Tag};
use veilpay_protocol::{BlockId, Class, Contracts, Grantor, Network};

use veilpay_reads::{KEPT_TABLES_BYTES, Question, access};

use super::workers::Payer;
use crate::{Findings, LookUp};

pub struct LedgerState {
    rpc: Rpc,
    contracts: Contracts,
    tables: Tables,
    /// Each has its own limit on calls in flight, so that nobody's checks wait behind another's.
    callers: Mutex<BTreeMap<(Payer, Class), Rpc>>,
    /// The block of the last access check, which the next is likely to name too.
    checked_at: Mutex<Option<Arc<Header>>>,
    /// Of its endpoint.
    tells_twins_apart: OnceCell<bool>,
}

impl LedgerState {
    pub fn new(rpc: Rpc, network: &Network) -> Self {
        let tables = Tables::new(rpc.clone(), network, KEPT_TABLES_BYTES);
        let (callers, checked_at, tells_twins_apart) = Default::default();
        Self { rpc, contracts: network.contracts, tables, callers, checked_at, tells_twins_apart }
    }

    pub async fn look_up(&self, look_up: &LookUp, payer: Payer, class: Class) -> Result<Findings, RpcError> {
        let rpc =
            self.callers.lock().entry((payer, class)).or_insert_with(|| self.rpc.with_own_limit()).clone();
        let (findings, roots, named) = tokio::try_join!(
            self.check_access(&rpc, look_up),
            rpc.recorded_roots(self.contracts.checkpoints, &look_up.batches),
            try_join_all(look_up.named.iter().map(|&number| block_at(&rpc, number)))
        )?;
        Ok(Findings { roots, named: named.into_iter().flatten().collect(), ..findings })
    }

    /// All that is checked here holds for good, so any later final block may say it. One has to, if this node is further
    /// behind than the bundled ledger keeps state.
    async fn check_access(&self, rpc: &Rpc, look_up: &LookUp) -> Result<Findings, RpcError> {
        if look_up.reads.is_empty() {
            return Ok(Findings::default());
        }
        counter!("veilpay_keynode_access_checks_total").increment(look_up.reads.len() as u64);
        let (asked_at, block) = (Instant::now(), self.header_of(look_up.block).await?);
        let findings = if self.tells_twins_apart().await {
            self.findings(rpc, look_up, AskedAt::BlockOrFinalSince(&block)).await?
        } else {
            let (own, later) = tokio::try_join!(
                self.findings(rpc, look_up, AskedAt::Block(&block)),
                self.findings(rpc, look_up, AskedAt::FinalSince(&block))
            )?;
            Findings {
                block: own.block,
                grantors: own
                    .grantors
                    .into_iter()
                    .zip(later.grantors)
                    .map(|(own, later)| later.and(own))
                    .collect(),
                taken: own
                    .taken
                    .into_iter()
                    .zip(later.taken)
                    .map(|(own, later)| Some(own? & later?))
                    .collect(),
                ..Findings::default()
            }
        };
        histogram!("veilpay_keynode_access_check_seconds").record(asked_at.elapsed());
        Ok(findings)
    }

    async fn findings(
        &self,
        rpc: &Rpc,
        LookUp { reads, .. }: &LookUp,
        at: AskedAt<'_>,
    ) -> Result<Findings, RpcError> {
        let tables = self.tables.through(rpc.clone());
        let (access, taken_in) = tokio::try_join!(
            access(&tables, reads, at, Tag::Finalized),
            rpc.requested_at(&self.contracts, Vec::from_iter(reads.iter().filter_map(|it| it.request)), at)
        )?;
        let (mut findings, mut taken_in) =
            (Findings { block: access.block, ..Findings::default() }, taken_in.into_iter());
        for (access, Question { request, .. }) in access.answers.into_iter().zip(reads) {
            if request.is_some() {
                // Zero stands for a request that no block holds. One that a block does is owed its answer for good.
                let is_taken = taken_in.next().is_some_and(|block| block != 0);
                findings.taken.push(is_taken.then_some(access.isAllowed && access.isPublic));
            } else {
                let grantors = access.grantors.into_iter().map(Grantor::from).collect();
                findings.grantors.push((access.isAllowed && access.isPermanent).then_some(grantors));
            }
        }
        Ok(findings)
    }

    /// An endpoint that could not be reached is asked again next time.
    async fn tells_twins_apart(&self) -> bool {
        let ask = async || match self.rpc.tells_twins_apart().await {
            Err(error) if !error.is_an_answer() => Err(error),
            answer => Ok(answer.unwrap_or(false)),
        };
        self.tells_twins_apart.get_or_try_init(ask).await == Ok(&true)
    }

    async fn header_of(&self, block: BlockId) -> Result<Arc<Header>, RpcError> {
        if let Some(known) = self.checked_at.lock().clone().filter(|known| known.id() == block) {
            return Ok(known);
        }
        let header = Arc::new(self.rpc.header(Tag::Hash(block.hash)).await?);
        Ok(self.checked_at.lock().insert(header).clone())
    }
}

/// Of any fork. A reader chooses the height, so an endpoint that objects to it must not fail the rest of the batch.
async fn block_at(rpc: &Rpc, number: u64) -> Result<Option<(BlockId, u64)>, RpcError> {
    let params = serde_json::json!([format!("{number:#x}"), false]);
    match rpc.request::<Option<Header>>("eth_getBlockByNumber", params).await {
        Err(error) if !error.is_an_answer() => Err(error),
        header => Ok(header.ok().flatten().map(|it| (it.id(), it.timestamp))),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use axum::{Json, Router};
    use serde_json::{Value, json};
    use tokio::sync::mpsc;
    use tokio::task::JoinSet;
    use tokio::time::timeout;
    use veilpay_protocol::{Address, B256, Handle, Read};

    use super::*;

    /// It answers no access check, and reports each.
    async fn stuck_ledger() -> (Rpc, mpsc::UnboundedReceiver<String>) {
        let (checked, checks) = mpsc::unbounded_channel();
        let answer = async move |Json(call): Json<Value>| {
            let zero = B256::ZERO;
            let result = match call["method"].as_str() {
                Some("eth_call") => {
                    _ = checked.send(call.to_string());
                    std::future::pending().await
                }
                Some("web3_clientVersion") => json!("veilpay-ledger/0"),
                _ => json!({
                    "number": "0x0", "hash": zero, "parentHash": zero, "timestamp": "0x0", "receiptsRoot": zero,
                    "transactions": [],
                }),
            };
            Json(json!({ "jsonrpc": "2.0", "id": call["id"], "result": result }))
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let rpc = Rpc::new(format!("http://{}", listener.local_addr().unwrap())).unwrap();
        tokio::spawn(async { axum::serve(listener, Router::new().fallback(answer)).await });
        (rpc, checks)
    }

    #[tokio::test]
    async fn checks_for_strangers_bad_gateways_and_other_classes_delay_no_payslips_check() {
        let (rpc, mut checks) = stuck_ledger().await;
        let (ledger, mut tasks) = (Arc::new(LedgerState::new(rpc, &Network::default())), JoinSet::new());
        let others = [(None, Class::BestEffort), (Some(1), Class::Awaited), (Some(0), Class::Covered)];
        // Each of the others has more than its limit of calls in flight, and fills that before the next begins.
        let callers = others.map(|it| (it, 100, 64)).into_iter().chain([((Some(0), Class::Awaited), 1, 1)]);
        for (((payer, class), made, arriving), number) in callers.zip(0xa0..) {
            let reader = Address::repeat_byte(number);
            for _ in 0..made {
                let (ledger, read) = (ledger.clone(), Read::new(vec![Handle(B256::ZERO)]).to_abi(reader));
                let reads = vec![Question { read, request: None, app: None }];
                let look_up = LookUp { reads, ..LookUp::default() };
                tasks.spawn(async move { ledger.look_up(&look_up, payer, class).await });
            }
            let arrive = async {
                for _ in 0..arriving {
                    while !checks.recv().await.unwrap().contains(&format!("{reader:x}")) {}
                }
            };
            // No call is given up so soon, and so none makes room.
            timeout(Duration::from_secs(10), arrive).await.expect("its checks waited behind another's");
        }
    }
}
