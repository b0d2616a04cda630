//! Moving all tokens of a former key, a worker's or an employer's.

use alloy_primitives::{Address, U256};
use veilpay_payroll_rules::Micros;

use crate::{Error, Firm, Host, abi::token::confidentialBalanceOfCall};

/// As in `Token.sol`.
const CREDITS_PER_HANDOVER: usize = 12;

impl<H: Host> Firm<H> {
    /// Whether `key` has a balance or a credit at `token`. Either may be zero.
    pub async fn holds(&self, token: Address, key: Address) -> Result<bool, Error> {
        Ok(!self.handover_rounds(token, key).await?.is_empty())
    }

    /// The `end` of each call of `Token.handOver` that it takes. The oldest go first, since a stranger can only add to the end.
    pub(crate) async fn handover_rounds(&self, token: Address, former: Address) -> Result<Vec<U256>, Error> {
        let balance = self.view_at(token, &[confidentialBalanceOfCall { account: former }]).await?[0];
        let (deposited, credits) = self.credits_of(token, former).await?;
        let has_more = !balance.is_zero() || deposited != Micros(0);
        let rounds = 1..=credits.div_ceil(CREDITS_PER_HANDOVER).max(has_more.into());
        Ok(rounds.map(|it| U256::from(it * CREDITS_PER_HANDOVER)).collect())
    }
}
