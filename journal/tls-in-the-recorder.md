# TLS in the recorder

**The problem.** A service with its own TLS was recorded as cipher text. No search or `--field` found anything, a card number's sources were led by random bytes and the certificate, and whoever could read the recording had the private key.

| option | why not |
|---|---|
| Tap the clear text inside OpenSSL | It works for one library, its channels have no peer, and the key is still recorded. |
| A proxy before the recorder | The recording then has the proxy's address for every client. |
| A thread and a socket pair for each connection | Resets, half-closes and the window would all have to be passed through it. |
| **rustls inside the recorder's connection** | Chosen. |

The connection still counts and queues clear text, and encrypts one record at a time, only when the socket has taken the last. So the guest's window, lingering and the choice between a reset and a clean end work as before.

- A client is announced at once, and not after its handshake. So the program's own timeouts and limits cover a client that stalls there, and the recorder needs none.
- A dialled connection is announced only after its handshake, so a bad certificate is a failed `connect`, with a warning that says why.
- An end without `close_notify` is a reset, since anybody on the way can forge it, and half of an upload must not look whole.
- At first every close was announced. A tester then showed a download that a stop had cut, with a clean end. The kernel closes all connections when its program ends, so from the stop on no end is announced.

A flow between two recorders needs nothing new: both have the real addresses, and the same clear bytes. If only one side's recorder speaks TLS, the bytes differ, and the flow says so.

**Tests.** `one_machine/tls.rs`, whose client is OpenSSL.
