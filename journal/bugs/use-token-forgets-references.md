# use-token-forgets-references: a deposit for the books was repeated in real money

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** After `use-token`, an earlier `fund --reference` took $250,000.

**Cause.** Only the token was asked about the reference.

**Fix.** The employer's client asks the firm too, and refuses.

**Cost.** A deposit with a reference takes one decryption, of the firm's secret.

**Test.** `a_repeat_with_other_words_is_never_taken_for_done`, in `apps/cli/tests/e2e/clerks/slips.rs`.
