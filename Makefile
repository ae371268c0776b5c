# Each target first installs the Debian packages that it lacks (scripts/packages/), and says so.

.PHONY: bundle build test lint

# Leaves the program at target/release/contrail.
build:
	@scripts/set-up build
	cargo build --release --locked --bin contrail

test:
	@scripts/set-up build cluster test
	cargo test --workspace --locked

# Leaves in bundle/ a folder that runs a cluster on machines with nothing installed.
bundle: build
	@scripts/set-up cluster
	scripts/bundle target/release/contrail bundle

lint:
	@scripts/set-up build
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
