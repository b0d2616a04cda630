# text-without-a-limit: an employer could store a note or a profile of any size

**State:** fixed

**Found by.** An independent reading of the contracts.

**How it showed.** A direct `pay` took a note of 1.5 MB. Every payslip reads its worker's profile, so a long one could pass a chain's cap on calls.

**Cause.** Only the clients had a limit.

**Fix.** The contract refuses more than 1,024 bytes. The clients' longest text has 392.

**Cost.** None.

**Test.** `InFlight.t.sol`.
