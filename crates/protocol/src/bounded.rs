//! Decodes lists whose entries are far larger in memory than on the wire.
//!
//! An absent proof is one byte in a reply and some seventy once decoded, so a limit on the reply's size alone
//! would let a peer make a node allocate gigabytes.

use std::{fmt, marker::PhantomData};

use serde::{
    Deserialize, Deserializer,
    de::{Error, SeqAccess, Visitor},
};

/// Reads a list, and fails as soon as it exceeds `MAX` entries.
pub fn at_most<'de, const MAX: usize, D, T>(deserializer: D) -> Result<Vec<T>, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de>,
{
    deserializer.deserialize_seq(AtMost::<MAX, T>(PhantomData))
}

struct AtMost<const MAX: usize, T>(PhantomData<T>);

impl<'de, const MAX: usize, T: Deserialize<'de>> Visitor<'de> for AtMost<MAX, T> {
    type Value = Vec<T>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a list of at most {MAX} entries")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut entries: A) -> Result<Vec<T>, A::Error> {
        let mut list = Vec::new();
        while let Some(entry) = entries.next_element()? {
            if list.len() == MAX {
                return Err(Error::invalid_length(MAX + 1, &self));
            }
            list.push(entry);
        }
        Ok(list)
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use crate::MAX_REQUEST_HANDLES;
    use crate::shares::Values;
    use crate::wire::{self, AskProofs, Call, MAX_ASK};

    #[test]
    fn a_reply_with_more_entries_than_can_be_asked_for_is_refused() {
        let decodes = |entries| AskProofs::decode_reply(&wire::encode(&vec![None::<u8>; entries])).is_ok();
        assert!(decodes(MAX_ASK) && !decodes(MAX_ASK + 1));
    }

    #[test]
    fn more_ciphertexts_than_a_read_has_handles_are_refused() {
        let decodes =
            |count| wire::decode::<Values>(&wire::encode(&Values::listed(vec![Bytes::new(); count]))).is_ok();
        assert!(decodes(MAX_REQUEST_HANDLES) && !decodes(MAX_REQUEST_HANDLES + 1));
    }
}
