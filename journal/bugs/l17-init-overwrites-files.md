# L17. `cluster init` overwrites files, and lets voters change

**How it showed.** `init` replaced another cluster's `client.toml`, and its token with it. If the operator edited the voters in the folder's own `cluster.toml`, `init` accepted them.

**The cause.** It wrote without looking, and took the cluster file, which may be its input, as the record of who votes.

**The fix** (`cluster_folder.rs`, for `init`, `up` and `rotate-certificates` alike). Every check comes before the first write.

- `secrets.toml` is written first, and marks the folder. Without it, any file under one of our names is a reason to refuse. With it, `client.toml` and each host config must be this cluster's.
- The voters are kept with the secrets. For a folder of 0.1.0 they are taken once from the newest host config, or from `cluster.toml` if none is left.
- A `cluster.toml` that says the right thing is not rewritten. One that was written by hand is kept as `*.old` before it is replaced. A token that was put into `client.toml` stays.
- A rotation that was cut short is finished before its next step is taken. Two commands on one folder take turns.

**The tests.** All of `crates/app/cli/tests/init.rs`.

**The cost.** `secrets.toml` has one more field, which 0.1.0 ignores. To get the first administrator's token back into `client.toml`, delete that file before `init`.
