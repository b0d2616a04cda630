//! Moving all tokens of a former key.

use alloy_primitives::{Address, U256};

use crate::{
    Error, Host,
    abi::token::{confidentialBalanceOfCall, creditsOfCall},
    wallet::view,
};

/// As in `Keys.sol`.
const CREDITS_PER_HANDOVER: usize = 12;

/// The `end` of each call of `Token.handOver` that it takes, and so none if `former` holds nothing. The oldest credits go
/// first, since a stranger can only add to the end.
pub(crate) async fn handover_rounds(
    host: &impl Host,
    token: Address,
    former: Address,
) -> Result<Vec<U256>, Error> {
    let balance = view(host, token, confidentialBalanceOfCall { account: former }).await?;
    let pending =
        view(host, token, creditsOfCall { account: former, first: U256::ZERO, count: U256::ZERO }).await?;
    let has_more = !balance.is_zero() || pending.deposited != 0;
    let rounds = pending.total.saturating_to::<usize>().div_ceil(CREDITS_PER_HANDOVER).max(has_more.into());
    Ok((1..=rounds).map(|it| U256::from(it * CREDITS_PER_HANDOVER)).collect())
}
