//! `contrail-bench`

use clap::Parser;

fn main() -> anyhow::Result<()> {
    contrail_bench::Arguments::parse().run(&mut std::io::stdout())
}
