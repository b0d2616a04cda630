# The journal

One entry for each key decision: the problem, the options with their numbers, and what we guessed wrong. An entry tells how things stood on its date.
[The docs](../docs/architecture.md) tell how they stand now.

Tables, permits, spares and rosters reached this repository as one commit, `6bae5224`, since their own history was lost. The entries on them name steps of that history, such as `bca0601b` and `e6b84b8e`, which git does not have.

## Bugs

Independent reviews of b897c52 found the first 84, and later tests the rest. The numbers are those of [the promises](../docs/promises.md).

| Bug | What happened | Promises | State |
|---|---|---|---|
| [`lone-log-end`](bugs/lone-log-end.md) | A lone ledger whose log has lost its end starts, and replaces final blocks. | B1, B15, L1, L11 | Fixed |
| [`patience-outlasts-an-overload`](bugs/patience-outlasts-an-overload.md) | Reads slept for minutes after an overload had ended. |  | Fixed |
| [`restore-replays-checkpoints`](bugs/restore-replays-checkpoints.md) | After a ledger is restored, a stranger can record a lost block's checkpoint, and every operator halts for good. | B2, O5, O10 | Fixed |
| [`index-gap`](bugs/index-gap.md) | A ready node serves an index with a hole, and runs a final transaction twice. | B1, L9, L11, L12 | Fixed |
| [`torn-journal`](bugs/torn-journal.md) | After a power cut, a node refuses to start. | L1, L12 | Fixed |
| [`store-holes`](bugs/store-holes.md) | An operator with a damaged page loses values, says `complete`, and never copies them back. | B15, O6 | Fixed |
| [`unreadable-row-exits-0`](bugs/unreadable-row-exits-0.md) | Any caller can stop an operator that has a damaged page, and it exits with 0. | D1 | Fixed |
| [`foreign-folder`](bugs/foreign-folder.md) | An operator takes another network's folder, and signs that network's roots. | B14 | Fixed |
| [`up-lost-identity`](bugs/up-lost-identity.md) | `up` invents a missing key, and ruins the network file. | D2, D5 | Fixed |
| [`torn-network-file`](bugs/torn-network-file.md) | A failed write during `up` empties the network file. | B15, D5 | Fixed |
| [`open-quote`](bugs/open-quote.md) | One `"` in a file drops every worker after it, and `pay` succeeds. | Y2 | Fixed |
| [`cr-duplicates`](bugs/cr-duplicates.md) | With CR line ends, a worker's second line is lost and reported as done. | Y2 | Fixed |
| [`two-clerks`](bugs/two-clerks.md) | One file, started under two run numbers at once, is paid twice. | Y4 | Fixed |
| [`paid-twice`](bugs/paid-twice.md) | An abandoned or old file is paid again without a question. | Y4, Y6 | Fixed |
| [`abandoned-monthly-file`](bugs/abandoned-monthly-file.md) | The usual monthly file hides the warning about an abandoned run. | Y6 | Fixed |
| [`only-20-named`](bugs/only-20-named.md) | After an abandoned run, the clerk cannot learn who was paid. | Y6 | Fixed |
| [`year-inside-run`](bugs/year-inside-run.md) | The rest of a run is booked in another tax year, or at other rates. | Y10, Y23 | Fixed |
| [`columns-dropped`](bugs/columns-dropped.md) | Columns that hold money are ignored without a word. | Y2 | Fixed |
| [`second-salary`](bugs/second-salary.md) | A correction pays the whole salary again. | Y4 | Fixed |
| [`month-paid-twice`](bugs/month-paid-twice.md) | Each spelling of a month pays it once more. | Y4 | Fixed |
| [`staff-left-out`](bugs/staff-left-out.md) | Staff who are missing from a pay file are never named. | Y2 | Fixed |
| [`wrong-tax-year`](bugs/wrong-tax-year.md) | Pay for January is booked in the year before. | Y23 | Fixed |
| [`paid-from-nothing`](bugs/paid-from-nothing.md) | A run is "Paid" from an empty treasury. | Y11 | Fixed |
| [`pay-to-nobody`](bugs/pay-to-nobody.md) | An address without a key can be hired and paid. | Y18 | Fixed |
| [`split-amount`](bugs/split-amount.md) | An unquoted 1,250.50 pays a bonus of 1. | Y2 | Fixed |
| [`negative-net`](bugs/negative-net.md) | Another client can make a net pay negative, and erase a debt. | Y14, Y15 | Fixed |
| [`hire-undoes-dismissal`](bugs/hire-undoes-dismissal.md) | A repeated `hire` takes back a worker who is dismissed meanwhile. | Y17 | Fixed |
| [`hire-file-left-open`](bugs/hire-file-left-open.md) | The page takes back a worker who is dismissed while a hire file lies open, and says that nothing changed. | Y17 | Fixed |
| [`referenced-advance-drawn-twice`](bugs/referenced-advance-drawn-twice.md) | The page draws again an amount that was drawn with `--reference`. | C18 | Fixed |
| [`drawn-advance-shown-as-refused`](bugs/drawn-advance-shown-as-refused.md) | The page says "refused" for an advance that was drawn. | C18 | Fixed |
| [`refused-then-run`](bugs/refused-then-run.md) | A node refuses a transaction that it holds, and later runs it. | L9, L10 | Fixed |
| [`stale-figures`](bugs/stale-figures.md) | A replica says that it is stale, and the client shows its old figures as the present ones. | B13, C8, Y11 | Fixed |
| [`dripped-body`](bugs/dripped-body.md) | A body sent byte by byte costs any node 4 KB for each byte. | R23 | Fixed |
| [`caller-memory`](bugs/caller-memory.md) | One caller takes a ledger node past 4 GB, in six ways. | L16, R23 | Fixed |
| [`unread-pongs`](bugs/unread-pongs.md) | A WebSocket that pings and never reads fills a node's memory. | R23 | Fixed |
| [`unread-copies`](bugs/unread-copies.md) | Streamed replies that nobody reads are not counted. | R23 | Fixed |
| [`open-files`](bugs/open-files.md) | Idle connections make replicas exit. | B10, L16, D1 | Fixed |
| [`read-burst`](bugs/read-burst.md) | Honest reads on a busy machine cost gigabytes, which are never given back. | R23 | Fixed |
| [`long-proof-replies`](bugs/long-proof-replies.md) | Six bad operators add 2.5 GB to a key node. | B18, R23 | Fixed |
| [`stranger-loads-blocks`](bugs/stranger-loads-blocks.md) | 48 short messages make a key node read one block 48 times at once. | R23 | Fixed |
| [`block-2-53`](bugs/block-2-53.md) | One bad key node keeps every SDK reader out. | R9, C15 | Fixed |
| [`run-stuck`](bugs/run-stuck.md) | A stranger's logs make an interrupted run impossible to finish, for good. | Y2 | Fixed |
| [`gateway-gas`](bugs/gateway-gas.md) | A stranger with no account spends all of a gateway's gas. | R22 | Fixed |
| [`public-lockout`](bugs/public-lockout.md) | Two seconds of anonymous calls lock a public handle for minutes. | R17 | Fixed |
| [`uncapped-tip`](bugs/uncapped-tip.md) | A stranger's transfer makes a sender pay 500,000 times the usual fee. |  | Fixed |
| [`employer-reads-advance`](bugs/employer-reads-advance.md) | An employer can read any single advance. | B16 | Fixed |
| [`back-button-shows-payslip`](bugs/back-button-shows-payslip.md) | The browser's Back button restores a decrypted payslip. | C16 | Fixed |
| [`tax-grant-in-part`](bugs/tax-grant-in-part.md) | `grant-tax` says "refused", and has disclosed most of the file. | C4, Y20 | Fixed |
| [`late-settlement`](bugs/late-settlement.md) | A stranger can settle a request for an advance a year later. | C1 | Fixed |
| [`kept-list-hash`](bugs/kept-list-hash.md) | A kept list has only 176 bits of hash. | B6 | Fixed |
| [`gateway-times-the-pay`](bugs/gateway-times-the-pay.md) | A gateway can tell a very large amount from an ordinary one. | B16 | Fixed |
| [`treasury-denied`](bugs/treasury-denied.md) | An outage, a reorganization or any stranger makes the employer's own books "denied". | B9, C5, C10, Y11 | Fixed |
| [`stale-denial`](bugs/stale-denial.md) | The SDK confirms a gateway's false "denied" against a stale head. | R11, C5 | Fixed |
| [`sdk-stale-app`](bugs/sdk-stale-app.md) | Behind a stale backend, the SDK calls a genuine application false. | L19 | Fixed |
| [`rehire-locks-terms`](bugs/rehire-locks-terms.md) | One worker who returns without credit stops the firm from raising its rates. | C5 | Fixed |
| [`frozen-credit`](bugs/frozen-credit.md) | Any rise of a rate freezes every borrower's credit. | Y15 | Fixed |
| [`headroom-without-credit`](bugs/headroom-without-credit.md) | A worker who cannot draw is told how much can still be drawn. |  | Fixed |
| [`out-of-gas-as-refusal`](bugs/out-of-gas-as-refusal.md) | A dismissal fails with "no reason given" if an advance lands first. | C5, C7 | Fixed |
| [`settle-gas`](bugs/settle-gas.md) | With a larger key committee, an advance runs out of gas. | C7 | Fixed |
| [`hire-repeat-refused`](bugs/hire-repeat-refused.md) | A hire that meets its own repeat exits 4, though it is done. | C1, C5 | Fixed |
| [`saved-unknown`](bugs/saved-unknown.md) | A saved operation is reported as never emitted. | O2 | Fixed |
| [`status-passes`](bugs/status-passes.md) | `status` and `/readyz` say that all is well while nothing new can be answered. | R14, D4, D6 | Fixed |
| [`status-counts-the-wrong-node`](bugs/status-counts-the-wrong-node.md) | `status`, `/readyz` and the alerts count whichever node answers at a URL. | D4, D6, D10 | Fixed |
| [`status-counts-different-quorums`](bugs/status-counts-different-quorums.md) | `status` passes, and no alert fires, when the key nodes that are ready are not those that a gateway reaches. | D4, D10 | Fixed |
| [`silent-after-a-restore`](bugs/silent-after-a-restore.md) | When the ledger has gone back, `status` passes, nodes wait in silence, and the registrar never halts. | D4, D6 | Fixed |
| [`dashboard-green-without-ledger`](bugs/dashboard-green-without-ledger.md) | The network's page is green while no block is sealed. |  | Fixed |
| [`one-operator-blinds-the-dashboard`](bugs/one-operator-blinds-the-dashboard.md) | A lying operator can hide its wrong votes, or blank the network's page. |  | Fixed |
| [`stall-alert-needs-fast-scrapes`](bugs/stall-alert-needs-fast-scrapes.md) | At Prometheus's default interval, the alert for a stopped ledger does not fire. | D10 | Fixed |
| [`bad-table-exit-code`](bugs/bad-table-exit-code.md) | A mistake in a node's configuration exits with 1, not 3. | D1 | Fixed |
| [`wrong-root`](bugs/wrong-root.md) | The checker passes a checkpoint that contradicts every vote. |  | Fixed |
| [`late-stamp`](bugs/late-stamp.md) | A slow replica hides an early share from the checker. |  | Fixed |
| [`signed-unchecked`](bugs/signed-unchecked.md) | The checker passes values that were signed without the right. |  | Fixed |
| [`no-endorsements`](bugs/no-endorsements.md) | With no endorsement on record, the checker's check of votes cannot fail. |  | Fixed |
| [`damaged-length`](bugs/damaged-length.md) | One flipped bit makes the checker drop the rest of a file in silence. |  | Fixed |
| [`forgotten-want`](bugs/forgotten-want.md) | The checker calls a late answer to a cancelled request a leak. |  | Fixed |
| [`slow-replica`](bugs/slow-replica.md) | The checker calls an honest share a leak when replicas are slow. |  | Fixed |
| [`ungated-flood`](bugs/ungated-flood.md) | One anonymous address stops new payslips at a gateway. | B19, R18 | Fixed |
| [`screening-lock-out`](bugs/screening-lock-out.md) | A stranger with free accounts keeps out auditors and old payslips. | R17, R19 | Fixed |
| [`many-accounts`](bugs/many-accounts.md) | One sender with many accounts holds up pay runs. | B10, L16 | Fixed |
| [`large-blocks-stop-the-pages`](bugs/large-blocks-stop-the-pages.md) | A stranger's large transactions make pays on the pages end as "unknown". | L16 | Fixed |
| [`junk-freezes-reorg`](bugs/junk-freezes-reorg.md) | Junk freezes operators for 15 to 29 s in a reorganization. | Q6 | Fixed |
| [`failover-behind-proxy`](bugs/failover-behind-proxy.md) | A dead replica behind a proxy is never left. | C8 | Fixed |
| [`shut-port`](bugs/shut-port.md) | A leader that nobody can reach stays leader. | B10, L4 | Fixed |
| [`mute-leader-stays`](bugs/mute-leader-stays.md) | A leader whose replies are lost or late stays leader. | B10, B13, L4 | Fixed |
| [`ledger-clock-jump`](bugs/ledger-clock-jump.md) | Two seconds of a wrong clock on the ledger stop every read. | B13 | Fixed |
| [`stale-read-at-a-follower`](bugs/stale-read-at-a-follower.md) | A figure was read as of an earlier final block. | B13, L14 | Fixed |
| [`sdk-backlog-slows-itself`](bugs/sdk-backlog-slows-itself.md) | A backlog of reads in the SDK grew until they timed out. | | Fixed |
| [`rotten-leader`](bugs/rotten-leader.md) | One bad bit at the leader keeps a new replica out for ever, in silence. | L3 | Fixed |
| [`typo-for-good`](bugs/typo-for-good.md) | One mistyped number ends a firm's pay runs or tax years. |  | Fixed |
| [`proofs-starve`](bugs/proofs-starve.md) | Without a quorum, a backlog makes checkpointed values unreadable. | O9 | Fixed |
| [`slow-copy`](bugs/slow-copy.md) | One slow liar holds a restarted operator for 45 to 86 s. | B18, O7 | Fixed |
| [`payslip-replay`](bugs/payslip-replay.md) | A bad gateway puts old payslips ahead of new ones. | R18 | Fixed |
| [`costly-lines`](bugs/costly-lines.md) | Two bad gateways cost the Rust client 6 to 16 s for each payslip. | R11 | Fixed |
| [`junk-before-salaries`](bugs/junk-before-salaries.md) | When no peer has the past, old junk goes ahead of every later salary. | Q6 | Fixed |
| [`liar-sets-pace`](bugs/liar-sets-pace.md) | A liar with the only copy sets the pace. | O4 | Fixed |
| [`second-failure`](bugs/second-failure.md) | A leader that freezes while a replica copies stops blocks for 16 s. | L4 | Fixed |
| [`full-disk`](bugs/full-disk.md) | A lone node exits on a full disk, or ignores SIGTERM. | L5, L15, D1 | Fixed |
| [`osaka-gas-cap`](bugs/osaka-gas-cap.md) | By default, 60 workers cannot be hired under Ethereum's present cap on gas. | D11 | Fixed |
| [`interrupted-sample`](bugs/interrupted-sample.md) | After a badly timed Ctrl-C, `up --sample` fails from then on. | C1 | Fixed |
| [`up-forgets-its-shape`](bugs/up-forgets-its-shape.md) | A plain `up` after `down` fails with replicas, or adds gateways without gas. | D5 | Fixed |
| [`absent-key-node`](bugs/absent-key-node.md) | One key node that stays away at set-up keeps the key from being made. |  | Fixed |
| [`asked-again`](bugs/asked-again.md) | The checker let one outcome stand for every time that a public value was asked for. |  | Fixed |
| [`audit-forges-on-readers-thread`](bugs/audit-forges-on-readers-thread.md) | The audit's lying key nodes held up the readers who were to name them. |  | Fixed |
| [`block-size-rounds-down`](bugs/block-size-rounds-down.md) | Strangers had three times their budget of old blocks read. |  | Fixed |
| [`buried-vote`](bugs/buried-vote.md) | An operator could vote wrongly and leave no evidence. |  | Partly fixed |
| [`call-memory`](bugs/call-memory.md) | One free `eth_call` of six bytes took 560 MB. |  | Fixed |
| [`checkpoints-over-cap`](bugs/checkpoints-over-cap.md) | With 35 operators or more, a backlog of checkpoints passed Ethereum's cap on gas. |  | Fixed |
| [`checks-outlive-timeout`](bugs/checks-outlive-timeout.md) | A silent wallet held a read for ever, whatever its time-out. |  | Fixed |
| [`claim-loses-its-place`](bugs/claim-loses-its-place.md) | A stranger at a worker's address kept its advance from being signed. |  | Fixed |
| [`codeless-check`](bugs/codeless-check.md) | The SDK handed on false signatures when it asked a backend from before the deployment. |  | Fixed |
| [`copies-ahead`](bugs/copies-ahead.md) | Copies of one payslip's call stood ahead of everyone else's answers. |  | Fixed |
| [`correction-unannounced`](bugs/correction-unannounced.md) | The page offered to pay a corrected file as a new run, and did not say that its workers had been paid. |  | Fixed |
| [`crowded-out-members`](bugs/crowded-out-members.md) | Strangers' idle connections at the followers stopped blocks. |  | Fixed |
| [`cut-off-lingers`](bugs/cut-off-lingers.md) | WebSockets that were cut off kept their room, and one address shut everyone out of a ledger node. |  | Fixed |
| [`damaged-finalized-mark`](bugs/damaged-finalized-mark.md) | One flipped bit on a key node's disk raises a false alarm at every start. |  | Fixed |
| [`dearest-batch`](bugs/dearest-batch.md) | A pay batch could need more gas than the command line gave it. |  | Fixed |
| [`denial-reverses-the-queue`](bugs/denial-reverses-the-queue.md) | In a backlog, one denied read made the SDK open the oldest reads last, and they timed out. |  | Fixed |
| [`deploy-never-ends`](bugs/deploy-never-ends.md) | `veilpay deploy` waited for ever, and `fund` and `quota` gave the wrong exit codes. |  | Fixed |
| [`deployed-nothing`](bugs/deployed-nothing.md) | After a reorganization, `veilpay deploy` said "Deployed" and had created no contract. |  | Fixed |
| [`deposit-during-a-run`](bugs/deposit-during-a-run.md) | While a run was unfinished, a new deposit was taken for the repeat of an old one. |  | Fixed |
| [`dismissal-shows-advances`](bugs/dismissal-shows-advances.md) | An employer could read a worker's advances for a ten-thousandth of their sum. |  | Partly fixed |
| [`done-in-a-dropped-block`](bugs/done-in-a-dropped-block.md) | A command said "that was done" of a block that a reorganization had dropped. |  | Fixed |
| [`down-after-done`](bugs/down-after-done.md) | `abandon`, `dismiss`, `revoke` and `create` could exit 4 or 6 after taking effect. |  | Fixed |
| [`ends-with-code-1`](bugs/ends-with-code-1.md) | A node could end by itself with code 1, where D1 allows only 3 and 7. |  | Partly fixed |
| [`excused-unresolved`](bugs/excused-unresolved.md) | Too few key nodes or gateways excused handles that were never accepted. |  | Fixed |
| [`few-peers-read-all`](bugs/few-peers-read-all.md) | An operator that few peers answered read the whole ledger before it voted. |  | Fixed |
| [`foreign-file-paid-again`](bugs/foreign-file-paid-again.md) | A file that a wallet with random signatures had paid was paid again unasked. |  | Fixed |
| [`fork-hides-a-grant`](bugs/fork-hides-a-grant.md) | A backend on an abandoned fork made a client call an allowed reader denied. |  | Fixed |
| [`free-sponsors`](bugs/free-sponsors.md) | Where anyone's work is covered, a stranger can hold up payslips. |  | Open |
| [`gate-hog`](bugs/gate-hog.md) | One address could fill a gateway's gate, and delay or keep out every read but payslips. |  | Fixed |
| [`health-charged-to-seat`](bugs/health-charged-to-seat.md) | A stranger's calls on a shared connection counted as a member's. |  | Fixed |
| [`idle-ledger-stalls-a-search`](bugs/idle-ledger-stalls-a-search.md) | While a ledger makes no block, a read that must search for its lists waited, and a true denial still does. |  | Partly fixed |
| [`insiders-debt`](bugs/insiders-debt.md) | One tenant's reads kept out other tenants' during a backlog. |  | Fixed |
| [`junk-operands-first`](bugs/junk-operands-first.md) | A returning operator fetched the operands of junk before a salary. |  | Fixed |
| [`late-address`](bugs/late-address.md) | A request that started over waited behind the flood of whoever had brought it first. |  | Fixed |
| [`cut-off-operators-misjudge-handles`](bugs/cut-off-operators-misjudge-handles.md) | With operators cut off from the ledger, a dropped operation was `accepted`, and a saved one `unknown`. | B13, L19 | Fixed |
| [`ledger-exit-codes`](bugs/ledger-exit-codes.md) | A ledger node ended with 1 on a bad configuration, and on finding that its final blocks were wrong. | D1, L13 | Fixed |
| [`ledger-failure-blames-gateway`](bugs/ledger-failure-blames-gateway.md) | The SDK named an honest gateway as a liar whenever the ledger failed a call. |  | Fixed |
| [`left-out-bonus-unchecked`](bugs/left-out-bonus-unchecked.md) | The rest of a run was "done", and nobody heard of a bonus that had counted as zero. |  | Fixed |
| [`liars-spoil-batches`](bugs/liars-spoil-batches.md) | Four lying key nodes made every read cost four times the work. |  | Fixed |
| [`long-chain-places`](bugs/long-chain-places.md) | One sponsor could keep every other's long sum serial. |  | Fixed |
| [`long-replies-to-gateways`](bugs/long-replies-to-gateways.md) | A bad node could make a gateway hold 32 MB for each look-up or claim. |  | Fixed |
| [`long-searches`](bugs/long-searches.md) | One connection's searches kept every other caller's waiting past its time-out. |  | Fixed |
| [`long-timeout-fires`](bugs/long-timeout-fires.md) | A very long time-out ended a read at once. |  | Fixed |
| [`look-up-hog`](bugs/look-up-hog.md) | One caller could take all of a gateway's look-ups of handles. |  | Fixed |
| [`lost-raft-files`](bugs/lost-raft-files.md) | A replica did not start without one of its consensus files, and three without any replaced final blocks. |  | Fixed |
| [`lost-seats`](bugs/lost-seats.md) | A key node's seat cannot be replaced, and after five are lost nothing can be opened. |  | Fixed |
| [`new-pay-taken-for-a-rest`](bugs/new-pay-taken-for-a-rest.md) | A clerk who asked for new pay was told "done" by a run that paid an old period. |  | Fixed |
| [`newcomer-hides-a-rest`](bugs/newcomer-hides-a-rest.md) | A tax year ended although a worker was still owed pay for it. |  | Fixed |
| [`no-room-ends-raw-receipts`](bugs/no-room-ends-raw-receipts.md) | After one overload of the ledger, a node never asked for raw receipts again. |  | Fixed |
| [`old-blocks-push-out-marks`](bugs/old-blocks-push-out-marks.md) | A bad gateway made a key node forget new payslips. |  | Fixed |
| [`old-twin-taken-for-done`](bugs/old-twin-taken-for-done.md) | Behind a stale backend, a sender called a transaction final that it had never landed. |  | Fixed |
| [`oldest-stream-takes-all`](bugs/oldest-stream-takes-all.md) | One stranger's stream kept every later one from being served. |  | Fixed |
| [`other-periods-run`](bugs/other-periods-run.md) | A clerk was told "done" by a run that had paid the same file for another period. |  | Fixed |
| [`own-app-disowned`](bugs/own-app-disowned.md) | `deployApp` succeeded, and then called its own app not genuine. |  | Fixed |
| [`page-stuck-behind-logs`](bugs/page-stuck-behind-logs.md) | After a stranger's logs, an open employer's page never showed another change. |  | Fixed |
| [`page-reads-not-repeated`](bugs/page-reads-not-repeated.md) | A stale backend made the review of a pay file fail, and could hide a rejected amount. | D11 | Fixed |
| [`page-stays-at-a-damaged-replica`](bugs/page-stays-at-a-damaged-replica.md) | A page that began at a replica with a damaged block never asked the others. | C8, C15 | Fixed |
| [`paid-on-each-call`](bugs/paid-on-each-call.md) | A stranger who hung up and called again had one request paid for again and again. |  | Fixed |
| [`parked-refill`](bugs/parked-refill.md) | A sponsor whose bucket refills faster than one slot can release many times its quota ahead of payslips. |  | Partly fixed |
| [`poor-gateway-lockout`](bugs/poor-gateway-lockout.md) | Once strangers had spent their tenth, a reader without a quota never got its turn. | Q1, R17 | Fixed |
| [`promoted-payslip`](bugs/promoted-payslip.md) | A payslip that was paid for late waited behind all other requests. |  | Fixed |
| [`pruned-dealings`](bugs/pruned-dealings.md) | A ledger that pruned old receipts took the key with them. |  | Fixed |
| [`rehired-before-final`](bugs/rehired-before-final.md) | The page said "Hired" of a returning worker before that was final. |  | Fixed |
| [`rejected-on-a-gateways-word`](bugs/rejected-on-a-gateways-word.md) | The network's page said that a good input counts as zero, because a gateway said so. |  | Fixed |
| [`replays-at-an-operator`](bugs/replays-at-an-operator.md) | A bad gateway can have served payslips computed ahead of new ones at an operator that returns. |  | Partly fixed |
| [`resumed-hire-forgets-its-first-batch`](bugs/resumed-hire-forgets-its-first-batch.md) | A resumed hire ended well although a reorganization had dropped its first batch. | C18 | Fixed |
| [`rest-of-another-run`](bugs/rest-of-another-run.md) | With two abandoned runs, "the rest" was paid for the wrong one. |  | Fixed |
| [`restart-in-a-rush`](bugs/restart-in-a-rush.md) | An operator that restarts in a long rush takes over a minute to vote. |  | Fixed |
| [`running-copy`](bugs/running-copy.md) | A replica did not start on a copy of its running folder. |  | Fixed |
| [`same-address-flood`](bugs/same-address-flood.md) | A flood of calls slows the payslips of readers at its own address. |  | Partly fixed |
| [`same-address-lockout`](bugs/same-address-lockout.md) | An attacker who fills a node shuts out the callers at its own address. |  | Partly fixed |
| [`search-outlives-timeout`](bugs/search-outlives-timeout.md) | A read that searched for its lists did not end at its time-out. |  | Fixed |
| [`shared-buffer-credit`](bugs/shared-buffer-credit.md) | A stranger with two addresses could push a node's account past its ceiling. |  | Fixed |
| [`shared-nats`](bugs/shared-nats.md) | Two operators on one NATS server voted on each other's results. |  | Fixed |
| [`short-of-gas`](bugs/short-of-gas.md) | An operator that could afford some checkpoints recorded none. |  | Fixed |
| [`silent-standstill`](bugs/silent-standstill.md) | Replicas that needed a person logged no error. |  | Fixed |
| [`skipped-bonus-unchecked`](bugs/skipped-bonus-unchecked.md) | `pay` said "done before, as the file says" of a bonus that counted as zero. |  | Fixed |
| [`slow-ledger-start`](bugs/slow-ledger-start.md) | A key node whose ledger answers slowly keeps starting over, and never gets its key. |  | Fixed |
| [`sponsorship-cancelled`](bugs/sponsorship-cancelled.md) | `sponsorApp` returned normally when its transaction was cancelled. |  | Fixed |
| [`stale-backend-disowns`](bugs/stale-backend-disowns.md) | One call to a stale backend made a client say that a network, a key, an app or a quota was not there. |  | Fixed |
| [`stale-backend-hides-a-stall`](bugs/stale-backend-hides-a-stall.md) | Behind a stale backend, a lost transaction was never sent again. |  | Fixed |
| [`stale-backend-refuses`](bugs/stale-backend-refuses.md) | Behind a stale backend, a deposit that was done exited 4, and a funded account had no gas. |  | Fixed |
| [`stale-proposal-stall`](bugs/stale-proposal-stall.md) | A replica on an old copy applied a block that was never committed, and never became ready again. |  | Fixed |
| [`stale-views`](bugs/stale-views.md) | A busy WebSocket kept old blocks in a ledger node's memory, at no charge. |  | Fixed |
| [`statement-replay`](bugs/statement-replay.md) | A bad gateway's replays kept an employer from reading its statements. |  | Fixed |
| [`stranger-backlog`](bugs/stranger-backlog.md) | Key nodes answered a stranger's old requests too slowly for the audit to pass. |  | Fixed |
| [`stuffed-block-hides-a-grant`](bugs/stuffed-block-hides-a-grant.md) | With viem's plain `http`, a stranger's logs kept a reader from finding its own list. |  | Fixed |
| [`stuffed-block-hides-an-old-grant`](bugs/stuffed-block-hides-an-old-grant.md) | A stranger's logs kept a reader from finding any list that was granted before them. |  | Fixed |
| [`subscriber-keeps-blocks`](bugs/subscriber-keeps-blocks.md) | Subscribers that read slowly kept gigabytes of old blocks, at no charge. |  | Fixed |
| [`taken-before-final`](bugs/taken-before-final.md) | The page said "You have already taken 1 advance" of one that a reorganization could still drop. |  | Fixed |
| [`third-batch-proof`](bugs/third-batch-proof.md) | A handle that only its third batch had recorded could not be proved. |  | Fixed |
| [`tip-held-low`](bugs/tip-held-low.md) | On a ledger that wanted a tip above 10 gwei, no transaction ever landed. |  | Fixed |
| [`too-few-want-a-payslip`](bugs/too-few-want-a-payslip.md) | After an operator's restart, a payslip could wait for the whole rush. |  | Fixed |
| [`two-authorities`](bugs/two-authorities.md) | A node with a `ca` in its file did not start if `--ca` or `VEILPAY_CA` was set too. |  | Fixed |
| [`one-trusted-endpoint`](bugs/one-trusted-endpoint.md) | By default, whoever ran the deployer's ledger endpoint could have had any value opened. | R1, R24 | Fixed |
| [`secrets-in-the-clear`](bugs/secrets-in-the-clear.md) | By default, credentials and the replicas' secret crossed the network unencrypted. | R25 | Fixed |
| [`call-at-a-replaced-block`](bugs/call-at-a-replaced-block.md) | A backend on another fork could have answered a key node's access check. | R1, R24 | Fixed |
| [`hung-disk-key-node`](bugs/hung-disk-key-node.md) | A key node whose disk hung stopped answering 43 minutes later. |  | Fixed |
| [`proxies-and-addresses`](bugs/proxies-and-addresses.md) | A plain nginx, a host with two addresses and a renewed certificate each cut callers off. |  | Fixed |
| [`unaffordable-tip`](bugs/unaffordable-tip.md) | A stranger who raised the suggested tip stopped accounts that had little money. |  | Fixed |
| [`unbounded-connections`](bugs/unbounded-connections.md) | A client opened a connection for every call in flight, and ran out of ports or files. |  | Fixed |
| [`uncharged-searches`](bugs/uncharged-searches.md) | Each running search held up to 1.7 GiB that no account counted. |  | Fixed |
| [`wallet-time-counts`](bugs/wallet-time-counts.md) | A reader who was slow to sign a second time was told that the read had timed out. |  | Fixed |
| [`wants-without-turns`](bugs/wants-without-turns.md) | Operators heard of one firm's read only after all of another's backlog. |  | Fixed |
| [`witness-drops-operators`](bugs/witness-drops-operators.md) | One slow reply made the witness give up on an operator. |  | Fixed |
| [`worn-connections`](bugs/worn-connections.md) | Honest HTTP/2 callers filled a node by staying connected. |  | Fixed |
| [`last-rejection-hides-others`](bugs/last-rejection-hides-others.md) | A run was finished, and the page never named a bonus that had counted as zero. |  | Fixed |
| [`partial-totals-unmarked`](bugs/partial-totals-unmarked.md) | The page showed and exported the totals of a part of a run as that run's totals. |  | Fixed |
| [`pay-file-left-open`](bugs/pay-file-left-open.md) | The page paid a salary of zero, and said "final", if that salary was rejected while the file lay open. |  | Fixed |
| [`proof-timed-as-inclusion`](bugs/proof-timed-as-inclusion.md) | The benchmark counted a worker's proof of cover as the ledger's delay. |  | Fixed |
| [`rejected-before-final`](bugs/rejected-before-final.md) | The page told an employer to make up for a bonus whose batch could still be dropped. |  | Fixed |
| [`stale-reply-unmarked`](bugs/stale-reply-unmarked.md) | A replica that caught up during a call gave what it had read before as the present state. |  | Fixed |
| [`unread-searches`](bugs/unread-searches.md) | 16 searches that were never read took a ledger past 2 GiB. |  | Fixed |
| [`abandoned-rest-hides-a-pay`](bugs/abandoned-rest-hides-a-pay.md) | Once a rest was abandoned too, a worker who had had it under another name was paid it again. | Y6 | Fixed |
| [`new-pay-booked-as-a-rest`](bugs/new-pay-booked-as-a-rest.md) | After a period was abandoned twice, what a clerk called new pay used up a worker's rest. |  | Fixed |
| [`salary-rejected-meanwhile`](bugs/salary-rejected-meanwhile.md) | A salary that was rejected between a run's check and its pay was paid as $0 for ever. | Y24 | Fixed |
| [`anvil-unknown-block-is-a-refusal`](bugs/anvil-unknown-block-is-a-refusal.md) | A stale backend made commands exit with "refused", even for a deposit that was done. |  | Fixed |
| [`created-firm-without-its-sponsor`](bugs/created-firm-without-its-sponsor.md) | `payroll create` said "done", and the firm never got its employer's quota. |  | Fixed |
| [`poor-funder-is-unknown`](bugs/poor-funder-is-unknown.md) | `fund` with too little money said "outcome unknown", for ever. |  | Fixed |
| [`registrar-undoes-a-set-quota`](bugs/registrar-undoes-a-set-quota.md) | Anyone's request could replace a quota that had just been set by hand. |  | Fixed |
| [`revoke-over-the-gas-cap`](bugs/revoke-over-the-gas-cap.md) | Under Ethereum's cap on gas, a firm of 200 could never revoke a tax authority's access. |  | Fixed |
| [`stale-backend-refuses-a-funded-account`](bugs/stale-backend-refuses-a-funded-account.md) | A backend that had not seen an account's gas money got its transaction refused. |  | Fixed |
| [`dropped-correction-counts-as-checked`](bugs/dropped-correction-counts-as-checked.md) | After a reorganization, every later run paid a rejected salary as $0 and said "done". |  | Fixed |
| [`salary-in-lost-history`](bugs/salary-in-lost-history.md) | A rejected salary that was paid before is paid as $0 again if the ledger cannot show its input. | Y24 | Fixed |
| [`dropped-abandonment-counts-as-checked`](bugs/dropped-abandonment-counts-as-checked.md) | After a dropped abandonment, every later run paid a rejected salary as $0 and said "done". | Y24 | Fixed |
| [`checker-blames-a-killed-rival-file`](bugs/checker-blames-a-killed-rival-file.md) | The payroll's fault test could call a right pay wrong. |  | Fixed |
| [`nats-paths`](bugs/nats-paths.md) | An operator looked for its NATS files in the working folder, and restarted itself for ever without them. |  | Fixed |
| [`up-discards-settings`](bugs/up-discards-settings.md) | `down` and `up` erased edits to `node.toml`, and forgot the network's pace. | D5 | Fixed |
| [`worker-that-delivers-nothing`](bugs/worker-that-delivers-nothing.md) | An operator whose workers only sent heartbeats passed for one that computes. | D4, D6, D10 | Fixed |
| [`restore-resends-lost-transactions`](bugs/restore-resends-lost-transactions.md) | After a ledger is restored, a lost grant can be brought back without its revocation. | Y22 | Fixed |
| [`up-hangs`](bugs/up-hangs.md) | `veilpay up` waited in silence on a ledger that refused all receipts. |  | Fixed |
| [`slow-disks-no-leader`](bugs/slow-disks-no-leader.md) | Replicas on slow disks held one failed election after another. |  | Fixed |
| [`frozen-leader`](bugs/frozen-leader.md) | A leader whose file system froze never handed over. |  | Fixed |
| [`funded-but-empty`](bugs/funded-but-empty.md) | `veilpay fund` said "Funded" and sent nothing, just after an account had spent its gas. |  | Fixed |
| [`status-says-down`](bugs/status-says-down.md) | `veilpay status` called a healthy ledger down if it allowed five calls a second. | D4 | Fixed |
| [`pages-give-up-before-finality`](bugs/pages-give-up-before-finality.md) | Where finality takes over two minutes, the pages could never open totals or take a first advance. |  | Fixed |
| [`usual-advance-outlives-the-state`](bugs/usual-advance-outlives-the-state.md) | On a slow link, a worker could not draw an amount that they had often drawn before. |  | Fixed |
| [`earlier-error-hides-rejected-bonuses`](bugs/earlier-error-hides-rejected-bonuses.md) | An earlier error on the pay card hid the rejected bonuses that abandoning a run names. |  | Fixed |
| [`all-withheld-blames-a-change`](bugs/all-withheld-blames-a-change.md) | Where all pay is withheld, `advance 0` blamed a change of terms. |  | Fixed |
| [`grant-denied-to-employer`](bugs/grant-denied-to-employer.md) | `grant-auditor` and `grant-tax` told the employer that it may not read its own sums. | C5 | Fixed |
| [`held-up-opposite`](bugs/held-up-opposite.md) | A held-up `dismiss` or `hire --rehire` undid a later command that had said "done". | C1, Y16 | Fixed |
| [`negative-headroom-named`](bugs/negative-headroom-named.md) | A refused advance named a negative amount that could be drawn. |  | Fixed |
| [`quota-before-final`](bugs/quota-before-final.md) | `quota request` exited 0 before the quota was final. | C2 | Fixed |
| [`rest-promised-in-vain`](bugs/rest-promised-in-vain.md) | A stopped `pay` promised that the same command does the rest, and it did not. |  | Fixed |
| [`status-believes-a-stale-head`](bugs/status-believes-a-stale-head.md) | One stale backend made `veilpay status` call a healthy network down. |  | Fixed |
| [`large-pay-file-outlives-final-state`](bugs/large-pay-file-outlives-final-state.md) | On a slow link, the page could not review a pay for 500 workers. |  | Fixed |
| [`rehire-done-over-a-dismissal`](bugs/rehire-done-over-a-dismissal.md) | `hire --rehire` said "done before" of a worker whom a held-up dismissal had just removed. |  | Fixed |
| [`status-outwaits-a-short-rollback`](bugs/status-outwaits-a-short-rollback.md) | `veilpay status` waited until a ledger that had gone back was as high again, and passed. |  | Fixed |
| [`tls-replicas-keep-dead-connections`](bugs/tls-replicas-keep-dead-connections.md) | Over TLS, connections that went silent stopped the ledger for good. | L4 | Fixed |
| [`rate-limit-counts-as-lost-history`](bugs/rate-limit-counts-as-lost-history.md) | Two refused reads let a rejected salary be paid as $0 with a "done". |  | Fixed |
| [`status-forgets-ahead-after-one-error`](bugs/status-forgets-ahead-after-one-error.md) | One failed read decided what `veilpay status` said. |  | Fixed |
| [`status-takes-stale-for-sealing`](bugs/status-takes-stale-for-sealing.md) | Behind a stale backend, `veilpay status` passed a ledger that sealed nothing. |  | Fixed |
| [`salary-check-repeats-whole-block`](bugs/salary-check-repeats-whole-block.md) | One stale backend stopped payday, or let a rejected salary through. |  | Fixed |
| [`page-review-never-ends-on-a-thin-link`](bugs/page-review-never-ends-on-a-thin-link.md) | On a very slow link, the page never finished reviewing a large file. |  | Fixed |
| [`reload-hides-an-abandoned-runs-bonus`](bugs/reload-hides-an-abandoned-runs-bonus.md) | After a reload, the page never named the rejected bonus of an abandoned run. |  | Fixed |
| [`status-trips-a-rate-limit`](bugs/status-trips-a-rate-limit.md) | `veilpay status` used up a provider's allowance, and called the ledger down. |  | Fixed |
| [`replaced-salary-in-lost-logs`](bugs/replaced-salary-in-lost-logs.md) | A past pay of $0 was not named once its salary was replaced and its logs were pruned. |  | Fixed |
| [`wrong-width-is-zero`](bugs/wrong-width-is-zero.md) | An input with the wrong number of limbs passed `checkInputs`, and counted as zero. |  | Fixed |
| [`checker-blames-a-pay-that-sent-nothing`](bugs/checker-blames-a-pay-that-sent-nothing.md) | The payroll's fault test laid a killed command's payments to a later one. |  | Fixed |
| [`show-not-final`](bugs/show-not-final.md) | `payroll show` counts payments that a reorganization may yet drop. | B13 | Fixed |
| [`deposit-dropped`](bugs/deposit-dropped.md) | A second equal deposit adds nothing, and exits 0. | Y8, Y11 | Fixed |
| [`stale-tax-statement`](bugs/stale-tax-statement.md) | A tax authority reads an outdated year, with no date. | Y20 | Fixed |
| [`take-another`](bugs/take-another.md) | "Take another" drew an amount that had been corrected. |  | Fixed |
| [`no-request-on-record`](bugs/no-request-on-record.md) | A worker was told that nobody had asked, when an outsider had read their pay. |  | Fixed |
| [`false-revocation`](bugs/false-revocation.md) | Revoking a mistyped address looked like success. | Y22 | Fixed |
| [`sample-auditor`](bugs/sample-auditor.md) | A real firm was offered an auditor whose key is public. | Y20 | Fixed |
| [`everyday-faults-of-the-pages`](bugs/everyday-faults-of-the-pages.md) | The pages fail with real wallets and hosts, print a worker's credit, and speak to programmers. | C18 | Fixed |
| [`stop-hides-pay`](bugs/stop-hides-pay.md) | Stop returns to the file picker in silence, and everyone is paid. | C18 | Fixed |
| [`disk-error-exits-3`](bugs/disk-error-exits-3.md) | A passing disk error ended a node with the code for a bad configuration. | D1 | Fixed |
| [`snapshot-of-block-0`](bugs/snapshot-of-block-0.md) | With a large genesis, an empty replica took the same snapshot for ever. | L7, L8 | Fixed |
| [`half-failed-leader`](bugs/half-failed-leader.md) | An operator's leader that was cut off kept its healthy standby from working. | O15 | Fixed |
| [`one-pack-a-minute`](bugs/one-pack-a-minute.md) | A segment that no peer had was given up one pack a minute. | O4, O5 | Fixed |
| [`unfit-while-sealing`](bugs/unfit-while-sealing.md) | A good chain was refused if it was sealing a block. |  | Fixed |
| [`worker-taken-for-a-total`](bugs/worker-taken-for-a-total.md) | A quoted line that said "total" was skipped. | Y2 | Fixed |
| [`resized-before-the-key`](bugs/resized-before-the-key.md) | A key committee that changes its size before there is a key never makes one, or makes one that three bad seats know. | B7, R16, D3 | Fixed |
| [`add-up-skips-checks`](bugs/add-up-skips-checks.md) | A worker's later lines escape the review. | N26 | Fixed |
| [`anyone-reads-a-private-value`](bugs/anyone-reads-a-private-value.md) | a value that was granted to the reader whom all share opened to any stranger. | B6, R1 | Fixed |
| [`approver-bonus-in-cents`](bugs/approver-bonus-in-cents.md) | a bonus of $25 read as 2500. |  | Fixed |
| [`approver-publishes-salaries`](bugs/approver-publishes-salaries.md) | the second approver could make any salary public. | Y19, B16 | Fixed |
| [`approver-shown-false-total`](bugs/approver-shown-false-total.md) | an approver was shown $25 and signed $2,500. |  | Fixed |
| [`approver-shown-no-raise`](bugs/approver-shown-no-raise.md) | an approver was shown no salary, and signed $9,000. | N16 | Fixed |
| [`approver-signs-a-rehire`](bugs/approver-signs-a-rehire.md) | an approver signed a return that it had not asked for. | N16, Y17 | Fixed |
| [`approver-signs-a-second-withdrawal`](bugs/approver-signs-a-second-withdrawal.md) | a spent reference was signed again. | N31, N16 | Fixed |
| [`approver-signs-any-expiry`](bugs/approver-signs-any-expiry.md) | an approval could last a century. | Y6 | Fixed |
| [`archive-blip-unready-for-good`](bugs/archive-blip-unready-for-good.md) | one failed read of the archive left a node unready until its restart. |  | Fixed |
| [`asset-that-returns-false`](bugs/asset-that-returns-false.md) | an ERC-20 that pays and returns false could be deposited and never withdrawn. | T7, T1 | Fixed |
| [`auditor-export-drops-warnings`](bugs/auditor-export-drops-warnings.md) | an auditor's export lacked the screen's warnings. |  | Fixed |
| [`backlog-past-the-timeout-serves-nobody`](bugs/backlog-past-the-timeout-serves-nobody.md) | once a backlog was as old as its readers' time-out, nobody was served. | B19 | Fixed |
| [`backup-deletes-a-folder`](bugs/backup-deletes-a-folder.md) | `backup --to` deleted any subfolder named `index`. |  | Fixed |
| [`backup-hangs-at-its-start`](bugs/backup-hangs-at-its-start.md) | a backup waited for ever if the ledger died between its first two calls. | C6 | Fixed |
| [`backup-is-never-refilled`](bugs/backup-is-never-refilled.md) | a key node never copied its dealing key to a new backup disk. | R13 | Fixed |
| [`backup-named-snapshot-ends-the-log`](bugs/backup-named-snapshot-ends-the-log.md) | a copy named `snapshot` replaced the live block log. | L1, B1 | Fixed |
| [`balance-loses-collected-pay`](bugs/balance-loses-collected-pay.md) | collected pay was in neither line. | B13, T8 | Fixed |
| [`call-ignores-overrides`](bugs/call-ignores-overrides.md) | `eth_call` ignored a state override. |  | Fixed |
| [`cancel-at-another-firm-says-done`](bugs/cancel-at-another-firm-says-done.md) | a proposal was cancelled at the wrong firm. | Y6, C2 | Fixed |
| [`consent-typo-ends-the-firm`](bugs/consent-typo-ends-the-firm.md) | one wrong digit in a consent handed a firm to a reader that nobody had. | T7, N18 | Fixed |
| [`corrected-clock-still-throttles`](bugs/corrected-clock-still-throttles.md) | a clock that was wrong for a moment made gateways strangers for good. | B19 | Fixed |
| [`currency-column`](bugs/currency-column.md) | Euros beside a column of currencies are paid as dollars. | N28 | Fixed |
| [`cut-amount-before-note`](bugs/cut-amount-before-note.md) | An unquoted 1,250.50 before a note pays $1. | N26 | Fixed |
| [`cut-off-leader-keeps-callers`](bugs/cut-off-leader-keeps-callers.md) | a large leader that lost NATS kept its callers. | O15, D4 | Fixed |
| [`deposits-share-an-allowance`](bugs/deposits-share-an-allowance.md) | deposits at the same time took each other's allowance. | C5, N39 | Fixed |
| [`dismiss-file-ignores-names`](bugs/dismiss-file-ignores-names.md) | A file of dismissals is not reviewed. |  | Fixed |
| [`dismiss-review-hides-stranger`](bugs/dismiss-review-hides-stranger.md) | A stranger in a file of dismissals shows only after approval. |  | Fixed |
| [`down-waits-for-ever`](bugs/down-waits-for-ever.md) | `down` hung while the supervisor was paused. | D5 | Fixed |
| [`drain-test-lengthened`](bugs/drain-test-lengthened.md) | the test of a draining backlog was lengthened after it failed. |  | Fixed |
| [`dropped-backup-keeps-a-fresh-key`](bugs/dropped-backup-keeps-a-fresh-key.md) | without `backup`, a key node went on with a key that its identity could not restore. | R13 | Fixed |
| [`dry-run-false-yes`](bugs/dry-run-false-yes.md) | A dry run passes a file that the command refuses. | N27 | Fixed |
| [`employer-blocks-collect`](bugs/employer-blocks-collect.md) | an employer could pay a worker until it could not collect. | T8, N35 | Fixed |
| [`employer-uses-up-a-workers-calls`](bugs/employer-uses-up-a-workers-calls.md) | an employer could use up a worker's relayed calls. | T8 | Fixed |
| [`every-read-leaks-memory`](bugs/every-read-leaks-memory.md) | Under Node, every read of the SDK leaks about 17 KB. | C6 | Fixed |
| [`export-formula-after-semicolon`](bugs/export-formula-after-semicolon.md) | A name becomes a formula after a semicolon. |  | Fixed |
| [`false-gaps`](bugs/false-gaps.md) | A late payment makes the next period look like a gap. |  | Fixed |
| [`first-segment-away-stops-a-start`](bugs/first-segment-away-stops-a-start.md) | a node did not start while its archive was not mounted. | N57 | Fixed |
| [`foreign-currency-format`](bugs/foreign-currency-format.md) | A cell shown in francs is paid as dollars. | N28 | Fixed |
| [`forgiven-overruns`](bugs/forgiven-overruns.md) | what 9e6c53dc forgives had never been played by a hostile sender. |  | Fixed |
| [`full-backup-voids-a-refresh`](bugs/full-backup-voids-a-refresh.md) | while a backup disk was full, each refresh dealt to the old key. | N66 | Fixed |
| [`full-disk-floods-the-backup`](bugs/full-disk-floods-the-backup.md) | a key node with a full disk wrote a new key to its backup every second. |  | Fixed |
| [`full-lone-node-serves-no-reads`](bugs/full-lone-node-serves-no-reads.md) | a lone node that restarted on a full disk answered nobody. | L5 | Fixed |
| [`fund-restart-races`](bugs/fund-restart-races.md) | two restarts added up. | N31 | Fixed |
| [`gasless-spends-do-not-take-turns`](bugs/gasless-spends-do-not-take-turns.md) | of several gasless spends only one went through. | N36 | Fixed |
| [`grant-ignores-the-checksum`](bugs/grant-ignores-the-checksum.md) | a grant went to a mistyped address. | C2 | Fixed |
| [`heartbeats-refill-the-lanes`](bugs/heartbeats-refill-the-lanes.md) | with remote workers, other work passed payslips without limit. | R18 | Fixed |
| [`held-run-old-salary`](bugs/held-run-old-salary.md) | A corrected salary releases a held run at the old one. | Y3 | Fixed |
| [`held-up-recovery-address`](bugs/held-up-recovery-address.md) | a held-up choice of recovery address replaced a later one. | Y28, C22, C2 | Fixed |
| [`hidden-rows`](bugs/hidden-rows.md) | Rows that a filter hides are paid, or dismissed. | N28 | Fixed |
| [`hire-at-a-colleagues-address`](bugs/hire-at-a-colleagues-address.md) | A newcomer at a colleague's address is called hired. | N28 | Fixed |
| [`hung-archive-stops-the-network`](bugs/hung-archive-stops-the-network.md) | reads of a hung archive took every thread of the ledger. | N64, L16 | Fixed |
| [`hung-disk-keeps-the-lead`](bugs/hung-disk-keeps-the-lead.md) | a leader whose disk hung kept its standby out. | D4, O15 | Fixed |
| [`hung-disk-stops-a-key-node`](bugs/hung-disk-stops-a-key-node.md) | a key node whose backup disk hung answered nothing. | N61 | Fixed |
| [`late-withdraw-says-done`](bugs/late-withdraw-says-done.md) | `withdraw` exited 0 during a change's delay, and the change went on. | C2 | Fixed |
| [`later-fee-is-not-told`](bugs/later-fee-is-not-told.md) | a withdrawal did not tell of a fee that the ERC-20 had begun to take. | T4, N2, N38 | Fixed |
| [`ledger-blip-ends-a-wait`](bugs/ledger-blip-ends-a-wait.md) | An outage of three seconds ends a wait of sixty. | N46, B13 | Fixed |
| [`lone-node-exits-on-a-full-disk`](bugs/lone-node-exits-on-a-full-disk.md) | a lone node exited if the disk filled while it made its index. | L15, L5 | Fixed |
| [`long-header-stalls`](bugs/long-header-stalls.md) | A long header keeps the reader busy. |  | Fixed |
| [`lost-archive-stops-backups`](bugs/lost-archive-stops-backups.md) | a backup could never be updated once its source had lost its archive. | N55 | Fixed |
| [`member-writes-into-status`](bugs/member-writes-into-status.md) | a member could send terminal codes through `status`. | D4, R9 | Fixed |
| [`merged-cells`](bugs/merged-cells.md) | A bonus merged over three workers is paid to the first. | N28 | Fixed |
| [`move-ignores-timeout`](bugs/move-ignores-timeout.md) | `moveTokens` runs past its `timeoutMs`. | N46, C6 | Fixed |
| [`moved-node-gets-its-old-url-back`](bugs/moved-node-gets-its-old-url-back.md) | the refresh that ended a move registered the old URL again. | R9 | Fixed |
| [`name-check-is-lost`](bugs/name-check-is-lost.md) | A column of staff numbers turns the check of names off. | N26 | Fixed |
| [`nats-password-is-logged`](bugs/nats-password-is-logged.md) | a login in the NATS URL was logged, and never sent. |  | Fixed |
| [`network-contract-is-paid`](bugs/network-contract-is-paid.md) | a contract of the network was hired and paid. |  | Fixed |
| [`new-grant-is-denied`](bugs/new-grant-is-denied.md) | A reader is denied a grant that its endpoint has yet to see. | N45, C5 | Fixed |
| [`new-sponsor-ends-relaying`](bugs/new-sponsor-ends-relaying.md) | changing a firm's sponsor stopped gasless workers. | T8, N35 | Fixed |
| [`no-gas-called-sent`](bugs/no-gas-called-sent.md) | A transaction that was refused for want of gas is called sent. | N46, C15 | Fixed |
| [`no-ytd-anywhere-after-recovery`](bugs/no-ytd-anywhere-after-recovery.md) | a recovered worker could not see the year's sums on the page. |  | Fixed |
| [`notes-and-exports`](bugs/notes-and-exports.md) | Notes are dropped, and an exported name comes back changed. | N28 | Fixed |
| [`off-cycle-bonus-unchecked`](bugs/off-cycle-bonus-unchecked.md) | A huge off-cycle bonus gets no Check. |  | Fixed |
| [`off-cycle-other-period`](bugs/off-cycle-other-period.md) | a reference was taken for other days. | Y2, Y3 | Fixed |
| [`old-folder-starts-silently`](bugs/old-folder-starts-silently.md) | a lone ledger on an old copy of its folder replaced final blocks. | L2 | Fixed |
| [`old-payslip-is-not-relayed`](bugs/old-payslip-is-not-relayed.md) | earlier payslips needed gas after a recovery. | Y18 | Fixed |
| [`old-payslip-needs-its-block`](bugs/old-payslip-needs-its-block.md) | an old net pay did not open once its block's receipts were pruned. | R12, B13 | Fixed |
| [`old-viem-reads-latest`](bugs/old-viem-reads-latest.md) | With an older viem, the SDK reads the newest block for the final one. | N47, T4 | Fixed |
| [`one-caller-shuts-a-mirror`](bugs/one-caller-shuts-a-mirror.md) | one address made others' transactions at a mirror wait five seconds. | L16 | Fixed |
| [`one-wei-ends-relaying`](bugs/one-wei-ends-relaying.md) | one wei stopped a worker. | N22, T8 | Fixed |
| [`ordinary-files-refused`](bugs/ordinary-files-refused.md) | Six ordinary files are refused. | N28 | Fixed |
| [`other-threshold-says-done`](bugs/other-threshold-says-done.md) | `add` with another `--threshold` said that all was as asked. | C2 | Fixed |
| [`oversized-create-accepted`](bugs/oversized-create-accepted.md) | a creation with too much code was accepted and dropped, every time. |  | Fixed |
| [`partial-totals-look-complete`](bugs/partial-totals-look-complete.md) | a part of a run looked like all of it. | Y10 | Fixed |
| [`payee-learns-gross`](bugs/payee-learns-gross.md) | a payee learned the pay of a worker who was paid alone. | T9, B16 | Fixed |
| [`payee-wallet-deployed-later`](bugs/payee-wallet-deployed-later.md) | a payee whose address became a contract wallet was credited, and blocked a handover. | N29, N18 | Fixed |
| [`payslip-redirects-an-advance`](bugs/payslip-redirects-an-advance.md) | opening a payslip could redirect another signer's advance. | C4 | Fixed |
| [`pending-over-the-gas-cap`](bugs/pending-over-the-gas-cap.md) | a stranger's credits put a worker's pay beyond the relayer's gas. | T5, N22, N47 | Fixed |
| [`period-dates-not-checked`](bugs/period-dates-not-checked.md) | January's file is paid for February, though its dates say January. | N26 | Fixed |
| [`placeholder-on-payslip`](bugs/placeholder-on-payslip.md) | The reader's own words reach a payslip. | N28 | Fixed |
| [`raft-bad-sector-stops-a-replica`](bugs/raft-bad-sector-stops-a-replica.md) | an unreadable file in `raft/` ended every start. | N57 | Fixed |
| [`raise-file-silently-renames`](bugs/raise-file-silently-renames.md) | A file of raises renames workers without a word. |  | Fixed |
| [`read-only-backup-not-restored`](bugs/read-only-backup-not-restored.md) | a read-only backup could not be restored. | L22 | Fixed |
| [`recovered-cli-read-needs-gas`](bugs/recovered-cli-read-needs-gas.md) | a year's sums needed gas after a recovery. |  | Fixed |
| [`recovery-address-without-a-key`](bugs/recovery-address-without-a-key.md) | a spare that could never act was taken. | N19, Y28, N29 | Fixed |
| [`recovery-leaves-tokens`](bugs/recovery-leaves-tokens.md) | a worker who recovered a lost key got none of its tokens back. |  | Fixed |
| [`recovery-loses-year-to-date`](bugs/recovery-loses-year-to-date.md) | new payslips had no year to date after a recovery. | N19 | Fixed |
| [`refresh-ends-gasless-advances`](bugs/refresh-ends-gasless-advances.md) | a refresh of the key nodes failed gasless advances. | M7 | Fixed |
| [`relayer-pays-for-copies`](bugs/relayer-pays-for-copies.md) | the relayer paid for copies of a call. | C22 | Fixed |
| [`repeated-reverse-takes-the-correction`](bugs/repeated-reverse-takes-the-correction.md) | a repeated `reverse` took back the correction. | C1, Y27 | Fixed |
| [`repeated-upgrade-ignores-its-delay`](bugs/repeated-upgrade-ignores-its-delay.md) | `network upgrade` said "Upgraded" and kept the first run's delay. | C2 | Fixed |
| [`replicas-cannot-restore`](bugs/replicas-cannot-restore.md) | three replicas could not start from a backup. | B15, L22 | Fixed |
| [`restart-asks-for-what-it-refuses`](bugs/restart-asks-for-what-it-refuses.md) | a restart could not be approved. | N31 | Fixed |
| [`restart-misses-its-figure`](bugs/restart-misses-its-figure.md) | the treasury was not what the command said. | N31, C2 | Fixed |
| [`restart-publishes-the-treasury`](bugs/restart-publishes-the-treasury.md) | anyone could work out the treasury from the ledger. | Y25, Y19, B16 | Fixed |
| [`restart-reference-counts-twice`](bugs/restart-reference-counts-twice.md) | one reference moved money twice. | Y7 | Fixed |
| [`restore-deletes-a-sibling`](bugs/restore-deletes-a-sibling.md) | `restore --data ledger.new` deleted `ledger.unfinished`. | B15 | Fixed |
| [`restore-hides-a-lost-segment`](bugs/restore-hides-a-lost-segment.md) | `restore` passed a copy that lacked its last log file. | L11, L22 | Fixed |
| [`restore-loses-the-key`](bugs/restore-loses-the-key.md) | a restore to before a change of key nodes left nothing that could be decrypted. | B15 | Fixed |
| [`restore-makes-a-dropped-fork-final`](bugs/restore-makes-a-dropped-fork-final.md) | a restore made blocks final that a reorganization had dropped. | B11 | Fixed |
| [`restore-revives-a-revoked-grant`](bugs/restore-revives-a-revoked-grant.md) | a revoked auditor read again after a restore. | Y22 | Fixed |
| [`restore-runs-a-cancelled-change`](bugs/restore-runs-a-cancelled-change.md) | a change of members that had been called off was carried out after a restore. | M3 | Fixed |
| [`restored-replica-takes-clients`](bugs/restored-replica-takes-clients.md) | commands went to a replica that had been restored and started alone. | B1, C2, L13 | Fixed |
| [`returning-process-takes-the-lead`](bugs/returning-process-takes-the-lead.md) | an empty standby deposed a healthy leader. | D11 | Fixed |
| [`reused-reference-misleads`](bugs/reused-reference-misleads.md) | the page listed pay that a used reference would skip. |  | Fixed |
| [`reversed-payslips-look-alike`](bugs/reversed-payslips-look-alike.md) | a reversed payslip looked like its correction. |  | Fixed |
| [`rotten-backup-passes`](bugs/rotten-backup-passes.md) | `backup` exited 0 on a copy that `restore` refused. | L22 | Fixed |
| [`salary-column-refused`](bugs/salary-column-refused.md) | A right salary column refuses itemised or off-cycle pay. | N26 | Fixed |
| [`sdk-never-resends`](bugs/sdk-never-resends.md) | The SDK does not send a dropped transaction again. | C15 | Fixed |
| [`sdk-pays-any-tip`](bugs/sdk-pays-any-tip.md) | The SDK pays whatever tip the endpoint suggests. | N42 | Fixed |
| [`seated-newcomer-cannot-restart`](bugs/seated-newcomer-cannot-restart.md) | a newcomer without `url` exited with code 3. | M4 | Fixed |
| [`second-firm-is-the-first`](bugs/second-firm-is-the-first.md) | a second company got the first one. | C2, C15 | Fixed |
| [`second-upgrade-loses-a-deposit`](bugs/second-upgrade-loses-a-deposit.md) | a deposit made with the file of a second upgrade added nothing. | C11 | Fixed |
| [`send-exits-6-after-a-collect`](bugs/send-exits-6-after-a-collect.md) | a spend that had collected pay said that nothing was sent. | C4 | Fixed |
| [`short-pause-ends-a-balance`](bugs/short-pause-ends-a-balance.md) | A pause of eight blocks ends a read of a balance. | N46, N36 | Fixed |
| [`signature-ends-in-0-or-1`](bugs/signature-ends-in-0-or-1.md) | some hardware wallets could not spend through a relayer. | N22 | Fixed |
| [`single-hire-salary-unchecked`](bugs/single-hire-salary-unchecked.md) | One hire at a hundred salaries gets no Check. |  | Fixed |
| [`slow-clock-spins-a-spend`](bugs/slow-clock-spins-a-spend.md) | a slow clock made a gasless spend wait out its time-out. | N22, C4, C5 | Fixed |
| [`slow-clock-stops-relaying`](bugs/slow-clock-stops-relaying.md) | a slow clock kept the SDK from spending through a relayer. | N22, N46 | Fixed |
| [`slow-key-nodes`](bugs/slow-key-nodes.md) | five key nodes that lacked cores all sealed the same reads. | B19 | Fixed |
| [`slow-link-gets-no-backup`](bugs/slow-link-gets-no-backup.md) | a ledger with large blocks could not be backed up over a slow link. | L22 | Fixed |
| [`small-workbook-bombs`](bugs/small-workbook-bombs.md) | A small workbook keeps the reader busy. |  | Fixed |
| [`spend-shows-a-bound`](bugs/spend-shows-a-bound.md) | the number of a spend's transactions showed a range for its amount. | T3, Y25 | Fixed |
| [`stale-reverse-prompt`](bugs/stale-reverse-prompt.md) | an open question reversed the correction. |  | Fixed |
| [`stale-websocket`](bugs/stale-websocket.md) | a mirror that was cut off answered on WebSockets with no mark. | L14, N54 | Fixed |
| [`statements-over-the-gas-cap`](bugs/statements-over-the-gas-cap.md) | a firm that had paid 80 times in a year got no statements. | N11, D11 | Fixed |
| [`status-misses-a-damaged-replica`](bugs/status-misses-a-damaged-replica.md) | `status` called a replica with a damaged log ready. | D4 | Fixed |
| [`status-passes-a-foreign-replica`](bugs/status-passes-a-foreign-replica.md) | `status` called a node of another chain ready, and exited 0 or 6 at random. | D4 | Fixed |
| [`stolen-reader-blocks-its-removal`](bugs/stolen-reader-blocks-its-removal.md) | a stolen reader key could cancel each handover. | Y19 | Fixed |
| [`stranger-buries-credits`](bugs/stranger-buries-credits.md) | a stranger could bury anybody's pending money. | T5 | Fixed |
| [`stranger-spends-a-firms-quota`](bugs/stranger-spends-a-firms-quota.md) | a stranger's deposits were charged to the employer's quota. | Q4, Q8 | Fixed |
| [`stranger-stalls-payday`](bugs/stranger-stalls-payday.md) | deposits of $0 stopped a firm's payday. | Q6, B17, T5 | Fixed |
| [`stuck-refresh-cannot-be-repeated`](bugs/stuck-refresh-cannot-be-repeated.md) | a refresh that could not end blocked every later one. | M7 | Fixed |
| [`swapped-replace-says-done`](bugs/swapped-replace-says-done.md) | `replace NEW=OLD` said that all was as asked. | C2 | Fixed |
| [`tax-copy-never-outdated`](bugs/tax-copy-never-outdated.md) | the page never called a tax copy out of date. |  | Fixed |
| [`taxes-count-held-pay`](bugs/taxes-count-held-pay.md) | held pay was shown as paid. | Y20 | Fixed |
| [`terms-swaps-names`](bugs/terms-swaps-names.md) | A file of raises swaps two workers' names. |  | Fixed |
| [`token-ignores-a-false-firm`](bugs/token-ignores-a-false-firm.md) | a mistyped firm made `token send` pay in another token. | C12, T4 | Fixed |
| [`token-of-a-token`](bugs/token-of-a-token.md) | a confidential token passed for an ERC-20. | C5 | Fixed |
| [`turns-test-narrowed`](bugs/turns-test-narrowed.md) | a firm gained turns by mixing narrow and wide reads, and the test of that was narrowed. |  | Fixed |
| [`two-row-header`](bugs/two-row-header.md) | "Annual" above "Salary" is dropped as a title. | N28 | Fixed |
| [`undoing-a-change-says-done`](bugs/undoing-a-change-says-done.md) | removing the newcomer of a change under way said that all was as asked. |  | Fixed |
| [`unknown-kind-sends-tokens`](bugs/unknown-kind-sends-tokens.md) | `moveTokens` made a transfer for any kind that it did not know. | N46, N47, T4 | Fixed |
| [`unreadable-dealing-key-called-lost`](bugs/unreadable-dealing-key-called-lost.md) | a dealing key with the wrong mode was called lost. |  | Fixed |
| [`up-forgets-the-named-token`](bugs/up-forgets-the-named-token.md) | `up` replaced the token in network.toml with test dollars. | D5 | Fixed |
| [`up-says-a-dead-network-is-up`](bugs/up-says-a-dead-network-is-up.md) | `up` exited 0 with the ledger dead. | C2 | Fixed |
| [`up-waits-on-old-damage`](bugs/up-waits-on-old-damage.md) | one bad byte in an old block kept `up` waiting. | N57 | Fixed |
| [`url-override-is-ignored`](bugs/url-override-is-ignored.md) | `[urls]` had no effect until the first change. |  | Fixed |
| [`use-token-ignores-payees`](bugs/use-token-ignores-payees.md) | a corrected payee was ignored. | C2, N32 | Fixed |
| [`veiltest-passes-a-lost-balance`](bugs/veiltest-passes-a-lost-balance.md) | The guide's test passes a contract that forgets `allowThis`. |  | Fixed |
| [`wallet-worker-is-not-relayed`](bugs/wallet-worker-is-not-relayed.md) | a contract wallet's pay could not be spent without gas. | N20, N22, N35 | Fixed |
| [`windows-code-page`](bugs/windows-code-page.md) | A name with an accent refuses a file in a Windows code page. | N28 | Fixed |
| [`workbook-shows-another-amount`](bugs/workbook-shows-another-amount.md) | A cell pays another amount than it shows. | N28 | Fixed |
| [`workbook-skips-checks`](bugs/workbook-skips-checks.md) | A workbook is paid unasked where its CSV gets a Check. | N26 | Fixed |
| [`workbook-styles-take-all-memory`](bugs/workbook-styles-take-all-memory.md) | A workbook of 5 KB takes gigabytes. |  | Fixed |
| [`worker-above-header`](bugs/worker-above-header.md) | The upper of two lists is dropped as titles. | N28, Y2 | Fixed |
| [`worker-passed-over`](bugs/worker-passed-over.md) | A worker without an address is skipped as a total. | N28 | Fixed |
| [`year-statements-vanish`](bugs/year-statements-vanish.md) | Open year-end statements disappear without a word. |  | Fixed |
| [`ytd-counts-reversed-pay`](bugs/ytd-counts-reversed-pay.md) | a paid payslip counted reversed pay. |  | Fixed |
| [`ytd-lost-on-new-payslips-after-recovery`](bugs/ytd-lost-on-new-payslips-after-recovery.md) | the page showed no year to date after a recovery. |  | Fixed |
| [`besu-backend-behind`](bugs/besu-backend-behind.md) | A Besu backend that is one block behind ends a command. | D11, L19 | Fixed |
| [`geth-pruned-state-ends-a-payslip`](bugs/geth-pruned-state-ends-a-payslip.md) | A late payslip fails on geth. | B9, R12, D11 | Fixed |
| [`unlisted-method-ends-payslips`](bugs/unlisted-method-ends-payslips.md) | A proxy's refusal of a method is taken for a missing block. | D11 | Fixed |
| [`approver-address-off-screen`](bugs/approver-address-off-screen.md) | A request's recipient runs off a phone's screen. |  | Fixed |
| [`benchmark-sends-unlike-clients`](bugs/benchmark-sends-unlike-clients.md) | the benchmark's employers sent as no shipped client does. |  | Fixed |
| [`catalog-bad-sector-loops`](bugs/catalog-bad-sector-loops.md) | an unreadable sector of the catalog restarted an operator for ever. | O16 | Fixed |
| [`change-drops-evidence`](bugs/change-drops-evidence.md) | the next exhibit erased older evidence from the disk. | R10, B15 | Fixed |
| [`colleague-as-spare-dead-end`](bugs/colleague-as-spare-dead-end.md) | A colleague who is named as the spare key cannot take over on the pages. |  | Fixed |
| [`collected-zero-after-reload`](bugs/collected-zero-after-reload.md) | A repeated collection says "$0.00 collected". |  | Fixed |
| [`contract-wallet-money-unreachable`](bugs/contract-wallet-money-unreachable.md) | An employer with a contract wallet cannot reach its own money on the pages. |  | Fixed |
| [`contract-words-for-workers`](bugs/contract-words-for-workers.md) | A worker is shown the contract's refusal. |  | Fixed |
| [`grant-tax-misses-a-recovered-worker`](bugs/grant-tax-misses-a-recovered-worker.md) | a grant left out a recovered worker's earlier pay. | C2, Y20 | Fixed |
| [`grant-tax-skips-the-approver`](bugs/grant-tax-skips-the-approver.md) | the first run of grant-tax disclosed a year at once. | Y19 | Fixed |
| [`leaver-reversal-unwarned`](bugs/leaver-reversal-unwarned.md) | A leaver's payment is reversed with no warning. |  | Fixed |
| [`linked-values-folder-is-unlinked`](bugs/linked-values-folder-is-unlinked.md) | an operator deleted the link to its large disk. | N60 | Fixed |
| [`lone-mark-pays-for-nothing`](bugs/lone-mark-pays-for-nothing.md) | a quota paid for work that stayed best effort. | Q2 | Fixed |
| [`move-forgets-references`](bugs/move-forgets-references.md) | a deposit that was repeated after a move counted again. | Y7, C1 | Fixed |
| [`move-forgives-a-deficit`](bugs/move-forgives-a-deficit.md) | a move turned a treasury below zero into zero. |  | Fixed |
| [`move-hides-a-tax-read`](bugs/move-hides-a-tax-read.md) | a worker's page left out reads of its pay from before a move. | N70 | Fixed |
| [`move-loses-statement-lines`](bugs/move-loses-statement-lines.md) | statements of a moved firm had only the gross and the taxes. |  | Fixed |
| [`move-pays-half-month-twice`](bugs/move-pays-half-month-twice.md) | a move ignored periods named like 2027-02-a. | Y29 | Fixed |
| [`move-races-a-clerk`](bugs/move-races-a-clerk.md) | a dismissal and a salary cut during a move were lost. | C2, Y16, N21 | Fixed |
| [`move-revives-an-ended-limit`](bugs/move-revives-an-ended-limit.md) | a limit that was ended while a move waited came back. |  | Fixed |
| [`move-takes-a-day-decades-ahead`](bugs/move-takes-a-day-decades-ahead.md) | a mistyped year ended a firm's ordinary pay. |  | Fixed |
| [`moved-firm-denies-earlier-pay`](bugs/moved-firm-denies-earlier-pay.md) | a moved firm told a worker that it had no pay in an earlier year. | C5 | Fixed |
| [`moved-firm-handed-over`](bugs/moved-firm-handed-over.md) | after a move and a handover nobody got statements. | Y22 | Fixed |
| [`moved-firm-still-pays`](bugs/moved-firm-still-pays.md) | the old address went on hiring and paying. | Y29 | Fixed |
| [`operator-deletes-a-folder`](bugs/operator-deletes-a-folder.md) | an operator deleted any `values/` in its data folder. |  | Fixed |
| [`pad-unchecked-after-restarts`](bugs/pad-unchecked-after-restarts.md) | a report said that the pad was paid in full, and had measured none. |  | Fixed |
| [`page-denies-recovered-taxes`](bugs/page-denies-recovered-taxes.md) | The page denies a tax authority a recovered worker's taxes. | C5, Y20, N19 | Fixed |
| [`page-firm-loses-its-sponsor`](bugs/page-firm-loses-its-sponsor.md) | A reorganization leaves a firm that was created on the page without its sponsor. | B13, N22 | Fixed |
| [`page-ignores-own-gas`](bugs/page-ignores-own-gas.md) | A worker with some gas cannot collect while the relayer is down. | T8 | Fixed |
| [`page-refuses-a-0-or-1-wallet`](bugs/page-refuses-a-0-or-1-wallet.md) | The firm takes nothing from a wallet whose signatures end in 0 or 1. | N22, N72 | Fixed |
| [`page-undoes-a-new-payee`](bugs/page-undoes-a-new-payee.md) | A tab puts back a payee and a rate that were changed elsewhere. | C2, N14, N32 | Fixed |
| [`paused-operator-reads-all-history`](bugs/paused-operator-reads-all-history.md) | a node that was paused read every missed block before it served. | O7 | Fixed |
| [`payee-greeted-as-stranger`](bugs/payee-greeted-as-stranger.md) | A payee is told "This firm has not hired you". |  | Fixed |
| [`phone-inputs`](bugs/phone-inputs.md) | Amounts are hard to enter and read on a phone. |  | Fixed |
| [`private-note-on-landlord-copy`](bugs/private-note-on-landlord-copy.md) | The employer's note is on the payslip that is meant for others. |  | Fixed |
| [`ragged-register`](bugs/ragged-register.md) | A register's figures do not line up on a phone. |  | Fixed |
| [`raw-errors`](bugs/raw-errors.md) | Creating a firm fails in a library's words. |  | Fixed |
| [`read-error-erases-evidence`](bugs/read-error-erases-evidence.md) | one failed read made a key node overwrite its evidence. | R10, B15 | Fixed |
| [`reader-list-in-run-numbers`](bugs/reader-list-in-run-numbers.md) | The list of readers names runs only by number. |  | Fixed |
| [`recovery-strands-collected-pay`](bugs/recovery-strands-collected-pay.md) | A recovery on the page leaves collected pay behind. |  | Fixed |
| [`register-keeps-old-name`](bugs/register-keeps-old-name.md) | An open register keeps a name that was changed. |  | Fixed |
| [`repair-waits-for-ever`](bugs/repair-waits-for-ever.md) | an operator never repaired a pack whose block was pruned. | O16, N64, D4 | Fixed |
| [`restart-forgets-paid-work`](bugs/restart-forgets-paid-work.md) | a restart put paid work back behind junk. | Q6 | Fixed |
| [`reversal-hides-an-auditor`](bugs/reversal-hides-an-auditor.md) | A reversal hides an auditor's read from the worker. | N70 | Fixed |
| [`reverse-omits-reimbursement`](bugs/reverse-omits-reimbursement.md) | A reversal names less than it takes back. |  | Fixed |
| [`revoked-run-listed-again`](bugs/revoked-run-listed-again.md) | An auditor is offered a run that was revoked. |  | Fixed |
| [`sample-account-as-payee`](bugs/sample-account-as-payee.md) | A sample account is taken as a payee. |  | Fixed |
| [`seat-change-erases-evidence`](bugs/seat-change-erases-evidence.md) | a change of members erased the evidence against a liar. | R10 | Fixed |
| [`send-to-lost-address`](bugs/send-to-lost-address.md) | The page sends money to a key that the firm knows to be replaced. |  | Fixed |
| [`shown-balance-refused`](bugs/shown-balance-refused.md) | The balance cannot be entered as the page shows it. |  | Fixed |
| [`sigterm-aborts-a-store-move`](bugs/sigterm-aborts-a-store-move.md) | SIGTERM during a store's move ended in a panic. | D1 | Fixed |
| [`silent-registrar-called-up`](bugs/silent-registrar-called-up.md) | The Network page says that all nodes are up while the registrar is silent. |  | Fixed |
| [`stale-advance-form`](bugs/stale-advance-form.md) | An advance is offered on a headroom that has changed. |  | Fixed |
| [`standby-hides-lost-quorum`](bugs/standby-hides-lost-quorum.md) | a standby counted toward the quorum in the alert. | D10 | Fixed |
| [`store-move-hangs-on-a-read-error`](bugs/store-move-hangs-on-a-read-error.md) | one failed read hung a store's move for good. | O16 | Fixed |
| [`unchecked-store-says-computed`](bugs/unchecked-store-says-computed.md) | a dropped block's handles could be called computed until the store was checked. |  | Fixed |
| [`unpaid-warning-vanishes`](bugs/unpaid-warning-vanishes.md) | The warning of an interrupted run goes once another run exists. |  | Fixed |
| [`upgrade-drops-evidence`](bugs/upgrade-drops-evidence.md) | the upgrade dropped all evidence. | N1, R10, B15 | Fixed |
| [`advance-refused-beside-a-pay`](bugs/advance-refused-beside-a-pay.md) | an advance that fitted was refused if a pay landed beside it. | C5 | Fixed |
| [`approver-cannot-release`](bugs/approver-cannot-release.md) | the second approver could not release. | N16 | Fixed |
| [`cancelled-proposal-is-approved`](bugs/cancelled-proposal-is-approved.md) | a cancelled proposal was called good. | C2 | Fixed |
| [`cancelled-withdrawal-is-paid`](bugs/cancelled-withdrawal-is-paid.md) | a deposit paid a cancelled withdrawal out. | Y6, N16 | Fixed |
| [`clean-files-stopped`](bugs/clean-files-stopped.md) | Clean files that the release took are stopped. | N28 | Fixed |
| [`currency-in-other-words`](bugs/currency-in-other-words.md) | Another currency is paid as dollars under a longer header. | N28 | Fixed |
| [`damage-test-races-a-sync`](bugs/damage-test-races-a-sync.md) | A test of a damaged store can wait for work that is not needed. |  | Fixed |
| [`deposit-repeat-says-nothing-added`](bugs/deposit-repeat-says-nothing-added.md) | a repeat that finished a deposit said that nothing was added. |  | Fixed |
| [`done-for-unpaid-withdrawal`](bugs/done-for-unpaid-withdrawal.md) | a withdrawal that never arrived was "done, and final". |  | Fixed |
| [`empty-start-disarms-the-note`](bugs/empty-start-disarms-the-note.md) | one start on an empty folder let an old copy pass. |  | Fixed |
| [`exit-3-after-a-transaction`](bugs/exit-3-after-a-transaction.md) | "nothing was sent" followed a transaction. | C3 | Fixed |
| [`hand-back-takes-anothers-pay`](bugs/hand-back-takes-anothers-pay.md) | a helper who handed one worker back lost everybody's tokens. | N19 | Fixed |
| [`handover-leaves-loose-ends`](bugs/handover-leaves-loose-ends.md) | a handover redirected a withdrawal, and broke the register. |  | Fixed |
| [`handover-loses-registers`](bugs/handover-loses-registers.md) | nobody could read an earlier register after a handover. | Y18, Y2 | Fixed |
| [`held-up-handover-outlives-its-opposite`](bugs/held-up-handover-outlives-its-opposite.md) | a handover landed after its opposite. | C2 | Fixed |
| [`held-up-rehire-outlives-a-dismissal`](bugs/held-up-rehire-outlives-a-dismissal.md) | a rehire landed after a later dismissal. | C2, Y16 | Fixed |
| [`interrupted-deposit-invisible`](bugs/interrupted-deposit-invisible.md) | a deposit was in neither the wallet nor the treasury. |  | Fixed |
| [`line-marked-not-to-pay`](bugs/line-marked-not-to-pay.md) | A line that is marked not to be paid is paid. | N28 | Fixed |
| [`linked-store-loses-its-catalog`](bugs/linked-store-loses-its-catalog.md) | A lost catalog behind a link is taken for a disk that is away. | O16 | Fixed |
| [`move-forgets-a-dismissal`](bugs/move-forgets-a-dismissal.md) | After a move, an old staff file takes a dismissed debtor back. | Y16, Y17 | Fixed |
| [`move-forgets-former-staff`](bugs/move-forgets-former-staff.md) | a moved firm took those who had left for strangers. |  | Fixed |
| [`no-cancel-on-the-pages`](bugs/no-cancel-on-the-pages.md) | an approver could not take its signature back. |  | Fixed |
| [`other-amounts-called-done`](bugs/other-amounts-called-done.md) | another clerk's amounts were released as the file's. | Y3 | Fixed |
| [`pay-batch-over-the-gas-cap`](bugs/pay-batch-over-the-gas-cap.md) | some pay runs never fitted Ethereum's cap on gas. | D11 | Fixed |
| [`pay-exits-0-after-a-reversal`](bugs/pay-exits-0-after-a-reversal.md) | `pay` said that it had paid a reversed payment. | Y2 | Fixed |
| [`reader-key-releases-money`](bugs/reader-key-releases-money.md) | the firm's reader could pay a held run. | Y19 | Fixed |
| [`recovery-draws-a-reference-twice`](bugs/recovery-draws-a-reference-twice.md) | after a recovery, a repeated advance was drawn again. | Y7, C1 | Fixed |
| [`recovery-repeats-a-send`](bugs/recovery-repeats-a-send.md) | after a recovery, a repeated send paid again. | N36 | Fixed |
| [`references-count-per-sender`](bugs/references-count-per-sender.md) | both officers deposited under one reference. | C1 | Fixed |
| [`refused-advance-is-drawn`](bugs/refused-advance-is-drawn.md) | an advance that ran out of gas was called refused, and was then drawn. | C4, C5 | Fixed |
| [`repeat-releases-a-hold`](bugs/repeat-releases-a-hold.md) | a repeated `pay` released another file. | C1 | Fixed |
| [`repeated-fund-never-finishes`](bugs/repeated-fund-never-finishes.md) | an interrupted deposit never reached the treasury. | C1, N33, Y11 | Fixed |
| [`repeated-replace-is-called-swapped`](bugs/repeated-replace-is-called-swapped.md) | a repeated `replace` of an operator who was no founder exited 3. |  | Fixed |
| [`repeated-reverse-takes-another-period`](bugs/repeated-reverse-takes-another-period.md) | a repeated `reverse` took back the next period's pay. | C1 | Fixed |
| [`restore-before-a-release-loses-the-key`](bugs/restore-before-a-release-loses-the-key.md) | a backup with the code of 0.2.0 cannot take a lost ceremony back. |  | Fixed |
| [`restore-replays-a-relayed-spend`](bugs/restore-replays-a-relayed-spend.md) | after a restore, a recipient could send a lost payment again. | N55 | Fixed |
| [`restore-replays-approvals`](bugs/restore-replays-approvals.md) | after a restore of the ledger, anyone could send a lost approval again. | N55, Y22 | Fixed |
| [`restored-folder-called-old`](bugs/restored-folder-called-old.md) | a restored folder was refused once it had the ledger's usual name. |  | Fixed |
| [`reversed-run-stays-due`](bugs/reversed-run-stays-due.md) | a run without payments counted as due. | N31, N33, Y5, C5 | Fixed |
| [`short-stall-says-down`](bugs/short-stall-says-down.md) | a stall of a few seconds was called an outage. | N43 | Fixed |
| [`silent-mirror-stalls-a-restored-ledger`](bugs/silent-mirror-stalls-a-restored-ledger.md) | after a restore, one silent endpoint of two slowed every call. |  | Fixed |
| [`slow-clock-refuses-every-change`](bugs/slow-clock-refuses-every-change.md) | a slow clock made every approval expire. | C5, C1 | Fixed |
| [`spent-proposal-says-done`](bugs/spent-proposal-says-done.md) | a proposal that was sent before was called done again. | C2 | Fixed |
| [`staff-shows-a-salary-of-zero`](bugs/staff-shows-a-salary-of-zero.md) | a worker was listed as employed at no salary. | B5, N14 | Fixed |
| [`stale-all-paid-notice`](bugs/stale-all-paid-notice.md) | "All that was due is paid" stood above due runs. |  | Fixed |
| [`stale-release-prompt`](bugs/stale-release-prompt.md) | an open question released a run that it had not named. |  | Fixed |
| [`statements-count-a-held-run`](bugs/statements-count-a-held-run.md) | statements counted a held run without a warning. | N11, N5 | Fixed |
| [`terms-batch-over-the-gas-cap`](bugs/terms-batch-over-the-gas-cap.md) | new terms for 32 debtors never fitted Ethereum's cap on gas. | D11 | Fixed |
| [`title-of-another-period`](bugs/title-of-another-period.md) | A title of another period raises no question. | N28 | Fixed |
| [`twin-change-is-refused`](bugs/twin-change-is-refused.md) | a change was refused although it was done. | C1, C5, N41 | Fixed |
| [`upgrade-opens-a-helpers-tokens`](bugs/upgrade-opens-a-helpers-tokens.md) | the new code let a worker take the tokens of a friend who had once stood in. | N19 | Fixed |
| [`upper-header-over-several-columns`](bugs/upper-header-over-several-columns.md) | A heading over several columns counts only for the first. | N28 | Fixed |
| [`use-token-forgets-references`](bugs/use-token-forgets-references.md) | a deposit for the books was repeated in real money. | Y7, C1 | Fixed |
| [`waiting-withdrawal-blocks-payday`](bugs/waiting-withdrawal-blocks-payday.md) | a withdrawal that was too large could not be taken back. |  | Fixed |
| [`wallet-approver-cannot-cancel`](bugs/wallet-approver-cannot-cancel.md) | a contract wallet could approve, but not cancel. | N16, N20 | Fixed |
| [`wallet-approver-fund-never-ends`](bugs/wallet-approver-fund-never-ends.md) | a wallet approver's deposit never reached the treasury. | N20, C1, C4 | Fixed |
| [`wallet-employer-is-refused`](bugs/wallet-employer-is-refused.md) | a contract wallet could not withdraw. | N20, N31 | Fixed |
| [`wallet-signer-change-ends-the-firm`](bugs/wallet-signer-change-ends-the-firm.md) | a wallet's new signer could not run its firm. | T7, C2 | Fixed |
| [`withdrawal-cannot-be-called-off`](bugs/withdrawal-cannot-be-called-off.md) | a held run forced a wrong withdrawal through. | N31 | Fixed |
| [`withdrawal-to-a-founding-contract`](bugs/withdrawal-to-a-founding-contract.md) | money was withdrawn to the first release's contracts. | N29 | Fixed |
| [`settled-advance-changes-the-headroom`](bugs/settled-advance-changes-the-headroom.md) | A repeated advance can be told only that its headroom has changed. |  | Fixed |
| [`a-workers-renewals-stop-payday`](bugs/a-workers-renewals-stop-payday.md) | one worker's 24th change of keys stopped a pay with notes. | Y2, N19 | Fixed |
| [`advance-of-zero-blocks-the-token`](bugs/advance-of-zero-blocks-the-token.md) | a draw of $0 under a limit of $0 kept `use-token` refused. |  | Fixed |
| [`advance-taken-for-a-repeat`](bugs/advance-taken-for-a-repeat.md) | a second equal advance exited 0, and drew nothing. |  | Fixed |
| [`approval-outlives-its-command`](bugs/approval-outlives-its-command.md) | a change that was refused could still be sent. |  | Partly fixed |
| [`approver-is-not-shown-a-hold`](bugs/approver-is-not-shown-a-hold.md) | a request did not say whether its pay was held. |  | Fixed |
| [`approvers-deposit-ends-its-release`](bugs/approvers-deposit-ends-its-release.md) | an approver who deposited could no longer release. |  | Fixed |
| [`approvers-firm-cannot-pay-before-the-release`](bugs/approvers-firm-cannot-pay-before-the-release.md) | a dry run promised a pay that the old code cannot take. | N27 | Fixed |
| [`backed-cannot-see-a-mint`](bugs/backed-cannot-see-a-mint.md) | the check of a token's backing summed only the model's claims. |  | Fixed |
| [`batch-over-the-block-limit`](bugs/batch-over-the-block-limit.md) | no full batch could be sent on a chain with small blocks. | D11 | Fixed |
| [`bought-producer`](bugs/bought-producer.md) | many accounts with the highest tips keep pay runs out of the bundled ledger. |  | Open |
| [`buried-credits`](bugs/buried-credits.md) | very wide credits could bury smaller ones. |  | Fixed |
| [`busy-readers-collapse-again`](bugs/busy-readers-collapse-again.md) | a flood from a few accounts was served at none a second. | B19 | Fixed |
| [`call-at-a-twin-block`](bugs/call-at-a-twin-block.md) | a twin of the final block could have answered a key node's access check. |  | Fixed |
| [`cancel-leaves-an-earlier-withdrawal`](bugs/cancel-leaves-an-earlier-withdrawal.md) | `cancel` called a withdrawal off that the old code kept waiting. | C2, N16 | Fixed |
| [`cancelled-pay-is-released`](bugs/cancelled-pay-is-released.md) | a pay that was cancelled after its steps was still paid. |  | Fixed |
| [`capital-tag-reads-the-past`](bugs/capital-tag-reads-the-past.md) | `"Finalized"` got an older block from a replica that was behind. |  | Fixed |
| [`capitals-hide-a-unit`](bugs/capitals-hide-a-unit.md) | "Annual Gross" was taken for a name. | N28 | Fixed |
| [`change-fails-a-command`](bugs/change-fails-a-command.md) | a change of members failed a proof that was on its way. |  | Fixed |
| [`check-quota-false-yes`](bugs/check-quota-false-yes.md) | the quota was said to cover a run that it did not. | Q8 | Fixed |
| [`checkpoints-lag`](bugs/checkpoints-lag.md) | in a long rush, checkpoints lag by minutes. |  | Open |
| [`copy-from-before-a-restore-runs`](bugs/copy-from-before-a-restore-runs.md) | after a restore of a backup, no node can halt the lone ledger's earlier folder. | B1, B14 | Fixed |
| [`corrected-typo-is-paid-twice`](bugs/corrected-typo-is-paid-twice.md) | correcting a mistyped address paid its worker twice. |  | Fixed |
| [`cosigner-takes-a-signers-savings`](bugs/cosigner-takes-a-signers-savings.md) | a wallet's next signer took what a former one had saved since. | T2 | Fixed |
| [`credential-lasts-for-ever`](bugs/credential-lasts-for-ever.md) | a credential's expiry had no upper bound. |  | Fixed |
| [`damaged-fork-stops-mending`](bugs/damaged-fork-stops-mending.md) | damage to a replaced block kept a replica from mending anything. | N57 | Fixed |
| [`debtor-blocks-the-firm`](bugs/debtor-blocks-the-firm.md) | a worker who always drew first kept a firm from its token. |  | Fixed |
| [`debtor-dismissed-during-a-move-owes-nothing`](bugs/debtor-dismissed-during-a-move-owes-nothing.md) | the new address denied a debt, and called it closed. | N21 | Fixed |
| [`decoding-outlasts-its-timeout`](bugs/decoding-outlasts-its-timeout.md) | `timeoutMs` did not end a decoding. |  | Fixed |
| [`earlier-deposit-is-taken-again`](bugs/earlier-deposit-is-taken-again.md) | a deposit of 0.2.0 was taken again from the firm's next key. | Y7 | Fixed |
| [`far-key-node-throttles-reads`](bugs/far-key-node-throttles-reads.md) | a key node that was idle but far away was taken for full. |  | Fixed |
| [`fault-models-are-outdated`](bugs/fault-models-are-outdated.md) | payroll under faults expected bugs that had been fixed. |  | Fixed |
| [`firm-share-flood`](bugs/firm-share-flood.md) | one worker, or a gateway that replayed, delayed its firm's statements and old values. |  | Fixed |
| [`fixes-without-a-test`](bugs/fixes-without-a-test.md) | two fixes had no test. |  | Partly fixed |
| [`flaky-unexplained`](bugs/flaky-unexplained.md) | an upgrade on anvil exited 6, and a spend of the SDK ended unknown. |  | Partly fixed |
| [`former-keys-read-new-notes`](bugs/former-keys-read-new-notes.md) | a lost key read notes from after the recovery. |  | Fixed |
| [`full-disk-condemns-a-store`](bugs/full-disk-condemns-a-store.md) | an operator could take a full disk for damage. |  | Fixed |
| [`funding-never-expires`](bugs/funding-never-expires.md) | anyone could finish a stopped funding at any later time. |  | Fixed |
| [`gate-goes-by-arrival`](bugs/gate-goes-by-arrival.md) | reads collapsed when a gateway or its ledger was the bottleneck. |  | Fixed |
| [`gateway-gas-drain`](bugs/gateway-gas-drain.md) | a stranger who stays halves a gateway's balance in a week. |  | Open |
| [`gateway-publishes-direct-reads`](bugs/gateway-publishes-direct-reads.md) | A gateway could put a direct request on the ledger. |  | Fixed |
| [`given-up-restore-halts-the-next`](bugs/given-up-restore-halts-the-next.md) | a certificate of an abandoned restore halted the next. |  | Fixed |
| [`handover-frees-a-deposits-reference`](bugs/handover-frees-a-deposits-reference.md) | a former officer's reference took another amount. | Y7 | Fixed |
| [`handover-to-a-wallet-keeps-a-withdrawal`](bugs/handover-to-a-wallet-keeps-a-withdrawal.md) | a handover said that a withdrawal was called off, and the next pay sent it. | C2 | Fixed |
| [`heir-repeats-a-deposit-from-before-the-move`](bugs/heir-repeats-a-deposit-from-before-the-move.md) | a new employer's plain deposit counted twice. |  | Fixed |
| [`helper-drops-a-later-keys-references`](bugs/helper-drops-a-later-keys-references.md) | past a helper, a worker could pay a reference again. | N36 | Fixed |
| [`hung-state-dir-stops-the-ledger`](bugs/hung-state-dir-stops-the-ledger.md) | a lone ledger neither stopped nor started while its `--state-dir` hung. | D1 | Fixed |
| [`identity-key-is-a-share`](bugs/identity-key-is-a-share.md) | a stolen identity key gives a key node's past shares. |  | Fixed |
| [`idle-chain-expires-a-change`](bugs/idle-chain-expires-a-change.md) | the first change on an idle chain was refused as expired. | D11, C5 | Fixed |
| [`instalments-go-to-a-keyless-wallet`](bugs/instalments-go-to-a-keyless-wallet.md) | a dismissal returned instalments to an address that could not spend them. | N24, N20, N29 | Fixed |
| [`internal-error-is-taken-for-a-revert`](bugs/internal-error-is-taken-for-a-revert.md) | the SDK took an endpoint's internal error for a revert. |  | Fixed |
| [`junk-checkpoints-go-first`](bugs/junk-checkpoints-go-first.md) | checkpoints of best-effort work were submitted ahead of a payment's. |  | Fixed |
| [`key-node-never-ready`](bugs/key-node-never-ready.md) | a key node on anvil was not ready five minutes after its start. |  | Fixed |
| [`late-hold-holds-nothing`](bugs/late-hold-holds-nothing.md) | `pay --hold` of payments that were due held nothing. |  | Fixed |
| [`lost-employer-key`](bugs/lost-employer-key.md) | an officer who loses a plain key strands the firm's treasury. |  | Fixed |
| [`lost-proof-is-not-fetched`](bugs/lost-proof-is-not-fetched.md) | a running key node did not notice that its proof of a ceremony was gone. |  | Fixed |
| [`mirror-hides-an-old-copy`](bugs/mirror-hides-an-old-copy.md) | nodes behind a restarted mirror never stopped an old copy. | B1, B14 | Fixed |
| [`move-and-a-new-key`](bugs/move-and-a-new-key.md) | a new key lost a moved firm's earlier years and references. |  | Fixed |
| [`move-reuses-run-numbers`](bugs/move-reuses-run-numbers.md) | each run after a move hid one from before it. |  | Fixed |
| [`move-shows-the-treasury`](bugs/move-shows-the-treasury.md) | anyone could work out the treasury that a firm moved with. |  | Fixed |
| [`move-stuck-on-an-ended-limit`](bugs/move-stuck-on-an-ended-limit.md) | a move was refused for limits that it had ended itself. |  | Fixed |
| [`moved-firm-denies-a-leaver`](bugs/moved-firm-denies-a-leaver.md) | the new address denied pay and debts from before the move. |  | Fixed |
| [`national-reads-collapse`](bugs/national-reads-collapse.md) | at ten times payday's rate, reads fell to tens a second. |  | Open |
| [`new-file-pays-a-cancelled-pay`](bugs/new-file-pays-a-cancelled-pay.md) | a new proposal file paid a cancelled pay, and asked nobody. | Y6 | Fixed |
| [`new-hire-shown-unpaid`](bugs/new-hire-shown-unpaid.md) | somebody hired after a run was called unpaid. |  | Fixed |
| [`new-signer-draws-a-reference-twice`](bugs/new-signer-draws-a-reference-twice.md) | a wallet's next signer drew a used reference again. | Y7, C1 | Fixed |
| [`new-signer-loses-the-employers-money`](bugs/new-signer-loses-the-employers-money.md) | a wallet employer's tokens stayed with a removed signer. | B15, N20 | Fixed |
| [`new-terms-fail-an-advance`](bugs/new-terms-fail-an-advance.md) | an advance was refused when terms changed beside it. |  | Fixed |
| [`newcomer-that-nobody-reaches`](bugs/newcomer-that-nobody-reaches.md) | a newcomer with a wrong URL got a seat. |  | Fixed |
| [`next-pay-skips-an-advance`](bugs/next-pay-skips-an-advance.md) | a pay passed over an advance that came while it was prepared. | Y15 | Fixed |
| [`no-record-of-sends`](bugs/no-record-of-sends.md) | after a reload, nothing said what had been sent. |  | Fixed |
| [`note-refuses-the-newest-folder`](bugs/note-refuses-the-newest-folder.md) | an old copy's note kept the true folder from starting. |  | Fixed |
| [`off-cycle-run-opens-the-pool`](bugs/off-cycle-run-opens-the-pool.md) | a payee could take a lone worker's share at once. | T9 | Fixed |
| [`old-contract-stays-open`](bugs/old-contract-stays-open.md) | a moved firm's old contract still obeys its employer. |  | Fixed |
| [`old-copy-halts-the-true-ledger`](bugs/old-copy-halts-the-true-ledger.md) | a certificate of an old copy halted the true ledger for good. |  | Fixed |
| [`old-periods-over-the-gas-cap`](bugs/old-periods-over-the-gas-cap.md) | the register of an old period could pass a chain's cap on calls. |  | Fixed |
| [`old-program-erases-a-renewed-firms-names`](bugs/old-program-erases-a-renewed-firms-names.md) | a program of 0.2.0 could undo a renewal. | B15, N31, N18 | Fixed |
| [`old-withdrawal-has-no-amount`](bugs/old-withdrawal-has-no-amount.md) | a withdrawal that had waited since 0.2.0 was shown without its amount. |  | Fixed |
| [`one-refusal-ends-a-command`](bugs/one-refusal-ends-a-command.md) | one refused read ended a command that the SDK outlasts. |  | Fixed |
| [`operator-keeps-lost-blocks`](bugs/operator-keeps-lost-blocks.md) | an operator whose checkpoints lagged did not notice that final blocks were lost. |  | Fixed |
| [`operator-stops-reading`](bugs/operator-stops-reading.md) | with 8 million operations undone, an operator reads no further block. |  | Partly fixed |
| [`overload-sheds-payslips`](bugs/overload-sheds-payslips.md) | a flood of old values kept payslips out of a gateway. |  | Fixed |
| [`page-call-off-ends-the-approvers-release`](bugs/page-call-off-ends-the-approvers-release.md) | after a call-off on the page, the approver could not release. | N16 | Fixed |
| [`page-deposit-counts-twice`](bugs/page-deposit-counts-twice.md) | a deposit on the page was taken again from another officer. |  | Fixed |
| [`page-deposits-a-used-reference`](bugs/page-deposits-a-used-reference.md) | the page took another amount under a colleague's reference. | Y7 | Fixed |
| [`page-hides-a-fee`](bugs/page-hides-a-fee.md) | the page called a withdrawal whole although the ERC-20 took a fee. | T4, C15 | Fixed |
| [`page-never-raises-its-fee`](bugs/page-never-raises-its-fee.md) | the page's job stalled once fees had risen. |  | Fixed |
| [`page-wallet-firm-cannot-pay-by-command`](bugs/page-wallet-firm-cannot-pay-by-command.md) | a wallet's firm from the page could pay nothing out on the command line. | N20, C15, C5 | Fixed |
| [`payroll-bug-is-a-token-bug`](bugs/payroll-bug-is-a-token-bug.md) | a flaw in the code of firms could mint or move anybody's tokens. |  | Open |
| [`payslip-loses-its-class`](bugs/payslip-loses-its-class.md) | a restarted gateway served a payslip older than 128 blocks as an old value. |  | Fixed |
| [`payslip-needs-transaction-index`](bugs/payslip-needs-transaction-index.md) | an old payment's inputs could not be found without an index of transactions. | N19, Y18, D11 | Fixed |
| [`payslip-redirects-a-collect`](bugs/payslip-redirects-a-collect.md) | a wallet's second signer got the pay that the first was collecting. | T8, N20, C5 | Fixed |
| [`proposal-shows-amounts`](bugs/proposal-shows-amounts.md) | whoever saw a proposal could read its amounts, and all names. |  | Fixed |
| [`random-signatures-draw-twice`](bugs/random-signatures-draw-twice.md) | a wallet that signs at random gave a repeated advance a new key. |  | Fixed |
| [`reconnected-readers-starve`](bugs/reconnected-readers-starve.md) | readers who had lost their connections were passed by later ones until they timed out. | R12 | Fixed |
| [`recovered-payslips-lack-year`](bugs/recovered-payslips-lack-year.md) | a payslip from before a recovery had no year to date. |  | Fixed |
| [`recovery-before-the-release-is-not-renewed`](bugs/recovery-before-the-release-is-not-renewed.md) | a recovery under the old code went unseen after a renewal. | N15 | Fixed |
| [`recovery-leaves-a-wallets-tokens`](bugs/recovery-leaves-a-wallets-tokens.md) | a contract wallet's recovery brought back none of its tokens. | B15, N19, N20 | Fixed |
| [`recovery-locks-the-page`](bugs/recovery-locks-the-page.md) | a spare could move no tokens on the page. | N19 | Fixed |
| [`registrar-cannot-be-replaced`](bugs/registrar-cannot-be-replaced.md) | a stolen or lost registrar key stays the registrar. |  | Partly fixed |
| [`rejected-input-shown-as-good`](bugs/rejected-input-shown-as-good.md) | with few operators up, a look-up called a rejected input not rejected. |  | Fixed |
| [`relayed-call-is-never-posted-again`](bugs/relayed-call-is-never-posted-again.md) | a relayed call that was dropped was waited for until the time-out. | N42, C22 | Fixed |
| [`relayed-copies-untested`](bugs/relayed-copies-untested.md) | no test counted what copies of one call cost. |  | Fixed |
| [`renewal-voids-other-proposals`](bugs/renewal-voids-other-proposals.md) | sending one proposal voided another. | N17 | Fixed |
| [`renewals-lock-the-firm`](bugs/renewals-lock-the-firm.md) | the 24th change of officers locked the treasury. | T7, N18 | Fixed |
| [`reopened-payslip-lacks-a-signature`](bugs/reopened-payslip-lacks-a-signature.md) | the second of two old payslips was refused. | C5, Y18 | Fixed |
| [`repeated-limit-locks-money`](bugs/repeated-limit-locks-money.md) | a repeated `limit` set the limit aside twice. | C1 | Fixed |
| [`repeated-recovery-is-refused`](bugs/repeated-recovery-is-refused.md) | a recovery exited 4 although it had taken over. |  | Fixed |
| [`reseat-gives-two-seats`](bugs/reseat-gives-two-seats.md) | a restore could leave one address in both committees. |  | Fixed |
| [`restore-ends-the-approvers-release`](bugs/restore-ends-the-approvers-release.md) | after a restore, an approver could never release. | N16, C5 | Fixed |
| [`restore-erases-evidence`](bugs/restore-erases-evidence.md) | the documented restore erased every key node's evidence. | R10, B15 | Fixed |
| [`restore-lists-revoked-outsiders`](bugs/restore-lists-revoked-outsiders.md) | after a restore, a firm listed auditors who could no longer read. |  | Fixed |
| [`restore-pays-a-cancelled-withdrawal`](bugs/restore-pays-a-cancelled-withdrawal.md) | a restore revived a withdrawal that was called off. | N31 | Fixed |
| [`returning-signer-strands-tokens`](bugs/returning-signer-strands-tokens.md) | a wallet's tokens stopped following it once a signer came back. |  | Fixed |
| [`running-pay-lifts-a-cancels-hold`](bugs/running-pay-lifts-a-cancels-hold.md) | a running `pay` lifted the hold of a `cancel` or a late `--hold`. | Y6 | Fixed |
| [`sdk-differs-in-small-ways`](bugs/sdk-differs-in-small-ways.md) | the SDK threw others' errors, and asked for no token's quota. |  | Fixed |
| [`sdk-sends-a-password-in-the-clear`](bugs/sdk-sends-a-password-in-the-clear.md) | the SDK sent a ledger's password over plain HTTP. |  | Fixed |
| [`sdk-withdraws-to-a-typo`](bugs/sdk-withdraws-to-a-typo.md) | the SDK withdrew the ERC-20 to a mistyped address. |  | Fixed |
| [`second-signer-draws-a-reference-again`](bugs/second-signer-draws-a-reference-again.md) | a wallet's second signer drew a used reference again. | Y7, C1, N20 | Fixed |
| [`slow-clock-hides-an-old-copy`](bugs/slow-clock-hides-an-old-copy.md) | an old copy whose clock was behind ignored true certificates. | B1, B14 | Fixed |
| [`spare-empties-a-key-in-use`](bugs/spare-empties-a-key-in-use.md) | a spare could empty a former key that was in use again. | T2 | Fixed |
| [`spare-loses-the-years-before-a-gap`](bugs/spare-loses-the-years-before-a-gap.md) | a spare key lacked the years before a long absence. | N19 | Fixed |
| [`staff-export-reads-two-blocks`](bugs/staff-export-reads-two-blocks.md) | the page's export of the staff mixed two times. |  | Fixed |
| [`stale-backends-show-the-past`](bugs/stale-backends-show-the-past.md) | an endpoint that had stopped passed for the present. |  | Fixed |
| [`status-calls-earlier-code-its-own`](bugs/status-calls-earlier-code-its-own.md) | `status` called the contracts of 0.2.0 "this release's code". |  | Fixed |
| [`strangers-firm`](bugs/strangers-firm.md) | a stranger's firm can pose as a worker's employer. |  | Partly fixed |
| [`text-without-a-limit`](bugs/text-without-a-limit.md) | an employer could store a note or a profile of any size. |  | Fixed |
| [`timeout-is-not-kept`](bugs/timeout-is-not-kept.md) | a frozen ledger or registrar held a command past its time-out. |  | Fixed |
| [`token-quota-is-anyones`](bugs/token-quota-is-anyones.md) | a stranger could make every spend of a token best effort. |  | Fixed |
| [`treasury-after-a-run-hides-a-reversal`](bugs/treasury-after-a-run-hides-a-reversal.md) | a run's treasury did not say that an earlier run had changed. |  | Fixed |
| [`treasury-keeps-part-of-a-cent`](bugs/treasury-keeps-part-of-a-cent.md) | a part of a cent could not be withdrawn. |  | Fixed |
| [`trial-restore-halts-the-replicas`](bugs/trial-restore-halts-the-replicas.md) | a certificate from a trial of a restore halted the live replicas. |  | Fixed |
| [`twin-release-is-refused`](bugs/twin-release-is-refused.md) | one of two releases exited 4 although all was paid. |  | Fixed |
| [`two-gateways-stop-every-command`](bugs/two-gateways-stop-every-command.md) | two gateways that overstated finality stopped every command. | R11 | Fixed |
| [`two-treasury-figures`](bugs/two-treasury-figures.md) | the review and the card gave two sums as the treasury. |  | Fixed |
| [`uncharged-wants`](bugs/uncharged-wants.md) | a caller's wants and cancellations cost it none of its time at a key node. |  | Fixed |
| [`uncomputed-reads-hold-hedges`](bugs/uncomputed-reads-hold-hedges.md) | reads that waited for operators held back hedged calls for old values. |  | Fixed |
| [`unread-damage-stops-a-replica`](bugs/unread-damage-stops-a-replica.md) | damage that nobody read kept a replica from starting much later. |  | Fixed |
| [`up-cancels-a-change`](bugs/up-cancels-a-change.md) | `veilpay up` released its code over a change of members that was under way. |  | Fixed |
| [`up-waits-for-a-halted-ledger`](bugs/up-waits-for-a-halted-ledger.md) | `veilpay up` did not say that its ledger had been halted. |  | Fixed |
| [`waiting-share-joins-a-zero`](bugs/waiting-share-joins-a-zero.md) | a lone worker's share was credited with a line of zero. | T9 | Fixed |
| [`wallet-reader-stays-undeclared`](bugs/wallet-reader-stays-undeclared.md) | an interrupted first visit left a wallet's tokens unable to follow it. |  | Fixed |
| [`wallet-spare-is-refused-halfway`](bugs/wallet-spare-is-refused-halfway.md) | a recovery to a contract wallet took over, and then said that it was refused. | C5, C1, N19, N20 | Fixed |
| [`withdraw-0-needs-a-reference`](bugs/withdraw-0-needs-a-reference.md) | the advice to run `withdraw 0` did not work. |  | Fixed |
| [`words-beside-amounts`](bugs/words-beside-amounts.md) | files said in words that they meant something else, and raised no question. |  | Fixed |
| [`anonymous-event-ends-a-test`](bugs/anonymous-event-ends-a-test.md) | `VeilTest` panicked on an event without topics. |  | Fixed |
| [`call-off-misses-the-replacement`](bugs/call-off-misses-the-replacement.md) | `withdraw 0` said "called off" while another withdrawal waited. |  | Fixed |
| [`cancel-misses-a-replaced-proposal`](bugs/cancel-misses-a-replaced-proposal.md) | a cancel did not hold what an earlier proposal had paid of its file. |  | Fixed |
| [`cosigner-empties-the-hired-key`](bugs/cosigner-empties-the-hired-key.md) | another signer's spare took the tokens of the key that was hired. |  | Fixed |
| [`deposit-leaves-a-key-idle`](bugs/deposit-leaves-a-key-idle.md) | a former key that deposited or collected still counted as lost. |  | Fixed |
| [`dismissal-hides-a-refusal`](bugs/dismissal-hides-a-refusal.md) | a repeated dismissal exited 0, and an older rehire could still be sent. |  | Fixed |
| [`dropped-own-request-is-not-resent`](bugs/dropped-own-request-is-not-resent.md) | the SDK did not submit its own request again after a reorganization. |  | Fixed |
| [`dry-run-passes-a-short-repeat`](bugs/dry-run-passes-a-short-repeat.md) | a dry run passed due payments that the treasury could not cover. |  | Fixed |
| [`dry-run-passes-a-stopped-run`](bugs/dry-run-passes-a-stopped-run.md) | a dry run passed a file that `pay` refused. |  | Fixed |
| [`dry-run-passes-a-void-withdrawal`](bugs/dry-run-passes-a-void-withdrawal.md) | a pay sent its payments although a void withdrawal kept them from being paid. |  | Fixed |
| [`gas-floor-stops-gasless-workers`](bugs/gas-floor-stops-gasless-workers.md) | a worker without gas could not withdraw once gateways were at their floor. |  | Fixed |
| [`hold-stops-nothing-before-the-release`](bugs/hold-stops-nothing-before-the-release.md) | a late `--hold` exited 0 and held nothing, under the code of 0.2.0. |  | Fixed |
| [`late-cosigner-takes-savings`](bugs/late-cosigner-takes-savings.md) | a wallet's next signer took a former one's own savings. |  | Fixed |
| [`old-backup-pays-a-cancelled-withdrawal`](bugs/old-backup-pays-a-cancelled-withdrawal.md) | after a restore of 0.2.0's code, a pay sent a withdrawal that had been called off. |  | Fixed |
| [`old-firm-hinders-the-new`](bugs/old-firm-hinders-the-new.md) | a moved firm's payslips, repeats and grants went wrong through its old contract. |  | Fixed |
| [`paid-withdrawal-is-called-expired`](bugs/paid-withdrawal-is-called-expired.md) | the page called a request foreign or expired after it had sent it. |  | Fixed |
| [`pay-voids-another-pay`](bugs/pay-voids-another-pay.md) | of two approved pays for the same workers, the second needed a new approval. |  | Fixed |
| [`read-only-key-folder-keeps-no-proof`](bugs/read-only-key-folder-keeps-no-proof.md) | key nodes kept no proof of a ceremony, and only their logs said so. |  | Fixed |
| [`refused-release-lifts-holds`](bugs/refused-release-lifts-holds.md) | a release that paid nothing left the runs unheld. |  | Fixed |
| [`register-lacks-a-former-salary`](bugs/register-lacks-a-former-salary.md) | a register could not be opened after a handover. |  | Fixed |
| [`rehire-hides-a-missed-worker`](bugs/rehire-hides-a-missed-worker.md) | a worker whom a run had missed counted as hired since. |  | Fixed |
| [`removed-spare-keeps-a-signers-tokens`](bugs/removed-spare-keeps-a-signers-tokens.md) | a signer's consent outlived its spare. |  | Fixed |
| [`restart-lowers-the-gas-floor`](bugs/restart-lowers-the-gas-floor.md) | each restart halved a gateway's floor. |  | Fixed |
| [`restore-forgets-a-cancel`](bugs/restore-forgets-a-cancel.md) | a repeated pay could release a run whose cancellation a restore had lost. |  | Fixed |
| [`review-lists-pay-that-is-skipped`](bugs/review-lists-pay-that-is-skipped.md) | the page's review listed a worker who would get nothing. |  | Fixed |
| [`safe-waits-for-ever`](bugs/safe-waits-for-ever.md) | no transaction of a Safe was ever seen to land. |  | Fixed |
| [`sdk-submits-one-of-several-reads`](bugs/sdk-submits-one-of-several-reads.md) | the SDK submitted only one of its reads at a time, and gave up on the others. |  | Fixed |
| [`second-hold-stops-nothing`](bugs/second-hold-stops-nothing.md) | a second `--hold` said "due", and a running `pay` then paid for good. |  | Fixed |
| [`snapshot-restores-a-dropped-block`](bugs/snapshot-restores-a-dropped-block.md) | a restore of a node's folder called a block final that was not. |  | Fixed |
| [`stale-balance-raises-the-gas-floor`](bugs/stale-balance-raises-the-gas-floor.md) | a stale endpoint raised a gateway's floor to its whole balance. |  | Fixed |
| [`twin-withdrawal-is-refused`](bugs/twin-withdrawal-is-refused.md) | a withdrawal was refused, and paid. |  | Fixed |
| [`upgrade-opens-a-key-in-use`](bugs/upgrade-opens-a-key-in-use.md) | a repeated recovery took what a key had saved under 0.2.0. |  | Fixed |
| [`wallet-approvers-dry-run-sends`](bugs/wallet-approvers-dry-run-sends.md) | a dry run sent a transaction. |  | Fixed |
| [`withdrawal-cannot-be-stopped-before-the-release`](bugs/withdrawal-cannot-be-stopped-before-the-release.md) | two officers could not call a withdrawal off under the code of 0.2.0. |  | Fixed |
| [`words-go-unread`](bugs/words-go-unread.md) | "Pay half only" and "Canadian Dollars" raised no question, and "Daily Grind Coffee" raised one. |  | Fixed |
| [`handover-strands-a-wallets-tokens`](bugs/handover-strands-a-wallets-tokens.md) | no command reached a former employer's tokens. |  | Fixed |
| [`harmless-word-clears-a-line`](bugs/harmless-word-clears-a-line.md) | a status with one harmless word passed. |  | Fixed |
| [`header-silences-its-column`](bugs/header-silences-its-column.md) | one word of a header hid its cells. |  | Fixed |
| [`hired-wallet-employer-loses-its-tokens`](bugs/hired-wallet-employer-loses-its-tokens.md) | an employer's wallet that was also hired saw $0.00. |  | Fixed |
| [`ordinary-words-raise-a-check`](bugs/ordinary-words-raise-a-check.md) | ordinary titles raised a Check. |  | Fixed |
| [`reason-under-hold-is-paid`](bugs/reason-under-hold-is-paid.md) | a line with a reason under `Hold` was paid. |  | Fixed |
| [`returned-key-leaves-its-spare-nothing`](bugs/returned-key-leaves-its-spare-nothing.md) | a former signer's spare got no tokens. |  | Fixed |
| [`second-new-signer-loses-the-tokens`](bugs/second-new-signer-loses-the-tokens.md) | a wallet's tokens followed only one change of signer. |  | Fixed |
| [`unknown-word-hides-a-title`](bugs/unknown-word-hides-a-title.md) | one unknown word silenced a title. |  | Fixed |
| [`words-beside-the-table-go-unread`](bugs/words-beside-the-table-go-unread.md) | words beside a table raised no Check. |  | Fixed |
| [`bare-wishes-are-only-quoted`](bugs/bare-wishes-are-only-quoted.md) | a note such as "Give to charity" raises no Check. |  | Fixed |
| [`copied-network-vouches-for-itself`](bugs/copied-network-vouches-for-itself.md) | `up` started an old copy of a whole network at another path. |  | Fixed |
| [`fetching-nothing-says-nothing`](bugs/fetching-nothing-says-nothing.md) | `--keys-are-lost` was silent about tokens that it could not fetch. |  | Fixed |
| [`given-up-second-restore-runs`](bugs/given-up-second-restore-runs.md) | a restore of a restore that had been given up ran on, and confirmed payments. |  | Fixed |
| [`hire-sets-no-name`](bugs/hire-sets-no-name.md) | hiring an employee who had no name said done, and set none. |  | Fixed |
| [`late-word-passes-every-copy`](bugs/late-word-passes-every-copy.md) | an operator's word stayed in the folder, and vouched for every snapshot. |  | Fixed |
| [`leaver-is-paid-unasked`](bugs/leaver-is-paid-unasked.md) | a past `Termination date` raised no Check. |  | Fixed |
| [`next-registrar-ends-before-the-ledger`](bugs/next-registrar-ends-before-the-ledger.md) | a new registrar ended for good if it started before the ledger. |  | Fixed |
| [`one-owner-holds-a-safes-money`](bugs/one-owner-holds-a-safes-money.md) | a multisig's reader followed from its first owner's signature. |  | Fixed |
| [`payslip-redirects-a-wallets-pay`](bugs/payslip-redirects-a-wallets-pay.md) | opening a payslip changed which key got a wallet's pay. |  | Fixed |
| [`proof-waits-for-a-silent-gateway`](bugs/proof-waits-for-a-silent-gateway.md) | `proveHandle` took 16 s to say that there was no proof. |  | Fixed |
| [`registrar-named-as-its-own-key`](bugs/registrar-named-as-its-own-key.md) | key nodes could name the registrar's contract as its key, and then never another. |  | Fixed |
| [`replaced-registrar-stays-ready`](bugs/replaced-registrar-stays-ready.md) | a registrar whose key had been replaced said that it was ready. |  | Fixed |
| [`restore-revives-a-nomination`](bugs/restore-revives-a-nomination.md) | nominations of a registrar that were taken back counted again after a restore. |  | Fixed |
| [`safe-blames-the-wrong-call`](bugs/safe-blames-the-wrong-call.md) | `waitForReceipt` said "reverted" of a Safe's call that had succeeded. |  | Fixed |
| [`safes-share-a-public-reader`](bugs/safes-share-a-public-reader.md) | a wallet that signs on the chain had a reader that anybody could derive. |  | Fixed |
| [`slow-safe-never-creates-a-firm`](bugs/slow-safe-never-creates-a-firm.md) | every try began with a step that was done. |  | Fixed |
| [`small-ranges-stall-a-search`](bugs/small-ranges-stall-a-search.md) | a search for lists read each block alone on a ledger that searches few at once. |  | Fixed |
| [`stall-alert-fires-on-ethereum`](bugs/stall-alert-fires-on-ethereum.md) | `LedgerNotFinalizing` fired between any two of Ethereum's epochs. |  | Fixed |
| [`stopped-node-vouches-for-an-old-copy`](bugs/stopped-node-vouches-for-an-old-copy.md) | a node that was as old as a copy of the ledger vouched for it. |  | Fixed |
| [`terms-refuses-leavers`](bugs/terms-refuses-leavers.md) | `terms` refused the firm's own list of staff once somebody had left. |  | Fixed |
| [`testimony-can-be-replayed`](bugs/testimony-can-be-replayed.md) | anyone who had seen key nodes' calls could send them again. |  | Fixed |
| [`trial-restore-halts-a-lone-ledger`](bugs/trial-restore-halts-a-lone-ledger.md) | key nodes that had tried a restore halted the live ledger for good. |  | Fixed |
| [`two-wallets-share-one-purse`](bugs/two-wallets-share-one-purse.md) | one signer's wallets had one key for their money. |  | Fixed |
| [`upgraded-key-nodes-stay-silent`](bugs/upgraded-key-nodes-stay-silent.md) | key nodes that were upgraded before the ledger told it nothing for ten minutes. |  | Fixed |
| [`payday-uses-up-relayed-calls`](bugs/payday-uses-up-relayed-calls.md) | a third of a firm's 500 workers could not spend their pay without gas. |  | Fixed |
| [`slow-ledger-answers-no-read`](bugs/slow-ledger-answers-no-read.md) | key nodes behind a slow ledger were ready, and answered no read of an old value. |  | Fixed |
| [`still-weaker`](bugs/still-weaker.md) | eight groups of tests hold less than they did before key nodes and gateways spoke streams. |  | Open |
| [`backup-costs-a-read-only-node-its-share`](bugs/backup-costs-a-read-only-node-its-share.md) | a key node that did as `status` advised got no more shares. |  | Fixed |
| [`balance-warns-the-wrong-people`](bugs/balance-warns-the-wrong-people.md) | two pieces of advice about `--wallet` were false. |  | Fixed |
| [`collect-declares-no-reader`](bugs/collect-declares-no-reader.md) | pay that the command line collected into a page's reader did not follow the wallet. |  | Fixed |
| [`copy-of-a-fresh-restore-starts`](bugs/copy-of-a-fresh-restore-starts.md) | a copy from between `restore` and the first start passed every check. |  | Fixed |
| [`dealer-leaves-no-signature`](bugs/dealer-leaves-no-signature.md) | a ceremony could end although its proof could never be finished. |  | Fixed |
| [`folder-left-by-a-move-starts`](bugs/folder-left-by-a-move-starts.md) | the folder that a move had left behind started without a question. |  | Fixed |
| [`given-up-ledger-back-early-runs`](bugs/given-up-ledger-back-early-runs.md) | a lost ledger that came back before key nodes had joined its restore was never halted. |  | Fixed |
| [`key-node-forgets-its-restore`](bugs/key-node-forgets-its-restore.md) | key nodes served a given-up ledger before they had told it so. |  | Fixed |
| [`late-testimony-holds-the-clock`](bugs/late-testimony-holds-the-clock.md) | testimonies that had waited at a paused ledger set its time back. |  | Fixed |
| [`one-key-node-without-a-share-stops-up`](bugs/one-key-node-without-a-share-stops-up.md) | `up` stopped a network that had its quorums. |  | Fixed |
| [`one-node-of-a-trial-halts-the-ledger`](bugs/one-node-of-a-trial-halts-the-ledger.md) | a trial's certificate halted the live ledger after a restart. |  | Fixed |
| [`one-wallet-has-two-purses`](bugs/one-wallet-has-two-purses.md) | a wallet that had replaced its reader at one of two firms had two balances. |  | Fixed |
| [`operator-stops-at-one-unreadable-block`](bugs/operator-stops-at-one-unreadable-block.md) | a wiped operator copied nothing beyond an old block that the ledger could not give. |  | Fixed |
| [`proofs-in-the-backup-are-not-read`](bugs/proofs-in-the-backup-are-not-read.md) | a change of key nodes stayed lost although every node had its proof. |  | Fixed |
| [`recovery-use-makes-a-wallets-money-private`](bugs/recovery-use-makes-a-wallets-money-private.md) | a wallet's tokens went to its new signer's own key. |  | Fixed |
| [`registrar-is-ready-without-a-ledger`](bugs/registrar-is-ready-without-a-ledger.md) | a registrar that had lost its ledger said that it was ready. |  | Fixed |
| [`restored-first-release-cannot-be-upgraded`](bugs/restored-first-release-cannot-be-upgraded.md) | the second upgrade needed a file that the first had replaced. |  | Fixed |
| [`start-needs-a-fresh-archive`](bugs/start-needs-a-fresh-archive.md) | a ledger that stopped just after a new segment began did not start without its archive. |  | Fixed |
| [`up-needs-the-key-of-one-who-left`](bugs/up-needs-the-key-of-one-who-left.md) | `up` refused a network whose leaver had destroyed its key, as the manual says. |  | Fixed |
| [`up-remakes-the-replicas-secret`](bugs/up-remakes-the-replicas-secret.md) | `up` silently replaced a missing `ledger-secret.key`. |  | Fixed |
| [`up-starts-no-reseated-newcomer`](bugs/up-starts-no-reseated-newcomer.md) | after a restore, `up` left out the newcomers whom the key nodes then seated again. |  | Fixed |
| [`withdrawal-is-no-sign-of-life`](bugs/withdrawal-is-no-sign-of-life.md) | a replaced key that withdrew from its own firm still counted as lost. |  | Fixed |
| [`collect-mixes-two-wallets`](bugs/collect-mixes-two-wallets.md) | two wallets of one signer still mixed new pay. |  | Fixed |
| [`pad-scale-panics-without-a-key`](bugs/pad-scale-panics-without-a-key.md) | `up --pad-scale` panicked once an operator's key was gone. |  | Fixed |
| [`refused-up-upgrades-the-ledger`](bugs/refused-up-upgrades-the-ledger.md) | `up` upgraded a network of 0.1.0, and then refused to start it. |  | Fixed |
| [`second-restore-upgrades-twice`](bugs/second-restore-upgrades-twice.md) | a second upgrade from 0.1.0 made a confirmed deposit read as zero. |  | Fixed |
| [`signing-fails-and-it-deals`](bugs/signing-fails-and-it-deals.md) | a key node dealt although it had failed to sign the proof. |  | Fixed |
| [`up-overlooks-a-newcomers-key`](bugs/up-overlooks-a-newcomers-key.md) | `up` exited 0 without a quorum. |  | Fixed |
| [`value-lacks-its-block`](bugs/value-lacks-its-block.md) | a simulated operator ends with a final value that is in no final block of its store. |  | Fixed |
| [`address-without-a-checksum`](bugs/address-without-a-checksum.md) | Three wrong characters lost the pay, after only a Note. |  | Fixed |
| [`approver-signs-for-other-figures`](bugs/approver-signs-for-other-figures.md) | An approver read "5 workers, $170" and signed for one worker and $5,020. |  | Fixed |
| [`given-up-reads-count-as-unanswered`](bugs/given-up-reads-count-as-unanswered.md) | The benchmark reported violations that the network had not committed. |  | Fixed |
| [`healthy-op-node-is-called-behind`](bugs/healthy-op-node-is-called-behind.md) | An endpoint that heard late of finality counted as unreachable. |  | Fixed |
| [`january-pay-in-the-old-year`](bugs/january-pay-in-the-old-year.md) | Pay dated January went into the statements of the year before. |  | Fixed |
| [`lone-payment-is-its-own-median`](bugs/lone-payment-is-its-own-median.md) | An off-cycle $150,000 to one hourly worker raised no Check. |  | Fixed |
| [`new-wallet-is-paid-again`](bugs/new-wallet-is-paid-again.md) | A worker who was hired again at a new address was paid twice for the same days. |  | Fixed |
| [`notices-outlive-the-truth`](bugs/notices-outlive-the-truth.md) | "Nothing was sent yet" stood beside "It is done". |  | Fixed |
| [`page-pays-twice-after-a-reload`](bugs/page-pays-twice-after-a-reload.md) | Nothing said that a payment had gone through. |  | Fixed |
| [`pages-leave-out-what-matters`](bugs/pages-leave-out-what-matters.md) | Questions lacked their sum or period, and refusals came late. |  | Fixed |
| [`passkey-pay-is-stranded`](bugs/passkey-pay-is-stranded.md) | A worker whose wallet signs differently each time could never collect. |  | Fixed |
| [`quarter-says-nobody-was-paid`](bugs/quarter-says-nobody-was-paid.md) | `totals --period 2027-Q1` said that nobody was paid. |  | Fixed |
| [`quota-set-on-a-sponsored-firm`](bugs/quota-set-on-a-sponsored-firm.md) | `quota set` said that a firm had no quota, while it drew on its sponsor's. |  | Fixed |
| [`raise-before-its-date`](bugs/raise-before-its-date.md) | A raise dated April was paid in March. |  | Fixed |
| [`recovery-promises-withdrawn-money`](bugs/recovery-promises-withdrawn-money.md) | The page said that a spare gets "your money". |  | Fixed |
| [`reference-ignores-capitals`](bugs/reference-ignores-capitals.md) | After `claim-aB3`, an equal `claim-Ab3` was called done and not paid. |  | Fixed |
| [`review-calls-wages-bonuses`](bugs/review-calls-wages-bonuses.md) | The JSON review called all itemised pay `bonuses`. |  | Fixed |
| [`permit-for-a-later-hour`](bugs/permit-for-a-later-hour.md) | A page could have a wallet sign today for next month's pay. | R7 | Fixed |
| [`verdict-of-an-unseen-fork`](bugs/verdict-of-an-unseen-fork.md) | A read that nothing allowed held its place at a gateway until it expired. |  | Fixed |
| [`run-totals-count-twice`](bugs/run-totals-count-twice.md) | Two runs of $2,800 in all added up to $5,600. |  | Fixed |
| [`safe-publishes-its-reader`](bugs/safe-publishes-its-reader.md) | A Safe that signed in published the key to its firm's books and money. |  | Fixed |
| [`slow-finality-locks-money`](bugs/slow-finality-locks-money.md) | On a slow chain, deposits went in and nothing came out. |  | Fixed |
| [`status-counts-liars`](bugs/status-counts-liars.md) | `status` says that all is well while no payslip can open. |  | Fixed |
| [`token-reference-is-public`](bugs/token-reference-is-public.md) | Anybody could test a guess of a token's reference. |  | Fixed |
| [`waiting-tax-is-not-shown`](bugs/waiting-tax-is-not-shown.md) | Tax waited for up to 35 days, and the employer was not told. |  | Fixed |
| [`year-to-date-runs-backwards`](bugs/year-to-date-runs-backwards.md) | February's year to date was above March's. |  | Fixed |
| [`repeats-never-finish-on-ethereum`](bugs/repeats-never-finish-on-ethereum.md) | Where finality outlasts the time-out, no repeat of a spend ended it. |  | Partly fixed |
| [`restore-wakes-a-spare`](bugs/restore-wakes-a-spare.md) | A spare that was replaced after the backup took the firm. | Y30 | Fixed |
| [`old-reader-finishes-a-lapsed-funding`](bugs/old-reader-finishes-a-lapsed-funding.md) | A wallet's leaked reader could finish a funding whose hour had passed. |  | Fixed |
| [`repeated-terms-says-not-sent`](bugs/repeated-terms-says-not-sent.md) | Under a second approver, a repeated `terms` that had taken effect said "not sent". |  | Fixed |
| [`reused-reference-blames-the-amount`](bugs/reused-reference-blames-the-amount.md) | After a takeover, a repeated withdrawal was refused as "another amount". |  | Fixed |
| [`dated-salaries-out-of-order`](bugs/dated-salaries-out-of-order.md) | A late period was paid at a later salary, and a second dated raise dropped the first. | Y33 | Fixed |
| [`failed-proof-shows-the-treasury`](bugs/failed-proof-shows-the-treasury.md) | A funding whose proof failed published the treasury. | Y25 | Fixed |
| [`links-for-the-reader`](bugs/links-for-the-reader.md) | A firm's reader, or a former key, could claim every open link. | N18, N20, Y35 | Fixed |
| [`standby-gives-the-lead-back`](bugs/standby-gives-the-lead-back.md) | A standby that had just taken over yielded to the leader that woke. |  | Fixed |
| [`token-before-the-second-executor`](bugs/token-before-the-second-executor.md) | `up` on a network of the first release could fail to make its token. |  | Fixed |

## Reads

| Entry | Date | Superseded? |
|---|---|---|
| [A key node's signatures, eight at a time](signatures-on-lanes.md) | 2027-01-10 | |
| [Only gateways wait](only-gateways-wait.md) | 2027-01-10 | |
| [A benchmark for a national payday](a-benchmark-for-a-national-payday.md) | 2027-01-08 | |
| [Rehearsing payday](rehearsing-payday.md) | 2027-01-08 | |
| [Five slow key nodes](slow-key-nodes.md) | 2027-01-08 | |
| [One gateway at a national payday's rates](one-gateway-at-national-rates.md) | 2027-01-08 | |
| [What a late reader costs](late-readers.md) | 2027-01-08 | |
| [Cheaper gateways](cheaper-gateways.md) | 2027-01-08 | |
| [Reads without votes: lists and paths](lists-and-paths.md) | 2027-01-08 | Its lists of all granted values are superseded by [only-gateways-wait](only-gateways-wait.md) |
| [Old values behind statements, and what a key node costs](statements-apart.md) | 2027-01-08 | |
| [A quarter of payday, and two more ways to collapse](a-quarter-of-payday.md) | 2027-01-05 | |
| [A benchmark for the whole payday](a-benchmark-for-the-whole-payday.md) | 2027-01-08 | |
| [The benchmark on the new payroll](the-benchmark-on-the-new-payroll.md) | 2027-01-08 | |
| [A gateway that finishes before it begins](gate.md) | 2027-01-05 | |
| [Reads that wait without asking again](reads-that-cannot-collapse.md) | 2027-01-05 | Superseded by [only-gateways-wait](only-gateways-wait.md) |
| [Attacking the read path](attacking-the-read-path.md) | 2027-01-05 | |
| [One proof for a request](one-proof.md) | 2027-01-04 | |
| [A payslip in seven calls, and pages that do not age](cheap-payslips.md) | 2027-01-04 | |
| [Direct reads, and sharing a node's time](direct-reads.md) | 2027-01-04 | Superseded, but for reading without the ledger, by [reads-that-cannot-collapse](reads-that-cannot-collapse.md) |
| [Two bad gateways in under a second](hedged-reads.md) | 2027-01-04 | Superseded by [reads-that-cannot-collapse](reads-that-cannot-collapse.md) |
| [When a machine is short of cores](short-of-cores.md) | 2027-01-04 | Its rules for reads are superseded by [reads-that-cannot-collapse](reads-that-cannot-collapse.md) |
| [Gateways and the client](gateways.md) | 2027-01-04 | Superseded by [hedged-reads](hedged-reads.md), and then by [reads-that-cannot-collapse](reads-that-cannot-collapse.md) |
| [Key nodes: nothing left to do after finality](key-nodes.md) | 2027-01-04 | Its polls and queues are superseded by [reads-that-cannot-collapse](reads-that-cannot-collapse.md) |
| [A backlog whose readers leave](readers-who-leave.md) | 2027-01-09 | |
| [One permit for an hour of reads](sessions.md) | 2027-01-10 | Permits now [name a block](bugs/permit-for-a-later-hour.md) |

## Operators

| Entry | Date | Superseded? |
|---|---|---|
| [An operator on half a machine](an-operator-on-half-a-machine.md) | 2027-01-10 | |
| [What lanes cost, and who waits after a standstill](what-lanes-cost.md) | 2027-01-08 | |
| [Long totals wait behind statements](long-totals.md) | 2027-01-08 | They pass much newer ones since [what-lanes-cost](what-lanes-cost.md) |
| [Operators on shared machines, and why checkpoints lag](operators-on-shared-machines.md) | 2027-01-08 | |
| [Tasks, their order, and a standby](operator-tasks.md) | 2027-01-08 | |
| [The store: loose values and packs](operator-store.md) | 2027-01-08 | |
| [Years of paydays on a bounded disk](history-in-buckets.md) | 2027-01-10 | |
| [An operator returns in seconds](catching-up.md) | 2027-01-05 | Its order of copying is superseded by [history-in-buckets](history-in-buckets.md) |
| [Attacking an operator's return](attacking-the-return.md) | 2027-01-05 | |
| [Strict priorities, and one kind of lane](lanes.md) | 2027-01-05 | The place of long totals is superseded by [long-totals](long-totals.md) |
| [Where an operator's time, disk and memory go](operator-costs.md) | 2027-01-05 | |
| [The operator's state, and reorganizations](operator.md) | 2027-01-04 | Its copying of the past is superseded by [catching-up](catching-up.md) |
| [Which operation goes next](scheduling.md) | 2027-01-04 | Partly superseded by [payslips-first](payslips-first.md), [best-effort](best-effort.md) and [lanes](lanes.md) |
| [Payslips, then statements and totals](payslips-first.md) | 2027-01-04 | Its order is superseded by [lanes](lanes.md) |
| [Deep chains and hot accounts](deep-chains.md) | 2027-01-04 | When a shortcut is taken is superseded by [lanes](lanes.md) |
| [Work that nobody paid for](best-effort.md) | 2027-01-04 | Its window is superseded by [best-effort-window](best-effort-window.md) |
| [A window that cannot jam, and copies of any size](best-effort-window.md) | 2027-01-04 | |
| [Overhead, and the highest rate of one machine](overhead.md) | 2027-01-04 | |
| [Calling the roll](calling-the-roll.md) | 2027-01-10 | |
| [A late answer is still an answer](late-answers.md) | 2027-01-10 | |
| [Spares take the seats of absent and lying operators](spares.md) | 2027-01-10 | |

## The ledger

| Entry | Date | Superseded? |
|---|---|---|
| [The ledger across regions](the-ledger-across-regions.md) | 2027-01-10 | |
| [The ledger: durable, on time, and no slower with age](ledger.md) | 2027-01-04 | Its mirrors are superseded by [replicating-the-ledger](replicating-the-ledger.md) |
| [A ledger that survives its leader](replicating-the-ledger.md) | 2027-01-04 | |
| [Replicas that half fail](replicas-that-half-fail.md) | 2027-01-04 | |
| [Nobody can hold up a block](sharing-the-producer.md) | 2027-01-04 | |
| [Ten paydays at once on the bundled ledger](parallel-execution.md) | 2027-01-08 | |
| [A ledger for years](a-ledger-for-years.md) | 2027-01-08 | |
| [The ledger's memory over a whole payday](the-ledgers-memory.md) | 2027-01-08 | |
| [Meeting other chains, wallets and proxies](other-chains-and-proxies.md) | 2027-01-08 | |
| [Sharing the ledger's port](sharing-the-ledgers-port.md) | 2027-01-04 | |
| [Following the ledger](following-the-ledger.md) | 2027-01-04 | |
| [Sending transactions, and repeating commands](sending.md) | 2027-01-04 | |
| [What a restore must void, and what it must bring back](restores.md) | 2027-01-09 | |
| [What a ledger node can hold in memory](ledger-memory.md) | 2027-01-10 | |
| [The bundled ledger is final only with witnesses](witnesses.md) | 2027-01-10 | |
| [Moving blocks in parts](moving-blocks-in-parts.md) | 2027-01-10 | |
| [A starved leader hands over](starved-leader.md) | 2027-01-10 | |
| [A block in one round trip](one-round-trip.md) | 2027-01-10 | |

## Contracts and cryptography

| Entry | Date | Superseded? |
|---|---|---|
| [A network that outlives its release](upgrades.md) | 2027-01-08 | |
| [A confidential token](token.md) | 2027-01-08 | |
| [Backing payroll with the token](backing-payroll.md) | 2027-01-08 | |
| [Money by default](money-by-default.md) | 2027-01-08 | |
| [Moving on the page, and keys under faults](moving-and-keys.md) | 2027-01-08 | |
| [Committees that change](changing-committees.md) | 2027-01-08 | |
| [The contracts](contracts.md) | 2027-01-04 | Its gas and access list are superseded by [programs-and-grants](programs-and-grants.md) |
| [Programs, kept lists, permanent grants and quotas](programs-and-grants.md) | 2027-01-04 | |
| [Debts that outlast a pay, and runs that stop half way](debts-and-runs.md) | 2027-01-04 | |
| [Verifying the contracts, and each firm](verifying-contracts.md) | 2027-01-04 | |
| [The cipher: what each step costs, and why it is built so](cipher.md) | 2027-01-04 | Its proof for each handle is superseded by [one-proof](one-proof.md) |
| [Showing a sum without its parts](limb-sums.md) | 2027-01-04 | |
| [Cryptography in the browser](browser-cryptography.md) | 2027-01-04 | |
| [Curve arithmetic on eight lanes](eight-lanes.md) | 2027-01-08 | Its verdict on AVX2 is superseded by [lanes-without-ifma](lanes-without-ifma.md) |
| [Lanes without IFMA](lanes-without-ifma.md) | 2027-01-08 | |
| [Inputs of format 2](input-format-2.md) | 2027-01-08 | |
| [Dealings that anyone can verify](verifiable-dealings.md) | 2027-01-08 | |
| [Reading files as people have them](reading-files.md) | 2027-01-08 | |
| [Running payroll's rules in the browser as WebAssembly](rules-in-webassembly.md) | 2027-01-08 | |
| [A token's credits stay apart](credits-apart.md) | 2027-01-09 | |
| [Deleting only our own files](deleting-only-our-own.md) | 2027-01-09 | |
| [Accounting for every cell](every-cell.md) | 2027-01-09 | |
| [Options that only served scripts of the first release](restarting-the-treasury.md) | 2027-01-09 | |
| [Roles, and a hold that the contract knows](roles-and-holds.md) | 2027-01-09 | |
| [A moved firm: what is copied, and what is asked for](a-moved-firm.md) | 2027-01-09 | |
| [What a release pays](what-a-release-pays.md) | 2027-01-09 | |
| [A mistyped address belongs to the key that was meant](mistyped-addresses.md) | 2027-01-09 | |
| [Renewing the secrets of names and notes, and sealing proposals](renewing-secrets.md) | 2027-01-09 | |
| [Reserves under a debt](reserves-under-a-debt.md) | 2027-01-09 | |
| [Where a wallet's reader is kept](a-reader-in-the-browser.md) | 2027-01-10 | |
| [Keying a token's references](keying-a-tokens-references.md) | 2027-01-10 | |
| [A firm of the first release is read, settled and moved](old-firms-only-move.md) | 2027-01-10 | |
| [Clients write only to their own release's contracts](one-version-check.md) | 2027-01-10 | |
| [An hour binds only strangers](slow-finality.md) | 2027-01-10 | |
| [An account, a permit and a table's row](three-formats.md) | 2027-01-10 | The account was never used, and is deleted |
| [A column is read, or a clerk has said to ignore it](unread-columns.md) | 2027-01-10 | |
| [A wallet holds its own money](wallets-hold-their-money.md) | 2027-01-10 | |
| [What an approver sees](what-an-approver-sees.md) | 2027-01-10 | |
| [A second executor](a-second-executor.md) | 2027-01-10 | |
| [One proof for a table's inputs](one-proof-for-a-table.md) | 2027-01-10 | |
| [Pay dates and a firm's history](pay-dates-and-history.md) | 2027-01-10 | |
| [Every payment is a table's row](pay-on-tables.md) | 2027-01-10 | Its checks and its gas are superseded by [one check](one-check-for-a-funding.md). |
| [One check for a funding, and where a payday's gas goes](one-check-for-a-funding.md) | 2027-01-10 | |
| [Staff numbers, rosters and dated raises](staff-numbers-and-rosters.md) | 2027-01-10 | |
| [Enrolling workers who have no wallet](enrolment.md) | 2027-01-10 | |
| [Paying and reading in few round trips](paying-in-few-round-trips.md) | 2027-01-10 | |

## Measuring

| Entry | Date | Superseded? |
|---|---|---|
| [The benchmark](benchmark.md) | 2027-01-04 | |
| [What a read costs with a connection of its own](what-a-read-costs.md) | 2027-01-08 | |
| Figures up to the first release: [the first design](early-figures/first-design.md), [on one machine](early-figures/one-machine.md), [the second](early-figures/round-2.md), [the third](early-figures/round-3.md), and [what its fixes cost](early-figures/cost-of-fixes.md) | 2027-01-06 | By [the current figures](../docs/figures.md) |
| [The baseline](baseline.md) | 2027-01-04 | |
| [Separate people, stalling gateways and pesterers](separate-people.md) | 2027-01-04 | Its time-outs are superseded by [hedged-reads](hedged-reads.md) |
| [Playing attacks in the benchmark](attacks.md) | 2027-01-04 | |
| [Scenarios that nobody wrote](odd-scenarios.md) | 2027-01-04 | |
| [Payday on many machines](many-machines.md) | 2027-01-04 | |
| [Running 37 processes, and leaving none behind](local-network.md) | 2027-01-04 | |
| [What the fixes cost on payday's path](what-the-fixes-cost.md) | 2027-01-09 | |
| [Regions on one machine](regions-on-one-machine.md) | 2027-01-10 | |
| [Shortening `make test`](shortening-make-test.md) | 2027-01-10 | |
| [Payday in tokens, after the record was mended](payday-in-tokens-after-the-record-was-mended.md) | 2027-01-10 | |
| [A national payday on tables](national-on-tables.md) | 2027-01-10 | |
| [A national payday across regions](national-across-regions.md) | 2027-01-10 | |
| [A national payday with faster nodes](national-with-faster-nodes.md) | 2027-01-10 | |
| [Gateways in a flood](gateways-in-a-flood.md) | 2027-01-10 | |
| [A benchmark that keeps up](a-benchmark-that-keeps-up.md) | 2027-01-10 | |
| [`payday-local` on tables, in turn with `45467612`](payday-on-tables-in-turn.md) | 2027-01-10 | |
| [`payday-local` with faster nodes, in turn with `45467612`](payday-with-faster-nodes-in-turn.md) | 2027-01-10 | |

## Checks and reviews

| Entry | Date | Superseded? |
|---|---|---|
| [One harness for four fault rigs](one-harness.md) | 2027-01-08 | |
| [Faults and the checker](faults.md) | 2027-01-04 | |
| [Checking direct reads](checking-direct-reads.md) | 2027-01-04 | |
| [What was admitted or suspected, and had no test](admitted-and-suspected.md) | 2027-01-05 | |
| [Checking the ported tests](checking-the-ported-tests.md) | 2027-01-05 | |
| [First use](first-use.md) | 2027-01-04 | |
| [Reviewing a run before it is sent](reviewing-a-run.md) | 2027-01-08 | |
| [Rebuilding payroll](rebuilding-payroll.md) | 2027-01-08 | |
| [Payroll in the browser](payroll-in-the-browser.md) | 2027-01-08 | |
| [A newcomer runs three months of payroll](a-newcomer-runs-payroll.md) | 2027-01-08 | |
| [The second review](second-review.md) | 2027-01-04 | |
| [The third review](third-review.md) | 2027-01-05 | |
| [Damaging the ledger's files at random](damaging-the-ledgers-files.md) | 2027-01-05 | |
| [The audit of the promises](auditing-the-promises.md) | 2027-01-05 | |
| [The first review of security](first-review-of-security.md), and [of the code](first-review-of-the-code.md) | 2027-01-04 | |
| [The checks of the first release](checks-of-the-first-release.md) | 2027-01-06 | |
| [Checking the new stores](checking-the-new-stores.md) | 2027-01-08 | |
| [Checking standbys, the prover, the read path and money](checking-standbys-and-money.md) | 2027-01-08 | |
| [The checks of the second release](checks-of-the-second-release.md) | 2027-01-08 | |
| [What held a key node at a national payday](national-key-nodes.md) | 2027-01-08 | |
| [Key nodes without a lock](key-nodes-without-a-lock.md) | 2027-01-08 | |
| [Checks of `4cd33282`, and of the first fixes to it](checks-of-the-first-fixes.md) | 2027-01-09 | |
| [Checks of `3e2017c4`, and of the later fixes](checks-of-the-later-fixes.md) | 2027-01-09 | |
| [Checks of `eb69e842`, and of the fixes to the hardest bugs](checks-of-the-hard-fixes.md) | 2027-01-09 | |
| [Checks of `8d792a18`, and of the last fixes](checks-of-the-last-fixes.md) | 2027-01-09 | |
| [Checks of `634ef403`: wallets, spares and witnesses](checks-of-wallets-and-witnesses.md) | 2027-01-10 | |
| [Tests that changed with wallets, witnesses and the end of the first release's payroll](checks-changed-after-45467612.md) | 2027-01-10 | |
| [Tests that changed with tables, permits and spares](checks-changed-for-tables-and-permits.md) | 2027-01-10 | |
| [Checks that changed with the faster nodes](checks-changed-for-faster-nodes.md) | 2027-01-10 | |
| [An independent check of tables, permits, spares and rosters](checks-of-tables-and-permits.md) | 2027-01-10 | |
| [An independent check of enrolment and the faster nodes](checks-of-enrolment-and-faster-nodes.md) | 2027-01-10 | |
