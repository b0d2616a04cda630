//! How many of a value's high limbs key nodes decrypt as one.
//!
//! That follows from the handle alone, never from the value. So a folded read always decodes, and nobody learns
//! that an amount is large by watching its reader ask again.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Handle;

/// Each limb more can make the reader's search 256 times as wide, to save one limb's work.
const MAX_FOLDED_LIMBS: u8 = 3;
/// A reader searches all of a limb's bound. Beyond this, that costs a browser more than folding saves it.
const MAX_FOLDED_BOUND: u64 = 1 << 26;

/// Whether key nodes decrypt every limb of a value by itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Fold {
    /// They do. The carries for `Veil.normalize` cannot be worked out from less.
    None,
    /// They first fold the high limbs into one, which gives the same value for less work.
    #[default]
    High,
}

impl Fold {
    /// As the contracts have it.
    pub fn from_flag(is_folded: bool) -> Self {
        if is_folded { Self::High } else { Self::None }
    }

    /// How many of this handle's highest limbs become one. With 1, nothing is folded.
    pub fn limbs_of(self, handle: Handle) -> u8 {
        let most = if self == Self::High { handle.limbs().min(MAX_FOLDED_LIMBS) } else { 1 };
        let weight = |count: u8| (0..count).map(|limb| 1 << (8 * limb)).sum::<u64>();
        (2..=most).rfind(|&count| handle.bound() <= MAX_FOLDED_BOUND / weight(count)).unwrap_or(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn handles_are_folded_as_the_vectors_say() {
        let vectors: Vec<serde_json::Value> =
            serde_json::from_str(include_str!("../../../vectors/folds.json")).unwrap();
        for vector in vectors {
            let handle: Handle = vector["handle"].as_str().unwrap().parse().unwrap();
            assert_eq!(vector["folded_limbs"], Fold::High.limbs_of(handle), "{handle}");
            assert_eq!(Fold::None.limbs_of(handle), 1);
        }
    }
}
