# sdk-withdraws-to-a-typo: the SDK withdrew the ERC-20 to a mistyped address

**State:** fixed

**Found by.** An independent test of the fix of [pay-to-nobody](pay-to-nobody.md).

**How it showed.** An `unwrap` to an address in small letters with one wrong character went through, and nothing could claim it.

**Cause.** Only the command line had the guard. We had taken an SDK's addresses for not typed, but an app passes on what its user types.

**Fix.** `moveTokens` has the same guard. The Rust client takes no text, and the page withdraws only to its own wallet.

**Test.** "an unused address without its checksum gets no new unwrap", in `sdk/test/token-guards.test.ts`.
