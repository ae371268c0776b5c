# A flow ends only at peers that somebody has declared

**Problem.** A connection with no recorded other end was called `unrecorded`, and the flow `complete`. That claims that no recorded service is there, and no search
can prove it: the cluster holds the same bytes beside a customer as beside a recorder that never reached it. Two tests that were expected to fail showed flows that were
complete and went on: one behind a translator whose two ends were an hour and 200,000 inputs apart, and one with a call from a new address of a run that had been silent for hours.

| option | result |
|---|---|
| Search further for connections with the same first bytes, and wait longer for silent runs | Tried in 0.3.0: a minute of queueing, 65,536 inputs, an hour of silence. Each bound left a rest, and none helps with a recorder that was never heard from. |
| Never call a flow complete at an unpaired connection | True, but every real flow ends at a customer, so the status would say nothing. |
| **The user declares which peers are outside** | Chosen. The three guesses are deleted. |

A declaration can be made in the settings, for a recorder's listener, or in the question. The listener's is one more word in the `open` notice, which guests ignore. So it needs no new
format, works in folders and on clusters alike, and expires together with the connection's addresses.

**Declarations of addresses are not believed against the recordings.** The first plan was to settle every unpaired connection whose peer is in the list. But on one machine the list is
`127.0.0.1`, which the services have too. A backend whose saves lag by a second would then be called outside, and the flow complete. So a run that lacks the time of the opening, and may be at that
address, still leaves the connection in doubt. Those rules only add doubt. The rules that removed doubt are gone: the hour, and the inference that a replaced run is dead once its successor has its port.
A listener's declaration is about the connection and not about a shared address, so nothing overrules it but a pairing.

**Stored flows.** The stored fate `unrecorded` keeps its number and now means a declared peer, and `unpaired` is new. An earlier flow therefore reads as it did. If its stored answer is damaged, the repair
follows it again with everybody declared, and keeps the result only if the SHA-256 fits. That cannot succeed for an earlier flow with a leg that only the deleted guesses gave, which is then `answer_lost`.

**Tests that are gone.** `a_paired_connection_with_the_same_bytes_is_not_taken_for_a_translated_one`, and one half of the test of a service that reaches itself, checked that the search for
lookalikes raised no false alarm. The test that a successor's port clears a replaced run checked the deleted inference. Its replacement is stricter: the doubt lasts until the run is known to be over.

## Searches

The same rule ends three ways in which a search passed for whole. A search that lacked time had `complete: false` and the status 0, and now has 1. A search cannot know of a recorder that never
reached the cluster, so `--expect` lets the user name it. And the cluster forgot a refused or killed run a day after its last try, and never listed a user's 257th.

| option for those runs | result |
|---|---|
| One mark of doubt for each user, whenever a run is forgotten | True, but one killed test run would make every search of every service incomplete. |
| **Never forget a run, and keep one mark only for those that do not fit the list** | Chosen. It deletes the ageing, and a run leaves in doubt only its own name and time. `recordings dismiss` ends either. |

Entries are objects under `waiting/` in the store. The test that a refused run is forgotten once its recorder stops asking is gone, since that was the fault.
