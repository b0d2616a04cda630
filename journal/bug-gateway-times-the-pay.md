# gateway-times-the-pay: a gateway could tell a very large amount from an ordinary one

**State:** partly fixed

**How it showed.** A gateway gave one request of a payslip its answer, gave the other its answer when the reader hung up on the first, and timed the second hang-up. With the SDK on its default engine, it told a pay of $4,000,000 from one of $4,000 in 40 reads of 40.

**Cause.** Decoding takes longer for larger values. Each request hung up before its own decoding, but the other request's verification waited for the thread that was decoding.

**Fix.** In the Rust client and in `workerEngine`, which the pages use, decoding has threads of its own, so no verification waits for it. The default engine has only the caller's thread, and decodes nothing until every request of the call has hung up.
Two forms stay open. On the default engine, a gateway can time one call of `decrypt` by another that runs beside it. Holding every decoding until all calls have hung up would let one slow read stop all others; a default engine with a thread would cure it, and was not built.
And on any engine a gateway can time what an application does once it has a value, or a processor that is short of cores. Only decoding in constant time would end that, and it would make every read as slow as the largest value that its handle could hold.

**Cost.** On the default engine an `urgent` value no longer opens before the rest. A page starts two more workers, and the Rust client a second pool of threads.

**Test.** "on one thread, nothing is decoded while a gateway can time another request of the read", "no job waits for a decoding, even on a machine with one core", and `decoding_takes_no_thread_that_verifies`. The form with two calls has a test that is expected to fail: "on one thread, nothing is decoded while a gateway can time another read". The first case, run again: one threshold sorted 11 of 20 reads, which is chance. It was not run for the pages or for Rust. Replaced tests: "under one signature an urgent value opens while the rest is held up" now uses an engine that decodes apart, and `the_reader_hangs_up_before_it_decodes` blocks the thread that decodes. Their assertions are the same.

**Attack.** An independent review only read it, and found no form beyond those that are listed as open. An engine that an application wraps loses `decodesApart`, and so falls back to the safe order. The tests assert an order and not a time, and the two replaced tests keep their assertions.

**Commits.** 6896445.
