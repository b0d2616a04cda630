# Paying and reading in few round trips

## The problem

At `45467612` the payroll client waited for one thing after another.

- A funding began only after the last batch was final: open the treasury, send a request, wait for its finality, ask the key nodes, send their word. That is four waits for finality, about 28 s.
- A cold payslip took 26 round trips. Each later payment added 0.6 s at 150 ms, since the client walked back through one block's logs at a time.
- A dry run for 2,000 workers made 2,958 calls in 213 rounds. It read each worker's record five times.

The floor for a funding is two waits, 14 s: the key nodes sign only for a final block, and their word must become final too.

## What was chosen (`cda2afb9`)

**The last batch asks for the funding.** The client knows the treasury and what its file pays, so it works out the witnesses before anything is sent. They share the batch's proof. It asks the key nodes as soon as a block has the batch.

A wrong witness would publish its difference from the treasury. So the request names the treasury before the first batch and the number of payments, and the contract only pays if either differs. The client then asks separately, as it does with a second approver, a held run, or other payments that are due. Working those out ahead would need a second model of the contract in the client.

**A worker's history comes from one view,** `postingsOf`. Payments of earlier code are still found in logs, in `earlier_code.rs`.

**A command reads one block, and nothing of it twice.** The cache is in the host, so the shared client stays a plain sequence of calls.

**A failed batch proof is told.** The operators take such a batch's inputs as zeros, which would pay salaries without bonuses. The host verifies its own proof before sending. If one fails all the same, no funding's check is zero, and the client opens `lostPayments` to say why.

## Figures

Single runs of a debug build at `1e4f0c30`, with four operators and four key nodes, no pad, and two cores of a busy machine. Round trips are the time through a proxy that adds 200 ms, divided by that. Blocks took 100 ms, or 1 s where it says so.

| | Before | Now |
|---|---|---|
| `pay` for one worker, from start until funded, 1 s blocks | About 30 s | 15.0 s |
| The same for 2,000 | | 18.9 s |
| The benchmark's last batch until funded, 1 s blocks | | 14.2 s |
| A cold payslip | 26 round trips | 9.5 |
| The last of 44 payslips | | 9.5 |
| The first of 44 | 200 | 39, of which about 25 were the stall below |
| `pay --dry-run` for 2,000, with no delay | 8.6 s | 3.1 s |
| A register of 2,000, with no delay | | 1.2 s |
| The same at 200 ms | | 15 s |

**A long read stalled.** The ledger keeps a block's state for eight more, and the host then waited five seconds for it to come back. With 100 ms blocks a distant dry run did so over a dozen times, and took 125 s. The host now reads on at once (`365f0a67`), which was not measured again.

Still slow: a register reads the final header before each view, and a dry run reads everything again whenever its block is dropped. `statements` for 2,000 took 17 s.

## Wrong guesses

- The first benchmark on tables showed 27 s until funded, and the request in the batch seemed broken. The scenario had drawn two runs of one firm back to back, which is the case that falls back.
- Asking for a payslip's views while the firm was still being checked saved a round trip, but cost a firm of the first release seven calls that it cannot answer. They now wait for the registry's word.
- The stories of earlier code first ran old firms on the new executor. No real network has that, so the rig now founds each network with its own release, and upgrades it (`921274d5`).
