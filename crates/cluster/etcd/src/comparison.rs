//! Finding out whether all members of etcd have the same contents.
//!
//! Checksums cannot show that a member has lost a key. So this hashes what a client reads from each
//! member at one revision, which also covers the index that etcd's own `HashKV` passes over.

use std::time::Duration;

use etcd_client::GetOptions;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::checksum::{self, Integrity};
use crate::emptying::{END, START, is_spared};
use crate::failover::CALL_DEADLINE;
use crate::{Era, Error, Etcd, FIRST_PAGE_KEYS, PAGE_BYTES, Txn};

/// Large values may follow small ones, and one page must still fit in memory.
const PAGE_KEYS_MAX: usize = 1000;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// It is about the keys that [emptying](crate::empty) removes.
#[derive(Clone, Debug)]
pub struct Comparison {
    pub differ: bool,
    /// Whether some member has a value that fails its checksum. All may have the same.
    pub has_damage: bool,
    /// The endpoints of the members that answered.
    pub compared: Vec<String>,
}

struct Contents {
    hash: blake3::Hash,
    has_damage: bool,
}

impl Etcd {
    /// It needs a quorum. Learners are compared too. A member that is silent or far behind is left out.
    pub async fn compare_members(&self) -> Result<Comparison, Error> {
        let before = self.txn(Txn::new()).await?.revision();
        let members = 0..self.endpoints.len();
        let found = join_all(members.map(|member| self.contents(member, Era::strip(before)))).await;
        let after = self.txn(Txn::new()).await?.revision();
        if after < before || Era::of(after) != Era::of(before) {
            return Err(Error::Unavailable("etcd was emptied during the comparison".into()));
        }
        let answered = self.endpoints.iter().zip(found);
        let (compared, contents): (Vec<_>, Vec<_>) =
            answered.filter_map(|(endpoint, found)| Some((endpoint.clone(), found?))).unzip();
        Ok(Comparison {
            differ: contents.windows(2).any(|pair| pair[0].hash != pair[1].hash),
            has_damage: contents.iter().any(|contents| contents.has_damage),
            compared,
        })
    }

    async fn contents(&self, member: usize, revision: i64) -> Option<Contents> {
        let (mut hasher, mut has_damage) = (blake3::Hasher::new(), false);
        let (mut start, mut page_keys) = (Vec::from(START), FIRST_PAGE_KEYS);
        loop {
            let page = self.page(member, revision, &start, page_keys).await?;
            let mut bytes = 0;
            for entry in page.kvs() {
                let (key, value) = (entry.key(), entry.value());
                bytes += key.len() + value.len();
                if is_spared(key) {
                    continue;
                }
                let sizes = [key.len() as i64, value.len() as i64];
                let history = [entry.create_revision(), entry.mod_revision(), entry.version()];
                for number in sizes.into_iter().chain(history).chain([entry.lease()]) {
                    hasher.update(&number.to_le_bytes());
                }
                hasher.update(key).update(value);
                has_damage |= match checksum::strip(key, value).1 {
                    Integrity::Sound => false,
                    Integrity::Unchecked => checksum::is_malformed(key, value),
                    Integrity::Corrected | Integrity::Damaged => true,
                };
            }
            // A damaged key may lie before the page's start, and must not lead in a circle.
            match page.kvs().last().filter(|last| page.more() && last.key() >= &start[..]) {
                Some(last) => start = [last.key(), &[0]].concat(),
                None => return Some(Contents { hash: hasher.finalize(), has_damage }),
            }
            page_keys = (PAGE_BYTES * page.kvs().len()).div_ceil(bytes).min(PAGE_KEYS_MAX) as i64;
        }
    }

    /// A member refuses a revision that it has yet to reach, so this asks again for a while.
    async fn page(
        &self,
        member: usize,
        revision: i64,
        start: &[u8],
        keys: i64,
    ) -> Option<etcd_client::GetResponse> {
        let options = GetOptions::new().with_range(END).with_limit(keys);
        let options = options.with_revision(revision).with_serializable();
        let mut client =
            self.members.client(member).kv_client().max_decoding_message_size(usize::MAX);
        let ask = async {
            loop {
                match client.get(start, Some(options.clone())).await {
                    Ok(page) => return page,
                    Err(_) => sleep(RETRY_PAUSE).await,
                }
            }
        };
        timeout(CALL_DEADLINE, ask).await.ok()
    }
}
