# BG1. `--field` named a customer who never got the wrong reply

**Found by** the tester who worked an incident as a user would, a model.

**How it showed.** A proxy's connection carried Dee's request and then that of a visitor who had not signed in. Only the visitor got the wrong price, and `sinks --field 'X-Customer: (\w+)'` printed `1 dee`.
Through a real nginx it counted 13 wrong quotes for a customer who had got 2.

**Cause.** Without a framing, an event's alternatives were the values that had matched on its channel. Having no value was never among them, so one name looked certain.
The same held for a line of a log that has no match, and for `leaks` and `watch`, which called such a leak certain, or took a secret that reached a visitor for one that stayed with its owner.

**Fix.** `(no match)` is now an alternative like any other, from the moment when a request without the field may have begun. The bytes must rule such a request out, and `fields/anonymous.rs` knows two ways:
the channel is well-formed HTTP in which each request has a match, or it is lines of text of which each has one. A reply is also certain if each reply has a match of its own.

| option | why not |
|---|---|
| Add `(no match)` if the requests' side has had a turn without a match. | A pipelined request hides in the turn, and even in the packet, of another. |
| Add it always. | No answer would be certain without a framing, and no leak, even with one request on each connection. |
| Frame HTTP without being told to. | A framing holds every conversation in memory, so large answers that work today would be refused. |

**Cost.** On any other protocol, such as Redis's or a binary one, `ann` becomes `ann or (no match)`, and a leak is `possible` where it was `certain`. `--requests` and `--replies` make those of lines exact again.
HTTP heads are parsed once more. Two requests within one line of text still pass for one, if only one of them has the field.

**Tests.** In `contrail-views`: `a_reply_to_a_request_without_the_field_is_not_given_to_another_customer`, `a_request_without_the_field_makes_no_leak_certain_and_hides_none`,
and `the_true_value_is_among_those_of_every_event`, which makes 200 conversations in five protocols whose customers are known.
Older tests whose requests are neither HTTP nor whole lines now expect `or (no match)`, or end their lines.
