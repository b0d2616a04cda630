//! Proving how much of a credit limit one pay covers. A pay repays no more than that (`Coverage.sol`).

use alloy_primitives::{Address, B256, Bytes};
use veilpay_payroll_rules::{Cents, Rate};

use crate::{
    Error, Firm, Host,
    abi::{self, Contract, Coverage::CoverProof},
    firm::events,
};

/// The share of a debt that a pay repays is public, so it is rounded down to a whole percent.
const SHARE_STEP: u16 = 100;
const SLACK_LIMBS: u8 = 6;
/// No limb of the difference is larger, so two inputs hold its carries.
const LIMB_BOUND: u64 = 1 << 18;

/// That what `net_rate` leaves of `pay` covers as much of `limit` as it truly does.
pub struct Claim {
    /// The worker.
    pub account: Address,
    /// A handle, and what it holds.
    pub pay: (B256, Cents),
    /// Likewise.
    pub limit: (B256, Cents),
    /// In basis points.
    pub net_rate: u16,
    /// The input of `pay`, and the period of an itemised net. `None` for the present salary.
    pub net: Option<(Bytes, abi::Period)>,
}

impl Claim {
    pub(crate) fn is_whole(&self) -> bool {
        self.net_rate != 0 && self.share() == Rate::WHOLE.0
    }

    fn share(&self) -> u16 {
        let net = self.pay.1.0 * u64::from(self.net_rate);
        let share = net.checked_div(self.limit.1.0).unwrap_or(u64::MAX).min(Rate::WHOLE.0.into()) as u16;
        share - share % SHARE_STEP
    }

    /// The slack, and the limbs of `pay * net_rate - limit * share - slack` as the cipher computes them.
    fn difference(&self) -> (u64, Vec<i64>) {
        let (pay, limit, share) = (self.pay.1.0, self.limit.1.0, self.share());
        let slack = pay * u64::from(self.net_rate) - limit * u64::from(share);
        let limb = |i: usize| {
            let times = |value, factor| limb_of_product(value, factor, i);
            times(pay, self.net_rate) - times(limit, share) - times(slack, 1)
        };
        (slack, (0..SLACK_LIMBS.into()).map(limb).collect())
    }

    /// What its prover encrypts, each with its width. `carries` is [`Host::carries`].
    pub fn values(&self, carries: impl FnOnce(&[i64], u64) -> Option<Vec<u64>>) -> Option<Vec<(u64, u8)>> {
        let (slack, limbs) = self.difference();
        let carries = carries(&limbs, LIMB_BOUND)?.into_iter();
        Some(carries.map(|it| (it, SLACK_LIMBS - 1)).chain([(slack, SLACK_LIMBS)]).collect())
    }

    /// The call that makes it, from the inputs of those values.
    pub fn call(self, mut inputs: Vec<Bytes>) -> Contract::claimCoverCall {
        let cover = abi::Cover { share: self.share(), netRate: self.net_rate };
        let (pay, period) = self.net.unwrap_or_default();
        Contract::claimCoverCall {
            account: self.account,
            claim: abi::Claim { pay: self.pay.0, limit: self.limit.0, cover },
            proof: CoverProof { pay, period, slack: inputs.pop().unwrap_or_default(), carries: inputs },
        }
    }
}

/// Limb `i` of an input times `factor`, as the cipher computes it.
fn limb_of_product(value: u64, factor: u16, i: usize) -> i64 {
    let byte = |value: u64| i64::from(value.to_le_bytes()[i]);
    byte(value) * i64::from(factor % 256) + byte(value << 8) * i64::from(factor / 256)
}

impl<H: Host> Firm<H> {
    /// Proves a claim as `signer`, with inputs that are bound to `prover`, unless as much is known already.
    pub(crate) async fn prove(&self, claim: Claim, signer: Address, prover: Address) -> Result<(), Error> {
        let (pay, limit, share) = (claim.pay.0, claim.limit.0, claim.share());
        let known = self.view(Contract::shareCoveredCall { pay, limit, netRate: claim.net_rate }).await?;
        // `checkCovers` wants a proof even that a net covers nothing.
        if claim.net_rate == 0 || known >= share && (share != 0 || claim.net.is_none()) {
            return Ok(());
        }
        let values = claim.values(|limbs, bound| self.host.carries(limbs, bound)).ok_or(Error::TooLarge)?;
        let call = claim.call(self.encrypt(prover, values).await?);
        let logs = self.send_as(signer, call).await?;
        let claimed = events::<Contract::CoverClaimed>(self.address(), &logs).next();
        let check = claimed.ok_or(Error::NotAFirm(self.address()))?.check;
        self.send_attested(&[check], |it| Contract::confirmCoverCall { check, signatures: it[0].clone() })
            .await
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_claim_is_true_and_is_whole_if_it_can_be(pay: u32, limit: u32, shift in 0..32, net_rate in 0..=10_000u16) {
            let [pay, limit] = [pay, limit >> shift].map(|cents| (B256::ZERO, Cents(cents.into())));
            let claim = Claim { account: Address::ZERO, pay, limit, net_rate, net: None };
            prop_assert_eq!(claim.share() == 10_000, limit.1.0 * 10_000 <= pay.1.0 * u64::from(net_rate));
            let (_, limbs) = claim.difference();
            prop_assert!(limbs.iter().all(|limb| limb.unsigned_abs() <= LIMB_BOUND));
            prop_assert_eq!(limbs.iter().rfold(0, |sum, &limb| sum * 256 + i128::from(limb)), 0);
        }
    }
}
