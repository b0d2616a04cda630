# What was admitted or suspected, and had no test

2027-01-05

The reviews that found [the bugs](README.md#bugs) at b897c52 also listed 31 limits that the documents admitted, and what they suspected and could not show. Each has since been held against [the promises](../docs/promises.md).
One that breaks a promise is a bug, and has its own entry. Most verdicts were checked by an independent review, which overturned two of "no bug". Each row says whether anything was run.

## Limits and suspicions

The admitted limits have numbers.

| | What was admitted or suspected | Verdict |
|---|---|---|
| 1 | Callers who never wait, or hold many copies of one call, slow payslips, and behind a proxy shut them out. | **Fixed** for copies ([copies-ahead](bugs/copies-ahead.md)) and for shutting out small calls, such as a payslip's ([same-address-lockout](bugs/same-address-lockout.md)). **Open** for a flood at the reader's own address or from many: [same-address-flood](bugs/same-address-flood.md). Run. |
| 2 | The gate knows no tenants, so a crowd delays all but payslips. | **Fixed** where one address is the crowd: [gate-hog](bugs/gate-hog.md), run on the gate alone. An honest crowd from many addresses still delays everyone alike, which costs only time (R17). |
| 3 | Twenty requests a second for a public handle held up its advance for as long as they lasted. | **Fixed** with [public-lockout](bugs/public-lockout.md): the allowance is gone, and a stranger only joins the shared request. Run: on anvil a public value was signed in 3.3 s during 280 hostile requests a second for another handle, and the pool's test floods the same handle. |
| 4 | All look-ups of handles share 200 a second, so one caller starves `prove` and `waitForHandle`. | **Fixed:** [look-up-hog](bugs/look-up-hog.md). Run. |
| 5 (the producer) | Dropped transactions take half of the ledger's producer for free. | **Fixed** where it kept others out: [many-accounts](bugs/many-accounts.md). Time that is won by a tip is now always paid for, and the suggested tip passes a crowd that takes the turns. A transaction that is dropped after a turn still pays nothing, but it has only its share, and its second try only time that nobody else wants. Run. |
| 5 (the port) | Many addresses get many turns at the ledger, and 512 connections at a victim's address fill the server. | **Fixed** for small calls at a full server, and **open** for large ones at the attacker's address: [same-address-lockout](bugs/same-address-lockout.md), run. Many addresses are **no bug** under L16, which speaks of a single sender. Long calls behind an attacker's at one address are **open**, by reading: [same-address-flood](bugs/same-address-flood.md). |
| 6 | One account that logs 7 MB a block makes the ledger send 2 Gbit/s. | **Not shown** to break L16. In one run on loopback, an account logged 7 MB in each block while 36 readers fetched the receipts. Each of another sender's six transactions was in the next block, and no reader ended behind. The traffic is real, since every follower must check every receipt (L18), and a thinner link would make nodes late. No such link was tried. The threat model now gives the bandwidth. |
| 7 | Under junk an operator stays `backfilling` for hours, and frees no abandoned value. | **No bug.** O6 and O7 hold: it votes meanwhile, and only the junk that it skipped counts, of which the oldest always has its share (Q7). Run in the engine: `under_endless_junk_it_works_at_once_and_becomes_complete_and_then_frees_abandoned_values`. Until then it refuses look-ups of handles that it lacks, and keeps the values of reverted blocks on disk. |
| 8 | With no registrar, or one that grants on request, anyone can delay all work, and operators stop reading blocks at 3.6 GB. | **Open:** [free-sponsors](bugs/free-sponsors.md). It breaks "nobody can hold up a payslip", and no order of work can cure it. The delay was run in the engine. The stop at 3.6 GB was only read: blocks wait on the ledger, and are read as the backlog drains (B10). |
| 9 | A refill above 1 can be parked and released at once. | **Partly fixed:** [parked-refill](bugs/parked-refill.md). Run in the engine. Neither work that is parked behind a chain nor work that is saved during a rush holds up payslips any more, unless they build on it. A chain that grows faster than one slot still holds up checkpoints. |
| 10 | After all operators are wiped, one covered operation on old junk puts all that junk ahead of salaries. | **Fixed**, as [junk-before-salaries](bugs/junk-before-salaries.md). Its two tests were run again. |
| 11 | One contract can take all 256 places for long chains. | **Fixed:** [long-chain-places](bugs/long-chain-places.md). Run in the engine. |
| 12 | A bad gateway makes key nodes read old blocks, which pushes out their marks. | **Fixed:** [old-blocks-push-out-marks](bugs/old-blocks-push-out-marks.md). Run on the key node's state machine. |
| 13 | An insider can keep a stream's debt full, so that honest reads are shed until a backlog ends. | **Fixed:** [insiders-debt](bugs/insiders-debt.md). Run on the state machine, which also showed a worse form: the covered stream got no credit at all. |
| 14 | A key node's wants for operators had no window, and no turns among tenants. | **Fixed** as [wants-without-turns](bugs/wants-without-turns.md), shown by a test. There is still no window: what is already in a socket cannot be passed, but that does not grow with the backlog (read, not measured). |
| 15 | One absent key node blocks key generation for ever. | **Open:** [absent-key-node](bugs/absent-key-node.md). It breaks R9, and needs dealings that anyone can verify. Run, in a test that is expected to fail. |
| 16 | While a round trip between replicas takes over 1 s, no block is committed. | **No bug.** L4 needs a leader that is silent for that long to be replaced, so such replicas count as cut off, and L5 and B13 hold. Run once, with 1.2 s added to every call for 12 s: blocks stopped, the replica that was watched said that it was not ready, blocks resumed 1 s after the links did, and the final block was kept. ledger.md now says so. Any consensus needs some bound on delay, and this one is not adaptive: links that stay that slow stop blocks until a person mends them. No error said so, which was a bug and is **fixed**: [silent-standstill](bugs/silent-standstill.md). |
| 17 | If the leader dies while an empty replica copies, blocks stop until it is done. | **No bug.** These are two faults at once. L3 needs each block on two disks, and L5 and L7 say that a replica without a majority waits and resumes by itself. The needless wait for a frozen source was [second-failure](bugs/second-failure.md), which is fixed, and ledger.md says that blocks wait for the copy. L4's 3 s therefore hold only while both other replicas are level. If the leader dies before the empty replica has heard from it, blocks wait for a person to start it (W17), and the log now says so: [silent-standstill](bugs/silent-standstill.md). Read. |
| 18 | A copy of a running replica's folder does not start. | **Fixed**: [running-copy](bugs/running-copy.md). Its tests were run. |
| 19 | An operator that restarts in a long rush needs 70 s. | **Fixed:** [restart-in-a-rush](bugs/restart-in-a-rush.md), and a second form, [few-peers-read-all](bugs/few-peers-read-all.md). Run in the engine, the simulator, on a committee of four, and in a rush of 891,000 operations on one machine, where it took 1.3 s. |
| 20 | An account that cannot pay for a cancellation waits until it is given gas. | **No bug**, by reading alone. C7 promises a landing only if the account can pay, and an account that is short beforehand is refused before anything is sent. Once a transaction has left, only a cancellation can make a refusal true, so the outcome really is unknown. C4 and C6 then have a command end at its time-out with code 8. |
| 21 | A handle that is repeated in a third batch has no proof until one of the first two is recorded. | **Fixed:** [third-batch-proof](bugs/third-batch-proof.md). Run on real processes. |
| 22, `outage` | One wait of 70.5 s was never explained. | **Fixed:** [too-few-want-a-payslip](bugs/too-few-want-a-payslip.md). That seed was played again, and six payslips took up to 58.9 s where the others took 35.4 at most. Its history showed why. The first run's history was not kept, so that it had the same cause is likely, and not proved. |
| 22, `payday-small` | Totals of 27 s were never explained. | **Not shown,** but lost capacity would do it. The simulation of that seed gives totals of 7.6 s on its 2 slots, and 56.6 s on 1, while the payslip p99 goes only from 7.0 to 12.7 s. In the real run 40 slots with the real pad had 32 cores, and with six bad operators the slowest decides. Its report has one slow total of 60, and no slow payslip. The real run was not repeated. |
| 22, the quarter's first collapse | It was never explained. | **Not shown.** Only the records were read. Gateways were 78% busy and key nodes 10%, which points away from operators. It needs 39 machines, and was of code from before [the gate](gate.md). The later quarter did not collapse. |
| 23 | "Any EVM chain" was never shown under Ethereum's cap on a transaction's gas. | **Fixed**: [osaka-gas-cap](bugs/osaka-gas-cap.md), and one more form, [checkpoints-over-cap](bugs/checkpoints-over-cap.md). A tax grant for workers who are paid daily was measured, and fits. Gateways' batches, dealings and deployment were only read, and fit. Anvil is still the only other chain that was tried. |
| 24 | A grant made long after its value was found only if the reader named it, and the read was otherwise `Denied`. | **Fixed** with [treasury-denied](bugs/treasury-denied.md): both clients search the whole ledger before they deny. `a_list_that_no_gateway_points_to_is_found_on_the_ledger…` and "no busy or lying gateway…" were run. Two further forms were shown and fixed: [fork-hides-a-grant](bugs/fork-hides-a-grant.md) and [stuffed-block-hides-an-old-grant](bugs/stuffed-block-hides-an-old-grant.md). |
| 25 | Power was never cut to replicas on separate machines, and the audit would pass a missing `fsync`. | **Not shown.** `powercut` does catch a missing sync, and simulates each replica's disk apart. Run again: 12 rounds on three replicas and 7 on a lone node held. No separate machines were to be had, so a disk that lies about a sync remains untried. |
| 26 | A kept list's hash has 176 bits. | **Fixed**: [kept-list-hash](bugs/kept-list-hash.md). Its test was run again. |
| 27 | A gateway can time what follows a decoding, which hints at the amount. | **Fixed**: [gateway-times-the-pay](bugs/gateway-times-the-pay.md). Run. |
| 28 | No key rotation and no change of committee, so five lost identities lose every value. | **Open:** [lost-seats](bugs/lost-seats.md). It needs a protocol for new shares. A test that is expected to fail shows that the contract takes no later dealing. That the registrar cannot be replaced breaks no promise: it can read, change and refuse nothing (only read). |
| 29 | Direct reads leave no record, and cannot be stopped even after a reader's key is stolen. | **No bug.** B6 and R3 let a key open what its account was granted, and R5 promises that a permanent grant cannot be revoked. No promise says that every read is recorded. A grant that must be revocable is read only through the ledger, where it leaves a record (R3, R4). Only read. |
| 30 | Whoever sees a node's credential can use it for an hour, and TLS is optional. | **No bug.** R23 promises just that: one peer, one hour. A credential buys a seat's budget and streams, and no plaintext or vote, and whoever can read the link can already cut it. Read only; `callers.rs` holds the peer and the expiry. |
| 31 | An operator can bury a wrong vote under 4,096 others and leave no evidence. | **Partly fixed:** [buried-vote](bugs/buried-vote.md). Run. It could also take the vote back. It can still bury one while 32,768 of its other votes are in doubt. |
| Pages: `sponsorApp` | It returns normally when the wallet cancels its transaction. | **Fixed**: [sponsorship-cancelled](bugs/sponsorship-cancelled.md). `sdk/test/receipts.test.ts` was run. |
| Pages: an earlier advance | "You have already taken 1 advance" rests on a block that may yet be dropped. | **Fixed**: [taken-before-final](bugs/taken-before-final.md). Run, on a scripted ledger. |
| Pages: `veilpay status` | It exits 0 when no operator has a worker. | **Fixed**: [status-passes](bugs/status-passes.md). `operators_that_have_no_workers_do_not_pass_for_a_quorum` was run. |
| Command line: the SDK's search for lists | The employer's page and `payroll debt` may be denied as the treasury was. | **Fixed**: [treasury-denied](bugs/treasury-denied.md). `sdk/test/false-denial.test.ts` was run. The page and `payroll debt` name their lists, which was only read. |
| Command line: credit during instalments | The worker's page shows credit that cannot be drawn. | **Fixed**: [headroom-without-credit](bugs/headroom-without-credit.md). `apps/web/test/no-credit.test.ts` was run. |
| Admitted: a stale reply and a lying gateway | Together they can end an SDK read with `AccessDeniedError`. | **Fixed**: [stale-denial](bugs/stale-denial.md). "a false refusal is not confirmed by a block older…" was run. A client that has never heard a newer head, from a backend that does not say that it is stale, cannot tell (W22). |
| Clients: errors that become a default, a refusal or a success | Every such place in the Rust client, the command line, the SDK and the pages was read again. | **Fixed**, and each was run: [fork-hides-a-grant](bugs/fork-hides-a-grant.md), [stale-backend-disowns](bugs/stale-backend-disowns.md), [ledger-failure-blames-gateway](bugs/ledger-failure-blames-gateway.md) and [rejected-on-a-gateways-word](bugs/rejected-on-a-gateways-word.md). The rest end in a delay, an unknown outcome or a check of the ledger. |
| Screening | An address that joins a request after its admission is forgotten in the turns at screening. | **Fixed** as [late-address](bugs/late-address.md), shown by a test. |
| Claims | True claims for many old public values stand before a new one. | **Fixed** with [public-lockout](bugs/public-lockout.md), after a review had shown it on real processes: an address has 64 claims at work at a time. |
| A gateway's gas | The small budget for strangers was a rate, and still emptied an account in the end. | **Fixed** with [gateway-gas](bugs/gateway-gas.md), after a review had shown it on real processes: best effort may cost a tenth of the account's balance, which comes back over a day. |
| Wants | A handle that two flows want is told to operators in the turn of the first, so a sponsor with a backlog can delay another firm's value. | **Fixed** with [wants-without-turns](bugs/wants-without-turns.md), for public values and for others. Run on the key node's state machine. |
| Claims at one address | A stranger at the reader's own address stands ahead of its claim. | **Fixed** where it kept the reader out: [claim-loses-its-place](bugs/claim-loses-its-place.md), run on real processes. The delay that is left is a form of [same-address-flood](bugs/same-address-flood.md), which is open. |
| A poor gateway | Once the strangers' tenth is spent, only readers who wait very long are served. | **Fixed:** [poor-gateway-lockout](bugs/poor-gateway-lockout.md). Run on the gateway's pool. |
| Costly screenings | Strangers' requests could make a screening run out of gas, and so fail those that share it. | **Not shown.** The costliest of five kinds of full screening took 34.5 million gas in the contracts' tests, without its calldata. The bundled ledger allows a call 1,000 million. An endpoint that allowed less than that screening would let strangers fail others' reads, so [chain.md](../docs/chain.md#what-a-ledger-must-offer) now asks for 50 million. |
| Key nodes: pruned receipts | An endpoint that prunes old receipts cannot give the dealings, so a key node never rebuilds its share. | **Fixed:** [pruned-dealings](bugs/pruned-dealings.md). `the_key_outlives_a_ledger_that_has_pruned_the_blocks_of_its_dealings` was run again. |
| Key nodes: a replica that is never left | A replica that answers 429, or a JSON-RPC error for a damaged block, is never left. | **Fixed:** [failover-behind-proxy](bugs/failover-behind-proxy.md). `a_replica_that_is_down_behind_its_proxy_is_left` has both cases, and `a_replica_that_has_lost_or_damaged_a_blocks_receipts_is_left` two more. Both were run again. |
| Key nodes: `keygen` and `deploy` | `keygen` syncs the key but not its folder, and `deploy` syncs nothing. | **Fixed:** [torn-network-file](bugs/torn-network-file.md). Under `strace`, `keygen` syncs its draft, renames it and syncs the folder. `deploy` calls the same function, and has a test of its own. `a_key_that_cannot_be_written_leaves_no_file` holds the draft, and `a_key_that_keygen_has_made_survives_a_power_cut` both syncs. No power was cut. |
| Admitted faults: a stuck key node | A key node that is stuck judges expiry by its own old block, and goes on serving expired requests. | **Fixed:** [status-passes](bugs/status-passes.md). After 30 s without a block it goes by its own clock. `a_request_expires_at_a_node_that_gets_no_blocks` was run again. It holds the state machine; the 30 s were only read. |
| The checker: excused handles | Too few key nodes or gateways at the end also excuse handles that were never accepted. | **Fixed:** [excused-unresolved](bugs/excused-unresolved.md). `handles_with_neither_votes_nor_checkpoint_are_unresolved_or_without_a_quorum_delayed` and `a_quorum_is_lost_only_by_faults_that_never_heal` were run again. |
| The checker: the witness | The witness drops an operator for good after one time-out of 3 s. | **Fixed:** [witness-drops-operators](bugs/witness-drops-operators.md). `operators_that_were_too_slow_are_asked_again_but_not_for_ever` was run again. |
| The ledger: the operator's store | It is made by the same `create_whole`, so a power cut soon after its first start may lose a part of it. | **Fixed** with [index-gap](bugs/index-gap.md): `create_whole` syncs the whole draft, and the operator's store calls it. Read; no power was cut to an operator for this row. |
| The ledger: elections under load | Leaders change often on an overloaded machine. | **Not shown** to break a promise. An election costs time and replaces no block (L3, B13). 32 random rounds of faults on a busy machine changed no final block, and blocks always resumed. Elections were not counted, and a machine so starved that a round trip takes a second is item 16. |
| The ledger: a stall after two damaged disks | A replica on an old copy may apply a proposal that was never committed. | **Fixed**: [stale-proposal-stall](bugs/stale-proposal-stall.md). It broke B14, since that replica stayed out with all links open. Run. |
| Gateways: replays | Old payslips can be replayed in the payslip class. | **Fixed**: [payslip-replay](bugs/payslip-replay.md). Read only. |
| Gateways: long replies | A gateway reads up to 32 MB from a peer for each claim or look-up, uncounted. | **Fixed**: [long-proof-replies](bugs/long-proof-replies.md). A reply has 16 KiB and is charged. The operator's form was run in `caller_memory.rs`. |
| Gateways: claims | One silent key node makes a refused claim hold its place for 15 s. | **Fixed.** A test showed the wait. Since [public-lockout](bugs/public-lockout.md) was fixed, claims have no places, and key nodes hear only of true ones. The new code was only read. |
| Key nodes: headers | Unfinished HTTP/1 headers do not count against `buffered_bytes`. | **Fixed**: [dripped-body](bugs/dripped-body.md). Run with default settings: 15,000 such connections added under 0.8 GiB to a key node. |
| Screening | A flood through one proxy can fill a gateway, now that screening has no bound of its own. | **Fixed:** [same-address-lockout](bugs/same-address-lockout.md). Run at a real gateway. |
| Health routes | Strangers' calls to `/healthz` on a shared connection are charged to a seat. | **Fixed:** [health-charged-to-seat](bugs/health-charged-to-seat.md). Run. |
| Operators that share a NATS server | They take each other's results, and so share the pad. | **Fixed:** [shared-nats](bugs/shared-nats.md). Run on real processes. |
| A submitter that is short of gas | It asks for the gas of up to 32 checkpoints at once, so one that can afford only a few submits no full transaction. | **Fixed:** [short-of-gas](bugs/short-of-gas.md). Run on real processes. |
| Junk's operands | A returning operator fetches them ahead of a salary. | **Fixed:** [junk-operands-first](bugs/junk-operands-first.md). Run in the engine. |
| An operator's torn writes | Its store commits on a thread of its own, so a crash can fall between any two writes. The simulator and the random histories crash only between the engine's calls. | **Not shown** to lose anything. Both were changed for one run, to crash at a random write. Seeds 7,500,300 to 7,501,299 and 150,000 histories had no wrong root, lost value or missing proof. If the crash falls while a complete best-effort batch deletes its programs, the rest of them stay on disk for good, which costs only that space. One history got a ready job only at the next call for one, which the coordinator makes within 0.1 s. |
| A round of copying | It has no deadline. | **Fixed**, as [slow-copy](bugs/slow-copy.md): a slow peer is left after one page. Read again, and its unit tests run. Each of six slow liars can still cost one page's time-outs. |
| A promoted payslip | It keeps a low priority. | **Fixed:** [promoted-payslip](bugs/promoted-payslip.md). Run in the engine, and on real processes. |
| Payroll, in brief | Another client can misstate what a pay covers, and the net is then negative. | **Fixed**: [negative-net](bugs/negative-net.md). Its tests were run again. |
| Payroll, in brief | Only the clients guard against paying twice after an abandoned run, or an old file, and only for 104 runs. | **Fixed**: [paid-twice](bugs/paid-twice.md). The contract guards each period, and the clients read every run. The contract's tests were run again. |
| Payroll, in brief | A wallet that alters a call gets a bonus paid as zero, or leaves limb sums to an auditor. | **No bug**. Y24 holds, since the page names the worker and stops. The wallet holds the employer's key, so it could pay any bonus or open the books anyway, and Y21 cannot bind it. No carries change a figure (Y20, run). The page was only read. |
| Payroll, in brief | A wallet with random signatures cannot see repeats. | **No bug**. Y4 and Y7 need a question or a reference, and the page asks whenever such a wallet may be repeating a file or an advance ([foreign-file-paid-again](bugs/foreign-file-paid-again.md), [referenced-advance-drawn-twice](bugs/referenced-advance-drawn-twice.md)). Named periods need no signature. Only read. |
| Payroll, in brief | Anyone can settle a requested advance later. | **Fixed**: [late-settlement](bugs/late-settlement.md). Its test was run again. |
| Payroll, in brief | The treasury may go negative. | **No bug**. Y11 promises the exact difference, and it is shown with its sign. Payroll moves no money. Run. |
| Payroll, in brief | Anyone can hire anyone. | **No bug**. A firm's grants and handles are its own, so a stranger's hire reads and changes nothing at another firm (Y18, Y19), and the clients name the employer. Only read. |
| Payroll | An advance that settles just before a dismissal makes it run out of gas. | **Fixed**: [out-of-gas-as-refusal](bugs/out-of-gas-as-refusal.md). Run again. The dearest dismissal takes 355,000 gas, of 500,000 spare. |
| Payroll | `grant-auditor` cannot normalize a treasury after some 40 million payments, where the contract speaks of 150 million. | **No bug**, but the comment misled and is corrected. Paying lasts 150 million payments. An auditor's copy is sure for 19 million, and by arithmetic impossible past 98 million. The command then sends nothing and exits 1. `fund --restart` helps only later runs, since a run keeps the treasury that it left: one that was paid past the limit can never be shown to an auditor, though its employer can open it. No promise excludes this limit, and no figure is wrong (Y11, Y20). [pages.md](../docs/pages.md) now states it. A test holds the first two figures against a payment's measured bound. No such firm was run. |
| Payroll | Five times payday's rate makes an interrupted run impossible to finish, with no attacker. | **Fixed**: [run-stuck](bugs/run-stuck.md) searches no range, and was run again under a real flood of 2.2 GB. One more form was found and fixed: [page-stuck-behind-logs](bugs/page-stuck-behind-logs.md). |
| Payroll | In a firm that names no period, a corrected file under a new run number is paid as new pay. | **Fixed** on the page, which chooses the number itself and could be silent about earlier pay: [correction-unannounced](bugs/correction-unannounced.md). **No bug** on the command line. After an abandoned run it is refused with the workers' names, even with `--again` and after the rest is paid (Y6). After a finished run it is refused under that run's number, and paid under a new one: Y4 covers the same file, and a changed one cannot be told from next month's. The clerk types that number. The help and the threat model now say so. Run: `a_corrected_file_is_new_pay_only…`, and the page. |
| Clients | Four lying key nodes that come one at a time multiply a reader's work. | **Fixed**: [liars-spoil-batches](bugs/liars-spoil-batches.md). |
| Clients | The two clients may disagree on values at the edges. | **Not shown.** Both read 58 values on one network, folded and limb by limb, and agreed with each other and with plain arithmetic. Among them were zero, 2^64 - 1, negatives, bounds of 0 and of nearly 2^32, and both sides of each limit on folding. |
| Clients | The SDK checks the network and reads its key before `timeoutMs` starts, so a silent wallet can hold a first read. | **Fixed**: [checks-outlive-timeout](bugs/checks-outlive-timeout.md). It was first called a designed limit, but it broke C6. |
| Clients | The Rust sender may land a call twice, or a gateway's framing may mislead either client. | **Not shown**, by reading alone. A call gets a new nonce only after every final block up to the one that used its old nonce has been seen without it, and each version is noted before its broadcast. Both clients bound a reply's lines in size and number, and ignore a last line that has no end. The SDK repeats a send only for calls that are safe to repeat. |
| Command line | The SDK and `payroll debt` search for lists as in `treasury-denied`. | **Fixed**: [treasury-denied](bugs/treasury-denied.md). Both name the list. One test of the command line was run again, and the page was only read. |
| Command line | `dismiss`, `abandon`, `revoke` and `create` exit 6 if a read fails after their change. | **Fixed**: [down-after-done](bugs/down-after-done.md). Only read. |
| Command line | The worker's page shows credit during instalments. | **Fixed**: [headroom-without-credit](bugs/headroom-without-credit.md). The command line's test was run again, and the page was only read. |
| Contracts | `Veil.sol`, `Quotas`, `Loans`, `Committees`, `Checkpoints`, `KeyGeneration` and `Tally` may give a wrong value or another's handle, accept a wrong checkpoint, or let a stranger stop them. | **Not shown.** Read: the memory and encoding of programs, the arithmetic of `normalize` and of quotas, forged or stale loans and debts, repeated or misplaced signers, replays across contracts and attempts, and running ahead of the factory. Run once: a tally of 1,024 closes, a stranger cannot use, lend, keep or recall its total, and a loan ends with a call that reverts. |
| Contracts, cipher and protocol | The executor, Rust and the SDK may disagree on a program, an input or a share. A proof or a signature may hold where it should not. | **Not shown.** An independent review read the core contracts, the cipher and the signed messages, and the SDK's range prover for its blinding. Run once: the executor took 1,613 of 2,500 random programs, some of them damaged. Rust decoded each and derived the same 9,125 handles. Their last results opened to the values of plain arithmetic, in 1,610 reads under five committees of 1 to 64 key nodes. The SDK agreed on the 865 that it was given, and named the spoiled share in 252 of them. Both gave one verdict on each of 1,290 inputs, of which 1,266 were cut, padded, of another width or had a word changed. Sixteen fuzz tests of the core contracts passed 10,000 runs each. There is still no security proof, and the libraries were not reviewed. |
| Documents | The SDK's README had users install its folder, which npm links, so that a project had two copies of viem. | **Fixed** in that page, which now packs the SDK. Run by hand, with no test, since the command needs a package registry. With two copies, no `VeilError` was the project's `BaseError`, and `getFinalHash` threw on anvil through the project's own transport. With one, both were right. The contract guide links the repository's viem, and was not affected. |
| Command line | 24 places where a document weakens a promise were read, and not attacked. | Each has its own verdict, as W1 to W24. |
| Ledger | A leader's port that fails only at times keeps its leader, and a handover can take 22 s on slow links. | **Costs only time**, as B13 allows. Shown by an independent tester: blocks went on, and followers were stale at 34 to 73% of looks. [ledger.md](../docs/ledger.md#replicas) now says so. |
| Ledger | A sound replica that restarts beside two with other genesis options exits 3. Filling lost heights may ignore `--min-free-mb`. | **Only read.** The first takes two faulty replicas of three. Neither was run. |
| Local network | After an `up` that failed or was interrupted, a plain `up` may keep that try's `--pad-scale`, and forget its `--block-ms`. | **Shown, and no promise is broken.** Running the same command again, as the documents say, [gives both](bugs/up-discards-settings.md). |
| Operators | A remote worker that answers empty jobs, and no real ones, [counts at times](bugs/worker-that-delivers-nothing.md). A gateway's own `/readyz` counts streams to key nodes that are not ready. | **Only read.** An operator's workers are its own, and `veilpay status` and the alerts do not go by that `/readyz`. |
| Pages | A page waits without limit for its transaction, or for a review, while no block becomes final. After a reorganization, the employer's card for auditors may give the advice that is meant for an auditor. | **Only read.** No page gives a time-out for those waits, and none says "done" meanwhile. |
| Command line | A held-up dismissal can land after a plain `hire` has said "done before". With several reorganizations a second, 2 of 720 payslips exited 6. | **Shown, and no promise is broken.** A plain `hire` [undoes no dismissal](bugs/held-up-opposite.md), and C5 allows 6 for a delay. The second was not traced. |
| Command line | `veilpay status` calls a healthy ledger down if its endpoint allows only 5 calls a second, and did so once in 48 runs with 5% of calls failing. | **Fixed**: [status-says-down](bugs/status-says-down.md). |

## Tests that held too little

The same reviews listed nine groups of tests that had [become weaker](checking-the-ported-tests.md#still-weaker), six fixes with no test, and the tests that had failed now and then. Not all could be restored.

| What was weak or missing | What holds it now |
|---|---|
| 6. A gateway's rate limit could put a reader to sleep for 30 s, where the old test allowed 2 s. | `rate_limits_cannot_put_us_to_sleep_while_one_gateway_asks_for_none` and its twin in `race.test.ts`: two liars take nothing from the five calls to the third in 2 s. Both caught a planted fault in which one gateway's pause also put off the others. The Rust test of the cap now names 30 s, and no longer reads it from the code. A gateway can still put off its own next call by 30 s: coming back within 2 s caused a collapse. An independent review found that the 2 s cannot be restored without undoing that, and that what they protected is held: no liar delays a call to an honest gateway. |
| 7. The SDK's `one that hangs…` no longer named the gateway. | "one that hangs is named", in its old form. The SDK names a gateway that gives no line for 10 s, and keeps its call open. The test times out without that. |
| Weaker test 1: `gateways_that_stand_by_do_not_submit…` judged only a try with no new block. | It judges every try, and excuses a duplicate only if a block that was made meanwhile lacks the request. **Not the old "never"**, which needs the watch on the ledger's pool that was removed. No fault was planted for it. |
| Weaker test 2: `it_submits_after_one_block…` was once the same block. | It wants nothing sent in a minute without a block, and the batch in the first poll after one. It caught a hedge that submits on a timer. **The same block cannot come back** without that watch. |
| Weaker test 4: 434 requests held where under 150 were, and 500 screened where 200 were. | Exactly 434 and exactly 400. They caught 440 and 500, from a smaller charge for a call and a longer burst, both of which passed before. **The old numbers are not back:** they came from a rate for best effort that was removed. |
| Weaker test 5: a hedge for an old value was not held back when key nodes are slow. | `it_fetches_no_old_value_that_slow_key_nodes_give_the_first_gateway_meanwhile` holds it back for four seconds of slow key nodes, and caught a setback of zero. The design allows five. |
| `other_requests_pass_payslips…` allowed 3.3 s, and once 3.1. | It counts what passes (none, then exactly eight), and leaves the payslips 3.01 s of the rig's clock. It caught a lane of 5% in place of 4%. |
| `checks_for_strangers_bad_gateways_and_heavy_reads…` no longer bounded a gateway's heavy checks. | `a_gateways_heavy_reads_that_nothing_allows_are_checked_no_faster_than_its_budget_pays` holds each class to its window and rate, to within two requests. It alone of the machine's tests caught a refusal that was charged half its cost. The old figure, under 100 in 5 s, holds again only for best effort: a gateway's other budgets pay for about 5,000, by design. |
| No test held that a key node over 32 blocks behind pushes nothing. One held only that it is not ready. | `key_nodes_that_are_over_32_blocks_behind_push_nothing_until_they_have_caught_up`, with real nodes. It caught a key node that pushes however far behind it is. |
| No test evaluated the alert `OperatorStalled`. | `deploy/alerts.test.yml` has had a case in which it fires since [stall-alert-needs-fast-scrapes](bugs/stall-alert-needs-fast-scrapes.md), which caught a rule that can never fire. But each of its three conditions could be dropped unseen. The new case "an operator that is idle, runs a job or works off its backlog is not stalled" caught all three. |
| `it_rules_out_only_absent_keys` lost its clause "only once complete". That state is gone, but no test was aimed at what replaced it: the filter is full before anyone can ask. | `damage::an_index_that_is_kept_hides_no_slot_from_the_first_call_after_a_start`. It caught an index that does not fill its filter when it opens. |
| `a_replica_that_is_wiped_during_a_reorganization…` failed in 3 runs of 147. | The fault was in the test's set-up, and `8d00571` cured it: replicas can be ready before a new leader's first block, so it noted the finalized height one too early. That change only adds a wait. It has since passed 400 runs, and 10 more on a busy machine. No fault was planted for this row. |
| No test held that a refusal needs a turn (6af079a). | `a_call_that_is_malformed_or_only_names_a_payslip_waits_for_a_turn_before_it_is_refused`. It was seen to fail when `refuse` took no turn. |
| `a_callers_queue_stands…` is weaker for strangers. | Not restored. All strangers share one account, which runs one piece of work at a time, so a stranger waits for the piece that a hog has begun. The test holds that it waits for none of the other seven. No promise says more. Read only. |
| The workers' reserve (594281d) had no test | `threads_are_given_a_bounded_reserve_of_jobs_before_a_block_is_taken_in`, seen to fail with no reserve. Workers over NATS still get none, which costs only speed. |
| Stopping when the store cannot be read (99bd6b1) had no test | For a damaged store that path was replaced by rebuilding, which `an_operator_that_cannot_read_its_store_does_not_report_success` holds (read, not run again). `a_streams_read_that_fails_stops_the_operator_with_an_error_and_costs_no_store` now holds any other failure of a stream's read, for which a row that cannot be decoded stands in. It fails if the stream only refuses. |
| The totals' lane: the test read its 90 blocks from the policy | `a_modest_sum_does_not_wait_for_a_rush_of_payslips_to_end` has its own 90, and was seen to fail with a policy of 120. |
| Weaker test 8: the prowler repeated 16 random targets, where it had repeated all | Every target is now repeated with a false block in the round after it is found, within the same credit. Later rounds still take a sample. `every_target_is_repeated_in_the_round_after_it_was_found` was seen to fail with the random choice. `a_short_storm_breaks_no_promise` passes with it. No faulty key node was planted behind it. |
| The coordinator's passing on of recorded batches and of promoted handles had no test | `a_handle_is_proved_by_its_third_batch_if_only_that_is_recorded` and `a_read_that_waits_for_best_effort_work_goes_ahead_once_that_is_paid_for`, on real processes. With its line taken out, neither ended in the 110 s that it was given. |
| Weaker test 9: the audit misses a key node's false refusal before finality | `a_request_is_not_refused_while_its_block_may_still_come_to_hold_it` (key node, `machine/release.rs`). It caught a node that refuses a request which its unfinal block lacks. None of the other 84 tests of that suite did. The audit itself still cannot see it. |
| Weaker test 9: the audit misses a key node that is early by under a round trip | `a_key_node_that_is_two_blocks_from_the_head_does_not_serve_yet` (key node, `ceremony.rs`), in which the ledger stands still for the node. It caught a node that serves one block too soon. The audit itself still cannot see it. |
| Nothing held O13 | `an_operator_halts_with_an_alarm_if_a_checkpoint_contradicts_its_own_results` (`e2e/alarm.rs`). It caught an operator that ignores the contradiction. |
| Nothing held D9 | `fund_sends_only_what_is_missing` (`e2e/local.rs`). It caught a `fund` that sends the whole amount. |
| Nothing held Q3 | `a_reorganization_gives_back_what_a_dropped_transaction_took` (`e2e/quotas.rs`). No fault was planted. It asserts that the transaction took something first. |
| The audit's `everyClass` passed by chance | Each break of the streams now has a read of each class whose grant is final. The check is unchanged, and catches its doctored records. |
| The audit timed its own threads when it asked that a liar be named within 6 s | `named` now wants the answers within those 6 s, and a naming for them. It catches two doctored records: no naming, and answers that come too late. |
| The audit's `final` can fail falsely if two replicas die within 50 ms | Left so, [with the reason](auditing-the-promises.md#every-run): the record of that case is the same as that of an early answer. |
| Payroll under faults never offered a key node a foreign folder, sent pings to gateways, which take none, and passed if a hazard reached nobody | The first two are mended. The new check `struck` catches a spoiled record in which no hazard lands. |
| No test held that `keygen` and `deploy` sync their files. | `a_key_that_keygen_has_made_survives_a_power_cut` holds the key's bytes and its name, under the shim of `testing/powercut/`. It caught a draft that is not synced. `a_network_file_that_deploy_has_made_survives_a_power_cut` holds the same for `deploy`. It failed when the shim was made to ignore the syncs of files, and when it was made to ignore those of folders. |
