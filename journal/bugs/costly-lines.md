# costly-lines: two bad gateways cost the Rust client 6 to 16 s for each payslip

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the gateways and read clients.

**How it showed.** Each bad line had 1.3 million empty ciphertexts, and junk in the name of all 13 key nodes. The value was right, but late.

**Cause.** The client copied and hashed every ciphertext once for each share, and read no other gateway meanwhile.

**Fix.** A group with more ciphertexts than a request can have handles makes its line malformed, as soon as the parser meets the one too many. Gateways already read key nodes' answers with that bound, so no honest line has more.

**Cost.** None. A line of 4 MB with few but long ciphertexts is still hashed once for each key node.

**Test.** `a_line_with_more_ciphertexts_than_any_request_has_ends_its_call_unjudged`. The first case was run again and passed. Replaced tests: that case, `crates/client/tests/costly_lines.rs`, compared two times. The new test asserts the cause, at 33 ciphertexts.

**Attack.** An independent review ran the first case again, eight times for each of four kinds of line of about 4 MB. The longest wait was 0.1 s with 1.3 million ciphertexts, 0.7 s with one long ciphertext, 0.7 s with 19,000 shares and 1.1 s with 30,000 groups. With short junk it was 0.6 s.
It judged the new test as strict as the removed one, which tried only this cause, and far beyond the bound.

**Commits.** a289005.
