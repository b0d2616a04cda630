//! Proving how much of a credit limit one pay covers. A pay repays no more than that (`Covers.sol`).

use alloy_primitives::{Address, B256, Bytes};
use veilpay_chain::{Pending, Sender, Tx};
use veilpay_client::carry_inputs;
use veilpay_protocol::Handle;

use crate::{
    Cents, Error, Firm, Rate,
    contract::{self, Covers, Payroll, SMALL_CALL_GAS},
    outcome::within,
    rejection::refuse_any,
};

/// The share of a debt that a pay repays is public, so it is rounded down to a whole percent.
const SHARE_STEP: u16 = 100;
const SLACK_LIMBS: u8 = 6;
/// No limb of the difference is larger, so two inputs hold its carries.
const LIMB_BOUND: u64 = 1 << 18;

/// A salary or a limit, and what it holds.
#[derive(Clone, Copy, Debug)]
pub struct Term {
    /// Its name on the ledger.
    pub handle: B256,
    /// Its value.
    pub cents: Cents,
}

/// That what `net_rate` leaves of the salary covers [`share`](Self::share) of the limit.
#[derive(Clone, Debug)]
pub struct Claim {
    /// The worker's address.
    pub worker: Address,
    /// The salary that the claim is about.
    pub salary: Term,
    /// The input of a salary that is yet to be set, or empty for the present one.
    pub new_salary: Bytes,
    /// The worker's credit limit.
    pub limit: Term,
    /// What is left after withholding, in basis points.
    pub net_rate: u16,
}

impl Claim {
    /// The most that is true, up to the whole.
    pub fn share(&self) -> Rate {
        let net = self.salary.cents.0 * u64::from(self.net_rate);
        let share = net.checked_div(self.limit.cents.0).unwrap_or(u64::MAX).min(Rate::WHOLE.0.into()) as u16;
        Rate(share - share % SHARE_STEP)
    }

    /// What to encrypt, each with its width: the slack, and then the two inputs of carries.
    pub fn inputs(&self) -> [(u64, u8); 3] {
        let (slack, limbs) = self.difference();
        let carries = carry_inputs(&limbs, LIMB_BOUND).expect("the limbs are within the bound");
        [(slack, SLACK_LIMBS), (carries[0], SLACK_LIMBS - 1), (carries[1], SLACK_LIMBS - 1)]
    }

    /// The slack, and the limbs of `salary * net_rate - limit * share - slack` as the cipher computes them.
    fn difference(&self) -> (u64, Vec<i64>) {
        let (salary, limit, share) = (self.salary.cents.0, self.limit.cents.0, self.share().0);
        let slack = salary * u64::from(self.net_rate) - limit * u64::from(share);
        let limb = |i: usize| {
            let byte = |value: u64| i64::from(value.to_le_bytes()[i]);
            let times =
                |value, k: u16| byte(value) * i64::from(k % 256) + byte(value << 8) * i64::from(k / 256);
            times(salary, self.net_rate) - times(limit, share) - byte(slack)
        };
        (slack, (0..SLACK_LIMBS.into()).map(limb).collect())
    }
}

impl Firm {
    /// Has a claim checked, and gives its confirmation once that is in a block.
    ///
    /// Gives none for a share of nothing, or if the terms are gone by then. Whatever still needs the claim names
    /// those terms too, and is refused.
    pub(crate) async fn prove(&self, sender: &Sender, claim: &Claim) -> Result<Option<Pending>, Error> {
        if claim.net_rate == 0 || claim.share() == Rate(0) {
            return Ok(None);
        }
        let inputs = self.encrypt_each(&claim.inputs(), sender.address()).await?;
        let tx = claim_cover(self.address(), claim, inputs.into_iter().map(|input| input.bytes));
        // A check that a reorganization dropped would be denied, so it is asked for only once it is final.
        let receipt = match within(self.timeout, sender.send(tx).await?.finalized()).await {
            Err(Error::Refused(it)) if it.is::<Payroll::StaleTerms>() || it.is::<Payroll::NotEmployed>() => {
                return Ok(None);
            }
            receipt => receipt?,
        };
        refuse_any(self.rejections(&receipt.logs).await)?;
        let claimed = contract::events::<Payroll::CoverClaimed>(self.address(), &receipt.logs).next();
        let check = Handle(claimed.ok_or(Error::NoPayroll(self.address()))?.check);

        let attested =
            self.client.decrypt_public(&[check]).for_app(self.address()).timeout(self.timeout).await?;
        let signatures = attested.signatures.into_iter().next().unwrap_or_default();
        let confirmation = sender.send(contract::confirm_cover(self.address(), check, signatures)).await?;
        within(self.timeout, confirmation.included()).await?;
        Ok(Some(confirmation))
    }
}

/// `inputs` are [`Claim::inputs`], encrypted.
fn claim_cover(payroll: Address, claim: &Claim, inputs: impl IntoIterator<Item = Bytes>) -> Tx {
    let mut inputs = inputs.into_iter();
    let cover = Covers::Cover { share: claim.share().0, netRate: claim.net_rate };
    let call = Payroll::claimCoverCall {
        account: claim.worker,
        claim: Covers::Claim { salary: claim.salary.handle, limit: claim.limit.handle, cover },
        newSalary: claim.new_salary.clone(),
        slack: inputs.next().unwrap_or_default(),
        carries: inputs.collect(),
    };
    Tx::call(payroll, &call).gas(SMALL_CALL_GAS).known_widths()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn claim(salary: u32, limit: u32, net_rate: u16) -> Claim {
        let [salary, limit] =
            [salary, limit].map(|cents| Term { handle: B256::ZERO, cents: Cents(cents.into()) });
        Claim { worker: Address::ZERO, salary, new_salary: Bytes::new(), limit, net_rate }
    }

    proptest! {
        #[test]
        fn an_instalment_never_exceeds_the_pay_and_is_whole_if_it_can_be(
            salary: u32, limit: u32, shift in 0..32, net_rate in 0..=10_000u16,
        ) {
            let (share, owed) = (claim(salary, limit >> shift, net_rate).share(), u64::from(limit >> shift));
            let net = u64::from(salary) * u64::from(net_rate);
            prop_assert!(owed * u64::from(share.0) <= net);
            prop_assert_eq!(share == Rate::WHOLE, owed * 10_000 <= net);
        }

        #[test]
        fn the_carries_leave_a_zero_in_every_limb(salary: u32, limit: u32, shift in 0..32, net_rate in 0..=10_000u16) {
            let claim = claim(salary, limit >> shift, net_rate);
            let [_, high, low] = claim.inputs().map(|(value, _)| value.to_le_bytes().map(i64::from));
            let mut carried = 0;
            for (i, limb) in claim.difference().1.into_iter().enumerate() {
                let carry = if i == 5 { 0 } else { (high[i] - 128) * 255 + low[i] };
                prop_assert_eq!(limb + carried - 256 * carry, 0);
                carried = carry;
            }
        }
    }
}
