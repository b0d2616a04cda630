# token-before-the-second-executor: `up` on a network of the first release could fail to make its token

**State:** fixed

**Found by.** `make test`, in which `a_released_network_of_full_size_opens_whole` failed after 10 s. On a busy machine, 1 of 60 starts of that network ended with "cannot create test dollars".

**Cause.** An upgraded network gets its second executor once 14 operators have said that they follow it, and no token can be made before. `up` made the token while it started the operators, and they usually won by seven blocks. Nothing was lost, and a second `up` worked.

**Fix.** `up` makes the token once that executor is final.

**Test.** `a_released_network_gets_its_token_though_its_operators_start_late`.
