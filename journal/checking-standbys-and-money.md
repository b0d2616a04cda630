# Checking standbys, the prover, the read path and money

An independent review of 793fc71d, and of the changes up to 56500e8a. It wrote none of that code.

**No run lost confirmed data, gave a wrong value or leaked one.** Directed tests found three ways to stall an operator, and five to strand money. All eight are fixed.
The last check of the promises is still owed on the final code: see [what was not run](#not-run).

## What is promised

| Of | Promise | Held here by |
|---|---|---|
| A standby | One healthy machine is enough, and two leaders cost no right answer (O15, B13, B14). | `standby/partitions.rs`, which is new |
| Packs | What every operator has lost is computed again, at no liar's pace (O4, O5, O16). | A new test in `damage.rs` |
| The prover | An input shows nothing of its amount, and every verifier agrees on it (B16, C13, C21). | Reading, and `prover.test.ts` |
| Reads | Four bad key nodes and two bad gateways cost only time (R9, R11, R12). | `crowds.rs`, the audit, and payroll under faults |
| A firm with a token | Nobody mints or steals, and a paid worker can collect (T1, T2, T7, T8). | `Stranding.t.sol`, the solvency fuzzer, and `--token` |

## Findings

1. [`half-failed-leader`](bugs/half-failed-leader.md), which is two stalls. The standby's own test cut no link.
2. [`one-pack-a-minute`](bugs/one-pack-a-minute.md).
3. [Five ways to strand money](backing-payroll.md). The worst froze a whole treasury. Another, under the defaults, sent all withholdings to an employer's old key.
4. With binary replies, the false shares of payroll under faults would have reached nobody. That lie was mended in the same change.
5. The relayer could spend all of the registrar's gas, and the worker's page took its word that it had sent nothing. Both were found by reading, and mended.
6. A payee can work out the gross of what was funded, since the rates are public. If that is one worker's payment, it learns that worker's gross. This follows from the design.

The prover in the SDK is the Rust one, as WebAssembly. It draws 32 fresh bytes, and hashes them with the key, the context, the width and the value. Format 1 would leak under a repeated seed, but neither client makes it. Its timing in WebAssembly was not measured.

Suspected, and not so:

- That a firm with a false Decryption contract could mint. The app registry takes only the network's own.
- That a false predecessor could set the year to 0, and so reset balances. No period can be paid then.
- That an employer could revoke the firm's own right to a worker's balance. The firm is no outsider.
- That a key node could make an honest gateway's frame too long or malformed. The gateway bounds each answer.

## The runs

All had six shared cores, on a machine of 32 whose load was 150 to 330 whenever it was looked at. Each seed was run once.
A round of the standby's run is one to four random blows to either machine, among reorganizations and faults of an honest peer, while another peer lies. Then only one machine is healed, and new values must open within 60 s.

| Run | Build | Seed | Reached | Result |
|---|---|---|---|---|
| The standby, 25 rounds | 793fc71d | 92001 | 296,489 handles | Held. One round took 32 s. |
| The same | 793fc71d | 92002 | 362,969 handles | **Failed:** one round stalled, by the first finding, and another took 27 s. Nothing was wrong or lost. |
| The same, behind HAProxy 2.6 | 793fc71d | 92003 | 241,561 handles | Held. |
| The standby, 30 rounds | 82b4f06c, debug | 92004 | 315,041 handles | Held. The slowest round took 4.9 s, of which the test's own transactions take about 4. |
| Payroll under faults | 793fc71d | 92011 | 3,299 commands | All 14 checks were kept. |
| The same with `--token` | 82b4f06c, debug | 92041 | 4,202 commands, 208 payments, 102 spends; one withdrawal and no dismissal | All 15 were kept. |
| The solvency fuzzer | Before 595b9be3 | 92021, 92022 | 412 histories of 30 steps | Held. |
| The audit, three ledger nodes | 4639ac0e, debug | 92031 | All but the last act | **No verdict.** It was starved, and was stopped after 27 minutes. |
| The audit, one ledger node | 82b4f06c, debug | 92032 | 5,348 reads through 633 faults of nodes | **Failed** `answered` once: a request that is final on the ledger was never opened. The other 14 checks were kept. |

In 92032 the unopened request was one of the intruder's own, made during a change of key nodes. All 13 answered it, but eight in the old epoch and five in the new, and no node's share of both is on record.
So the likely fault is the audit's own: `#collect` in `intruder.ts` drops the old shares at a newer epoch's first answer, but asks for them again only if that answer came by the ledger. Every read through the SDK ended as it should. The run was not repeated.
`cf11ff7e` asks again either way. A second independent review found that as strict, and confirmed the cause from the record: the first newer answer came the direct way. No test forces that order.

`crowds.rs` first failed its own guard, twice: with 250 statements, no key node was spared. With 600, and grants that are final first, some are, and every read opened.

## The tests

These had been read only by their authors.

| Test | Verdict |
|---|---|
| `period_*.py` | Sound. Ten more spoilings of a real record were all caught: a lost reversal or release, a reversal of what was paid, a release without funds, an unpaid debt, and wrong or missing figures. But the usual run never had a short treasury, and an instalment is held only between zero and the net, not against the proved cover. |
| The audit's broken streams, succession and stores | Sound. Each fails unless reads, a new epoch or a repair show that it struck. `right` still takes nine signers of any one epoch. |
| `powercut.py snapshot` and `backup` | Sound. The count of installed snapshots is only printed, but each round waits for one to begin. |
| `Council._deal` | Sound. It asks the contract who deals, so it would follow a wrong answer. But other tests name the dealers themselves, before and after there is a key. |

Of the changes to tests since 793fc71d, one is weaker. The gateway's test that a firm gains no turns by asking for narrow and wide values at once now speaks of wide ones only, since each kind has its own credit. The key node's test of that is unchanged.
The check `backed` compares the ERC-20 with the model's claims, so only the reads of balances would show a mint.
Some new tests of the pages and the command line, and the benchmark's own load and reports, were not read.

## Not run

No run had a change after 82b4f06c. `powercut`, `storm`, `succession`, `make mutants` and the simulator's 10,000 seeds were not run. Malformed frames were checked by reading alone, and so was the token's card on the worker's page.

## After the last fixes

Release builds of `567860a9`, all three at once on an otherwise quiet machine.

| Run | Seed | Result |
|---|---|---|
| Payroll under faults, `--token` | 93003 | **Failed** `right` once: [a stale read](bugs/stale-read-at-a-follower.md). The other 14 checks were kept. |
| The audit, with three ledger nodes and with one | 93001, 93002 | Each **failed** `recovers` once, since an operator gave the audit no vote. The other 14 were kept. |

The audit was wrong there. `6d5bf2d7` added `stand_by` to `WantResults`, and the audit's own codec lacked it, which no test in `make test` noticed. Its impostors of operators read the same message, so these runs tried them less.

With the field added in a scratch copy, 93002 kept all 15 checks, and 93001 was stopped after 15 minutes, with no verdict.
[The next review](checks-of-the-second-release.md#the-audits-codec) mended the codec, gave it a test, and found that 93001 had been starved by benchmarks beside it.
