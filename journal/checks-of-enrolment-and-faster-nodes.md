# An independent check of enrolment and the faster nodes

Somebody who wrote no product code played the new parts on running networks, beside the older features and under faults. It also read their security arguments, and every test that had changed since `6bae5224`.
All runs are single ones of release builds, mostly two at a time on three cores of a busy machine. Committees had seven members, or four on the frozen network and without faults, except in `storm` and the audit.

## What was played

`main.py` and `together.py` are those of [payroll under faults](../testing/payroll-under-faults/README.md). A figure is a comparison with the rig's own books.

| Commit | Run | Result |
|---|---|---|
| `6bae5224` | `main.py` 91001, 91007 `--further`, 91004 `--token --gasless`, 91005 `--keys --token`: 12,116 commands | All 15 checks kept in each, after the first's judge was mended |
| `6bae5224` | `together.py 91002 --liars --wallets`, `91003 --frozen --wallets` | 902 figures right. A liar lost its seat after 31 s, and a dead operator of the upgraded network after 50. |
| `6bae5224` | `storm`, seed 91011 | **Failed:** 223 of 240 runs were never funded. Finding 4. |
| `6bae5224` | `main.py 91006 --move` | No verdict: the rig had spoiled its own record. |
| `628a8a8e` | `together.py 91008 --bureau 1 --no-faults`, a development build | A trial of the new story. Its only violations were its own: it compared the block of two listings. |
| `628a8a8e` | `together.py 91009 --bureau 4 --liars` | **Failed:** one firm's workers could never claim. Finding 2. The other 484 figures were right. |
| `628a8a8e` | The seven plays of `make powercut`, seed 91020 | Held |
| `584763e0` | `together.py 91010 --frozen --buckets --wallets` | 491 figures right, with a period paid after a later raise |
| `50d036e6` | `together.py 91012 --bureau 3 --buckets`; `main.py 91013 --token --keys`; `storm` 91011 again | 533 figures right; all checks kept; no violation |
| `50d036e6` | `main.py 91006 --move` | **Failed** three checks, by the stand-in's fault. See below. |
| `50d036e6` | `together.py 91014 --bureau 20 --no-faults` | **Failed** by the rig's data: two workers' names had the same words, which rightly raised a Check. |
| `b4229b0e` | The same | 3,385 commands, 3,494 figures right |
| `b4229b0e` | `together.py 91104 --bureau 20 --buckets`, on ten cores: 3,962 commands, 147 killed, 145 faults | 3,508 figures right |
| `b4229b0e` | `together.py 91101 --liars --wallets --buckets`, `91102 --frozen --buckets --wallets` | 928 figures right |
| `b4229b0e` | `main.py 91103 --token --gasless` | All checks kept |
| `b4229b0e` | `main.py 91006 --move` | **Failed** `once`, by a stale rule of the judge. With that replaced, the same record keeps all checks. |
| `b4229b0e` | `powercut`, seed 91120: three replicas, snapshots, final reads, old ledgers | Held |
| `b4229b0e` | The audit, seed 91201, on ten cores: 102,903 operations, 7,113 reads, 663 faults, 58 reorganizations and 11 liars | **Failed** `named`, and kept the other 14. Finding 8. |
| `eab07ded`, after the last fixes | `together.py 91301 --liars --wallets --buckets`, `91302 --frozen --buckets` | 928 figures right |

`--bureau 20` takes 20 firms and one of 1,000 from HR exports without addresses, through three paydays, to a quarter's figures. A third of the exports are workbooks that LibreOffice saved. It gives no `--yes`, one `--ignore 'Hire Date'`, and one `--accept leavers`.
About nine workers of each firm claim, without gas. Links are replaced, cut off, raced for by two keys, raced against their replacement, and voided by a handover. Five firms have an approver. Every firm has a hold, a reversal and a fresh start.

By hand, with scripts that are not in the repository:

- **Chromium, with its virtual authenticator.** A phone reached a payslip from before its claim 16 s after opening the link, with blocks of 1 s. A claim whose tab was closed while the relayer hung was finished with the passkey. Names stayed text on the page and in the export.
- **A real backup and restore** voided an open link, a replaced one and a lost claim. None came back with the new links.
- **An operator without its `[operator.bucket]`** refused its folder, and said why.

## Findings

| # | What happened | State |
|---|---|---|
| 1 | By reading: links followed from the signature of the firm's reader, and outlived a change of keys. So a key that should only read, or that had left, could take all unclaimed pay (N18, N20). | Fixed in `ee2ccac7`. The handover is played. That the reader cannot work a link out was only read. |
| 2 | A firm that was created while the registrar was down never got a quota, so the relayer refused every claim, with exit 8. | Since `5490fa5b`, exporting links asks again. A firm that exports none is still only warned. |
| 3 | By reading: a gateway never read a stopped connection while others kept up its backlog. The test had lost the assertion that it does. | Fixed in `e19ddabc`, with that assertion. No flood was run here. |
| 4 | In `storm` on three full cores, fundings did not end although the network was idle. | The same seed passed after `6e5843bd` gave the benchmark's employers their own calls to the ledger. That this was the cause is not proved. |
| 5 | By reading: connections that can wait notice silence after 300 s, against N43. | Open, in the README |
| 6 | A new reader voided all mailed links without a word. | It says so since `5bbd02f4`, which was not tried again. |
| 7 | With no fault, two commands at once of a worker without gas can exit 8, even two reads of payslips: about 15 times in 3,400 commands. | Open. A repeat works. |
| 8 | In the audit, no reader named a lying key node within the 6 s in which one was needed. Those answers were named later, and the first naming came 19 s after that time. | Open, and not played again. See below. |

The audit's own thread was 100% busy nearly throughout, and other runs shared its cores. Reads of those 6 s took a median of 58 s from their ninth answer to their end, and the longest read of all took 146 s of the 150 allowed.
That is how [an earlier fault of the audit](bugs/audit-forges-on-readers-thread.md) looked, but a slower SDK is not ruled out. It caught 47 of its 48 spoiled records, and missed the one for that very check.

## The rig's own faults

The plain play and `--move` had not run since their last rewriting.

| Fault | Mend |
|---|---|
| The plain play was judged by the first release's books, and crashed. | `b9b1d68e` |
| `--move` recorded its first hires in a list that a dismissal later changed. | `0aae3f0e` |
| Two spoilers crashed on the stand-in's output. A third changed only one of two copies of a file, and so was missed. | `ec1a08ef` |
| The stand-in's hires allowed any later rehire, so the employer's replay took everyone back. The real program's did not. | `8aee5309` |
| The judge forbade any pay after an abandoned run, which Y6 does not. | `d7d3cc22` excuses only a run that named another day. It compares names, so overlapping periods are not judged. |

Somebody else read the changes of the judge and its record, and found that they hold the promises.

## Changed tests

All successors are as strict, or their mechanism is gone: entries of accounts, replies' turns at the gate, and the Check for a later salary.
The exception was `crowding.rs`. It was first inverted, then lost finding 3's assertion, and is as strict again since `e19ddabc`.

Reading found no hole in the claim of a link, the joined check of a funding, salaries' days, permits' blocks, the shared signatures and siblings of votes, the joint check of tables' proofs, sealed buckets, or the waiting pad's timetable. The arithmetic of recovering signatures on lanes was not read.

## Not tried

`together.py` with full committees. Distance, loss and any load beyond 21 firms. A bucket on S3. A permit that outlives its block. A batch with a bad proof. A thousand claims in one day, against the relayer's budget. A Safe or a real phone.
Keys from `keygen --from`. `main.py --keys` without a token. `succession`, the mutants, `make conformance` and the simulator.
