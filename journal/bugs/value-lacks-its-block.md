# value-lacks-its-block: a simulated operator ends with a final value that is in no final block of its store

**State:** open

**Found by.** A run of the simulator from seed 970000, on `7a82817f`.

**How it showed.** `cargo run --release -p veilpay-simulator -- --seed 973533 --count 1` fails with "operator 5 has no block for" a handle. That operator holds the right ciphertext. The seed fails on `8d792a18` too.

**Cause.** Not known. It may be in the scheduler or in the simulator, and it has not been seen on real processes.

**Test.** None but that seed.
