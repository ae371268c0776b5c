//! What a task may hand over once a summary has changed under it.

use std::{fs::File, os::unix::fs::FileExt, path::PathBuf, sync::OnceLock};

use contrail_plans::{Host, LinkOutcome, OutputKind};
use contrail_query::Query;
use contrail_scheduler::{Failure, TaskError};

use super::*;
use crate::{
    Config, Engine, Launcher, QueryId, Source,
    protocol::Order,
    task_tests::{config, recording},
};

static CACHE: OnceLock<PathBuf> = OnceLock::new();

/// Opens the task's summary, damages the cache, and says which outputs are then held back.
fn try_outputs_after_damage(host: &TaskHost<'_>, order: &Order) -> [bool; 3] {
    let Work::Epochs { epochs, .. } = &order.task.work else { panic!("the cache is not warm") };
    let _summary = host.open_summary(epochs[0].summary.unwrap()).unwrap();
    for entry in CACHE.get().unwrap().read_dir().unwrap() {
        let file = File::options().write(true).open(entry.unwrap().path()).unwrap();
        file.write_all_at(b"damage", 100).unwrap();
    }
    let outcome = LinkOutcome::TooLarge { reason: String::new() };
    [
        matches!(host.publish(outcome), Err(TaskError::Missing(_))),
        host.emit(OutputKind::Result, &[]).is_err(),
        host.emit(OutputKind::Result, &[0; 1 << 16]).is_err(),
    ]
}

fn serve_one_task(channel: Channel) {
    let (front, (sender, orders)) = (Arc::new(Front::new(channel)), mpsc::channel());
    let listener = front.clone();
    std::thread::spawn(move || listener.listen(&sender));
    let (order, last_manifest) = (orders.recv().unwrap(), LastManifest::default());
    let held = try_outputs_after_damage(&TaskHost::new(&front, &order, &last_manifest), &order);
    front.tell(&FromExecutor::Done(Err(Failure::Recording(format!("{held:?}")).into())), &[]);
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_leaves_a_task_whose_summary_changed_while_it_was_read() {
    let (cache, recording) = (tempfile::tempdir().unwrap(), recording(1));
    CACHE.set(cache.path().into()).unwrap();
    let ask = async |executor| {
        let config = config(Launcher::Thread(executor));
        let config = Config { cache: CACHE.get().cloned(), cache_bytes: 1 << 30, ..config };
        let engine = Engine::local(config, recording.clone(), None).unwrap();
        let mut run =
            engine.admit(QueryId(0), recording.id(), Query::default(), Source::Replay).await?;
        while run.next().await?.is_some() {}
        engine.shut_down().await;
        Ok(())
    };
    assert_eq!(ask(serve).await, Ok(()));
    // Nothing else would notice wrong checksums, since the whole file's hash then decides.
    for entry in cache.path().read_dir().unwrap() {
        let file = File::open(entry.unwrap().path()).unwrap();
        let len = file.metadata().unwrap().len() as usize;
        assert!(pieces::are_sound(&file, len, &Vec::from_iter(0..=len / pieces::PIECE_BYTES)));
    }
    assert_eq!(ask(serve_one_task).await, Err(Failure::Recording("[true, true, true]".into())));
}
