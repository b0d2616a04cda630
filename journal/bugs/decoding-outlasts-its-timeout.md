# decoding-outlasts-its-timeout: `timeoutMs` did not end a decoding

**State:** fixed

**Found by.** A reading of the source and the manual.

**How it showed.** The SDK's manual said so.

**Cause.** All limbs of a request were searched in one call of WebAssembly.

**Fix.** Limbs whose bounds add up to more than 2^35 are searched in parts of 65,536 steps, and the time-out is heard between two. A table is built in such parts too. A part is given where to begin, so any thread can take the next. The search still goes on past its value.

Stopping between whole limbs was not enough: one limb of the largest bound takes 6.7 million steps with its table. Capping the table, and not building it in parts, would have made that 34 million.

**Cost.** None for a read of one part, as a payslip is. A larger one takes a message to its thread for each limb and part.

**Test.** `sdk/test/decoding.test.ts`. An independent review found that it no longer held that work stops after the part that it is at, or that a payslip is one part. It holds both now, with the real engine.
