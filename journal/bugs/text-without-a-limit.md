# text-without-a-limit: an employer could store a note or a profile of any size

**State:** fixed

**Found by.** An independent reading of the contracts.

**How it showed.** A direct `pay` took a note of 1.5 MB. Every payslip reads its worker's profile, so a long one could pass a chain's cap on calls.

**Cause.** Only the clients had a limit.

**Fix.** The contract refuses a note of more than 1,024 bytes. The clients' longest has 392.

A profile may have 32,768. It grows by 32 with each renewal of its secret, so a first limit of 1,024 locked a firm after 24 changes of keys. A larger one that 0.2.0 stored reads as empty, and so stops no payslip.

**Cost.** After a thousand renewals of one profile, jobs that would renew it again are refused. Each takes a change of keys and then an approved job.

**Test.** `InFlight.t.sol` and `Release.t.sol`.
