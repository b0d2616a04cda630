//! The bytes of every message between nodes. If one has to change, so does `wire::VERSION`.

use alloy_primitives::hex;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;
use veilpay_protocol::SignedVotes;
use veilpay_protocol::shares::{AskShares, Shares};
use veilpay_protocol::stream::WantResults;
use veilpay_protocol::wire::{self, Call};

fn bytes_of<T: Serialize + DeserializeOwned>(vector: &Value) -> Value {
    let bytes = wire::encode(&serde_json::from_str::<T>(&vector["value"].to_string()).unwrap());
    assert_eq!(wire::encode(&wire::decode::<T>(&bytes).unwrap()), bytes);
    hex::encode(bytes).into()
}

#[test]
fn every_message_has_the_bytes_of_its_version() {
    let file: Value = serde_json::from_str(include_str!("../../../vectors/messages.json")).unwrap();
    let mut now = serde_json::json!({ "version": wire::VERSION });
    macro_rules! exchange {
        ($name:ident: $ask:ty, $reply:ty) => {
            let mut pair = file["messages"][stringify!($name)].clone();
            (pair[0]["bytes"], pair[1]["bytes"]) = (bytes_of::<$ask>(&pair[0]), bytes_of::<$reply>(&pair[1]));
            now["messages"][stringify!($name)] = pair;
        };
        ($($call:ident)*) => { $(exchange!($call: wire::$call, <wire::$call as Call>::Reply);)* };
    }
    exchange!(AskVotes AskCiphertexts AskProofs AskEndorsements AskManifest);
    exchange!(AskOperands AskValues AskSettled AskHandle Claim);
    exchange!(AskShares: AskShares, Shares);
    exchange!(WantResults: WantResults, SignedVotes);
    assert!(now == file, "the messages are now {now}");
}
