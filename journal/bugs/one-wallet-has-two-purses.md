# one-wallet-has-two-purses: a wallet that had replaced its reader at one of two firms had two balances

**State:** fixed

**Found by.** An independent attack on the fixes. No release had it.

**How it showed.** One reference paid twice, once under each firm, and the second firm's page showed only a part of the money.

**Cause.** Each firm's reader was taken for the wallet's only one.

**Fix.** `token` commands refuse the reader of 0.2.0 once the present one has tokens, unless `--shared-key` is given. The pages show each key that holds any.

**Test.** `apps/web/test/multisig.test.ts` holds the page. The refusal was seen only with the script that found the bug. That script still exits 1, since it reads only the page's first card.
