# Sending transactions, and repeating commands

2027-01-04

## The problem

An independent review lost one reply between a mirror and the producer. `payroll fund 100000` failed, was repeated, and deposited $200,000.
On ethrex, whose `pending` nonce counts past a gap, a sender waited for ever. Both came from one habit: the sender took an endpoint's word
for what had become of a transaction.

A proxy that passes a transaction on and then answers with an error shows how wide that is. The old sender read "nonce too low" and
"replacement underpriced" as proof that the nonce was another's, and signed again at once under the next. A load balancer that retries
gives the first of those answers for our own transaction.

## When is a refusal certain?

| Option | Why it lost |
|---|---|
| Keep a list of the errors that are refusals | Every client has its own words and codes, and even a true "insufficient funds" may answer a second try whose first one spent the money. |
| Ask for the transaction by its hash after an error | A mirror, or another backend, does not know the pool that holds it. |
| Treat every error as unknown, and go on sending | Safe, but one invalid transaction holds up its account for ever. |
| **Check funds before the broadcast, and cancel what is still rejected** | Chosen. |

Lack of funds is the common refusal, and is found before any byte leaves. The balance is read again only when the most that can have been spent
exceeds it, so a busy account pays no round trip. Any other refusal takes three rejections, a cancellation and its finality, where it
took one round trip before. So does a nonce that another process took. Both are rare. Codes and words still choose how soon to cancel, which
costs time at worst.

## Never stuck

| How it could stay stuck | Now |
|---|---|
| `pending` counts past a lost transaction | When the nonce in the newest block stands still for 4 blocks, everything from it on is sent again. |
| `hire` and `pay` waited for the `finalized` nonce to reach such a `pending` one | That wait sends a transaction of its own, which gets the gap filled. |
| The base fee outgrows the fee, or the market's tip outgrows ours | A dearer version is signed under the same nonce. Every version is watched for. |
| A dead process's transaction pays too little, and ours is behind it | It is replaced by one that does nothing: at the market's fees first, and after 28 blocks at up to 2.6 times those. |
| A transaction that was once accepted is rejected from then on | It is cancelled. |
| A displaced transaction cannot be paid for any more | It fails, and says why. |

Sending everything from `latest` with each block would be simpler. It lost because a full ledger looks just like a gap, and would be sent every
waiting batch again each second. The pause therefore doubles, up to 64 blocks. These numbers are judgements, not measurements.

Left open: an account that cannot pay even for a cancellation waits until it is given gas, and a ledger that accepts a transaction and never
includes it cannot be told from a busy one. The command line reports both as unknown when its time is up.

## Telling a repeat from a second deposit

Amounts are encrypted, so the contract cannot see that two are equal.

| Option | Why it lost |
|---|---|
| A file that remembers what was sent | It is not on the other machine. |
| The contract counts deposits, and a call names the count that it saw | It stops two that race. A command that is repeated later reads the new count. |
| Open the last amount and compare | It misses a repeat that follows another deposit, and a flag such as `--again` is not itself safe to repeat. |
| Require a reference every time | Safe, but the first deposit needs none. |
| A hash of the amount as the default key | Anyone could find the amount by trying. |
| **A key from the amount, an optional reference and a secret** | Chosen. |

The secret is the account's signature of a fixed text, which a browser's wallet can make too, so the page and the command line derive the same key.
A wallet whose signatures are random gets a new key each time, and is protected only against draws that race. A key never expires. If it ended with
the next pay, a repeat that followed a pay would draw again. The price is that next month's equal amount needs a `--reference`. Saying so with exit code 0
left a script's deposit unmade, so it is now [a refusal](second-review.md#checking-the-fixes).

Transfers have no contract to refuse them. `veilpay fund` tops a balance up, and ties each transfer to the nonce that follows the state which it read.
