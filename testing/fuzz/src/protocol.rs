//! Messages between nodes, programs in the ledger's logs, and a gateway's JSON.

use alloy_sol_types::SolEvent;
use serde::{Serialize, de::DeserializeOwned};
use veilpay_protocol::Program;
use veilpay_protocol::abi::Executor::{self, ProgramRan, TableRan};
use veilpay_protocol::frames::{Encoding, FrameReader};
use veilpay_protocol::gateway::{ClaimCall, DecryptCall, DecryptUpdate, Problem};
use veilpay_protocol::shares::{AskShares, Shares};
use veilpay_protocol::stream::WantResults;
use veilpay_protocol::table::{RanTable, Table};
use veilpay_protocol::wire::{self, Call};

use crate::{Target, bytes, json};

/// The bytes are tried as every call and reply.
pub const MESSAGE: Target = Target {
    run: |case| {
        macro_rules! calls {
            ($($call:ident)*) => { $(decodes::<wire::$call>(case) | decodes::<<wire::$call as Call>::Reply>(case))|* };
        }
        calls!(AskVotes AskCiphertexts AskProofs AskEndorsements AskManifest)
            | calls!(AskOperands AskValues AskSettled AskHandle Claim)
            | decodes::<AskShares>(case)
            | decodes::<Shares>(case)
            | decodes::<WantResults>(case)
    },
    seeds: || {
        let file = json(include_str!("../../../vectors/messages.json"));
        let exchanges = file["messages"].as_object().into_iter().flat_map(|it| it.values());
        exchanges.flat_map(|pair| [0, 1].map(|side| bytes(&pair[side]["bytes"]))).collect()
    },
};

/// The data of the executor's event.
pub const PROGRAM: Target = Target {
    run: |case| {
        let event = ProgramRan::decode_raw_log([ProgramRan::SIGNATURE_HASH], case);
        event.is_ok_and(|event| Program::from_abi(event).is_ok())
    },
    seeds: || {
        let input = [&[0, 4][..], &[3; 20]].concat();
        // The version, an input, a constant, a sum with an operand, a product, a fold and a mark.
        let code = [&[1], &input[..], &[1; 9], &[2, 0, 0, 1, 0], &[5, 0, 2, 0, 7], &[6, 0, 3], &[7, 0, 4]];
        let event = ProgramRan {
            code: code.concat().into(),
            operands: [1; 32].into(),
            inputs: vec![[2; 8].into()],
            results: [3; 5 * 32].into(),
            ..ProgramRan::default()
        };
        vec![event.encode_data()]
    },
};

/// The same for a table.
pub const TABLE: Target = Target {
    run: |case| {
        let event = TableRan::decode_raw_log([TableRan::SIGNATURE_HASH, Default::default()], case);
        event.is_ok_and(|event| RanTable::from_abi(&event).is_ok())
    },
    seeds: || {
        // In each row an input and its sum with a cell. Then a total, the verdict and a check.
        let code = [&[0, 4][..], &[2, 0, 0, 2, 0], &[8, 1, 0, 0, 1], &[11], &[10, 0, 3]];
        let handle = [&[1; 25][..], &[2, 0, 0, 0, 0, 0, 9]].concat();
        let call = Executor::Table {
            code: code.concat().into(),
            rowSteps: 2,
            shared: handle.clone().into(),
            cells: handle.repeat(2).into(),
            accounts: vec![Default::default(); 2],
            inputs: [2; 600].into(),
            ..Default::default()
        };
        Table::event_of(1, Default::default(), Default::default(), call)
            .iter()
            .map(TableRan::encode_data)
            .collect()
    },
};

/// What a gateway is asked, and what it answers.
pub const JSON: Target = Target {
    run: |case| {
        serde_json::from_slice::<DecryptUpdate>(case).is_ok()
            | serde_json::from_slice::<Problem>(case).is_ok()
            | serde_json::from_slice::<DecryptCall>(case).is_ok()
            | serde_json::from_slice::<ClaimCall>(case).is_ok()
    },
    seeds: || {
        let file = json(include_str!("../../../vectors/frames.json"));
        let lines = file["reply"].as_array().into_iter().flatten();
        lines.chain([&file["call"], &file["ledger_call"]]).map(|case| case.to_string().into_bytes()).collect()
    },
};

/// The same in binary.
pub const FRAMES: Target = Target {
    run: |case| {
        let mut reader = FrameReader::default();
        reader.push(case);
        let lines = std::iter::from_fn(|| reader.next_line().ok()?).count();
        (lines > 0) | Encoding::Binary.decode_call(case).is_ok()
    },
    seeds: || {
        let file = json(include_str!("../../../vectors/frames.json"));
        ["call_bytes", "ledger_call_bytes", "reply_bytes"].map(|name| bytes(&file[name])).into()
    },
};

fn decodes<T: Serialize + DeserializeOwned>(case: &[u8]) -> bool {
    let Ok(encoded) = wire::decode::<T>(case).map(|message| wire::encode(&message)) else { return false };
    assert_eq!(wire::decode::<T>(&encoded).map(|message| wire::encode(&message)), Ok(encoded));
    true
}
