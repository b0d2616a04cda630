//! Faults around the release of this program's code on a network of the second release.

use std::{fs, sync::Arc, time::Duration};

use alloy_sol_types::SolCall;
use futures::future::join_all;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use veilpay_chain::{Rpc, RpcError, Sender, Tag};
use veilpay_localnet::{Ledger, Localnet, NodeId, Options, Plan, Registrar, Role, changes};
use veilpay_payroll_client::abi::Contract::disclosedToCall;
use veilpay_protocol::{Signature, reseatWithLostCodeCall, voucher_hash};

use super::{
    Read, Thawed,
    second_release::{Expected, assert_all_figures_and_sequels},
};
use crate::support::{
    command::{BINARY, veilpay},
    network::eventually,
};

pub fn plan<E: DeserializeOwned>(thawed: &Thawed<E>, ledger_nodes: usize) -> Plan {
    let folder = thawed.dir().join(".veilpay");
    let options = Options {
        binary: BINARY.into(),
        registrar: Registrar::OnRequest,
        gateways: Plan::earlier_network(&folder).unwrap().unwrap().gateways.len(),
        ledger: Ledger::Bundled { nodes: ledger_nodes, control: true },
        ..Options::small()
    };
    Plan::new(folder, options).unwrap()
}

/// Whether the ledger would run code that does nothing in the committees' place, on the word of these key nodes.
async fn runs_code_for(net: &Localnet, signers: &[usize]) -> bool {
    let (network, code) = (net.network(), [0]);
    let hash = voucher_hash(network.chain_id, network.contracts.committees, &code);
    let signers = signers.iter().map(|&index| net.identity(NodeId::key(index)));
    let vouchers = Signature::concatenate(signers.map(|signer| (signer.address(), signer.sign(hash))));
    let call = reseatWithLostCodeCall { code: code.into(), vouchers, arguments: Default::default() };
    is_run(net, &call).await
}

async fn is_run(net: &Localnet, call: &reseatWithLostCodeCall) -> bool {
    let network = net.network();
    match Rpc::new(&network.ledger).unwrap().call(network.contracts.committees, call, Tag::Latest).await {
        Err(RpcError::Reverted(_)) => false,
        answer => answer.map(|_| true).unwrap(),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_key_outlasts_a_restore_to_before_the_release_although_half_its_holders_have_left() {
    let mut thawed = Thawed::<Expected>::of_release("4cd33282", "founded");
    let mut plan = plan(&thawed, 1);
    plan.is_lasting = true;
    let pairs = [0, 1].map(|seat| (NodeId::key(seat), plan.add_newcomer(Role::Key).unwrap()));
    let net = plan.start().await.unwrap();
    assert!(net.absent().is_empty(), "{:?}", net.absent());
    let back_up = format!("ledger backup --from {} --to backup", net.network().ledger);
    veilpay(thawed.dir(), &back_up).await.succeeded();
    assert!(!runs_code_for(&net, &[0, 1, 2]).await, "it has not been restored");

    net.release_own_code().await.unwrap();
    for pair in pairs {
        net.replace(&[pair]).await.unwrap();
    }
    let sitting = [2, 3, 4, 5].map(NodeId::key);
    let proofs =
        |id| net.plan().node(id).dir.join(format!("handovers-{}", net.network().contracts.committees));
    let has_both = |&id: &NodeId| ["2", "3"].iter().all(|epoch| proofs(id).join(epoch).exists());
    eventually("all have the proofs", async || sitting.iter().all(has_both).then_some(())).await;
    sitting.iter().for_each(|&id| fs::remove_file(proofs(id).join("2")).unwrap());
    eventually("all have them again", async || sitting.iter().all(has_both).then_some(())).await;

    let nodes: Vec<_> = net.plan().nodes().map(|node| node.id).collect();
    net.stop().await;
    nodes.iter().for_each(|&id| net.wipe(id).unwrap());
    let (data, block_ms) = (net.plan().node(NodeId::LEDGER).data_dir(), net.plan().options().block_ms);
    let restore =
        format!("ledger restore --from backup --data {} --block-ms {block_ms} --json", data.display());
    let restored = veilpay(thawed.dir(), &restore).await.json();
    assert_eq!(restored["committees_code"], "ignores_restores");
    net.start(NodeId::LEDGER).unwrap();
    net.wait_ready(NodeId::LEDGER).await.unwrap();

    assert!(runs_code_for(&net, &[0, 1, 2]).await);
    assert!(!runs_code_for(&net, &[2, 3]).await && !runs_code_for(&net, &[2, 3, 4, 5]).await);
    let kept = fs::read(proofs(sitting[0]).join("vouchers-0")).unwrap();
    let other_code = reseatWithLostCodeCall { code: [0].into(), ..SolCall::abi_decode(&kept[32..]).unwrap() };
    assert!(!is_run(&net, &other_code).await);

    let is_left = |id: &NodeId| !matches!(id.role, Role::Key | Role::Ledger) || sitting.contains(id);
    let left: Vec<_> = nodes.into_iter().filter(is_left).collect();
    left.iter().for_each(|&id| net.start(id).unwrap());
    join_all(left.iter().map(async |&id| net.wait_ready(id).await.unwrap())).await;
    assert!(!net.runs_own_code().await.unwrap(), "code has changed without approvals");
    net.stop().await;
    drop(net);

    // Those who sit now release it again.
    let client = thawed.up("").await;
    let outsider = thawed.key("auditor").address();
    let audit = thawed.expected.reads.iter_mut().find(|it| it.command.ends_with("auditor.key")).unwrap();
    (audit.exit, audit.figures) = (4, Default::default());
    let firm = audit.command.split(' ').find_map(|word| word.parse().ok()).unwrap();
    assert!(client.rpc().call(firm, &disclosedToCall { outsider }, Tag::Head).await.unwrap().is_zero());
    // A lost block may have called its waiting withdrawal off, so the employer has to ask for that anew.
    let is_waiting = |step: &Read| step.command.contains("--reference waiting");
    let sequel = thawed.expected.sequels.iter_mut().find(|it| it.iter().any(is_waiting)).unwrap();
    let waiting = sequel.iter_mut().find(|step| is_waiting(step)).unwrap();
    let command = waiting.command.replace("5000 --reference waiting", "0 --reference off");
    waiting.command = waiting.command.replace("waiting", "anew");
    sequel.insert(0, Read { command, exit: 0, figures: Default::default() });
    assert_all_figures_and_sequels(&thawed).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_release_outlasts_kills_and_reorganizations_and_cancels_no_other_change() {
    let thawed = Thawed::<Expected>::of_release("4cd33282", "upgraded");
    let net = plan(&thawed, 3).start().await.unwrap();

    let runs_own_code = async || {
        let ran = veilpay(thawed.dir(), "status --json").await;
        serde_json::from_str::<Value>(&ran.stdout).ok()?["runs_own_code"].as_bool()
    };
    assert!(!eventually("`status` knows the code", runs_own_code).await);

    let is_of_treasury = |it: &&Read| it.command.starts_with("payroll treasury");
    let treasury = thawed.expected.reads.iter().rfind(is_of_treasury).unwrap();
    thawed.run(treasury).await;
    let change = treasury.command.replace("treasury", "name Other");
    veilpay(thawed.dir(), &change).await.failed(4, "which this program only reads");

    // It waits for ever, since the newcomer does not register.
    let (sitting, _) = net.rpc().sitting(net.network(), Tag::Finalized).await.unwrap();
    let pair = (net.identity(NodeId::operator(0)).address(), thawed.key("ann").address());
    let approve = async |change| {
        let key_nodes =
            [0, 1, 2].map(|at| Sender::new(net.watcher(), Arc::new(net.identity(NodeId::key(at)).clone())));
        join_all(key_nodes.iter().map(async |it| changes::approve(it, &sitting, &change).await.unwrap()))
            .await;
    };
    approve(changes::replacement(&sitting, &[pair]).unwrap()).await;
    let refusal = net.release_own_code().await.expect_err("it has cancelled the change");
    assert!(format!("{refusal:#}").contains("under way"), "{refusal:#}");
    net.replace(&[]).await.unwrap();

    let victims = [NodeId::key(0), NodeId::LEDGER, NodeId::operator(1), NodeId::key(3), NodeId::gateway(0)];
    let is_released = std::cell::Cell::new(false);
    let release = async {
        // Each try is cut short later than the last, as a `veilpay up` that is killed.
        for seconds in 1..40 {
            let attempt = tokio::time::timeout(Duration::from_secs(seconds), net.release_own_code());
            if let Ok(Ok(())) = attempt.await {
                return is_released.set(true);
            }
        }
        panic!("the code was never released");
    };
    let faults = async {
        let (mut round, mut reorganizations) = (0, 0);
        while !is_released.get() || reorganizations == 0 {
            let victim = victims[round % victims.len()];
            net.kill(victim);
            for ledger in net.plan().nodes_of(Role::Ledger) {
                let control = Rpc::new(net.plan().control_url_of(ledger.id).unwrap()).unwrap();
                let order = json!([1 + round % 6, (["drop", "shuffle", "replay"][round % 3]), round]);
                let control = control.with_timeout(Duration::from_secs(1));
                reorganizations += usize::from(control.request::<Value>("ledger_reorg", order).await.is_ok());
            }
            net.start(victim).unwrap();
            net.wait_ready(victim).await.unwrap();
            round += 1;
        }
    };
    tokio::join!(release, faults);
    assert!(eventually("`status` knows the code", runs_own_code).await);
    assert_all_figures_and_sequels(&thawed).await;
}
