# X7. A request to a stalled backend was `unrecorded`

**Found by** the tester of real services.

**How it showed.** After a stall of over 10 s the flow did not cross, and was complete.

**Cause.** An opening gets its time when the guest next waits, and pairing looked only 10 s around it.

**Fix.** Connections that meet none within 10 s are sought in the whole runs of the services at the peer's host, and paired in order if their first bytes agree. One that was dialled to a running service's listener and is still unpaired is `missing`, and in doubt.

**Test.** `a_flow_crosses_into_a_stalled_backend_and_back`, `a_listener_of_a_recorded_service_is_never_called_unrecorded`.
