//! Tables on real nodes. An account calls the executor itself, and so is its own app.

use std::sync::Arc;

use alloy_primitives::{Bytes, Log, U256};
use alloy_sol_types::SolEvent;
use veilpay_chain::{Sender, Tx};
use veilpay_client::{Client, Error};
use veilpay_localnet::{Localnet, NodeId, Options};
use veilpay_protocol::abi::Executor::{self, TableRan};
use veilpay_protocol::table::code::{self, Step, Value};
use veilpay_protocol::table::{FOOTER, RanTable, Table};
use veilpay_protocol::{Handle, Identity, Operation};

use crate::support::network::{PATIENCE, TestNet};

const ROWS: u8 = 20;
const NET: u8 = 1;
const BALANCE: u8 = 2;
const TOTAL: u8 = 4;
const REFUSED: u8 = 5;
const CHECK: u8 = 6;

struct Firm {
    client: Client,
    owner: Arc<Identity>,
    sender: Sender,
    workers: Vec<Identity>,
}

struct Paid {
    table: Table,
    block: u64,
    logs: Vec<Log>,
}

impl Paid {
    fn at(&self, row: u8, step: u8) -> Handle {
        self.table.handle(row, step).unwrap()
    }

    fn balances(&self) -> Vec<Handle> {
        (0..ROWS).map(|row| self.at(row, BALANCE)).collect()
    }
}

fn mask(steps: &[u8]) -> U256 {
    steps.iter().fold(U256::ZERO, |mask, &step| mask | U256::ONE << step)
}

impl Firm {
    async fn new(net: &Localnet) -> Self {
        let person = || Identity::generate(&mut rand::thread_rng());
        let owner = Arc::new(person());
        net.fund(&[owner.address()]).await.unwrap();
        let (client, sender) = (
            Client::connect(net.network().clone()).await.unwrap(),
            Sender::new(net.watcher(), owner.clone()),
        );
        Self { client, owner, sender, workers: (0..ROWS).map(|_| person()).collect() }
    }

    /// Row `r` gets `first + r`. The limbs fill more than one part of the proof.
    async fn amounts(&self, first: u64) -> Bytes {
        let amounts: Vec<_> = (first..first + u64::from(ROWS)).map(|amount| (amount, 4)).collect();
        self.client.encrypt_batch(&amounts, self.owner.address(), self.owner.address()).await.unwrap()
    }

    /// Each row's net pay is 300 times its input, and is added to its cell. Without cells it is added to itself.
    async fn pay(&self, inputs: Bytes, cells: &[Handle], is_sponsored: bool) -> Paid {
        let before = if cells.is_empty() { Value::Step(0) } else { Value::Column(0) };
        let steps = [
            Step::Input(4),
            Step::Compute(Operation::Mul(Value::Step(0), 300)),
            Step::Compute(Operation::Add(before, Value::Step(NET))),
            Step::Compute(Operation::Constant(0)),
            Step::Total(Value::Step(3), Value::Step(NET)),
            Step::Refused,
            Step::Check(Value::Step(REFUSED)),
        ];
        let table = Executor::Table {
            code: code::encode(&steps).into(),
            rowSteps: 3,
            cells: cells.iter().flat_map(|cell| cell.0).collect(),
            accounts: self.workers.iter().map(Identity::address).collect(),
            notes: (0..ROWS).map(|row| vec![row; row.into()].into()).collect(),
            inputs,
            sender: self.owner.address(),
            kept: mask(&[0, BALANCE]),
            marked: mask(&[NET]),
            rowGrants: mask(&[NET, BALANCE]),
            reader: self.owner.address(),
            readerGrants: mask(&[NET, TOTAL, REFUSED]),
            ..Default::default()
        };
        self.run(table, is_sponsored).await
    }

    async fn run(&self, table: Executor::Table, is_sponsored: bool) -> Paid {
        let call = Executor::runTableCall { table, isSponsored: is_sponsored };
        let tx = Tx::call(self.client.network().contracts.executor, &call);
        let receipt = self.sender.send(tx).await.unwrap().included().await.unwrap();
        let event = receipt.logs.iter().find_map(|log| TableRan::decode_log(log).ok()).unwrap();
        let table = RanTable::from_abi(&event).unwrap().grants.table.clone();
        Paid { table, block: receipt.block.number, logs: receipt.logs.clone() }
    }

    async fn read(&self, reader: &Identity, handles: &[Handle]) -> Result<Vec<i128>, Error> {
        let decrypted = self.client.decrypt(reader, handles).timeout(PATIENCE).await?;
        Ok(decrypted.values.iter().map(|opened| opened.value).collect())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_row_opens_to_its_own_account_when_it_is_new_and_after_all_readers_nodes_have_restarted() {
    let net = TestNet::start(Options::small()).await;
    let firm = Firm::new(&net).await;
    let first = firm.pay(firm.amounts(1000).await, &[], true).await;
    // The first row's cell is a limb narrower than the others.
    let cells = [&[first.at(0, 0)], &first.balances()[1..]].concat();
    let second = firm.pay(firm.amounts(70_000).await, &cells, true).await;

    let check = async || {
        let worker = &firm.workers[7];
        let own = [second.at(7, NET), second.at(7, BALANCE), first.at(7, NET)];
        assert_eq!(
            firm.read(worker, &own).await.unwrap(),
            [300 * 70_007, 300 * 70_007 + 301 * 1007, 300 * 1007]
        );
        assert_eq!(
            firm.read(&firm.workers[0], &[second.at(0, BALANCE)]).await.unwrap(),
            [300 * 70_000 + 1000]
        );
        let employers =
            [first.at(FOOTER, TOTAL), first.at(19, NET), first.at(3, NET), first.at(FOOTER, REFUSED)];
        assert_eq!(
            firm.read(&firm.owner, &employers).await.unwrap(),
            [300 * 20_190, 300 * 1019, 300 * 1003, 0]
        );

        let mut wider = second.at(7, NET);
        wider.0[27] ^= 1;
        for others in [second.at(8, NET), second.at(7, 0), second.at(FOOTER, TOTAL), wider] {
            let read = firm.read(worker, &[own[0], others]).await;
            assert!(matches!(read, Err(Error::Denied)), "{others}: {read:?}");
        }
        assert!(matches!(firm.read(&firm.owner, &own[1..2]).await, Err(Error::Denied)));
    };
    check().await;
    let on_record =
        firm.client.decrypt(&firm.workers[7], &[first.at(7, NET), second.at(7, NET)]).via_ledger();
    assert_eq!(on_record.timeout(PATIENCE).await.unwrap().values[1].value, 300 * 70_007);
    let checked = firm.client.decrypt_public(&[second.at(FOOTER, CHECK)]).timeout(PATIENCE).await.unwrap();
    assert_eq!(checked.decrypted.values[0].value, 0);

    firm.client.until_final(second.block).await;
    let network = net.network();
    let nodes =
        (0..network.key_nodes.len()).map(NodeId::key).chain((0..network.gateways.len()).map(NodeId::gateway));
    for node in nodes {
        net.kill(node);
        net.start(node).unwrap();
        net.wait_ready(node).await.unwrap();
    }
    check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_whose_rows_were_swapped_has_only_zeros_and_says_so() {
    let net = TestNet::start(Options::small()).await;
    let firm = Firm::new(&net).await;
    let mut swapped = firm.amounts(1000).await.to_vec();
    swapped[..512].rotate_left(256);
    swapped[256 * usize::from(ROWS)..][..256].rotate_left(128);
    let (owner, network) = (firm.owner.address().into(), net.network());
    let context = veilpay_cipher::InputContext {
        chain_id: network.chain_id,
        executor: network.contracts.executor.into(),
        app: owner,
        sender: owner,
    };
    let paid =
        firm.pay(veilpay_cipher::testing::retagged(&swapped, 4 * ROWS, &context).into(), &[], true).await;

    let values = [paid.at(FOOTER, REFUSED), paid.at(FOOTER, TOTAL), paid.at(0, NET), paid.at(19, NET)];
    assert_eq!(firm.read(&firm.owner, &values).await.unwrap(), [1, 0, 0, 0]);
    let verdicts = firm.client.judge_inputs(&paid.logs).await;
    assert!(
        verdicts
            .iter()
            .map(|it| (it.handle, it.is_rejected))
            .eq((0..ROWS).map(|row| (paid.at(row, 0), true)))
    );
    assert!(firm.client.prove(paid.at(19, 0), PATIENCE).await.unwrap().is_rejected_input());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_largest_best_effort_table_is_recorded_and_a_wiped_operator_builds_on_tables_that_it_copies() {
    let net = TestNet::start(Options::small()).await;
    let firm = Firm::new(&net).await;
    let chain = (0..63).map(|step| Step::Compute(Operation::Neg(Value::Step(step))));
    let largest = Executor::Table {
        code: code::encode(&Vec::from_iter([Step::Compute(Operation::Constant(9))].into_iter().chain(chain)))
            .into(),
        rowSteps: 64,
        accounts: vec![firm.owner.address(); 255],
        rowGrants: mask(&[63]),
        ..Default::default()
    };
    let largest = firm.run(largest, false).await;
    let unpaid = firm.pay(firm.amounts(1000).await, &[], false).await;
    let paid = firm.pay(firm.amounts(2000).await, &unpaid.balances(), true).await;
    for handle in [largest.at(254, 63), unpaid.at(5, NET), paid.at(5, BALANCE)] {
        firm.client.prove(handle, PATIENCE).await.unwrap();
    }
    assert_eq!(firm.read(&firm.owner, &[largest.at(254, 63)]).await.unwrap(), [-9]);

    let wiped = NodeId::operator(0);
    net.kill(wiped);
    net.wipe(wiped).unwrap();
    net.start(wiped).unwrap();
    net.wait_ready(wiped).await.unwrap();
    // From here on the quorum needs it.
    net.kill(NodeId::operator(1));
    let last = firm.pay(firm.amounts(3000).await, &paid.balances(), true).await;
    let balance = firm.read(&firm.workers[5], &[last.at(5, BALANCE)]).await.unwrap();
    assert_eq!(balance, [301 * 1005 + 300 * (2005 + 3005)]);
}
