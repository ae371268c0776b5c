# Q17. Two planners published one graph

**Seen.** By reading, and then by the test: both links ended as done, and the graph lacked objects.

**Cause.** Each read `state`, wrote it, and deleted all objects but its own.

**Fix.** The store has no conditional write, and the engine has no etcd. So a publisher leaves a notice first, and a sweep deletes only what the current `state` does not need, and nothing while it sees a notice.
`engine/src/graphs/publishing.rs` says why that is enough. A link whose objects have been deleted publishes nothing, and begins again.

**Tests.** `two_links_that_publish_at_once_leave_one_whole_graph`, over 120 orders of their requests.

**Cost.** Five more requests for each link. If a publisher dies, a loser's objects stay until a link that is an hour later, or go with the recording.
