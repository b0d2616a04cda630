//! Curve25519 arithmetic on independent points, one in each lane of a vector: eight with AVX-512, or four with AVX2.
//!
//! Every function takes a batch of any size, and gives the bytes that `curve25519-dalek` gives. A batch costs the same
//! whether its last vector is full or not. With IFMA, [`Lanes::recover_keys`] does the same for secp256k1's signatures.
//!
//! **Secrets.** Only [`Lanes::products`], [`Lanes::base_products`], [`Lanes::secret_sums`], [`Lanes::x25519`] and
//! [`Lanes::x25519_base`] may be given any. In them no branch and no address follows a secret, nothing secret is put on
//! the heap but the result or the parts of a sum, and the stack is wiped afterwards. Registers are not.
//!
//! **`unsafe`.** This is the workspace's only crate with any. It is used to call code that needs the processor's
//! features, in `backends.rs`, and in `vector/` to turn arrays into vectors and back, and to hold one in a register.
//! There is no raw pointer.
//!
//! `field.rs` and `multiplier/` show why no limb overflows. All other files compute only through the field's types.

#![cfg(target_arch = "x86_64")]

mod backends;

use std::hint::black_box;
use std::sync::LazyLock;

use zeroize::Zeroizing;

/// An encoded point, or a little-endian scalar. A scalar's highest bit is ignored.
pub type Word = [u8; 32];

/// More than any function uses that is given a secret. `tests/wiping.rs` checks that.
const WIPED_STACK_BYTES: usize = 64 << 10;

/// One lane of four numbers, with their limbs side by side, and room to fill the last vector.
type Row = [u64; 24];

/// A point of ristretto255, as any of the four points of the curve that stand for it. It suits every kind of [`Lanes`].
#[derive(Clone, Copy)]
pub struct Point(Row);

/// An ECDSA signature on secp256k1, with what was signed. Its numbers are big endian.
#[derive(Clone, Copy, Debug)]
pub struct Signed {
    /// The message.
    pub hash: [u8; 32],
    /// The `x` of the nonce's point.
    pub r: [u8; 32],
    /// It may be high or low.
    pub s: [u8; 32],
    /// Of the nonce's point.
    pub is_y_odd: bool,
}

/// The proof that this processor has the instructions of one backend.
#[derive(Clone, Copy, Debug)]
pub struct Lanes(Backend);

#[derive(Clone, Copy, Debug)]
enum Backend {
    Ifma,
    Avx512,
    Avx2,
}

macro_rules! of_backend {
    ($backend:expr, $($item:tt)*) => {
        match $backend {
            Backend::Ifma => backends::ifma::$($item)*,
            Backend::Avx512 => backends::avx512::$($item)*,
            Backend::Avx2 => backends::avx2::$($item)*,
        }
    };
}

macro_rules! dispatch {
    ($(
        $(#[$doc:meta])* fn $name:ident($($argument:ident: $type:ty),*) -> $result:ty = $module:ident $(, $after:ident)?;
    )*) => {$(
        $(#[$doc])*
        pub fn $name(self, $($argument: $type),*) -> $result {
            let result = of_backend!(self.0, $module::$name($($argument),*));
            $($after();)?
            result
        }
    )*};
}

impl Lanes {
    /// Every kind that this processor has, the fastest first.
    pub fn available() -> impl Iterator<Item = Self> {
        let all = [Backend::Ifma, Backend::Avx512, Backend::Avx2];
        all.into_iter().filter(|backend| of_backend!(backend, is_present())).map(Self)
    }

    /// The kind that this process uses, if any.
    pub fn chosen() -> Option<Self> {
        // Off by default. Gain: with 0, the process uses only the arithmetic of dalek and libsecp256k1, which have had
        // outside audits. With a backend's name it uses that one, if the processor has it. Why off: either is up to six
        // times slower. Turn on: to compare them, or to rule one out as a cause. See journal/lanes-without-ifma.md.
        static CHOSEN: LazyLock<Option<Lanes>> = LazyLock::new(|| {
            let wanted = std::env::var_os("VEILPAY_LANES").unwrap_or_default();
            Lanes::available().min_by_key(|lanes| wanted != lanes.name()).filter(|_| wanted != "0")
        });
        *CHOSEN
    }

    /// Each signer's public key, as its `x` and `y`, where libsecp256k1 finds one. Only `ifma` can: the others give `None`.
    pub fn recover_keys(self, signed: &[Signed]) -> Option<Vec<Option<[u8; 64]>>> {
        matches!(self.0, Backend::Ifma).then(|| backends::ifma::secp256k1::recover_keys(signed))
    }

    /// `ifma`, `avx512` or `avx2`.
    pub fn name(self) -> &'static str {
        of_backend!(self.0, NAME)
    }

    /// How many points are worked on at once.
    pub fn width(self) -> usize {
        of_backend!(self.0, LANES)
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
