//! Taking one save to the cluster, and finding out which of its chunks the cluster vouches for.

use contrail_api::{ErrorCode, SavedRecording};
use contrail_client::Destination;
use contrail_recording::{Chunk, ChunkHash, MANIFEST_NAME, MAX_CHUNK_BYTES, Part, PartKind};
use object_store::ObjectStoreExt;

use crate::{Error, Spool, ledger::Save};

const BYTES_AT_ONCE: u64 = 8 * MAX_CHUNK_BYTES;
/// Small chunks wait for round trips, and not for the link.
const CHUNKS_AT_ONCE_MAX: u64 = 32;
/// A store that spoils chunks so often in a row counts as refusing them.
const SENDINGS_MAX: usize = 3;

/// If the outcome [`is_kept`], the cluster has a sound copy of each chunk of `save` that the spool holds.
pub(crate) async fn transfer(
    spool: &Spool,
    save: &Save,
    kind: PartKind,
    destination: &Destination,
) -> Result<SavedRecording, Error> {
    let mut sendings = 0;
    loop {
        let outcome = send_once(spool, save, kind, destination).await.map_err(Error::from);
        sendings += 1;
        if outcome.is_ok() || !is_kept(&outcome) {
            return outcome;
        }
        // The cluster names only one bad chunk, and any that it has yet to acknowledge may be another.
        let read_back = async |hash: ChunkHash| {
            if !destination.has_sound_chunk(save.manifest.id(), hash).await? {
                spool.ledger().note_lost_by_cluster(hash);
            }
            Ok(())
        };
        let held = spool.ledger().held(save);
        for_each_chunk(held, read_back).await?;
        match spool.ledger().unsent(save).first() {
            None => return outcome,
            Some(lost) if sendings == SENDINGS_MAX => return Err(Error::NotStored(lost.hash)),
            Some(_) => {}
        }
    }
}

/// Whether the cluster has taken a length, even if it could not acknowledge it.
pub(crate) fn is_kept(outcome: &Result<SavedRecording, Error>) -> bool {
    use contrail_client::Error::Recording;
    use contrail_recording::Error::KeptWithDamage;
    matches!(outcome, Ok(_) | Err(Error::Client(Recording(KeptWithDamage(_)))))
}

async fn send_once(
    spool: &Spool,
    save: &Save,
    kind: PartKind,
    destination: &Destination,
) -> Result<SavedRecording, contrail_client::Error> {
    let send_chunk = async |hash: ChunkHash| {
        let bytes = spool.saves.sound_chunk(hash).await?;
        match save.makes_room {
            true => destination.put_to_make_room(hash, bytes).await?,
            false => drop(destination.store.put(&hash.name().into(), bytes.into()).await?),
        }
        spool.ledger().note_sent(hash);
        Ok(())
    };
    let unsent = spool.ledger().unsent(save);
    for_each_chunk(unsent, send_chunk).await?;
    let (manifest, part) = (save.manifest.stored().clone(), Part { kind, save: save.number });
    let path = MANIFEST_NAME.into();
    if let Err(error) = destination.store.put_opts(&path, manifest.into(), part.into()).await {
        let error = contrail_client::Error::from(error);
        if error.code() == Some(ErrorCode::IncompleteUpload) {
            spool.ledger().forget_what_was_sent();
        }
        return Err(error);
    }
    Ok(destination.saved().expect("the manifest was written"))
}

async fn for_each_chunk<F: Future<Output = Result<(), contrail_client::Error>>>(
    chunks: Vec<Chunk>,
    request: impl Fn(ChunkHash) -> F,
) -> Result<(), contrail_client::Error> {
    let largest_bytes = chunks.iter().map(|chunk| chunk.size).fold(1, u64::max);
    let lanes = (BYTES_AT_ONCE / largest_bytes).clamp(1, CHUNKS_AT_ONCE_MAX) as usize;
    contrail_client::for_each_chunk(chunks, lanes, |chunk| request(chunk.hash)).await
}
