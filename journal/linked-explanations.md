# Explaining a flow from the linked graph

**Problem.** An explanation found its few epochs by a pass over the summaries. Once a recording is linked nobody keeps those, so it replayed everything between the source and the sink.

The graph's nodes do not say enough. They give a path of unions, and each union's segment. But the tracer needs a location at each cut, and a copy has no node: a card number that is stored
at 06:00, moved at 09:00 and sent at noon is one edge.

| option | what was found |
|---|---|
| replay the segments of the path's nodes | It misses every segment that only copies the value. |
| trace both ends, and take a location with the same content at both for the value's resting place | Not exact. Another value with the same byte may have taken its place, which for a zero is likely. |
| prove a rest from the pages that checkpoints list as changed | Not built. A server's tables are written all over between two checkpoints. |
| prove a rest by a plain replay with a watchpoint | Not built. Plain replay is only 2.5 times faster than logging. |
| store only which live locations each segment writes | Not built. Without names, every ancestor of the sink has to be followed, one replay after another. |
| **store the names that each segment puts in live locations, and where names end** | chosen: linking has both lists already |

`read::route` finds one path of keys, and then scans these *changes* for the locations that hold any of its keys. Where a segment starts with several such locations, a replay of it says which one is used.
That gives a trail, and the rest is as before: rests are checked by their content, and every other leg is traced. So no step of a path is taken from the graph on trust, though "no flow" is.

## Cost

The changes' part of the graph under `data`, at 3e9 instructions, before linking's scans were sharded:

| guest | segments | changes | graph |
|---|---|---|---|
| `routing` | 4 | 1.7 MB | 44.1 MB |
| `routing` | 60 | 3.0 MB or a little more | 48.6 MB |
| `sqlite` | 4 | 0.2 MB | 1.8 MB |
| `compactor` | 8 | 0.7 MB | 10.6 MB |

CPU seconds for the whole command, with epochs of 2e8 instructions, in a development build on a busy machine. Each pair has the same number of steps.

| flow | not linked | linked |
|---|---|---|
| `routing` 1e10, the slow route | 47.3 | 3.4 |
| the same, the leaked card | 48.7 | 2.3 |
| the same, the heavy statement | 56.6 | 8.0 |
| the same, no flow | | 0.1 |
| `chains` 3e9, a token that moves in every epoch, under `copy` | 17.3 | 15.8 |

A linked explanation costs by the length of its few segments, and by the changes between its ends. A value that never rests gains nothing, and neither does a record of `compactor`.

**A wrong guess:** that changes might dwarf their segment, and should then be left out. With that rule the routing server's explanations all fell back on a replay, and keeping every segment's changes
added 0.3 MiB to its 46. They are now always kept, and the budget of linking, which counts the same lists, bounds them.

**Random guests missed a planted bug** in which no name ever ended. A guest that puts an equal byte in a moved one's old place now tests that.
