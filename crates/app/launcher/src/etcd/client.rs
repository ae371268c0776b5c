//! The few calls to etcd that supervisors make, through its JSON interface.

use std::io::{BufRead, BufReader};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use contrail_settings::TlsFiles;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::host_config::HostConfig;
use crate::{node, tls};

const CALL_LIMIT: Duration = Duration::from_secs(3);
const KEYS_PER_PAGE: usize = 100;

#[derive(Debug)]
pub(crate) struct Client {
    http: reqwest::blocking::Client,
    endpoints: Vec<String>,
    last_answered: AtomicUsize,
}

/// Calls to one member.
#[derive(Debug)]
pub(crate) struct Connection<'a> {
    http: &'a reqwest::blocking::Client,
    url: String,
}

/// A member, as the others list it.
#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub(super) struct Listed {
    #[serde(rename = "ID")]
    pub id: String,
    #[serde(rename = "peerURLs")]
    pub urls: Vec<String>,
    #[serde(rename = "isLearner")]
    pub is_learner: bool,
}

#[derive(Debug)]
pub(super) struct MemberStatus {
    pub id: String,
    pub is_learner: bool,
    pub has_leader: bool,
}

/// A key and its value, both in base 64 as etcd sends them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Pair {
    pub key: String,
    pub value: String,
    /// When it was last written.
    #[serde(skip)]
    pub revision: u64,
    #[serde(skip)]
    pub is_leased: bool,
}

impl Pair {
    pub(super) fn is_under(&self, prefix: &str) -> bool {
        BASE64_STANDARD.decode(&self.key).is_ok_and(|key| key.starts_with(prefix.as_bytes()))
    }
}

impl Client {
    /// For the etcd that the cluster's nodes use, be it ours or the user's own.
    pub(crate) fn for_cluster(config: &HostConfig) -> Result<Client> {
        let settings = node::etcd_settings(config);
        let http = tls::https_client(&settings.tls.unwrap_or(config.tls_files()), CALL_LIMIT)?;
        Ok(Client { http, endpoints: settings.endpoints, last_answered: 0.into() })
    }

    /// For the members' peer ports, with the credentials that the members show each other.
    pub(super) fn for_peers(files: &TlsFiles) -> Result<Client> {
        let http = tls::https_client(files, CALL_LIMIT)?;
        Ok(Client { http, endpoints: Vec::new(), last_answered: 0.into() })
    }

    pub(super) fn connect(&self, url: String) -> Connection<'_> {
        Connection { http: &self.http, url }
    }

    /// Tries each member in turn, from the one that answered last.
    pub(crate) fn on_any<T>(&self, call: impl Fn(&Connection<'_>) -> Result<T>) -> Result<T> {
        let mut outcome = Err(anyhow!("etcd has no endpoints"));
        let (first, count) = (self.last_answered.load(Ordering::Relaxed), self.endpoints.len());
        for index in (first..count).chain(0..first) {
            outcome = call(&self.connect(self.endpoints[index].clone()));
            if outcome.is_ok() {
                self.last_answered.store(index, Ordering::Relaxed);
                break;
            }
        }
        outcome
    }

    /// Asks on the peer port, which answers even before there is a quorum. It gives no IDs.
    pub(super) fn members_from_peer(&self, url: &str) -> Result<Vec<Listed>> {
        Ok(self.http.get(format!("{url}/members")).send()?.json()?)
    }

    /// A cluster's first leader decides its version, and nobody can join it before that.
    pub(super) fn has_had_leader(&self, url: &str) -> Result<bool> {
        let versions: Value = self.http.get(format!("{url}/version")).send()?.json()?;
        Ok(versions["etcdcluster"] != "not_decided")
    }
}

impl Connection<'_> {
    /// Reads linearizably.
    pub(crate) fn get(&self, key: &str) -> Result<Option<String>> {
        let answer = self.call("kv/range", json!({ "key": BASE64_STANDARD.encode(key) }))?;
        let decode = |value| Ok(String::from_utf8(BASE64_STANDARD.decode(value)?)?);
        answer["kvs"][0]["value"].as_str().map(decode).transpose()
    }

    pub(crate) fn put(&self, key: &str, value: &str, lifetime: Option<Duration>) -> Result<()> {
        let lease = match lifetime {
            Some(time) => self.call("lease/grant", json!({ "TTL": time.as_secs() }))?["ID"].take(),
            None => json!(0),
        };
        let [key, value] = [key, value].map(|text| BASE64_STANDARD.encode(text));
        self.call("kv/put", json!({ "key": key, "value": value, "lease": lease })).map(drop)
    }

    /// The revision at which a key was last written, or 0 if it is absent.
    pub(crate) fn revision_of(&self, key: &str) -> Result<u64> {
        let answer = self.call("kv/range", json!({ "key": BASE64_STANDARD.encode(key) }))?;
        Ok(answer["kvs"][0]["mod_revision"].as_str().unwrap_or("0").parse()?)
    }

    /// Returns once `key` has been written after `revision`, or else in a few seconds.
    pub(crate) fn await_write(&self, key: &str, revision: u64) -> Result<()> {
        let request = json!({ "create_request": { "key": BASE64_STANDARD.encode(key) } });
        let response = self.http.post(format!("{}/v3/watch", self.url)).json(&request).send()?;
        let mut messages = BufReader::new(response.error_for_status()?).lines();
        // The first says that the watch has begun. An earlier write must be looked up.
        messages.next().context("the watch has ended")??;
        if self.revision_of(key)? == revision {
            messages.next();
        }
        Ok(())
    }

    pub(crate) fn values_under(&self, prefix: &str) -> Result<Vec<Vec<u8>>> {
        self.list(prefix)?.iter().map(|pair| Ok(BASE64_STANDARD.decode(&pair.value)?)).collect()
    }

    /// The keys under `prefix`, which ends with a slash, all as they were at one revision.
    pub(super) fn list(&self, prefix: &str) -> Result<Vec<Pair>> {
        let end = BASE64_STANDARD.encode(format!("{}0", prefix.trim_end_matches('/')));
        let from = BASE64_STANDARD.encode(prefix);
        let mut request = json!({ "key": from, "range_end": end, "limit": KEYS_PER_PAGE });
        let mut pairs = Vec::new();
        loop {
            let page = self.call("kv/range", request.clone())?;
            for found in page["kvs"].as_array().into_iter().flatten() {
                // Etcd leaves out a field that is empty or zero.
                let text = |field| found[field].as_str().unwrap_or_default().to_owned();
                let (revision, is_leased) =
                    (text("mod_revision").parse()?, found["lease"].is_string());
                pairs.push(Pair { key: text("key"), value: text("value"), revision, is_leased });
            }
            let Some(last) = pairs.last().filter(|_| page["more"] == true) else {
                return Ok(pairs);
            };
            let next = [BASE64_STANDARD.decode(&last.key)?, vec![0]].concat();
            request["key"] = BASE64_STANDARD.encode(next).into();
            if request["revision"].is_null() {
                request["revision"] = page["header"]["revision"].clone();
            }
        }
    }

    /// Writes `pairs` and changes `key` from `old` to `new`, or does nothing if it is not `old`. A
    /// pair whose key is there already is left out, unless that key is `overwritten`.
    pub(super) fn add_all_if(
        &self,
        key: &str,
        old: Option<&str>,
        new: &str,
        pairs: &[Pair],
        overwritten: &str,
    ) -> Result<()> {
        let [key, new, overwritten] =
            [key, new, overwritten].map(|text| BASE64_STANDARD.encode(text));
        let condition = match old {
            Some(old) => {
                json!({ "key": key, "target": "VALUE", "value": BASE64_STANDARD.encode(old) })
            }
            None => json!({ "key": key, "target": "VERSION", "version": 0 }),
        };
        let add = |pair: &Pair| {
            let put = json!({ "request_put": pair });
            if pair.key == overwritten {
                return put;
            }
            let is_absent = json!({ "key": pair.key, "target": "VERSION", "version": 0 });
            json!({ "request_txn": { "compare": [is_absent], "success": [put] } })
        };
        let mut puts = Vec::from_iter(pairs.iter().map(add));
        puts.push(json!({ "request_put": { "key": key, "value": new } }));
        self.call("kv/txn", json!({ "compare": [condition], "success": puts })).map(drop)
    }

    pub(super) fn has_quorum(&self) -> bool {
        self.get("/contrail/launcher/probe").is_ok()
    }

    pub(super) fn status(&self) -> Result<MemberStatus> {
        let answer = self.call("maintenance/status", json!({}))?;
        Ok(MemberStatus {
            id: answer["header"]["member_id"].as_str().context("no member ID")?.to_owned(),
            is_learner: answer["isLearner"] == true,
            has_leader: answer["leader"].as_str().is_some_and(|leader| leader != "0"),
        })
    }

    pub(super) fn members(&self) -> Result<Vec<Listed>> {
        self.member_call("list", json!({}))
    }

    /// Returns all members, the new one among them.
    pub(super) fn add_learner(&self, url: &str) -> Result<Vec<Listed>> {
        self.member_call("add", json!({ "peerURLs": [url], "isLearner": true }))
    }

    pub(super) fn add_voter(&self, url: &str) -> Result<Vec<Listed>> {
        self.member_call("add", json!({ "peerURLs": [url] }))
    }

    pub(super) fn promote(&self, id: &str) -> Result<()> {
        self.member_call("promote", json!({ "ID": id })).map(drop)
    }

    /// Returns the members that are left.
    pub(super) fn remove(&self, member: &Listed) -> Result<Vec<Listed>> {
        self.member_call("remove", json!({ "ID": member.id }))
    }

    fn member_call(&self, verb: &str, request: Value) -> Result<Vec<Listed>> {
        let mut answer = self.call(&format!("cluster/member/{verb}"), request)?;
        Ok(serde_json::from_value(answer["members"].take())?)
    }

    fn call(&self, path: &str, request: Value) -> Result<Value> {
        let response = self.http.post(format!("{}/v3/{path}", self.url)).json(&request).send()?;
        let (status, text) = (response.status(), response.text()?);
        ensure!(status.is_success(), "{} refused {path}: {}", self.url, text.trim());
        Ok(serde_json::from_str(&text)?)
    }
}
