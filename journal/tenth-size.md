# The rebuilt scheduler on 80 real cores

The rebuilt scheduler and engine had run only in the simulation and on one machine. This round ran the bundle on 31 virtual machines for 48 minutes,
which took 106 core-hours, and faults were mended as they showed. [benchmarks.md](earlier-documents/benchmarks.md#on-real-machines) has later figures. Here the store had 16 hosts of two cores, and a worker 11 GiB of disk.
Each figure is from one run, on the routing server at 3e11 instructions.

| commit | a cold narrow query | core-seconds | epochs | linking |
|---|---|---|---|---|
| `9c037c3`, built without link-time optimisation | stopped at 60 s | 3,146 | 2,403 | stopped at 215 s, two fifths through its forward pass |
| `8747dd4` | 35.4 s | 2,022 | about 2,300 | stopped at 160 s, in its backward pass |
| `1e87c48` | 33.4 s | 1,985 | 2,328 | 429 s after that query, beside other work; 4.5 GB |
| `e3964b2` | 24.5 s | 1,457 | 375 | 150 s from cold; 4.1 GB |

## What it found

| fault | how it showed | the change |
|---|---|---|
| A replay that was still skipping to its cut was taken for slow. | The last 1.3e8 instructions were cut into slivers and moved 659 times, and the query did not end. | `1e87c48`; not seen since |
| A link kept its summaries when a query needed the disk. | Beside the link of `compactor`, which held 66 GiB, two narrow queries of two failed as `over_budget`. | `1e87c48`; not tried again on these machines |
| A link that lost the disk to its neighbour saved the verdict `too_large`. | The routing server could not be linked until the verdict was deleted. | `1e87c48` |
| Replays had too little memory, so epochs were short, and every pass is a chain of epochs. | A warm query took 9 s, and linking crossed 6 to 8 epochs a second on one core of 80. | `f59c020`; 0.8 s since |
| The front disbelieved an executor that had checked another node's summary. | At `e3964b2`, two sound cold queries failed as `crashed`. | `44de8cb` |
| Wide linked queries saturate the store with small reads, and others' reads wait behind them. | A report that needs 4 core-seconds took 54 s. | `44de8cb` queues those reads at the node; not tried again at that rate |

## Wrong guesses

- The first build left out link-time optimisation to save minutes, and we blamed that for the slow replays. Logging took 1,080 core-seconds without it and 980 with it.
- We expected the cores to limit the linked mix. The store's CPU did, with executors mostly idle.

## What would halve each wait

Logging is now about two thirds of the cold query. Most of linking's 150 s is its two serial scans, since its 2,300 core-seconds would fill 80 cores for 29 s.
A linked window spends four fifths of its tasks' time waiting for the store, so it needs fewer and larger reads.
