//! Late copies of requests that name no claim, and new requests that have the same words.

use contrail_catalog::{Choice, Error, Sender};
use futures::future::maybe_done;

use crate::fixture::{Fixture, Sample, hold, user};
use crate::races::take_step;

/// Whatever is sent with it comes on one connection, which is accepted now.
fn connect(name: Option<&str>) -> Choice {
    Choice { sender: Some(Sender::accepted_now()), ..name.into() }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_copy_of_a_deletion_takes_no_newer_upload_and_a_new_deletion_does() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let (sample, ada) = (Sample::new(1), user("ada"));
    for name in [None, Some("run")] {
        // The copy that is answered finds no claim, then one, and then it names its claim.
        for round in 0..3 {
            let (late, mut answered) = (connect(name), connect(name));
            if round > 0 {
                let first = sample.upload(catalog).await.unwrap();
                answered.claim = (round == 2).then_some(first.folder);
            }
            _ = catalog.delete(sample.id, answered, &ada).await;
            assert_eq!(catalog.list().await.unwrap(), []);
            let newer = sample.upload(catalog).await.unwrap();
            for _ in 0..2 {
                let outcome = catalog.delete(sample.id, late.clone(), &ada).await;
                assert!(matches!(outcome, Err(Error::MayBeLate)), "{outcome:?}");
            }
            assert_eq!(catalog.list().await.unwrap(), [newer]);
            catalog.delete(sample.id, connect(name), &ada).await.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_a_copy_whose_node_stands_still_at_any_step() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let (sample, ada) = (Sample::new(1), user("ada"));
    sample.upload(catalog).await.unwrap();
    for steps in 0.. {
        let mut late = Box::pin(maybe_done(catalog.delete(sample.id, connect(None), &ada)));
        for _ in 0..steps {
            take_step(&mut late).await;
        }
        if late.as_mut().output_mut().is_some() {
            return;
        }
        _ = catalog.delete(sample.id, connect(None), &ada).await;
        let newer = sample.upload(catalog).await.unwrap();
        late.await;
        assert_eq!(catalog.list().await.unwrap(), [newer], "after {steps} steps");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_copy_of_a_change_undoes_no_later_one() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let (sample, ada) = (Sample::new(1), user("ada"));
    let set_held =
        async |choice, is_held| catalog.change_label(sample.id, choice, &ada, &hold(is_held)).await;
    let share = async |choice, reader: &str| {
        catalog.set_readers(sample.id, choice, &ada, vec![reader.into()]).await
    };
    sample.upload(catalog).await.unwrap();
    let late = connect(None);
    set_held(connect(None), false).await.unwrap();
    let shared = share(connect(None), "everyone").await.unwrap();
    // It has nothing to do, so there is no need to refuse it.
    assert_eq!(set_held(late.clone(), false).await.unwrap(), shared);

    set_held(connect(None), true).await.unwrap();
    let latest = share(connect(None), "user:bob").await.unwrap();
    assert!(matches!(set_held(late.clone(), false).await, Err(Error::MayBeLate)));
    assert!(matches!(share(late, "everyone").await, Err(Error::MayBeLate)));
    assert_eq!(catalog.list().await.unwrap(), [latest]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_keeps_its_connection_is_refused_nothing() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let (sample, ada, kept) = (Sample::new(1), user("ada"), connect(None));
    for _ in 0..3 {
        sample.upload(catalog).await.unwrap();
        for is_held in [true, false, true, false] {
            let changed = catalog.change_label(sample.id, kept.clone(), &ada, &hold(is_held)).await;
            assert_eq!(changed.unwrap().label.is_held, is_held);
        }
        catalog.delete(sample.id, kept.clone(), &ada).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_notes_of_a_user_are_limited_and_a_forgotten_one_still_counts() {
    let fixture = Fixture::start().await;
    let (catalog, sample, ada) = (&fixture.catalog, Sample::new(1), user("ada"));
    let late = connect(None);
    catalog.delete(sample.id, connect(None), &ada).await.unwrap_err();
    for number in 0..1100 {
        let unknown = connect(Some(&number.to_string()));
        catalog.set_readers(sample.id, unknown, &ada, Vec::new()).await.unwrap_err();
    }
    assert!(fixture.back_up().await.len() < 100);
    sample.upload(catalog).await.unwrap();
    assert!(matches!(catalog.delete(sample.id, late, &ada).await, Err(Error::MayBeLate)));
    catalog.delete(sample.id, connect(None), &ada).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn forgotten_notes_refuse_a_connection_only_if_another_has_left_one_of_them() {
    for has_rival in [false, true] {
        let Fixture { catalog, .. } = &Fixture::start().await;
        let (sample, ada, kept) = (Sample::new(1), user("ada"), connect(None));
        let first = if has_rival { connect(None) } else { kept.clone() };
        catalog.delete(sample.id, first, &ada).await.unwrap_err();
        for number in 0..1100 {
            let unknown = Choice { name: Some(number.to_string()), ..kept.clone() };
            catalog.set_readers(sample.id, unknown, &ada, Vec::new()).await.unwrap_err();
        }
        sample.upload(catalog).await.unwrap();
        match catalog.delete(sample.id, kept, &ada).await {
            Err(Error::MayBeLate) => assert!(has_rival),
            outcome => assert!(outcome.is_ok() && !has_rival, "{outcome:?}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deletion_is_known_for_a_repeat_after_etcd_is_lost() {
    let fixture = Fixture::start().await;
    let (catalog, sample, ada) = (&fixture.catalog, Sample::new(1), user("ada"));
    sample.upload(catalog).await.unwrap();
    catalog.delete(sample.id, None, &ada).await.unwrap();
    fixture.restore(Vec::new()).await;
    catalog.clean(0).await.unwrap();
    for (name, has_deleted) in [("ada", true), ("eve", false)] {
        let known = catalog.may_have_deleted(sample.id, &connect(None), &user(name)).await;
        assert_eq!(known.unwrap(), has_deleted, "{name}");
    }
}
