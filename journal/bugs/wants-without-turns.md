# wants-without-turns: operators heard of one firm's read only after all of another's backlog
**State:** fixed

**Found by.** The project's own documents admitted it, and the independent reviews of b897c52 [listed it](../admitted-and-suspected.md).

**How it showed.** A key node had 19,200 handles of one firm waiting, and one of another. When its stream to an operator opened again, it told the operator of all 19,200 first. A key node may hold a million. The documents admitted it, against promise R19.

**Cause.** The handles that a key node wants were one queue, in the order of their arrival.

**Fix.** Flows take turns on each stream, 32 handles at a time. A stream keeps one place for each flow, and no copy of the queue.

A window was considered and not built. A want has no answer until its handle is computed, which may be never, so a window of unanswered wants could shut for good.
What is already written to a socket cannot be passed, but that is bounded by the socket's buffers and two messages, whatever the backlog. How long that takes was not measured.

**Cost.** About 50 bytes for each wanted handle, and one look-up for each handle and operator. The time was not measured.

**Test.** The key node's `fairness::operators_that_come_back_hear_of_a_firms_one_read_without_first_hearing_all_of_anothers_backlog` is the first case. 19,200 handles stood ahead before, and at most 32 do now.

**Attack.** An independent review read the fix, and ran no attack. A handle is told once on each stream and cancelled only where it was told, also when a stream opens again. A handle that two flows want waits in the turn of the first, so a public value could stand behind a stranger's flow in the same class.

A second review showed that, in a test of the key node. A sponsor asked for a firm's public value beside one of its own, and 19,200 of its handles then stood ahead of that value when a stream opened.
Now the shared request moves the handle to its publisher's turn, which nobody else can choose, and at most 32 stand ahead. The cost is that operators are asked for that handle once more.
Its test has since been replaced, as told below.

A third review read that repair, ran no attack, and found no way to break it. A stranger cannot make votes be dropped again and again, since a handle moves at most once while it is wanted. Nor can it enter a publisher's turn: the ledger names nobody for any other request for public values.
The move cancels the handle before it asks again, and removes its timers. The test runs on a simulated clock, so load cannot fail it.

A fourth review showed the same for any other handle that two flows want. A sponsor who may read a firm's value asked for it first, and 19,200 of its handles stood ahead of the firm's own read.
The move is gone. A handle now has a place in every flow that wants it, and each operator is told once, in the earliest. So no votes are dropped, and public values need no rule of their own. It costs about 100 bytes more for each wanted handle, and one more look-up for each handle and operator, neither of them measured.
`fairness::a_sponsor_who_asks_first_for_a_firms_value_does_not_put_it_behind_its_own_backlog` replaces the test of the second review, with the same numbers, and has a private value too, with which it failed before. `operators_go_on_owing_a_handle_for_just_as_long_as_any_flow_wants_it` holds the cancellations.

A fifth review read that repair and found no handle that is left untold or uncancelled. The replaced test, and the one whose body moved into helpers, have the same numbers and assertions as before. With a place for the first flow alone, the replacement and the test of cancellations both failed.
The simulator, which checks that operators are left with no want, passed the seeds named in [too-few-want-a-payslip](too-few-want-a-payslip.md). A handle's places are searched in a list, so the time grows with the square of the number of tenants that want that one handle. That was not measured.

**Commits.** 82edde3, 03a0400, 5837a18.
