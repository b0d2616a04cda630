# Tests that changed with wallets, witnesses and the end of the first release's payroll

10 January 2027, from `45467612` to `754cc489`. Successors were matched by reading, and no bug was planted to check them. [An independent test](checks-of-wallets-and-witnesses.md) read these lists.
The changes to `committees::a_change_outlasts…` and to the set-up of `direct::after_a_stall…` came later, and were read by somebody who did not write them. That to `replicas::a_replica_halts…` was not.

## The first release

Successors were matched by name and by reading the old test, not by planting bugs. GAP and WEAKER mark losses. The old tests are in `aa600c74` (those of upgrading.rs in its parent).


**apps/payroll-client/tests/firms/upgrading.rs**

| Deleted | Now held by |
|---|---|
| `a_firm_with_an_approver_pays_before_the_release_and_only_its_officers_open_the_proposal` | None needed: the client no longer writes to older code. `a_firm_that_got_its_approver_under_0_2_0_pays_and_only_its_officers_open_the_proposal` (firms/upgrading.rs) |
| `cancelling_never_says_that_a_withdrawal_is_called_off_while_it_waits` | None needed: the client no longer writes to older code. `earlier_code_is_read_and_nothing_is_sent_to_it_until_the_release` (firms/upgrading.rs) |
| `what_the_old_code_cannot_stop_is_not_called_done` | None needed: the client no longer writes to older code. `earlier_code_is_read_and_nothing_is_sent_to_it_until_the_release` (firms/upgrading.rs) |
| `both_officers_call_a_withdrawal_off_before_the_release` | None needed: the client no longer writes to older code. `test_aWaitingWithdrawalCanBeReadAndCalledOff` (payroll/Release.t.sol) |

**apps/cli/tests/e2e/anvil.rs**

| Deleted | Now held by |
|---|---|
| `a_true_refusal_stays_one_on_anvil_and_in_a_firm_that_is_not_final_yet` | `a_true_refusal_stays_one_on_anvil` (e2e/anvil.rs). WEAKER: the case of a firm that is not final is gone, since today's client opens only final firms. |

**apps/cli/tests/e2e/books.rs**

| Deleted | Now held by |
|---|---|
| `an_employer_is_not_denied_its_own_treasury_while_no_operator_answers` | Same name, in apps/cli/tests/e2e/employer.rs |
| `the_treasury_opens_without_a_search_and_is_read_again_if_a_reorganization_replaces_it` | Same name, in apps/cli/tests/e2e/first_release/reading.rs |
| `a_grant_to_a_tax_authority_that_fails_half_way_says_that_some_is_granted` | Same name, in apps/cli/tests/e2e/first_release/reading.rs |

**apps/cli/tests/e2e/employer.rs**

| Deleted | Now held by |
|---|---|
| `each_party_sees_its_own_part_of_a_payday_and_no_more` | `an_outsider_reads_what_it_was_granted_until_that_is_revoked` (clerks/outsiders.rs), `payday_equals_a_plaintext_run_and_no_amount_appears_in_the_clear` (e2e/payday.rs), `test_aPayslipIsForItsWorkerAloneButForTheBonusThatTheFirmGave` (payroll/Payments.t.sol) |
| `a_run_that_is_killed_and_reorganized_pays_everyone_once` | `nobody_is_paid_twice_through_a_kill_a_reorganization_and_two_clerks` (clerks/guards.rs), `a_run_of_full_batches_is_finished_once_after_an_outage_and_a_kill_under_ethereums_cap_on_gas` (first_release/settling.rs) |
| `the_gas_formulas_cover_the_largest_batch_and_the_smallest` | `every_kind_of_batch_fits_a_block_of_fifteen_million` (clerks/forecasts.rs), `a_run_of_full_batches_is_finished_once_after_an_outage_and_a_kill_under_ethereums_cap_on_gas` (first_release/settling.rs). WEAKER: the old firm is tried with first payments, not its dearest ones. |
| `a_debt_that_is_larger_than_the_pay_is_repaid_in_instalments` | `a_debt_is_repaid_in_instalments_and_charged_in_full_by_a_dismissal` (clerks/months.rs) |

**apps/cli/tests/e2e/files.rs**

| Deleted | Now held by |
|---|---|
| `a_changed_file_resumes_nothing_and_the_same_file_is_not_paid_twice` | `an_unfinished_run_is_finished_once_with_its_file_or_abandoned_and_nothing_else_is_sent` (first_release/settling.rs), `no_slip_pays_a_wrong_amount_or_is_called_done` (clerks/guards.rs) |
| `every_rejected_amount_is_named_with_its_worker` | None needed: the search of history for rejected inputs is gone. The last pay opens each salary and refuses a zero: `a_last_run_repays_advances_and_pays_no_day_again_that_was_paid_under_any_name` (first_release/settling.rs). WEAKER: nothing names a bonus that is rejected after its check (as in today's firm). |
| `a_half_paid_run_must_be_finished_or_abandoned_and_is_not_paid_twice_unasked` | `an_unfinished_run_is_finished_once_with_its_file_or_abandoned_and_nothing_else_is_sent` (first_release/settling.rs), `a_last_run_pays_nobody_whom_an_abandoned_run_without_a_name_may_have_paid_for_those_days` (first_release/settling.rs) |
| `a_bonus_is_named_that_another_clerk_got_rejected_after_the_run_was_checked` | None needed: the search of history for rejected inputs is gone. The last pay opens each salary and refuses a zero: `a_last_run_repays_advances_and_pays_no_day_again_that_was_paid_under_any_name` (first_release/settling.rs). WEAKER: nothing names a bonus that is rejected after its check (as in today's firm). |
| `a_rejected_bonus_is_named_when_its_run_is_abandoned_and_by_a_rest_that_leaves_its_worker_out` | None needed: the search of history for rejected inputs is gone. The last pay opens each salary and refuses a zero: `a_last_run_repays_advances_and_pays_no_day_again_that_was_paid_under_any_name` (first_release/settling.rs). WEAKER: nothing names a bonus that is rejected after its check (as in today's firm). |
| `a_cut_file_names_the_rejected_bonus_of_a_run_that_was_abandoned_unseen` | None needed: the search of history for rejected inputs is gone. The last pay opens each salary and refuses a zero: `a_last_run_repays_advances_and_pays_no_day_again_that_was_paid_under_any_name` (first_release/settling.rs). WEAKER: nothing names a bonus that is rejected after its check (as in today's firm). |
| `a_second_reading_of_a_run_names_no_rejected_bonus_twice` | None needed: the search of history for rejected inputs is gone. The last pay opens each salary and refuses a zero: `a_last_run_repays_advances_and_pays_no_day_again_that_was_paid_under_any_name` (first_release/settling.rs). WEAKER: nothing names a bonus that is rejected after its check (as in today's firm). |
| `a_stale_second_reading_of_a_run_loses_no_rejected_bonus_that_was_known` | None needed: the search of history for rejected inputs is gone. The last pay opens each salary and refuses a zero: `a_last_run_repays_advances_and_pays_no_day_again_that_was_paid_under_any_name` (first_release/settling.rs). WEAKER: nothing names a bonus that is rejected after its check (as in today's firm). |
| `a_salary_that_is_rejected_while_its_run_is_sent_is_named_and_not_paid_as_zero_again` | None needed: the search of history for rejected inputs is gone. The last pay opens each salary and refuses a zero: `a_last_run_repays_advances_and_pays_no_day_again_that_was_paid_under_any_name` (first_release/settling.rs). WEAKER: nothing names a bonus that is rejected after its check (as in today's firm). |
| `a_salary_that_was_paid_as_zero_is_named_although_it_was_set_again_since` | None needed: the search of history for rejected inputs is gone. The last pay opens each salary and refuses a zero: `a_last_run_repays_advances_and_pays_no_day_again_that_was_paid_under_any_name` (first_release/settling.rs). WEAKER: nothing names a bonus that is rejected after its check (as in today's firm). |
| `of_the_salaries_that_are_set_around_a_batch_only_the_one_that_it_paid_counts` | None needed: the search of history for rejected inputs is gone. The last pay opens each salary and refuses a zero: `a_last_run_repays_advances_and_pays_no_day_again_that_was_paid_under_any_name` (first_release/settling.rs). WEAKER: nothing names a bonus that is rejected after its check (as in today's firm). |
| `a_rejected_salary_that_another_program_has_paid_twice_is_named_before_the_next_pay` | None needed: the search of history for rejected inputs is gone. The last pay opens each salary and refuses a zero: `a_last_run_repays_advances_and_pays_no_day_again_that_was_paid_under_any_name` (first_release/settling.rs). WEAKER: nothing names a bonus that is rejected after its check (as in today's firm). |
| `lost_history_holds_up_only_a_salary_that_was_never_paid` | None needed: the search of history for rejected inputs is gone. The last pay opens each salary and refuses a zero: `a_last_run_repays_advances_and_pays_no_day_again_that_was_paid_under_any_name` (first_release/settling.rs). WEAKER: nothing names a bonus that is rejected after its check (as in today's firm). |
| `a_read_that_is_refused_for_now_is_not_taken_for_lost_history` | None needed: the search of history for rejected inputs is gone. The last pay opens each salary and refuses a zero: `a_last_run_repays_advances_and_pays_no_day_again_that_was_paid_under_any_name` (first_release/settling.rs). WEAKER: nothing names a bonus that is rejected after its check (as in today's firm). |
| `salaries_are_verified_although_a_blocks_reads_never_all_reach_a_fresh_backend` | None needed: the search of history for rejected inputs is gone. The last pay opens each salary and refuses a zero: `a_last_run_repays_advances_and_pays_no_day_again_that_was_paid_under_any_name` (first_release/settling.rs). WEAKER: nothing names a bonus that is rejected after its check (as in today's firm). |
| `a_rejected_salary_that_was_paid_before_is_named_although_the_ledger_has_lost_its_input` | None needed: the search of history for rejected inputs is gone. The last pay opens each salary and refuses a zero: `a_last_run_repays_advances_and_pays_no_day_again_that_was_paid_under_any_name` (first_release/settling.rs). WEAKER: nothing names a bonus that is rejected after its check (as in today's firm). |
| `a_salary_that_was_paid_as_zero_is_named_although_it_was_replaced_and_its_logs_are_lost` | None needed: the search of history for rejected inputs is gone. The last pay opens each salary and refuses a zero: `a_last_run_repays_advances_and_pays_no_day_again_that_was_paid_under_any_name` (first_release/settling.rs). WEAKER: nothing names a bonus that is rejected after its check (as in today's firm). |

**apps/cli/tests/e2e/outdated.rs**

| Deleted | Now held by |
|---|---|
| `a_copy_says_when_later_pay_has_outdated_it` | Same name, in apps/cli/tests/e2e/first_release/outdated.rs |

**apps/cli/tests/e2e/registrar.rs**

| Deleted | Now held by |
|---|---|
| `an_employer_who_is_short_of_quota_is_warned_and_everyone_is_paid` | `a_firm_gets_a_quota_once_and_it_covers_what_it_can_of_a_run_and_of_what_that_builds_on` (e2e/registrar.rs), `a_file_that_exceeds_the_quota_is_warned_of_and_then_done_in_full` (clerks/quotas.rs) |

**apps/cli/tests/e2e/repeats.rs**

| Deleted | Now held by |
|---|---|
| `a_run_that_cannot_read_the_ledger_half_way_is_not_called_refused` | `a_pay_that_loses_the_ledger_after_any_transaction_never_says_that_nothing_happened` (clerks/attacks.rs), `a_run_of_full_batches_is_finished_once_after_an_outage_and_a_kill_under_ethereums_cap_on_gas` (first_release/settling.rs) |
| `a_grant_that_is_held_up_does_not_outlive_a_revocation` | Same name, in apps/cli/tests/e2e/first_release/reading.rs |
| `show_tells_of_no_payment_that_may_yet_be_dropped` | Same name, in apps/cli/tests/e2e/first_release/reading.rs |
| `a_dismissal_that_is_held_up_does_not_outlive_a_rehire` | `a_change_that_is_held_up_does_not_outlive_its_opposite` (clerks/attacks.rs) |
| `a_rehire_is_not_done_if_a_held_up_dismissal_overtakes_it` | `a_change_that_is_held_up_does_not_outlive_its_opposite` (clerks/attacks.rs) |
| `a_later_batch_of_a_rehire_that_is_held_up_does_not_outlive_a_dismissal` | `a_change_that_is_held_up_does_not_outlive_its_opposite` (clerks/attacks.rs), `test_ofTwoChangesThatWereCheckedTogetherTheSecondReverts` (payroll/Approvals.t.sol) |
| `an_auditors_grant_is_not_denied_for_totals_that_a_reorganization_replaced` | Same name, in apps/cli/tests/e2e/first_release/reading.rs |
| `a_tax_grant_is_not_denied_for_a_pay_that_lands_after_it_was_prepared` | Same name, in apps/cli/tests/e2e/first_release/reading.rs |

**apps/cli/tests/e2e/review.rs**

| Deleted | Now held by |
|---|---|
| `a_clerks_mistakes_send_nothing_and_an_ordinary_file_asks_nothing` | `each_kind_of_file_is_held_against_the_staff_and_a_dry_run_agrees` (clerks/reviews.rs), `a_pay_file_is_held_against_the_salaries_and_the_days_that_were_paid` (clerks/reviews.rs) |
| `what_the_first_release_paid_under_any_name_is_not_paid_again` | `a_last_run_repays_advances_and_pays_no_day_again_that_was_paid_under_any_name` (first_release/settling.rs) |

**apps/cli/tests/e2e/revocations.rs**

| Deleted | Now held by |
|---|---|
| `a_mistyped_revocation_fails_and_names_who_may_still_read` | Same name, in apps/cli/tests/e2e/first_release/revocations.rs |

**apps/cli/tests/e2e/runs.rs**

| Deleted | Now held by |
|---|---|
| `a_run_can_be_finished_although_the_blocks_after_its_start_are_too_full_to_search` | None needed: the search of history is gone. `an_unfinished_run_is_finished_once_with_its_file_or_abandoned_and_nothing_else_is_sent` (first_release/settling.rs) |
| `two_clerks_who_give_one_file_two_run_numbers_pay_it_once` | `nobody_is_paid_twice_through_a_kill_a_reorganization_and_two_clerks` (clerks/guards.rs) |
| `the_file_of_an_abandoned_run_is_not_paid_again_unasked_after_the_next_month` | None needed: rests, `--again` and `--despite-*` are gone. An old firm: `a_last_run_pays_nobody_whom_an_abandoned_run_without_a_name_may_have_paid_for_those_days` (first_release/settling.rs). Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `everyone_whom_an_abandoned_run_paid_is_named_and_can_be_left_out` | None needed: rests, `--again` and `--despite-*` are gone. An old firm: `a_last_run_pays_nobody_whom_an_abandoned_run_without_a_name_may_have_paid_for_those_days` (first_release/settling.rs). Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `a_file_is_recognized_however_many_runs_have_followed_it` | `test_anOldPeriodIsFoundWithinACallsGas` (payroll/Standings.t.sol), `a_last_run_repays_advances_and_pays_no_day_again_that_was_paid_under_any_name` (first_release/settling.rs) |
| `no_run_number_ends_a_firms_payments_for_good` | None needed: today's firm numbers its runs, and the old contract's bytes are fixed. |
| `a_mistyped_year_does_not_end_a_firms_tax_years_for_good` | `test_theYearAndTheRatesStayWhileARunIsDueAndNoYearIsSkipped` (payroll/Payments.t.sol) |
| `a_repeated_hire_does_not_take_back_a_worker_who_is_dismissed_meanwhile` | `a_change_that_is_held_up_does_not_outlive_its_opposite` (clerks/attacks.rs), `a_debt_is_repaid_in_instalments_and_charged_in_full_by_a_dismissal` (clerks/months.rs) |
| `a_hire_that_is_overtaken_by_its_repeat_and_a_dismissal_takes_nobody_back` | `a_change_that_is_held_up_does_not_outlive_its_opposite` (clerks/attacks.rs), `each_action_that_its_twin_overtakes_succeeds_and_is_done_once` (firms/interruptions.rs) |
| `a_hire_that_meets_its_own_repeat_does_the_rest_and_succeeds` | `each_action_that_its_twin_overtakes_succeeds_and_is_done_once` (firms/interruptions.rs) |
| `a_firm_that_pays_one_file_every_month_is_still_warned_of_an_abandoned_run` | None needed: rests, `--again` and `--despite-*` are gone. An old firm: `a_last_run_pays_nobody_whom_an_abandoned_run_without_a_name_may_have_paid_for_those_days` (first_release/settling.rs). Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `no_file_and_no_flag_pays_a_worker_twice_for_a_named_period` | `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol), `a_last_run_repays_advances_and_pays_no_day_again_that_was_paid_under_any_name` (first_release/settling.rs) |
| `a_corrected_file_is_new_pay_only_for_a_new_period_and_outside_an_abandoned_runs_period` | None needed: rests, `--again` and `--despite-*` are gone. An old firm: `a_last_run_pays_nobody_whom_an_abandoned_run_without_a_name_may_have_paid_for_those_days` (first_release/settling.rs). Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `a_file_that_a_wallet_with_random_signatures_paid_is_not_paid_again_unasked_after_another_run` | `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol). Days decide, not a signed fingerprint. |
| `a_command_that_cannot_read_the_ledger_after_its_change_does_not_say_that_nothing_happened` | `a_pay_that_loses_the_ledger_after_any_transaction_never_says_that_nothing_happened` (clerks/attacks.rs) |
| `a_rest_that_was_paid_under_another_name_is_not_paid_again_unasked` | None needed: rests, `--again` and `--despite-*` are gone. An old firm: `a_last_run_pays_nobody_whom_an_abandoned_run_without_a_name_may_have_paid_for_those_days` (first_release/settling.rs). Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `the_rest_of_an_abandoned_run_goes_to_another_year_or_other_rates_only_on_request` | None needed: rests, `--again` and `--despite-*` are gone. An old firm: `a_last_run_pays_nobody_whom_an_abandoned_run_without_a_name_may_have_paid_for_those_days` (first_release/settling.rs). Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `a_periods_name_that_is_forgotten_or_lacks_a_zero_does_not_pay_it_again` | `a_last_run_repays_advances_and_pays_no_day_again_that_was_paid_under_any_name` (first_release/settling.rs), `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `a_run_that_paid_the_same_file_for_another_period_is_not_taken_for_done` | `no_slip_pays_a_wrong_amount_or_is_called_done` (clerks/guards.rs), `an_unfinished_run_is_finished_once_with_its_file_or_abandoned_and_nothing_else_is_sent` (first_release/settling.rs) |
| `new_pay_is_not_taken_for_done_by_a_rest_that_left_nobody_out` | None needed: rests, `--again` and `--despite-*` are gone. An old firm: `a_last_run_pays_nobody_whom_an_abandoned_run_without_a_name_may_have_paid_for_those_days` (first_release/settling.rs). Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `a_corrected_file_is_not_paid_as_the_rest_of_whichever_run_was_abandoned_last` | None needed: rests, `--again` and `--despite-*` are gone. An old firm: `a_last_run_pays_nobody_whom_an_abandoned_run_without_a_name_may_have_paid_for_those_days` (first_release/settling.rs). Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `a_monthly_file_that_was_abandoned_twice_pays_the_rest_that_is_named` | None needed: rests, `--again` and `--despite-*` are gone. An old firm: `a_last_run_pays_nobody_whom_an_abandoned_run_without_a_name_may_have_paid_for_those_days` (first_release/settling.rs). Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `a_correction_that_equals_the_latest_abandoned_file_is_not_taken_for_its_rest` | None needed: rests, `--again` and `--despite-*` are gone. An old firm: `a_last_run_pays_nobody_whom_an_abandoned_run_without_a_name_may_have_paid_for_those_days` (first_release/settling.rs). Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `a_clerk_who_names_no_rest_is_not_told_done_by_one_of_two` | None needed: rests, `--again` and `--despite-*` are gone. An old firm: `a_last_run_pays_nobody_whom_an_abandoned_run_without_a_name_may_have_paid_for_those_days` (first_release/settling.rs). Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `a_newcomers_pay_does_not_hide_an_unpaid_rest` | None needed: rests, `--again` and `--despite-*` are gone. An old firm: `a_last_run_pays_nobody_whom_an_abandoned_run_without_a_name_may_have_paid_for_those_days` (first_release/settling.rs). Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `a_newcomers_pay_does_not_let_the_year_end_before_a_rest_is_paid` | None needed: rests, `--again` and `--despite-*` are gone. An old firm: `a_last_run_pays_nobody_whom_an_abandoned_run_without_a_name_may_have_paid_for_those_days` (first_release/settling.rs). Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `a_year_does_not_end_over_a_run_that_another_clerk_abandons_meanwhile` | `test_theYearAndTheRatesStayWhileARunIsDueAndNoYearIsSkipped` (payroll/Payments.t.sol). An old firm's `year` no longer guards rests, which it cannot pay. |
| `a_year_does_not_end_over_a_run_that_another_clerk_begins_and_abandons_meanwhile` | `test_theYearAndTheRatesStayWhileARunIsDueAndNoYearIsSkipped` (payroll/Payments.t.sol). An old firm's `year` no longer guards rests, which it cannot pay. |
| `the_refusal_of_two_rests_says_how_to_pay_anew_after_a_rest_was_abandoned_too` | None needed: rests, `--again` and `--despite-*` are gone. An old firm: `a_last_run_pays_nobody_whom_an_abandoned_run_without_a_name_may_have_paid_for_those_days` (first_release/settling.rs). Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `two_named_rests_are_paid_by_name_or_by_run_after_a_dismissal` | None needed: rests, `--again` and `--despite-*` are gone. An old firm: `a_last_run_pays_nobody_whom_an_abandoned_run_without_a_name_may_have_paid_for_those_days` (first_release/settling.rs). Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `new_pay_is_not_taken_for_done_by_the_rest_of_a_period_before_the_latest` | None needed: rests, `--again` and `--despite-*` are gone. An old firm: `a_last_run_pays_nobody_whom_an_abandoned_run_without_a_name_may_have_paid_for_those_days` (first_release/settling.rs). Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `an_unfinished_run_does_not_make_a_deposit_from_before_the_last_pay_a_repeat` | `money_moves_once_however_often_a_command_is_repeated` (e2e/repeats.rs). An old firm takes no deposit. |
| `a_rehire_takes_back_only_those_who_were_dismissed_when_it_began` | `a_change_that_is_held_up_does_not_outlive_its_opposite` (clerks/attacks.rs) |
| `a_hire_that_cannot_read_the_rates_after_some_batches_is_not_called_refused` | `each_action_that_is_killed_and_repeated_is_done_once` (firms/interruptions.rs), `a_pay_that_loses_the_ledger_after_any_transaction_never_says_that_nothing_happened` (clerks/attacks.rs) |
| `a_firm_with_a_stray_name_an_unpaid_rest_and_a_new_year_can_pay_on_and_repeat_each_command` | None needed: rests, `--again` and `--despite-*` are gone. An old firm: `a_last_run_pays_nobody_whom_an_abandoned_run_without_a_name_may_have_paid_for_those_days` (first_release/settling.rs). Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `an_abandoned_rest_does_not_hide_who_had_the_rest_under_another_name` | None needed: rests, `--again` and `--despite-*` are gone. An old firm: `a_last_run_pays_nobody_whom_an_abandoned_run_without_a_name_may_have_paid_for_those_days` (first_release/settling.rs). Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `new_pay_is_not_taken_for_the_rest_of_a_period_that_was_abandoned_twice` | None needed: rests, `--again` and `--despite-*` are gone. An old firm: `a_last_run_pays_nobody_whom_an_abandoned_run_without_a_name_may_have_paid_for_those_days` (first_release/settling.rs). Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `a_rest_that_new_rates_stop_does_not_promise_that_the_same_command_pays_it` | None needed: rests, `--again` and `--despite-*` are gone. An old firm: `a_last_run_pays_nobody_whom_an_abandoned_run_without_a_name_may_have_paid_for_those_days` (first_release/settling.rs). Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |

**apps/cli/tests/e2e/terms.rs**

| Deleted | Now held by |
|---|---|
| `of_two_changes_that_are_started_together_and_fit_only_apart_one_takes_effect` | `of_two_changes_that_fit_only_apart_one_takes_effect_wherever_they_meet` (firms/terms.rs) |
| `a_change_of_salary_that_is_cut_off_after_any_transaction_leaves_the_debt_to_be_repaid` | `each_action_that_is_killed_and_repeated_is_done_once` (firms/interruptions.rs), `test_anUnprovedCutStopsARequestMakesNoNetPayNegativeAndErasesNothing` (payroll/Debts.t.sol) |
| `a_change_of_salary_that_is_cut_off_says_that_its_outcome_is_unknown` | `a_pay_that_loses_the_ledger_after_any_transaction_never_says_that_nothing_happened` (clerks/attacks.rs), `each_action_that_is_killed_and_repeated_is_done_once` (firms/interruptions.rs) |
| `terms_can_be_changed_after_a_worker_came_back_without_credit` | Same name, in apps/payroll-client/tests/firms/terms.rs |
| `an_employer_cannot_read_an_advance_from_a_pay_that_costs_it_nothing` | `test_aRunsBooksHaveTheSameLimbsWhateverWasAdvanced` (payroll/Debts.t.sol), `no_transaction_or_event_of_a_month_depends_on_its_amounts` (clerks/lookalikes.rs) |
| `an_advance_is_settled_with_the_signatures_of_twenty_seven_key_nodes` | Same name, in apps/cli/tests/e2e/payday.rs |
| `a_new_limit_and_a_dismissal_land_although_an_advance_settles_after_their_gas_was_estimated` | Same name, in apps/cli/tests/e2e/repeats.rs |
| `no_client_can_make_a_net_pay_negative_and_have_the_debt_count_as_repaid` | `test_anUnprovedCutStopsARequestMakesNoNetPayNegativeAndErasesNothing` (payroll/Debts.t.sol), `testFuzz_everyAdvanceLeavesTheTreasuryOnceAndNoNetPayIsNegative` (payroll/Debts.t.sol) |
| `a_rise_of_the_rates_that_every_limit_fits_freezes_nobodys_credit` | `a_rise_of_the_rates_freezes_no_credit_wherever_a_first_advance_meets_it` (firms/terms.rs) |
| `a_first_advance_and_a_pay_on_either_side_of_a_rise_of_the_rates_freeze_no_credit` | `a_rise_of_the_rates_freezes_no_credit_wherever_a_first_advance_meets_it` (firms/terms.rs) |
| `a_rise_of_the_rates_takes_no_quota_from_a_run_that_is_unfinished` | `test_theYearAndTheRatesStayWhileARunIsDueAndNoYearIsSkipped` (payroll/Payments.t.sol): rates cannot change while a run is due. |
| `a_worker_is_not_shown_credit_that_cannot_be_drawn` | `a_worker_is_shown_no_credit_that_cannot_be_drawn_and_is_told_why` (firms/terms.rs) |
| `a_limit_above_the_net_salary_is_neither_offered_nor_drawn` | `a_worker_is_shown_no_credit_that_cannot_be_drawn_and_is_told_why` (firms/terms.rs), `test_nobodyDrawsUnderALimitThatIsAboveTheNetSalaryByACent` (payroll/Debts.t.sol) |
| `a_refused_advance_names_no_negative_amount_that_can_be_drawn` | `a_worker_is_shown_no_credit_that_cannot_be_drawn_and_is_told_why` (firms/terms.rs) |
| `an_advance_where_all_pay_is_withheld_is_not_blamed_on_a_change` | Same name, in apps/payroll-client/tests/firms/terms.rs |

**apps/cli/tests/hostile_callers.rs**

| Deleted | Now held by |
|---|---|
| `an_employer_is_not_denied_its_treasury_while_a_stranger_looks_up_handles` | `a_worker_is_not_denied_its_pay_while_a_stranger_looks_up_handles` (tests/hostile_callers.rs) |
| `an_employer_is_not_denied_its_treasury_while_its_gateway_cannot_reach_the_operators` | `a_worker_is_not_denied_its_pay_while_its_gateway_cannot_reach_the_operators` (tests/hostile_callers.rs) |

**apps/payroll/src/cover.rs**

| Deleted | Now held by |
|---|---|
| `an_instalment_never_exceeds_the_pay_and_is_whole_if_it_can_be` | None needed: that module is gone. `test_aDebtIsRepaidInTheInstalmentsThatTheEmployerSchedules` (payroll/Debts.t.sol) |
| `the_carries_leave_a_zero_in_every_limb` | None needed: that module is gone. `testFuzz_aClaimIsProvedOnlyIfTrueAndThenShowsOnlyZeros` (payroll/Debts.t.sol) |

**apps/payroll/src/idempotency.rs**

| Deleted | Now held by |
|---|---|
| `a_key_depends_on_the_secret_and_on_every_part_of_what_was_asked` | No such key is sent any more. `a_key_is_the_one_that_the_first_release_derived` (moving/earlier.rs) |
| `two_amounts_share_the_first_half_of_their_keys_only_under_one_reference` | `a_move_carries_ended_limits_a_deficit_and_references_and_no_day_is_paid_twice` (clerks/moved.rs), `a_key_is_the_one_that_the_first_release_derived` (moving/earlier.rs) |
| `a_key_is_the_same_on_every_machine` | `a_key_is_the_one_that_the_first_release_derived` (moving/earlier.rs) |

**contracts/test/Advances.t.sol**

| Deleted | Now held by |
|---|---|
| `testFuzz_advancesAreRepaidByTheNextPayAlone` | Same name, in contracts/test/payroll/Credit.t.sol |
| `testFuzz_aSplitThatDoesNotAddUpNeverSettles` | Same name, in contracts/test/payroll/Credit.t.sol |
| `test_theZeroOfAnotherDrawSettlesNothing` | `test_theZeroOfAnotherDrawSettlesProvesAndFundsNothing` (payroll/Credit.t.sol) |
| `test_ofTwoDrawsOnOneHeadroomOneSettlesOnce` | Same name, in contracts/test/payroll/Credit.t.sol |
| `test_aDrawOnAStaleHeadroomPublishesNothing` | Same name, in contracts/test/payroll/Credit.t.sol |
| `test_aNewLimitCountsWhatIsDrawnAndVoidsPendingDraws` | Same name, in contracts/test/payroll/Credit.t.sol |
| `test_dismissalVoidsPendingDrawsButNotTheDebt` | Same name, in contracts/test/payroll/Credit.t.sol |
| `test_aPayWithNothingToRepayLeavesADrawPending` | `test_aPayWithNothingToRepayLeavesADrawPendingForAnyoneToSettle` (payroll/Credit.t.sol) |
| `test_aRequestThatWasNeverSettledExpiresAfterAnHour` | `test_aRequestExpiresAfterAnHourAndNothingRenewsIt` (payroll/Credit.t.sol) |
| `test_neitherACopyNorAnotherRequestNorANewHireRenewsAnExpiredRequest` | `test_aRequestExpiresAfterAnHourAndNothingRenewsIt` (payroll/Credit.t.sol) |
| `test_aWorkerWithoutALimitHasNoCredit` | `test_aWorkerWithoutALimitHasNoCreditEvenIfItOnceHad` (payroll/Credit.t.sol) |
| `test_advancesBetweenTwoPaysAreCapped` | `test_aWorkerCostsTheFirmLessThanACoreSecondForEachPayAndItsAdvancesAreCapped` (payroll/Costs.t.sol) |

**contracts/test/AppRegistry.t.sol**

| Deleted | Now held by |
|---|---|
| `test_the_record_names_the_code_and_the_creator_who_is_the_employer` | `test_the_record_names_the_code_and_the_creator_whom_the_app_knows` (test/AppRegistry.t.sol) |

**contracts/test/Attacks.t.sol**

| Deleted | Now held by |
|---|---|
| `testFuzz_noHistoryOfReplaysDrawsPastTheLimit` | Same name, in contracts/test/payroll/Credit.t.sol |
| `test_aStrangerCanSettleAnAdvanceThatItsWorkerAbandoned` | `test_aPayWithNothingToRepayLeavesADrawPendingForAnyoneToSettle` (payroll/Credit.t.sol) |

**contracts/test/Covers.t.sol**

| Deleted | Now held by |
|---|---|
| `test_aSalaryThatIsSetWithoutAProofRepaysNothingAndErasesNothing` | `test_anUnprovedCutStopsARequestMakesNoNetPayNegativeAndErasesNothing` (payroll/Debts.t.sol) |
| `test_nobodyDrawsUnderALimitThatIsAboveTheNetSalaryByACent` | Same name, in contracts/test/payroll/Debts.t.sol |
| `testFuzz_aClaimIsProvedOnlyIfTrueAndThenShowsOnlyZeros` | Same name, in contracts/test/payroll/Debts.t.sol |
| `testFuzz_noHistoryOfUncheckedCallsMakesANetPayNegative` | `testFuzz_everyAdvanceLeavesTheTreasuryOnceAndNoNetPayIsNegative` (payroll/Debts.t.sol) |
| `test_aCoverAtTheNewRatesKeepsTheWholeDebtDueAndAWeakerOneChangesNothing` | Same name, in contracts/test/payroll/Debts.t.sol |
| `test_aClaimAboutOtherTermsOrFromAStrangerPublishesNothing` | Same name, in contracts/test/payroll/Debts.t.sol |
| `testFuzz_noCarriesAndNoFactorsProveMoreThanIsTrue` | Same name, in contracts/test/payroll/Debts.t.sol |
| `test_aRequestThatSettlesAfterAnUnprovedCutMakesNoNetPayNegative` | `test_anUnprovedCutStopsARequestMakesNoNetPayNegativeAndErasesNothing` (payroll/Debts.t.sol) |
| `test_theZeroOfAnAdvanceProvesNoCover` | `test_theZeroOfAnotherDrawSettlesProvesAndFundsNothing` (payroll/Credit.t.sol) |

**contracts/test/Debts.t.sol**

| Deleted | Now held by |
|---|---|
| `test_aDismissedWorkersAdvanceIsChargedToTheTreasury` | `test_aDismissalChargesAndShowsTheDebtWhichMustBeClosedOnceBeforeANewHire` (payroll/Debts.t.sol) |
| `test_theEmployerReadsWhatIsOwedOnlyOnceTheWorkerHasLeft` | `test_aDismissalChargesAndShowsTheDebtWhichMustBeClosedOnceBeforeANewHire` (payroll/Debts.t.sol) |
| `test_aRunsBooksAreTheSameWhateverWasAdvanced` | `test_aRunsBooksHaveTheSameLimbsWhateverWasAdvanced` (payroll/Debts.t.sol) |
| `test_aDebtDoesNotShowTheAdvancesThatMadeIt` | Same name, in contracts/test/payroll/Debts.t.sol |
| `testFuzz_everyAdvanceLeavesTheTreasuryExactlyOnce` | `testFuzz_everyAdvanceLeavesTheTreasuryOnceAndNoNetPayIsNegative` (payroll/Debts.t.sol) |
| `test_aDebtIsRepaidInTheInstalmentsThatTheEmployerSchedules` | Same name, in contracts/test/payroll/Debts.t.sol |
| `test_aPendingDrawDoesNotPutADebtOnASalaryThatChangedUnderIt` | Same name, in contracts/test/payroll/Debts.t.sol |
| `test_aPaySmallerThanTheDebtIsNotNegativeAndErasesNothing` | `test_anUnprovedCutStopsARequestMakesNoNetPayNegativeAndErasesNothing` (payroll/Debts.t.sol) |
| `test_higherRatesMakeNoPayNegativeAndEraseNoDebt` | `test_aCoverAtTheNewRatesKeepsTheWholeDebtDueAndAWeakerOneChangesNothing` (payroll/Debts.t.sol), `testFuzz_everyAdvanceLeavesTheTreasuryOnceAndNoNetPayIsNegative` (payroll/Debts.t.sol) |
| `test_anEmployerCannotReadADebtByDismissingAndThenCollectIt` | `test_aDismissalChargesAndShowsTheDebtWhichMustBeClosedOnceBeforeANewHire` (payroll/Debts.t.sol) |
| `test_aDismissalBeforeTheLastBasisPointCostsTheWholeDebt` | Same name, in contracts/test/payroll/Debts.t.sol |
| `testFuzz_noInstalmentsMakeADebtCheaperToRead` | Same name, in contracts/test/payroll/Debts.t.sol |
| `test_instalmentsThatWereHandedBackStayInTheBalanceAfterANewHire` | `test_aDismissalBeforeTheLastBasisPointCostsTheWholeDebt` (payroll/Debts.t.sol) |
| `test_onlyTheDebtOfADismissedWorkerIsClosedAndOnlyOnce` | `test_aDismissalChargesAndShowsTheDebtWhichMustBeClosedOnceBeforeANewHire` (payroll/Debts.t.sol) |

**contracts/test/Disclosures.t.sol**

| Deleted | Now held by |
|---|---|
| `test_aTreasuryCanBeShownFor19MillionPaymentsAndPaidFromFor150` | A bound of the old contract, whose bytes are fixed. Today: `test_theWorstPaymentFitsARunAMillionTimes` (payroll/Payments.t.sol) |
| `test_aTaxAuthorityCannotTellTheSalaryFromTheBonus` | `test_aTaxAuthorityCannotTellTheSalaryFromTheBonusAndReadsUntilRevoked` (payroll/Disclosures.t.sol) |
| `testFuzz_anAuditorSeesLimbsThatFollowFromTheValuesAlone` | Same name, in contracts/test/payroll/Disclosures.t.sol |
| `test_anyEarlierYearsTaxesCanBeDisclosed` | `test_anyEarlierYearsTaxesCanBeDisclosedIfItHadPay` (payroll/Disclosures.t.sol) |
| `test_aYearWithoutPayHasNothingToDisclose` | `test_anyEarlierYearsTaxesCanBeDisclosedIfItHadPay` (payroll/Disclosures.t.sol) |
| `testFuzz_noCarriesLetTheEmployerChangeAFigure` | Same name, in contracts/test/payroll/Disclosures.t.sol |
| `test_carriesOfAnotherSumDiscloseNothing` | Same name, in contracts/test/payroll/Disclosures.t.sol |
| `test_aGrantThatWasMadeBeforeARevocationDoesNotLandAfterIt` | `test_aGrantThatWasApprovedBeforeARevocationDoesNotLandAfterIt` (payroll/Disclosures.t.sol), `a_grant_that_is_held_up_does_not_outlive_a_revocation` (first_release/reading.rs) |

**contracts/test/Gas.t.sol**

| Deleted | Now held by |
|---|---|
| `test_aPaymentInABatchOf50IsWithinItsBudget` | The old contract's gas. Today: `test_aFirstPaymentTakesUnder420000GasWithItsApprovalAndFunding` (payroll/Costs.t.sol), `test_theOtherCallsAreWithinTheirBudgets` (payroll/Costs.t.sol), `every_kind_of_batch_fits_a_block_of_fifteen_million` (clerks/forecasts.rs) and payroll/Batches.t.sol |
| `test_aPaymentInABatchOf25IsWithinItsBudget` | The old contract's gas. Today: `test_aFirstPaymentTakesUnder420000GasWithItsApprovalAndFunding` (payroll/Costs.t.sol), `test_theOtherCallsAreWithinTheirBudgets` (payroll/Costs.t.sol), `every_kind_of_batch_fits_a_block_of_fifteen_million` (clerks/forecasts.rs) and payroll/Batches.t.sol |
| `test_aPaymentInABatchOf200IsWithinItsBudget` | The old contract's gas. Today: `test_aFirstPaymentTakesUnder420000GasWithItsApprovalAndFunding` (payroll/Costs.t.sol), `test_theOtherCallsAreWithinTheirBudgets` (payroll/Costs.t.sol), `every_kind_of_batch_fits_a_block_of_fifteen_million` (clerks/forecasts.rs) and payroll/Batches.t.sol |
| `test_aSmallBatchCostsLittleMoreThanItsPayments` | The old contract's gas. Today: `test_aFirstPaymentTakesUnder420000GasWithItsApprovalAndFunding` (payroll/Costs.t.sol), `test_theOtherCallsAreWithinTheirBudgets` (payroll/Costs.t.sol), `every_kind_of_batch_fits_a_block_of_fifteen_million` (clerks/forecasts.rs) and payroll/Batches.t.sol |
| `test_aBatchOfOneCostsLittleMoreThanItsPayment` | The old contract's gas. Today: `test_aFirstPaymentTakesUnder420000GasWithItsApprovalAndFunding` (payroll/Costs.t.sol), `test_theOtherCallsAreWithinTheirBudgets` (payroll/Costs.t.sol), `every_kind_of_batch_fits_a_block_of_fifteen_million` (clerks/forecasts.rs) and payroll/Batches.t.sol |
| `test_aBatchTakesTheSameGasInEitherTier` | `test_aBatchTakesNoMoreGasIfTheQuotaHasRefilledSinceItsEstimate` (payroll/Costs.t.sol) |
| `test_aBatchThatBuildsOnBestEffortWorkTakesTheSameGasInEitherTier` | `test_aBatchTakesNoMoreGasIfTheQuotaHasRefilledSinceItsEstimate` (payroll/Costs.t.sol) |
| `test_theOtherCallsOfAPayrollFitTheClientsLimits` | The old contract's gas. Today: `test_aFirstPaymentTakesUnder420000GasWithItsApprovalAndFunding` (payroll/Costs.t.sol), `test_theOtherCallsAreWithinTheirBudgets` (payroll/Costs.t.sol), `every_kind_of_batch_fits_a_block_of_fifteen_million` (clerks/forecasts.rs) and payroll/Batches.t.sol |
| `test_theLargestRevocationFitsEthereumsCapOnATransaction` | `a_run_of_full_batches_is_finished_once_after_an_outage_and_a_kill_under_ethereums_cap_on_gas` (first_release/settling.rs). WEAKER: 50 workers, not the largest. |
| `test_aTaxGrantForWorkersWhoArePaidDailyFitsEthereumsCap` | `a_run_of_full_batches_is_finished_once_after_an_outage_and_a_kill_under_ethereums_cap_on_gas` (first_release/settling.rs). WEAKER: one pay, not daily ones. |
| `test_anInstalmentIsWithinItsBudget` | The old contract's gas. Today: `test_aFirstPaymentTakesUnder420000GasWithItsApprovalAndFunding` (payroll/Costs.t.sol), `test_theOtherCallsAreWithinTheirBudgets` (payroll/Costs.t.sol), `every_kind_of_batch_fits_a_block_of_fifteen_million` (clerks/forecasts.rs) and payroll/Batches.t.sol |
| `test_theDearestDismissalFitsTheClientsSpareGas` | The old contract's gas. Today: `test_aFirstPaymentTakesUnder420000GasWithItsApprovalAndFunding` (payroll/Costs.t.sol), `test_theOtherCallsAreWithinTheirBudgets` (payroll/Costs.t.sol), `every_kind_of_batch_fits_a_block_of_fifteen_million` (clerks/forecasts.rs) and payroll/Batches.t.sol |
| `test_theDearestBatchOfTheDefaultSizeFitsTheClientsLimit` | The old contract's gas. Today: `test_aFirstPaymentTakesUnder420000GasWithItsApprovalAndFunding` (payroll/Costs.t.sol), `test_theOtherCallsAreWithinTheirBudgets` (payroll/Costs.t.sol), `every_kind_of_batch_fits_a_block_of_fifteen_million` (clerks/forecasts.rs) and payroll/Batches.t.sol |
| `test_theDearestBatchOfOneFitsTheClientsLimit` | The old contract's gas. Today: `test_aFirstPaymentTakesUnder420000GasWithItsApprovalAndFunding` (payroll/Costs.t.sol), `test_theOtherCallsAreWithinTheirBudgets` (payroll/Costs.t.sol), `every_kind_of_batch_fits_a_block_of_fifteen_million` (clerks/forecasts.rs) and payroll/Batches.t.sol |
| `test_advancesThatSettleAfterAnEstimateFitThePagesMargin` | The old contract's gas. Today: `test_aFirstPaymentTakesUnder420000GasWithItsApprovalAndFunding` (payroll/Costs.t.sol), `test_theOtherCallsAreWithinTheirBudgets` (payroll/Costs.t.sol), `every_kind_of_batch_fits_a_block_of_fifteen_million` (clerks/forecasts.rs) and payroll/Batches.t.sol |

**contracts/test/Histories.t.sol**

| Deleted | Now held by |
|---|---|
| `testFuzz_everyFigureOfAnyHistoryEqualsThePlainBooks` | Same name, in contracts/test/payroll/Corrections.t.sol |

**contracts/test/Idempotent.t.sol**

| Deleted | Now held by |
|---|---|
| `test_aDepositIsMadeOnceForEachKey` | `test_aDepositIsMadeOnceForEachReferenceWhichTakesOneAmount` (payroll/Corrections.t.sol) |
| `test_aReferenceTakesOneAmount` | `test_aDepositIsMadeOnceForEachReferenceWhichTakesOneAmount` (payroll/Corrections.t.sol) |
| `test_aRepeatedRestartDoesNotUndoWhatCameBetween` | `money_moves_once_however_often_a_command_is_repeated` (e2e/repeats.rs) |
| `test_aSettledAdvanceIsNotRequestedAgainEvenAfterAPay` | `test_aSettledReferenceIsUsedUpForItsWorkerAlone` (payroll/Credit.t.sol) |
| `test_anUnsettledAdvanceMayBeRequestedAgainAndOnlyOneSettles` | `test_ofTwoDrawsOnOneHeadroomOneSettlesOnce` (payroll/Credit.t.sol) |
| `test_aWorkerCannotUseUpTheEmployersKey` | `test_aSettledReferenceIsUsedUpForItsWorkerAlone` (payroll/Credit.t.sol), `test_anOfficerOrItsSignerUsesADepositsReferenceUpAndAStrangerDoesNot` (payroll/InFlight.t.sol) |

**contracts/test/PayFiles.t.sol**

| Deleted | Now held by |
|---|---|
| `test_aRunGoesOnOnlyWithTheFileThatBeganIt` | `an_unfinished_run_is_finished_once_with_its_file_or_abandoned_and_nothing_else_is_sent` (first_release/settling.rs), `testFuzz_aStepThatIsChangedAnywhereDoesNothingElse` (payroll/Approvals.t.sol) |
| `test_aRunThatNamedNoFileTakesNone` | None needed: a rule of the old contract's files and rests, whose bytes are fixed. Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `test_anAbandonedRunPaysNobodyMoreAndLetsTheNextBegin` | `an_unfinished_run_is_finished_once_with_its_file_or_abandoned_and_nothing_else_is_sent` (first_release/settling.rs), `test_anApprovalExpiresCanBeCancelledAndIsForOneFirm` (payroll/Approvals.t.sol) |
| `test_onlyAnUnfinishedRunIsAbandoned` | None needed: a rule of the old contract's files and rests, whose bytes are fixed. Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `test_noOtherRunIsPaidWhileOneIsUnfinished` | `an_unfinished_run_is_finished_once_with_its_file_or_abandoned_and_nothing_else_is_sent` (first_release/settling.rs) |
| `test_onlyTheEmployerPaysFromAFile` | `test_nothingChangesAFirmButAnApprovalAndOnlyOfficersDoItsChores` (payroll/Approvals.t.sol) |
| `test_whoeverAnAbandonedRunPaidIsNotPaidAgainWithItsRest` | None needed: a rule of the old contract's files and rests, whose bytes are fixed. Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `test_nobodyIsPaidTwiceForANamedPeriodWhateverRunsHaveFollowed` | `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `test_aPeriodsFirstRunDoesNotPayThoseWhomALaterOneHas` | None needed: a rule of the old contract's files and rests, whose bytes are fixed. Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `test_aRunBeginsOnlyIfNoOtherHasSinceItWasChecked` | None needed: a rule of the old contract's files and rests, whose bytes are fixed. Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `test_allWorkersOfARunArePaidInOneTaxYear` | `test_theYearAndTheRatesStayWhileARunIsDueAndNoYearIsSkipped` (payroll/Payments.t.sol) |
| `test_allWorkersOfARunArePaidAtTheSameRates` | `test_theYearAndTheRatesStayWhileARunIsDueAndNoYearIsSkipped` (payroll/Payments.t.sol) |
| `test_aYearDoesNotEndOverARunThatWasNotChecked` | None needed: a rule of the old contract's files and rests, whose bytes are fixed. Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `test_aPeriodGoesOnInAnotherYearOnlyOnRequest` | None needed: a rule of the old contract's files and rests, whose bytes are fixed. Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `test_aPeriodGoesOnAtOtherRatesOnlyOnRequest` | None needed: a rule of the old contract's files and rests, whose bytes are fixed. Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `test_aFirmThatHasNamedAPeriodNamesEachNewOne` | None needed: a rule of the old contract's files and rests, whose bytes are fixed. Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `test_aRunGoesOnOnlyForThePeriodThatItBeganWith` | None needed: a rule of the old contract's files and rests, whose bytes are fixed. Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `test_aRestDoesNotGoOnAsANewPeriod` | None needed: a rule of the old contract's files and rests, whose bytes are fixed. Today: `testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid` (payroll/Payments.t.sol) |
| `test_noSlipUsesUpTheRunNumbersOrTheYears` | `test_theYearAndTheRatesStayWhileARunIsDueAndNoYearIsSkipped` (payroll/Payments.t.sol) |
| `test_aHireThatWasHeldUpDoesNotUndoADismissal` | `a_change_that_is_held_up_does_not_outlive_its_opposite` (clerks/attacks.rs) |

**contracts/test/Payroll.t.sol**

| Deleted | Now held by |
|---|---|
| `testFuzz_payslipsEqualThePlainArithmetic` | Same name, in contracts/test/payroll/Payments.t.sol |
| `test_everyPaymentMintsTwentySevenNewHandles` | Same name, in contracts/test/payroll/Payments.t.sol |
| `test_totalsAndTreasuryRunThroughEveryBatch` | Same name, in contracts/test/payroll/Payments.t.sol |
| `testFuzz_nobodyIsPaidTwiceInARun` | `test_nobodyIsPaidTwiceByOneBatchAnotherKindALaterRunOrANewHire` (payroll/Payments.t.sol) |
| `test_aPayslipIsForItsWorkerAlone` | `test_aPayslipIsForItsWorkerAloneButForTheBonusThatTheFirmGave` (payroll/Payments.t.sol) |
| `test_peopleAreGrantedTheirOwnValuesForEver` | Same name, in contracts/test/payroll/Payments.t.sol |
| `test_aPaymentIsOneProgramThatMarksTheNetPay` | `test_aPaymentIsAProgramForTheWorkerAndOneForTheBooksAndBothMarkTheNet` (payroll/Payments.t.sol) |
| `test_aNewYearRestartsTheYearToDateButNotTheBalance` | Same name, in contracts/test/payroll/Payments.t.sol |
| `test_theWorstPaymentFitsARunAMillionTimes` | Same name, in contracts/test/payroll/Payments.t.sol |
| `test_aFullBatchIsPaid` | `test_aFullBatchIsPaidAndTheFirmCanReadEachBonus` (payroll/Payments.t.sol) |
| `test_aDismissedWorkerIsNotPaidButStillReads` | Same name, in contracts/test/payroll/Payments.t.sol |
| `test_runsAreListedFromTheLastThatBeganWhateverTheirNumbers` | `test_everyPaymentIsFoundEvenIfItsRunWasNotTheLatest` (payroll/Standings.t.sol) |
| `test_everyoneWhoWasEverHiredIsListedOnce` | `test_everyoneWhoWasEverHiredIsListedOnceAndNobodyIsNoWorker` (payroll/Payments.t.sol) |
| `test_ratesCannotTakeMoreThanTheWholePay` | `test_theYearAndTheRatesStayWhileARunIsDueAndNoYearIsSkipped` (payroll/Payments.t.sol) |
| `test_anAuditorReadsTotalsUntilRevoked` | `test_anAuditorReadsAnItemisedRunUntilAnyOfficerRevokesThat` (payroll/Disclosures.t.sol) |
| `test_aTaxAuthorityReadsTaxesUntilRevoked` | `test_aTaxAuthorityCannotTellTheSalaryFromTheBonusAndReadsUntilRevoked` (payroll/Disclosures.t.sol) |
| `test_theEmployerCannotRevokeAWorkerOrTheContract` | `test_theFirmCannotRevokeAWorkerOrItself` (payroll/Disclosures.t.sol) |
| `test_onlyTheEmployerRunsTheFirm` | `test_nothingChangesAFirmButAnApprovalAndOnlyOfficersDoItsChores` (payroll/Approvals.t.sol) |

**contracts/test/Sponsorship.t.sol**

| Deleted | Now held by |
|---|---|
| `test_aPaymentAndItsReadsAreChargedToTheEmployer` | Same name, in contracts/test/payroll/Costs.t.sol |
| `test_aFirmWithNoQuotaStillPays` | `test_aFirmWithNoQuotaStillPaysAndEachWorkerCatchesUpAtItsOwnCost` (payroll/Costs.t.sol) |
| `test_aWorkerCostsTheFirmLessThanACoreSecondForEachPay` | `test_aWorkerCostsTheFirmLessThanACoreSecondForEachPayAndItsAdvancesAreCapped` (payroll/Costs.t.sol) |
| `test_claimsCountAgainstWhatAWorkerMayCostTheFirm` | `test_claimsCountAgainstWhatAWorkerMayCostTheFirmAndReissuesCostItNothing` (payroll/Costs.t.sol) |
| `test_theFirstFewAdvancesAfterEachPayAreCovered` | Same name, in contracts/test/payroll/Costs.t.sol |

**contracts/test/Terms.t.sol**

| Deleted | Now held by |
|---|---|
| `test_ofTwoChangesThatWereCheckedTogetherTheSecondReverts` | Same name, in contracts/test/payroll/Approvals.t.sol |
| `test_aHireRevertsIfWithholdingRoseSinceItsCheck` | `test_ofTwoChangesThatWereCheckedTogetherTheSecondReverts` (payroll/Approvals.t.sol) |
| `test_theBatchesOfOneFileDoNotVoidEachOther` | `test_anyoneSendsTheStepsOfOneApprovalInAnyOrderAndEachOnce` (payroll/Approvals.t.sol) |
| `test_aDrawBetweenTheCheckAndTheNewSalaryIsRepaidWhole` | `test_aDrawBetweenTheApprovalAndTheNewSalaryIsRepaidWhole` (payroll/Debts.t.sol) |

**crates/client/src/freshness.rs**

| Deleted | Now held by |
|---|---|
| `an_endpoint_that_stopped_a_moment_ago_is_refused_unless_a_gateway_is_no_further` | `an_endpoint_that_hears_late_of_finality_is_known_to_lag_unless_a_gateway_is_no_further` (src/freshness.rs). CHANGED on purpose: an endpoint that has the block is dated, not refused. |

**apps/payroll-rules/tests/reviews.rs**

`an_outage_lets_nothing_through_that_would_have_been_refused`: none needed, `review_unopened` is gone. The last pay fails if it cannot open the salaries.

**Changed, not deleted**

| Test | Change |
|---|---|
| e2e/payday.rs, support/firm.rs, support/office.rs, and so all that use them (direct, onlookers, status, twins, key_nodes, impostors, hostile_callers, anvil) | They build today's firm. onlookers lost its part on file fingerprints. hostile_callers reads a worker's pay in place of a treasury. |
| e2e/repeats.rs, employer.rs | Ported to today's firm, with its words and selectors. The run that fails half way has 60 workers in place of `--batch 1`. |
| e2e/registrar.rs, parties.rs | Ported. parties.rs now checks that at least 330 ms were charged, not exactly that (WEAKER: today's firm also opens figures). |
| **adversary faults/stale_payroll.rs (a fault test)** | Ported to today's firm. Needs somebody else's check. |
| clerks/moved.rs, moving.rs, frozen `sequel` | Old firms are made by testing/first-release. The guards of `salary` and `rates` during a move are gone with those commands; that race now uses `dismiss`. `sequel` takes `payroll move`. |
| clerks/slips.rs, forecasts.rs | The loop over the six options, and the old firm's forecast, are gone. |
| firms/restores, renewals, former_keys, clerks/figures | Their steps under 0.2.0 go through the rig's `released.rs`. |
| clerks/mishaps.rs, sdk endpoint-faults, freshness | A stopped endpoint now has an old head too. One with only old finality is dated. |
| **testing/payroll-under-faults (a fault test)** | `--first-release` and the hazard `rests` are gone with the commands. `--move` makes its firms with the stand-in before the faults, and workers borrow through it during them. New: half-paid runs are finished or abandoned under faults. WEAKER: the salary that changes during a move is a non-borrower's. Needs somebody else's check. |
| sdk finality.test.ts | On a chain that makes nothing final, a read gives up after 722 minutes, not 62: on purpose, since finality may take 12 hours. |
| clerks/recovered.rs, local.rs | They compare two readings without `as_of_*`. |
| sdk and web tests with old firms | They make them with the stand-in. |

Later:

- Kept off main for lack of time: the removal of `review_unopened` (so `an_outage_lets_nothing_through…` is NOT deleted; that function is dead code), and `a_key_is_the_one_that_the_first_release_derived`. So the three key tests of apps/payroll/src/idempotency.rs have **no successor with the released bytes** (GAP): the stand-in shares `Intent` with the product.
- Added and passed: `a_run_of_full_batches_is_finished_once…`, `an_auditors_grant_is_not_denied…`, `a_chain_whose_finality_takes_over_twelve_hours…`.

## The ledger

Ledger (devnet/ledger/tests/node), removed with their mechanism -> successor (old_copies.rs unless named):
- certificates::a_certificate_stops_an_old_copy_on_any_machine…, restores::a_lone_node_refuses_an_old_copy_of_its_folder… -> an_old_or_empty_folder_is_refused_on_any_machine_until_it_is_restored_and_stops_nothing (refused at the start, where a certificate halted it later)
- …a_certificate_stops_replicas_that_were_all_taken_back… -> replicas_that_were_all_taken_back_answer_nobody_and_one_catches_up
- …neither_the_note_nor_a_certificate_of_a_copy_that_got_further… -> a_ledger_that_was_cut_off_and_got_further_than_its_successor_does_not_stop_that
- …a_restore_that_was_only_tried…, …a_trial_that_outlasts_a_restart…, …a_given_up_restore_of_a_restore…, restores::a_folder_in_whose_place_another_restore_has_run…, testimony::key_nodes_halt_only_a_chain…, …key_nodes_halt_a_given_up_chain… -> a_restore_ends_a_ledger_that_still_runs_and_a_trial_with_other_witnesses_does_not
- …a_mirror_stops_an_old_copy…, …an_old_copy_whose_clock_is_behind: no mirror or clock takes part in the verdict any more; the first successor above covers the refusal, and the cut-off test has a mirror
- testimony::only_more_key_nodes_than_may_be_bad…, …a_testimony_counts_once…, the forged certificates -> witnesses::a_stranger_takes_no_epoch_and_plants_no_mark, wire's unit test
- testimony::key_nodes_halt_a_ledger_that_was_only_cut_off… (xfail) -> a_ledger_that_was_only_cut_off_makes_nothing_final…
- testimony::key_nodes_keep_a_clock_that_is_wrong_after_a_reboot… -> clocks::blocks_do_not_follow_a_clock_that_is_wrong_when_the_node_starts (was xfail; now has three witnesses)
- restores::a_lone_node_refuses_an_old_copy_of_its_whole_machine (xfail) -> same name + _even_if_that_has_a_witness
- restores::a_folder_that_last_ran_elsewhere…, …a_folder_that_a_move_has_left_behind… -> a_folder_moves_unasked_and_what_it_leaves_behind_is_refused, a_folder_takes_other_witnesses_only_once_its_operator_has_said_so
- restores::a_copy_of_a_restored_folder_from_before_its_first_start… -> same name
- restores::a_note_that_hangs… -> witnesses::a_witness_whose_file_hangs_does_not_keep_its_node_from_stopping. WEAKER by design: a start now waits for its witness.
- producer::clock unit tests -> witness::clock; a_note_that_is_damaged_or_from_another_boot… has no direct successor (the witness's file has a checksum and the boot's id).
Changed:
- restores::a_restore_of_a_nodes_folder_keeps_only_what_was_final: no longer xfail; names witnesses. replicas_that_have_all_lost_their_disks…: restores name the witnesses.
- damage::a_lone_node_that_may_have_lost_a_block…, …a_restored_log_gets_no_transaction…: the advice is now `restore`, and the first follows it.
- The harness's `Network` has three witnesses; witness.rs (the recorder) is observer.rs.
e2e: old_copies.rs rewritten (3 tests for 4; nodes_keep_calling_a_ledger_that_has_yet_to_be_upgraded went with those calls). alarm.rs restores by the command, not by hand. frozen/third_release no longer vouches. parties.rs runs three witnesses. Bare ledgers get --witness-beside.
Fault tests (adversary disks.rs): a_ledger_that_rewrites_finalized_blocks… also deletes the witness (else the ledger is refused and rewrites nothing); running_nodes_halt_a_lone_ledger_that_is_given_an_old_disk -> a_lone_ledger_that_is_given_an_old_disk_is_refused_and_halts_no_other_node (stricter); an_old_disk_on_another_machine… no longer fakes blocks.place or waits for certificates.
powercut: every rig has three witnesses; damage.py resets them when it puts a lone node's earlier folder back, and damage to blocks.witnessed excuses nothing.
Mutant replica-answers-too-soon planted again on the new line.
e2e alarm.rs (two tests) and parties::the_same_deployment_on_a_new_ledger… also delete the witness when they wipe the ledger. frozen::a_network_that_is_restored_to_before_its_upgrade…: the undone upgrade's file now leads to the present upgrade (it used to be refused only because operators ran). The restore drill also starts the three given-up replicas.
committees::a_change_outlasts_reorganizations_of_its_steps_and_the_key_a_restore_to_before_it (fault test): it starts a raw old copy, which the witness now refuses. It now also deletes the witness and blocks.witnessed, so the same copy starts as before. Nothing else changed.
local::a_network_is_not_started_on_a_ledger_that_lacks_its_contracts: first sees the witness's refusal, then deletes the witness and sees the old one.
replicas::a_replica_halts_rather_than_join_others_that_lost_its_final_blocks: the three wiped replicas get new witnesses, since their own refuse a new chain.
Later: caller_memory's bare ledger gets --witness-beside (it could not start). The stale-backend fault test is unchanged: a reorganization now waits for witnesses.

## Wallets

Removed, because a reader no longer holds money:
- Purses.t.sol (4 tests). Successors: EarlierReaders.t.sol (`…OnlyNamed…`, `…SharedReaders…`, `…LeakedReader…`).
- Recovery.t.sol: `test_aWalletsTokensFollowItToItsNextReaderAndToItsSpare`, `test_aWalletsPayGoesOnlyToTheSignerThatAskedForIt`, `test_aSignerThatReturns…` (successors in Wallets.t.sol), and three `test_aSignersOwnTokens…` (ported to the code of 45467612 in EarlierReaders.t.sol, as two).
- Stranding.t.sol: `test_noAdvanceGoesToAWalletThatCannotSpend`. A wallet that asks can now spend.
- KnownIssues.t.sol: the expected failure of new-signer-loses-the-employers-money. Successor: `test_whatWasOnItsWayToAReaderGoesToItsWallet`.
- firms/former_keys.rs: `a_wallets_tokens_go_to_no_reader_that_cannot_say…`. message.rs: the tests of `has_secret` and of a wallet's derived reader, which are gone; the earlier derivations are still held.
- clerks/wallets.rs was rewritten. Its 0.2.0 half is now the sequels `twin-1` and `pair-1` of testing/frozen/45467612, on real old data.
Changed to expect the money at the wallet: Money.t.sol (collecting), Release.t.sol (`…WalletThatRecovered…`), Recovery.t.sol (`…HiredKeyThatSigns…`: its savings now arrive after the takeover), Features.t.sol (stricter: the wallet spends).
clerks/lost_signers.rs uses `payroll reader` in place of a new appointment. firms/upgrading.rs names the reader after the release.
clerks/gasless.rs (`spends_take_turns…`) expects a wallet's tokens at the wallet. firms/figures names the reader after the release, and is stricter: uncollected pay must open after a recovery too.
clerks/typos.rs gives its mistyped recipients with checksums, and now also expects the refusal without one.
Later: EarlierReaders.t.sol expects ReaderOutdated where it expected NotAnOfficer; Spares.t.sol and lost_signers.rs have the other officer agree. Three tests were added, none weakened.

## The token's pages

apps/web/test/multisig.test.ts
- Removed "a Safe that signs on the chain gets no reader…": no reader follows from a signature now. Nothing tests such a Safe on the pages.
- Removed "a new reader says that its tokens are the Safe's…": readers hold no tokens.
- The two tests of 0.2.0's readers built that state with calls that now mean something else. earlier-readers.test.ts replaces them, on a network that 45467612 made.
- "a Safe creates a firm…" also checks that no signature gives the reader. "another pair of owners…" signs in where it used to take office, and also withdraws.
apps/web/test/money-once.test.ts
- "after a reload…" no longer presses "Show balance" first, and expects a time. Stricter.
apps/web/test/where-money-goes.test.ts
- "an amount can be entered…" no longer presses "Open their amounts", since they open with the balance.
- "a contract wallet's firm pays its employer…": no `purses()` check and no "Sign" for the purse, which are gone. It runs `payroll reader` before the command line acts, and signs the page in again, since the two no longer derive one key.
- Two recovery tests have further assertions.
- sdk/test/token-guards.test.ts: "nothing is withdrawn to an unused address without its checksum" became "an unused address without its checksum gets no new %s", for all three kinds.
- contracts/test/payroll/BackedOffice.sol: `_sealForToken` is internal, for References.t.sol.

Later:
- apps/web/test/passkeys-and-spares.test.ts (new today): its last test is now "the employer's spare takes the firm over with more tokens than one step moves, and pays". Stricter.
- sdk/test/token-references.test.ts (new today) also guesses a secret of zero.

## The approver and payslips

A fault test's model: testing/payroll-under-faults/period_model.py expected years to date in the order of posting, which is the bug. It now counts ordinary pay by its days, and `payslip` without a period by the newest days. Every figure is still compared exactly. people.py gives `year` a `--yes`.
- firms/figures/checks.rs: the same change of order, in the seeded books. As strict.
- describe.rs unit tests and e2e/clerks/tampering.rs: `describe` takes facts; amounts are typed. As strict.
- e2e/clerks/keys.rs: the honest proposal is signed with `payroll approve`; the same-command path is still run by `both`. Adds a too-late cancel.
- web new-firm-keys: an altered request is now refused on opening, so the test no longer sees "Bonuses are $7.77" and presses nothing. Stricter.
- web money-on-its-way: a cancelled request has no button to press; the test reads the notice. The release question must have its sum.
- web true-figures: the tax copy must be marked without opening it again; rows show dollars; two tests added.
- web new-firm, and every e2e `year N`: tick the box, or give `--yes`, to start a year early.
- web former-keys: a request's public keys now include 'steps', its number of transactions, by which either officer learns whether all was sent. The file's length already told about as much.
- LATE: period_model.py has been linted but never run, and nobody else has checked it.

## Pay files

All in apps/payroll-rules/tests unless said otherwise.
- Removed clerks/{wordings,statements,units}.rs, which tested the guessing of prose. Their cases about columns are now stricter (Wrong instead of a Check or a pass) in clerks/columns.rs, by a sample of 24. Those about titles are in clerks/titles.rs.
- **Weakened, with the feature:** in titles, most foreign words for times and one-word names of rare currencies raise no Check any more, and only a sample of the old titles is kept. Firm names such as `Two Cents Media`, `Daily Grind Coffee` and `Draft House Cinema` now raise a needless one. Names under unknown headers and in e-mail addresses are no longer held against addresses (an unknown header stops the file; `Email` passes). "More unused text than is read" went, since no text is judged.
- The expected failure `a_wish_in_the_form_of_a_reason_needs_a_yes` is a passing case of columns.rs.
- reviews.rs, sheets.rs, kinds.rs, clerks/{tables,formats}.rs: removed the cases in which an unknown column passed or was a Check (it is Wrong now); `name` is no longer "not used"; `From,To` and `Date` are unread, not dates.
- clerks/spoiled.rs: the clean files' `Notes` column became `Job title`, since `Notes` stops a file. Seed unchanged.
- clerks/asides.rs: every comment, text box and other sheet needs a yes (stricter).
- clerks/people.rs: no checksum is always a Check (stricter).
- apps/cli/tests/e2e/clerks/typos.rs and apps/web/test/typos.test.ts: the mistyped hire gives `--accept no-checksum`, and the mistyped payee and withdrawal are given with capitals, since they are refused without. apps/web/test/new-firm-guards.test.ts: two unread columns are refused where they asked (stricter). testing/payroll-under-faults/people.py gives payees with their checksums; nothing else of it changed.
- apps/cli/tests/e2e/clerks/guards.rs: hiring from the file that also pays gives `--ignore bonus`.

## Late answers

- Simulator, `World::unfinished`: the calm also waits while a batch is with the simulated disk. No assertion changed. An earlier patch was NOT taken: it dropped the assertion on kept drafts, which is less strict. Checked independently; see journal/bugs/value-lacks-its-block.md.
- Simulator, `record`: endorsement calls go through `Recording::next_call`/`end_call`, so every seed tells another story. No invariant changed.
- nodes/keynode/tests/ceremony.rs: `a_key_node_that_trails_the_head_of_a_slow_ledger_is_ready_only_once_it_has_reached_it` is INVERTED into `a_key_node_gets_ready_although_the_head_moves_on_before_each_block_arrives`, with the rewording of D6/R14, which somebody else checked. "Not before that head, not while over 32 behind, also on a return" is the unit test in crates/chain/src/follow/mod.rs.
- testing/mutants/vote-before-head.patch: the same bug, on the moved line.
- devnet/ledger/tests/node/link.rs: `withhold_blocks` reads the new envelope of a reply; new passage `BytesPerSecond`. No assertion changed.
Later:
- direct::after_a_stall_old_values_go_by_their_paths_again... (new today): its set-up restarted the gateways 10 blocks after the grant, but they read 128 back, so no value was ever fetched. It now waits 130. No assertion changed.

## The benchmark

- lab `plan::tests::every_shipped_layout_gives_each_node_of_its_scenario_a_machine`: held "six faulty operators"; now holds that the honest ones are exactly the scenario's faultless ones (national-far has seven faulty). Moved to plan/tests.rs.
- lab `report::limits::tests::the_limits_are_those_of_the_table_that_people_read`: reads "six" as 6, and skips the two clauses of LIMITS.md that size the layout (100 cores; "same machines and three spares"). The 100 cores are NOT judged by the report, and layouts/national.toml has 296 for those roles.
- lab tests/spread.rs: one spare added, and assertions on bytes_per_payment and seats_swapped. Nothing weakened or removed.
