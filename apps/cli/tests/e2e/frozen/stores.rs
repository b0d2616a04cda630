//! Each node's own store is whole. No figure shows that, since a quorum of the others would make up for it.

use std::{fs, path::Path};

use serde_json::{Value, json};
use veilpay_chain::{Rpc, Scope, Tag};
use veilpay_client::Client;
use veilpay_localnet::{Ports, ProcessGroup};
use veilpay_node::{Peer, http, identity_file};
use veilpay_protocol::wire::{AskCiphertexts, AskManifest};
use veilpay_protocol::{BlockId, Digest, Event};

use crate::support::{
    command::command,
    network::{PATIENCE, eventually},
};

/// A final block of the frozen chain. Call it before the folder is started.
pub fn old_final_block(folder: &Path) -> BlockId {
    serde_json::from_slice::<(BlockId, Digest)>(&fs::read(folder.join("key-00/data/finalized.json")).unwrap())
        .unwrap()
        .0
}

/// Starts the other two replicas on empty folders.
pub async fn assert_replica_has_the_chain(kept: usize, folder: &Path) {
    let (group, mut ports) = (ProcessGroup::new().unwrap(), Ports::new(folder));
    let addresses = [(); 3].map(|()| ports.take().unwrap());
    let replicas = addresses.map(|address| format!("http://{address}")).join(",");
    let funder = identity_file::read(&folder.join("funder.key")).unwrap().address();
    let mut running = Vec::new();
    for (seat, address) in addresses.iter().enumerate() {
        let line = format!(
            "ledger --data ledger-0{seat}/data --listen {address} --chain-id 31415 --fund {funder} \
             --replicas {replicas} --seat {seat} --secret-file ledger-secret.key --witness-beside witness"
        );
        if seat != kept {
            fs::remove_dir_all(folder.join(format!("ledger-0{seat}/data"))).unwrap();
        }
        running.push(
            group.spawn(&mut command(folder, &line), &folder.join(format!("replica-{seat}.log"))).unwrap(),
        );
    }
    let (rpc, block) = (Rpc::new(&replicas).unwrap(), old_final_block(folder));
    eventually("the replicas have a leader", async || rpc.header(Tag::Latest).await.ok()).await;
    let found =
        eventually("they have the old blocks", async || rpc.final_header(block.number).await.ok()).await;
    assert_eq!(found.id(), block);
}

/// Every ledger node has `last`, and every receipt and transaction from before the upgrade. Every operator has all that
/// was recorded then.
pub async fn assert_all_history(client: &Client, last: BlockId) {
    let (network, mut records) = (client.network(), Vec::new());
    for url in network.ledger.split(',') {
        let rpc = Rpc::new(url).unwrap();
        assert_eq!(rpc.final_header(last.number).await.unwrap().id(), last);
        records.clear();
        for number in network.deployed_at..network.contracts.founding.unwrap().since {
            let header = rpc.final_header(number).await.unwrap();
            for hash in &header.transactions {
                for method in ["eth_getTransactionByHash", "eth_getTransactionReceipt"] {
                    assert_eq!(
                        rpc.request::<Value>(method, json!([hash])).await.unwrap()["blockHash"],
                        json!(header.hash)
                    );
                }
            }
            let (block, _) = rpc.decode_block(header, network.contracts, Scope::All).await.unwrap();
            records.extend(block.events.into_iter().filter_map(|event| match event {
                Event::Recorded { batch, root } => Some((batch, root)),
                _ => None,
            }));
        }
    }
    assert!(records.len() > 20);
    for operator in Peer::operators(network) {
        for &(batch, root) in &records {
            let manifest = operator.call(&AskManifest { page: 0, batch }, PATIENCE).await.unwrap().unwrap();
            assert!(manifest.is_last && manifest.check(root) == Some(root));
            let (handles, digests): (Vec<_>, Vec<_>) =
                manifest.votes.iter().map(|vote| (vote.handle, vote.digest)).unzip();
            let ciphertexts = operator.call(&AskCiphertexts(handles), PATIENCE).await.unwrap();
            assert_eq!(
                Vec::from_iter(ciphertexts.into_iter().map(|bytes| Digest::of(&bytes.unwrap()))),
                digests
            );
        }
    }
}

/// The operators that have computed or copied anything, once they have all of the chain so far.
pub async fn operators_that_worked(client: &Client) -> Vec<usize> {
    let (head, mut worked) = (client.rpc().header(Tag::Latest).await.unwrap().number, Vec::new());
    for (index, operator) in client.network().operators.iter().enumerate() {
        let status = eventually("an operator has caught up", async || {
            let reply = http::client().get(format!("{}/v1/status", operator.url)).send().await.ok()?;
            let status: Value = serde_json::from_slice(&reply.bytes().await.ok()?).ok()?;
            (status["recorded_through"].as_u64()? >= head).then_some(status)
        });
        let status = status.await;
        if ["evaluated", "adopted"].map(|count| status[count].as_u64().unwrap()) != [0, 0] {
            worked.push(index);
        }
    }
    worked
}
