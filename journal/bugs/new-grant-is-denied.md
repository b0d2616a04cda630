# new-grant-is-denied: A reader is denied a grant that its endpoint has yet to see

**State:** fixed

**Found by.** An independent test of the SDK.

**How it showed.** With gateways and the reader on a mirror that lagged by 0.9 s, 11 of 18 reads with `grantedIn` ended in `AccessDeniedError`.

**Cause.** A denial was believed once it held in two heads of the reader's endpoint, even if both were below the block of the grant. The Rust client had the same mistake with `final_after`.

**Fix.** Neither client believes a denial until the block of the grant is final at its own endpoint. A head of that height would not do, since it may be on a fork without the grant. So a true denial of such a read now waits for finality.

**Test.** `an endpoint that has yet to reach the block of the grant confirms no denial` in `sdk/test/false-denial.test.ts`, and `a_denial_counts_only_once_the_block_of_the_grant_is_final` in `crates/client/tests/gateways/main.rs`.
