# W6. Python sent a token to `http_proxy` in the clear

**Found by** the tester of the clients.

**How it showed.** Each request for `contrail ui` went to the proxy, with its token.

**Cause.** httpx follows the environment's proxies by default.

**Fix.** It does so only if every node's address is `https`. Turning proxies off altogether would have cut off users who reach a cluster through a tunnel.

**Tests.** `test_no_proxy_gets_a_token_in_the_clear`.
