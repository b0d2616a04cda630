//! Compiles the same field and point code once for each kind of processor.
//!
//! A backend's functions are safe to call only on a processor that has its features. They are private to this crate,
//! and only [`Lanes`](crate::Lanes) calls into one, once `is_present` has found those features.

/// Gives each instruction a name that every backend shares. Arguments and results are vectors, unless they say otherwise.
macro_rules! instructions {
    (@type) => { Vector };
    (@type $type:ty) => { $type };
    ($($(#[$doc:meta])* $name:ident($($argument:ident $(: $type:ty)?),*) $(-> $result:ty)? = $body:expr;)*) => {$(
        $(#[$doc])*
        #[inline(always)]
        pub fn $name($($argument: instructions!(@type $($type)?)),*) -> instructions!(@type $($result)?) {
            // SAFETY: the instruction is safe but for its features, which are among this backend's.
            unsafe { $body }
        }
    )*};
}

/// Compiles a function's body with its backend's features, as `#[target_feature]` would. Without it the result is the
/// same, but each instruction is a call.
macro_rules! vectorized {
    ($body:block) => {
        super::with_features(
            #[inline(always)]
            move || $body,
        )
    };
}

/// A loop that is always unrolled, so that its vectors stay in registers.
macro_rules! unrolled {
    ($index:ident in [$($value:literal),*] $body:block) => { $({ const $index: usize = $value; $body })* };
}

macro_rules! backend {
    ($name:ident, $instructions:literal, $multiplier:literal, $($feature:tt),+ $(; $own:ident)?) => {
        #[path = "."]
        #[allow(clippy::duplicate_mod, reason = "that is how a backend gets the shared code")]
        pub mod $name {
            #[path = $instructions]
            mod instructions;
            #[path = $multiplier]
            mod multiplier;

            mod edwards;
            mod field;
            pub mod products;
            pub mod ristretto;
            pub mod sums;
            mod vector;
            pub mod walk;
            pub mod x25519;
            $(pub mod $own;)?

            pub use instructions::LANES;

            pub const NAME: &str = stringify!($name);

            pub fn is_present() -> bool {
                $(is_x86_feature_detected!($feature))&&+
            }

            #[inline(always)]
            fn with_features<T>(body: impl FnOnce() -> T) -> T {
                #[inline]
                $(#[target_feature(enable = $feature)])+
                fn compiled<T>(body: impl FnOnce() -> T) -> T {
                    body()
                }
                // SAFETY: nothing in this module is reached unless `is_present`.
                unsafe { compiled(body) }
            }
        }
    };
}

backend!(ifma, "vector/avx512.rs", "multiplier/ifma.rs", "avx512f", "avx512dq", "avx512ifma"; secp256k1);
backend!(avx512, "vector/avx512.rs", "multiplier/fma.rs", "avx512f", "avx512dq");
backend!(avx2, "vector/avx2.rs", "multiplier/fma.rs", "avx2", "fma");
