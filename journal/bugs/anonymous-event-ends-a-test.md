# anonymous-event-ends-a-test: `VeilTest` panicked on an event without topics

**State:** fixed

**Found by.** An independent test of the SDK, as a lead.

**How it showed.** A contract's test ended with "array out-of-bounds access" once anything had emitted an anonymous event.

**Cause.** The stand-in for the network read the first topic of every log.

**Fix.** It passes over such logs.

**Cost.** None.

**Test.** `test_anAnonymousEventEndsNoTest` in `Mock.t.sol`.
