# The code, as a newcomer reads it

An independent review, from commit `f5822cb` on. It read `nodes/scheduler`, `operator` and `simulator` line by line, with
much of `protocol` and most of `docs/`. The rest, contracts and TypeScript included, was only searched: for repeated runs of
lines, unused items and dependencies, dead links, and names in documents that the code lacks.
This is its record, so names and figures are those of that time. Later reviews found [more](README.md#bugs).

**The layout shows the design.** No role imports another, `cipher`, `protocol` and `scheduler` do no IO, and the checker
depends on no other crate. The median source file has 95 lines and the longest 307. Nothing was found that gives a wrong answer,
leaks or loses data.

## Bugs

| Found | Fixed in | Test |
|---|---|---|
| The scheduler's queues kept an entry for each ready operation that was adopted. An operator that was catching up, or had no workers, grew with history. | `bd6aa1e` | `the_lines_do_not_grow_with_history…` failed before, with 200,000 entries for one operation. |
| A peer that gave right bytes just inside each time-out stayed the source of adoption, and could keep a restarted operator from catching up. | `9808f31` | `a_peer_that_delivers_no_faster…` fails on the old rule. It tests the rule, and no real process plays this peer. |
| If every operator lost its disk, and history exceeded the backlog's bound, all would wait for each other for ever. | `dcbcab8`, made meanwhile for another fault | `operators_that_all_lost_their_disks…`, but not with a full backlog. |
| Rows of a fork that was abandoned around a crash were never reclaimed. | Later, with [drafts](operator.md) | `a_fork_that_was_abandoned_around_a_restart…` failed before, and so did the simulator. |
| An operator's `peak_rss_mb` was in MiB. Reports from many machines before the fix are 4.6% low. | `15d54fa` | It now uses the benchmark's parser, which has one. |
| `make mutants` stopped at once, on a patch that the source had outgrown. | `9e1d142` | All patches apply. `make test` does not check that. |

The first three are in the operator's catching up, most of which the simulator replaced with a stand-in. It now drives the real rules.

## Tidied

| Found | Fixed in |
|---|---|
| Repeated: the toy cipher of the scheduler's tests and the simulator; versions of three libraries; a constant | `3208958`, `99fda62` |
| Dead: the client's `Observer`, which nothing installed; a method; two dependencies; a setting for WebAssembly | `c04cbd8`, `99fda62`, `ba250d4` |
| Misnamed: a `Tally` that counts no votes, a `journal` that holds histories, a module called `helper` | `7796f31`, `606dd80` |
| Too clever: two guards that were kept alive by `inspect(drop)` | `7796f31` |
| `protocol` declared a fuzzer and used none | `f05c575` |
| Documents behind the code: the map, the lab's commands, catching up | `d76d218` |

## Left

- **The gateway's desk has no simulator.** Only its own tests and real processes reach it.
- **`client` and `chain` depend on `node`** for its HTTP client and TLS, so a user of the Rust SDK compiles a server. A crate of
  their own would cure it, at the price of touching nearly every crate.
- **Five test suites each have an `eventually`.** They differ in patience and pace, and merging them would change fault tests' timing.
- **Some repetition is deliberate:** the checker, the benchmark's books and the end-to-end tests each do their own arithmetic, and
  `cipher` and `ledger` share no types with `protocol`.
- **Two styles of `use`,** nested and flat, stand side by side. Stable `rustfmt` cannot enforce either.
- **`Desk`, `Node`, `Status` and `Report` each name different things in different crates.** Each is clear where it stands.
