//! A client's part of the cipher, as the WebAssembly module of the TypeScript SDK. `tools/wasm.sh` builds it.
//!
//! It only converts arguments. Whatever is random comes from the caller.

use std::cell::OnceCell;

use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;
use veilpay_cipher::{
    Channel, Combiner, Error, InputContext, InputKey, Plaintext, PublicKeys, SessionKey, Share, Subject,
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

    /// A table's inputs with their one proof. There is a width for each value.
    #[wasm_bindgen(js_name = encryptBatch)]
    pub fn encrypt_batch(self, values: Vec<u64>, widths: &[u8], randomness: Vec<u8>) -> Result<Vec<u8>> {
        let rng = &mut ChaCha20Rng::from_seed(Zeroizing::new(randomness)[..].try_into()?);
        let values = Zeroizing::new(values);
        if values.len() != widths.len() {
            return Err(Error::Malformed("list of widths").into());
        }
        let amounts = Zeroizing::new(values.iter().copied().zip(widths.iter().copied()).collect::<Vec<_>>());
        Ok(self.key.encrypt_batch(&amounts, &self.context, rng)?)
    }

    /// The operators' verdict on all of a table's inputs.
    #[wasm_bindgen(js_name = verifyBatch)]
    pub fn verify_batch(self, batch: &[u8], widths: &[u8]) -> bool {
        self.key.verify_batch(batch, widths, &self.context).is_ok()
    }
}

/// The secret that a session shares with each of these answer keys, end to end. It is zero for a key of low order.
#[wasm_bindgen]
pub fn channels(secret_key: Vec<u8>, answer_keys: &[u8]) -> Result<Vec<u8>> {
    let key = SessionKey::from_bytes(Zeroizing::new(secret_key)[..].try_into()?);
    let channels = key.channels(answer_keys.as_chunks().0);
    Ok(channels.iter().flat_map(|channel| channel.as_ref().map_or([0; 32], |it| *it.as_bytes())).collect())
}

/// One request's ciphertexts, and shares of it from different key nodes. `check` and `open` use it up.
#[wasm_bindgen]
pub struct Reading {
    keys: PublicKeys,
    request_id: [u8; 32],
    subjects: Vec<([u8; 32], Vec<u8>, u8)>,
    decoded: OnceCell<veilpay_cipher::Result<Vec<Subject>>>,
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
        Ok(Self { keys, request_id, subjects: Vec::new(), decoded: OnceCell::new(), shares: Vec::new() })
    }

    /// Adds the request's next ciphertext.
    pub fn subject(&mut self, handle: &[u8], ciphertext: Vec<u8>, folded_limbs: u8) -> Result<()> {
        self.subjects.push((handle.try_into()?, ciphertext, folded_limbs));
        Ok(())
    }

    /// A key node's share, unless its answer does not open. All ciphertexts must have been added.
    pub fn unseal(&self, channel: Vec<u8>, key_node: u8, sealed: &[u8]) -> Result<Option<Vec<u8>>> {
        let secret = Zeroizing::new(channel);
        let (channel, combiner) =
            (Channel::from_bytes(secret[..].try_into()?), Combiner::new(&self.keys, 1)?);
        let subjects = self.subjects().ok().filter(|_| secret[..] != [0; 32]);
        let share = subjects.and_then(|it| combiner.unseal(&channel, &self.request_id, it, key_node, sealed));
        Ok(share.map(|share| share.bytes))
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
            .and_then(|subjects| combiner.combine(&self.request_id, subjects, &self.shares))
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

    fn subjects(&self) -> veilpay_cipher::Result<&[Subject]> {
        let subject = |(handle, bytes, folded): &(_, Vec<u8>, _)| Subject::new(*handle, bytes, *folded);
        self.decoded
            .get_or_init(|| self.subjects.iter().map(subject).collect())
            .as_deref()
            .map_err(Error::clone)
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
