//! Pauses one operation at each of its steps in turn, runs a rival to its end, and then resumes
//! the first. That is what a frozen node does, for a pause of any length.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use contrail_catalog::Error;

use crate::fixture::{Fixture, Sample, user};

/// Says also whether `paused` was finished before its pause, so that no later step is left to try.
async fn interleave<A: Future, B: Future>(
    steps: usize,
    paused: A,
    rival: B,
) -> (A::Output, B::Output, bool) {
    let (mut paused, mut left) = (pin!(paused), steps);
    let early = poll_fn(|context| match paused.as_mut().poll(context) {
        Poll::Ready(output) => Poll::Ready(Some(output)),
        Poll::Pending if left == 0 => Poll::Ready(None),
        Poll::Pending => {
            left -= 1;
            Poll::Pending
        }
    });
    let (early, rival) = (early.await, rival.await);
    match early {
        Some(output) => (output, rival, true),
        None => (paused.await, rival, false),
    }
}

/// Whatever was acknowledged is whole, after the cleaner's worst and the loss of the catalog.
async fn assert_lasts(fixture: &Fixture, sample: &Sample) {
    fixture.catalog.clean(0).await.unwrap();
    sample.assert_whole(&fixture.catalog).await;
    fixture.restore(Vec::new()).await;
    fixture.catalog.clean(0).await.unwrap();
    sample.assert_whole(&fixture.catalog).await;
    assert_eq!(fixture.objects().await.len(), sample.chunks.len() + 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_impatient_cleaner_never_harms_an_acknowledged_recording() {
    let (mut fixture, sample) = (Fixture::start().await, Sample::new(1));
    for cleaner_pauses in [true, false] {
        let mut outcomes = Vec::new();
        for steps in 0.. {
            fixture.reset().await;
            let catalog = &fixture.catalog;
            let upload = sample.stage(catalog).await;
            let (clean, finish) = (catalog.clean(0), sample.finish(catalog, upload));
            let (saved, was_last) = if cleaner_pauses {
                let (_, saved, was_last) = interleave(steps, clean, finish).await;
                (saved, was_last)
            } else {
                let (saved, _, was_last) = interleave(steps, finish, clean).await;
                (saved, was_last)
            };
            outcomes.push(saved.is_ok());
            if let Err(error) = saved {
                assert!(matches!(error, Error::UnknownUpload(_) | Error::Incomplete { .. }));
                assert_eq!(catalog.list().await.unwrap(), []);
                sample.upload(catalog).await.unwrap();
            }
            assert_lasts(&fixture, &sample).await;
            if was_last {
                break;
            }
        }
        assert!(outcomes.contains(&true) && outcomes.contains(&false), "{outcomes:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paused_removal_never_harms_a_new_upload_of_the_same_recording() {
    let (mut fixture, sample, ada) = (Fixture::start().await, Sample::new(1), user("ada"));
    for steps in 0.. {
        fixture.reset().await;
        let catalog = &fixture.catalog;
        let first = sample.upload(catalog).await.unwrap();
        let remove = async {
            catalog.delete(sample.id, &ada).await.unwrap();
            catalog.clean(9).await.unwrap();
        };
        let upload = async { sample.finish(catalog, sample.stage(catalog).await).await.unwrap() };
        let ((), second, was_last) = interleave(steps, remove, upload).await;
        // If the upload found the first copy still there, then the deletion came after it.
        if second.folder == first.folder {
            assert_eq!(catalog.list().await.unwrap(), []);
        } else {
            assert_lasts(&fixture, &sample).await;
        }
        if was_last {
            break;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paused_rebuild_never_revives_a_deleted_recording() {
    let (mut fixture, sample, ada) = (Fixture::start().await, Sample::new(1), user("ada"));
    for steps in 0.. {
        fixture.reset().await;
        let catalog = &fixture.catalog;
        sample.upload(catalog).await.unwrap();
        fixture.restore(Vec::new()).await;
        let delete = async {
            catalog.rebuild().await.unwrap();
            catalog.delete(sample.id, &ada).await.unwrap();
            catalog.clean(9).await.unwrap();
        };
        let (_, (), was_last) = interleave(steps, catalog.rebuild(), delete).await;
        assert_eq!(catalog.list().await.unwrap(), []);
        catalog.clean(9).await.unwrap();
        assert_eq!(catalog.list().await.unwrap(), []);
        assert_eq!(fixture.objects().await, []);
        if was_last {
            break;
        }
    }
}
