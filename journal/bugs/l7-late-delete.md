# L7. A late DELETE took a new upload

**How it showed.** The copy of a `DELETE` that failover left behind arrived after the run had been uploaded again, and deleted that.

**Cause.** The request named an ID and a name, and the new claim had both.

**Fix.** The API shows each claim's folder as `claim`, and its label's `version`. The client first asks which claim is meant, and sends both with every change.
Another version changes nothing, and the client then looks again.

A change that has nothing to do still uses its version up, and so does a new upload of the claim. So a request that its sender gave up for lost cannot undo
either.

**Tests.** `identity.rs` `a_late_request_reaches_no_newer_claim_and_undoes_no_later_change`; `greedy_users.rs`
`a_late_deletion_takes_no_new_upload`.

**Cost.** One more request for each change, which a node of 0.1.0 does not know.

## Requests that name no claim

A late copy has the bytes of a new request, but not its connection. TLS lets a client send only after the node has accepted the connection, and the client sent the copy before it had an answer to another.
So the store has a note of when each such request was last served, and on which connection (`repeats.rs`, `notes.rs`). If that was on another, and after this one was accepted, the request may change nothing ([L410](l410-refusal-rearms-late-copy.md)).
Unless it has nothing to do it is 503, and the node closes the connection. A sender that still waits repeats it, as after any 503; a copy that was given up has nobody to do that.

The claim is chosen before the note is read, and then only that version is changed. So it also holds for a node that stands still in the middle. A deletion leaves the note in whatever words it was asked for.

At first the notes were in etcd, whose loss let a late copy through. Now each is an empty object with all of it in its name. None is overwritten, so they need no conditional write.
At first, too, only the two nodes' clocks said which came first. Now the store's clock is asked as well: it dates the note, and its present time less the connection's age dates the connection. Either is enough to refuse.

**Tests.** `repeats.rs`, with `no_late_copy_does_harm_after_etcd_is_lost` and `a_late_copy_is_known_though_the_clocks_of_the_nodes_differ`; `greedy_users.rs` `nor_does_one_that_names_no_claim`.

**Cost.** Two to five more requests to the store for such a change, twice as many besides for any deletion, and about 1,024 notes for each user at most. A client that sends the same change on several lasting connections can get 503 on each of them.
When a user's notes are forgotten, so can any change on an older connection ([Q227](q227-forgotten-notes.md)).

**Left.** Each gateway dates its own writes. So a copy is still missed if the nodes' clocks differ by more than the client's wait, and the gateways' do too, or that wait was under a second.
`and_though_those_of_the_gateways_differ_too` is expected to fail.

**Other ways.** Refusing every such request after an earlier deletion would refuse whoever uploads and deletes one run twice. Comparing the connection's age with the claim's would refuse whoever connects, uploads and then shares.
The store's clock alone would have to allow for its own slowness, and so either miss quick repeats or refuse honest requests.
To need no clock at all, a node must learn something shared between accepting a connection and its handshake. Then strangers could load etcd, and health checks would wait for it. With an older reading in its place, honest requests on new connections are refused.

## What no server can tell

Take two histories. In one, a user deletes, uploads again, and deletes again on a new connection. In the other the user deletes and uploads again, and a proxy that ends TLS opens a new connection only then, for a copy of the first deletion that it has held.
The nodes get the same bytes at the same times, and the proxy answers whatever they ask as a client would. So they do the same in both: they delete the upload, or refuse a documented request for good. Only the sender can say which claim it meant.
`identity.rs` `a_late_deletion_that_names_no_claim_takes_no_newer_upload` is the second history, and is expected to fail.

Likewise, take a client with two connections that holds a claim on one and then releases it on the other. The nodes see the same if it sent the release first and gave it up. A release that was never repeated has left no note,
and to refuse every change that follows another connection's would refuse nearly all requests of a pool. `repeats.rs` `a_change_that_was_given_up_and_never_repeated_undoes_no_later_one` is expected to fail.
For the same reason a pool cannot be spared its 503: its release, hold and release look just like a repeat, a hold and a late copy.
