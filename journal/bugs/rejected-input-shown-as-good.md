# rejected-input-shown-as-good: with few operators up, a look-up called a rejected input not rejected

**State:** fixed

**Found by.** An independent review, by reading. A test then repeated it.

**How it showed.** With six or fewer of 20 operators answering, `/v1/handles` gave the stage `computed` or `recorded`, with `rejected: false`, for an input whose proof had failed. The SDKs' proofs and `checkInputs` do not use that field.

**Cause.** Six liars must not be able to call an input rejected. So the field was false both for "no" and for "too few say so".

**Fix.** `rejected` now holds from the stage `computed` on, and that stage takes seven votes. With fewer, the stage is `running` or `undetermined`. If there is a checkpoint, the gateway reads the verdict from its digest, as the SDK does from the bytes.

**Cost.** With so few operators, a value that has an input's bound and is all zero, such as the negative of a rejected input, is called rejected too.

**Test.** `a_rejected_input_is_never_shown_as_a_good_one_however_few_operators_answer`.
