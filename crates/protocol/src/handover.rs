//! What key nodes sign so that a ledger which has lost a ceremony can take it back. `Committees.sol` has the same.

use alloy_primitives::{Address, B256, keccak256};
use alloy_sol_types::{SolStruct, SolValue, sol};

use crate::Network;
use crate::abi::Committees::{Ceremony, Handover};
use crate::network::signing_hash;

sol! {
    struct KeyHandover {
        bytes32 seats;
        bytes32 outcome;
    }

    struct ReleasedCode {
        bytes32 codeHash;
    }

    /// For committees that a restore has taken back to code without `reseat`. The bundled ledger runs it in `code`, with
    /// these `arguments`, if a quorum of their key nodes has signed the [`voucher_hash`].
    #[allow(missing_docs, reason = "the call is described as a whole")]
    function reseatWithLostCode(bytes code, bytes vouchers, bytes arguments);
}

/// What a key node signs once it is final that this code has been released for the `committees`.
pub fn voucher_hash(chain_id: u64, committees: Address, code: &[u8]) -> B256 {
    signing_hash(chain_id, committees, ReleasedCode { codeHash: keccak256(code) }.eip712_hash_struct())
}

impl Network {
    /// What a dealer of `ceremony` signs, with no `outcome`, and what a new member signs once it sits.
    pub fn handover_hash(&self, mark: u64, ceremony: &Ceremony, previous: &Ceremony, outcome: B256) -> B256 {
        let Ceremony { roster, dealingKeys: dealing_keys, .. } = ceremony.clone();
        let seats = (mark, ceremony.previous, keccak256(&previous.publicKeys), roster, dealing_keys);
        let message = KeyHandover { seats: keccak256(seats.abi_encode_params()), outcome };
        self.signing_hash(self.contracts.committees, &message)
    }
}

impl Handover {
    /// The hash of the keys, and of the dealings that made them.
    pub fn outcome(&self) -> B256 {
        let (dealers, keys) = (keccak256(&self.ceremony.dealers), keccak256(&self.ceremony.publicKeys));
        let dealings =
            self.dealings.iter().fold(B256::ZERO, |all, one| keccak256([all, keccak256(one)].concat()));
        keccak256([dealers, keys, dealings].concat())
    }
}
