# Where a wallet's reader is kept

## The problem

A contract wallet's reader used to follow from its signature, so the pages stored nothing. A Safe publishes that signature, and a passkey never repeats it. A random reader must be kept somewhere, or named anew.

## Options

| Option | Why not |
|---|---|
| Keep it for the tab only | Each visit would cost a transaction, void the employer's open proposals, renew the firm's secrets and strand the reader's gas. A second approval outlasts a visit, so it could never finish. |
| Have the user save a file or a password | Something more to lose, for a key that can simply be replaced. |
| Encrypt it under the wallet's signature | That is the leak again. |
| Forget it at **Sign out** | An employer who signs out for the approver, on one machine, would void its own proposal. |
| **Keep it in IndexedDB, encrypted under a key that cannot be exported** | |

Only the last was built. A browser that has no storage, or a page that is not served securely, falls back on the first.

## What that protects

Little by itself: a script of the pages' own origin can use the key, and so can whoever has the browser's profile. It keeps the secret out of exports of storage.
The protection is that the reader moves no money, that one signature replaces it, and that **Forget this browser** deletes it. Two browsers take turns. The one that lost its place waits for a press, or two open tabs would each ask for ever.

## What went wrong

Sign-in first asked the WebAssembly module whether an account is a contract, before that had loaded, and no wallet could create a firm. The SDK's `hasKey` answers now.
An officer's takeover ended with its card, which goes as soon as the spare is the employer, so credits beyond the first twelve stayed behind. The books now finish it whenever they open.
The first version also forgot the gas that an earlier reader holds. The search for earlier tokens returns it.
