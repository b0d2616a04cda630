# text-without-a-limit: an employer could store a note or a profile of any size

**State:** partly fixed

**Found by.** An independent reading of the contracts.

**How it showed.** A direct `pay` took a note of 1.5 MB. Every payslip reads its worker's profile, so a long one could pass a chain's cap on calls.

**Cause.** Only the clients had a limit.

**Fix.** The contract refuses a note of more than 1,024 bytes. The clients' longest has 392.

**Still open.** The same limit on profiles was undone. They grow with each renewal of their secret, so it locked a firm after 24 changes of keys. No profile has been shown to stop a payslip.

**Cost.** None.

**Test.** `InFlight.t.sol`.
