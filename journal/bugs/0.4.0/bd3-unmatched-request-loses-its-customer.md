# BD3. A connection with no matching request lost its customer

**Found by** the tester of the clients, a model.

**How it showed.** With `--requests '^(GET|PUT|POST) '`, the reply to Ann's only request, a `DELETE`, was in `(no match)`, and `--within ann` listed nothing.

**Cause.** A channel on which no request had been recognized was taken for a log, whose replies stand alone, although requests' bytes had come.

**Fix.** A channel is a dialogue if both directions have had bytes. Its reply too many then ends the framing, and the default applies. That costs nothing.

**Test.** `a_connection_whose_requests_the_expression_misses_is_not_framed`.
