# search-outlives-timeout: a read that searched for its lists did not end at its time-out

**State:** fixed

**Found by.** Not recorded.

**How it showed.** The SDK read the ledger through a wallet, which never answered a search of logs. The time-out came, and `decrypt` went on waiting, against promise C6. By reading, the caller's `signal` did not end it either.

**Cause.** The search looked at the time-out only between calls to the ledger. A wallet's transport has no time-out of its own. The Rust client puts the whole search under the deadline.

**Fix.** The wait now leaves the search behind when it ends (`Wait.until`).

**Cost.** None.

**Test.** "a wallet never answers the search for a reader's lists" is the first case. It hung without the fix, and passes with it.

**Attack.** An independent review read the fix, which holds for the search. It then ran three other forms of the root, each of which hung: [checks-outlive-timeout](checks-outlive-timeout.md).
A second one made the test hang by delaying one call for 3 s. The test waited for two searches of the logs, but the first search never gets that far if the denial is quicker. Now the wallet ignores the first call of each search. The test passes with that delay, and still hangs without the fix.
A third review found, by reading, that the replacement no longer showed a time-out in the middle of a search. Now only the first search is held at its first call, and the second is left unanswered at its call for logs, as in the first form. That passes when every call is delayed for 1 s, and hangs without the fix.
A fourth review read it, and found it as strict as the first form. The first search always begins before a denial is confirmed, and nothing earlier asks for the finalized block, so the right one is held at any speed. The test fires the time-out itself.

**Commits.** 0164371.
