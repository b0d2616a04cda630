//! Access checks that prove which block answered them.
//!
//! Naming a block's hash is not enough. Some clients turn the hash into a height, and answer from whichever block
//! they have there. So each check runs inside `CallProbe`, which says what block the EVM was given. The EVM cannot
//! see that block's own hash, so it takes [`AskedAt::FinalSince`] to rule out a twin with the same parent and time.

use std::sync::LazyLock;

use alloy_primitives::{B256, Bytes, hex};
use alloy_sol_types::{SolCall, SolValue};
use futures::future::try_join_all;
use serde_json::json;
use veilpay_protocol::abi::Decryption::{Read, mayReadCall, requestedAtCall};
use veilpay_protocol::abi::Executor::Access;
use veilpay_protocol::{Contracts, Executing, RequestId};

use crate::{Header, Rpc, RpcError, Tag, until_found};

static PROBE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    hex::decode(include_str!("../../../contracts/artifacts/CallProbe.bin")).expect("the artifact is hex")
});
/// A constructor may take 48 KiB with its code (EIP-3860), and return 24 KiB (EIP-170).
const MAX_INPUT_BYTES: usize = 44 << 10;
const MAX_OUTPUT_BYTES: usize = 23 << 10;
const WORD_BYTES: usize = 32;
/// Each returns an offset, a length and a number.
const LOOK_UPS_PER_PROBE: usize = MAX_OUTPUT_BYTES / (3 * WORD_BYTES);

/// The state that a check is about.
#[derive(Clone, Copy, Debug)]
pub enum AskedAt<'a> {
    /// That of this very block.
    Block(&'a Header),
    /// That of the answering backend's own finalized block, which must be no older than this one. It is on no fork.
    FinalSince(&'a Header),
    /// That of this final block, or as [`Self::FinalSince`] if the backend no longer keeps it.
    BlockOrFinalSince(&'a Header),
}

/// What the ledger said to each of some questions.
#[derive(Debug)]
pub struct Answered<T> {
    /// The height of the newest block that answered.
    pub block: u64,
    /// In the order of the questions.
    pub answers: Vec<T>,
}

impl<'a> From<&'a Header> for AskedAt<'a> {
    fn from(block: &'a Header) -> Self {
        Self::Block(block)
    }
}

impl AskedAt<'_> {
    fn earliest(&self) -> &Header {
        let (Self::Block(block) | Self::FinalSince(block) | Self::BlockOrFinalSince(block)) = self;
        block
    }

    fn join<T>(self, parts: Vec<Answered<T>>) -> Answered<T> {
        let block = parts.iter().map(|part| part.block).fold(self.earliest().number, u64::max);
        Answered { block, answers: parts.into_iter().flat_map(|part| part.answers).collect() }
    }
}

impl Rpc {
    /// Whether the endpoint is known to answer a call from the very block whose hash it names, as the bundled ledger does.
    pub async fn tells_twins_apart(&self) -> Result<bool, RpcError> {
        let client: String = self.request("web3_clientVersion", json!([])).await?;
        Ok(client.starts_with("veilpay-ledger/"))
    }

    /// The executor and the Decryption contract whose views answer for all of the network's at that block.
    pub async fn newest(&self, contracts: &Contracts, tag: Tag) -> Result<Executing, RpcError> {
        let Some(second) = contracts.second else { return Ok(contracts.first()) };
        let code: Bytes = self.read_state("eth_getCode", json!(second.decryption), tag).await?;
        Ok(if code.is_empty() { contracts.first() } else { second })
    }

    /// What the access list says of each read.
    pub async fn may_read(
        &self,
        contracts: &Contracts,
        reads: impl IntoIterator<Item = Read>,
        block: impl Into<AskedAt<'_>>,
    ) -> Result<Answered<Access>, RpcError> {
        let (calls, at) = (fitting_calls(reads), block.into());
        let Answered { block, answers } =
            at.join(try_join_all(calls.chunks(1).map(|call| self.probe(contracts, call, at))).await?);
        if !answers.iter().map(Vec::len).eq(calls.iter().map(|call| call.reads.len())) {
            return Err(RpcError::malformed("the answers do not match the reads"));
        }
        Ok(Answered { block, answers: answers.concat() })
    }

    /// The block that took each request in, or zero.
    pub async fn requested_at(
        &self,
        contracts: &Contracts,
        ids: impl IntoIterator<Item = RequestId>,
        block: impl Into<AskedAt<'_>>,
    ) -> Result<Vec<u64>, RpcError> {
        let block = block.into();
        let calls: Vec<_> = ids.into_iter().map(|id| requestedAtCall { id }).collect();
        let probes = calls.chunks(LOOK_UPS_PER_PROBE).map(|calls| self.probe(contracts, calls, block));
        Ok(block.join(try_join_all(probes).await?).answers)
    }

    /// An answer from another block counts as none, and the next backend is asked.
    async fn probe<C: SolCall>(
        &self,
        contracts: &Contracts,
        calls: &[C],
        at: AskedAt<'_>,
    ) -> Result<Answered<C::Return>, RpcError> {
        let inputs: Vec<Bytes> = calls.iter().map(|call| call.abi_encode().into()).collect();
        let arguments = (contracts.decryption, inputs, contracts.second.unwrap_or_default().decryption);
        let data = Bytes::from([&PROBE[..], &arguments.abi_encode_params()].concat());
        let probed = until_found(|| async {
            let answered = match (self.probe_once(&data, at).await, at) {
                (Err(error), AskedAt::BlockOrFinalSince(block)) if error.may_lack_the_block() => {
                    self.probe_once(&data, AskedAt::FinalSince(block)).await
                }
                (outcome, _) => outcome,
            };
            answered?.ok_or(RpcError::Missing)
        });
        let Answered { block, answers } = self.or_leave(probed).await?;
        if answers.len() != calls.len() {
            return Err(RpcError::malformed("the results do not match the calls"));
        }
        let answers = answers.iter().map(|output| C::abi_decode_returns(output).map_err(RpcError::malformed));
        Ok(Answered { block, answers: answers.collect::<Result<_, _>>()? })
    }

    /// `None` if another block answered.
    async fn probe_once(&self, data: &Bytes, at: AskedAt<'_>) -> Result<Option<Answered<Bytes>>, RpcError> {
        let (block, may_be_later) = (at.earliest(), matches!(at, AskedAt::FinalSince(_)));
        let tag = if may_be_later { Tag::Finalized } else { block.tag() };
        let findings: Bytes = self.request("eth_call", json!([{ "data": data }, tag])).await?;
        let (number, parent, timestamp, answers) =
            <(u64, B256, u64, Vec<Bytes>)>::abi_decode_params(&findings).map_err(RpcError::malformed)?;
        let is_from_block = match may_be_later {
            true => number >= block.number && self.finalized_up_to(number).await? == number,
            false => (number, parent, timestamp) == (block.number, block.parent, block.timestamp),
        };
        Ok(is_from_block.then_some(Answered { block: number, answers }))
    }
}

/// As few calls as the limits on a constructor allow. The largest read takes 35 KiB, so each fits in one.
fn fitting_calls(reads: impl IntoIterator<Item = Read>) -> Vec<mayReadCall> {
    let (mut calls, mut input_bytes, mut output_bytes) = (Vec::<mayReadCall>::new(), 0, 0);
    for read in reads {
        // An answer has two offsets, three flags and a length, and two words for each handle's grantor.
        let (input, output) = (read.abi_encoded_size(), WORD_BYTES * (6 + 2 * read.handles.len()));
        (input_bytes, output_bytes) = (input_bytes + input, output_bytes + output);
        match calls.last_mut().filter(|_| input_bytes <= MAX_INPUT_BYTES && output_bytes <= MAX_OUTPUT_BYTES)
        {
            Some(call) => call.reads.push(read),
            None => {
                (input_bytes, output_bytes) = (input, output);
                calls.push(mayReadCall { reads: vec![read] });
            }
        }
    }
    calls
}
