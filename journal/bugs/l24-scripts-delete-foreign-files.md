# L24. Three scripts deleted files that they had not made

**Seen** by reading. `scripts/bundle` emptied an earlier bundle, with any `prod/secrets.toml` or `cluster/` that had been made inside it. `scripts/release` emptied any
folder that had a `SHA256SUMS`. `scripts/demo` deleted `morning` and `cache` in whatever folder it was given. And the documented backup command truncated the last backup
before the new one was made.

**Fix.** The first two refuse a folder with anything else in it, and the demo marks its folder. The documents write a backup beside the old one, and rename it.

**Test.** `a_script_that_replaces_its_output_deletes_nobody_elses_files`.

**Cost.** A `target/demo` from before must be removed by hand, once.
