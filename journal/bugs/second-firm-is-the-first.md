# second-firm-is-the-first: a second company got the first one

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** `create` with another name, but the same year and rates, exited 0 with the first firm.

**Cause.** A firm's address does not follow from its name, and nothing compared the names.

**Fix.** Creating refuses if the firm at that address has another name, and asks for a `--reference`. The name stays out of the address, since anyone could guess it from there, and a repeat must still find a firm of 0.2.0.

**Cost.** Repeating `create` after a rename is refused too. The refusal gives the address.

**Test.** `options_that_mean_nothing_and_addresses_without_a_key_are_refused`, in `apps/cli/tests/e2e/clerks/slips.rs`.
