//! Whether a network runs code that this client may write to.

use alloy_primitives::{Address, B256, U256};
use alloy_sol_types::{SolCall, SolError};

use crate::{
    Host, HostError,
    abi::{Contract, network},
};

/// As in `Upgradeable.sol`.
const CODE_VERSION: u64 = 4;

/// Fails with the firm's `UnknownFunction` while the network's firms run an earlier release's code. A host calls it
/// before its first transaction, so nothing else asks what the contracts can do.
pub async fn check_version(host: &impl Host) -> Result<(), HostError> {
    let name = B256::right_padding_from(b"payroll");
    // The code itself is asked, since the firm may not exist yet.
    let code = view(host, host.network().releases, network::codeOfCall { name }).await?;
    match view(host, code, Contract::codeVersionCall {}).await? >= U256::from(CODE_VERSION) {
        true => Ok(()),
        false => Err(HostError::Reverted(Contract::UnknownFunction.abi_encode().into())),
    }
}

async fn view<C: SolCall>(host: &impl Host, to: Address, call: C) -> Result<C::Return, HostError> {
    let outputs = host.view(to, vec![call.abi_encode().into()]).await?;
    C::abi_decode_returns(&outputs[0]).map_err(|error| HostError::Other(error.into()))
}
