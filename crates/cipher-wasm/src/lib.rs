//! A client's part of the cipher, as the WebAssembly module of the TypeScript SDK. `tools/wasm.sh` builds it.
//!
//! It only converts arguments. Whatever is random comes from the caller.

use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;
use veilpay_cipher::{
    Combiner, Error, InputContext, InputKey, Plaintext, PublicKeys, SealingKey, Share, Subject,
};
use wasm_bindgen::prelude::*;
use zeroize::Zeroizing;

type Result<T> = std::result::Result<T, JsError>;

/// The network and the place that an input is for. Each method uses it up.
#[wasm_bindgen]
pub struct InputUse {
    key: InputKey,
    context: InputContext,
}

#[wasm_bindgen]
impl InputUse {
    /// A network without an `input_seed` knows only format 1.
    #[wasm_bindgen(constructor)]
    pub fn new(
        public_keys: &[u8],
        input_seed: Option<Vec<u8>>,
        chain_id: u64,
        executor: &[u8],
        app: &[u8],
        sender: &[u8],
    ) -> Result<Self> {
        let mut key = InputKey::new(&PublicKeys::from_bytes(public_keys)?);
        if let Some(seed) = input_seed {
            key = key.with_seed(seed[..].try_into()?);
        }
        let (executor, app, sender) = (executor.try_into()?, app.try_into()?, sender.try_into()?);
        Ok(Self { key, context: InputContext { chain_id, executor, app, sender } })
    }

    /// The input's bytes, all of whose randomness follows from 32 secret bytes.
    pub fn encrypt(self, value: u64, limbs: u8, randomness: Vec<u8>) -> Result<Vec<u8>> {
        let rng = &mut ChaCha20Rng::from_seed(Zeroizing::new(randomness)[..].try_into()?);
        Ok(self.key.encrypt(value, limbs, &self.context, rng)?)
    }

    /// The operators' verdict.
    pub fn verify(self, input: &[u8], limbs: u8) -> bool {
        self.key.verify(input, limbs, &self.context).is_ok()
    }
}

/// A key node's share, unless its answer does not open.
#[wasm_bindgen]
pub fn unseal(
    secret_key: Vec<u8>,
    request_id: &[u8],
    key_node: u8,
    sealed: &[u8],
) -> Result<Option<Vec<u8>>> {
    let key = SealingKey::from_bytes(Zeroizing::new(secret_key)[..].try_into()?);
    Ok(key.open_answer(request_id.try_into()?, key_node, sealed).ok().map(|share| share.bytes))
}

/// One request's ciphertexts, and shares of it from different key nodes. `check` and `open` use it up.
#[wasm_bindgen]
pub struct Reading {
    keys: PublicKeys,
    request_id: [u8; 32],
    subjects: Vec<([u8; 32], Vec<u8>, u8)>,
    shares: Vec<Share>,
}

/// Either every limb of the request, for [`decode`], or the key nodes whose shares are wrong.
#[wasm_bindgen(getter_with_clone)]
#[derive(Default)]
pub struct Opened {
    pub limbs: Vec<u8>,
    pub wrong: Vec<u8>,
}

#[wasm_bindgen]
impl Reading {
    /// With no ciphertext or share yet.
    #[wasm_bindgen(constructor)]
    pub fn new(public_keys: &[u8], request_id: &[u8]) -> Result<Self> {
        let (keys, request_id) = (PublicKeys::from_bytes(public_keys)?, request_id.try_into()?);
        Ok(Self { keys, request_id, subjects: Vec::new(), shares: Vec::new() })
    }

    /// Adds the request's next ciphertext.
    pub fn subject(&mut self, handle: &[u8], ciphertext: Vec<u8>, folded_limbs: u8) -> Result<()> {
        self.subjects.push((handle.try_into()?, ciphertext, folded_limbs));
        Ok(())
    }

    /// Adds a share.
    pub fn share(&mut self, key_node: u8, bytes: Vec<u8>) {
        self.shares.push(Share { key_node, bytes });
    }

    /// The key nodes whose shares are wrong. All are, if the ciphertexts do not decode.
    pub fn check(self) -> Result<Vec<u8>> {
        let (combiner, subjects) = (Combiner::new(&self.keys, 1)?, self.subjects());
        let holds = |share| {
            subjects.as_ref().is_ok_and(|subjects| combiner.verify(&self.request_id, subjects, share))
        };
        Ok(self.shares.iter().filter(|share| !holds(share)).map(|share| share.key_node).collect())
    }

    /// Verifies and combines all the shares, which must be as many as the threshold.
    pub fn open(self) -> Result<Opened> {
        let combiner = Combiner::new(&self.keys, self.shares.len())?;
        let wrong = match self
            .subjects()
            .and_then(|subjects| combiner.combine(&self.request_id, &subjects, &self.shares))
        {
            Ok(plaintexts) => {
                let limbs = plaintexts.iter().flat_map(Plaintext::to_limbs).flatten().collect();
                return Ok(Opened { limbs, ..Opened::default() });
            }
            Err(Error::BadShares { key_nodes }) if !key_nodes.is_empty() => key_nodes,
            Err(Error::Malformed(_)) => self.shares.iter().map(|share| share.key_node).collect(),
            Err(error) => return Err(error.into()),
        };
        Ok(Opened { wrong, ..Opened::default() })
    }

    fn subjects(&self) -> veilpay_cipher::Result<Vec<Subject>> {
        self.subjects.iter().map(|(handle, bytes, folded)| Subject::new(*handle, bytes, *folded)).collect()
    }
}

/// The number in each limb, given how far to search first and its bound. Nothing if one is beyond its bound.
#[wasm_bindgen]
pub fn decode(limbs: &[u8], expected: &[u64], bounds: &[u64]) -> Result<Option<Vec<i64>>> {
    let limbs =
        limbs.as_chunks().0.iter().map(Plaintext::from_limb).collect::<veilpay_cipher::Result<Vec<_>>>()?;
    let searches =
        limbs.iter().zip(expected).zip(bounds).map(|((limb, &expected), &bound)| (limb, expected, bound));
    Ok(Plaintext::decode_all(&searches.collect::<Vec<_>>()).ok().map(|values| values.concat()))
}

/// Where the next part of a search begins, and then the limb's number if this part had it.
#[wasm_bindgen(js_name = searchPart)]
pub fn search_part(limb: &[u8], from: i64, reach: u64, bounds: u64) -> Result<Vec<i64>> {
    let (next, found) = Plaintext::from_limb(limb.try_into()?)?.search_part(from, reach, bounds);
    Ok([next].into_iter().chain(found).collect())
}

/// Builds the table for limbs whose bounds add up to this.
#[wasm_bindgen]
pub fn prepare(bounds: u64) {
    Plaintext::prepare(bounds);
}
