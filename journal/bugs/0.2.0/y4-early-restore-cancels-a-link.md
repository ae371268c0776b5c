# Y4. A rebuild cancelled a running link

**Found by** the tester of the operator's tools.

**How it showed.** After a `restore` during the rebuild, a link ended with "the link's recording was deleted".

**Cause.** A recording that the catalog lacked for the moment was taken for deleted. Flows, ranges and the reading of answers did the same.

**Fix.** They all ask one function, which believes an absence only of an etcd that is current.

**Tests.** `a_link_outlasts_a_rebuild_of_the_catalog`.
