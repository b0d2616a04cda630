# Enrolling workers who have no wallet

## The problem

A model ran 21 firms as a payroll bureau would. It had to make every worker's key itself, and so could spend their pay. A new hire's phone said only "This browser has no wallet".

The plan was a registry of accounts, which key nodes would follow. It was cut twice for its size. So this is built on what a firm had: a worker's change of key, and the relayer.

## The design

A line with a staff number and a name is hired at an address that is a hash, so nobody has its key. The firm keeps the address of a link's key beside it. That key's signature names the worker's first spare, which takes over in the same call (`Links.sol`, 3.5 KB of code). Payments, holds, reversals and the token know nothing of it.

| Question | Chosen | Rejected |
|---|---|---|
| What a link is | A ticket, which can only be claimed | The worker's first key, as planned. Its holder could name readers and spares, draw advances and collect, and each would have to be undone. Its grants could not be, since they are permanent. A ticket leaves nothing to erase. |
| How the contract knows that an address has no key | It is the hash of the firm and a seed | A tag in the address. An employer could grind a firm to fit some stranger's address, claim it, and be handed its tokens. |
| Proving the link | A signature over the worker and the claimant | Revealing a preimage, which the relayer could use first |
| The seed | A keyed hash of the staff number | A counter: after a restore it names another person. Chance: the command that follows a second approval could not make the same steps. |
| Where links come from | The employer's signature, with a salt on the ledger. Nothing is stored, so no kill loses one. | The firm's secret, which every second approver gets. The reader's signature, which was built first and [was wrong](bugs/links-for-the-reader.md). |
| The same for a contract wallet on the page | Twelve words that the clerk keeps, saved before any link is made | Its signature may be public. The browser's storage would let a reader move money. The tab's memory would be gone before an approver had answered. |
| A change of the firm's keys | Voids every open link | A warning. The price is that a wallet which signs in from a new browser must send its open links again. |
| The worker's way back in | The key itself, as 12 words of BIP-39, of which two must be typed back before the claim | A spare key. Each use is a takeover, after which every old payslip takes transactions and what was withdrawn stays behind. |
| The passkey | Its PRF output is the seed, so a synced passkey needs no storage. A seed from typed words is stored masked. | Always storing a wrapped seed, which a browser may evict, and no other device has |
| Withdrawing without a wallet | To an address that the worker gives | To its own plain balance, which it has no gas to move |
| A lost key, or a wrong claim | The clerk starts over: one job dismisses and hires anew, under the same number | Any power of the employer's over a claimed worker |

## Figures

| What | Result | How |
|---|---|---|
| From opening the link to the claim being final | 7.9 to 9.0 s | Three workers in Chromium with a virtual authenticator, who type at once. 1 s blocks, 4 operators and 4 key nodes on loopback, a debug build on a busy machine. |
| To the net pay of a payslip from before the claim | 14.8 to 16.0 s | The same |
| To all its lines | 21.7 to 23.4 s | The same |
| A regular payment after the claim | No operation, and 46 gas more than before it | `test_aPaymentCostsNoMoreAfterTheClaim` |

Each of the three waits is one transaction and its finality, so the floor of this design is 21 s. The claim could grant the latest payslip in the same call, which would leave 7 s. That was not built: writing the words down takes longer than all three.
A slow connection was not tried. The page and its modules are about 7 MB before compression.

Two costs had to be taken out of payday. A worker with another reader cost each payment a cold read of its owner, 2,100 gas, so a flag now shares the reader's slot. And a change of reader made the next pay with a note renew the worker's secret, two inputs. A claim no longer does, since nobody had the key before it.

A script wrote three hire files again in about 60 ways each, as people and spreadsheets save them, before and after they were hired. None was misread, and none hired anybody twice without a Check. It found that a bad amount in a file without addresses was reported as a missing address column, by a fallback for firms of the first release. Those no longer hire, so it is gone.

An independent test found that a firm whose registrar was away at its creation never got a quota, so the relayer paid for no claim. Exporting links now asks for one again.

## One secret for many firms

Firms under one key share a nonce and a token account, so their deposits go one after another. `keygen --from --for` derives a key file from one secret and a name. A path of BIP-32 would suit wallets, but a bureau would have to keep a table of indexes, and losing that is the thing to avoid. Each key still needs its own gas and quota. The pages get their keys from a wallet, and the SDK has no payroll actions, so neither has this.

## What only accounts would give

- **No transactions for earlier pay.** Grants name a key, so each payslip from before the claim is granted anew, and the first takes two calls. A worker has 40 relayed calls a day.
- **Taking a key back.** A stolen phone or stolen words need a second address and a takeover, and the old key reads what it was granted for good.
- **A key for each device.** Here all of a worker's devices hold the one key.
- **One identity.** A worker claims at each firm, and a key can claim only once in a firm. Starting over splits the year's statement in two.
- **The quickest read.** A worker whose key has changed looks its grant up before it reads, which takes another round trip. The benchmark's workers have their hired keys.

Accounts would not have changed this: until the claim, the employer can take the pay.

## Not tried

Real phones and their passkey managers. Chromium's authenticator cannot copy a PRF secret, so a synced passkey was played by erasing the browser's storage.
