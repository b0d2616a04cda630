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
pub struct Decoded(Arc<Mutex<LruCache<Handle, Entry>>>);

#[derive(Clone)]
struct Entry {
    bytes: Bytes,
    value: Arc<Working>,
}

impl Default for Decoded {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(LruCache::new(CAPACITY))))
    }
}

impl Decoded {
    /// The bytes decide, not the handle: a worker can outlive the coordinator that it last worked for.
    pub fn decode(&self, handle: Handle, bytes: &Bytes) -> Result<Arc<Working>, Error> {
        let known = self.0.lock().get(&handle).cloned();
        if let Some(known) = known.filter(|known| known.bytes == bytes) {
            return Ok(known.value);
        }
        let value = Arc::new(Working::from(Ciphertext::from_bytes(bytes)?));
        self.keep(handle, bytes.clone(), value.clone());
        Ok(value)
    }

    pub fn keep(&self, handle: Handle, bytes: Bytes, value: Arc<Working>) {
        let _freed_after_unlocking = self.0.lock().push(handle, Entry { bytes, value });
    }
}

#[cfg(test)]
mod tests {
    use veilpay_protocol::B256;

    use super::*;

    #[test]
    fn a_value_is_reused_only_for_the_same_bytes() {
        let (decoded, handle) = (Decoded::default(), Handle(B256::repeat_byte(1)));
        let [one, two] = [1, 2].map(|value| Bytes::from(Ciphertext::constant(value).to_bytes()));
        let first = decoded.decode(handle, &one).unwrap();
        assert!(Arc::ptr_eq(&first, &decoded.decode(handle, &one).unwrap()));
        assert_eq!(Working::encode_all(&[&decoded.decode(handle, &two).unwrap()]), [two]);
    }
}
