# recovery-draws-a-reference-twice: after a recovery, a repeated advance was drawn again

**State:** partly fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** `advance 200 --reference rent`, repeated with the spare key, left a debt of $400.

**Cause.** The secret behind a reference's key followed from the present key's signature.

**Fix.** Once a worker has both drawn and named a spare, its client has the firm keep that secret, and a recovery grants it to the spare. The secret of the profile would not do: the employer knows it, and could guess each amount from its key. A worker who did both under 0.2.0 is covered from its next advance or `recovery set`. Where the key is lost already, so is the secret. The spare is then refused any amount that the open debt could include, until a pay has repaid it.

**Cost.** One transaction, once. Such a spare may have to wait for one pay.

**Still open.** Once that debt is repaid, its reference can be drawn again. The ledger has only a MAC of it, under the lost secret. Whatever could recognize it without that secret would let anyone guess the advance.

**Test.** `e2e/clerks/advances.rs` and `e2e/frozen/lost_references.rs`.
