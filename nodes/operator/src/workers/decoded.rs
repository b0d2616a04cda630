//! The newest results of a process's workers, with their points still decoded.
//!
//! A result is mostly used within seconds, by whichever thread is free. This only saves decoding it: every job
//! still carries its operands' bytes, and every operation is evaluated and pays its pad.

use std::{num::NonZeroUsize, sync::Arc};

use bytes::Bytes;
use lru::LruCache;
use parking_lot::Mutex;
use veilpay_cipher::{Ciphertext, Error, Working};
use veilpay_protocol::Handle;

/// About 2 KB each, and three seconds' worth at the full rate.
const CAPACITY: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();

#[derive(Clone)]
pub struct Decoded(Option<Arc<Mutex<LruCache<Handle, Entry>>>>);

struct Entry {
    bytes: Bytes,
    value: Arc<Working>,
}

impl Default for Decoded {
    fn default() -> Self {
        Self(Some(Arc::new(Mutex::new(LruCache::new(CAPACITY)))))
    }
}

impl Decoded {
    /// On eight lanes, to decode the few results that are used again costs less than to keep them all.
    pub fn if_it_pays() -> Self {
        if veilpay_cipher::lanes() < 8 { Self::default() } else { Self(None) }
    }

    /// The bytes decide, not the handle: a worker can outlive the coordinator that it last worked for.
    pub fn decode_all(&self, operands: &[(Handle, Bytes)]) -> Result<Vec<Arc<Working>>, Error> {
        let mut kept = self.0.as_ref().map(|kept| kept.lock());
        let known = |(handle, bytes): &(Handle, Bytes)| {
            kept.as_mut()?.get(handle).filter(|known| known.bytes == bytes).map(|known| known.value.clone())
        };
        let mut values: Vec<_> = operands.iter().map(known).collect();
        drop(kept);
        let missing: Vec<_> = operands.iter().zip(&mut values).filter(|(_, value)| value.is_none()).collect();
        let decoded =
            Ciphertext::decode_all(&missing.iter().map(|((_, bytes), _)| &bytes[..]).collect::<Vec<_>>());
        let mut new = Vec::with_capacity(missing.len());
        for (((handle, bytes), value), decoded) in missing.into_iter().zip(decoded) {
            new.push((*handle, bytes.clone(), value.insert(Arc::new(decoded?.into())).clone()));
        }
        self.keep(new);
        Ok(values.into_iter().flatten().collect())
    }

    /// All threads share the lock, so it is taken once for many values.
    pub fn keep(&self, values: Vec<(Handle, Bytes, Arc<Working>)>) {
        let mut freed_after_unlocking = Vec::with_capacity(values.len());
        let Some(mut kept) = self.0.as_ref().map(|kept| kept.lock()) else { return };
        for (handle, bytes, value) in values {
            freed_after_unlocking.extend(kept.push(handle, Entry { bytes, value }));
        }
    }
}

#[cfg(test)]
mod tests {
    use veilpay_protocol::B256;

    use super::*;

    impl Decoded {
        fn decode(&self, handle: Handle, bytes: &Bytes) -> Result<Arc<Working>, Error> {
            Ok(self.decode_all(&[(handle, bytes.clone())])?.remove(0))
        }
    }

    #[test]
    fn a_value_is_reused_only_for_the_same_bytes() {
        let (decoded, handle) = (Decoded::default(), Handle(B256::repeat_byte(1)));
        let [one, two] = [1, 2].map(|value| Bytes::from(Ciphertext::constant(value).to_bytes()));
        let first = decoded.decode(handle, &one).unwrap();
        assert!(Arc::ptr_eq(&first, &decoded.decode(handle, &one).unwrap()));
        assert_eq!(Working::encode_all(&[&decoded.decode(handle, &two).unwrap()]), [two]);
    }
}
