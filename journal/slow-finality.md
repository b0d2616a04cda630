# An hour binds only strangers

**The problem.** A spend, an advance and a funding each expired an hour after their request, and the key nodes attest only what is final. An independent test sped up anvil's clock. At 16 minutes to finality all worked. At 40 no pay ended, since a funding waits twice. At 80 nothing could be withdrawn, while deposits were taken. Optimism allows six hours between batches.

**Why there is an hour.** Anyone may bring the signatures, so without it a stranger could finish a request long after its maker had given up. That reason does not apply to the maker, who could ask again anyway.

**The choice** (aa600c74). The owner finishes its spend, the worker its advance, and the officers or their reader a funding, however late. A relayer can do it under their signature. `releaseAndFinalize` keeps a release from lapsing between two transactions. New code brings this to every existing firm and token.

| Option | Why it lost |
|---|---|
| A lifetime for each network | Existing networks have nowhere to keep it, somebody must choose it, and one long stall outlasts any choice. |
| A longer constant | It only moves the limit, and gives strangers days on a quick chain. |
| The client names the expiry | It must guess the lag beforehand, and every call and its signed form changes. |
| Count from the checkpoint that holds the request | A checkpoint does not wait for the finality that key nodes wait for, and it ties payroll to another contract. |

**What still has a length.** An approval is signed before its steps are sent, so it must name an expiry. The client gives it eight times the present lag, from an hour to the contract's four days. That is why `deploy` refuses a lag of over 12 hours. A command without `--timeout` waits as long.

The lag is the shorter of two spans: the blocks that are not final, and as many before them. The first span alone would take an idle chain, or one that was stopped overnight, for a slow one.

**Not done.** A command that is run again asks for a new spend, and does not finish the open one.
