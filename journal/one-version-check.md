# Clients write only to their own release's contracts

**The problem.** Between a new program and the release of its code, the client wrote to the contracts of 0.2.0. A review of the source counted the cost: a contract of its own (`ProposalKeeper.sol`), two modules, and 15 places that called `dues()` only to learn which code answered. Each release would have added such a layer. Workers already had to keep the old program meanwhile.

**The choice** (aa600c74). A firm's and a token's code give `codeVersion()`. Before its first transaction a client asks once. If the number is lower than its own, or the call is unknown, it sends nothing and names the two commands that release the code. It reads as before.

| Option | Why it lost |
|---|---|
| Go on probing for each feature | Every pair of releases needs its own code and tests. |
| Require the very bytes that the client was built with | Any change to a contract would stop the committed WebAssembly, and a later release would stop every older client, even where it could go on. |
| List the hashes of the released codes | An unknown older code would pass, and each release would have to extend the list in three clients. |

The number rises once for each release, so changing a contract between two releases needs nothing.

**What it costs.** Clerks keep the old program until the code runs. A proposal that an unreleased client had kept in a `ProposalKeeper`, or one of 45467612 on the code of 0.2.0, no longer opens, and must be made again.

**Test.** `earlier_code_is_read_and_nothing_is_sent_to_it_until_the_release`, and the frozen networks.
