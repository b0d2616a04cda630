# random-signatures-draw-twice: a wallet that signs at random gave a repeated advance a new key

**State:** fixed

**Found by.** A reading of the source and the manual.

**How it showed.** The contract could not tell a repeat from another advance. Only a check in the open tab stood in the way.

**Cause.** The secret of a worker's references was a signature, which the firm kept only for workers with a spare key.

**Fix.** The firm keeps it before every worker's first advance, and the client reads it back, since another process may have come first. The page's own check is deleted. Under the code of 0.2.0, which cannot keep it, the client signs twice, and refuses a wallet whose signatures differ.

**Cost.** One more transaction at a worker's first advance. Each later one opens the secret where it used to sign.

**Test.** "a wallet that signs at random, and loses a reply, does not draw twice", in `apps/web/test/new-firm-guards.test.ts`, now demands that the repeat is known as one.
