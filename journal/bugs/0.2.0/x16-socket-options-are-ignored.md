# X16, R7 and R20. Socket timeouts, restarts and `bind` were silently ignored

**Found by.** The tester of real services, and that of the kit against Linux.

**How it showed.** `connect` ignored its timeout, an accepted socket inherited none, and a signal began a timeout anew. A bound
socket dialled from another address.

**The cause.** The kit accepted every option, and chose what to restart by the call's number.

**The fix.** Options are listed, and any other fails and is named. Keep-alive and a bound address reach the recorder's socket. A
wait now says itself whether it may be restarted. We went through the other calls that always succeeded: the limit of descriptors
and `EADDRINUSE` are enforced, `fsync` checks its descriptor, and `chown` to another user, `O_ASYNC` and unknown requests of
`ioctl` fail and are named.

**Tests.** `a_sockets_timeout_is_inherited_and_keeps_a_call_from_being_restarted`,
`connect_obeys_its_timeout_and_without_one_is_restarted`, `a_socket_dials_from_the_address_that_it_is_bound_to`,
`keep_alive_reaches_the_hosts_socket`, `an_option_or_flag_that_the_kit_lacks_fails_and_is_named`.
