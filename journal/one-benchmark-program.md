# One benchmark program

**Problem.** There were five drivers, in Rust, Python and shell: 4,000 lines, with four ways to start a cluster and five to
check an answer. The main one linked the recorder, the oracle and the client, so it could time only the version that it was built
with. It asked only about the routing server, which hid every slow case that other guests later showed.

**Options.**

1. *Keep the libraries, and build the driver at each commit.* Two versions then differ in their driver too, and an old one
   cannot be asked about a new guest.
2. *Typed HTTP requests.* They cost less than a process, but a field added to a status makes an old node's reply unreadable.
3. *Run the program's stable commands.* Chosen. A narrow follow-up takes about 35 ms this way, nearly all of it in starting
   two processes and their TLS sessions. That is what a user's script waits, and it is under the 1/100 of a cold query that
   is asked for at 1e11. The few documents that are read over HTTP are read as loose JSON.

**What was deleted.** The targets of the first design (summaries held against bytes sent, warm against cold, the skew guest's
balance), and `trials`, whose check by overlapping answers is replaced by `query --cold`. Forward queries of the mix no longer take
their input from the answer before: that needed the oracle's answers before the clock started, which a full-size run cannot have.
So figures from `bench/run`, up to `b36f428`, do not compare with those of `mix`; time that version again with `--contrail`.

**Fuzzing.** libFuzzer's targets had a folder of their own because `cargo fuzz` wants a nightly compiler. Without a sanitizer the
coverage flags work on a stable one, so one binary behind a feature of `crates/verify/fuzzing` now serves every target.
