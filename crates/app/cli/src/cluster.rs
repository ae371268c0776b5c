//! Reaching a cluster.

use std::path::PathBuf;

use anyhow::anyhow;
use contrail_api::{ClaimChoice, KeptFrom, Named, Newcomer, Readable, SavedRecording};
use contrail_client::Client;
use contrail_recording::RecordingId;
use contrail_settings::{ClientSettings, Secret};

use crate::{exit::bad_input, help, values, words};

#[derive(Debug, Default, clap::Args)]
pub(crate) struct Cluster {
    /// Use the cluster that this client.toml names, with the token in that file
    #[arg(long = "cluster", env = "CONTRAIL_CLUSTER", value_name = "FILE", global = true)]
    #[arg(value_parser = values::path_or_nothing(), help_heading = help::NO_HEADING, display_order = 900)]
    settings: Option<PathBuf>,
}

impl Cluster {
    pub(crate) fn is_named(&self) -> bool {
        self.path().is_some()
    }

    fn path(&self) -> Option<&PathBuf> {
        self.settings.as_ref().filter(|&path| path != "")
    }

    pub(crate) fn client(&self) -> anyhow::Result<Client> {
        Client::new(&self.load()?.1).map_err(bad_input)
    }

    /// For a command that may outlive its token, or the cluster's certificates.
    pub(crate) fn lasting_client(&self) -> anyhow::Result<Client> {
        let (path, settings) = self.load()?;
        Client::following(path, &settings).map_err(bad_input)
    }

    /// For a spool, which checks where it is going whenever the file changes.
    pub(crate) fn login(&self) -> anyhow::Result<contrail_spool::Login> {
        self.load().map(|(file, settings)| contrail_spool::Login { file: file.clone(), settings })
    }

    pub(crate) fn save_token(&self, token: Secret) -> anyhow::Result<()> {
        let (path, settings) = self.load()?;
        // Whoever reads the file through another link must get the new token too.
        let path = &path.canonicalize()?;
        Ok(contrail_settings::write(path, &ClientSettings { token, ..settings })?)
    }

    fn load(&self) -> anyhow::Result<(&PathBuf, ClientSettings)> {
        let missing =
            || anyhow!("set CONTRAIL_CLUSTER, or --cluster, to the path of a client.toml");
        let path = self.path().ok_or_else(missing).map_err(bad_input)?;
        Ok((path, ClientSettings::load(path).map_err(bad_input)?))
    }
}

/// The one recording that `wanted` stands for: see [`find_claim`]. If that is a run that has not
/// ended or has lost its start, this tells the user which part of it the command is about.
pub(crate) async fn find_recording(client: &Client, wanted: &str) -> anyhow::Result<RecordingId> {
    Ok(find_length(client, wanted).await?.0)
}

/// The same, with what else is known of it.
pub(crate) async fn find_length(
    client: &Client,
    wanted: &str,
) -> anyhow::Result<(RecordingId, Named)> {
    let (id, named) = resolve(client, wanted).await?;
    let facts = &named.claim.facts;
    if named.later_runs.is_some() {
        say!("This is about the run before, since {}.", Newcomer::TAKES_THE_NAME);
    }
    if facts.end == "cut_short" {
        mention_length(id, facts.instructions.0, facts.kept_from);
    }
    mention_expiry(facts.kept_from);
    Ok((id, named))
}

pub(crate) fn mention_expiry(kept_from: Option<KeptFrom>) {
    kept_from.inspect(|kept_from| say!("{kept_from}"));
}

/// `wanted` is an ID, the start of one, a name, or `NAME@TIME` for the recording that has `NAME` as
/// its name or in a label, and events on both sides of that time. A name means the newest length.
pub(crate) async fn find_claim(
    client: &Client,
    wanted: &str,
) -> anyhow::Result<(RecordingId, ClaimChoice, SavedRecording)> {
    let (id, Named { claim, is_one_claim, .. }) = resolve(client, wanted).await?;
    let choice =
        ClaimChoice { claim: is_one_claim.then(|| claim.claim.clone()), ..ClaimChoice::default() };
    Ok((id, choice, claim))
}

async fn resolve(client: &Client, wanted: &str) -> anyhow::Result<(RecordingId, Named)> {
    if let Ok(id) = wanted.parse() {
        let claim = client.recording(id).await?;
        return Ok((id, Named { claim, is_one_claim: false, later_runs: None }));
    }
    let list = |filter| async move { client.recording_list(&filter).await };
    let (readable, session) = tokio::try_join!(Readable::find(wanted, list), client.session())?;
    let named = readable.resolve(&session.user, wanted);
    let named = named.map_err(|error| bad_input(anyhow!(error.message)))?;
    Ok((named.claim.id.parse().map_err(anyhow::Error::msg)?, named))
}

pub(crate) fn mention_length(id: RecordingId, instructions: u64, kept_from: Option<KeptFrom>) {
    let instructions = words::counted(instructions, "instruction");
    let part = if kept_from.is_some() { "what is kept of " } else { "" };
    say!(
        "The run is still being recorded, or was cut short. This is about {part}its first {instructions}: {id}"
    );
}

/// Tells the user if the recording could not have the name that was asked for.
pub(crate) fn mention_other_name(wanted: &str, given: &str) {
    if given != wanted && !wanted.is_empty() {
        say!("The name {wanted} is taken, so the recording is saved as {given}.");
    }
}
