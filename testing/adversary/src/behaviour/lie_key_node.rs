//! A key node whose answers are properly sealed, under a key that it has signed, and are well formed and wrong.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use veilpay_chain::{Rpc, Tag};
use veilpay_cipher::{AnswerKey, Channel, LIMB_BYTES, PublicKeys, Share, Subject, testing::seal_answer};
use veilpay_protocol::permit::SignedAnswerKey;
use veilpay_protocol::shares::{AskShares, Refused, ShareAsk, Shares};
use veilpay_protocol::{B256, Handle, RequestId, Signature, plaintext_hash};

use super::Signer;
use crate::id_of;

const POINT_BYTES: usize = LIMB_BYTES / 2;

/// The node's own answer key never leaves it, so the front has another.
pub struct Forger {
    ledger: Rpc,
    key: AnswerKey,
    seat: Mutex<Option<Arc<Seat>>>,
}

/// What a seal is bound to, in one epoch.
struct Seat {
    epoch: u32,
    index: u8,
    keys: PublicKeys,
    signed: SignedAnswerKey,
}

impl Forger {
    pub fn new(ledger: Rpc) -> Self {
        Self { ledger, key: AnswerKey::generate(&mut rand::thread_rng()), seat: Mutex::default() }
    }

    /// Replaces every true answer. Most lies are wrong shares. Some do not open, or turn the read down.
    pub async fn spoil(&self, signer: &Signer, batch: &AskShares, shares: &mut Shares) {
        let Some(seat) = self.seat_in(shares.epoch, signer).await else {
            return shares.answers.fill(Err(Refused::Unavailable));
        };
        shares.key = seat.signed;
        let channels =
            self.key.channels(&Vec::from_iter(batch.asks.iter().map(|ask| ask.warrant.session_key().0)));
        for ((ask, answer), channel) in batch.asks.iter().zip(&mut shares.answers).zip(channels) {
            let (Ok(truth), id) = (&answer, id_of(&ask.warrant, &signer.network)) else { continue };
            let denial = if id[1].is_multiple_of(2) { Refused::NotAllowed } else { Refused::Unavailable };
            *answer = match id[0] % 8 {
                0 => Err(denial),
                1 => Ok(truth.iter().map(|byte| !byte).collect()),
                _ => channel.and_then(|channel| wrong_answer(&seat, id, ask, &channel)).ok_or(denial),
            };
        }
    }

    async fn seat_in(&self, epoch: u32, Signer { network, identity }: &Signer) -> Option<Arc<Seat>> {
        if let Some(seat) = self.seat.lock().clone().filter(|seat| seat.epoch == epoch) {
            return Some(seat);
        }
        let (sitting, keys) = self.ledger.sitting(network, Tag::Finalized).await.ok()?;
        let seat = Arc::new(Seat {
            epoch: sitting.key_nodes.epoch,
            index: sitting.key_node_index(identity.address())? as u8,
            keys: PublicKeys::from_bytes(&keys).ok()?,
            signed: SignedAnswerKey::sign(network, identity, self.key.public_key()),
        });
        Some(self.seat.lock().insert(seat).clone())
    }
}

/// A point for each limb that is left after folding, two commitments and a response. Borrowing the ciphertexts' own points makes every
/// field decode, so that only checking the proof can expose it.
fn wrong_answer(seat: &Seat, id: RequestId, ask: &ShareAsk, channel: &Channel) -> Option<Bytes> {
    let (handles, fold, ciphertexts) = (ask.warrant.handles(), ask.warrant.fold(), &ask.values.ciphertexts);
    let left = |&handle: &Handle| usize::from(handle.limbs() + 1 - fold.limbs_of(handle));
    let count = handles.iter().map(left).sum::<usize>() + 2;
    let points = ciphertexts.iter().flat_map(|bytes| bytes.chunks(POINT_BYTES)).cycle().take(count);
    let response = B256::right_padding_from(&[1]);
    let share = Share { key_node: seat.index, bytes: points.flatten().copied().chain(response).collect() };
    let subject =
        |(&handle, bytes): (&Handle, &Bytes)| Subject::new(handle.0.0, bytes, fold.limbs_of(handle)).ok();
    let subjects: Vec<_> = handles.iter().zip(ciphertexts).map(subject).collect::<Option<_>>()?;
    Some(seal_answer(&seat.keys, &id.0, &subjects, &share, channel, &mut rand::thread_rng()).into())
}

/// Signatures on other values than those claimed.
pub fn claim(signer: &Signer, handles: &[Handle], values: &[i128]) -> Vec<Signature> {
    let hash = |(&handle, value): (&Handle, &i128)| {
        plaintext_hash(&signer.network, Default::default(), handle, value ^ 1)
    };
    handles.iter().zip(values).map(hash).map(|hash| signer.identity.sign(hash)).collect()
}
