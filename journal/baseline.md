# The baseline

**`7eb4435` is the first commit that did the whole job.** On it, `veilpay demo` started the ledger, 20 operators, 13 key
nodes and 3 gateways, made the key, hired and paid four workers with the real pad, opened their payslips and the
totals, settled an advance and refused a stranger, in 77 s. The end-to-end payday tests passed on the same
code, the one with anvil as the ledger included.
