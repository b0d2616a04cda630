# stall-alert-needs-fast-scrapes: at Prometheus's default interval, `LedgerNotFinalizing` did not fire

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the pages and the local network.

**How it showed.** A ledger was frozen for four minutes. A Prometheus that scraped every 5 s raised the alert, and one that scraped once a minute did not.

**Cause.** The rule took `delta` over one minute, which needs two samples in it. No test ever evaluated a rule.

**Fix.** Where a minute holds too few samples, the rule takes three. The rules and docs/operating.md say that nodes must be scraped at least once a minute.
`make test` now has promtool evaluate every rule, on a healthy network and on one where it must fire. `tools/promtool.sh` takes that one program out of Debian's package, so no server is installed.

**Cost.** At one scrape a minute the alert comes within three minutes. `make test` fetches one more package.

**Test.** `deploy/alerts.test.yml`. Its case "a ledger that stops is noticed at one scrape a minute" is the first case on recorded series: it fails with the old rule, and passes. It was not run again on a real server.

**Attack.** An independent review ran `tools/promtool.sh` in an empty folder with empty package lists, as on a new machine. It fetched the program in 6 s, the rules' test passed, and a second run fetched nothing.
The review also checked that the code has every metric that the rules name. Nothing broke. Only Debian 12 was tried.

**Commits.** 42de288.
