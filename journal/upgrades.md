# A network that outlives its release

*2027-01-08*

**The problem.** Each contract's address was a hash of its code, and nothing could change. So a release that touched one contract refused every older network and firm, and an upgrade lost everything.

## The options

| Option | Verdict |
|---|---|
| Keep the Executor byte for byte, and put what must change behind proxies | **Chosen.** Every handle, ciphertext, grant and quota stays, and so does every old app. |
| A successor Executor that honours its predecessor's grants | Old apps go on writing to the old one, so every node would follow two access lists for ever. Letting a creator name an heir would let it read every advance. This way stays open for a release that needs a new operation. |
| The employer imports everything again | It cannot read balances or debts, and nothing would check its figures. |
| New fixed contracts, with a handover in each release | Every employer would have to act at each release, and clients would support every version at once. |
| A proxy that the employer upgrades | It could install code that reads advances. |
| A new network, or an irregular state change | Handles and proofs hash the Executor's address, and a foreign chain allows no such change. |

## The design

`Releases` maps names to code, and only `Committees` changes it. `Committees` and `Checkpoints` are proxies. `Decryption` and `AppRegistry` get a second copy of the same bytes, wired to the new committees.
All come from one factory, so the addresses still prove the code and the founders. `Releases` works out the committees' address in its constructor, which breaks the circle between the two without a second step.
An upgraded network's file keeps the old addresses as `contracts.founding`. `contracts/released` has the old bytes.

- **Old roots are carried.** Fourteen retired founders could record a false root in the old contract for an empty block, and read any salary with it. So after the first change of operators, only a root that was carried counts.
  Nodes take the old contract's events only from blocks before the upgrade. The batches to carry are found in the state, since logs may be pruned.
- **Inputs of format 2 are bound to a seed,** the hash of the block before the upgrade. Otherwise one that was planted earlier, and checkpointed as zero, would become valid, and halt every operator that computed it again. That is why the old operators must have lost their quorum first.
  The new contracts' address would be a simpler seed, but the deployer knows it beforehand.
- **A claim names its verifier.** An old app's `Decryption` knows only the founders, and reverts on one other signature. A client finds out which one an app uses from the slot in which `Veil.connect` keeps it, since an app need not come from a registry.

**Cost.** A transaction whose operands carry best-effort debt asks `Checkpoints` through the proxy. Other payments do not touch it.
`test_aBatchOfOneCostsLittleMoreThanItsPayment` has a first payment in that state. It takes 856,456 gas, so its allowance for the batch went from 402,000 to 414,000, and its limit from 845,000 to 857,000.
An independent review traced it with `forge test --mt aBatchOfOneCosts -vvvv`. The proxy takes 8,115 for the first of four questions, and 1,115 for each other. Without those 11,460 the batch would take 844,996, so nothing else has grown.

| To get it back | Verdict |
|---|---|
| Ask less often | The Executor asks, and it never changes. |
| Keep the code's address in the proxy itself | A cold slot and a cold account still take 4,700, and the old limit had 4 to spare. |
| Wire the Executor to a fixed contract that keeps only these bits | That would meet the old limit. But every best-effort checkpoint would pay for a call to it, and every node and client would verify one more contract, to save 1.3% of a rare batch of one. |

So the limit stays. The product's limit of 420,000 for a payment is held by `FirmCostsTest`, at 346,488 with approval and funding.
An upgraded network pays none of this, since its Executor asks the founding contract.

## Frozen networks

Before any format changed, `b170554` made [three networks](../testing/frozen/README.md), of under 1 MB each. The expected figures come from a plain model of the books.
The first test compared only figures, and the operators' counters. An independent review deleted a replica's folder and every figure still held, since quorums hide a lost store. So the test now asks each node for all that it had.

## What is left

- Clients verify the first code, and trust whatever nine key nodes release later. A client that sends inputs to a proxy should also check `codeOf` its name.
- The next release must keep this one's first code as data, as `contracts/released` does, and compare storage layouts with it.
