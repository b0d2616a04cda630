//! A ledger on which each transaction is a block, and final at once.

use std::{collections::BTreeMap, rc::Rc, sync::Arc};

use alloy_primitives::{Address, B256, Bytes, Log, TxKind, U256, hex, keccak256};
use alloy_sol_types::{SolCall, SolValue, sol};
use revm::{
    Context, DatabaseCommit, ExecuteEvm, MainBuilder, MainContext,
    context::{BlockEnv, CfgEnv, TxEnv, result::ExecutionResult},
    database::InMemoryDB,
    state::{AccountInfo, Bytecode, EvmState},
};
use veilpay_protocol::{
    Committee, Event, Handle, Identity, KeyNodeInfo, Network, OperatorInfo, Platform, Released, Signature,
    Verifier,
    abi::Create2Factory,
    code_name, plaintext_hash,
    table::{TableGrants, TableId},
};

use super::plain::Values;

pub const MOST_GAS: u64 = 1 << 24;
/// 1 January 2027.
const START_S: u64 = 1_798_761_600;
const DEPLOYER: Address = Address::repeat_byte(0xde);
const MEMBERS: usize = 4;
const THRESHOLD: usize = 3;

sol! {
    function release(bytes32 name, address code);
    function follow(address committees, bytes setup);
}

/// What firms and tokens run.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Code {
    #[default]
    Present,
    /// That of 0.2.0.
    Released,
    /// That of the last release.
    Last,
}

#[derive(Clone, Default)]
pub struct Chain {
    pub network: Network,
    pub values: Values,
    /// By the block's number.
    pub logs: Vec<Rc<[Log]>>,
    /// Each with its block.
    tables: BTreeMap<TableId, (usize, Arc<TableGrants>)>,
    pub runs: Code,
    /// So long passes after each transaction, before its sender goes on.
    pub finality_s: u64,
    waited_s: u64,
    state: InMemoryDB,
}

pub fn key(name: &str) -> Identity {
    Identity::from_secret(&keccak256(name).0).unwrap()
}

/// The creation code in a file under `contracts`.
pub fn artifact(name: &str) -> Vec<u8> {
    let file = format!("{}/../../contracts/{name}.bin", env!("CARGO_MANIFEST_DIR"));
    hex::decode(std::fs::read_to_string(file).unwrap().trim()).unwrap()
}

fn key_nodes() -> impl Iterator<Item = Identity> {
    (0..MEMBERS).map(|it| key(&format!("key node {it}")))
}

impl Chain {
    /// As the release with that code made it.
    pub fn found(code: Code) -> Self {
        let operator =
            |it| OperatorInfo { address: key(&format!("operator {it}")).address(), url: String::new() };
        let key_node = |it: Identity| KeyNodeInfo {
            address: it.address(),
            sealing_key: it.sealing_key(),
            url: String::new(),
        };
        let network = Network {
            chain_id: 31_337,
            operators: Committee::new(THRESHOLD, (0..MEMBERS).map(operator).collect()),
            key_nodes: Committee::new(THRESHOLD, key_nodes().map(key_node).collect()),
            ..Network::default()
        };
        let mut chain = Self { network, logs: vec![Rc::default()], runs: code, ..Self::default() };
        let factory = chain.deploy([artifact("artifacts/Create2Factory"), DEPLOYER.abi_encode()].concat());
        let age = [Code::Present, Code::Last, Code::Released].iter().position(|&it| it == code).unwrap();
        let platform = Platform::of_each_release(&chain.network, factory).nth(age).unwrap();
        chain.network.contracts = platform.contracts;
        for creation in platform.creations {
            chain.create(creation.init_code());
        }
        chain
    }

    /// Releases the present code, as the key nodes would, and has the operators follow it.
    pub fn upgrade(&mut self) {
        let (contracts, mut succession) = (self.network.contracts, Address::ZERO);
        if std::mem::take(&mut self.runs) == Code::Present {
            return;
        }
        for Released { name, modules } in Platform::release(contracts.factory) {
            let code =
                modules.iter().map(|it| self.create(it.init_code())).collect::<Vec<_>>().pop().unwrap();
            let call = releaseCall { name: code_name(name), code }.abi_encode();
            self.send(contracts.committees, contracts.releases, call.into(), MOST_GAS).unwrap();
            succession = if name == "succession" { code } else { succession };
        }
        let call =
            followCall { committees: contracts.committees, setup: Platform::second_setup(&self.network) };
        for operator in self.network.operators.clone().iter() {
            self.send(operator.address, succession, call.abi_encode().into(), MOST_GAS).unwrap();
        }
    }

    /// The one whose views answer for both.
    pub fn newest_executor(&self) -> Address {
        let contracts = self.network.contracts;
        contracts.second.filter(|_| self.runs == Code::Present).map_or(contracts.executor, |it| it.executor)
    }

    /// Leaves what `veilpay ledger restore` does.
    pub fn mark_restore(&mut self) {
        let mark = Address::new(*b"veilpay: nonce floor");
        let code = Bytecode::new_raw(hex!("5f35545f5260205ff3").into());
        self.state.insert_account_info(mark, AccountInfo::from_bytecode(code));
        let slots = [(0, 1 << 50), (1, self.logs.len())].map(|(slot, it)| (U256::from(slot), U256::from(it)));
        self.state.replace_account_storage(mark, slots.into_iter().collect()).unwrap();
    }

    pub fn now(&self) -> u64 {
        START_S + self.waited_s + self.logs.len() as u64
    }

    pub fn code(&self, account: Address) -> Bytes {
        let cache = &self.state.cache;
        let code = cache.accounts.get(&account).and_then(|it| cache.contracts.get(&it.info.code_hash));
        code.map(|it| it.original_bytes()).unwrap_or_default()
    }

    pub fn view(&self, to: Address, data: Bytes) -> Result<Bytes, Bytes> {
        let (result, _) = self.run(Address::ZERO, to.into(), data, MOST_GAS)?;
        Ok(result.into_output().unwrap_or_default())
    }

    /// One that fails gets into no block, as if its estimate had.
    pub fn send(&mut self, from: Address, to: Address, data: Bytes, gas: u64) -> Result<Vec<Log>, Bytes> {
        let (result, changes) = self.run(from, to.into(), data, gas)?;
        self.state.commit(changes);
        for log in result.logs() {
            let event = Event::decode(&self.network.contracts, log.address, log.topics(), &log.data.data);
            let Some(event) = event.unwrap() else { continue };
            event
                .program()
                .iter()
                .flat_map(|it| it.computations.clone())
                .for_each(|it| self.values.compute(it));
            if let Event::Table(ran) = event {
                self.tables.insert(ran.grants.table.id(), (self.logs.len(), ran.grants));
            }
        }
        self.logs.push(result.logs().into());
        self.waited_s += self.finality_s;
        Ok(result.into_logs())
    }

    pub fn deploy(&mut self, code: Vec<u8>) -> Address {
        let (result, changes) = self.run(DEPLOYER, TxKind::Create, code.into(), MOST_GAS).unwrap();
        self.state.commit(changes);
        result.created_address().unwrap()
    }

    /// Whether a table's rule grants it, and the ledger still has that table's log.
    pub fn rule_allows(&self, reader: Address, handle: Handle) -> bool {
        let table = handle.table().and_then(|id| self.tables.get(&id));
        table.is_some_and(|(block, grants)| !self.logs[*block].is_empty() && grants.allows(reader, handle))
    }

    /// The key nodes' word for a value.
    pub fn attest(&self, handle: B256) -> (i128, Bytes) {
        let value = self.values.open(handle).value;
        let hash = plaintext_hash(&self.network, Verifier::Current, Handle(handle), value);
        (value, Signature::concatenate(key_nodes().take(THRESHOLD).map(|it| (it.address(), it.sign(hash)))))
    }

    fn create(&mut self, code: Vec<u8>) -> Address {
        let factory = self.network.contracts.factory;
        let address = factory.create2_from_code(B256::ZERO, &code);
        if self.code(address).is_empty() {
            let call = Create2Factory::createCall { initCode: code.into() }.abi_encode();
            self.send(DEPLOYER, factory, call.into(), MOST_GAS).unwrap();
        }
        address
    }

    fn run(
        &self,
        caller: Address,
        kind: TxKind,
        data: Bytes,
        gas_limit: u64,
    ) -> Result<(ExecutionResult, EvmState), Bytes> {
        let mut cfg = CfgEnv::new().with_chain_id(self.network.chain_id);
        (cfg.disable_nonce_check, cfg.disable_eip3607) = (true, true);
        let (number, timestamp) = (U256::from(self.logs.len()), U256::from(self.now()));
        let block = BlockEnv { number, timestamp, ..BlockEnv::default() };
        let mut evm =
            Context::mainnet().with_ref_db(&self.state).with_cfg(cfg).with_block(block).build_mainnet();
        let ran = evm.transact(TxEnv { caller, kind, data, gas_limit, chain_id: None, ..TxEnv::default() });
        let ran = ran.map_err(|_| Bytes::new())?;
        match ran.result.is_success() {
            true => Ok((ran.result, ran.state)),
            false => Err(ran.result.into_output().unwrap_or_default()),
        }
    }
}
