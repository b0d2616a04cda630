# A wallet holds its own money

*2027-01-10*

**The problem.** A spend's proof needs the balance, and only a plain key can ask to decrypt. So a contract wallet's money went to its reader, and to have that key in every browser, it was a hash of the wallet's sign-in signature. A comparison with real wallets showed what follows:

| Bug | Seen at `45467612` |
|---|---|
| [safe-publishes-its-reader](bugs/safe-publishes-its-reader.md) | From a listed signature, a stranger read a salary and withdrew $1,607.41 |
| [passkey-pay-is-stranded](bugs/passkey-pay-is-stranded.md) | A worker was paid, and could never collect |
| [new-signer-loses-the-employers-money](bugs/new-signer-loses-the-employers-money.md), [two-wallets-share-one-purse](bugs/two-wallets-share-one-purse.md) | Tokens stayed with a removed signer, or went to another wallet |

Moving money after its key had taken five calls, 546 lines of Solidity and 1,170 of client, and three of those fixes had caused losses themselves.

## Options

| Option | Verdict |
|---|---|
| Derive the reader from something that stays secret | A wallet has no secret. Each thing that it can show is a signature. |
| Refuse Safes and passkeys | They are how firms and newcomers hold money. |
| Accounts: a registry of controllers, spares and readers, which key nodes follow | The goal: a change of key would then move and grant nothing. But a right that can end needs a new check in every key node, and permits in every client. Those belong to the new read path, and a leak could not wait for it. |
| **Credit the wallet, let it sign by ERC-1271, and grant its values to a reader that it names** | Chosen, in `bad1b343`. Accounts keep all of it but the grants. |

The price of not having accounts: a wallet has one reader, so two browsers take turns, each for one signature. A new reader needs earlier values granted again, 32 credits a transaction. And an employer's voids open proposals and renews the firm's secret.
A collection costs about 2,000 gas more, for looking the reader up.

The command line uses the signer's own key as the reader. A random one would have needed a file of its own, and a reader that holds nothing has no reason to be apart from its signer.

## The migration

Earlier code let a firm name any key as its reader, without that key's consent. So "the firm names it" can never be a reason to move or freeze a key's tokens. Only the key's own word is, which `45467612` recorded as `dedicatedTo`.

| Question | Weighed | Chosen |
|---|---|---|
| Who moves a dedicated key's tokens? | Anyone: a thief could then mix two wallets' money. Only the wallet: a Safe would sign nine times for a year of withholdings. | The wallet, or its new reader. They can go only to the wallet. |
| Forward later credits to the wallet? | It would send a second wallet's money to the first. | No. A firm pays its own wallet directly, and anything else waits, frozen, for the next sign-in. |
| How to know that a 0.2.0 key is shared? | Firms register their claim at the token: a stranger's old firm could then block any key for ransom. | The client reads the log of each credit. It moves them unasked only if some sign points to this wallet, and none to another. |
| Split a shared key's credits by their firm? | It works only until the first spend has merged them. | No. The signer, who is the same for both, moves all and sends a share on. |
| Stop grants to an old reader only when it is replaced? | Payslips would leak until its worker next looked. | At the release. The contracts take every reader of a wallet for an old one until it is named anew. |

Three traps came from state whose meaning changed once a wallet could hold money:

- Earlier code marked every wallet's own address as following the worker, since nothing there could be spent. Left so, a worker could have emptied a wallet that once stood in for it. That mark is now ignored.
- A spare that had replaced a wallet could have fetched what that wallet gets today from other firms. Now a wallet must have been replaced under this code.
- `--without-tokens` was recorded for the reader. It now passes to the wallet.

One wrong guess: that a balance which the firm shows again counts as the firm's grant. A first collection is that very handle, and the token may have granted it first. The model test of payslips found that.

## Officers' spares

An earlier entry called a lost employer's key beyond any design, since whoever could replace it could steal with it. That holds only if nobody was named before. A spare takes the office alone: the other officer's consent would fail exactly when both keys are lost, and was given when the spare was named.
It gets the employer's tokens of that moment, and nothing later, so no guess about an idle key is needed.

## What an independent review found

No release had these.

| Fault | Fix |
|---|---|
| The freeze stopped a key's own calls, but not a firm's `handOver`. A thief could have a leaked reader name a spare at a firm of its own, and take everything. Collecting there also made the key look in use. | The token ignores a frozen key in both. A separate call serves the word that such a key gave under earlier code. |
| An approver's takeover marked the old reader as newly named. An officer's own calls could also show it new figures. | Both wait for the wallet's sign-in. |
| Each officer named its spare alone. So the thief of one key could take that office for good, where both officers could have replaced the key. | Under a second approver, the other officer agrees. An approved step would have done too, but the approver cannot propose one. |

## What stays

`Holder` and `recoverTokens` stay for plain keys, until accounts. `_heirs` is only read, or voided, for signers that named a spare earlier.
