//! Late copies of requests that name no claim, and new requests that have the same words.

use std::sync::atomic::Ordering;
use std::time::{Duration, SystemTime};

use contrail_catalog::{Choice, Entry, Error, Sender};
use contrail_testkit::open_bug;
use futures::TryStreamExt;
use futures::future::maybe_done;
use object_store::ObjectStore;
use object_store::path::Path;
use tokio::runtime::Runtime;

use crate::fixture::{Fixture, Sample, hold, named, user};
use crate::hesitant::CLOCK_ERROR;
use crate::races::take_step;

/// Whatever is sent with it comes on one connection, which is accepted now.
fn connect(name: Option<&str>) -> Choice {
    Choice { sender: Some(Sender::accepted(SystemTime::now())), ..name.into() }
}

async fn notes(fixture: &Fixture) -> Vec<Path> {
    let objects = fixture.store.list(Some(&"served".into()));
    objects.map_ok(|object| object.location).try_collect().await.unwrap()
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
async fn nor_does_it_take_a_claim_whose_hold_has_refused_the_repeat() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let (sample, ada) = (Sample::new(1), user("ada"));
    sample.upload(catalog).await.unwrap();
    for steps in 0.. {
        let mut late = Box::pin(maybe_done(catalog.delete(sample.id, connect(None), &ada)));
        for _ in 0..steps {
            take_step(&mut late).await;
        }
        if catalog.list().await.unwrap().is_empty() {
            return;
        }
        catalog.change_label(sample.id, None, &ada, &hold(true)).await.unwrap();
        catalog.delete(sample.id, connect(None), &ada).await.unwrap_err();
        let released = catalog.change_label(sample.id, None, &ada, &hold(false)).await.unwrap();
        late.await;
        assert_eq!(catalog.list().await.unwrap(), [released], "after {steps} steps");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_it_act_for_a_newer_request_that_was_refused() {
    let Fixture { catalog, .. } = &Fixture::start().await;
    let (sample, other, ada) = (Sample::new(1), Sample::new(2), user("ada"));
    let rename = async |choice| catalog.change_label(sample.id, choice, &ada, &named("new")).await;
    let late = connect(None);
    sample.upload(catalog).await.unwrap();
    rename(connect(None)).await.unwrap();
    catalog.delete(sample.id, connect(None), &ada).await.unwrap();
    let newer = sample.upload(catalog).await.unwrap();

    other.claim(catalog, "ada", "new").await.unwrap();
    assert!(matches!(rename(connect(None)).await, Err(Error::NameTaken(_))));
    catalog.delete(other.id, None, &ada).await.unwrap();
    let outcome = rename(late).await;
    assert!(matches!(outcome, Err(Error::MayBeLate)), "{outcome:?}");
    assert_eq!(catalog.list().await.unwrap(), [newer]);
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
async fn no_late_copy_does_harm_after_etcd_is_lost() {
    let fixture = Fixture::start().await;
    let (catalog, sample, ada) = (&fixture.catalog, Sample::new(1), user("ada"));
    let set_held =
        async |choice, is_held| catalog.change_label(sample.id, choice, &ada, &hold(is_held)).await;
    let late = connect(None);
    sample.upload(catalog).await.unwrap();
    catalog.delete(sample.id, connect(None), &ada).await.unwrap();
    sample.upload(catalog).await.unwrap();
    set_held(connect(None), false).await.unwrap();
    set_held(connect(None), true).await.unwrap();

    fixture.restore(Vec::new()).await;
    catalog.rebuild().await.unwrap();
    let outcome = set_held(late.clone(), false).await;
    assert!(matches!(outcome, Err(Error::MayBeLate)), "{outcome:?}");
    let released = set_held(connect(None), false).await.unwrap();
    assert!(matches!(catalog.delete(sample.id, late, &ada).await, Err(Error::MayBeLate)));
    assert_eq!(catalog.list().await.unwrap(), [released]);
}

/// Gives what is listed in the end, and the upload that the late copy must not take.
async fn delete_late_through_a_node_whose_clock_is_ahead(
    do_gateways_agree: bool,
) -> (Vec<Entry>, Entry) {
    const CLIENTS_WAIT: Duration = Duration::from_millis(1100);
    let fixture = Fixture::start().await;
    let (catalog, sample, ada) = (&fixture.catalog, Sample::new(1), user("ada"));
    sample.upload(catalog).await.unwrap();
    let sender = Some(Sender::accepted(SystemTime::now() + CLOCK_ERROR));
    tokio::time::sleep(CLIENTS_WAIT).await;
    catalog.delete(sample.id, connect(None), &ada).await.unwrap();
    if !do_gateways_agree {
        let notes = notes(&fixture).await;
        *fixture.store.backdated.lock().unwrap() = notes;
    }
    let newer = sample.upload(catalog).await.unwrap();
    _ = catalog.delete(sample.id, Choice { sender, ..Choice::default() }, &ada).await;
    (catalog.list().await.unwrap(), newer)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_copy_is_known_though_the_clocks_of_the_nodes_differ() {
    let (listed, newer) = delete_late_through_a_node_whose_clock_is_ahead(true).await;
    assert_eq!(listed, [newer]);
}

#[test]
fn and_though_those_of_the_gateways_differ_too() {
    open_bug("L7", "the newer upload is gone", || {
        let history = delete_late_through_a_node_whose_clock_is_ahead(false);
        let (listed, newer) = Runtime::new().unwrap().block_on(history);
        assert_eq!(listed, [newer], "the newer upload is gone");
    });
}

#[test]
fn a_change_that_was_given_up_and_never_repeated_undoes_no_later_one() {
    open_bug("L7", "the hold is gone", || {
        let is_held = Runtime::new().unwrap().block_on(async {
            let Fixture { catalog, .. } = &Fixture::start().await;
            let (sample, ada, late) = (Sample::new(1), user("ada"), connect(None));
            sample.upload(catalog).await.unwrap();
            catalog.change_label(sample.id, connect(None), &ada, &hold(true)).await.unwrap();
            _ = catalog.change_label(sample.id, late, &ada, &hold(false)).await;
            catalog.describe(sample.id).await.unwrap().label.is_held
        });
        assert!(is_held, "the hold is gone");
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_stands_still_at_any_step_hides_no_note_from_its_own_connection() {
    let mut fixture = Fixture::start().await;
    let (sample, ada) = (Sample::new(1), user("ada"));
    for steps in 0.. {
        fixture.reset().await;
        let (catalog, slow_path) = (&fixture.catalog, connect(None));
        let mut first = Box::pin(maybe_done(catalog.delete(sample.id, slow_path.clone(), &ada)));
        for _ in 0..steps {
            take_step(&mut first).await;
        }
        if first.as_mut().output_mut().is_some() {
            return;
        }
        catalog.delete(sample.id, connect(None), &ada).await.unwrap_err();
        first.await;
        sample.upload(catalog).await.unwrap();
        let outcome = catalog.delete(sample.id, slow_path, &ada).await;
        assert!(matches!(outcome, Err(Error::MayBeLate)), "after {steps} steps: {outcome:?}");
    }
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
    assert!(notes(&fixture).await.len() < 100);
    sample.upload(catalog).await.unwrap();
    assert!(matches!(catalog.delete(sample.id, late, &ada).await, Err(Error::MayBeLate)));
    catalog.delete(sample.id, connect(None), &ada).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_that_forget_the_notes_together_do_not_each_remove_them_all() {
    let fixture = Fixture::start().await;
    let (catalog, sample, ada) = (&fixture.catalog, Sample::new(1), user("ada"));
    let leave_note = async |number: usize| {
        let unknown = connect(Some(&number.to_string()));
        catalog.set_readers(sample.id, unknown, &ada, Vec::new()).await.unwrap_err();
    };
    for number in 0..1024 {
        leave_note(number).await;
    }
    let mut slow = Box::pin(maybe_done(leave_note(1024)));
    // Its first write comes after it has listed the notes, and before it removes any.
    while notes(&fixture).await.len() == 1024 {
        take_step(&mut slow).await;
    }
    leave_note(1025).await;
    fixture.store.removals_begun.store(0, Ordering::Relaxed);
    slow.await;
    let removals = fixture.store.removals_begun.load(Ordering::Relaxed);
    assert!(removals < 100, "{removals} removals of notes that were gone");
    assert_eq!(notes(&fixture).await.len(), 3);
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
