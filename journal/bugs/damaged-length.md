# damaged-length: one flipped bit silently dropped the rest of a history file

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the benchmark's checker.

**How it showed.** A flipped bit in the length of a frame hid three frames, and `leaked` went from 1 to 0 with no note.

**Cause.** A length that reached past the end of the file was taken for a torn last frame, and torn frames were skipped in silence.

**Fix.** A compressed batch marks its own end. If that end is in the file, the length is damaged, and reading fails. A frame that is really torn is the gap `torn_file`. A writer holds a lock on its file for each frame, so that a reader never takes a frame that is being written for a torn one.

**Cost.** A lock for each frame, which is about one a second. It was not measured.

**Test.** `a_damaged_length_does_not_hide_the_rest_of_a_fronts_file`. Replaced tests: the first case flipped one bit and accepted a note. It now flips every bit of every length, that one included, demands an error, and passes. `a_torn_last_frame_is_skipped_but_damage_is_an_error` asserted the silence, and is now `a_torn_last_frame_is_not_checked_and_damage_is_an_error`.

**Attack.** An independent review cut a front's file between two frames, as a SIGKILL does. A leak was lost, and the verdict was clean. A writer now records when it flushes, which it does only as it finishes, and a file without that record is the gap `torn_file`. `the_file_of_a_front_that_was_killed_between_two_frames_is_not_clean` failed before. A second review cut the history of a real storm at each of its 70 frames. One cut still passed: the witness flushed the file before the fronts had recorded their last shares. Only the testbed flushes it now, and every fault test that is audited asserts that there is one flush, which failed before. A third review only read that last repair, and found no fault. The testbed, a front that runs alone and a witness that runs alone each flush once, as they finish, and the new assertion only makes the tests stricter.
It also looked for a false alarm, and found none: the fronts of the storm and of the fault tests run inside the test, so no fault kills them, and every writer whose file is checked flushes it first. Both replaced tests are stricter.

**Commits.** c3e9ba8, 0539797, a3e365e.
