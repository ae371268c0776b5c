# X11. Listeners were swapped, and a second one never served

**Found by.** The tester of real services.

**How it showed.** With three ports, two listeners led to each other's. With one, the second listener's clients hung.

**The cause.** A pairing was never redone, and a port had only one listener.

**The fix.** All are paired anew at each new port. A spare listener shares the port of one with the same number. Otherwise it
leads to the only port after 5 s, with a warning. Doing so at once would send early clients to the wrong port of a guest that is
still starting. A guest that opens its second port later than that now needs `=PORT`.

**Tests.** `listeners_are_paired_in_order_with_the_ports_that_have_none`,
`a_spare_listener_leads_to_the_only_port_once_the_guest_opens_no_other`.
