# The checks of the first release

How [the promises](../docs/promises.md) were held against the documents of b897c52, and against recorded runs up to b170554.

## Where a document weakens a promise, or records a limit in place of a fix

The six promises in architecture.md have not changed since `b39dc96`. The weakening was all in other pages, which are quoted as they stood at b897c52. The commit is the one that first wrote the sentence. The last column says how each stands now.

| # | Promise | What the document said | Where | Commit | Kind | Now |
|---|---|---|---|---|---|---|
| W1 | R18, B19: "nobody can hold up a payslip" (architecture.md:33) | "The system does not keep this in every case." A caller who does not wait for replies "can still slow payslips". A bad gateway can replay old payslips as payslips. architecture.md still says it without a condition. | audit.md:144, reads.md:64 | `d50ddab`, `6af079a` | Limit in place of a fix | Replays at a gateway and copies are fixed and gone ([payslip-replay](bugs/payslip-replay.md), [copies-ahead](bugs/copies-ahead.md)). What is left is among the known issues, which architecture.md names: [same-address-flood](bugs/same-address-flood.md), [same-address-lockout](bugs/same-address-lockout.md), [replays-at-an-operator](bugs/replays-at-an-operator.md), [free-sponsors](bugs/free-sponsors.md) and [parked-refill](bugs/parked-refill.md). |
| W2 | R18: a payslip keeps its class | A restarted gateway "serves an older payslip as covered". So does any gateway after 65,536 newer ones. | reads.md:42 | `8948582` | Limit in place of a fix | Follows from the design, by reading. R18 speaks of a request while it is open, and an open one keeps its class (`a_payslip_stays_one_however_long_it_waits_and_whoever_restarts`). A gateway that restarts has no open requests. A payslip that is brought to it after 128 final blocks, or to any gateway after 65,536 newer ones, is an old value and is covered. That includes a reader who has waited so long through the restart. reads.md now says so. |
| W3 | R11: "Two bad gateways cost 0.6 s" (also sdk/README.md) | They cost "up to 5 s each" in a backlog. The heading and the SDK's page do not say so. | reads.md:82 | `79d7d53` | Weakened | Not a weaker promise: R11 says that bad gateways cost only time, and they do. The 0.6 s holds unless the good gateway has a queue, in which a later call stands 5 s back so that slowness makes no more work. The heading and sdk/README.md now say so. |
| W4 | O7: "votes within seconds" (architecture.md, operating.md) | In a long rush "a restart took over a minute". With fewer than seven peers it reads all history first. | catching-up.md:28, 30 | `b897c52`, `81e5f91` | Limit in place of a fix | Fixed and gone ([restart-in-a-rush](bugs/restart-in-a-rush.md), [few-peers-read-all](bugs/few-peers-read-all.md)). That a bad gateway can still delay those votes is a known issue ([replays-at-an-operator](bugs/replays-at-an-operator.md)). |
| W5 | B14: catches up before it votes | "Caught up" now means the ledger's head, not the past. No vote can be wrong by that. | catching-up.md, audit.md | `81e5f91`, `ee3e236` | Weakened, by design | Follows from the brief's trust model: a ciphertext is a pure function of its handle, and an old one is used only with a proof against a final checkpoint (O3), so an operator at the head can give no wrong or stale vote. It denies no handle until it has the past (O2). |
| W6 | B2, B9: every handle resolves | Best-effort work "can take hours", and anyone with gas can delay it "without limit" and fill the operators' disks. | quotas.md:15, threat-model.md, "Not defended" | `d8d0ee4` | Weakened, by design | Follows from the brief's trust model: promise 1 lets nobody refuse a final operation, and gas buys more work than operators can do, so unpaid work must wait. Each handle still resolves, since the oldest always has its share (Q7). |
| W7 | B6, B2: only those allowed read | 2^88 hashes on kept lists "read every value that existed", and make handles that never resolve. The fix is known, and costs 22,000 gas. | threat-model.md:143 | `80f6ea0` | Limit in place of a fix | Fixed and gone ([kept-list-hash](bugs/kept-list-hash.md)). |
| W8 | B6: allowed "at the request's block" | A direct read has no block. It rests on a permanent grant, leaves no trace, and cannot be stopped after a key is stolen. | key-nodes.md, threat-model.md:116 | `afa8dd4` | Changed, by design | Follows from the brief's trust model. A direct read does have a block: the final one that the answer names, at which a permanent grant allows it. Such a grant holds at every later block, so the access list allows it wherever the request might have stood. Whoever has a reader's key is that reader. |
| W9 | B16: amounts stay encrypted | An advance is hidden "not from an employer who wants to know it", nor from an auditor when a run has one borrower. The page once said that it was. | threat-model.md:56 | `ead0df3` | Limit in place of a fix | Fixed and gone ([employer-reads-advance](bugs/employer-reads-advance.md), [dismissal-shows-advances](bugs/dismissal-shows-advances.md)). An employer still learns a debt by a dismissal, for which it bears all of it, since it may open its treasury (Y11, Y16). |
| W10 | B16 | "A gateway can still time what the reader does next", which hints at an amount's size. | cipher.md:107 | `0d9993f` | Limit in place of a fix | Fixed and gone ([gateway-times-the-pay](bugs/gateway-times-the-pay.md)). |
| W11 | Y15: no net pay is negative | Another client can skip the check: "A net pay is then negative ... and the debt counts as repaid." | threat-model.md:130 | `dcfa6a0` | Limit in place of a fix | Fixed and gone ([negative-net](bugs/negative-net.md)). |
| W12 | Y4, Y6: "nobody is paid twice" | Only within one run. Across runs only the clients guard, and only for 104 runs. | threat-model.md:140 | `8d49549` | Limit | Fixed and gone ([paid-twice](bugs/paid-twice.md)). A changed file for what the clerk calls a new period is new pay, which Y4 and Y6 allow. |
| W13 | C1, C4: an unknown outcome ends | A requested advance can be settled by anyone, "however much later". | threat-model.md:133 | `4abcbfc` | Limit | Fixed and gone ([late-settlement](bugs/late-settlement.md)). A request lasts an hour from its block. |
| W14 | C10, C5: an allowed reader is not denied | A permanent grant "is found only if you name it", unless it is recent or beside its value. The page does not say that the second way needs an operator's answer within 2 s. | contracts.md:189 | `6c14ba9` | Limit, and incomplete | Fixed and gone ([treasury-denied](bugs/treasury-denied.md), [fork-hides-a-grant](bugs/fork-hides-a-grant.md)). A grant that is not final is looked for by block hashes, and a denial must hold at two heights, so an abandoned fork hides none. On a long ledger the search may end as a delay, and contracts.md now says that the shortcut needs an operator. The wait for that second height is a known issue ([idle-ledger-stalls-a-search](bugs/idle-ledger-stalls-a-search.md)). |
| W15 | B15: saved data is never lost | A lone ledger node, which is the default, is the only copy. Zeros at the end of its log pass for a torn record. | operating.md:218, ledger.md:100 | `33444ac`, `f139b2b` | Limit in place of a fix | The zeros are fixed and gone ([lone-log-end](bugs/lone-log-end.md)). That a lone node's disk is the only copy follows from the brief's trust model, which takes the ledger as given. Three replicas survive the loss of one, and ledger.md says how to back up a lone node. |
| W16 | B15 | There is no resharing. A lost key node's seat is gone for good, and after five "nothing can be read again". | operating.md:195, threat-model.md:116 | `73c9887` | Limit in place of a fix | Known issue ([lost-seats](bugs/lost-seats.md)). |
| W17 | L3, B10: any one replica may fail | A replica that starts waits for both others. So with one down, a restart of another stops all blocks, though two of three run. | ledger.md:84 | `33444ac` | Weakened, by design | Follows from the brief's trust model. A node may return with an old disk and cannot know it, so going on without the third replica could replace a final block. It takes two faults, it costs only time (B13), and L8 holds once all three run. So two replicas that are alive do not always resume unaided, and they now log an error that says what to do ([silent-standstill](bugs/silent-standstill.md)). |
| W18 | B10, L16: the ledger keeps accepting | "Seven new accounts a second" delay the largest pay runs, and a stranger with many addresses delays its calls. | ledger.md:59, threat-model.md:128 | `e8f5530`, `32d0e1f` | Limit in place of a fix | The "seven new accounts a second" are fixed and gone ([many-accounts](bugs/many-accounts.md)): a stall now has a price, which the threat model gives. That many addresses get many turns at free calls delays calls, which L16, about a single caller, does not exclude. It is part of a known issue ([same-address-flood](bugs/same-address-flood.md)). A caller who shares an attacker's address is [same-address-lockout](bugs/same-address-lockout.md). |
| W19 | R9: up to 4 bad key nodes change nothing | At set-up, one can keep key generation from ever finishing. | threat-model.md:17 | `94e9692` | Limit in place of a fix | Known issue ([absent-key-node](bugs/absent-key-node.md)). |
| W20 | R19, B19: tenants take turns | A bad gateway can delay any firm's statements by replays. Anyone can hold up an advance. A sponsor can use up a gateway's gas. | threat-model.md:120 to 129 | `afa8dd4`, `4abcbfc` | Limit in place of a fix | Holding up an advance: fixed and gone ([public-lockout](bugs/public-lockout.md)). Replays: they could keep an employer out for an hour, which is fixed ([statement-replay](bugs/statement-replay.md)); the bounded delay that is left is the time that R11 allows bad gateways. A reader who delays its own firm's reads, and a sponsor who uses up a gateway's gas: these follow from the trust model, by reading. R19 is about other firms and R22 about strangers, and the registrar decides who is a sponsor. That anyone can be one on some networks is a known issue ([free-sponsors](bugs/free-sponsors.md)). A stranger who kept a reader from a gateway's gas: fixed and gone ([poor-gateway-lockout](bugs/poor-gateway-lockout.md)). |
| W21 | Q6: a sponsor delays others by about Q / slots | With a refill above 1 it can "release many times Q at once". The cure is a warning to registrars. | quotas.md:110 | `00ad818` | Warning in place of a fix | Known issue ([parked-refill](bugs/parked-refill.md)). Neither parking behind a chain nor saving in a rush holds up payslips any more, unless they share a value or a constant with that sponsor's late work, but a chain can still hold up checkpoints. The warning to registrars stays. |
| W22 | B5: results equal the reference | A client that hears only stale backends "shows an earlier state, and cannot tell". | threat-model.md:24 | `8d49549` | Limit | Follows from the brief's trust model: a party sees the ledger only through its endpoint, and replies from a backend that stopped are the very replies of a ledger that stopped. What it shows was true. The bundled ledger marks stale replies, and one stale backend among fresh ones no longer gives a false verdict ([stale-backend-disowns](bugs/stale-backend-disowns.md)). |
| W23 | R10: a wrong vote is kept | One that is buried under 4,096 others "leaves no exhibit". | key-nodes.md:96 | `47c297b` | Limit | Known issue ([buried-vote](bugs/buried-vote.md)), now only while 32,768 of the liar's other votes are in doubt. |
| W24 | B17, B19: payday's backlog does not grow | Half an hour of payday "misses its limits", and the whole two hours "have so far only been simulated". | README.md:41 | `69dbf50` | Stated miss | A stated miss of the goals for speed, and no weaker promise: that run had no violation, its backlog cleared by itself, and B17 and B19 name no time. It needs 39 machines and was not run again, so the README's words stand. The slow restart that it showed is fixed ([restart-in-a-rush](bugs/restart-in-a-rush.md)). |

## The latest check

Independent reviews, which wrote none of the system, made these runs on 2027-01-05 and 2027-01-06, unless a row names another. Each table has every run, the newest first. Every node was its own process, and each seed was played once unless its row says otherwise.
The program is the release build of the commit, unless its row says otherwise. The machine has 32 cores, and was shared with builds and other tests. "Load" is its lowest and highest load average.

**The newest full set of runs is on `5a3201a`, on 2027-01-06. All seven passed, each at its first play of an unused seed, and they found no bug.**
They ran side by side. Each audit was held to 13 cores, `storm` then to those 26, and the rest to the other 6. Other work went on meanwhile, and the load was 12 to 154.

- **The audit** kept all 14 checks and caught all 43 doctored records, on seed 60200 with one ledger node and on 60201 with three replicas.
- **Payroll under faults** kept all 14 checks and caught all 21 spoiled records, on seed 60202 with the usual hazards and on 60204 with the further ones.
- **The power cuts** passed on seed 60203, with one ledger node and with three.
- **[`storm`](#scenarios)** had no violation on seed 60206, and exited 0.

Changes after `5a3201a` are in none of them. Among those are the fixes of [`salary-in-lost-history`](bugs/salary-in-lost-history.md), [`status-trips-a-rate-limit`](bugs/status-trips-a-rate-limit.md), [`reload-hides-an-abandoned-runs-bonus`](bugs/reload-hides-an-abandoned-runs-bonus.md) and [`page-review-never-ends-on-a-thin-link`](bugs/page-review-never-ends-on-a-thin-link.md).
The programs of `c6322b9` differ from those of `5a3201a` only in the salary check, `status` and the pages, and on them payroll under faults passed on seed 60220 and **[failed `absent` and `right`](#payroll-under-faults)** on 60221, with the further hazards.
The directed runs were not repeated. The audit's verdicts name the commit `1e6988d`, which was `5a3201a` with an edit to this page alone.

**The set before it is on `6c8b07e`, on the same day. Five of the six passed, and the audit with three replicas failed `named`.** No run lost data or gave a wrong answer.
They played one after the other, with no cores of their own, beside other testers' networks and builds.

- **The audit** passed on seed 59000, with one ledger node. On seed 59001 it kept the other 13 checks, and [named its lying key nodes too late](#the-audit).
- **Payroll under faults** kept all 14 checks and caught all 21 spoiled records, on seed 59002 with the usual hazards and on 59004 with the further ones.
- **The power cuts** passed on seed 59003, with one ledger node and with three.
- **[Directed runs](#directed-runs)** held some of the promises that no other run checks. They found that a ledger node ends with code 1 where D1 asks for 3 or 7.

**The set before that is on `0ab710a`. All six passed, each at its first play of an unused seed, and they found no bug.**
They used the programs of `make programs`, and started each test as its make target does, on 14 cores that were kept for them. The audits played one after the other, and the rest side by side.

- **The audit** kept all 14 checks and caught all 43 doctored records, on seed 57001 with three replicas and on 57000 with one ledger node.
- **Payroll under faults** kept all 14 checks, on seed 57002 with the usual hazards and on 57004 with the further ones.
- **The power cuts** passed on seed 57003, with one ledger node and with three.

Changes after `0ab710a` were in no audit and no power cut until the runs of `6c8b07e`. Among them are the fix of [`newcomer-hides-a-rest`](bugs/newcomer-hides-a-rest.md), a wider search for rejected bonuses, and a repair to how an operator heeds a signal to stop.
Only payroll under faults had played them, on debug builds. Seed 57100 passed with all but the last part of that fix, by which `startYear` names the run that was checked. Seed 57200 passed on `68e212d`, which has that part too.
Earlier that day, seed 56002 of payroll under faults failed on the test's limit for memory, [and it failed again when it was replayed](#payroll-under-faults). It passes since the fix of [`unread-searches`](bugs/unread-searches.md).

The audit has little room to spare. On `e70bc29` its main thread was busy for 63 to 87% of the time, and the four threads that verify for at most 55%. A read still took up to 11 s, as a median over 15 s, from its ninth answer to its end.

To repeat the check, choose new seeds, and give the audit and `storm` a machine that does nothing else:

```sh
make audit SEED="58000 58001"            # an even seed has one ledger node, and an odd one has three
make payroll-under-faults SEED=58002
for nodes in 1 3; do VEILPAY_BIN=$PWD/bin/veilpay testing/powercut/powercut.py power --nodes $nodes --seed 58003; done
bin/veilpay-lab bench --scenario scenarios/storm.toml --seed 58004 --report target/storm.json
```

### The audit

An odd seed has three replicas. There are 14 checks, and those that a row does not name were kept. Seeds from 53006 on have [two changes to the test](auditing-the-promises.md#changes-to-tests), and [older runs](auditing-the-promises.md#every-run) are listed there too.

| Commit | Seed | Load | Operations | Faults | Result |
|---|---|---|---|---|---|
| `5a3201a` | [60201](../results/audit/5a3201a-60201.txt) | 40 to 97, with 13 cores kept for it | 66,953 | 576 | Passed. The longest read took 41 s. |
| `5a3201a` | [60200](../results/audit/5a3201a-60200.txt) | 41 to 97, with 13 cores kept for it | 63,047 | 563 | Passed. The longest read took 67 s. |
| `6c8b07e` | 59005 | 22 to 99 | | | Played with a profiler, to find the cause of seed 59001's failure. Stopped for lack of time with no verdict, after 11 minutes and 13 of its 17 acts. The audit's own thread was starved, and its acts ran late. |
| `6c8b07e` | [59000](../results/audit/6c8b07e-59000.txt) | 28 to 106 | 61,208 | 561 | Passed. The longest read took 31 s. |
| `6c8b07e` | [59001](../results/audit/6c8b07e-59001.txt) | 16 to 84 | 74,117 | 583 | **Failed** `named` (1): no liar was named in time. So the doctored record with that same fault added no violation, and 42 of 43 were caught. See below. |
| `0ab710a` | [57000](../results/audit/0ab710a-57000.txt) | 20 to 235, with 14 cores kept for it | 63,037 | 568 | Passed. The longest read took 51 s. |
| `0ab710a` | [57001](../results/audit/0ab710a-57001.txt) | 21 to 365, with 14 cores kept for it | 70,326 | 588 | Passed. The longest read took 64 s. |
| `e70bc29` | [56008](../results/audit/e70bc29-56008.txt) | 31 to 89, with 14 cores kept for it | 63,159 | 569 | Passed. The longest read took 50 s. |
| `e70bc29` | [55001, a third time](../results/audit/e70bc29-55001.txt) | 64 to 169, with 14 cores kept for it | 69,188 | 585 | Passed. The longest read took 52 s. |
| `b9769ec` | [56000](../results/audit/b9769ec-56000.txt) | 32 to 163, with 14 cores for it and the next | 77,136 | 564 | **Failed** `answered` (1,789): starved. All but two of those reads had been sent nine shares. |
| `b9769ec` | [56000, at the same time](../results/audit/b9769ec-56000-twin.txt) | The same | 77,406 | 564 | **Failed** `answered` (1,974): starved. All but five had been sent nine shares. |
| `b9769ec` | [55001, again](../results/audit/b9769ec-55001.txt) | 39 to 154, with 14 cores kept for it | 68,754 | 585 | **Failed** `answered` (26), by [`denial-reverses-the-queue`](bugs/denial-reverses-the-queue.md). The first liar was named after 1 s. |
| `9cc0b87`, a debug build with a planted bug | 56104 | Over 100, with no cores of its own | 7,091 | 0 | A trial of the intruder, with no acts. `final` caught [the bug](../testing/mutants/shared-request-unproven.patch) 26 times. |
| `9cc0b87` | 56102 | 108 to 215, with no cores of its own | 10,622 | 11 | A trial of the liars' threads, with one act. **Failed** `answered` (65) and `named`: starved. `everyClass` had nothing to judge. |
| `2fbb179` | [55001](../results/audit/2fbb179-55001.txt) | 4 to 47, with 14 cores kept for it | 69,713 | 585 | **Failed** `named` (1): no liar was named in time. So the doctored record with that same fault added no violation, and 41 of 42 were caught. |
| `94b81c1` | [54000](../results/audit/94b81c1-54000.txt) | 17 to 143, with 14 cores kept for it | 60,644 | 568 | Passed, with the same draft of `named` as the next row. |
| `94b81c1` | [54001](../results/audit/94b81c1-54001.txt) | 35 to 75, with 14 cores kept for it | 67,615 | 592 | **Failed** `named` (1), in a draft that was stricter than any form before or since. The audit's own readers were 15 to 27 s behind. The record passes the present form. |
| `4b86f8d`, a debug build | 53011, again | 158 to 300, with 14 cores kept for it | | | Stopped for lack of time with no verdict, after 8 minutes and 16 of its 17 acts. The audit's own thread was fully busy, and its acts ran late. |
| `4b86f8d`, a debug build | 53011 | 122 to 244, with 14 cores kept for it | | | **Crashed** after 85 s: the audit's liars did not know the new want for a shared request. They have since been taught it. |
| `46068f8` | [53010](../results/audit/46068f8-53010.txt) | 151 to 644, with 14 cores kept for it | 62,968 | 566 | Passed. |
| `46068f8` | [53007](../results/audit/46068f8-53007.txt) | 56 to 384, with 14 cores kept for it | 69,453 | 577 | Passed. |
| `46068f8` | [53006](../results/audit/46068f8-53006.txt) | 50 to 116 | 74,490 | 576 | **Failed** `answered` (1,094 reads): starved. |
| `46068f8` | 53100 | 50 to 87 | | | No verdict. It was played for 110 s, to profile the audit itself. |
| `46068f8` | [53001](../results/audit/46068f8-53001.txt) | 15 to 136 | 94,800 | 580 | **Failed** `answered` (2,436), and no liar was named in time: starved. |
| `46068f8` | [53000](../results/audit/46068f8-53000.txt) | 15 to 136 | 71,909 | 567 | **Failed** `answered` (1,144): starved. |
| `05fdad5` | 51101, again | 5 to 136 | 65,499 | 584 | **Failed** `everyClass` (1), by chance. The author of the fix for the next two rows played it. |
| `997433c` | 51101 | 6 to 58 | 66,048 | 584 | **Failed** `recovers`, by [`stranger-backlog`](bugs/stranger-backlog.md). |
| `997433c` | 51100 | 9 to 58 | 63,824 | 573 | **Failed** `recovers`, by the same bug, and no liar was named in time. |
| `53d089a` | 51005 | 44 to 190 | | | Stopped with no verdict, after 12 minutes and 7 of its 17 acts. |
| `45368ac` | 51004 | 24 to 427 | 74,542 | 565 | **Failed** `answered` (1,151) and `recovers` (2): starved, and the first sign of `stranger-backlog`. |
| `26bfb44` | 51001 | 30 to 146 | 100,511 | 583 | **Failed** `answered` (3,537), `accepting` (65) and `recovers` (1): starved. The late transactions waited for the audit to send them again. |
| `b897c52` | 9173 | 15 to 30 | 63,120 | 582 | Passed. |

**In seed 59001 the audit's readers were a minute behind.** In the 6 s in which liars were needed, 51 reads got nine answers, and 50 of them named a liar, about 63 s later. Nobody was framed.
The network was not late: the median read had its ninth answer 3.5 s after it began. The time from there to its end had grown since the 165th second, a minute before that act, and later reads that met no liar took as long.
The longest waits, of up to 164 s, were the intruder's own reads, which have no time-out. That run's threads were not measured. Those of seed 59005 were: its main thread ran or waited for a core over 90% of the time, and no other ran for more than 35%.
So the likely cause is the starving that is described below. In that profile the audit's code had 31% of the main thread, and the SDK's 19%, half of it in `JobQueue`, which scans all waiting jobs for each one that it starts.
The failure stands, and no audit with three replicas has passed on `6c8b07e`. Seed 59001 was not played again. Seed 60201 passed on `5a3201a`, with cores kept for it.

The release build does not run late, as the debug build of 53011 did: with three replicas the acts ended after 411 s, and after 437 s on `46068f8`. The longest reads took 60 and 69 s, against 63 and 59 s there.

Three causes were in the audit, and not in the system.

- **Starved.** Its users, recorder and intruder share one thread, which also hands out the work of verifying. In seeds 53000 and 53001 that thread spent 40% of its time waiting for a core.
  On `46068f8`, every read that timed out had been sent nine shares, except 72 of seed 53001. Those fell in an outage of the operators, which lasts until one read ends, and so took 152 s instead of 12.
- **No liar was named in time.** The audit gave its readers 6 s to name a lying key node, while their own verifying ran later than that. In the end every liar of seed 53001 was named. That limit stands, so the failure can come again. The 6 s now hold the arrival of the answers too.
- **`everyClass` was left to chance.** About three best-effort reads are open at a time, all of blocks that are not final. The break that failed dropped six blocks, as its seed shows, and a read whose grant is dropped rightly ends in denial.
  That record is lost, but in seed 53000 such a reorganization ended all three that were open. Each break now also has a read of each class whose grant is final.

### [Payroll under faults](../testing/payroll-under-faults/README.md)

Each run has five minutes of faults, and 7 operators and 7 key nodes unless its row says otherwise. Those after `b897c52` have every usual hazard. Before `46068f8`, no key node was offered a foreign folder, by a mistake in the test.

| Commit | Seed | Load | Commands | Payments | Result |
|---|---|---|---|---|---|
| `c6322b9` | 60221 | 14 to 75 | 6,481 | 1,012 | With the further hazards, beside the next. **Failed** `absent` (4) and `right` (1). See below. |
| `c6322b9` | 60220 | 18 to 75 | 5,287 | 778 | Passed. |
| `5a3201a` | 60204 | 40 to 154, on 6 cores | 5,289 | 807 | With the further hazards, and 30 abandoned runs. Passed, and the largest replica held 1,363 MiB. |
| `5a3201a` | 60202 | 21 to 97, on 6 cores | 3,318 | 273 | Passed. It paid fewer than most runs: 1,230 commands ended with code 6. |
| `d3eb62a` | 59500 | Not recorded | | | **Failed** `once` (1) and `right` (165), by [a fault of the checker](bugs/checker-blames-a-killed-rival-file.md). The mended checker passes the same record. |
| `6c8b07e` | 59004 | 18 to 50 | 6,030 | 871 | With the further hazards, and 43 abandoned runs. Passed, and the largest replica held 1,505 MiB. |
| `6c8b07e` | 59002 | 42 to 161 | 4,742 | 562 | Passed. |
| `deea8a3`, with the fix of `unread-searches` | 56002, a third time | 23 to 100 | 4,709 | 551 | The same hazards as before. Passed, and the largest replica held 1,393 MiB. |
| `68e212d`, a debug build | 57200 | 18 to 210 | 5,234 | 693 | With the further hazards, 32 abandoned runs and five years ended. Passed. |
| `e866d49`, a debug build | 57100 | Not recorded | 5,309 | 790 | Passed. Another review played it. |
| `0ab710a` | 57004 | 19 to 326 | 6,215 | 828 | With the further hazards, and 39 abandoned runs. Passed. |
| `0ab710a` | 57002 | 19 to 326 | 4,411 | 661 | Passed. |
| `35fc699` | 56201 | 24 to 37 | 2,705 | 413 | A trial like the next, of 120 s. It kept all 14 checks, but **failed**, since one spoiled record was not caught. See below. |
| `565567f` | 56200 | 87 to 167 | 2,782 | 460 | A trial of `rests` and `clerks`, of 150 s, with committees of four. Passed. |
| `565567f` | 56006, again | 69 to 167 | 3,727 | 444 | The same hazards as before, and out of reach of any shell. Passed, and no node ended by itself. |
| `565567f` | 56002, again | 69 to 167 | 3,984 | 406 | The same hazards as before. **Failed** `finishes` (16): replicas passed the test's 2 GiB eight times, and it killed them. See below. |
| `e70bc29` | 56006 | 108 to 169 | 2,057 | 191 | With `bidders` in place of `strangers`. **Failed** `finishes` (2): two key nodes died of a SIGHUP. They were the two that were paused when the reviewer's shell ended, which probably sent it. |
| `b9769ec` | 56005 | 99 to 163 | 1,927 | 219 | Passed. |
| `b9769ec` | 56002 | 71 to 154 | 2,318 | 256 | With `bidders` too. **Failed** `finishes` (12): replicas passed the test's 2 GiB six times, and it killed them. See below. |
| `9cc0b87` | 56100 | 37 to 215 | 749 | 194 | A trial of the new hazards, of 120 s, with two firms and committees of four. Passed. |
| `9cc0b87` | 55003 | Beside `stampede` | | | Kept all 14 checks. An author of the fixes played it. |
| `2fbb179` | 55002 | 12 to 47 | 5,104 | 906 | **Failed** `finishes` (1): the test did not find `cast`, and played no raw call. |
| `94b81c1` | 54002 | 26 to 59, with 14 cores for it and the power cuts | 5,586 | 690 | Passed. |
| `46068f8` | 53008 | 231 to 644 | 2,794 | 264 | Passed. |
| `46068f8` | 53004 | 65 to 384 | 2,136 | 309 | Passed, with 20 operators and 13 key nodes. |
| `46068f8` | 53003 | 56 to 116 | 5,188 | 851 | **Failed** only `struck`, a new check of the test itself. It expected the registrar to read its wrong clock, which it seldom does. That demand was dropped. |
| `46068f8` | 53002 | 50 to 108 | 5,251 | 826 | Passed. |
| `997433c` | 51102 | 11 to 58 | 5,372 | 878 | Passed. |
| `333a928` | 51010 | 44 to 163 | 4,769 | 650 | **Failed** `finishes`: one command died of a SIGKILL, in the second in which the reviewer sent some by mistake. |
| `53d089a` | 51009 | 66 to 190 | 4,858 | 698 | **Failed** `finishes`, by [`damaged-finalized-mark`](bugs/damaged-finalized-mark.md). |
| `86d7ab1` | 51003 | 59 to 161 | 5,160 | 601 | Passed. |
| `11571e5` | 51002 | 81 to 127 | | | A trial of 100 s. **Failed** by `headroom-without-credit` (3) and `treasury-denied` (1). |
| `b897c52` | 4 | 15 to 30 | 6,209 | 1,014 | **Failed**, with 20 operators and 13 key nodes: 6 false refusals and 5 false headrooms. |
| `b897c52` | 3 | 15 to 30 | 6,357 | 1,447 | **Failed:** 4 and 18. Faults on links came with this seed. |
| `b897c52` | 2 | 15 to 30 | 6,413 | 1,219 | **Failed:** 11 and 8. |
| `b897c52` | 1 | 15 to 30 | 5,561 | 769 | **Failed:** 9 and 13. It had six workers a firm, and abandoned no run. |

**Seed 60221 failed in two ways.** These causes were read from its record. The first is [mended](bugs/checker-blames-a-pay-that-sent-nothing.md), and the second is [fixed](bugs/show-not-final.md). The seed was not played again.

- **`absent` is probably a fault of the checker.** Within a second, the same pay file was given four times. Two commands were killed, and the next two ended with code 6 in under 30 ms. The checker lays the four payments of block 165 to the last command that was given up, although either killed one may have sent them.
- **`right`: `payroll show` told of payments that never became final.** It said that run 13 had 12 workers paid and none unpaid. A reorganization dropped six blocks 0.7 s later, and the run was abandoned with 4 paid. The checker lets `show` tell of state that is not yet final, but only of state that lasts. The reply does not say that it is not final.

Seeds 56002 to 56100 have full disks and mixed backups. As usual hazards those had displaced seven in ten sudden kills, and most restarts on an untouched disk.
So the usual run has the faults of `9cc0b87` again, and they are in [a further run](../testing/payroll-under-faults/README.md#what-it-plays).
Its workload differs in one way: after a firm's second abandoned run, a rest is asked for with `--rest-of`, which the command now demands.

**Seed 56002 failed twice by [`unread-searches`](bugs/unread-searches.md).** A stranger puts about 130 MB of logs on the ledger, and 16 connections search for them all and never read the replies.
A review first judged that the test's 2 GiB did not fit `bidders` and `strangers` together, since the ledger's stated bounds are higher. So the further runs of seeds 57004 to 57200 lacked `strangers`.
The ledger was then fixed, and the further run has both again. The limit and the seed were never changed. The third run of that seed used the present test, whose clerks ask for a rest with `--rest-of`.

The model was read again beside the clients' new refusals. `founded` is lenient: for 30 s after a command that was given up, a later run can excuse the refusal of a pay.
That excused nothing in the six newest runs. A state that was final before the command ended justified each of their 1,233 refusals of a change.
In the record of 56200, one `--rest-of` at a time was changed to name another abandoned run, and all 16 changes were caught.

In seed 56201 the test itself was wrong. It spoiled the first bonus of a command's file, but a killed command had paid that worker, so no figure became wrong. It now spoils the bonus of a worker whom that command paid.
The records of 56006, 56201, 57002 and 57004 were judged again with that, and every spoiled one was caught. 
Another review read three changes to the test, and found each at least as strict as before. It planted no fault in the system.

- **The spoiled bonus** is still one cent off, and `right` must still catch it. Only the choice of the worker changed.
- **`rests`** adds one step, and only where that hazard is named, so the usual workload stays as it was. It loosens no check.
- **`done`** has one more condition, that the run pays for the period that was asked for. The refusal that shares this rule is the same for every command that is played.

An independent review, which wrote neither, checked two later changes to tests.

- **`78adf68` is stricter.** It excuses the refusal of a change by only some of the states that did before, and judges reads as before. With every command of seeds 59002 and 59004 turned into a refusal, it flagged all 6,007 that the old rule did, and 147 more.
- **`2bc4172` is as strict,** by reading. It adds two tests, and a switch in the fake ledger that is off in all others.

The test does not judge a refusal that speaks of a race. Those two runs had 58, and another change to that firm or worker was final during each, or within six blocks of its end.

On `b897c52`, a control of one minute, in which only clients were killed, had one false refusal and five false headrooms. With trial fixes, two minutes of seed 6 left one false denial.
A bug was also planted there, so that commands report "done" at inclusion. In 45 s, `done` found 54 violations, `absent` 294, `right` 53 and `once` 5.

### [Power cuts](../testing/powercut/README.md)

| Commit | Seed | Ledger nodes | Load | Disks | Result |
|---|---|---|---|---|---|
| `5a3201a` | 60203 | 3 | 12 to 25 | 81 | Passed. |
| `5a3201a` | 60203 | 1 | 26 to 99 | 66 | Passed. |
| `6c8b07e` | 59003 | 3 | 17 to 27 | 69 | Passed. |
| `6c8b07e` | 59003 | 1 | 18 to 30 | 78 | Passed. |
| `0ab710a` | 57003 | 3 | 20 to 253 | 105 | Passed. |
| `0ab710a` | 57003 | 1 | 19 to 27 | 78 | Passed. |
| `e70bc29` | 56007 | 3 | 52 to 69 | 53 | Passed. |
| `e70bc29` | 56007 | 1 | 64 to 151 | 55 | Passed. |
| `b9769ec` | 56003 | 3 | 38 to 57 | 89 | Passed. |
| `b9769ec` | 56003 | 1 | 51 to 81 | 49 | Passed. |
| `94b81c1` | 54003 | 3 | 38 to 54 | 108 | Passed. |
| `94b81c1` | 54003 | 1 | 26 to 59 | 64 | Passed. |
| `46068f8` | 53005 | 3 | 392 to 511 | 63 | Passed. |
| `46068f8` | 53005 | 1 | 231 to 450 | 58 | Passed. |
| `997433c` | 51106 | 3 | 10 to 18 | 94 | Passed. |
| `997433c` | 51103 | 1 | 10 to 18 | 77 | Passed. |
| `45368ac` | 51007 | 3 | 33 to 49 | 109 | Passed. |
| `45368ac` | 51006 | 1 | 24 to 60 | 63 | Passed. |

### Directed runs

An independent tester played these on `6c8b07e`, with a load and a checker of its own. The scripts are not part of the project, so the tables of promises do not count them. Each holds only a part of its promises.

| Seed | What ran | Promises | Result |
|---|---|---|---|
| 59021 | 7 operators and 7 key nodes, with a chain of 5,000 additions, stuttering operators, junk, 800 wide reads at once, spoiled inputs, false proofs, reorganizations, values at the largest bound, lost quorums and a restored ledger | B17 to B19, O14, R15, R18 to R20, R22, Y13, Y25, C11 to C14, Q3 to Q6, D4, D7, D9 | Passed. All 139 values were right. No payslip took over 1.70 s, against 1.59 s with no fault. |
| 59020 | The same | | **Crashed** in its second half, by a mistake in the script. All checks before that were kept. |
| 59011 | Three replicas, with rival transactions, looping calls, a wrong secret and another history. Leaders were killed or frozen, and disks hung or filled. | L2, L4 to L6, L9, L10, L13, L15 to L17 | Passed. Ten failovers took at most 2.0 s. None of 2,753 refused transactions landed. |
| 59010 | One ledger node, whose disk hung or filled | L2, L5, L9, L10, L15 to L17 | Passed. None of 3,775 refused transactions landed. |
| None | A ledger node with eight bad configurations, and a replica whose final blocks differ from the others' | D1, L13 | **Broken:** each ended with code 1, and not with 3 or 7. The replica kept its log through ten starts. Since fixed: [`ledger-exit-codes`](bugs/ledger-exit-codes.md). |
| None | A lone node whose clock is a year ahead at its first start | B13 | **Broken,** as [`ledger-clock-jump`](bugs/ledger-clock-jump.md) says. With a right clock it was kept. |

### Scenarios

| Commit | Scenario | Seed | Load | Plaintexts | Result |
|---|---|---|---|---|---|
| `5a3201a` | `storm` | 60206 | 40 to 154, on 26 cores | 35,624 | Passed. Payslips took 21.6 s at p99, and recovery 32.0 s. Advances took 21.8 s at the median and at most 38.1 s, against [84 s at the median in the next row](early-figures/cost-of-fixes.md#single-runs-of-0ab710a). The benchmark named no bottleneck. It no longer counts a proof of cover as the ledger's delay ([`proof-timed-as-inclusion`](bugs/proof-timed-as-inclusion.md)). |
| `0ab710a` | `storm` | 2743 | Over 100, on 18 cores | | No violation, but **exit 3**: the timing of 12 requests could not be checked. An author of the fixes played it, and [four other scenarios](early-figures/cost-of-fixes.md#single-runs-of-0ab710a), which had no violation either. |
| `9cc0b87` | `stampede` | 55004 | Beside payroll under faults | | No violation, and within its limits: the slowest payslip took 82.08 s, and recovery 32.96 s. But **exit 3**: the timing of 11 requests could not be checked. An author of the fixes played it. |
| `997433c` | `stampede` | 51105 | 14 to 146 | 183,517 | Passed. The slowest payslip took 82.8 s of the 95 allowed, recovery 33.8 s of 60, and a request 36.4 asks of 42. The benchmark named its own load as a bottleneck. |
| `997433c` | `storm` | 51104 | 5 to 37 | 35,571 | Passed. |
| `333a928` | `storm` | 51011 | 72 to 233 | 35,709 | No violation, but **exit 3**: the finality of 97 requests was seen too late to check them. The benchmark's own queues took up to twice the 250 ms allowed. |
| `45368ac` | `storm` | 51008 | 70 to 427 | 36,024 | The same, with 42 requests. It showed [`slow-ledger-start`](bugs/slow-ledger-start.md). |
