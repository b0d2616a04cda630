# Keying a token's references

## The problem

A movement happens once for its reference, and the token showed that reference's plain hash. People write `rent-may` or `lawyer`, so a dictionary tells what a secret transfer was for. The manual only warned.
The key must hide the reference, and still be the same from any machine, with a new reader, and after a recovery. Otherwise a repeat pays twice, which is worse than the leak.

## Options

| Option | Costs | Why not |
|---|---|---|
| Derive the secret from the owner's signature | Nothing on the ledger | A passkey signs differently each time, a Safe publishes its signatures, and a spare cannot sign as the lost key. A firm's advances began so, and [drew twice](bugs/random-signatures-draw-twice.md). |
| Number the movements, and store each reference encrypted beside it | One input for each movement | A repeat must open every earlier one. |
| Carry the secret in the first movement | No further wait | It changes three released calls, and a client that loses a race must encrypt its witness again. |
| **The token keeps a random secret** | One transaction and one wait for finality in an account's life, and one decryption for each command | |

None but the last was built, so there are no timings to compare. It and `movedAt` add 1.4 KB to the token's code.

## Details that were decided

- **An heir keeps its own secret, and is granted its former keys'.** If it inherited one, the thief of a lost key could test guesses of the heir's references for ever. So a client derives up to ten keys, and asks about each.
- **The first secret wins.** A client waits until `keepSecret` is final and then opens what was kept, so two processes agree.
- **Nothing is sent for a movement that is refused.** The secret is kept only after the balance and the recipient have passed.
- **The plain hash is always looked up,** although the endpoint that is asked then sees it. A flag for "has never used a plain key" would save that, but an older program beside a newer one could then pay twice.
- **The pages use no secret for their own movements.** Those are numbered, and a secret would cost each worker another prompt.

## A wrong guess

I took a firm's deposits to be keyed already, as its other references are. In a firm with a token they were the plain hash of the firm's address and the text. The firm's own secret will not do, since a second approver may deposit and cannot open it.
So the token keeps a secret for the firm too, and grants it to any of its officers, present or former, who asks. `colleagues` in the SDK may be strangers with no secret in common, so there the plain hash stays the default.
