//! Contracts that answer like the real ones, and network files that name them.

use std::{fs, path::Path};

use alloy_primitives::{Address, B256, hex};
use alloy_sol_types::SolValue;
use veilpay_chain::{Tag, deploy};
use veilpay_client::Client;
use veilpay_localnet::{Localnet, Options};
use veilpay_node::identity_file;
use veilpay_payroll::sheet::Layout;
use veilpay_payroll_client::Job;
use veilpay_protocol::{Network, abi::Executor};

use crate::support::{
    command::veilpay,
    firm::TestFirm,
    network::{TestNet, checkout},
};

pub async fn create(net: &Localnet, name: &str, arguments: Vec<u8>) -> Address {
    let code = fs::read_to_string(checkout().join(format!("contracts/artifacts/{name}.bin"))).unwrap();
    deploy(net.funder(), [hex::decode(code).unwrap(), arguments].concat()).await.unwrap()
}

async fn planted_copy(net: &Localnet, original: Address) -> Address {
    create(net, "PlantedCopy", (original, B256::ZERO, B256::repeat_byte(1)).abi_encode_params()).await
}

/// The network's file, with `executor` behind a Decryption contract whose own code is right.
async fn rewired(net: &Localnet, executor: Address) -> Network {
    let mut network = Network::clone(net.network());
    let arguments = (executor, network.contracts.committees).abi_encode_params();
    network.contracts.decryption = create(net, "../released/b170554/Decryption", arguments).await;
    network.contracts.executor = executor;
    network
}

pub async fn assert_everyone_refuses(net: &Localnet, network: Network, reason: &str) {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    configure_nodes(net, dir);
    fs::write(dir.join("network.toml"), network.to_toml()).unwrap();
    veilpay(dir, "status --network network.toml").await.failed(3, reason);
    for role in ["operator", "keynode", "gateway"] {
        veilpay(dir, &format!("{role} --config {role}.toml")).await.failed(3, reason);
    }
    let refusal = Client::connect(network).await.err().expect("the client connected");
    assert!(refusal.to_string().contains(reason), "{refusal}");
}

/// Gives each role the identity of a real member, so that nothing else makes it refuse.
fn configure_nodes(net: &Localnet, dir: &Path) {
    for (role, folder) in [("operator", "operator-00"), ("keynode", "key-00"), ("gateway", "gateway-00")] {
        let identity = net.plan().dir().join(folder).join("identity.key");
        let config = format!(
            "network = 'network.toml'\nidentity = {identity:?}\ndata = '{role}'\nlisten = '127.0.0.1:0'"
        );
        let ledger =
            if role == "keynode" { format!("\nledger = '{}'", net.network().ledger) } else { String::new() };
        fs::write(dir.join(format!("{role}.toml")), config + &ledger).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_and_clients_refuse_a_network_whose_deployer_kept_power() {
    let net = TestNet::start(Options::small()).await;
    let genuine = net.network().contracts.executor;

    let backdoored = create(&net, "BackdooredExecutor", genuine.abi_encode()).await;
    let read_anything =
        Executor::canReadCall { handle: B256::repeat_byte(7), account: net.funder().address() };
    assert!(net.rpc().call(backdoored, &read_anything, Tag::Latest).await.unwrap());
    assert_everyone_refuses(&net, rewired(&net, backdoored).await, "`executor`").await;

    let planted = planted_copy(&net, genuine).await;
    assert_everyone_refuses(&net, rewired(&net, planted).await, "`executor`").await;

    type Edit = fn(&mut Network);
    let edits: [(Edit, _); 6] = [
        (|network| network.operators[3].address = Address::repeat_byte(9), "`committees`"),
        (|network| network.key_nodes[3].address = Address::repeat_byte(9), "`committees`"),
        (|network| network.key_nodes[3].sealing_key = B256::repeat_byte(9), "`committees`"),
        (|network| network.key_nodes.threshold += 1, "`committees`"),
        (|network| network.registrar = Some(network.contracts.factory), "`executor`"),
        (|network| network.deployed_at += 1_000, "`deployed_at`"),
    ];
    for (edit, reason) in edits {
        let mut network = Network::clone(net.network());
        edit(&mut network);
        assert_everyone_refuses(&net, network, reason).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_encrypted_or_decrypted_for_a_contract_that_poses_as_a_payroll() {
    let (net, dir) = (TestNet::start(Options::small()).await, tempfile::tempdir().unwrap());
    let (dir, firm) = (dir.path(), TestFirm::found(&net).await);
    let victim = identity_file::read_or_create(&dir.join("victim.key")).unwrap().address();
    net.fund(&[victim]).await.unwrap();
    fs::write(dir.join("staff.csv"), format!("address,salary,bonus\n{victim},5000,0\n")).unwrap();
    let rows = Layout::default().newcomers(format!("address,salary\n{victim},5000").as_bytes()).unwrap().rows;
    firm.employer.apply(&Job::Hire { rows, takes_back: false }, |_| ()).await.unwrap();

    let (genuine, salary) = (firm.address(), firm.salary_of(victim).await);
    let impostors = [
        create(&net, "FakePayroll", (victim, salary.0).abi_encode_params()).await,
        planted_copy(&net, genuine).await,
    ];
    let who = format!("--key victim.key --network {}", net.network_file().display());
    for impostor in impostors {
        for command in ["advance 100", "payroll hire staff.csv"] {
            let ran = veilpay(dir, &format!("{command} --payroll {impostor} {who}")).await;
            assert_eq!(net.rpc().nonce(victim, Tag::Pending).await.unwrap(), 0, "inputs were sent: {ran:?}");
            ran.failed(3, "not a genuine payroll");
        }
    }
}
