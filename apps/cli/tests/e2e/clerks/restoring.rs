//! The drill of docs/ledger-backups.md: every replica is lost, and the network comes back from a backup that is out of date.

use std::{collections::BTreeMap, fs};

use futures::future::join_all;
use veilpay_chain::{Rpc, Tag};
use veilpay_client::Client;
use veilpay_localnet::{Ledger, NodeId, Options, Role};
use veilpay_payroll_client::abi::Contract;
use veilpay_protocol::Operation;

use super::{Desk, assert_shows};
use crate::support::{
    calculator::Calculator,
    command::veilpay,
    network::{PATIENCE, TestNet, eventually},
};

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_keeps_the_key_and_all_that_its_backup_had_and_revives_no_grant() {
    let options =
        Options { ledger: Ledger::Bundled { nodes: 3, control: false }, gateways: 1, ..Options::small() };
    let net =
        TestNet::start_with(options, |plan| (0..2).for_each(|_| _ = plan.add_newcomer(Role::Key).unwrap()));
    let mut desk = Desk { net: net.await, dir: tempfile::tempdir().unwrap(), payroll: String::new() };
    let [boss, ann, auditor] = ["boss", "ann", "auditor"].map(|name| desk.party(name));
    desk.net.fund(&[boss]).await.unwrap();
    desk.payroll = desk.create("").await;
    let (net, grant) = (&desk.net, format!("grant-auditor {auditor} --period 2027-01"));
    desk.write("staff.csv", format!("name,address,salary\nAnn,{ann},5000\n"));
    desk.write("pay.csv", format!("address,bonus\n{ann},100\n"));
    for command in ["fund 100000", "hire staff.csv --yes", "pay pay.csv --period 2027-01 --yes", &grant] {
        desk.boss(command).await.succeeded();
    }
    let audit = || desk.run("auditor", "payroll totals --period 2027-01");
    audit().await.succeeded();

    let (calculator, mut record) = (Calculator::deploy(net).await, BTreeMap::new());
    let mut compute = async |value| {
        let (block, handles) = calculator.run(&[Operation::Constant(value)]).await.unwrap();
        record.insert(value, (block, handles[0]));
    };
    for value in 0..10 {
        compute(value).await;
    }
    let load = async {
        for value in 10.. {
            compute(value).await;
        }
    };
    let sitting = [2, 3, 4, 5].map(NodeId::key);
    let story = async {
        let was_final = net.rpc().header(Tag::Finalized).await.unwrap();
        let back_up = format!("ledger backup --from {} --to backup", net.network().ledger);
        veilpay(desk.dir(), &back_up).await.succeeded();
        desk.boss("pay pay.csv --period 2027-02 --yes").await.succeeded();
        desk.boss(&format!("revoke {auditor}")).await.succeeded();
        for seat in 0..2 {
            net.replace(&[(NodeId::key(seat), NodeId::key(4 + seat))]).await.unwrap();
        }
        let proofs = format!("handovers-{}", net.network().contracts.committees);
        let has_both = |id: &NodeId| {
            ["1", "2"].iter().all(|it| net.plan().node(*id).dir.join(&proofs).join(it).exists())
        };
        eventually("all have the proofs", async || sitting.iter().all(has_both).then_some(())).await;
        was_final
    };
    let was_final = tokio::select! { header = Box::pin(story) => header, () = load => unreachable!() };

    let nodes: Vec<_> = net.plan().nodes().map(|node| node.id).collect();
    nodes.iter().for_each(|&id| net.kill(id));
    let replicas = Vec::from_iter(net.plan().nodes_of(Role::Ledger));
    let swap_disks = || {
        for data in replicas.iter().map(|replica| replica.data_dir()) {
            let [aside, draft] = ["aside", "draft"].map(|name| data.with_file_name(name));
            [(&data, &draft), (&aside, &data), (&draft, &aside)]
                .iter()
                .for_each(|(a, b)| _ = fs::rename(a, b));
        }
    };
    swap_disks();
    nodes.iter().for_each(|&id| net.wipe(id).unwrap());
    let (data, block_ms) = (net.plan().node(NodeId::LEDGER).data_dir(), net.plan().options().block_ms);
    let restore =
        format!("ledger restore --from backup --data {} --block-ms {block_ms} --json", data.display());
    let through = veilpay(desk.dir(), &restore).await.json()["through"].as_u64().unwrap();

    // The lost replicas turn up again, and make nothing final.
    swap_disks();
    replicas.iter().for_each(|replica| net.start(replica.id).unwrap());
    let has_ended = async || {
        assert!(net.rpc().header(Tag::Finalized).await.is_err(), "a replica that was given up answers");
        replicas.iter().find_map(|replica| net.exit_status(replica.id))
    };
    assert_eq!(eventually("their leader is refused", has_ended).await.code(), Some(3));
    replicas.iter().for_each(|replica| net.kill(replica.id));
    swap_disks();

    // Those who left have destroyed their keys.
    let left: Vec<_> = nodes.into_iter().filter(|id| id.role != Role::Key || sitting.contains(id)).collect();
    left.iter().for_each(|&id| net.start(id).unwrap());
    join_all(left.iter().map(async |&id| net.wait_ready(id).await.unwrap())).await;

    let rpc = Rpc::new(&net.network().ledger).unwrap();
    assert_eq!(rpc.final_header(was_final.number).await.unwrap().hash, was_final.hash);
    let kept = record.iter().filter(|(_, (block, _))| *block <= through);
    let (values, handles): (Vec<_>, Vec<_>) =
        kept.map(|(&value, &(_, handle))| (i128::from(value), handle)).unzip();
    assert!(!values.is_empty() && values.len() < record.len());
    let client = Client::connect(net.network().clone()).await.unwrap();
    for (value, handle) in values.into_iter().zip(handles) {
        let opened = client.decrypt(&calculator.owner, &[handle]).timeout(PATIENCE).await.unwrap();
        assert_eq!(opened.values[0].value, value);
    }

    assert_eq!(desk.treasury().await, "94900.00");
    assert_eq!(audit().await.code, 4);
    let listed = Contract::disclosedToCall { outsider: auditor };
    let is_listed =
        async || !rpc.call(desk.payroll.parse().unwrap(), &listed, Tag::Head).await.unwrap().is_zero();
    assert!(!is_listed().await);
    desk.boss(&grant).await.succeeded();
    assert!(is_listed().await);
    assert_shows(&audit().await.json(), &[("/amounts/net", "3060.00")]);
    desk.boss("pay pay.csv --period 2027-02 --yes").await.succeeded();
    assert_eq!(desk.treasury().await, "89800.00");
}
