//! Where a network's contracts must be, given its committees and the code that this release was built with.
//!
//! Each contract is created with CREATE2, so its address is a hash of its creation code and its constructor's
//! arguments. A contract at that address ran that constructor, which rules out other code, other wiring, other
//! members and planted storage alike. The factory only seeds the addresses, and is not trusted.

use alloy_primitives::{Address, B256, Bytes, U256, hex, keccak256};
use alloy_sol_types::SolValue;

use crate::abi::Committees::Founders;
use crate::{Contracts, Founding, Network, NetworkError};

/// The contracts of a network whose deployer was honest.
pub struct Platform {
    /// Their addresses.
    pub contracts: Contracts,
    /// In an order in which they can be created.
    pub creations: Vec<Creation>,
}

/// How one contract comes to be.
pub struct Creation {
    /// Its key in the network file, if it has one.
    pub name: &'static str,
    /// The contract that creates it.
    pub factory: Address,
    /// Where it will be.
    pub address: Address,
    /// Its creation code.
    pub code: Vec<u8>,
    /// Its constructor's, encoded.
    pub arguments: Vec<u8>,
    /// The code that the constructor leaves, in hex, with each immutable as its `{name}`.
    runtime: &'static str,
    immutables: Vec<(&'static str, Vec<u8>)>,
}

impl Creation {
    /// What the factory is given.
    pub fn init_code(&self) -> Vec<u8> {
        [&self.code[..], &self.arguments].concat()
    }

    /// The hash of the code that must be at its address.
    pub fn code_hash(&self) -> B256 {
        let fill = |code: String, (name, word): &(_, Vec<u8>)| code.replace(name, &hex::encode(word));
        let code = self.immutables.iter().fold(self.runtime.to_owned(), fill);
        keccak256(hex::decode(code).expect("`derive` gives every immutable a value"))
    }

    /// The immutables of `code`, if that is this contract's, as any factory may have created it.
    pub fn immutables_in(&self, code: &[u8]) -> Option<Vec<B256>> {
        immutables_in(self.runtime, code)
    }
}

/// `None` unless `code` is what the `artifact` has in hex, with each immutable as its `{name}`.
pub fn immutables_in(artifact: &str, mut code: &[u8]) -> Option<Vec<B256>> {
    let mut immutables = Vec::new();
    // Code and the names of immutables take turns.
    for (at, piece) in artifact.trim().split(['{', '}']).enumerate() {
        match at % 2 {
            0 => code = code.strip_prefix(&hex::decode(piece).ok()?[..])?,
            _ => immutables.push(B256::from_slice(code.split_off(..size_of::<B256>())?)),
        }
    }
    code.is_empty().then_some(immutables)
}

/// Notes what one factory creates.
struct Factory<'a> {
    address: Address,
    creations: &'a mut Vec<Creation>,
}

/// Gives the contract's address. Each of its immutables is listed with its value.
macro_rules! create {
    ($factory:ident, $name:literal = $artifact:literal($($argument:expr),*) $(, $immutable:ident: $value:expr)*) => {{
        let code = include_str!(concat!("../../../contracts/", $artifact, ".bin"));
        let code = hex::decode(code).expect("the artifact is hex");
        let (factory, arguments) = ($factory.address, ($($argument,)*).abi_encode_params());
        let address = factory.create2_from_code(B256::ZERO, [&code[..], &arguments].concat());
        let runtime = include_str!(concat!("../../../contracts/", $artifact, ".runtime"));
        let immutables = vec![$((concat!("{", stringify!($immutable), "}"), $value.abi_encode())),*];
        $factory.creations.push(Creation { name: $name, factory, address, code, arguments, runtime, immutables });
        address
    }};
}

/// Gives the addresses of one release's code, in the order of `PROXIED`. A firm's modules (`Firm.sol`) are listed from
/// the last to the first, which leads to the others.
macro_rules! code_of {
    ($committees:literal, $checkpoints:literal, $token:literal, [$($module:literal),*]) => {
        |by: Factory| {
            let committees = create!(by, "committees' code" = $committees());
            let checkpoints = create!(by, "checkpoints' code" = $checkpoints());
            let token = create!(by, "token's code" = $token());
            let (mut next, mut hash) = (Address::ZERO, B256::ZERO);
            $(
                if let Some(later) = by.creations.last().filter(|later| later.address == next) {
                    hash = keccak256(later.init_code());
                }
                next = create!(by, "payroll's code" = $module(hash), _next: next);
            )*
            [committees, checkpoints, token, next]
        }
    };
}

type Code = fn(Factory) -> [Address; 4];

const PROXIED: [&str; 4] = ["committees", "checkpoints", "token", "payroll"];

const PRESENT_CODE: Code = code_of!(
    "artifacts/Committees",
    "artifacts/Checkpoints",
    "artifacts/Token",
    [
        "artifacts/FirmKeys",
        "artifacts/FirmReaders",
        "artifacts/FirmStaff",
        "artifacts/FirmMoney",
        "artifacts/FirmViews",
        "artifacts/FirmPayments",
        "artifacts/FirmOffice"
    ]
);

/// A network's addresses follow from the code that it began with, whatever it runs now.
const EARLIER_CODE: [Code; 2] = [
    code_of!(
        "released/45467612/Committees",
        "released/45467612/Checkpoints",
        "released/45467612/Token",
        [
            "released/45467612/FirmReaders",
            "released/45467612/FirmStaff",
            "released/45467612/FirmMoney",
            "released/45467612/FirmViews",
            "released/45467612/FirmPayments",
            "released/45467612/FirmOffice"
        ]
    ),
    code_of!(
        "released/4cd33282/Committees",
        "released/4cd33282/Checkpoints",
        "released/4cd33282/Token",
        [
            "released/4cd33282/FirmReaders",
            "released/4cd33282/FirmStaff",
            "released/4cd33282/FirmViews",
            "released/4cd33282/FirmPayments",
            "released/4cd33282/FirmOffice"
        ]
    ),
];

impl Platform {
    /// What `factory` must create for the first committees of `network`, after what the founding one did.
    /// `sdk/src/platform.ts` has the same list.
    ///
    /// A constructor in it may give `msg.sender` no power, and its immutables may not depend on the block.
    pub fn derive(network: &Network, factory: Address) -> Self {
        Self::begun_with(PRESENT_CODE, network, factory)
    }

    /// The same for each release that may have made the network, the present one first.
    pub fn of_each_release(network: &Network, factory: Address) -> impl Iterator<Item = Self> {
        [PRESENT_CODE]
            .into_iter()
            .chain(EARLIER_CODE)
            .map(move |code| Self::begun_with(code, network, factory))
    }

    fn begun_with(code: Code, network: &Network, factory: Address) -> Self {
        let (network, mut creations) = (network.as_deployed(), Vec::new());
        let founded = network.contracts.founding.map(|named| derive_founding(network, named, &mut creations));
        let (founding, change_delay_s) =
            (founded.map(|(founding, _)| founding), network.contracts.change_delay_s);
        let (old, by) =
            (founding.unwrap_or_default(), Factory { address: factory, creations: &mut creations });

        let names = PROXIED.map(code_name).to_vec();
        let codes = code(Factory { address: factory, creations: by.creations }).to_vec();
        let founders = Founders { foundingKey: old.key_generation, ..founders(network) };
        let founders = Bytes::from(founders.abi_encode());
        let releases = create!(by, "releases" = "artifacts/Releases"(names, codes, founders.clone()));
        let (name, at) = (code_name("committees"), by.creations.len() - 1);
        let committees = create!(by, "committees" = "artifacts/Proxy"(Address::ZERO, releases, name, founders),
            _releases: releases, _name: name);
        by.creations[at].immutables.push(("{committees}", committees.abi_encode()));
        let (name, wiring) = (code_name("checkpoints"), Bytes::from(old.checkpoints.abi_encode()));
        let checkpoints = create!(by, "checkpoints" = "artifacts/Proxy"(Address::ZERO, releases, name, wiring),
            _releases: releases, _name: name);

        let registrar = network.registrar.unwrap_or_default();
        let executor = match founded {
            Some((_, executor)) => executor,
            None => create!(by, "executor" = "artifacts/Executor"(registrar, checkpoints),
                registrar: registrar, checkpoints: checkpoints),
        };
        let decryption = create!(by, "decryption" = "artifacts/Decryption"(executor, committees),
            executor: executor, committees: committees);
        let app_registry =
            create!(by, "app_registry" = "artifacts/AppRegistry"(decryption), decryption: decryption);

        let contracts = Contracts {
            factory,
            releases,
            committees,
            checkpoints,
            executor,
            decryption,
            app_registry,
            change_delay_s,
            founding,
        };
        Self { contracts, creations }
    }

    /// The contract through which `key` acts as a network's registrar, until the key nodes name another.
    pub fn replaceable_registrar(contracts: &Contracts, key: Address) -> Creation {
        let (committees, mut creations) = (contracts.committees, Vec::new());
        let by = Factory { address: contracts.factory, creations: &mut creations };
        create!(by, "registrar" = "artifacts/Registrar"(committees, key), committees: committees);
        creations.remove(0)
    }

    /// The contracts that `network` names, if each is where the genuine one must be. It takes no ledger.
    pub fn check(network: &Network) -> Result<Self, NetworkError> {
        let platform = Self::of_each_release(network, network.contracts.factory)
            .find(|it| it.contracts.releases == network.contracts.releases)
            .unwrap_or_else(|| Self::derive(network, network.contracts.factory));
        let listed = |contracts: &Contracts| {
            let old = contracts.founding.unwrap_or_default();
            let new = if network.needs_upgrade() { Contracts::default() } else { *contracts };
            [
                ("founding.committees", old.committees),
                ("founding.key_generation", old.key_generation),
                ("founding.checkpoints", old.checkpoints),
                ("committees", new.committees),
                ("releases", new.releases),
                ("checkpoints", new.checkpoints),
                ("executor", contracts.executor),
                ("founding.decryption", old.decryption),
                ("founding.app_registry", old.app_registry),
                ("decryption", new.decryption),
                ("app_registry", new.app_registry),
            ]
        };
        match listed(&network.contracts).into_iter().zip(listed(&platform.contracts)).find(|(a, b)| a != b) {
            Some(((name, named), (_, expected))) => Err(NetworkError::NotGenuine { name, named, expected }),
            None => Ok(platform),
        }
    }
}

/// A name in `Releases`, as the contracts take it.
///
/// # Panics
/// If it has more than 32 bytes.
pub fn code_name(name: &str) -> B256 {
    B256::right_padding_from(name.as_bytes())
}

fn founders(network: &Network) -> Founders {
    Founders {
        operators: network.operators.iter().map(|operator| operator.address).collect(),
        operatorQuorum: network.operators.threshold as u8,
        keyNodes: network.key_nodes.iter().map(|node| node.address).collect(),
        dealingKeys: network.key_nodes.iter().map(|node| node.sealing_key).collect(),
        keyThreshold: network.key_nodes.threshold as u8,
        delay: network.contracts.change_delay_s,
        foundingKey: Address::ZERO,
    }
}

/// What the first release created, and its executor.
fn derive_founding(network: &Network, named: Founding, creations: &mut Vec<Creation>) -> (Founding, Address) {
    let by = Factory { address: named.factory, creations };
    let Founders { operators, keyNodes: key_nodes, dealingKeys: keys, .. } = founders(network);
    let [quorum, threshold, size] =
        [network.operators.threshold, network.key_nodes.threshold, key_nodes.len()].map(U256::from);
    let registrar = network.registrar.unwrap_or_default();

    let committees = create!(by,
        "founding.committees" = "released/b170554/Committees"(operators, quorum, key_nodes, keys, threshold),
        operatorQuorum: quorum, keyThreshold: threshold, keyNodeCount: size);
    let key_generation = create!(by, "founding.key_generation" = "released/b170554/KeyGeneration"(committees),
        committees: committees, _size: size);
    let checkpoints = create!(by, "founding.checkpoints" = "released/b170554/Checkpoints"(committees),
        committees: committees);
    let executor = create!(by, "executor" = "released/b170554/Executor"(registrar, checkpoints),
        registrar: registrar, checkpoints: checkpoints);
    let decryption = create!(by, "founding.decryption" = "released/b170554/Decryption"(executor, committees),
        executor: executor, committees: committees);
    let app_registry = create!(by, "founding.app_registry" = "released/b170554/AppRegistry"(decryption),
        decryption: decryption);
    (Founding { committees, key_generation, checkpoints, decryption, app_registry, ..named }, executor)
}
