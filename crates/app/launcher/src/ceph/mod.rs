//! Ceph as Contrail's store: monitors, storage daemons and S3 gateways.

mod admission;
mod announcements;
mod applicant;
mod bucket;
mod copies;
mod crowd;
mod cut_writes;
mod cuts;
mod gates;
mod gateway;
mod grace;
mod groups;
mod history;
mod keys;
mod losses;
mod map;
mod monitor;
mod monitor_pace;
mod newcomers;
mod news;
mod offers;
mod outlines;
mod pace;
mod pause;
mod placement;
mod plan;
mod pools;
mod rados;
mod reading;
mod referee;
mod reserve;
mod scrubbing;
mod searches;
mod self_check;
mod sidelines;
mod silences;
mod space;
mod standstill;
mod stopped_store;
mod storage;
mod stores;
mod tallies;
mod troubles;
mod turns;
mod unfound;
mod upkeep;
mod view;
mod witnesses;

use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use contrail_settings::{Secret, write_private};
use rustix::net;
use serde_json::{Value, json};

pub(crate) use self::gateway::{ensure_bucket, supervise as supervise_gateway};
pub(crate) use self::monitor::supervise as supervise_monitor;
use self::rados::Session;
pub(crate) use self::space::warning as space_warning;
pub(crate) use self::storage::supervise as supervise_storage;
use crate::cluster_file::{Port, Role};
use crate::host_config::create_private_folder;
use crate::process::{Process, State};
use crate::site::{Misuse, Site};
use crate::supervisor;

pub(crate) const BUCKET: &str = "contrail";
pub(crate) const REGION: &str = "default";
pub(crate) const STORE_USER: &str = "contrail";
const ADMINISTRATOR: &str = "client.admin";
const GATEWAY: &str = "client.gateway";
const OPTIONS_FILE: &str = "ceph.conf";
/// In the run folder, where daemons start. A socket's whole path might be too long.
const DAEMON_SOCKET: &str = "daemon.socket";
const DAEMON_ANSWER_LIMIT: Duration = Duration::from_secs(2);
/// Busy monitors can hold several elections in a row, and one outlasts a call.
const OPERATOR_PATIENCE: Duration = Duration::from_secs(60);
/// An operator's commands that go to the daemon that leads a placement group, and not to the monitors.
const GROUP_COMMANDS: [&str; 3] = ["query", "list_unfound", "mark_unfound_lost"];

/// The configuration and keys with which one process's programs reach the cluster.
#[derive(Clone, Debug)]
struct Setup {
    process: Process,
    file: PathBuf,
}

impl Setup {
    fn write(process: &Process) -> Result<Setup> {
        let (config, folder) = (&process.config, process.run_folder());
        create_private_folder(&folder)?;
        let monitors = config.cluster.hosts_with(Role::Monitor);
        let monitors = monitors.map(|host| Ok(format!("[v2:{}]", host.resolve(Port::Monitor)?)));
        let mut options = vec![
            ("fsid", config.identity.cluster_id.clone()),
            ("mon_host", monitors.collect::<Result<Vec<_>>>()?.join(",")),
            ("keyring", folder.join("keyring").display().to_string()),
            ("run_dir", folder.display().to_string()),
            ("crash_dir", folder.join("crashes").display().to_string()),
            ("admin_socket", String::new()),
        ];
        if let Some(bundle) = supervisor::bundle() {
            let inside = |path| bundle.join(path).display().to_string();
            options.push(("plugin_dir", inside("lib/ceph")));
            options.push(("osd_class_dir", inside("lib/rados-classes")));
        }
        options.extend(config.cluster.ceph.iter().map(|(name, value)| (&name[..], value.clone())));
        let options = options.iter().map(|(name, value)| format!("{name} = \"{value}\"\n"));
        let mut text =
            format!("[global]\n{}\n{}", include_str!("ceph.conf"), String::from_iter(options));
        let (grace, seconds) = grace::FOR_HEARTBEATS;
        if !config.cluster.ceph.contains_key(grace) {
            text += &format!("[mon]\n{grace} = {seconds}\n");
        }

        let identity = &config.identity;
        let keys = [
            ("mon.", &identity.monitor_key),
            (ADMINISTRATOR, &identity.ceph_administrator_key),
            (GATEWAY, &identity.gateway_key),
        ];
        let keyring = keys.iter().filter_map(|(name, key)| Some(keyring(name, key.as_ref()?, &[])));
        write_private(&folder.join("keyring"), String::from_iter(keyring).as_bytes())?;
        let file = folder.join(OPTIONS_FILE);
        write_private(&file, text.as_bytes())?;
        Ok(Setup { process: process.clone(), file })
    }

    fn connect(&self, user: &str) -> Result<Session> {
        Session::open(&self.file, user)
    }

    fn storage_hosts(&self) -> usize {
        self.process.config.cluster.hosts_with(Role::Storage).count()
    }

    fn program(&self, name: &str) -> Command {
        program_with(&self.file, name)
    }

    fn daemon(&self, name: &str) -> Command {
        self.daemon_with_socket(name, DAEMON_SOCKET)
    }

    fn daemon_with_socket(&self, name: &str, socket: &str) -> Command {
        let mut command = self.program(name);
        command.args(["--foreground", "--admin-socket", socket]);
        // Times that different hosts have written are compared as text.
        command.env("TZ", "UTC");
        command
    }

    /// Asks the process's own daemon, which answers even without monitors.
    fn ask_daemon(&self, question: &str) -> Result<Value> {
        self.tell_daemon(&json!({ "prefix": question }))
    }

    fn tell_daemon(&self, request: &Value) -> Result<Value> {
        self.tell(DAEMON_SOCKET, request)
    }

    fn tell(&self, socket: &str, request: &Value) -> Result<Value> {
        self.tell_within(DAEMON_ANSWER_LIMIT, socket, request)
    }

    fn tell_within(&self, limit: Duration, socket: &str, request: &Value) -> Result<Value> {
        let folder = std::fs::File::open(self.process.run_folder())?;
        let path = format!("/proc/self/fd/{}/{socket}", folder.as_raw_fd());
        let (family, kind) = (net::AddressFamily::UNIX, net::SocketType::STREAM);
        let mut socket =
            UnixStream::from(net::socket_with(family, kind, net::SocketFlags::CLOEXEC, None)?);
        // This limits the connecting too, which would wait for ever for a frozen daemon.
        socket.set_write_timeout(Some(limit))?;
        let connected = net::connect(&socket, &net::SocketAddrUnix::new(path)?);
        connected.ok().context("the daemon is not listening yet")?;
        socket.set_read_timeout(Some(limit))?;
        socket.write_all(format!("{request}\0").as_bytes())?;
        let mut length = [0; 4];
        socket.read_exact(&mut length)?;
        let answer = std::io::BufReader::new(socket.take(u32::from_be_bytes(length).into()));
        serde_json::from_reader(answer).ok().context("the daemon is still opening its store")
    }
}

/// One of Ceph's programs. Our `file` holds all options, so it need not ask the monitors.
fn program_with(file: &Path, name: &str) -> Command {
    let mut command = supervisor::program(name);
    command.arg("--conf").arg(file).arg("--no-mon-config");
    command
}

pub(crate) fn generate_key() -> Secret {
    encode_key(&rand::random())
}

/// A cephx key: its type (AES), a creation time that nothing reads, its length, and 16 bytes.
fn encode_key(bytes: &[u8; 16]) -> Secret {
    let header = [1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 16, 0];
    Secret::new(BASE64_STANDARD.encode([&header[..], bytes].concat()))
}

fn keyring(name: &str, key: &Secret, permissions: &[(&str, &str)]) -> String {
    let permissions = permissions.iter().map(|(to, what)| format!("caps {to} = \"{what}\"\n"));
    format!("[{name}]\nkey = {}\n{}", key.reveal(), String::from_iter(permissions))
}

fn needed(key: &Option<Secret>) -> Result<&Secret> {
    key.as_ref()
        .context("this host config lacks a key for its roles: run `contrail cluster init` again")
}

/// Succeeds if every object in the store has all its copies, and they have just been read.
pub(crate) fn check_copies(site: &Site) -> Result<()> {
    let session = connect_as_operator(site)?;
    groups::check_all_copies(&session)?;
    // First, so that the scrubs of a returned disk count for it.
    let reading = reading::Reading::resume_or_begin(&session);
    let mut reading = scrubbing::check_all_read(&session).and(reading)?;
    reading.await_end(&session)?;
    // A scrub may have ended with damage, or a daemon joined.
    groups::check_all_copies(&session)?;
    scrubbing::check_all_read(&session)?;
    reading.use_up(&session)
}

/// Lets the storage daemons that are waiting go on without those that they wait for. If this one
/// serves, the store goes on without the placement groups that no host holds any more.
pub(crate) fn accept_loss(process: &Process) -> Result<()> {
    let refusal = || Misuse(format!("{} waits for no storage host", process.name));
    let state = process.status().state;
    ensure!(matches!(state, State::Waiting | State::Ready), refusal());
    let session = connect_as_operator(&Site { processes: vec![process.clone()] })?;
    if state == State::Ready {
        let emptied = losses::make_lost_groups_anew(process, &session)?;
        ensure!(!emptied.is_empty(), refusal());
        say!(
            "The placement groups {} are now empty. Upload again what they held.",
            emptied.join(", ")
        );
        return Ok(());
    }
    let given_up = admission::give_up_the_missing(&session)?;
    ensure!(!given_up.is_empty(), refusal());
    say!("The store goes on without {}.", given_up.join(", "));
    Ok(())
}

/// Sends one command to the monitors as Ceph's administrator, and waits out an election.
///
/// The monitors expect repeats, since the library too sends a command again when it changes monitor.
pub(crate) fn operator_command(site: &Site, command: &str, arguments: &[String]) -> Result<String> {
    rados::until_answered(OPERATOR_PATIENCE, || operator_command_once(site, command, arguments))
}

pub(crate) fn operator_command_once(
    site: &Site,
    command: &str,
    arguments: &[String],
) -> Result<String> {
    let mut request = json!({ "prefix": command });
    for argument in arguments {
        let (name, value) = argument
            .split_once('=')
            .with_context(|| Misuse(format!("`{argument}` is not NAME=VALUE")))?;
        request[name] = match name {
            "ids" => json!(value.split(',').collect::<Vec<_>>()),
            "val" => json!(value),
            // Or the group 7.10 would be taken for the number 7.1.
            "pgid" => json!(value.trim_matches('"')),
            _ => serde_json::from_str(value).unwrap_or(json!(value)),
        };
    }
    let session = connect_as_operator(site)?;
    if GROUP_COMMANDS.contains(&command) {
        let group = request["pgid"].as_str().map(str::to_owned);
        let group = group.with_context(|| Misuse(format!("`{command}` needs pgid=GROUP")))?;
        // The library must know the daemon that is asked.
        session.catch_up()?;
        if command == "mark_unfound_lost" && request["yes_i_really_mean_it"] != true {
            searches::check_fruitless(&session, &group).context(
                "no object was given up. Try again in a minute, or add yes_i_really_mean_it=true if \
                 these disks are past mending",
            )?;
        }
        return session.command_group(&group, request);
    }
    session.command(&request, "")
}

fn connect_as_operator(site: &Site) -> Result<Session> {
    let has_key = |process: &&Process| matches!(process.role, Role::Monitor | Role::Storage);
    let process = site.processes.iter().find(has_key).with_context(|| {
        Misuse("only the host config of a monitor or storage host can command Ceph".to_owned())
    })?;
    // A running supervisor's files must stay as it wrote them.
    match process.run_folder().join(OPTIONS_FILE) {
        file if file.exists() => Session::open(&file, ADMINISTRATOR),
        _ => Setup::write(process)?.connect(ADMINISTRATOR),
    }
}
