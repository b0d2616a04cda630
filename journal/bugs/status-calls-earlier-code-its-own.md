# status-calls-earlier-code-its-own: `status` called the contracts of 0.2.0 "this release's code"
**State:** fixed

**Found by.** An independent test of the operators' tools.

**How it showed.** It said the same before and after a release of code.

**Cause.** Verifying a network only shows with which code it began.

**Fix.** `status` compares the code that runs, module by module, with its own, and also gives that as `runs_own_code`. It downloads some 170 KB for that.

**Test.** `a_release_outlasts_kills_and_reorganizations_and_cancels_no_other_change`.
