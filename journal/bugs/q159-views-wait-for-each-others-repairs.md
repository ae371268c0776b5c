# Q159. Two users' views may wait for each other

**Open.** It came with the fix of [S7](s7-loads-are-uncharged.md). It was found by reading, has never been seen, and no fix has been tried.

**Cause.** A view holds its recording on the viewer's account while it waits for rows. The repair of a lost answer opens the recording on the account of the query's owner, and waits for room.
A user who holds one of the heaviest recordings has no room for another on that node. So if two users each view a lost answer of the other's, and each repair is coordinated where its owner's view is,
neither repair begins until a view ends, which it does after 30 minutes at the latest.

**What is not affected.** This was first suspected of on-demand answers. But `read_on_demand` opens the recording on the reader's account and node, and a user always has room for what they already hold.
A view of a running query ends once it has caught up.

**Test.** None. It needs a cluster with two such recordings and two lost answers. The shelf alone cannot show it: that a user waits for a second heavy recording is its rule, and the fault is in who waits for whom.
