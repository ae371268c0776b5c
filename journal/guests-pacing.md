# Generating a run of any size

**Problem.** `generate` must land near a given instruction count anywhere from 1e6 to 3e12, and
span six hours, for five guests. What a request costs is not constant. With the first traffic mix
the routing server took 52, 69, 121, 120 and 113 instructions per input byte at 1e6, 1e7, 1e8, 1e9
and 1e10, as its map and caches grew; Duktape took from 1,296 at 1e7 to 939 at 1e9.

**Options.**

1. *A cost model.* The traffic is made without running the guest. It needs a table for each guest
   and size, made again after each change to a guest or the compiler, and a point at 3e12 costs
   hours to measure. Not built; the spread above shows what one constant would have missed by.
2. *Pace by the machine.* The generator sees the instruction count at each `recv`, and derives the
   time of day from it through a load curve. Chosen. The price: traffic can be made only by running
   the guest (`--traffic-out` saves it), and a different compiler gives different traffic.

**Results.** Runs go past the count by their last requests: at most 2.3% at 1e6 for the guests that
allow it and 0.4% at 1e10. The generators alone made 273 MB/s (routing) to 624 MB/s on a busy machine.

The same counters say where a planted request and its reply lie among all inputs and outputs. So an
incident's answer is a few offsets added to those, with no model of the server's other replies.

**What went wrong.**

- `blowup` overshot 1e6 by 10%, since two readings of 49,000 instructions came after the mark. A
  reading now does half the work, and the last request is a cheap one.
- Duktape cannot do 1e6 at all sensibly: one request takes over 100,000 instructions, and starting
  up and compiling the script take millions. Its least size is 1e7, and less is refused.
- The routing server and Duktape each took an input before the first message, so their runs
  seemed to start in 1970. Both now wait for a message first.
- The first mix sent parcels up to 14 junctions away and cost 113 instructions a byte at 1e10, mostly
  in searches. With 8 it costs 78, near the 75 that 40 GB in 3e12 instructions implies.
- Duktape's first script read and wrote only JSON, and its all-to-all answer under `data` was empty:
  the engine passes those bytes through tables. The script now builds its replies by hand.
