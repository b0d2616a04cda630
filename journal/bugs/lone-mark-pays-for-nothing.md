# lone-mark-pays-for-nothing: a quota paid for work that stayed best effort

**State:** fixed

**Found by.** An independent test of the operators.

**How it showed.** A covered program only marked a best-effort value. The bucket paid its debt, and the value still waited behind two minutes of junk.

**Cause.** An operator dropped all of a block's plan if the block had no covered operation, and what it paid for went with that.

**Fix.** What a block pays for is taken in whatever its own batch needs.

**Test.** `a_mark_takes_along_what_it_paid_for_even_if_its_block_has_no_covered_operation`.
