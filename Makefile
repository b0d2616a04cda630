# Needs Rust, a C compiler, Node.js with npm, and Python with pip. All else is installed into the checkout.

SCENARIO ?= scenarios/payday-small.toml
REPORT ?= target/report.json
SEED ?= 4101

export PATH := $(CURDIR)/.tools/bin:$(CURDIR)/bin:$(PATH)

.PHONY: build dist demo bench bench-pages bench-ledger conformance bench-operator bench-gateway fuzz fuzz-lanes time-lanes mutants audit payroll-under-faults powercut test test-stages test-faults test-programs check-web lint test-rust test-contracts test-alerts test-record test-web test-harness test-nginx test-open-bugs test-s3 openapi programs pages tools

# bin/veilpay with the pages in it, and bin/veilpay-lab.
build: pages
	$(MAKE) programs

# An archive that needs no checkout: the program, the pages as static files, the SDK, the Solidity library, deploy/,
# and the manual with the records that it links to.
DIST := veilpay-$(shell uname -m)-linux
dist: build
	rm -rf dist && mkdir -p dist/$(DIST)/bin
	cp bin/veilpay dist/$(DIST)/bin/
	cp -r apps/web/dist dist/$(DIST)/pages
	cp -r --parents *.md LICENSE docs sdk/README.md journal results scenarios vectors deploy dist/$(DIST)/
	npm pack -w sdk --silent --pack-destination dist/$(DIST)
	npm pack ./contracts --silent --pack-destination dist/$(DIST)
	tar -C dist -czf dist/$(DIST).tar.gz --remove-files $(DIST)

# Starts all 38 processes, runs a small payday on them, and stops them.
demo: programs
	bin/veilpay demo

# Plays a scenario, checks every answer and writes a report. See scenarios/README.md.
bench: programs
	bin/veilpay-lab bench --scenario $(SCENARIO) --report $(REPORT)

# Five minutes of a national payday's peak on three replicas of the ledger alone. See docs/ledger.md.
bench-ledger: programs
	target/release/veilpay-ledger-bench --report $(REPORT) $(FLAGS)

# Plays a payday on ethrex through a reorganization, and compares its receipts with the bundled ledger's. See docs/chain.md.
conformance: programs tools
	testing/conformance/build.sh
	testing/conformance/main.py $(FLAGS)

# Measures one operator at ten times payday's rush. See docs/operators.md.
bench-operator: programs tools
	target/release/veilpay-operator-bench --report $(REPORT) $(FLAGS)

# Measures one gateway at its share of a national payday. See docs/gateways.md.
bench-gateway: programs
	target/release/veilpay-gateway-bench --report $(REPORT) $(FLAGS)

# Times a large run through the employer's page, and checks every payslip. See docs/figures.md.
bench-pages: programs pages tools
	VEILPAY_BIN=$(CURDIR)/bin/veilpay REPORT=$(REPORT) npx vitest run --mode payday

# Plants real bugs in a scratch copy of the source, and shows that the checker catches each one.
mutants:
	testing/mutants/run.sh

# The independent review's fault test: about seven minutes for each seed in SEED. See docs/faults.md.
audit: tools node_modules/.package-lock.json
	cargo build --locked --release -p veilpay-cli -p veilpay-harness
	npm run build -w sdk -w testing/audit
	failed=0; for seed in $(SEED); do node testing/audit/dist/main.js $$seed || failed=1; done; exit $$failed

# Firms and workers on the command line while nodes fail: seven runs of about seven minutes for each seed in SEED.
payroll-under-faults: programs tools
	failed=0; for seed in $(SEED); do for run in "" --further --token "--token --gasless" \
		--keys "--keys --token" "--move --seconds 420"; do \
		VEILPAY_BIN=$(CURDIR)/bin/veilpay testing/payroll-under-faults/main.py $$seed $$run || failed=1; done; done; exit $$failed

# Takes from the ledger's disks whatever was not synced, with one node and with three, and during snapshots and backups.
# Then reads what is final at replicas and mirrors while they fail, and plays old ledgers against the witnesses.
# FLAGS="--seed 7" gives other choices.
powercut: programs
	for nodes in 1 3; do VEILPAY_BIN=$(CURDIR)/bin/veilpay testing/powercut/powercut.py power --nodes $$nodes $(FLAGS) || exit 1; done
	for play in snapshot backup; do VEILPAY_BIN=$(CURDIR)/bin/veilpay testing/powercut/powercut.py $$play --noise 20000 --reorganize $(FLAGS) || exit 1; done
	VEILPAY_BIN=$(CURDIR)/bin/veilpay testing/powercut/final_reads.py $(FLAGS)
	for nodes in 1 3; do VEILPAY_BIN=$(CURDIR)/bin/veilpay testing/powercut/old_ledgers.py --nodes $$nodes $(FLAGS) || exit 1; done

# Feeds our decoders for FUZZ_S seconds, guided by coverage. It needs a C++ compiler.
FUZZ_S ?= 300
COVERAGE := -Cpasses=sancov-module $(patsubst %,-Cllvm-args=-sanitizer-coverage-%,level=4 inline-8bit-counters pc-table trace-compares)
fuzz:
	mkdir -p target/fuzz/corpus
	RUSTFLAGS="$(COVERAGE)" cargo run --locked -p veilpay-fuzz --features libfuzzer --target host-tuple --target-dir target/fuzz -- \
		-max_total_time=$(FUZZ_S) -max_len=8192 -artifact_prefix=target/fuzz/ target/fuzz/corpus

# Holds the arithmetic on lanes against curve25519-dalek for some minutes, from a new seed.
fuzz-lanes:
	FUZZ_SEED=$$(date +%s) FUZZ_ROUNDS=40000 cargo test --release -p veilpay-lanes --test differential -- --nocapture

# Looks for a time that follows a secret in that arithmetic. It takes up to five minutes.
time-lanes:
	cargo run --release -p veilpay-lanes --example timing

# Tests on a network mostly wait for blocks, and use under half of the cores. A small machine needs the rest for bursts.
CORES := $(shell nproc)
SIDE_BY_SIDE := $(shell [ $(CORES) -ge 24 ] && echo -j)

# Three stages: the build, the tests on networks, and the fault tests. What needs no build runs beside them.
# Fault tests need quick nodes, so they have the machine to themselves.
TIMES := target/test-times.txt
test: tools
	@mkdir -p target && : >$(TIMES)
	@tools/timed.sh $(TIMES) "all of it" $(MAKE) -k $(SIDE_BY_SIDE) \
		$(addprefix timed-,lint test-alerts test-record test-contracts) test-stages; \
		code=$$?; echo; cat $(TIMES); exit $$code

# The S3 server comes from conda-forge, so a machine that has neither it nor micromamba goes without that test.
WITH_S3 := $(if $(shell command -v weed || command -v micromamba),test-s3)
test-stages:
	$(MAKE) -j -Otarget timed-check-web timed-test-programs
	$(MAKE) -k BUILT="-o check-web -o test-programs" \
		$(SIDE_BY_SIDE) $(addprefix timed-,test-rust test-web test-harness test-nginx test-open-bugs $(WITH_S3)); \
		code=$$?; $(MAKE) timed-test-faults && exit $$code

# Nothing is built again (-o) once tests are using it.
timed-%:
	@tools/timed.sh $(TIMES) $* $(MAKE) $(BUILT) $*

# Clippy links nothing, so naming a libFuzzer that is not there spares it the C++ compiler. In a folder of its own it
# does not wait for the build, and need not optimize the macros.
lint:
	cargo fmt --all --check
	CUSTOM_LIBFUZZER_PATH=target/libnone.a cargo clippy --locked --workspace --all-targets --target-dir target/lint \
		--config 'profile.dev.package."*".opt-level=0' --features veilpay-fuzz/libfuzzer -- -D warnings
	testing/mutants/run.sh --check
	tools/lint-python.sh
	tools/lint-shell.sh
	tools/lint-dependencies.sh
	tools/check_links.py
	tools/wasm.sh --check

test-contracts: tools
	contracts/check.sh

test-alerts:
	promtool=$$(tools/from-debian.sh usr/bin/promtool promtool prometheus) && "$$promtool" test rules deploy/alerts.test.yml

# The checker of payroll under faults, on two records that it once misread. Both hold answers that were not final.
test-record:
	gzip -dc testing/payroll-under-faults/misread.json.gz | testing/payroll-under-faults/main.py /dev/stdin | \
		grep -E '^(BROKEN|Spoiled)' | paste -sd ' ' | grep -x 'BROKEN  right: 3 Spoiled records: [0-9]* caught, 0 missed'
	gzip -dc testing/payroll-under-faults/misblamed.json.gz | testing/payroll-under-faults/main.py /dev/stdin | grep '^kept *absent'

# Many tests start a network of their own, so either runner is told how many to run at once.
ifneq ($(shell command -v cargo-nextest),)
FAULTS := kind(test) & package(/veilpay-(adversary|cli|lab)$$/) & not binary_id(veilpay-cli::e2e)
test-rust: tools
	cargo nextest run --locked --workspace --no-fail-fast -E 'not ($(FAULTS))'
	for kind in 0 avx2 avx512; do VEILPAY_LANES=$$kind cargo nextest run --locked --workspace -E 'package(veilpay-cipher)' || exit; done
	cargo test --locked --workspace --doc

test-faults: tools
	cargo nextest run --locked --workspace --no-fail-fast -E '$(FAULTS)'
else
test-rust: tools
	cargo test --locked --workspace --no-fail-fast -- --test-threads=$$(( ($(CORES) + 7) / 8 ))
	for kind in 0 avx2 avx512; do VEILPAY_LANES=$$kind cargo test --locked -p veilpay-cipher || exit; done

test-faults:
	@echo "Without cargo-nextest, test-rust runs the fault tests too."
endif

# With the same flags as the Rust tests, so that nothing is compiled twice.
test-programs:
	cargo build --locked --workspace --all-targets

check-web: pages
	npm run check

test-web: tools check-web test-programs
	tools/chromium.sh
	VEILPAY_BIN=$(CURDIR)/target/debug/veilpay npx vitest run

test-s3: test-programs
	weed=$$(tools/seaweedfs.sh) && WEED=$$weed cargo test --locked --workspace --lib an_s3_server -- --ignored

test-harness: test-programs
	testing/harness/test.py

test-nginx: tools test-programs
	deploy/nginx/test.sh target/debug/veilpay

# Each script must still show its bug. See testing/open-bugs.
test-open-bugs: tools check-web test-programs
	testing/open-bugs/run.py $(BUGS)

# Writes nodes/gateway/openapi.json from the code.
openapi:
	WRITE_OPENAPI=1 cargo test --locked -p veilpay-gateway --lib openapi

programs:
	cargo build --locked --release --workspace
	@mkdir -p bin && ln -sf ../target/release/veilpay ../target/release/veilpay-lab bin/

pages: node_modules/.package-lock.json
	npm run build

tools:
	tools/install.sh

node_modules/.package-lock.json: package-lock.json
	npm ci --no-audit --no-fund
