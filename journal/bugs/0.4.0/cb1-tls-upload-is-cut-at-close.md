# CB1. An upload over TLS was cut when the guest closed its connection

**Seen.** The tester of the clients had a guest dial with `--connect ADDRESS,tls`, write 400 kB, close and confirm. A server 50 ms away got 114,688 bytes, with no warning. The bug came with TLS, after 0.4.0.

**Cause.** The recorder closed the socket once the kernel had the bytes. The server's session tickets then met a closed socket, and Linux reset the connection and dropped what it still held.

**Fix.** A dialled connection whose server has sent no text yet is only shut down. It stays open until the server ends it, for as long as any closed connection may linger. Tickets come before text, so any other connection closes as before.

**Cost.** A server that never ends such a connection holds a socket for six minutes, and delays the exit of a guest that ends by itself by up to a minute. A recorder that is killed meanwhile can still lose those bytes.

**Test.** `a_closed_connection_stays_open_for_the_servers_tickets_until_that_has_ended`.
