# every-read-leaks-memory: Under Node, every read of the SDK leaks about 17 KB

**State:** fixed

**Found by.** An independent test of the SDK.

**How it showed.** A process with a heap of 64 MB died after about 2,300 reads of a balance.

**Cause.** Node keeps a signal from `AbortSignal.any` alive while it has a listener, even once it has aborted. Five listeners were never removed, and each held its whole read.

**Fix.** All of the SDK listens through `onAbort`, whose listener goes when it is called. That left about 0.6 KB a read: the ledger's transport derived each call's signal from one that lasted, and Node 20 keeps a note of each. Now each call has its own.

**Test.** `sdk/test/memory.test.ts`.
