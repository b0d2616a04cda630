//! Where a network's contracts must be, given its committees and the code that this release was built with.
//!
//! Each contract is created with CREATE2, so its address is a hash of its creation code and its constructor's
//! arguments. A contract at that address ran that constructor, which rules out other code, other wiring, other
//! members and planted storage alike. The factory only seeds the addresses, and is not trusted.

use alloy_primitives::{Address, B256, U256, hex, keccak256};
use alloy_sol_types::SolValue;

use crate::{Contracts, Network, NetworkError};

/// The contracts of a network whose deployer was honest.
pub struct Platform {
    pub contracts: Contracts,
    /// In an order in which they can be created.
    pub creations: Vec<Creation>,
}

/// How one contract comes to be.
pub struct Creation {
    /// Its key in the network file.
    pub name: &'static str,
    pub address: Address,
    pub code: Vec<u8>,
    pub arguments: Vec<u8>,
    address_in: fn(&Contracts) -> Address,
    /// The code that the constructor leaves, in hex, with each immutable as its `{name}`.
    runtime: &'static str,
    immutables: Vec<(&'static str, Vec<u8>)>,
}

impl Creation {
    pub fn init_code(&self) -> Vec<u8> {
        [&self.code[..], &self.arguments].concat()
    }

    /// The hash of the code that must be at its address.
    pub fn code_hash(&self) -> B256 {
        let fill = |code: String, (name, word): &(_, Vec<u8>)| code.replace(name, &hex::encode(word));
        let code = self.immutables.iter().fold(self.runtime.to_owned(), fill);
        keccak256(hex::decode(code).expect("`derive` gives every immutable a value"))
    }
}

impl Platform {
    /// What `factory` must create for the committees of `network`. `sdk/src/platform.ts` has the same list.
    ///
    /// A constructor in it may not use `msg.sender`, and its immutables may depend on its arguments alone.
    /// Each immutable is listed with its value.
    pub fn derive(network: &Network, factory: Address) -> Self {
        let mut creations = Vec::new();
        macro_rules! create {
            ($field:ident = $artifact:literal($($argument:expr),*), $($immutable:ident: $value:expr),*) => {
                let code = include_str!(concat!("../../../contracts/artifacts/", $artifact, ".bin"));
                let code = hex::decode(code).expect("the artifact is hex");
                let arguments = ($($argument,)*).abi_encode_params();
                let address = factory.create2_from_code(B256::ZERO, [&code[..], &arguments].concat());
                let (name, address_in) = (stringify!($field), |contracts: &Contracts| contracts.$field);
                let runtime = include_str!(concat!("../../../contracts/artifacts/", $artifact, ".runtime"));
                let immutables = vec![$((concat!("{", stringify!($immutable), "}"), $value.abi_encode())),*];
                creations.push(Creation { name, address, code, arguments, address_in, runtime, immutables });
                let $field = address;
            };
        }

        let operators: Vec<_> = network.operators.iter().map(|operator| operator.address).collect();
        let key_nodes: Vec<_> = network.key_nodes.iter().map(|node| node.address).collect();
        let sealing_keys: Vec<_> = network.key_nodes.iter().map(|node| node.sealing_key).collect();
        let [quorum, threshold] = [network.operators.threshold, network.key_nodes.threshold].map(U256::from);
        let (size, registrar) = (U256::from(key_nodes.len()), network.registrar.unwrap_or_default());

        create!(committees = "Committees"(operators, quorum, key_nodes, sealing_keys, threshold),
            operatorQuorum: quorum, keyThreshold: threshold, keyNodeCount: size);
        create!(key_generation = "KeyGeneration"(committees), committees: committees, _size: size);
        create!(checkpoints = "Checkpoints"(committees), committees: committees);
        create!(executor = "Executor"(registrar, checkpoints), registrar: registrar, checkpoints: checkpoints);
        create!(decryption = "Decryption"(executor, committees), executor: executor, committees: committees);
        create!(app_registry = "AppRegistry"(decryption), decryption: decryption);

        let contracts = Contracts {
            factory,
            committees,
            executor,
            key_generation,
            checkpoints,
            decryption,
            app_registry,
        };
        Self { contracts, creations }
    }

    /// The contracts that `network` names, if each is where the genuine one must be. It takes no ledger.
    pub fn check(network: &Network) -> Result<Self, NetworkError> {
        let platform = Self::derive(network, network.contracts.factory);
        for &Creation { name, address: expected, address_in, .. } in &platform.creations {
            let named = address_in(&network.contracts);
            if named != expected {
                return Err(NetworkError::NotGenuine { name, named, expected });
            }
        }
        Ok(platform)
    }
}
