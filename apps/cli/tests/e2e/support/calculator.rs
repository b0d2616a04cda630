//! Drives `contracts/lab/Calculator.sol`, which runs any operation and lets its caller read the result.

use std::sync::Arc;

use alloy_primitives::{Bytes, hex};
use alloy_sol_types::{SolEvent, SolValue, sol};
use veilpay_chain::{SendError, Sender, Tx};
use veilpay_client::Client;
use veilpay_localnet::Localnet;
use veilpay_protocol::{Address, Handle, Identity, Operation};

use super::network::PATIENCE;

sol! {
    struct Step { uint8 op; uint32 a; uint32 b; uint64 number; bytes input; }
    event Produced(bytes32 value);
    function run(Step[] steps);
}

impl Step {
    /// Operands are positions among the calculator's values.
    pub fn of(operation: &Operation<usize>) -> Self {
        let op = operation.map(|_| Handle(Default::default())).words().0;
        let mut operands = operation.operands().map(|position| position as u32);
        let (number, input) = match operation {
            Operation::Input(input) => (input.limbs.into(), input.bytes.clone().into()),
            Operation::Constant(value) => (*value, Bytes::new()),
            Operation::Mul(_, factor) => ((*factor).into(), Bytes::new()),
            _ => (0, Bytes::new()),
        };
        Self { op, a: operands.next().unwrap_or(0), b: operands.next().unwrap_or(0), number, input }
    }
}

pub struct Calculator {
    pub client: Client,
    pub owner: Arc<Identity>,
    pub sender: Sender,
    pub address: Address,
}

impl Calculator {
    /// With an owner of its own.
    pub async fn deploy(net: &Localnet) -> Self {
        let owner = Arc::new(Identity::generate(&mut rand::thread_rng()));
        net.fund(&[owner.address()]).await.unwrap();
        let sender = Sender::new(net.watcher(), owner.clone());
        let mut code =
            hex::decode(include_str!("../../../../../contracts/artifacts/Calculator.bin")).unwrap();
        code.extend(net.network().contracts.decryption.abi_encode());
        let address = veilpay_chain::deploy(&sender, code).await.unwrap();
        Self { client: Client::connect(net.network().clone()).await.unwrap(), owner, sender, address }
    }

    /// An input of the owner's that claims this width, whatever its bytes are.
    pub fn input(&self, limbs: u8, bytes: impl Into<Bytes>) -> Operation<usize> {
        let (app, sender, bytes) = (self.address, self.owner.address(), bytes.into().0);
        Operation::Input(Box::new(veilpay_protocol::Input { app, sender, limbs, bytes }))
    }

    /// What the owner's inputs are bound to.
    pub fn context(&self) -> veilpay_cipher::InputContext {
        let network = self.client.network();
        veilpay_cipher::InputContext {
            chain_id: network.chain_id,
            executor: network.contracts.executor.into(),
            app: self.address.into(),
            sender: self.owner.address().into(),
        }
    }

    /// Like [`Self::input`], with the tag that a cheat would give it. Only its proofs can then refuse it.
    pub fn retagged(&self, limbs: u8, bytes: &[u8]) -> Operation<usize> {
        self.input(limbs, veilpay_cipher::testing::retagged(bytes, limbs, &self.context()))
    }

    pub async fn encrypt(&self, value: u64, limbs: u8) -> Operation<usize> {
        let input = self.client.encrypt(value, limbs, self.address, self.owner.address()).await;
        self.input(limbs, input.unwrap().bytes)
    }

    /// The block that the operations got into, and their handles.
    pub async fn run(&self, operations: &[Operation<usize>]) -> Result<(u64, Vec<Handle>), SendError> {
        let call = runCall { steps: operations.iter().map(Step::of).collect() };
        // Some tests mean to send an input of the wrong width.
        let receipt =
            self.sender.send(Tx::call(self.address, &call).known_widths()).await?.included().await?;
        let produced = receipt.logs.iter().filter_map(|log| Produced::decode_log(log).ok());
        Ok((receipt.block.number, produced.map(|event| Handle(event.value)).collect()))
    }

    pub async fn read(&self, handles: &[Handle]) -> Vec<i128> {
        let decrypted = self.client.decrypt(&self.owner, handles).timeout(PATIENCE).await.unwrap();
        decrypted.values.iter().map(|opened| opened.value).collect()
    }
}
