//! Where a network's contracts must be, given its committees and the code that this release was built with.
//!
//! Each contract is created with CREATE2, so its address is a hash of its creation code and its constructor's
//! arguments. A contract at that address ran that constructor, which rules out other code, other wiring, other
//! members and planted storage alike. The factory only seeds the addresses, and is not trusted.

use alloy_primitives::{Address, B256, Bytes, U256, hex, keccak256};
use alloy_sol_types::SolValue;

use crate::abi::Committees::Founders;
use crate::{Contracts, Executing, Founding, Network, NetworkError};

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
    ($factory:ident, $name:tt = $artifact:literal($($argument:expr),*) $(, $immutable:ident: $value:expr)*) => {{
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

/// Gives the address of code that is too large for one contract. Its modules (`Module.sol`) are listed from the last
/// to the first, which leads to the others.
macro_rules! create_modules {
    ($factory:ident, $name:literal = [$($module:literal),*]) => {{
        let (mut next, mut hash) = (Address::ZERO, B256::ZERO);
        $(
            if let Some(later) = $factory.creations.last().filter(|later| later.address == next) {
                hash = keccak256(later.init_code());
            }
            next = create!($factory, $name = $module(hash), _next: next);
        )*
        next
    }};
}

/// Creates one release's code, and gives each name in `Releases` with its address.
type Code = fn(Factory) -> Vec<(&'static str, Address)>;

/// One name of a release.
pub struct Released {
    /// As [`code_name`] takes it.
    pub name: &'static str,
    /// Its code. The last leads to the others, if there are any.
    pub modules: Vec<Creation>,
}

fn present_code(by: Factory) -> Vec<(&'static str, Address)> {
    vec![
        ("committees", create!(by, "committees' code" = "artifacts/Committees"())),
        ("checkpoints", create!(by, "checkpoints' code" = "artifacts/Checkpoints"())),
        ("token", create!(by, "token's code" = "artifacts/Token"())),
        (
            "payroll",
            create_modules!(
                by,
                "payroll's code" = [
                    "artifacts/FirmKeys",
                    "artifacts/FirmCorrections",
                    "artifacts/FirmRecords",
                    "artifacts/FirmViews",
                    "artifacts/FirmStaff",
                    "artifacts/FirmReaders",
                    "artifacts/FirmMoney",
                    "artifacts/FirmPayments",
                    "artifacts/FirmOffice"
                ]
            ),
        ),
        (
            "executor",
            create_modules!(by, "executor's code" = ["artifacts/ExecutorViews", "artifacts/ExecutorRuns"]),
        ),
        ("decryption", create!(by, "decryption's code" = "artifacts/Decryption"())),
        ("succession", create!(by, "succession's code" = "artifacts/Succession"())),
    ]
}

macro_rules! earlier_code {
    ($committees:literal, $checkpoints:literal, $token:literal, $modules:tt) => {
        |by: Factory| {
            vec![
                ("committees", create!(by, "committees' code" = $committees())),
                ("checkpoints", create!(by, "checkpoints' code" = $checkpoints())),
                ("token", create!(by, "token's code" = $token())),
                ("payroll", create_modules!(by, "payroll's code" = $modules)),
            ]
        }
    };
}

/// A network's addresses follow from the code that it began with, whatever it runs now.
const EARLIER_CODE: [Code; 2] = [
    earlier_code!(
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
    earlier_code!(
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
        Self::begun_with(present_code, network, factory)
    }

    /// The same for each release that may have made the network, the present one first.
    pub fn of_each_release(network: &Network, factory: Address) -> impl Iterator<Item = Self> {
        [present_code as Code]
            .into_iter()
            .chain(EARLIER_CODE)
            .map(move |code| Self::begun_with(code, network, factory))
    }

    fn begun_with(code: Code, network: &Network, factory: Address) -> Self {
        let (network, mut creations) = (network.as_deployed(), Vec::new());
        let founded = network.contracts.founding.map(|named| derive_founding(network, named, &mut creations));
        let (founding, change_delay_s) =
            (founded.map(|(founding, _)| founding), network.contracts.change_delay_s);
        let (old, mut by) =
            (founding.unwrap_or_default(), Factory { address: factory, creations: &mut creations });

        let released = code(Factory { address: factory, creations: by.creations });
        let (names, codes): (Vec<_>, Vec<_>) =
            released.into_iter().map(|(name, at)| (code_name(name), at)).unzip();
        let founders = Founders { foundingKey: old.key_generation, ..founders(network) };
        let founders = Bytes::from(founders.abi_encode());
        let releases = create!(by, "releases" = "artifacts/Releases"(names.clone(), codes, founders.clone()));
        let at = by.creations.len() - 1;
        let committees = by.proxy("committees", Address::ZERO, releases, founders);
        by.creations[at].immutables.push(("{committees}", committees.abi_encode()));
        let checkpoints =
            by.proxy("checkpoints", Address::ZERO, releases, old.checkpoints.abi_encode().into());

        let registrar = network.registrar.unwrap_or_default();
        // A network that has an executor already keeps it first, since every handle names it.
        let is_with_tables = founded.is_none() && names.contains(&code_name("executor"));
        let (executor, decryption) = if is_with_tables {
            let setup = (registrar, checkpoints, Address::ZERO).abi_encode();
            let executor = by.proxy("executor", Address::ZERO, releases, setup.into());
            (executor, by.proxy("decryption", Address::ZERO, releases, executor.abi_encode().into()))
        } else {
            let executor = match founded {
                Some((_, executor)) => executor,
                None => create!(by, "executor" = "released/b170554/Executor"(registrar, checkpoints),
                    registrar: registrar, checkpoints: checkpoints),
            };
            let decryption = create!(by, "decryption" = "released/b170554/Decryption"(executor, committees),
                executor: executor, committees: committees);
            (executor, decryption)
        };
        let app_registry =
            create!(by, "app_registry" = "artifacts/AppRegistry"(decryption), decryption: decryption);

        let mut contracts = Contracts {
            factory,
            releases,
            committees,
            checkpoints,
            executor,
            decryption,
            app_registry,
            change_delay_s,
            founding,
            second: None,
        };
        contracts.second = (!is_with_tables).then(|| second_of(network.registrar, &contracts));
        Self { contracts, creations }
    }

    /// This program's code for the contracts that can change, as `factory` would create it.
    pub fn release(factory: Address) -> Vec<Released> {
        let mut creations = Vec::new();
        let names = present_code(Factory { address: factory, creations: &mut creations });
        let released = |(name, entry)| {
            let count = creations.iter().take_while(|it| it.address != entry).count() + 1;
            Released { name, modules: creations.drain(..count).collect() }
        };
        names.into_iter().map(released).collect()
    }

    /// What the second executor of `network` is initialized with.
    pub fn second_setup(network: &Network) -> Bytes {
        second_setup(network.registrar, &network.contracts)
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

impl Factory<'_> {
    fn proxy(
        &mut self,
        name: &'static str,
        decryption: Address,
        releases: Address,
        arguments: Bytes,
    ) -> Address {
        create!(self, name = "artifacts/Proxy"(decryption, releases, code_name(name), arguments),
            _releases: releases, _name: code_name(name))
    }
}

fn second_setup(registrar: Option<Address>, contracts: &Contracts) -> Bytes {
    (registrar.unwrap_or_default(), contracts.checkpoints, contracts.app_registry).abi_encode().into()
}

/// Where `Succession.sol` has the committees create them.
fn second_of(registrar: Option<Address>, contracts: &Contracts) -> Executing {
    let mut by = Factory { address: contracts.committees, creations: &mut Vec::new() };
    let executor =
        by.proxy("executor", Address::ZERO, contracts.releases, second_setup(registrar, contracts));
    let decryption =
        by.proxy("decryption", contracts.decryption, contracts.releases, executor.abi_encode().into());
    Executing { executor, decryption }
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
