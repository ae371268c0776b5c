# W19. `queries --user` minded the capitals of an address

**Found by** the tester of the clients.

**How it showed.** `queries --user ann@example.com` listed nothing for a user who was first seen as `Ann@example.com`.

**Cause.** `Record::fits` compared the names with `==`.

**Fix.** It uses `is_same_user`, as the audit log's filter does.

**Test.** `a_list_of_one_users_queries_ignores_the_capitals_of_an_address`.
