//! `veilpay token`, also while nodes fail and blocks are replaced.

use std::{sync::Arc, time::Duration};

use alloy_primitives::{B256, Bytes, U256, hex, keccak256};
use alloy_sol_types::{SolEvent, SolValue};
use futures::future::join_all;
use serde_json::{Value, json};
use veilpay_chain::{Rpc, SendError, Sender, Tag, Tx};
use veilpay_client::{AppCode, Client, Error as ClientError};
use veilpay_localnet::{Ledger, NodeId, Options};
use veilpay_node::identity_file;
use veilpay_protocol::{Address, Handle, Identity, code_name};
use veilpay_token::abi::TestDollar::balanceOfCall;
use veilpay_token::abi::Token::{
    Proof, SpendRequested, StaleBalance, confidentialBalanceOfCall, confidentialTransferCall, finalizeCall,
    totalSupplyCall, unwrapCall,
};

use crate::support::{
    command::{Ran, veilpay},
    network::{TestNet, eventually},
};

alloy_sol_types::sol! {
    function codeOf(bytes32 name) external view returns (address);
    error UnknownSigner(address signer);
}

const PEOPLE: usize = 4;

fn proxy() -> AppCode {
    AppCode::new(hex::decode(include_str!("../../../../contracts/artifacts/Proxy.bin")).unwrap())
}

struct Market {
    net: TestNet,
    people: Vec<Identity>,
    token: Address,
    asset: Address,
}

impl Market {
    /// Person 0 has all the test dollars.
    async fn open() -> Self {
        let ledger = Ledger::Bundled { nodes: 1, control: true };
        let net = TestNet::start(Options { ledger, ..Options::small() }).await;
        let key = |at| identity_file::read_or_create(&net.plan().dir().join(format!("{at}.key"))).unwrap();
        let people: Vec<_> = (0..PEOPLE).map(key).collect();
        net.fund(&Vec::from_iter(people.iter().map(Identity::address))).await.unwrap();
        let create = "token create --test-dollars --key 0.key --network network.toml --json";
        let created = veilpay(net.plan().dir(), create).await.json();
        let [token, asset] = ["token", "asset"].map(|name| created[name].as_str().unwrap().parse().unwrap());
        Self { net, people, token, asset }
    }

    async fn run(&self, person: usize, command: &str) -> Ran {
        let line = format!(
            "token {command} --token {} --key {person}.key --network network.toml --json",
            self.token
        );
        veilpay(self.net.plan().dir(), &line).await
    }

    async fn balance(&self, person: usize) -> [String; 2] {
        let shown = self.run(person, "balance").await.json();
        ["balance", "plain"].map(|name| shown[name].as_str().unwrap().to_owned())
    }

    fn address(&self, person: usize) -> Address {
        self.people[person].address()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn money_is_deposited_sent_and_withdrawn_once_for_each_reference() {
    let market = Market::open().await;
    let send = format!("send 250.000001 --to {} --reference rent", market.address(1));
    market.run(0, &send).await.failed(4, "it is $0.00");
    market.run(1, "deposit 1 --reference a").await.failed(4, "too small");
    for done_before in [false, true] {
        assert_eq!(market.run(0, "deposit 1000 --reference a").await.json()["done_before"], done_before);
        assert_eq!(market.run(0, &send).await.json()["done_before"], done_before);
    }
    market.run(0, &send.replace("250.", "251.")).await.failed(3, "give a new one");
    market.run(0, "withdraw 1000 --reference a").await.failed(3, "give a new one");
    market.run(0, &format!("send 1 --to {} --reference b", market.token)).await.failed(3, "would be lost");
    let mistyped = "send 1 --to 0x7E5F4552091A69125d5DfCb7b8C2659029395Bde --reference b";
    market.run(0, mistyped).await.failed(2, "fails its checksum");
    market.run(1, "withdraw 250.000002 --reference a").await.failed(4, "it is $250.000001");
    market.run(1, "withdraw 100 --reference a").await.succeeded();
    assert_eq!(market.balance(0).await, ["749.999999", "999000.00"]);
    assert_eq!(market.balance(1).await, ["150.000001", "100.00"]);
    assert_eq!(market.balance(2).await, ["0.00", "0.00"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposit_fails_at_once_if_the_asset_refuses_its_approval() {
    // It reverts `approve`, and answers 0 to `allowance` and 6 to `decimals` and `balanceOf`.
    const ASSET: &str = "601f8060095f395ff35f3560e01c63095ea7b314601b57604436106006025f5260205ff35b5f5ffd";
    let mut market = Market::open().await;
    let sender = Sender::new(market.net.watcher(), Arc::new(market.people[1].clone()));
    let asset = veilpay_chain::deploy(&sender, hex::decode(ASSET).unwrap()).await.unwrap();
    let create = format!("token create {asset} --key 0.key --network network.toml --json");
    market.token =
        veilpay(market.net.plan().dir(), &create).await.json()["token"].as_str().unwrap().parse().unwrap();
    market.run(0, "deposit 0.000006 --reference a --timeout 30").await.failed(4, "refused to let the token");
}

#[tokio::test(flavor = "multi_thread")]
async fn deposits_of_one_owner_that_share_its_allowance_all_go_through() {
    let market = Market::open().await;
    let deposit =
        async |dollars| market.run(0, &format!("deposit {dollars} --reference {dollars}")).await.succeeded();
    join_all([400, 300, 200, 100].map(deposit)).await;
    assert_eq!(market.balance(0).await, ["1000.00", "999000.00"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn spends_of_one_owner_that_overtake_each_other_all_go_through() {
    let market = Market::open().await;
    market.run(0, "deposit 100 --reference a").await.succeeded();
    market.run(0, "withdraw 1 --reference b").await.succeeded();
    // They keep coming before the last one's check can be signed.
    let send = async |turn: u64| {
        tokio::time::sleep(Duration::from_millis(3 * turn * Options::small().block_ms)).await;
        let send = format!("send 10 --to {} --reference {turn} --timeout 90", market.address(1));
        market.run(0, &send).await.succeeded();
    };
    join_all((0..6).map(send)).await;
    assert_eq!(market.balance(0).await[0], "39.00");
    assert_eq!(market.balance(1).await[0], "60.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_owner_who_lies_with_real_ciphertexts_neither_mints_nor_takes_from_another() {
    const HAS: u64 = 10_000_000;
    let market = Market::open().await;
    let (token, eve, victim) = (market.token, &market.people[1], market.address(0));
    market.run(0, "deposit 1011 --reference a").await.succeeded();
    market.run(0, &format!("send 11 --to {} --reference b", eve.address())).await.succeeded();
    market.run(1, "withdraw 1 --reference a").await.succeeded();

    let client = Client::connect(market.net.network().clone()).await.unwrap();
    let (app, from) = (client.verify_app(token, &proxy()).await.unwrap(), eve.address());
    let sender = Sender::new(market.net.watcher(), Arc::new(eve.clone()));
    let balance_of = async |account| {
        Handle(
            client.rpc().call(token, &confidentialBalanceOfCall { account }, Tag::Finalized).await.unwrap(),
        )
    };
    let open = async |handle: Handle| client.decrypt(eve, &[handle]).grants([vec![handle]]).unfolded().await;
    let (own, theirs) =
        (open(balance_of(from).await).await.unwrap().values.remove(0), balance_of(victim).await);
    assert!(matches!(open(theirs).await, Err(ClientError::Denied)));

    let encrypt =
        async |value: u64, sender: Address| client.encrypt(value, 8, token, sender).await.unwrap().bytes;
    // Anyone can work out an input's tag, so only its proof keeps it from being copied.
    let copy = async |value: u64| {
        let (input, network) = (encrypt(value, victim).await, client.network());
        let body = &input[..input.len() - 8];
        let context = (network.chain_id, network.contracts.executor, token, from, 8u64, keccak256(body));
        Bytes::from([body, &keccak256(context.abi_encode())[..8]].concat())
    };
    let keeps_all = client.encrypt_witness(&own, 0, &app, from).await.unwrap();
    let proof =
        |balance: Handle, rest| Proof { balance: balance.0, rest, carries: keeps_all.carries.clone() };
    let (key, to) = (B256::ZERO, market.address(2));
    let transfer = |amount, proof| Tx::call(token, &confidentialTransferCall { key, to, amount, proof });
    let unwrap = |amount, proof| Tx::call(token, &unwrapCall { key, to, amount, proof });
    let spend = async |request: Tx| {
        let receipt = sender.send(request.spare_gas(300_000)).await?.included().await?;
        let check =
            receipt.logs.iter().find_map(|log| SpendRequested::decode_log_data(log).ok()).unwrap().check;
        let signatures = client.decrypt_public(&[Handle(check)]).await.unwrap().signatures.remove(0);
        let finalize = Tx::call(token, &finalizeCall { from, check, signatures }).spare_gas(300_000);
        sender.send(finalize).await?.finalized().await
    };
    let stolen = spend(unwrap(1_000_000_000, proof(theirs, encrypt(0, from).await))).await;
    assert!(matches!(stolen, Err(SendError::Reverted(revert)) if revert.is::<StaleBalance>()));
    for lie in [
        unwrap(1, proof(own.handle, keeps_all.value.clone())),
        // These would add up if the rest wrapped around, or if one that is rejected still counted.
        transfer(encrypt(HAS + 1, from).await, proof(own.handle, encrypt(u64::MAX, from).await)),
        transfer(encrypt(1, from).await, proof(own.handle, copy(HAS - 1).await)),
    ] {
        // The key nodes signed another value than zero.
        assert!(matches!(spend(lie).await, Err(SendError::Reverted(revert)) if revert.is::<UnknownSigner>()));
    }
    // A rejected amount is zero for both sides.
    spend(transfer(copy(1_000_000_000).await, proof(own.handle, keeps_all.value.clone()))).await.unwrap();

    let balances = join_all((0..3).map(|person| market.balance(person))).await;
    assert_eq!(balances, [["1000.00", "998989.00"], ["10.00", "1.00"], ["0.00", "0.00"]]);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_only_looks_like_a_token_is_refused() {
    let market = Market::open().await;
    // A genuine proxy, but of another `Releases`, whose "token" is its creator's choice.
    let (client, dir) =
        (Client::connect(market.net.network().clone()).await.unwrap(), market.net.plan().dir());
    let contracts = &client.network().contracts;
    let artifact = |digits: &str| hex::decode(digits).unwrap();
    let call = codeOfCall { name: code_name("token") };
    let code = client.rpc().call(contracts.releases, &call, Tag::Latest).await.unwrap();
    let table = (vec![code_name("token")], vec![code], Bytes::new()).abi_encode_params();
    let releases = [artifact(include_str!("../../../../contracts/artifacts/Releases.bin")), table].concat();
    let forger = Sender::new(market.net.watcher(), Arc::new(market.people[2].clone()));
    let releases = veilpay_chain::deploy(&forger, releases).await.unwrap();
    let arguments =
        (contracts.decryption, releases, code_name("token"), Bytes::from(market.asset.abi_encode()));
    let (fake, tx) = proxy().create(contracts, forger.address(), arguments.abi_encode_params(), B256::ZERO);
    forger.send(tx).await.unwrap().finalized().await.unwrap();
    // A genuine token's very code, from a constructor that could have planted balances.
    let code_at = async |address: Address| {
        client.rpc().read_state::<Bytes>("eth_getCode", json!(address), Tag::Latest).await.unwrap()
    };
    let runtime = code_at(market.token).await;
    let copier = artifact(&format!("61{:04x}80600a5f395ff3{}", runtime.len(), hex::encode(&runtime)));
    let (copied, tx) = AppCode::new(copier).create(
        contracts,
        forger.address(),
        contracts.decryption.abi_encode(),
        B256::ZERO,
    );
    forger.send(tx).await.unwrap().finalized().await.unwrap();
    assert_eq!(code_at(copied).await, runtime);
    for address in [fake, copied, market.asset] {
        let line = format!("token balance --token {address} --key 0.key --network network.toml");
        veilpay(dir, &line).await.failed(3, "is not a token");
    }
    let line = format!("token create {} --key 0.key --network network.toml", contracts.executor);
    veilpay(dir, &line).await.failed(3, "six decimals");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_asset_held_equals_all_claims_while_commands_and_nodes_are_killed_and_blocks_replaced() {
    let market = Market::open().await;
    let net = &market.net;
    for person in 0..PEOPLE {
        let deposit = format!("deposit 100 --to {} --reference {person}", market.address(person));
        market.run(0, &deposit).await.succeeded();
    }
    // Each command is killed once, at a time of its own, and then run twice at once.
    let trade = async |person: usize| {
        let next = market.address((person + 1) % PEOPLE);
        let send = format!("send {} --to {next} --reference x", 10 * (person + 1));
        for (round, command) in (0..).zip([send, "withdraw 5 --reference y".into()]) {
            let patience = Duration::from_millis(900 * (1 + 2 * person as u64 + round));
            _ = tokio::time::timeout(patience, market.run(person, &command)).await;
            join_all([(); 2].map(async |()| market.run(person, &command).await.succeeded())).await;
        }
    };
    let faults = async {
        let control = Rpc::new(net.plan().control_url().unwrap()).unwrap();
        for round in 0.. {
            tokio::time::sleep(Duration::from_secs(3)).await;
            let fate = ["drop", "shuffle", "replay"][round % 3];
            control.request_optional::<Value>("ledger_reorg", json!([4, fate, round])).await.unwrap();
            let node =
                [NodeId::operator(round % 4), NodeId::key(round % 4), NodeId::gateway(0)][round / 2 % 3];
            net.wipe(node).and_then(|()| net.start(node)).unwrap();
            net.wait_ready(node).await.unwrap();
        }
    };
    let watch = async {
        let mut last = 0;
        loop {
            let is_new = async || net.rpc().header(Tag::Finalized).await.ok().filter(|it| it.number > last);
            let block = eventually("another block is final", is_new).await;
            let held =
                net.rpc().call(market.asset, &balanceOfCall { account: market.token }, block.tag()).await;
            let supply = net.rpc().call(market.token, &totalSupplyCall, block.tag()).await;
            // The ledger keeps a block's state only for a moment.
            if let (Ok(held), Ok(supply)) = (held, supply) {
                assert_eq!(held, U256::from(supply));
            }
            last = block.number;
        }
    };
    tokio::select! { _ = join_all((0..PEOPLE).map(trade)) => {}, () = faults => {}, () = watch => {} }

    let balances = join_all((0..PEOPLE).map(|person| market.balance(person))).await;
    assert_eq!(balances, [["125.00", "999605.00"], ["85.00", "5.00"], ["85.00", "5.00"], ["85.00", "5.00"]]);
    assert_eq!(net.rpc().call(market.token, &totalSupplyCall, Tag::Finalized).await.unwrap(), 380_000_000);
}
