//! Curve25519 arithmetic on eight independent points at once, one in each lane of an AVX-512 vector.
//!
//! Every function takes a batch of any size, and gives the bytes that `curve25519-dalek` gives. A batch costs the same
//! whether its last eight lanes are full or not.
//!
//! **Secrets.** Only [`Lanes::products`], [`Lanes::base_products`], [`Lanes::secret_sums`], [`Lanes::x25519`] and
//! [`Lanes::x25519_base`] may be given any. In them no branch and no address follows a secret, nothing secret is put on
//! the heap but the result or the parts of a sum, and the stack is wiped afterwards. Registers are not.
//!
//! **`unsafe`.** This is the workspace's only crate with any. It is used to call code that needs the processor's
//! features, in `dispatch!`, and to turn arrays into vectors and back, in `vector.rs`. There is no raw pointer.
//!
//! `field.rs` shows why no limb overflows. All other files compute only through its types.

#![cfg(target_arch = "x86_64")]

mod edwards;
mod field;
mod products;
mod ristretto;
mod sums;
mod vector;
mod walk;
mod x25519;

use std::hint::black_box;

pub use edwards::Point;
use zeroize::Zeroizing;

/// How many points are worked on at once.
pub const LANES: usize = 8;

/// An encoded point, or a little-endian scalar. A scalar's highest bit is ignored.
pub type Word = [u8; 32];

/// More than any function uses that is given a secret. `tests/wiping.rs` checks that.
const WIPED_STACK_BYTES: usize = 64 << 10;

/// The proof that this processor has the instructions.
#[derive(Clone, Copy, Debug)]
pub struct Lanes(());

macro_rules! dispatch {
    ($(
        $(#[$doc:meta])* fn $name:ident($($argument:ident: $type:ty),*) -> $result:ty = $module:ident $(, $after:ident)?;
    )*) => {$(
        $(#[$doc])*
        pub fn $name(self, $($argument: $type),*) -> $result {
            // SAFETY: the function is safe but for its target features, and `detect` has found those.
            let result = unsafe { $module::$name($($argument),*) };
            $($after();)?
            result
        }
    )*};
}

impl Lanes {
    /// `None` on a processor without AVX-512 IFMA.
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512dq")).then_some(Self(()))
    }

    dispatch! {
        /// Each point of ristretto255, or `None` for a word that is not a canonical encoding.
        fn decode(words: &[Word]) -> Vec<Option<Point>> = ristretto;

        /// Each point's canonical encoding.
        fn encode(points: &[&Point]) -> Vec<Word> = ristretto;

        /// Each secret scalar times its point, encoded.
        fn products(terms: &[(&Word, &Point)]) -> Zeroizing<Vec<Word>> = products, wipe_stack;

        /// Each secret scalar times the base point, encoded.
        fn base_products(scalars: &[&Word]) -> Zeroizing<Vec<Word>> = products, wipe_stack;

        /// What [`Self::sums`] gives, for secret scalars. Neither the sums nor their parts are wiped.
        fn secret_sums(terms: &[(&Word, &Point)], lengths: &[usize]) -> Vec<Point> = products, wipe_stack;

        /// RFC 7748's function of each secret key and public key. It is zero for a public key of low order.
        fn x25519(pairs: &[(&Word, &Word)]) -> Zeroizing<Vec<Word>> = x25519, wipe_stack;

        /// The X25519 public key of each secret key.
        fn x25519_base(secrets: &[&Word]) -> Vec<Word> = x25519, wipe_stack;

        /// Cuts `terms` into runs of these lengths, and gives `Σ scalar point` for each. The scalars are public.
        fn sums(terms: &[(&Word, &Point)], lengths: &[usize]) -> Vec<Point> = sums;

        /// The same, and quicker, for short integers. It is quickest if neighbouring sums have equal ones.
        fn small_sums(terms: &[(i64, &Point)], lengths: &[usize]) -> Vec<Point> = sums;

        /// For each start and count in turn, the fingerprints of `start + i stride` for each `i` below the count.
        /// Equal points have equal fingerprints. Others match by a chance of 2^-128, or if somebody chose them to, so
        /// a fingerprint must never stand in for a check.
        fn walk(runs: &[(&Point, usize)], stride: &Point) -> Vec<[u8; 16]> = walk;
    }
}

/// Its frame lies where those of the caller's last call did.
#[inline(never)]
fn wipe_stack() {
    black_box(&mut [0u8; WIPED_STACK_BYTES]);
}

/// One to eight items, with the last one in every lane that is left.
fn fill<T: Copy>(items: &[T]) -> [T; LANES] {
    std::array::from_fn(|lane| items[lane.min(items.len() - 1)])
}

/// Writes a scalar in digits of `bits` bits, from `-2^(bits-1)` to `2^(bits-1)`, the least significant first.
/// `bits` is at most 12. No branch or address follows the scalar.
fn signed_digits(scalar: &Word, bits: usize) -> impl Iterator<Item = i64> {
    let (places, mut padded, mut carry) = (256usize.div_ceil(bits), [0; 36], 0);
    padded[..32].copy_from_slice(scalar);
    padded[31] &= 0x7f;
    (0..places).map(move |place| {
        let (byte, shift) = (place * bits / 8, place * bits % 8);
        let window = u32::from_le_bytes([padded[byte], padded[byte + 1], padded[byte + 2], padded[byte + 3]]);
        let digit = i64::from(window >> shift & ((1 << bits) - 1)) + carry;
        // The last window's highest bit is clear, so it can take a carry without passing one on.
        carry = if place + 1 < places { (digit + (1 << (bits - 1))) >> bits } else { 0 };
        digit - (carry << bits)
    })
}
