//! A network of the third release gets its second executor.

use alloy_primitives::{LogData, U64};
use alloy_sol_types::SolEvent;
use futures::future::join_all;
use serde_json::json;
use veilpay_chain::{Rpc, Tag};
use veilpay_localnet::NodeId;
use veilpay_protocol::abi::Executor::{Granted, canReadCall, quotaOfCall};
use veilpay_protocol::abi::{Releases::codeOfCall, Succession::followsCall};
use veilpay_protocol::{Address, code_name};

use super::{Thawed, releasing::plan, third_release::Expected};
use crate::support::{command::veilpay, network::eventually};

impl Thawed<Expected> {
    /// Whose boss has a held run and an open advance, and an auditor.
    fn firm(&self) -> Address {
        let audit = self.expected.reads.iter().find(|it| it.command.ends_with("auditor.key")).unwrap();
        audit.command.split(' ').find_map(|word| word.parse().ok()).unwrap()
    }

    fn as_boss(&self, command: &str) -> String {
        format!("payroll {command} --payroll {} --key boss.key", self.firm())
    }
}

/// The questions whether `account` may still read what `executor` has let it.
async fn grants_to(rpc: &Rpc, executor: Address, account: Address) -> Vec<canReadCall> {
    let filter =
        json!([{ "address": executor, "fromBlock": U64::ZERO, "topics": [Granted::SIGNATURE_HASH] }]);
    let logs: Vec<LogData> = rpc.request("eth_getLogs", filter).await.unwrap();
    let grants = logs.iter().map(|log| Granted::decode_log_data(log).unwrap());
    grants.filter(|it| it.account == account).map(|it| canReadCall { handle: it.handle, account }).collect()
}

/// Two stopped operators of four stand for those who have yet to swap their programs when the delay ends.
#[tokio::test(flavor = "multi_thread")]
async fn no_firm_computes_until_a_quorum_of_operators_follow_it_and_then_all_go_on() {
    let thawed = Thawed::<Expected>::of_release("45467612", "founded");
    let net = plan(&thawed, 1).start().await.unwrap();
    let (rpc, contracts) = (net.rpc(), net.network().contracts);
    thawed.compare(&thawed.expected.reads).await;

    let late = [0, 1].map(NodeId::operator);
    late.iter().for_each(|&id| net.kill(id));
    let meanwhile = async {
        let have_the_others_followed = async || {
            let name = code_name("succession");
            let succession = rpc.call(contracts.releases, &codeOfCall { name }, Tag::Finalized).await.ok()?;
            let said = [2, 3].map(|seat| followsCall {
                committees: contracts.committees,
                operator: net.identity(NodeId::operator(seat)).address(),
            });
            let said = rpc.call_each(succession, &said, Tag::Finalized).await.ok()?;
            said.iter().all(|setup| !setup.is_zero()).then_some(())
        };
        eventually("the running operators follow", have_the_others_followed).await;
        assert_eq!(rpc.newest(&contracts, Tag::Head).await.unwrap(), contracts.first());
        assert!(!net.runs_own_code().await.unwrap());
        let miller = &thawed.expected.sequels["miller"][0].command;
        let books = miller.split(' ').find(|word| word.starts_with("0x")).unwrap();
        let deposit = format!("payroll fund 1 --reference early --payroll {books} --key miller.key");
        veilpay(thawed.dir(), &deposit).await.failed(4, "operators");
        late.iter().for_each(|&id| net.start(id).unwrap());
        join_all(late.map(async |id| net.wait_ready(id).await.unwrap())).await;
    };
    tokio::join!(net.release_own_code(), meanwhile).0.unwrap();
    assert_eq!(Some(rpc.newest(&contracts, Tag::Finalized).await.unwrap()), contracts.second);
    thawed.assert_figures_and_sequels().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_revokes_the_grants_of_both() {
    let thawed = Thawed::<Expected>::of_release("45467612", "founded");
    let mut plan = plan(&thawed, 1);
    plan.is_lasting = true;
    let net = plan.start().await.unwrap();
    net.release_own_code().await.unwrap();
    let (contracts, outsiders) =
        (net.network().contracts, ["auditor", "friend"].map(|it| thawed.key(it).address()));
    let grant = thawed.as_boss(&format!("grant-auditor {} --period 2025-01", outsiders[1]));
    veilpay(thawed.dir(), &grant).await.succeeded();

    let (second, mut questions) = (contracts.second.unwrap().executor, Vec::new());
    for (executor, outsider) in contracts.executors().zip(outsiders) {
        let grants = grants_to(net.rpc(), executor, outsider).await;
        assert!(!grants.is_empty(), "{executor} has granted nothing");
        questions.extend(grants);
    }
    assert!(!net.rpc().call_each(second, &questions, Tag::Finalized).await.unwrap().contains(&false));

    veilpay(thawed.dir(), &format!("ledger backup --from {} --to backup", net.network().ledger))
        .await
        .succeeded();
    net.stop().await;
    net.wipe(NodeId::LEDGER).unwrap();
    let (data, block_ms) = (net.plan().node(NodeId::LEDGER).data_dir(), net.plan().options().block_ms);
    let restore = format!("ledger restore --from backup --data {} --block-ms {block_ms}", data.display());
    veilpay(thawed.dir(), &restore).await.succeeded();
    net.start(NodeId::LEDGER).unwrap();
    net.wait_ready(NodeId::LEDGER).await.unwrap();
    let rpc = Rpc::new(&net.network().ledger).unwrap();
    assert!(!rpc.call_each(second, &questions, Tag::Latest).await.unwrap().contains(&true));
}

#[tokio::test(flavor = "multi_thread")]
async fn its_registrar_rules_both_until_the_key_nodes_replace_it() {
    let thawed = Thawed::<Expected>::of_release("45467612", "founded");
    let client = thawed.up("").await;
    let (contracts, next) = (client.network().contracts, thawed.key("boss").address());
    let run = async |line: String| veilpay(thawed.dir(), &line).await;
    let set =
        |seconds: u64, key: &str| format!("quota set {next} --capacity {seconds} --refill 0 --key {key}");
    let capacities_ms = async || {
        let question = quotaOfCall { sponsor: next };
        let ask =
            async |executor| client.rpc().call(executor, &question, Tag::Head).await.unwrap().capacityMs;
        join_all(contracts.executors().map(ask)).await
    };
    run(set(7, ".veilpay/registrar/identity.key")).await.succeeded();
    assert_eq!(capacities_ms().await, [7000, 7000]);

    let nominate = |node| run(format!("quota registrar {next} --key .veilpay/key-0{node}/identity.key"));
    for nominated in join_all((0..3).map(nominate)).await {
        nominated.succeeded();
    }
    run(set(8, ".veilpay/registrar/identity.key")).await.failed(4, "the registrar is");
    run(set(9, "boss.key")).await.succeeded();
    assert_eq!(capacities_ms().await, [7000, 9000]);
}

/// This release's code refuses to be made there at all, but earlier code did not.
#[tokio::test(flavor = "multi_thread")]
async fn a_firm_that_the_founding_registry_made_before_it_is_not_genuine() {
    let thawed = Thawed::<Expected>::of_release("45467612", "upgraded");
    let net = plan(&thawed, 3).start().await.unwrap();
    net.fund(&[thawed.key("ed").address()]).await.unwrap();
    let founding = net.network().contracts.for_founding_apps().unwrap();
    thawed.show_new_firm(net.rpc(), founding).await.unwrap().failed(3, "not a genuine payroll");
}
