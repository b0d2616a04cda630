# address-without-a-checksum: three wrong characters lost the pay, after only a Note

**State:** fixed

**Found by.** A review of what the manual only warned of.

**Cause.** It was a Check only if most addresses of the file had a checksum.

**Fix.** It always is. A payee or the recipient of a withdrawal from the treasury gets no review, so it is refused, and shown with its capitals to compare.

**Test.** `a_new_address_without_a_checksum_needs_a_yes` and `the_employer_is_told_of_a_tax_that_waits`.
