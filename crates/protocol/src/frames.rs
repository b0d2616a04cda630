//! The two encodings of a [`DecryptCall`] and its reply.
//!
//! Nearly all of a reply is shares and ciphertexts, which JSON doubles. In the binary encoding a call is one postcard
//! message, and each line of the reply is a frame: a kind, a length in three big-endian bytes, and that many bytes.

use std::collections::BTreeMap;

use alloy_primitives::Bytes as Hex;
use bytes::{Buf, BytesMut};
use serde::{Deserialize, Serialize};

use crate::bounded::at_most;
use crate::gateway::{AnswerGroup, DecryptCall, DecryptLine, DecryptUpdate, SealedShares, Stage};
use crate::network::MAX_COMMITTEE;
use crate::permit::SignedAnswerKey;
use crate::wire::{self, MAX_BYTES_PER_LIMB};
use crate::{MAX_LIMBS, MAX_REQUEST_HANDLES};

/// The longest frame that a reader takes: several times all answers to a full request of the widest handles.
pub const MAX_FRAME_BYTES: usize = 2 << 20;

const BINARY: &str = "application/vnd.veilpay.postcard";
/// No honest gateway passes on longer ciphertexts. A bad one could have them hashed again and again, for a byte each time.
const MAX_REPEATED_BYTES: usize =
    (MAX_REQUEST_HANDLES + 1) * MAX_LIMBS as usize * MAX_BYTES_PER_LIMB as usize;
const HEAD_BYTES: usize = 4;
/// An [`Update`] in postcard.
const UPDATE: u8 = 0;
/// A [`Problem`](crate::gateway::Problem) in JSON, as everywhere else.
const PROBLEM: u8 = 1;

/// How a call to a gateway, or its reply, is written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    /// JSON, with a line for each update.
    Json,
    /// Postcard, with a frame for each update.
    Binary,
}

impl Encoding {
    /// By the value of a `Content-Type` or `Accept` header. Whatever does not name the binary encoding means JSON.
    pub fn named(header: Option<impl AsRef<[u8]>>) -> Self {
        let is_binary = |name: &[u8]| name.trim_ascii().eq_ignore_ascii_case(BINARY.as_bytes());
        let names_it = |value: &[u8]| value.split(|byte| b",;".contains(byte)).any(is_binary);
        if header.is_some_and(|value| names_it(value.as_ref())) { Self::Binary } else { Self::Json }
    }

    /// Of a reply. A binary call has the same.
    pub const fn media_type(self) -> &'static str {
        match self {
            Self::Json => "application/x-ndjson",
            Self::Binary => BINARY,
        }
    }

    /// Reads a call's body, or says what is wrong with it.
    pub fn decode_call(self, body: &[u8]) -> Result<DecryptCall, String> {
        match self {
            Self::Json => serde_json::from_slice(body).map_err(|error| error.to_string()),
            Self::Binary => match postcard::take_from_bytes(body) {
                Ok((call, [])) => Ok(call),
                Ok(_) => Err("the body goes on after the call".into()),
                Err(error) => Err(format!("the body is not a call in postcard: {error}")),
            },
        }
    }
}

/// A [`DecryptUpdate`], less what the reply has said before.
#[derive(Serialize, Deserialize)]
struct Update {
    read: u8,
    stage: Stage,
    block: Option<u64>,
    #[serde(deserialize_with = "at_most::<MAX_COMMITTEE, _, _>")]
    answers: Vec<Group>,
}

#[derive(Serialize, Deserialize)]
struct Group {
    /// None, if they are those of the group before it.
    #[serde(deserialize_with = "at_most::<MAX_REQUEST_HANDLES, _, _>")]
    ciphertexts: Vec<Hex>,
    #[serde(deserialize_with = "at_most::<MAX_COMMITTEE, _, _>")]
    shares: Vec<Share>,
}

#[derive(Serialize, Deserialize)]
struct Share {
    key_node: u8,
    epoch: u32,
    /// None, if it is that of this seat's share before it.
    key: Option<SignedAnswerKey>,
    sealed: Hex,
}

/// What both ends remember of a reply so far.
#[derive(Debug, Default)]
struct Said {
    ciphertexts: Vec<Hex>,
    keys: BTreeMap<u8, SignedAnswerKey>,
}

impl Said {
    fn shorten(&mut self, AnswerGroup { mut ciphertexts, shares }: AnswerGroup) -> Group {
        if ciphertexts == self.ciphertexts {
            ciphertexts.clear();
        } else {
            self.ciphertexts.clone_from(&ciphertexts);
        }
        let share = |SealedShares { key_node, epoch, key, sealed }| {
            let is_new = self.keys.insert(key_node, key) != Some(key);
            Share { key_node, epoch, key: is_new.then_some(key), sealed }
        };
        Group { ciphertexts, shares: shares.into_iter().map(share).collect() }
    }

    fn restore(&mut self, Group { ciphertexts, shares }: Group) -> Option<AnswerGroup> {
        if !ciphertexts.is_empty() {
            self.ciphertexts = ciphertexts;
        } else if self.ciphertexts.iter().map(|bytes| bytes.len()).sum::<usize>() > MAX_REPEATED_BYTES {
            return None;
        }
        let share = |Share { key_node, epoch, key, sealed }| {
            self.keys.extend(key.map(|key| (key_node, key)));
            Some(SealedShares { key_node, epoch, key: *self.keys.get(&key_node)?, sealed })
        };
        let shares = shares.into_iter().map(share).collect::<Option<_>>()?;
        Some(AnswerGroup { ciphertexts: self.ciphertexts.clone(), shares })
    }

    fn read_update(&mut self, body: &[u8]) -> Option<DecryptUpdate> {
        let Update { read, stage, block, answers } = wire::decode(body).ok()?;
        let answers = answers.into_iter().map(|group| self.restore(group)).collect::<Option<_>>()?;
        Some(DecryptUpdate { read, stage, block, answers })
    }
}

/// Encodes the lines of one reply.
#[derive(Debug)]
pub struct LineWriter {
    encoding: Encoding,
    said: Said,
}

impl LineWriter {
    /// For one reply.
    pub fn new(encoding: Encoding) -> Self {
        Self { encoding, said: Said::default() }
    }

    /// The bytes of the reply's next line.
    pub fn write(&mut self, line: DecryptLine) -> Vec<u8> {
        match (self.encoding, line) {
            (Encoding::Json, line) => {
                let mut text = serde_json::to_vec(&line).expect("a line is plain data");
                text.push(b'\n');
                text
            }
            (Encoding::Binary, DecryptLine::Problem(problem)) => {
                let text = serde_json::to_vec(&problem).expect("a problem is plain data");
                [frame_for(PROBLEM, text.len()), text].concat()
            }
            (Encoding::Binary, DecryptLine::Update(DecryptUpdate { read, stage, block, answers })) => {
                let answers = answers.into_iter().map(|group| self.said.shorten(group)).collect();
                let update = Update { read, stage, block, answers };
                let size = postcard::serialize_with_flavor(&update, postcard::ser_flavors::Size::default());
                let frame = size.and_then(|size| postcard::to_io(&update, frame_for(UPDATE, size)));
                frame.expect("an update is plain data")
            }
        }
    }
}

/// A frame's head, with room for the rest.
fn frame_for(kind: u8, size: usize) -> Vec<u8> {
    let (mut frame, [.., high, middle, low]) = (Vec::with_capacity(HEAD_BYTES + size), size.to_be_bytes());
    frame.extend([kind, high, middle, low]);
    frame
}

/// Bytes that are no line of a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a frame is malformed, or too long")]
pub struct BadFrame;

/// Decodes one binary reply, however its bytes are cut up.
#[derive(Debug, Default)]
pub struct FrameReader {
    unread: BytesMut,
    said: Said,
}

impl FrameReader {
    /// Give it more only once [`next_line`](Self::next_line) has none, which bounds what it holds.
    pub fn push(&mut self, bytes: &[u8]) {
        self.unread.extend_from_slice(bytes);
    }

    /// `None` until a whole frame has come.
    pub fn next_line(&mut self) -> Result<Option<DecryptLine>, BadFrame> {
        let Some((&[kind, high, middle, low], rest)) = self.unread.split_first_chunk() else {
            return Ok(None);
        };
        let size = u32::from_be_bytes([0, high, middle, low]) as usize;
        let line = match (kind, rest.get(..size)) {
            _ if size > MAX_FRAME_BYTES => None,
            (UPDATE | PROBLEM, None) => return Ok(None),
            (UPDATE, Some(body)) => self.said.read_update(body).map(DecryptLine::Update),
            (PROBLEM, Some(body)) => serde_json::from_slice(body).ok().map(DecryptLine::Problem),
            _ => None,
        }
        .ok_or(BadFrame)?;
        self.unread.advance(HEAD_BYTES + size);
        // A call may stay open for minutes, and should hold no buffer meanwhile.
        if self.unread.is_empty() {
            self.unread = BytesMut::new();
        }
        Ok(Some(line))
    }
}
