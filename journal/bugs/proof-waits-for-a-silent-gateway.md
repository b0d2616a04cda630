# proof-waits-for-a-silent-gateway: `proveHandle` took 16 s to say that there was no proof

**State:** fixed

**Found by.** A reading of the SDK.

**How it showed.** Two gateways had no proof yet, and a third was silent. The manual says "at once", and a shorter `timeoutMs` gave a time-out.

**Cause.** One "not yet" may be a lie, so it waited for every gateway.

**Fix.** Once most gateways have no proof, the others get 2 s. One quick liar still cannot cut slow honest ones short.

**Cost.** If most gateways lie and the others take over 2 s, it says "not yet" where it would have found the proof. `waitForHandle` still finds it.

**Test.** `sdk/test/handles.test.ts`, which failed first.
