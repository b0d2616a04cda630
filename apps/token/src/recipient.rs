//! Who could ever get money out again. The token takes any recipient, so its clients must ask.

use alloy_primitives::{Address, Bytes, hex};
use serde_json::json;
use veilpay_chain::{Rpc, Tag};

use crate::abi::Token::{dedicatedToCall, readerOfCall};
use crate::token::proxy_code;
use crate::{Error, Movement, Token};

/// Begins the code of an account that delegates by EIP-7702, and so has a key too.
const DELEGATION: [u8; 3] = [0xef, 0x01, 0x00];

alloy_sol_types::sol! {
    /// A firm's `Views.Summary`, as far as its token.
    function summary() returns (bytes32[17] before, address token);
}

/// Whether nobody has the key of this address: zero, a precompile, `0x…dEaD` or `0xff…ff`.
pub fn is_keyless(address: Address) -> bool {
    address[..18] == [0; 18] || address == Address::repeat_byte(0xff)
}

/// Whether it has sent a transaction, or is a contract, whose count begins at one. No mistyped address is either.
pub async fn is_in_use(rpc: &Rpc, address: Address) -> Result<bool, Error> {
    Ok(rpc.nonce(address, Tag::Head).await? != 0)
}

impl Token {
    /// Tokens are spent with a key, by a contract wallet that has named a reader, or by a firm that pays in them. The asset
    /// may go to any contract wallet. Nothing goes to a wallet's earlier reader, whose key may be public.
    pub async fn can_reach(&self, movement: Movement, to: Address) -> Result<bool, Error> {
        let (rpc, at) = (self.client.rpc(), &self.client.network().contracts);
        if is_keyless(to) || at.addresses().chain([self.address(), self.asset()]).any(|it| it == to) {
            return Ok(false);
        }
        let code: Bytes = rpc.read_state("eth_getCode", json!(to), Tag::Head).await?;
        if code.is_empty() || code.starts_with(&DELEGATION) {
            return Ok(self
                .read_if_released(&dedicatedToCall { key: to }, Tag::Head)
                .await?
                .unwrap_or_default()
                .is_zero());
        }
        if movement == Movement::Unwrap {
            return Ok(!self.client.is_app(to).await?);
        }
        if !self
            .read_if_released(&readerOfCall { account: to }, Tag::Head)
            .await?
            .unwrap_or_default()
            .is_zero()
        {
            return Ok(true);
        }
        Ok(hex::encode(code) == proxy_code(at, "payroll")
            && rpc.call(to, &summaryCall, Tag::Head).await?.token == self.address())
    }
}
