# DC2. A form that followed an early refusal got the name `cyGET`

**Found by** the tester of the fixes to answers and access, a model. The fix of BD2 had caused it.

**How it showed.** An upload with `Expect: 100-continue` got 403, and its client sent the body all the same. The name that ended it ran into the next request, so `--within cy` listed nothing.

**Cause.** The refusal ended not only the framing, but also the reading that finds the values in bodies without one.

**Fix.** That reading goes on with a guess: the next bytes are a request if they begin with a request line, and otherwise the body. It then only adds values, and no longer shows that every request has one.

**Cost.** None. The guess is wrong if packets split that request line, and later bodies on the connection are then matched only as part of its bytes.

**Test.** `values_that_end_bodies_are_found_after_a_refused_upload`.
