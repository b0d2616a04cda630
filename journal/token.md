# A confidential token

*2027-01-08*

**The problem.** Payroll is only books: a worker can never spend a cent. This entry is the first half of the cure, a token that holds real money. [Backing payroll](backing-payroll.md) is the second. [The manual](../docs/token.md) says how it works.

## The options

The cipher cannot compare, so the contract cannot see whether a balance covers a transfer.

| Option | Verdict |
|---|---|
| The owner shows what is left as an unsigned input, and key nodes sign that the difference is zero | **Chosen,** as `Veil.checkNotNegative`. It takes two transactions and two waits for finality. Each spend leaves a fresh input as the balance, so bounds stop growing. |
| Key nodes compare, by blinding and shuffling a table | Estimated at 1.4 s of each node for two fresh inputs, and over 40 minutes for a net pay. A result would no longer follow from its handle. |
| Blind the difference with a random factor | It shows the difference's size. |
| One balance, to which credits are added at once | Any stranger could make an owner's proof stale, which would then publish a difference. So credits are pending until the owner takes them. |
| One token for each firm | Workers could spend only by unwrapping, which shows their pay. |

## An independent review

It read the contract and both clients, and tried to mint and to steal on a running network, with real ciphertexts. The contract's own tests use plaintext, and so cannot show what a rejected input does.

| Attempt | Result |
|---|---|
| Spend from another's balance handle, or read it | `StaleBalance`, and denied |
| Withdraw, and keep the whole balance. Send more than it, with a rest that wraps in 64 bits. | The key nodes sign another value than zero, and `finalize` reverts. |
| Copy another's input, with its tag made anew, as the rest | The same |
| The same, as an amount of $1,000 | It is finalized, and moves zero on both sides. |
| Pass off a proxy of another `Releases`, or a token's very code from another constructor | The command line refuses both. |

No money was made or taken. It found three faults, each with a test that failed first:

- **A mistyped recipient got the money.** The command line took an address whose checksum failed, and exited 0. It now refuses one, as pay files do.
- **The SDK could not use a token that it had just created.** It read a final block, which had no such contract yet. It now waits for that.
- **Spends of one owner replaced each other without end.** An account had one open spend. Whoever found its own replaced asked again at once, and so replaced the next before that was signed. Six sends, begun three blocks apart, were not through after 90 s.
  The first cure had a client finalize whichever spend had taken its place. The test still failed. The blocks showed why: processes of one account also take each other's nonces, and the loser's transaction lands eight blocks later, where it replaces a spend unseen.
  So the contract now keeps each spend under its check, with the balance that it was made for. A spend can then fail only because the balance has changed, which is progress, and the clients need no rule for it.

By reading it found a fourth. The SDK said "this call has moved nothing" of a short balance, although a deposit of its own might still be on its way. It now says that the outcome is unknown, as the Rust client does.

## What is left

- The worker's page has no token, and the benchmark has no class `funded`.
- The fault test compares the ERC-20 held with `totalSupply` at the final blocks that it sees, and with the opened balances only at its end. The plaintext fuzz test does both after every step. The audit does not know the token.
- Spends of one account take turns, and their processes still contend for nonces: six take about 250 blocks.
- An open spend cannot be called off, other than by a change of the balance. It expires after an hour.

## How a pay run would be backed

This was the plan. [What was built](backing-payroll.md) departs from it in places. [Payroll left room for it](rebuilding-payroll.md#room-for-money): a first payment takes 346,488 gas of its 420,000.

1. **The token trusts genuine firms,** since nobody may read a firm's whole holding. It keeps its `Releases`, and gains `take` and `credit`. Both require that this network's app registry made the caller from `Proxy`, and that its code names that `Releases` and "payroll".
   A firm's credits have large bounds, so `credit` refuses one above 2^36. From then on a bug in payroll is a bug in the token.
2. **A firm names its token and its payees** when it is founded: one for each withholding and deduction. They stay while any run is due. A firm without a token stays books, and its payslips say so.
3. **`Treasury.deposit` goes,** since it takes a number on trust. Anyone wraps or transfers to the firm's address, and the employer has the firm `take` those credits into the treasury. A firm that gets a token starts from an empty treasury, and from balances that count as collected.
4. **`requestFunding` also shows the books** of each due run as fresh inputs, with a check for each. `finalizeFunding` credits the payees those inputs, so they see no limb sums. A withdrawal by the employer is one more term of the treasury's check.
5. **`collect(worker)`** credits the worker's `BALANCE` as of the last funded run, less what was collected before. So `Posting._post` must keep that sum when a due payment lands on a funded one. Otherwise one unfunded payment would lock away all earlier ones.
6. **A limit is set aside from the treasury in full** before anyone draws on it. `settleAdvance` and `InstalmentsReturned` then credit the token, as best-effort work. A repayment refills the reserve, and a dismissal returns it less the debt. Charging each advance to the treasury would let the employer read it.
7. **Clients.** `payroll pay` refuses a run that the treasury does not cover, and a worker's client collects before it spends. `veilpay fund` gives test dollars.
8. **Tests.** After every step, the ERC-20 held equals the token's balances plus each firm's treasury, reserves, uncollected pay and due withholdings. Try `credit` from a proxy of another `Releases` and from copied code, a payment between a proof and its finalization, a reversal of funded pay, and a limit that is cut under a debt.
