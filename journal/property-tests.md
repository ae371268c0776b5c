# Random guests, and proof that the tests can fail

**Problem.** Compiled C uses few rows of the rule table, and seldom lets two unusual ones meet. A random stream of
instructions faults at once. And a test that compares two empty answers passes whatever is broken.

**Choice.** `testkit` writes structured programs that surely end: counted loops, calls only to earlier functions, computed
jumps into straight code, returns one instruction late. Accesses crowd into 16 to 128 bytes across a page boundary, and
registers are often sent straight out, before a union can hide a wrong lane. Each program draws its own mix of statements.
Tests hold that every operation and every kind of fault occurs, and that over 60% of random queries have an answer.

**Proof.** `scripts/mutate` breaks the engine in one way at a time, and runs the four tests in `crates/engine/engine/tests/exactness/`.
Its first run caught all seven:

| what was broken | tests that failed |
|---|---|
| `lh` leaves the upper lanes empty | 4 |
| `srai` forgets the sign's lane | 3 |
| `xor` of a register with itself keeps its taint | 3 |
| under `copy`, `andi` keeps a partly masked lane | 2 |
| under `index`, a store does not carry its address | 2 |
| at a boundary, an overwritten location stays in the frontier | 4 |
| at a boundary, an untouched location drops out of the frontier | 3 |

**What a check for emptiness found.** The test of every guest under every policy insists on some answer. The Duktape
guest had none at all under `data`, so it would have agreed with any engine. It now builds some replies by joining strings.
