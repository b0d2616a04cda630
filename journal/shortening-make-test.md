# Shortening `make test`

10 January 2027. On 32 cores it took 1,720 s at `7a82817f`, and nobody knew where. The goal is 900 s.

## What was found

Each step now prints its time. These are single runs on `cf6df99c`.

| | Time | Cores in use |
|---|---|---|
| The build, with Clippy beside it | 384 s | All |
| The contracts' tests, on one core | About 400 s, of which 367 compile | Beside the rest |
| Tests on networks, 10 of Rust's and 5 of TypeScript's at once | 60 tests and 4 files in 240 s, so about 20 minutes for all (computed) | Half |
| The remaining 217 tests and 73 files, 16 and 9 at once | 553 s | Three quarters |
| The fault tests | About 6 minutes | Under half |

The guess had been that end-to-end tests took 22 of the 29 minutes. The pages' tests took as long, beside them, so shortening only one of the two gains nothing.

## What was changed

| Change | Gain by itself |
|---|---|
| The first release's 101 end-to-end tests and its Solidity tests went, but for those that were ported. | Not timed. New tests of wallets, witnesses and frozen networks took much of it back. |
| 50 ms blocks for clerks' tests in which nothing fails or races | One test took 25.5 s at 200 ms, 14.2 at 100 and 8.5 at 50. Its processor time fell only from 19 to 16 s. |
| More tests at once | The table above |
| The fault tests have a stage of their own. Their timing is unchanged. | None. Without it they would now overlap with the pages' tests. |
| Clippy has its own folder, and the contracts' tests start at once. | Neither holds up a later stage. |

With all of these, a clean clone of `754cc489` took **1,314 s**: 369 to build, 693 for the tests on networks, and 252 for the fault tests. That is one run, and misses the goal.
Two quick steps failed in it, `test-record` and `test-open-bugs`, and passed by themselves once `b2010ac5` and `fe9f3b0b` had mended them.

## What failed

`forge lint` compiles without code, and leaves that in forge's cache. `forge test` then ran 3 of 453 tests, and exited 0. The lint now has a cache of its own.

## What is left

Tests on networks take about 220 core-minutes, which is seven minutes of this machine. With the build and the fault tests, no scheduling reaches 15.
That needs a cheaper build, networks that are shared between tests, or nodes that cost less when idle: a quarter of all that time is the kernel's.
