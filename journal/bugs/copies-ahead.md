# copies-ahead: copies of one payslip's call stood ahead of everyone else's answers
**State:** fixed

**Found by.** The project's own documents admitted it, and the independent reviews of b897c52 [listed it](../admitted-and-suspected.md).

**How it showed.** It was admitted that a caller who holds many copies of one call slows payslips. In the test, another address's answer left only after those of 1,006 of 2,000 copies. Any worker or gateway has such a call. This broke promise R18.

**Cause.** A payslip's answer needs no turn, and it wakes every caller of the request at once.

**Fix.** A call that joins a request which already has a caller is a copy, and an address has one copy at work at a time. Nobody is refused, since a bound on a request's callers would let a bad gateway keep out the reader whose call it has seen.

**Cost.** A copy yields once before each line. Copies still all wake, but only to join their queue.

**Test.** `thousands_of_copies_of_a_payslips_call_do_not_stand_ahead_of_a_caller_at_another_address`, in the gateway's `src/tests.rs`. It was not played against a real gateway.

**Attack.** An independent review read the fix, and found no way through it. It looked hardest for a caller that holds its address's turn, or one of the gate's, by not reading.
None can: the HTTP library asks for the next line before it asks for room to send it, and an HTTP/1 reply has a task of its own.
A payslip's call that is itself a copy still waits behind the other copies at its address, which is part of [same-address-flood](same-address-flood.md).

**Commits.** 2141f27.
