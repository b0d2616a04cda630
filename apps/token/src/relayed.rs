//! Signing a call, so that somebody else can pay for its gas.

use alloy_primitives::{Address, Bytes, Log};
use alloy_sol_types::{SolCall, SolStruct, eip712_domain, sol};
use futures::future::BoxFuture;
use veilpay_chain::{RpcError, Tag};
use veilpay_protocol::Identity;

use crate::abi::Token::{nonceOfCall, relayCall};
use crate::{Error, Token};

const VALID_S: u64 = 3_600;

sol! {
    struct TokenCall { address signer; bytes call; uint256 nonce; uint64 expiresAt; }
    function isValidSignature(bytes32 hash, bytes signature) returns (bytes4);
}

/// Has this calldata sent to the token, and gives its logs once it is final.
pub type Relayer = Box<dyn Fn(Bytes) -> BoxFuture<'static, Result<Vec<Log>, Error>> + Send + Sync>;

/// The calldata with which anyone can make `call` for `signer`, once.
pub(crate) async fn signed(
    token: &Token,
    signer: Address,
    key: &Identity,
    call: Bytes,
) -> Result<Bytes, Error> {
    let chain_id = token.client.network().chain_id;
    let nonce = token.read(&nonceOfCall { signer }, Tag::Head).await?;
    let until = token.client.rpc().header(Tag::Head).await?.timestamp + VALID_S;
    let domain = eip712_domain! { name: "Veilpay", version: "1", chain_id: chain_id, verifying_contract: token.address(), };
    let message = TokenCall { signer, call, nonce, expiresAt: until };
    let hash = message.eip712_signing_hash(&domain);
    let signature = Bytes::from(key.sign(hash).0);
    // The token's own refusal looks like that of a nonce which another process has taken.
    if signer != key.address() {
        match token
            .client
            .rpc()
            .call(signer, &isValidSignatureCall { hash, signature: signature.clone() }, Tag::Head)
            .await
        {
            Ok(answer) if answer == isValidSignatureCall::SELECTOR => {}
            Ok(_) | Err(RpcError::Reverted(_)) => return Err(Error::NotASigner(signer)),
            Err(error) => return Err(error.into()),
        }
    }
    Ok(relayCall { signer, call: message.call, expiresAt: until, signature }.abi_encode().into())
}
