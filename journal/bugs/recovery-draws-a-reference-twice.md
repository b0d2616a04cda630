# recovery-draws-a-reference-twice: after a recovery, a repeated advance was drawn again

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** `advance 200 --reference rent`, repeated with the spare key, left a debt of $400.

**Cause.** The secret behind a reference's key followed from the present key's signature.

**Fix.** Once a worker has both drawn and named a spare, its client has the firm keep that secret, and a recovery grants it to the spare. The secret of the profile would not do: the employer knows it, and could guess each amount from its key. A worker who did both under 0.2.0 is covered from its next advance or `recovery set`.

Where the key is lost already, so is the secret. The ledger has only MACs under it, and whatever could recognize one without it would let anyone guess the advance. So such a worker draws only under a reference that cannot have been used: the one that the page gives, which names the present version of its credit. `advance` refuses any other, and names that one. The same holds for a contract wallet that drew under 0.2.0, since nothing says which signer did.

Refusing only the amounts that the open debt could include was tried first. Once a pay had repaid that, the reference was drawn again.

**Cost.** One transaction, once. For good, such a worker cannot choose its references on the command line. The page works as before.

**Test.** `firms/references.rs` of the payroll client, `e2e/clerks/advances.rs` and `e2e/frozen/lost_references.rs`.
