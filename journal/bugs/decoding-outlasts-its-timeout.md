# decoding-outlasts-its-timeout: `timeoutMs` did not end a decoding

**State:** partly fixed

**Found by.** A reading of the source and the manual.

**How it showed.** The SDK's manual said so.

**Cause.** All limbs of a request were searched in one call of WebAssembly.

**Fix.** Limbs whose bounds add up to more than 2^38 are decoded in parts, and the time-out is heard between two.

The search for one limb still runs to its end, so a wait can be late by that. Ending it needs a search in the cipher that can be resumed.

**Cost.** None for a read of one part, as a payslip is.

**Test.** `sdk/test/decoding.test.ts`.
