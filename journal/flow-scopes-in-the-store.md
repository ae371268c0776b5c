# A flow's list of recordings moves to the store when it ends

**Problem.** A flow is saved with every recording that may take part: 6.5 KB beside 15 live services, and 41 KB beside 120. That counted as the size of the query. So beside about 45 live services every flow was a
large query, a user's 201st was refused as `busy` for days, and after 1,600 everybody's was, on an idle cluster.

| option | result |
|---|---|
| Count only what the user wrote, and change nothing else | Ends the refusals. But 20,000 kept flows among 1,000 recordings would take several GB of etcd's 8. |
| Store the list at the submission, and never put it in etcd | Bounded, but every transaction that pins or unpins the recordings would first have to read the store, and so would a rebuild. |
| **Keep the list in the record while the flow runs, and store it with the answer** | Chosen. Running flows are few, and their transactions stay as they were. An ended record has under 2 KB. |

The list is at `flow-scopes/QUERY` with its hash, and not among the answer's parts, since the repair of a damaged answer needs it. It is deleted when its query expires. Each read of a flow that is done costs one more
read of the store. Flows of 0.3.0 keep their lists in their records until they expire.
