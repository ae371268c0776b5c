# Safe defaults for sign-on, and the owner of a bucket

## The problem

Three defaults let the wrong people in. Without `required_group`, everybody whom the provider knew could sign on, which with a public Google project is the whole world.
A disabled user kept access for an hour if the provider was down, and kept any issued token for 90 days (K21, with two tests that were expected to fail).
Nothing stopped two clusters from sharing a bucket, and each would have entered the other's tokens.

## Who gets in

The operator must now give a group, a list of domains, or `allow_anybody`. `cluster init` and a starting node check that, but reading a host's config does not, so an old host can still be stopped.

`allowed_domains` goes by the verified `email`, and not by the user's name. The name may come from a claim such as `preferred_username`, in which a user can write any domain.

## Issued tokens

| option | against |
|---|---|
| Refuse only new personal tokens | The existing ones stay good for up to ten years. |
| Refuse every token whose name lacks `service:` | Every recorder stops uploading at the upgrade, and under a new name it owns none of its recordings. |
| Refuse a token once its name has signed on | It misses people who never sign on, and costs a read of etcd. |
| **Refuse a token whose name an account could have** | With a claim other than `email`, that is every name without the prefix. |

With the default claim, an account's name has an `@`, so a token of `recorder` keeps working and can be renewed. A new name needs the prefix, since otherwise `token issue ann` would still look right.

With no grace, an outage of the provider stops all sessions within five minutes, perhaps during the very incident that people want to look into. Services' tokens and the first administrator's still work.

## The bucket's owner

The ID must not live in etcd, which is disposable.

| source of the ID | against |
|---|---|
| A new setting | Every hand-written file and every pool's settings would have to change at the upgrade. |
| The certificate authority | It is rotated. |
| **The first administrator's token** | An operator who replaces it by hand must delete one object, which the error names. |

Each cluster writes `owner/ID`, and then lists that folder. That needs no conditional write, and of two that start together at least one sees the other.
Waiting for the store at a node's start would have been simpler, but a node must be able to restart during an outage of the store. So the store's client checks before its first request.
It waits only for the listing, and not for the write, so that a full store can still be upgraded and cleaned.

A bucket of 0.3.0 has no owner until its own cluster has been upgraded, and until then it is not protected.
