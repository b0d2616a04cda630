# parked-refill: a sponsor whose bucket refills faster than one slot can release many times its quota ahead of payslips
**State:** open

**How it showed.** In the engine, on 8 slots, a sponsor with 10 core-seconds and a refill of 3 keeps one slot busy with a chain, and hangs 120 core-seconds on its end. When the chain is done it marks and requests them. A large firm's payslip then waits about 15 s, where docs/quotas.md says that a sponsor can delay others by its quota over the slots, here 1.25 s. Small firms have their lane. It needs a registrar that grants a refill above 1.

**Cause.** The bucket bounds how fast work is paid for, and not how fast it becomes ready and urgent. Payslips are served in the ledger's order, so the parked ones come first.

**Fix.** None is kept. Opening the payslips' lane to every sponsor, lightest first, cured this case. But it made an honest rush miss its limit: the simulated payslip p99 of `rush`, seed 43742, went from 11.5 to 13.4 s, where 12.5 is allowed. By reading, it would also leave work that is parked for 1,800 blocks, which passes every lane. Counting from when work became ready would not help a payslip that comes just after the release. A cure has to charge a sponsor's bucket again when its work is released, and operators do not know the buckets.

**Cost.** None.

**Test.** `a_sponsor_cannot_park_its_refill_and_release_it_ahead_of_a_payslip` is expected to fail.

**Attack.** Not yet attacked.
