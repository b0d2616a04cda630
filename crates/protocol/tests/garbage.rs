//! Whatever a peer or a ledger sends, decoding gives a value or an error, and never panics.

use alloy_sol_types::SolEvent;
use proptest::{collection::vec, prelude::*};
use veilpay_protocol::{
    B256, Contracts, Event, Program, SignedVotes,
    abi::{Checkpoints, Decryption, Executor},
    shares, stream,
    wire::{self, Call},
};

const SIGNATURES: [B256; 5] = [
    Executor::ProgramRan::SIGNATURE_HASH,
    Executor::GrantedForever::SIGNATURE_HASH,
    Decryption::Requested::SIGNATURE_HASH,
    Decryption::Denied::SIGNATURE_HASH,
    Checkpoints::Recorded::SIGNATURE_HASH,
];

/// Uniform bytes would fail at the first length, so most of these are plausible tags and lengths.
fn message() -> impl Strategy<Value = Vec<u8>> {
    vec(prop_oneof![0..4_u8, Just(32), Just(65), any::<u8>()], 0..400)
}

/// Mostly small numbers and offsets, for the same reason.
fn word() -> impl Strategy<Value = B256> {
    let small = prop_oneof![0..8_u8, (0..8_u8).prop_map(|words| 32 * words)];
    prop_oneof![4 => small.prop_map(B256::with_last_byte), 1 => any::<[u8; 32]>().prop_map(B256::new)]
}

fn decode_both_ways<C: Call>(bytes: &[u8]) {
    _ = wire::decode::<C>(bytes);
    _ = C::decode_reply(bytes);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn no_call_or_reply_makes_its_decoder_panic(bytes in message()) {
        decode_both_ways::<wire::AskVotes>(&bytes);
        decode_both_ways::<wire::AskCiphertexts>(&bytes);
        decode_both_ways::<wire::AskProofs>(&bytes);
        decode_both_ways::<wire::AskEndorsements>(&bytes);
        decode_both_ways::<wire::AskManifest>(&bytes);
        decode_both_ways::<wire::AskHandle>(&bytes);
        decode_both_ways::<wire::Claim>(&bytes);
        decode_both_ways::<shares::AskShares>(&bytes);
_ = wire::decode::<stream::WantResults>(&bytes);
        _ = wire::decode::<SignedVotes>(&bytes);
    }

    #[test]
    fn no_code_makes_the_decoder_of_programs_panic(steps in message(), results in vec(word(), 0..8)) {
        let code = [vec![1], steps].concat().into();
        let (operands, results) = (results.concat().into(), results.concat().into());
        let inputs = vec![Default::default(); 2];
        _ = Program::from_abi(Executor::ProgramRan { code, operands, inputs, results, ..Default::default() });
    }

    #[test]
    fn a_log_that_bears_one_of_our_signatures_is_an_event_or_an_error_and_never_skipped(
        signature in prop::sample::select(&SIGNATURES),
        indexed in vec(word(), 0..3),
        data in vec(word(), 0..10),
    ) {
        let (contracts, topics) = (Contracts::default(), [vec![signature], indexed].concat());
        let decoded = Event::decode(&contracts, contracts.executor, &topics, &data.concat());
        prop_assert!(!matches!(decoded, Ok(None)));
    }
}
