//! Nothing that follows from a secret stays on the stack.

#![cfg(all(target_arch = "x86_64", target_os = "linux"))]

use std::fs::File;
use std::hint::black_box;
use std::os::unix::fs::FileExt;

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_COMPRESSED;
use veilpay_lanes::{Lanes, Word};

const STACK_BYTES: usize = 256 << 10;
/// Return addresses and pointers may differ between two calls. A secret's digits alone take 4,096 bytes.
const MAX_DIFFERING_BYTES: usize = 16;

/// Leaves room above `work` for the frames that read the stack afterwards.
#[inline(never)]
fn deeper(work: &dyn Fn()) {
    let mut gap = [0u8; 4096];
    black_box(&mut gap);
    work();
    black_box(&mut gap);
}

/// What `work` leaves on a clean stack.
#[inline(never)]
fn residue(work: &dyn Fn()) -> Vec<u8> {
    let (memory, mut stack) = (File::open("/proc/self/mem").unwrap(), vec![0; STACK_BYTES]);
    deeper(&|| _ = black_box(&mut [0u8; STACK_BYTES]));
    deeper(work);
    let top = std::ptr::from_ref(&memory).addr() - 4096;
    memory.read_exact_at(&mut stack, (top - STACK_BYTES) as u64).unwrap();
    stack
}

fn differing_bytes(work: impl Fn(&Word)) -> usize {
    // The first call builds tables.
    let [_, one, other] = [[1; 32], [0x35; 32], [0x6a; 32]].map(|secret| residue(&|| work(&secret)));
    one.iter().zip(other).filter(|(one, other)| *one != other).count()
}

#[test]
fn two_secrets_leave_the_same_stack() {
    Lanes::available().for_each(assert_wipes);
}

fn assert_wipes(lanes: Lanes) {
    let point = lanes.decode(&[RISTRETTO_BASEPOINT_COMPRESSED.0])[0].unwrap();
    let unwiped = differing_bytes(|secret| drop(lanes.sums(&[(secret, &point)], &[1])));
    assert!(unwiped > 1_000, "this test cannot see the stack");
    for count in [1, 24] {
        let left = [
            differing_bytes(|secret| drop(lanes.products(&vec![(secret, &point); count]))),
            differing_bytes(|secret| drop(lanes.base_products(&vec![secret; count]))),
            differing_bytes(|secret| drop(lanes.secret_sums(&vec![(secret, &point); count], &[count]))),
            differing_bytes(|secret| drop(lanes.x25519(&vec![(secret, &[9; 32]); count]))),
            differing_bytes(|secret| drop(lanes.x25519_base(&vec![secret; count]))),
        ];
        assert!(left.iter().all(|&bytes| bytes <= MAX_DIFFERING_BYTES), "{lanes:?}: {left:?}");
    }
}
