# corrected-clock-still-throttles: a clock that was wrong for a moment made gateways strangers for good

**State:** fixed

**Found by.** An independent test of the read path.

**How it showed.** Two key nodes started with clocks two hours ahead, for two seconds. A minute later they still served 16 statements a second, of 60.

**Cause.** A stream's credential was judged only when it opened. For the same reason a stream outlived its credential's hour (R23).

**Fix.** A stream ends before its credential expires, and within 10 s if that had expired already. Its caller then opens another. That covers a wrong clock at either end, for operators too.

**Cost.** Each stream between nodes is reopened every 22 to 60 minutes, at a moment of its own, and told its open requests again.

**Test.** `a_stream_is_ended_when_its_credential_expires_and_soon_if_it_had_expired_already`.
