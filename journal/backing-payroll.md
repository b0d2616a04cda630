# Backing payroll with the token

*2027-01-08*

**The problem.** A trial as a real employer found that payroll was only books: a deposit was any number, withheld tax went nowhere, and no worker could spend a cent. [The token](token.md) existed, with a plan of eight steps to join the two.
The regular payment had to stay at 27 operations, since operators' slots limit payday, and under 420,000 gas with its funding. [The manual](../docs/paying-in-a-token.md) has the result and its gas.

## The options

None of the losers was built. Their figures are worked out from the bounds, or from the gas of the parts that were.

### What a payee is credited

A run's total is a sum of limbs, which gives salaries away. So the payee needs some other handle of the same value.

| Option | Verdict |
|---|---|
| A normalized copy, as an auditor gets. It needs no check. | From about 14,000 payments it takes four carries, and its bound is then 2^40.6, where a balance holds 2^37. An employer could also choose wild carries, and so leave any stranger a balance that cannot be normalized. |
| A fresh input and a check for each line of each run, as planned | Five checks of about 400,000 gas, and four credits. A firm of 30 would be at the limit, and itemised runs far over. |
| **One input for all regular gross, in cents, times each rate.** Six more only if an itemised run is due. | Chosen. Two checks, and 1,433,000 gas against 536,000 for books: 30,000 a payment in a firm of 30. |
| The payee collects later | Only the employer can make the proof, so it could hold the tax back. |

A funding of regular pay so takes about 0.4 more core-seconds at the default prices, whatever its size. That is 5% for a firm of 30, and 14% for one of ten.

### Keeping a paid balance under a due one

A payment replaces the worker's kept list of sums, and with it the firm's right to the balance before.

| Option | Verdict |
|---|---|
| Refuse `collect` while a payment is due | It is free, but one payment that is never funded locks away all earlier ones. |
| **Store and grant that balance at the next payment** | Chosen. It takes 52,000 gas the first time and 35,000 afterwards, no operation, and nothing if the worker has collected. A first payment does not have it, so the benchmark would not show it. |
| Two kept lists that take turns | The handles of the older list could not be found again once an itemised payment has stored its sums. |

### How the token knows a firm

The registry's record must be that of the token's own creation code, and the proxy's two immutables are read at their offsets. The plan missed that the firm must check the token in the same way: it lends the token each advance, so an employer's false token would read them all.

### Where the plan was simplified

- A firm gets its token when it is founded, or never. So no treasury or balance that was taken on trust can become money.
- A withdrawal leaves the treasury when it is approved, and the next funding pays it. So funding has one form, and still needs no approval: the reader's key can only pay approved amounts to approved recipients.
- Only a worker collects. The study let anyone, who could then have sent the money to a lost key just before its recovery.
- A further advance is credited as the growth of the debt, which is a subtraction, where the draw would need a multiplication.

## What failed

- **That subtraction first shared a program with the debt.** Each debt then built on the one before, and 256 advances cost the firm's quota 35,075 core-ms where 1,280 are allowed. As a sponsored program of its own it cost 1,320. As best effort it costs nothing. The old test of that promise caught both, once it was run on a backed firm.
- **A funding was known by the treasury's handle alone.** An employer can show the same input twice, and so bring a handle back. A request now also names how many fundings came before it.
- The founding arguments were taken for four words, but the rates alone are four.
- `pay` took in deposits before its review, and a spend collected before it checked its reference. Both could then exit 3, which promises that nothing was sent. Each now waits.

An independent review found no way to mint or steal, but five to strand money. Each has its test in `Stranding.t.sol`, which failed first.

| Finding | Cure |
|---|---|
| Under a debt each new limit was set aside on top, as the study has it. So a limit with three zeros too many could never be corrected, and nobody could be paid. | The reserve is the limit, plus the one that the debt was drawn under. |
| If a pay had been reversed meanwhile, not even a dismissal helped: it waited for a funding, which waited for it. | A reversal ends that wait, unless another repayment is due. |
| A contract wallet could be a payee, and never spend. | A payee needs a key. |
| So could a worker who drew an advance. | Its money goes to its reader, which must be a key. |
| After a change of keys, the withholdings still went to the employer's old key. | They follow it. |

It also pointed out that the fault test's `backed` compares the ERC-20 with the model's claims, so that only the balances that are read can show a mint. Every holder's is read at the end. The contracts' fuzz test uses no model: after each step everybody takes out all that they can, and the tokens are counted.

## Under faults

Seed 81523, with `--token`, a development build, and eight cores that builds were using too: 4,009 commands, 195 payments, 82 advances, 36 collections, 63 transfers and 60 withdrawals, through 42 reorganizations. All 15 checks held. It made only one withdrawal by an employer.

Seed 30977, with `--token --further`, after the last change to the contracts: 2,460 commands, and all 15 checks held. The run still exited 1, because one of the spoiled records was not caught: it removed a deposit whose command had not exited 0.
That spoiler had been corrected meanwhile, and the same record, judged again, passes.

Five guards were removed in turn: that a limit is funded, the reserve under a debt, that only a paid balance is kept, the count of fundings, and the registry's record. Tests failed for each, and the fuzz test alone for the third.

Two other tests failed once on a crowded machine.

- An upgrade on anvil exited 6 just after a reorganization. Its message can only come from the one read of the ledger's tips with which a sender starts, so that is now repeated like other reads. The failure was not reproduced.
- Of three spends in the SDK, one ended as unknown. Begun at the same moment they fail at once, because the ledger refuses a nonce that the other has taken. The SDK now tries again. That this was the first failure's cause is likely, and not shown.

## What is left

Points 1 to 4, on the default, the benchmark, existing firms and gas, are in [money by default](money-by-default.md).

5. A recovery does not move tokens.
6. No test reaches `BalanceFull` or `CreditTooWide`, which take 32,768 payments. Credits with bounds near 2^36 can bury smaller ones until their owner has spent, and the clients do not spend zero for that.
7. Lowering a limit under a debt sets more aside, and not less, until it is set again after the repayment.
