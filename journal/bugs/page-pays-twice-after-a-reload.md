# page-pays-twice-after-a-reload: nothing said that a payment had gone through

**State:** fixed

**Found by.** An independent test of the pages, as a new user.

**How it showed.** After a reload about 8 s into a Send, the card was blank. Its lines showed only after a signature, with no date or amount, and the same $600 went again without a question.
Nearby: two tabs both said "$20.00 sent" for one payment, a balance stayed on screen after a takeover had changed it, and an amount over the balance was refused only after the prompts.

**Cause.** The numbering of movements stops a repeat of one that is *unfinished*. A finished one has used its number, so only its owner could tell, and was shown nothing.
A client called a movement its own if it had sent anything. The card hid a balance only for the changes that its parent knew of.

**Fix.** The card lists movements without a signature, with the time that the token now keeps. Their amounts open under the balance's signature, and a payment like one of the last five is named in the question.
A movement is a call's own only if the token has consumed one of that call's spends. The card watches the account's public holdings, which replaced the parents' hints.

**Test.** `apps/web/test/money-once.test.ts`.
