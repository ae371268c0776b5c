# PG1. During an outage, the page showed an old result as the new one

**Found by** the tester of the web page, a model.

**How it showed.** With the store's gateways paused, a search of a live run kept showing the earlier "No event fits", with no notice, while its requests got 503.

**Cause.** A search first asks for the run's newest length and for the meaning of its times, and only then changes the address, which the list of events follows. Nothing showed the state of those first requests.

**Fix.** They are now one request with the page's usual retries. While it is pending or has failed, the list and the timeline show no result, and the list says why.
That also mends PG2, since a search with *From* or *To* is now tried again. A search that a later one has overtaken is dropped.

**Cost.** The list is blank for a moment at each search of a live run.

**Tests.** Those in `web/tests/outages.spec.ts`.
