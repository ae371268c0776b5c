# Q23. A graph that was just deleted was said to be linked

**Seen.** Once: 64 ms after a deletion, a `PUT` said `linked`, and the next query found the graph missing.

**Cause.** Not a cached state, as was first thought: `needs_link` did read it afresh. A deletion took the objects of a link that was running, and that link then published a `state` that named them. The test shows that this happens; that it was what happened that once is inferred.

**Fix.** Where there is no `state`, a deletion leaves the objects of the last hour. A link publishes only if all its objects are there. A request to link lists them too, and links again if one is missing.

**Tests.** `a_deletion_during_a_link_leaves_a_whole_graph_or_none` and `a_graph_that_lacks_an_object_is_neither_published_nor_said_to_be_linked`.

**Cost.** A listing for each request to link a linked recording. What a cancelled link has written cannot be deleted for an hour, except with its recording or by the next link.
