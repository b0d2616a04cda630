# The journal

One entry for each key decision: the problem, the options with their numbers, and what we guessed wrong. An entry tells how things stood on its date.
[The docs](../docs/architecture.md) tell how they stand now.

## Bugs

Independent reviews of b897c52 found the first 84, and the rest were found while fixing those. The numbers are those of [the promises](../docs/promises.md).

| Bug | What happened | Promises | State |
|---|---|---|---|
| `lone-log-end` | A lone ledger whose log has lost its end starts, and replaces final blocks. | B1, B15, L1, L11 | Open |
| `index-gap` | A ready node serves an index with a hole, and runs a final transaction twice. | B1, L9, L11, L12 | Open |
| `torn-journal` | After a power cut, a node refuses to start. | L1, L12 | Open |
| `store-holes` | An operator with a damaged page loses values, says `complete`, and never copies them back. | B15, O6 | Open |
| `unreadable-row-exits-0` | Any caller can stop an operator that has a damaged page, and it exits with 0. | D1 | Open |
| `foreign-folder` | An operator takes another network's folder, and signs that network's roots. | B14 | Open |
| `up-lost-identity` | `up` invents a missing key, and ruins the network file. | D2, D5 | Open |
| `torn-network-file` | A failed write during `up` empties the network file. | B15, D5 | Open |
| `open-quote` | One `"` in a file drops every worker after it, and `pay` succeeds. | Y2 | Open |
| `cr-duplicates` | With CR line ends, a worker's second line is lost and reported as done. | Y2 | Open |
| `two-clerks` | One file, started under two run numbers at once, is paid twice. | Y4 | Open |
| `paid-twice` | An abandoned or old file is paid again without a question. | Y4, Y6 | Open |
| `abandoned-monthly-file` | The usual monthly file hides the warning about an abandoned run. | Y6 | Open |
| `only-20-named` | After an abandoned run, the clerk cannot learn who was paid. | Y6 | Open |
| `year-inside-run` | The rest of a run is booked in another tax year, or at other rates. | Y10, Y23 | Open |
| `negative-net` | Another client can make a net pay negative, and erase a debt. | Y14, Y15 | Open |
| `hire-undoes-dismissal` | A repeated `hire` takes back a worker who is dismissed meanwhile. | Y17 | Open |
| `hire-file-left-open` | The page takes back a worker who is dismissed while a hire file lies open, and says that nothing changed. | Y17 | Open |
| `referenced-advance-drawn-twice` | The page draws again an amount that was drawn with `--reference`. | C18 | Open |
| `drawn-advance-shown-as-refused` | The page says "refused" for an advance that was drawn. | C18 | Open |
| `refused-then-run` | A node refuses a transaction that it holds, and later runs it. | L9, L10 | Open |
| `stale-figures` | A replica says that it is stale, and the client shows its old figures as the present ones. | B13, C8, Y11 | Open |
| `dripped-body` | A body sent byte by byte costs any node 4 KB for each byte. | R23 | Open |
| `caller-memory` | One caller takes a ledger node past 4 GB, in six ways. | L16, R23 | Open |
| `unread-pongs` | A WebSocket that pings and never reads fills a node's memory. | R23 | Open |
| `unread-copies` | Streamed replies that nobody reads are not counted. | R23 | Open |
| `open-files` | Idle connections make replicas exit. | B10, L16, D1 | Open |
| `read-burst` | Honest reads on a busy machine cost gigabytes, which are never given back. | R23 | Open |
| `long-proof-replies` | Six bad operators add 2.5 GB to a key node. | B18, R23 | Open |
| `stranger-loads-blocks` | 48 short messages make a key node read one block 48 times at once. | R23 | Open |
| `block-2-53` | One bad key node keeps every SDK reader out. | R9, C15 | Open |
| `run-stuck` | A stranger's logs make an interrupted run impossible to finish, for good. | Y2 | Open |
| `gateway-gas` | A stranger with no account spends all of a gateway's gas. | R22 | Open |
| `public-lockout` | Two seconds of anonymous calls lock a public handle for minutes. | R17 | Open |
| `uncapped-tip` | A stranger's transfer makes a sender pay 500,000 times the usual fee. |  | Open |
| `employer-reads-advance` | An employer can read any single advance. | B16 | Open |
| `back-button-shows-payslip` | The browser's Back button restores a decrypted payslip. | C16 | Open |
| `tax-grant-in-part` | `grant-tax` says "refused", and has disclosed most of the file. | C4, Y20 | Open |
| `late-settlement` | A stranger can settle a request for an advance a year later. | C1 | Open |
| `kept-list-hash` | A kept list has only 176 bits of hash. | B6 | Open |
| `gateway-times-the-pay` | A gateway can tell a very large amount from an ordinary one. | B16 | Open |
| `treasury-denied` | An outage, a reorganization or any stranger makes the employer's own books "denied". | B9, C5, C10, Y11 | Open |
| `stale-denial` | The SDK confirms a gateway's false "denied" against a stale head. | R11, C5 | Open |
| `sdk-stale-app` | Behind a stale backend, the SDK calls a genuine application false. | L19 | Open |
| `rehire-locks-terms` | One worker who returns without credit stops the firm from raising its rates. | C5 | Open |
| `frozen-credit` | Any rise of a rate freezes every borrower's credit. | Y15 | Open |
| `headroom-without-credit` | A worker who cannot draw is told how much can still be drawn. |  | Open |
| `out-of-gas-as-refusal` | A dismissal fails with "no reason given" if an advance lands first. | C5, C7 | Open |
| `settle-gas` | With a larger key committee, an advance runs out of gas. | C7 | Open |
| `hire-repeat-refused` | A hire that meets its own repeat exits 4, though it is done. | C1, C5 | Open |
| `saved-unknown` | A saved operation is reported as never emitted. | O2 | Open |
| `status-passes` | `status` and `/readyz` say that all is well while nothing new can be answered. | R14, D4, D6 | Open |
| `dashboard-green-without-ledger` | The network's page is green while no block is sealed. |  | Open |
| `one-operator-blinds-the-dashboard` | A lying operator can hide its wrong votes, or blank the network's page. |  | Open |
| `stall-alert-needs-fast-scrapes` | At Prometheus's default interval, the alert for a stopped ledger does not fire. | D10 | Open |
| `bad-table-exit-code` | A mistake in a node's configuration exits with 1, not 3. | D1 | Open |
| `wrong-root` | The checker passes a checkpoint that contradicts every vote. |  | Open |
| `late-stamp` | A slow replica hides an early share from the checker. |  | Open |
| `signed-unchecked` | The checker passes values that were signed without the right. |  | Open |
| `no-endorsements` | With no endorsement on record, the checker's check of votes cannot fail. |  | Open |
| `damaged-length` | One flipped bit makes the checker drop the rest of a file in silence. |  | Open |
| `forgotten-want` | The checker calls a late answer to a cancelled request a leak. |  | Open |
| `slow-replica` | The checker calls an honest share a leak when replicas are slow. |  | Open |
| `ungated-flood` | One anonymous address stops new payslips at a gateway. | B19, R18 | Open |
| `screening-lock-out` | A stranger with free accounts keeps out auditors and old payslips. | R17, R19 | Open |
| `many-accounts` | One sender with many accounts holds up pay runs. | B10, L16 | Open |
| `large-blocks-stop-the-pages` | A stranger's large transactions make pays on the pages end as "unknown". | L16 | Open |
| `junk-freezes-reorg` | Junk freezes operators for 15 to 29 s in a reorganization. | Q6 | Open |
| `failover-behind-proxy` | A dead replica behind a proxy is never left. | C8 | Open |
| `shut-port` | A leader that nobody can reach stays leader. | B10, L4 | Open |
| `ledger-clock-jump` | Two seconds of a wrong clock on the ledger stop every read. | B13 | Open |
| `rotten-leader` | One bad bit at the leader keeps a new replica out for ever, in silence. | L3 | Open |
| `typo-for-good` | One mistyped number ends a firm's pay runs or tax years. |  | Open |
| `proofs-starve` | Without a quorum, a backlog makes checkpointed values unreadable. | O9 | Open |
| `slow-copy` | One slow liar holds a restarted operator for 45 to 86 s. | B18, O7 | Open |
| `payslip-replay` | A bad gateway puts old payslips ahead of new ones. | R18 | Open |
| `costly-lines` | Two bad gateways cost the Rust client 6 to 16 s for each payslip. | R11 | Open |
| `junk-before-salaries` | When no peer has the past, old junk goes ahead of every later salary. | Q6 | Open |
| `liar-sets-pace` | A liar with the only copy sets the pace. | O4 | Open |
| `second-failure` | A leader that freezes while a replica copies stops blocks for 16 s. | L4 | Open |
| `full-disk` | A lone node exits on a full disk, or ignores SIGTERM. | L5, L15, D1 | Open |
| `osaka-gas-cap` | By default, 60 workers cannot be hired under Ethereum's present cap on gas. | D11 | Open |
| `interrupted-sample` | After a badly timed Ctrl-C, `up --sample` fails from then on. | C1 | Open |
| `up-forgets-its-shape` | A plain `up` after `down` fails with replicas, or adds gateways without gas. | D5 | Open |

## Reads

| Entry | Date | Superseded? |
|---|---|---|
| [A quarter of payday, and two more ways to collapse](a-quarter-of-payday.md) | 2027-01-05 | |
| [A gateway that finishes before it begins](gate.md) | 2027-01-05 | |
| [Reads that wait without asking again](reads-that-cannot-collapse.md) | 2027-01-05 | Its account of overload is superseded by [gate](gate.md) and [a-quarter-of-payday](a-quarter-of-payday.md) |
| [Attacking the read path](attacking-the-read-path.md) | 2027-01-05 | |
| [One proof for a request](one-proof.md) | 2027-01-04 | |
| [A payslip in seven calls, and pages that do not age](cheap-payslips.md) | 2027-01-04 | |
| [Direct reads, and sharing a node's time](direct-reads.md) | 2027-01-04 | Superseded, but for reading without the ledger, by [reads-that-cannot-collapse](reads-that-cannot-collapse.md) |
| [Two bad gateways in under a second](hedged-reads.md) | 2027-01-04 | Superseded by [reads-that-cannot-collapse](reads-that-cannot-collapse.md) |
| [When a machine is short of cores](short-of-cores.md) | 2027-01-04 | Its rules for reads are superseded by [reads-that-cannot-collapse](reads-that-cannot-collapse.md) |
| [Gateways and the client](gateways.md) | 2027-01-04 | Superseded by [hedged-reads](hedged-reads.md), and then by [reads-that-cannot-collapse](reads-that-cannot-collapse.md) |
| [Key nodes: nothing left to do after finality](key-nodes.md) | 2027-01-04 | Its polls and queues are superseded by [reads-that-cannot-collapse](reads-that-cannot-collapse.md) |

## Operators

| Entry | Date | Superseded? |
|---|---|---|
| [An operator returns in seconds](catching-up.md) | 2027-01-05 | |
| [Attacking an operator's return](attacking-the-return.md) | 2027-01-05 | |
| [Strict priorities, and one kind of lane](lanes.md) | 2027-01-05 | |
| [Where an operator's time, disk and memory go](operator-costs.md) | 2027-01-05 | |
| [The operator's state, and reorganizations](operator.md) | 2027-01-04 | Its copying of the past is superseded by [catching-up](catching-up.md) |
| [Which operation goes next](scheduling.md) | 2027-01-04 | Partly superseded by [payslips-first](payslips-first.md), [best-effort](best-effort.md) and [lanes](lanes.md) |
| [Payslips, then statements and totals](payslips-first.md) | 2027-01-04 | Its order is superseded by [lanes](lanes.md) |
| [Deep chains and hot accounts](deep-chains.md) | 2027-01-04 | When a shortcut is taken is superseded by [lanes](lanes.md) |
| [Work that nobody paid for](best-effort.md) | 2027-01-04 | Its window is superseded by [best-effort-window](best-effort-window.md) |
| [A window that cannot jam, and copies of any size](best-effort-window.md) | 2027-01-04 | |
| [Overhead, and the highest rate of one machine](overhead.md) | 2027-01-04 | |

## The ledger

| Entry | Date | Superseded? |
|---|---|---|
| [The ledger: durable, on time, and no slower with age](ledger.md) | 2027-01-04 | Its mirrors are superseded by [replicating-the-ledger](replicating-the-ledger.md) |
| [A ledger that survives its leader](replicating-the-ledger.md) | 2027-01-04 | |
| [Replicas that half fail](replicas-that-half-fail.md) | 2027-01-04 | |
| [Nobody can hold up a block](sharing-the-producer.md) | 2027-01-04 | |
| [Sharing the ledger's port](sharing-the-ledgers-port.md) | 2027-01-04 | |
| [Following the ledger](following-the-ledger.md) | 2027-01-04 | |
| [Sending transactions, and repeating commands](sending.md) | 2027-01-04 | |

## Contracts and cryptography

| Entry | Date | Superseded? |
|---|---|---|
| [The contracts](contracts.md) | 2027-01-04 | Its gas and access list are superseded by [programs-and-grants](programs-and-grants.md) |
| [Programs, kept lists, permanent grants and quotas](programs-and-grants.md) | 2027-01-04 | |
| [Debts that outlast a pay, and runs that stop half way](debts-and-runs.md) | 2027-01-04 | |
| [Verifying the contracts, and each firm](verifying-contracts.md) | 2027-01-04 | |
| [The cipher: what each step costs, and why it is built so](cipher.md) | 2027-01-04 | Its proof for each handle is superseded by [one-proof](one-proof.md) |
| [Showing a sum without its parts](limb-sums.md) | 2027-01-04 | |
| [Cryptography in the browser](browser-cryptography.md) | 2027-01-04 | |

## Measuring

| Entry | Date | Superseded? |
|---|---|---|
| [The benchmark](benchmark.md) | 2027-01-04 | |
| [The baseline](baseline.md) | 2027-01-04 | |
| [Separate people, stalling gateways and pesterers](separate-people.md) | 2027-01-04 | Its time-outs are superseded by [hedged-reads](hedged-reads.md) |
| [Playing attacks in the benchmark](attacks.md) | 2027-01-04 | |
| [Scenarios that nobody wrote](odd-scenarios.md) | 2027-01-04 | |
| [Payday on many machines](many-machines.md) | 2027-01-04 | |
| [Running 37 processes, and leaving none behind](local-network.md) | 2027-01-04 | |

## Checks and reviews

| Entry | Date | Superseded? |
|---|---|---|
| [Faults and the checker](faults.md) | 2027-01-04 | |
| [Checking direct reads](checking-direct-reads.md) | 2027-01-04 | |
| [Checking the ported tests](checking-the-ported-tests.md) | 2027-01-05 | |
| [First use](first-use.md) | 2027-01-04 | |
| [The second review](second-review.md) | 2027-01-04 | |
| [The third review](third-review.md) | 2027-01-05 | |
