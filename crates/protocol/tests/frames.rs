//! The binary encoding of a read. The SDK reads the same vector.

use alloy_primitives::hex;
use serde_json::{Value, json};
use veilpay_protocol::frames::{BadFrame, Encoding, FrameReader, LineWriter};
use veilpay_protocol::gateway::{AnswerGroup, DecryptLine, DecryptUpdate, Stage};
use veilpay_protocol::wire;

/// The value, and its bytes.
fn vector(name: &str) -> (Value, Vec<u8>) {
    let file: Value = serde_json::from_str(include_str!("../../../vectors/frames.json")).unwrap();
    (file[name].clone(), hex::decode(file[format!("{name}_bytes")].as_str().unwrap()).unwrap())
}

fn read(reply: &[u8], piece_bytes: usize) -> Result<Vec<DecryptLine>, BadFrame> {
    let (mut reader, mut lines) = (FrameReader::default(), Vec::new());
    for piece in reply.chunks(piece_bytes) {
        reader.push(piece);
        while let Some(line) = reader.next_line()? {
            lines.push(line);
        }
    }
    Ok(lines)
}

#[test]
fn a_call_has_the_bytes_of_the_vector_and_no_more_or_fewer() {
    for (value, bytes) in ["call", "ledger_call"].map(vector) {
        let call = Encoding::Binary.decode_call(&bytes).unwrap();
        assert_eq!((json!(call), &wire::encode(&call)), (value, &bytes));
        assert!(Encoding::Binary.decode_call(&[&bytes[..], &[0]].concat()).is_err());
        assert!((0..bytes.len()).all(|end| Encoding::Binary.decode_call(&bytes[..end]).is_err()));
    }
}

#[test]
fn a_reply_has_the_bytes_of_the_vector_and_reads_the_same_however_it_is_cut_up() {
    let (value, bytes) = vector("reply");
    for piece_bytes in 1..=bytes.len() {
        assert_eq!(json!(read(&bytes, piece_bytes).unwrap()), value);
    }
    let mut writer = LineWriter::new(Encoding::Binary);
    let written: Vec<_> = read(&bytes, 1).unwrap().into_iter().flat_map(|line| writer.write(line)).collect();
    assert_eq!(written, bytes);
}

#[test]
fn a_few_bytes_cannot_make_a_reader_hold_or_hash_many() {
    let repeating = |groups, ciphertext_bytes| {
        let group = AnswerGroup { ciphertexts: vec![vec![1; ciphertext_bytes].into()], shares: Vec::new() };
        let answers = vec![group; groups];
        let update = DecryptUpdate { read: 0, stage: Stage::Ready, block: None, answers };
        read(&LineWriter::new(Encoding::Binary).write(update.into()), 1 << 14).map(drop)
    };
    // The first is the most that a gateway takes from a key node for the widest request.
    assert_eq!(repeating(13, 264 * wire::MAX_BYTES_PER_LIMB as usize), Ok(()));
    assert_eq!([repeating(2, 1 << 20), repeating(65, 1)], [Err(BadFrame); 2]);
    for head in [[0, 255, 255, 255], [2, 0, 0, 1]] {
        assert_eq!(read(&head, 4), Err(BadFrame));
    }
}

#[test]
fn a_share_may_leave_out_only_a_key_that_its_seat_has_had() {
    assert_eq!(read(&[0, 0, 0, 10, 0, 4, 0, 1, 0, 1, 7, 0, 0, 0], 1), Err(BadFrame));
}

#[test]
fn only_a_header_that_names_the_binary_encoding_gets_it() {
    for header in [None, Some("*/*"), Some("application/json"), Some("application/vnd.veilpay.postcards")] {
        assert_eq!(Encoding::named(header), Encoding::Json);
    }
    assert_eq!(Encoding::named(Some("text/plain, Application/vnd.veilpay.postcard; q=1")), Encoding::Binary);
}
