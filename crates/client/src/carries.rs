//! The inputs of `Veil.normalize`, which lets a contract show a sum without the limb sums that give away its parts.

use alloy_primitives::{Address, Bytes};
use futures::future::try_join_all;
use veilpay_protocol::Handle;

use crate::{App, Client, EncryptedInput, Error, Opened};

const BASE: i64 = 255;
/// Added to each leading digit, because a carry may be negative and an input may not.
const OFFSET: i64 = 128;
const MAX_INPUTS: u32 = 4;
const WITNESS_LIMBS: u8 = 8;

/// The arguments of `Veil.checkNotNegative`.
#[derive(Clone, Debug)]
pub struct Witness {
    /// The value again, as an input, which cannot be negative.
    pub value: Bytes,
    /// The inputs that hide the value's parts in the published check.
    pub carries: Vec<Bytes>,
}

impl Client {
    /// Encrypts the carries of a value that was just opened [`unfolded`](crate::Decrypt::unfolded), for `sender`
    /// to pass to `app`.
    ///
    /// They say much about the value, so an application that does not hold it is refused. The ledger does
    /// not show what is in a kept list, so for such a value name the `grant` in which `app` let `sender` read it.
    pub async fn encrypt_carries(
        &self,
        opened: &Opened,
        grant: &[Handle],
        app: &App,
        sender: Address,
    ) -> Result<Vec<EncryptedInput>, Error> {
        let limbs = opened.limbs.as_ref().ok_or(Error::Folded)?;
        if !(grant.contains(&opened.handle) && self.has_granted(app, sender, grant).await?) {
            self.verify_holding(app, opened.handle).await?;
        }
        let inputs = carry_inputs(limbs, opened.handle.bound()).ok_or(Error::CarriesTooLarge)?;
        let width = opened.handle.limbs() - 1;
        try_join_all(inputs.into_iter().map(|input| self.encrypt(input, width, app.address(), sender))).await
    }

    /// Encrypts what shows `app` that a value is at least `less`, which it subtracts as one input or constant. The
    /// value must have been opened [`unfolded`](crate::Decrypt::unfolded).
    pub async fn encrypt_witness(
        &self,
        opened: &Opened,
        less: u64,
        app: &App,
        sender: Address,
    ) -> Result<Witness, Error> {
        let limbs = opened.limbs.as_ref().ok_or(Error::Folded)?;
        let value = u64::try_from(opened.value - i128::from(less)).or(Err(Error::Negative))?;
        self.verify_holding(app, opened.handle).await?;
        let bytes = less.to_le_bytes().into_iter().zip(value.to_le_bytes());
        let left = limbs.iter().chain(&[0; WITNESS_LIMBS as usize]).zip(bytes);
        let left: Vec<_> =
            left.map(|(limb, (less, value))| limb - i64::from(less) - i64::from(value)).collect();
        let carries = carry_inputs(&left, opened.handle.bound() + 2 * 255).ok_or(Error::CarriesTooLarge)?;
        let encrypt =
            async |value, limbs| self.encrypt(value, limbs, app.address(), sender).await.map(|it| it.bytes);
        let carries = try_join_all(carries.into_iter().map(|carry| encrypt(carry, WITNESS_LIMBS - 1)));
        let (value, carries) = tokio::try_join!(encrypt(value, WITNESS_LIMBS), carries)?;
        Ok(Witness { value, carries })
    }
}

/// The numbers to encrypt, for whoever knows a sum's limbs without opening it.
///
/// Byte `i` of each input is a digit of the carry out of limb `i`, and the first input has the leading digits.
pub fn carry_inputs(limbs: &[i64], bound: u64) -> Option<Vec<u64>> {
    let Some((_, carrying @ [_, ..])) = limbs.split_last() else { return Some(Vec::new()) };
    let covers = |&count: &u32| (OFFSET - 1) * BASE.pow(count) >= bound as i64;
    let count = (1..MAX_INPUTS).find(covers).unwrap_or(MAX_INPUTS);
    let mut inputs = vec![0; count as usize];
    let mut carry = 0;
    for (position, limb) in carrying.iter().enumerate() {
        carry = (limb + carry).div_euclid(256);
        let mut rest = carry + OFFSET * BASE.pow(count - 1);
        for input in inputs.iter_mut().rev() {
            *input |= (rest.rem_euclid(BASE) as u64) << (8 * position);
            rest = rest.div_euclid(BASE);
        }
        if rest != 0 {
            return None;
        }
    }
    Some(inputs)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What `Veil.normalize` makes of the limbs.
    fn normalize(limbs: &[i64], inputs: &[u64]) -> Vec<i64> {
        let mut normal = limbs.to_vec();
        for position in 0..limbs.len() - 1 {
            let mut digits = inputs.iter().map(|input| i64::from(input.to_le_bytes()[position]));
            let leading = digits.next().unwrap() - 128;
            let carry = digits.fold(leading, |carry, digit| carry * 255 + digit);
            normal[position] -= 256 * carry;
            normal[position + 1] += carry;
        }
        normal
    }

    #[test]
    fn the_carries_leave_a_byte_in_every_limb_but_the_last_at_the_edge_of_each_bound() {
        let edges = (1..=4).map(|count| (127 * 255_i64.pow(count), count as usize));
        for (bound, count) in edges.chain([(255, 1), (127 * 255 + 1, 2)]) {
            for signs in 0..256 {
                let limbs: Vec<i64> =
                    (0..8).map(|bit| if signs >> bit & 1 == 1 { bound } else { -bound }).collect();
                let inputs = carry_inputs(&limbs, bound as u64).unwrap();
                assert_eq!(inputs.len(), count);
                assert!(normalize(&limbs, &inputs)[..7].iter().all(|limb| (0..256).contains(limb)));
            }
        }
    }

    #[test]
    fn one_limb_has_no_carries() {
        assert_eq!(carry_inputs(&[1 << 30], 1 << 40), Some(Vec::new()));
    }

    #[test]
    fn a_carry_that_four_inputs_cannot_hold_is_refused() {
        assert_eq!(carry_inputs(&[1 << 40, 0], 1 << 40), None);
        assert_eq!(carry_inputs(&[-(1 << 40), 0], 1 << 40), None);
    }
}
