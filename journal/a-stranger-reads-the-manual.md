# A stranger reads the manual

## The problem

The manual had just been rewritten and shortened by those who knew the source. They could not tell whether a newcomer could still follow it.

## The method

The reader was a language model that had not seen Contrail. It read the manual at `5251d592`, and used only that and `--help`, with a release program that was already built. It ran no `make` target.

1. It followed the first three tutorials and the example in `leaks.md`. Their commands printed what the pages show.
2. It started a cluster of two nodes on one machine, uploaded a recording, and asked by the command line, `curl` and Python. Python ran from `python/src`, and not from the wheel. It then restarted the cluster twice, and killed a node.
3. It read the fourth tutorial, but did not run it, since that builds for ten minutes. It started `contrail ui`, but opened no browser.
4. From `architecture.md` it wrote down a query's path and the places of three changes, and only then opened the source.

## Where it stumbled

| page | the stumble | the mending |
|---|---|---|
| `api.md` | **The first query gave no row.** Output 12 of `demo` is a list of `OK`s, which no input influenced. *Sinks* were not explained. | It asks about output 163471, which has five sources, and defines both ends. |
| `operating.md`, the glossary | **They said that a supervisor restarts its process. A killed node stayed down.** A supervisor ends with its daemon, and only `cluster run` restarts it. | Both say so. |
| `operating.md` | After a clean `down` and `up`, the cluster was "ready", but replied "etcd has lost data" for about three seconds. Nothing was lost. Only `recovery.md` said that this is by design. | The recipe warns of it. |
| `operating.md` | The recipe for one machine restarted a storage daemon, but uploaded nothing. `sync` looked like one of Contrail's commands. | The recipe uploads, and `sync` has its purpose. |
| `recordings.md` | "Three machines" seemed to contradict the four copies. | "At least three". |
| the first tutorial | *Policy* is printed in step 3, and was explained at the end. The program's "this clears no input" read as "erases". | The term comes first, and the page says "rules nothing out". |
| the second tutorial | *Decision*, `--group word` and `--compared` came unexplained. "The order is a guess" is ambiguous in a shop. | Each has a few words. |
| the third tutorial | Nothing tied 95500 to 1146.00, or nginx to `gateway`. `--within bob` in place of `--field` is refused. | The page names the cents, the tax and the gateway, and says to add that option. |
| `leaks.md` | *End* and *flow* had other meanings than in `across-services.md`. The sentences about split secrets and a watch's token needed a second reading. "Post to its `leaks`" named no route. | All are reworded. |
| `README.md` | "Routing server" suggested networks, and "addresses" did too. "A total" and "the bundled store" came unexplained. | "Freight server", "pointers", "a running total" and "the bundled Ceph store". |
| `architecture.md` | "Node" also meant a graph's vertex. Three sentences, about takeovers, suspect work and the encoding as sets, needed a second reading. | All are reworded. |

## The path and the three changes

The reader's path was: submit, make a job, admit, save, replay, pass, deliver and end. It agreed with `submit.rs` up to the save. For the later steps, the reader checked only that the named modules exist, and the opening comments of `core/plans`.
It could not tell from the page who chooses between scouts and summaries. The page now links to that choice.

| change | the reader's guess | the source | verdict |
|---|---|---|---|
| an output format | an encoder in `core/query`, a variant in `interface/api`, `queries/results.rs` and the routes, and a flag in `app/cli` | `ResultsFormat` in `interface/api`, `cluster/answers/src/notations.rs` and `http/results.rs`; for commands, `printer.rs` and `table/` in `app/cli` | Half right. "The encoding of answers" sent it to the wrong crate for the encoder. |
| a method | a crate in `core`, its tasks and the choice in `core/plans`, and `engine/engine/src/child` | `Plan`, `Work`, and `query/choice.rs` in `core/plans`, whose `lib.rs` has a recipe | The right crate. The recipe was mentioned only in `scheduling.md`. |
| a system call | `core/machine`, the recorder and the taint rules | `guests/kit/linux/kernel`, where `dispatch.c` finds each call's function | **Wrong** for a Linux call, and right only for a sixth call of the machine. The page never mentioned the kernel in the guest. |

The table of crates now names all three places.

## What is left

- `cluster up` says "ready" before a rebuild has ended, and a node logs that orderly restart as the error "etcd has lost acknowledged writes".
- The example in `python/README.md` needs a recording named `morning` on the cluster, whereas `make cluster` records `demo`.
- `contrail leaks --help` says that `--unnamed` counts those flows. They are counted anyway, and the option lists them.
- The README's table of speeds uses *dense flow*, which only the glossary explains.

The words that were added were paid for by cutting repetitions, so the manual is no longer than before.
