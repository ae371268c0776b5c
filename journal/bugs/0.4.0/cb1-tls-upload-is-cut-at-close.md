# CB1. An upload over TLS was cut when the guest closed its connection

**Seen.** The tester of the clients had a guest dial with `--connect ADDRESS,tls`, write 400 kB, close and confirm. A server 50 ms away got 114,688 bytes, with no warning. The bug came with TLS, after 0.4.0.

**Cause.** The recorder closed the socket once the kernel had the bytes. The server's session tickets then met a closed socket, and Linux reset the connection and dropped what it still held.

**Fix.** A dialled connection whose server has sent no text yet is only shut down. It stays open until the tickets have come, the server has ended it, or two seconds have passed. Tickets come before text, so any other connection closes as before.

**A first fix was worse (DA1, DA2).** It waited for the server's end, for up to six minutes. The tester of the recorder's fixes found that 2,000 connections to a stuck server then slowed a service from 32,000 requests a second to 43, and that a crashed service waited a minute for one.

**What remains.** Bytes that the kernel still holds can be lost if the tickets come over two seconds after the close, or if the recorder is killed before them.

**Test.** `a_closed_connection_stays_open_for_the_servers_tickets_but_only_briefly`.
