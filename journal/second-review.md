# The second review

2027-01-04

A second independent review broke promises that the first audit had passed. Each finding was shown on running processes of `4127358`.

| # | What was wrong | Fixed in | Test that failed before |
|---|---|---|---|
| 1 | A key node asked whether a height was final in one call, and read that block in another. A load balancer could hand it an abandoned fork, and it released shares for a request there. | `ed7dcfd`, `7ec1cc5`, `0e8c80a`, `f99b099` | `a_stale_backend_gets_no_shares_released_for_an_abandoned_request_and_halts_no_key_node`, `a_replica_that_has_lost_the_others_says_so_until_it_is_level_again` (which was a test of a mirror until `33444ac`), and in the pages `a transaction is not called final on the receipt of an abandoned fork` |
| 2 | Any contract could pose as a payroll, be handed an employer's file, and learn a worker's salary at another firm by naming it as the headroom. | `933f67a` | `nothing_is_encrypted_or_decrypted_for_a_contract_that_poses_as_a_payroll`, and in the browser `a link to a contract that poses as a payroll opens no page, for worker or employer` |
| 3 | Nothing verified the network's contracts, so a deployer could read everything, and a swapped member in the network file went unnoticed. | `933f67a` | `nodes_and_clients_refuse_a_network_whose_deployer_kept_power`, and in TypeScript `nothing is encrypted on a network whose deployer kept power` |
| 4 | Auditors and tax authorities opened limb sums, which gave away a worker's exact salary and bonus. | `a95fd94` | `test_aTaxAuthorityCannotTellTheSalaryFromTheBonus`, `testFuzz_anAuditorSeesLimbsThatFollowFromTheValuesAlone` |
| 5 | A linked contract could make the pages send the worker's address to any server, and the pages had no content security policy. | `933f67a` | `a linked contract cannot send the browser to a stranger`, `pages served %s can reach the network and nobody else` |
| 6 | An error in reply to a transaction was taken as a refusal, although the transaction landed. Repeating `payroll fund` then deposited twice. | `ee96b3a`, `17c7c9b`, `e0be9e8` | `money_moves_once_however_often_a_command_is_repeated`, `a_transaction_that_was_taken_lands_once_whatever_error_came_back`, `a_repeated_command_says_that_it_is_done_and_changes_nothing`, `a_run_that_fails_half_way_waits_for_what_it_has_sent_and_says_that_some_are_paid` |
| 7 | A sender believed a `pending` nonce that skips gaps, and never sent the lost transactions again. It never raised a fee either. | `ee96b3a`, `17c7c9b` | `a_pending_nonce_that_skips_gaps_does_not_hide_lost_transactions`, `a_run_is_paid_although_the_pending_nonce_counts_transactions_that_were_lost`, `fees_follow_a_base_fee_that_rises_and_an_earlier_process_that_paid_too_little_holds_up_nothing` |
| 8 | The pay page guessed a file's run from who was unpaid, so it resumed a finished run, and said that people were paid who were not. | `cfe8ef5`, `b45fd8c` | `next month's file starts a new run after a hire, and no browser pays it again unasked`, and on the command line `a_changed_file_resumes_nothing_and_the_same_file_is_not_paid_twice` |
| 9 | An input whose proof failed counted as zero, and no client checked for that, before sending or after. | `81291be`, `b45fd8c` | `a rejected salary is named, when hiring and when the file is chosen again`, `a rejected advance is not blamed on the limit`, `every_rejected_amount_is_named_with_its_worker` |
| 10 | Only the pay that repaid an advance charged it to the treasury, so a dismissal lost it, and the employer could not read the debt. | `a95fd94` | `testFuzz_everyAdvanceLeavesTheTreasuryExactlyOnce`, `test_theEmployerReadsWhatIsOwedOnlyOnceTheWorkerHasLeft` |
| 11 | The pages rounded each line by itself, so lines missed their net. Totals and exports had no line for repaid advances. | `b45fd8c` | `lines add up to the net, and payslips to the year and the run`, `totals that repay an advance add up as shown` |
| 12 | A new year's first pay overwrote the only record of a worker's taxes for the last. | `a95fd94` | `test_anyEarlierYearsTaxesCanBeDisclosed` |
| 13 | A record of the block log was valid wherever it lay, so records in calldata made a torn write look like damage, and the ledger would not start. | `890ea17` | `records_inside_a_torn_record_are_not_taken_for_later_ones` |
| 14 | Gas was estimated in the head block, where storing the block's number a second time is nearly free. | `5296b6d` | `gas_is_estimated_for_the_next_block_so_a_write_of_its_number_does_not_run_out` |

## 1: a height from one call, and a block from another

**The cause.** The code took an endpoint for one node. The follower knew better, and sent both questions in one batch, but a load balancer may split a batch too.

**How it was shown.** The test puts four key nodes behind a balancer, leaves a request on a replica's abandoned fork, and flushes their caches. With batches kept whole, as in
the review, all four old nodes released their shares. With batches split they never got that far: most of the network halted with a false alarm about broken finality.

**The fix.** `Rpc` no longer names a block by its height. `FinalHashes` is the one way from a height to a hash, and state is read by hash. What an `Rpc` has seen finalized never
moves back. [The guide](../docs/chain.md#stale-backends) has the rules. A mirror that has not been level with its producer for five seconds says that it is not ready. That only
shortens the exposure, so the tests' balancer ignores it.

| Option | Calls for an old block | Verdict |
|---|---|---|
| Both questions in one batch | 2 | Wrong if batches are split. |
| `requireCanonical` | 2 | Canonical is only that backend's opinion. |
| Parent hashes from the finalized block | One for each block of age | Exact, but each start of a key node reads the oldest blocks of all. |
| `BLOCKHASH` or EIP-2935 in a call at `finalized` | 1 | Reaches only 256 or 8,191 blocks back. |
| Every final hash on the node's own disk | 0 | A wiped node must read them all again. |
| One backend checks finality and gives the hash | 1 | **Chosen** for the bundled ledger. It is exact, but not standard. |
| Parent hashes from 512 blocks higher | 513, mostly in batches | **Chosen** elsewhere. It assumes that no abandoned fork is longer than 256 blocks. |

The simulator now runs `FinalHashes` against a stale backend. With the old two calls planted in it, 41 of 100 seeds fail. Both storms have the fault `stale`.

**Others of the same kind.**

- A key node's start-up and its rebuilding of the share could halt on a stale answer, and key generation read dealings by height.
- The sender read the final nonce by height, and one refusal by a stale backend turned off raw receipts for good.
- The gateway and both SDKs judged a refusal from several states. They now read one block's.
- The payroll clients read payslips, settlements and disclosures from whichever block was at a height.
- The pages called a transaction final on a fork's receipt, and kept a fork's logs for good.

**What is left.** A read at `latest` that names no hash can be stale. It is then true of an earlier moment or of an abandoned fork, and no share
is released on it. A process whose every backend is stale cannot tell.

**Why the first audit missed it.** Each node had one ledger node to itself, which was up, down or late, but always agreed with itself. The simulator answered a reload from the true chain.

## 2, 3 and 5: addresses that were taken on faith

**The cause.** Nodes and clients believed any address that answered like the real contract, whether it came from the deployer's file or from
a stranger's link. Even reading such an address was unsafe, because viem follows a contract's `OffchainLookup` by default.

**The fix.** The network's addresses now follow by CREATE2 from the release's own code and the file's committees. An app registry records who
created each application and from what code, and neither Rust's `Firm` nor a page's session can be had without that check. The pages never call
an unverified contract, follow no `OffchainLookup`, and carry their own content security policy. Comparing code alone lost, because a constructor
can plant storage and leave the right code behind. [Verifying the contracts](verifying-contracts.md) has the other options.

**Others of the same kind.**

- A late `deployed_at` in the network file would have hidden operations. It is now checked against the executor.
- The TypeScript SDK never checked its ledger's chain id.
- A gateway could redirect the TypeScript SDK to any server, and any site could show the pages in a frame.
- The guide taught its readers to use an address unchecked. It now deploys through the registry and calls `verifyApp`, as the Rust test of Tally does.
- A stranger's genuine payroll can hire a victim. It learns nothing of another firm, and the pages now show whose payroll it is.

**Why the first audit missed them.** It always deployed the network and the application itself, honestly, and then attacked them from outside.
The threat model called the network file trusted and the deployer powerless, and nobody asked who writes that file. Its adversaries attacked
contracts and nodes, and none of them chose the address that an honest client was given.

## 4: limbs that gave away their parts

**The cause.** Outsiders were granted the firm's own sums, whose limbs never carry.

**The fix.** They get a copy that `Veil.normalize` has carried into bytes, so its limbs follow from its value. The employer supplies the carries, and no
carries can change the value. A zero check lost because it publishes the sum when it fails, and random blinding because it still leaks for a large firm.
[Showing a sum without its parts](limb-sums.md) has the numbers.

**Others of the same kind.** A worker's debt showed the advances within it (`test_aDebtDoesNotShowTheAdvancesThatMadeIt`). The guide told authors to `fold`, which reverts for most sums.

**Why the first audit missed it.** It checked who may open each handle, and that the value was right. The threat model admitted that limb sums say
"a little", and nobody measured how much. Neither the contracts' tests nor the SDKs exposed limbs.

## 6 and 7: an endpoint's word for what became of a transaction

**The cause.** The sender believed the endpoint: an error meant "not taken", and a high `pending` nonce meant "not lost". Commands in turn
assumed that a failure had done nothing.

**The fix.** Only final blocks decide. A transaction keeps its nonce through every error, resend and raised fee, and a refusal is reported only
before the broadcast or after a final cancellation. What is not confirmed in time is reported as unknown, with exit code 8. The contract takes each
deposit and advance once for each idempotency key. A longer list of known errors lost, because no wording proves that an earlier try failed.
[Sending transactions](sending.md) has the other options.

**Others of the same kind.**

- "Nonce too low" made the sender sign again at once, although a proxy's second try gets that answer for our own transaction.
- A revert was reported before it was final, and a run reported one batch's refusal while others were still landing.
- `advance`, `payroll fund --restart`, `payroll create` and `fund` acted twice when repeated. `dismiss` and `year` called their own success a refusal.
- The pages showed a node's internal error as a revert, and took the receipt of a transaction that the wallet had cancelled as a success.
- `hire` and `pay` waited for ever for a `pending` nonce past a gap. A rising fee, or a dead process's cheap transaction, also stopped an account for good.

**Why the first audit missed them.** Its users went through the TypeScript SDK with a contract of its own, so it never ran a payroll command and
never repeated one. It checked that no signed transaction landed twice, and a repeated command is another transaction. The bundled ledger
has a fixed base fee and an exact `pending` nonce, so no fault could show the rest.

## 8: a run that was guessed

**The cause.** The ledger knew who was paid in a run, but not from which file, nor how many the run was meant to pay. A finished run and one
newcomer looked exactly like an interrupted run.

**The fix.** A run's first batch records the file's size and fingerprint, in the slot that already held the run's counter, and the contract takes no
batch of another file. The fingerprint is a MAC of the workers and bonuses, keyed by a signature of the employer.

| Option | Why it lost |
|---|---|
| Remember the run in the browser, as before | Another browser, and the command line, know nothing of it. |
| A plain hash of the file | The workers are public, and most bonuses are zero or round, so guesses would succeed. |
| A salt that is kept encrypted on the ledger | It works with every wallet, but paying would wait for a decryption, and stop with the key nodes. |
| Let the employer read each bonus back | That is a grant for each payment, and it cannot show that a run is finished. |
| Check in the clients only | Two tabs with different files could both begin the same run. |

A firm without bonuses has the same file every month, and no evidence can tell February from a slip of the hand. So a person must say it: `--again`, or
a choice that the page never makes by itself. Pay periods would remove that question.

**Others of the same kind.**

- `payroll pay` skipped a changed bonus of somebody who was paid, and called it done before.
- `payroll hire` did the same with a changed salary or limit. It now opens the present terms and names each difference. The page compares on request.
- An old file hired a dismissed worker again. That now takes `--rehire`, and the page names such workers first.
- Finishing an old run after a later one had paid the rest would have paid them twice. The contract now refuses it.

**Why the first audit missed it.** It promised that nobody is paid twice in one run, which was true, and its programs always knew their run's number.
The one test of resuming used the same file in the same browser.

## 9: inputs that counted as zero

**The cause.** A proof holds for one chain, key, contract, sender and width, and the ledger checks none of them. An author's client can name the wrong
width or contract. A wallet can switch its account, or relay the call. A page can outlive its network, and keep a key that is gone. The only sign was a
flag on a handle's checkpoint, which no application read.

**The fix.** The verdict is a pure function of the bytes, their use and the key, so both SDKs now compute it: before sending for the use that is meant,
and from the receipt for the use that happened. That needed a verifier in TypeScript, which takes 33 ms for an amount that takes 109 ms to prove (one run, on a
busy machine). The payroll clients name each rejected amount with its worker. They also check the batches and the deposit that an earlier process sent.
A payment has no new operation, grant or storage write.

Asking the gateways lost: each look-up calls every operator, and is proved only by a checkpoint, which a backlog delays. Comparing the expected handle with the
receipt is free, but misses a wrong key, and needs the process that encrypted. A public tag of the context in each input would let the ledger revert the honest
mistakes, and so save even the batch that a wallet relays. It changes the executor and the format of inputs, and was not tried.

**Others of the same kind.** The page blamed a rejected advance on the worker's limit. A rejected deposit uses up its idempotency key, and would have been
reported as made before.

**What is left.** A bonus that is spoiled after the check still uses up its worker's place in that run.

**Why the first audit missed it.** It sent bad inputs as an attacker, and saw the zero that the design promised. It never asked what their sender was told.

## 10: an advance that no pay repaid

**The cause.** An advance is a part of the next gross pay, and the treasury was charged by that pay. After a dismissal there is none.

**The fix.** A dismissal charges the debt to the treasury, and lets the employer read it: `veilpay payroll debt`, or on the employer's page. Hiring the
worker again undoes the charge, because the next pay makes it. `close-debt` ends a debt that was written off or handed back, so that it is not collected twice.
A fuzz test holds, after every step, that what left the treasury is with the worker or was withheld.

Charging each advance as it settles lost: the employer could read each one from the treasury, and the payment would need a 28th operation.

**What is left.** The contract cannot compare, so a pay that is smaller than the debt repays all of it. The net is negative and comes off the worker's
balance, so the books add up, but the shortfall is not carried forward as a debt.

**Why the first audit missed it.** It compared each handle with the operations that a contract asked for, and never asked whether Payroll asks for the right ones. The benchmark's
own books never dismiss anyone. The one test of a dismissal with a debt hired the worker again at once.

## 11: lines that did not add up

**The cause.** The books are exact, in micro-dollars, and the pages rounded each line to the cent by itself. The command line did not round, so the two also disagreed.

**The fix.** Nothing is rounded. A worker sees one payslip and the employer only the sum, so a rule that lets payslips add up to totals must satisfy
f(a) + f(b) = f(a + b). If it also leaves whole cents alone, it changes nothing at all. Each line is therefore its handle's value, and a net pay that is shown
alone cannot change later. The pages set the digits below a cent in small type. `vectors/payroll.json` holds Rust and TypeScript to the same text, and a property test in
each reads the shown figures back and adds them.

| Rule | What it breaks |
|---|---|
| Net is gross less the rounded lines | The net needs the other lines, and neither years nor runs add up. |
| Round the net, and push the difference into a tax | Neither years nor runs add up, and a tax is misstated. |
| Show the change in the rounded year to date | Years add up, but the net needs another value, and runs still do not. |
| Add a line for rounding | Each statement adds up, but the net pays still miss their total. |
| Round in the contract | The cipher cannot divide. |

**Others of the same kind.** The totals, their export and the command line's JSON left out repaid advances, so they missed the net by whole dollars. The page showed
a negative headroom where the command line showed none.

**Why the first audit missed it.** It compared decrypted integers, which were right. The pages' test built its expectations with the pages' own rounding, and never added a column.

## 12: a year that was overwritten

**The cause.** A worker had one year to date, and a disclosure could name no other.

**The fix.** The first pay of a later year sets the four tax sums aside, and `--year` chooses among them. That costs 80,000 gas once a year for each worker,
and no other payment writes anything new. Keeping every sum by year lost, because January's pay would fill seven new slots instead of four. Having the employer
name the old handles lost, because it could name a smaller year to date. Closing a year by hand lost, because one forgotten step would lose it for good.

**Others of the same kind.** An authority also lost sight of its grant at the worker's next pay, and an auditor at the run's next batch, because their clients
looked up the newest handles. Both now open what was disclosed to them.

**Why the first audit missed it.** Its runs did not use Payroll, and the tests of a new year and of a tax authority were separate.

## 13 and 14: the bundled ledger

**13.** To tell a torn last record from damage, the ledger searches it for later records. Compression leaves random-looking calldata as it is, so a stranger could put records there.
A header's checksum now covers its offset and a random salt at the start of the file, which also gained a version. The offset alone lost, because a sender can work it out, or try
thousands in one transaction. A salted CRC lost, because it has only 32 bits. The test embeds both a copy of the log's own record and one forged for the very offset.
The first audit tore the log only with a few of its own first bytes, and never with bytes that an attacker had sent.

**14.** `eth_estimateGas` now runs in an empty block after the head, with the next number and a later time, and so does `eth_call` at `pending`. A margin in the clients lost: the Rust
sender adds a quarter, but wallets need not, and no margin fits every contract. Some other ledgers also estimate at the head, and there a margin is the only help. The first audit's clients
set their own gas, and never asked for an estimate.

## Checking the fixes

A third review, by somebody who wrote none of the fixes, held each against its finding. Every commit in the table is on the main branch, and every test exists.
It found these, and each test failed before its fix.

| Kind | What was still wrong | Now | Test |
|---|---|---|---|
| Finding 1 | The payroll clients read state at `latest`. Behind the balancer a revocation found no grant, sent nothing, and **left the auditor reading**. A firm showed no run, and granting was refused hundreds of times in a row. | State is read by the hash of a head that never moves back, and gas is also estimated there. A search of logs is repeated if its backend is behind. | `a_stale_backend_hides_no_run_from_an_employer_and_no_grant_from_a_revocation`, `a stale backend keeps no auditor from being revoked` |
| Findings 1 and 8 | After a stale read at `finalized`, the page said that the run which it had just paid was paid from another file. | The same, with `readNewest`. | `a stale backend does not make a run that was just paid seem to be of another file` |
| Finding 2 | `payslip` and `advance` did not say whose payroll they had opened. | They name the employer. | `each_party_sees_its_own_part_of_a_payday_and_no_more` |
| Findings 4 and 9 | Carries that a wallet spoiled left limb sums in the auditor's copy, and the page reported success. | It judges the receipt, revokes the auditor and says why. | `a grant whose carries were rejected is taken back, since it would show limb sums` |
| Finding 6 | Next month's equal deposit or advance moved no money, and exited with code 0. | Without a reference, a repeat counts as done only within an hour and before the next pay. Later it is refused. | `money_moves_once_however_often_a_command_is_repeated` |
| Finding 6 | A wallet with random signatures drew a repeated advance twice. | If there was an advance since the last pay, the page has the text signed twice, and asks if the signatures differ. | `a wallet whose signatures are random draws an equal advance again only on purpose` |
| Finding 9 | A salary that was rejected while nobody watched was paid as $0, which used up the worker's place in the run. | Both clients check each salary that was set since its worker's last pay, and pay nobody until it is set again. | `every_rejected_amount_is_named_with_its_worker`, `a rejected salary is named, when hiring and when the file is chosen again` |

Letting a key expire lost, because a late repeat would then move the money twice. A refusal is wrong in neither case. The check of salaries searches the logs back to
the last pay, which is 1,300 queries for a month of one-second blocks; that was counted, not measured. Opening the salaries lost, because paying would stop with the key nodes.

**Judged, and left.**

- A bonus that a wallet spoils uses up its worker's place in the run. It is named, the books add up, and the next run can pay it. Preventing it would make every pay wait for a decryption.
- The search of 104 run numbers guards only against choosing an old file for a run that the employer begins on purpose. The threat model now gives its reach.
- The command line signs the very carries that it has checked, so it does not judge them again.
- The TypeScript SDK's checks of an application and of a handle still read `latest`. A stale answer can make them refuse wrongly, and the next try clears it.
- The pages are tested against answers that are made stale, and not behind the real balancer.

**The threat model** left out that an auditor learns a lone borrower's debt, that a rejected draw can publish its amount, and that rejections, deposits and grants are public. It now says so.

**Were the fault tests loosened?** No. The changes from `4127358` to `27f26d4` in the fault tests, the storms, the checker, the audit and the simulator were read,
and those up to `5a875cd` in their assertions and their load.

| Change | Verdict |
|---|---|
| `squall.toml`, `gauntlet.toml` and their tests | Faults and assertions were only added. No limit, time, load or seed changed. Nodes now reach the same ledger node through the balancer. |
| `testing/adversary/tests`, `testing/lab/tests` | New tests, a shared set-up, and more load with exact counts. |
| The checker and `testing/audit/` | Blocks became batches, and each check kept its condition. |
| The simulator | The stale backend draws from a generator of its own, and a reload can now fail, which is harder. Best-effort work then changed the load, so the same 300 seeds play other histories. Every invariant and hazard count remains, now for both tiers. |
| `--again` and `--rehire` in `repeats.rs`, `employer.rs` and `local.rs` | Those lines mean to pay a file again or take a worker back, and the figures that they assert are unchanged. `files.rs` tests the refusals without the flags. |
| `a_refused_transaction_uses_no_nonce` | It expects a narrower error. A refusal by the ledger itself has a new test in `recovering.rs`. |
| `testing/mutants/eight-shares.patch` | **It no longer applied**, which stopped `make mutants` before its first mutant. It now plants the same bug again. |

This review changed one expectation itself. In `a_repeated_command_says_that_it_is_done_and_changes_nothing`, a restart that is repeated after a pay must now be refused,
where it had to succeed. The treasury that the test asserts is the same.

**Were they loosened since?** In four small places, which are restored. A fourth review, by somebody who wrote none of the changes, read those from `5a875cd` to `be866b6`.

| Change | Verdict |
|---|---|
| `repeats.rs` and `files.rs` | Not loosened. The late restart must now fail with a given code and text, the figures are the same, and the rest are new assertions. |
| The demand in `nuisances.rs` | Not loosened. It exempts exactly the ten payslips, and still allows no junk. |
| The key node's `memory.rs` | The bound on reading old blocks had come to hold only for strangers. **Restored** for gateways, at their own rate. The other counts are still exact. |
| The scheduler's tests | One test pins `patience` to the 40 that it always ran with. The rig had come to allow nine idle rounds in every test. **Restored:** it allows them only while best-effort work waits. |
| The gateway's tests | The gas budget's bound had grown from 11 seconds' worth to 12, and is **restored** to 11 and one request. Three tests of allowances had gone, and are **restored**: a busy reader is never limited, fresh accounts share a public handle's allowance, and replays do not use up their reader's. |
| The client's tests | They lost only a setting that is gone. Hedging has tests in place of those for leaving a gateway. |
| The page's test that an employer's read is on record | The promise changed, since a direct read leaves no record. Its successor asserts exactly who is on record, and the tax authority's test remains. |
| `testing/adversary/tests`, `testing/lab/tests`, `squall.toml` | Faults and assertions were only added, and no limit, time or seed changed. Six firms are now short of quota. `gauntlet.toml` is unchanged. |
| `testing/audit/` | A release must now name the block that allows it, `not allowed` counts as a disavowal, and five forgeries test the new rule. |
| The simulator | New load changes what each seed plays. Every invariant and hazard count remains, and a release must name its block. |

**Two later changes** were read by somebody who wrote neither. The weaker places have since been restored, but for the one in which the promise shrank ([why](replicas-that-half-fail.md#one-test-that-must-not-come-back)). The rows say how they stood.

| Change | Verdict |
|---|---|
| No gas for payslip requests, in `testing/lab/tests/elsewhere.rs` | Right, and stricter on the system: exactly zero, and a new floor for pay transactions. **Weaker on the meter:** no test now shows that it finds a request's gas on the ledger, so one that always said zero would pass. |
| Raft for mirrors (`33444ac`): `replicas.rs` | All seven tests have successors. Five are as strict or stricter, and the storm of lost disks keeps its 18 rounds and its seed. The next two rows are the others. |
| A replica that is wiped during a reorganization | **Weaker.** The old test held the fork unwritten, and asserted silence and then an equal finalized height. The new one races three times, accepts a greater height, and ignores refusals, so it passed even if no reorganization happened. Since `ec05263` it again requires a reorganization and an equal height, though it still races; nobody else has checked that change. |
| Two replicas are enough for finality | **The promise shrank.** With two down, restarting one used to bring finality back, and the test now asserts that it does not. [The journal](replicating-the-ledger.md) says why. The bound on the head is tighter. |
| Noise for the mirrors' routes, in `malformed.rs` | **Narrower.** The noise now stops at the check of the secret, so it no longer reaches a decoder. |
| The record of when shares leave (`front/finality.rs`) | **Weaker by one block** just after a replica stops answering: the highest finalized block is then taken to be one more than any replica said. |
| `squall.toml`, `gauntlet.toml`, `testing/adversary/tests`, `crates/chain/tests` | No limit, time, load or seed changed, and tests were only added. A fault on the ledger now hits a leader that is replaced, so these storms stop blocks only for an election. `outages.rs` still stops a lone ledger. |
