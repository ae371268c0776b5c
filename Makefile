# Each target first installs the Debian packages that it lacks (scripts/packages/), and says so.

.PHONY: test-runtimes test-python wheel release
.PHONY: page openapi bench bundle build campaign cluster demo test lint simulate fuzz audit

# Leaves the program at target/release/contrail.
build: page
	@scripts/set-up build
	cargo build --release --locked --bin contrail

# Builds the web page into web/dist, from where cargo takes it into the program.
page: web/dist/index.html

PAGE_SOURCES := $(shell find web/src web/public -type f ! -name schema.d.ts)
web/dist/index.html: $(PAGE_SOURCES) web/index.html web/vite.config.ts docs/openapi.json web/node_modules
	cd web && npm run --silent build

# Node.js from elsewhere brings its own npm, with which Debian's would conflict.
web/node_modules: web/package-lock.json
	@command -v npm >/dev/null || scripts/set-up page
	cd web && npm ci --loglevel=error
	@touch $@

# Run it after changing the API. The page's client is generated from this document.
openapi:
	UPDATE_OPENAPI=1 cargo test --locked -p contrail-node --test openapi

# Records the routing server, and answers a backward and a forward query with no server.
demo: build
	@scripts/demo target/release/contrail target/demo

# The script installs the rest while it builds.
test: page
	@scripts/set-up build
	scripts/test

# The Python client, which is left in target/wheels.
wheel:
	rm -rf target/wheels
	cd python && "$$(../scripts/python-env)/bin/hatchling" build --target wheel --directory ../target/wheels

test-python: page wheel
	@scripts/set-up build cluster
	cargo build --locked --bin contrail
	scripts/test-python

# The kit's Python and Rust. It is apart from `test` because it builds CPython and OpenSSL, and may
# install a second Rust compiler.
test-runtimes:
	@scripts/set-up build test runtimes
	@test -d "$$(rustc --print sysroot)/lib/rustlib/src" || scripts/set-up rust-guest
	cargo test --locked -p contrail-cli --test one_machine fourth_tutorial

# What is in deploy/, under the real thing. These need root, and keep their tools in target/deploy-tools.
.PHONY: test-kubernetes test-systemd test-slurm
test-kubernetes test-systemd test-slurm: test-%: build
	@scripts/set-up cluster $*
	tests/deploy/run $* target/release/contrail

# Starts a cluster on this machine, in cluster/, and asks it a question.
cluster: build
	@scripts/set-up cluster
	@scripts/cluster-demo target/release/contrail cluster

# Leaves every benchmark at target/release/contrail-bench: see crates/verify/bench/README.md.
bench: build
	@scripts/set-up cluster
	cargo build --release --locked --bin contrail-bench

# Leaves in bundle/ a folder that runs a cluster on machines with nothing installed.
bundle: build
	@scripts/set-up cluster
	cargo build --release --locked --bin contrail-checker --bin contrail-bench
	scripts/bundle target/release/contrail bundle

# Leaves in dist/ the bundle as an archive, a .deb and an image, and the wheel. It needs root.
release: bundle wheel
	@scripts/set-up release
	scripts/release bundle dist

lint: web/node_modules
	@scripts/set-up build lint
	scripts/lint

# The property tests on fresh seeds, and the simulation on more seeds than `make test` gives it.
SEEDS ?= 10000
PROPERTY_CRATES = $(sort $(shell grep -rl 'proptest!' crates | cut -d/ -f3))
simulate:
	@scripts/set-up build cluster
	cargo test --locked $(PROPERTY_CRATES:%=--package contrail-%)
	cargo run --locked --bin simulate -- storm --seeds $(SEEDS)
	cargo run --locked --bin simulate -- linked-storm --seeds $(SEEDS)
	cargo run --locked --bin simulate -- wave-storm --seeds $(SEEDS)
	cargo run --locked --bin simulate -- scouted-storm --seeds $(SEEDS)
	cargo run --locked --bin simulate -- racing-storm --seeds $(SEEDS)
	cargo run --locked --bin simulate -- blocks-storm --seeds $(SEEDS)
	cargo run --locked --bin simulate -- hubs-storm --seeds $(SEEDS)
	cargo run --locked --bin simulate -- followed-storm --seeds $(SEEDS)
	cargo run --locked --bin simulate -- charged-storm --seeds $(SEEDS)
	cargo run --locked --bin simulate -- handover-storm --seeds $(SEEDS)
	cargo run --locked --bin simulate -- cramped-storm --seeds $(SEEDS)
	cargo run --locked --bin simulate -- planner-crash --seeds $(SEEDS)
	cargo run --locked --bin simulate -- worker-crash --seeds $(SEEDS)
	cargo run --locked --bin simulate -- coordinator-crash --seeds $(SEEDS)

fuzz:
	scripts/fuzz

# The libraries' licences and sources, and then their known flaws, which takes a download.
audit:
	@command -v cargo-deny >/dev/null || cargo install --locked cargo-deny
	cargo deny --locked check licenses bans sources
	cargo deny --locked check advisories

# The fault checker, on a cluster of its own, once for each of LOADS. It needs root, for namespaces and file systems.
FAULTS ?= 300
LOADS ?= summaries scouts blocks retention on-demand
campaign: build
	@scripts/set-up cluster campaign
	cargo build --release --locked --bin contrail-checker
	set -e; $(foreach load,$(LOADS), \
		rm -rf target/campaign-$(load); \
		target/release/contrail-checker prepare target/campaign-$(load); \
		target/release/contrail-checker campaign target/campaign-$(load) $(filter-out --summaries,--$(load)) \
			--isolated --faults $(FAULTS) --contrail target/release/contrail;)
