//! A store that has lost or damaged one object of a folder's metadata. That is never taken for an object
//! that was not written: it is reported, it closes access, and nothing is deleted because of it.

use contrail_catalog::{Entry, Label, LabelChange};
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};

use crate::fixture::{Commands, Fixture, Sample, hold, named, user};
use crate::rollback::expire;
use crate::service::{KEPT_ROUNDS, Service};
use crate::trust::{believed_list, new_node};
use crate::unentered::assert_only_dismissed;

/// Gives what the store has in place of an object's text.
type Damage = fn(String) -> Option<String>;

/// None of these can be corrected.
const LABEL_DAMAGES: [Damage; 5] = [
    |_| None,
    |_| Some(String::new()),
    |_| Some("{}".into()),
    |text| Some(text[..text.len() / 2].into()),
    |text| Some(text.replace("user:tim", "everyone")),
];

async fn text_of(fixture: &Fixture, path: &Path) -> String {
    let bytes = fixture.store.get(path).await.unwrap().bytes().await.unwrap();
    String::from_utf8(bytes.into()).unwrap()
}

async fn damage(fixture: &Fixture, path: &Path, damage: Damage) {
    match damage(text_of(fixture, path).await) {
        Some(text) => drop(fixture.store.put(path, text.into()).await.unwrap()),
        None => fixture.store.delete(path).await.unwrap(),
    }
}

/// A claim that is held, and shared with Tim alone. Also gives the path of its label.
async fn held_for_tim(fixture: &Fixture, sample: &Sample) -> (Entry, Path) {
    let (catalog, ada) = (&fixture.catalog, user("ada"));
    catalog.relabel_named(sample.id, None, &ada, &hold(true)).await.unwrap();
    let claim = catalog.share_named(sample.id, None, &ada, vec!["user:tim".into()]).await.unwrap();
    let path = format!("labels/{}/{:020}", claim.folder, claim.label.version);
    (claim, path.into())
}

async fn label_of(fixture: &Fixture, claim: &Entry) -> Label {
    fixture.catalog.entry(claim.folder).await.unwrap().unwrap().label
}

async fn paths_under(fixture: &Fixture, prefix: String) -> Vec<Path> {
    let objects = fixture.store.list(Some(&prefix.into()));
    objects.map_ok(|object| object.location).try_collect().await.unwrap()
}

/// One round of the most impatient cleaner must name the claim, and nothing else.
async fn assert_reported(fixture: &Fixture, claim: &Entry) {
    let problems = fixture.catalog.clean(0).await.unwrap().problems;
    let is_named = matches!(&problems[..], [only] if only.contains(&claim.folder.to_string()));
    assert!(is_named, "{problems:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recording_whose_manifest_is_lost_is_named_and_kept() {
    let (mut fixture, sample) = (Fixture::with_one_member().await, Sample::new(1));
    for is_held in [true, false] {
        fixture.reset().await;
        let catalog = &fixture.catalog;
        let mut claim = sample.upload(catalog).await.unwrap();
        if is_held {
            claim =
                catalog.relabel_named(sample.id, None, &user("ada"), &hold(true)).await.unwrap();
        }
        let manifest = format!("recordings/{}/manifest", claim.folder).into();
        fixture.store.delete(&manifest).await.unwrap();
        let rest = fixture.contents().await;

        fixture.restore(Vec::new()).await;
        for _ in 0..2 {
            assert_reported(&fixture, &claim).await;
            assert_eq!(fixture.contents().await, rest);
        }
        fixture.store.put(&manifest, sample.manifest.clone().into()).await.unwrap();
        assert_eq!(catalog.clean(0).await.unwrap().restored, [claim]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_live_run_whose_manifest_is_lost_is_kept_even_if_it_is_dismissed() {
    let (fixture, lengths) = (Fixture::with_one_member().await, Sample::lengths(0, 2));
    let (catalog, ada) = (&fixture.catalog, user("ada"));
    let live = LabelChange { started_unix_milliseconds: Some(1), ..named("shop") };
    let upload = catalog.begin(&ada, &live, None).await.unwrap();
    let claim = lengths[0].send(catalog, upload).await.unwrap();
    for manifest in paths_under(&fixture, format!("recordings/{upload}/growing")).await {
        fixture.store.delete(&manifest).await.unwrap();
    }
    let rest = fixture.contents().await;

    fixture.restore(Vec::new()).await;
    assert_reported(&fixture, &claim).await;
    catalog.dismiss(upload, &ada).await.unwrap();
    assert!(catalog.newcomers().await.unwrap().is_empty());
    assert_reported(&fixture, &claim).await;
    assert_only_dismissed(&fixture, upload, &rest).await;
    // Its recorder's next save brings it back.
    assert_eq!(lengths[1].send(catalog, upload).await.unwrap().label, claim.label);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_claim_whose_label_is_lost_or_altered_is_private_held_and_reported() {
    let mut fixture = Fixture::with_one_member().await;
    for (sample, is_live) in [(Sample::new(1), false), (Sample::lengths(0, 1).remove(0), true)] {
        for (kind, how) in LABEL_DAMAGES.into_iter().enumerate() {
            fixture.reset().await;
            let catalog = &fixture.catalog;
            sample.begin_run(catalog).await;
            let while_public = fixture.back_up().await;
            let (claim, path) = held_for_tim(&fixture, &sample).await;
            let sound = text_of(&fixture, &path).await;
            damage(&fixture, &path, how).await;

            for backup in [while_public, Vec::new()] {
                fixture.restore(backup).await;
                for _ in 0..3 {
                    assert_reported(&fixture, &claim).await;
                    expire(catalog).await;
                    let Label { owner, readers, is_held, .. } = label_of(&fixture, &claim).await;
                    let expected = ("ada", Some(Vec::new()), true);
                    assert_eq!((&*owner, readers, is_held), expected, "{kind}, live: {is_live}");
                }
            }
            fixture.store.put(&path, sound.into()).await.unwrap();
            assert_eq!(catalog.clean(0).await.unwrap().problems, [""; 0]);
            assert_eq!(label_of(&fixture, &claim).await, claim.label);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_owners_next_change_replaces_a_lost_label_for_good() {
    let (fixture, sample) = (Fixture::with_one_member().await, Sample::new(1));
    let catalog = &fixture.catalog;
    sample.upload(catalog).await.unwrap();
    let (claim, path) = held_for_tim(&fixture, &sample).await;
    fixture.store.delete(&path).await.unwrap();
    fixture.restore(Vec::new()).await;
    assert_reported(&fixture, &claim).await;
    let released =
        catalog.relabel_named(sample.id, None, &user("ada"), &hold(false)).await.unwrap();
    fixture.restore(Vec::new()).await;
    assert_eq!(catalog.clean(0).await.unwrap().problems, [""; 0]);
    assert_eq!(label_of(&fixture, &claim).await, released.label);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_label_is_stored_again_while_etcd_has_it() {
    let (fixture, sample) = (Fixture::with_one_member().await, Sample::new(1));
    sample.upload(&fixture.catalog).await.unwrap();
    let (_, path) = held_for_tim(&fixture, &sample).await;
    let sound = text_of(&fixture, &path).await;
    let flip: Damage = |text| Some(text.replace("user:tim", "user:tym"));
    let unseal: Damage = |text| Some(text.trim_end().into());
    for how in LABEL_DAMAGES.into_iter().chain([flip, unseal]) {
        damage(&fixture, &path, how).await;
        assert_eq!(fixture.catalog.clean(0).await.unwrap().problems, [""; 0]);
        assert_eq!(text_of(&fixture, &path).await, sound);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flipped_bit_changes_no_label_and_no_length() {
    let (fixture, lengths) = (Fixture::with_one_member().await, Sample::lengths(0, 2));
    let catalog = &fixture.catalog;
    let upload = lengths[0].begin_run(catalog).await;
    lengths[1].send(catalog, upload).await.unwrap();
    let (_, label) = held_for_tim(&fixture, &lengths[1]).await;
    let first = catalog.describe(lengths[0].id).await.unwrap();
    let length = format!("recordings/{upload}/lengths/{}", lengths[0].id).into();
    for path in [label, length, format!("pointers/{upload}/label").into()] {
        let sound = text_of(&fixture, &path).await.into_bytes();
        // A sample, which reaches the keys, the values and the checksum. The checksum's own test flips every bit.
        for place in (0..sound.len()).step_by(sound.len() / 20) {
            let mut flipped = sound.clone();
            flipped[place] ^= 1;
            fixture.store.put(&path, flipped.into()).await.unwrap();
            fixture.restore(Vec::new()).await;
            assert_eq!(catalog.rebuild().await.unwrap().problems, [""; 0]);
            assert_eq!(catalog.describe(lengths[0].id).await.unwrap(), first, "{path} at {place}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn labels_open_with_and_without_their_checksums() {
    let (fixture, sample) = (Fixture::with_one_member().await, Sample::new(1));
    sample.upload(&fixture.catalog).await.unwrap();
    let (claim, path) = held_for_tim(&fixture, &sample).await;
    // As a node of 0.4.0 reads it, and then as it writes it.
    let label: Label = serde_json::from_str(&text_of(&fixture, &path).await).unwrap();
    assert_eq!(label, claim.label);
    fixture.store.put(&path, serde_json::to_vec(&label).unwrap().into()).await.unwrap();
    fixture.restore(Vec::new()).await;
    assert_eq!(fixture.catalog.clean(0).await.unwrap().restored, [claim]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_claim_that_has_no_label_left_is_private_and_held() {
    let (fixture, sample) = (Fixture::with_one_member().await, Sample::new(1));
    let claim = sample.upload(&fixture.catalog).await.unwrap();
    let mut labels = paths_under(&fixture, format!("labels/{}", claim.folder)).await;
    labels.push(format!("recordings/{}/label.json", claim.folder).into());
    for label in labels {
        fixture.store.delete(&label).await.unwrap();
    }
    fixture.restore(Vec::new()).await;
    assert_reported(&fixture, &claim).await;
    let Label { readers, is_held, .. } = label_of(&fixture, &claim).await;
    assert_eq!((readers, is_held), (Some(Vec::new()), true));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_manifest_of_a_runs_past_holds_up_no_recovery() {
    let fixture = Fixture::with_one_member().await;
    let mut service = Service::start(&fixture.catalog).await;
    let folder = format!("recordings/{}", service.upload);
    while paths_under(&fixture, format!("{folder}/horizon")).await.is_empty() {
        service.age(KEPT_ROUNDS).await;
    }
    let newest = service.serve().await;
    for manifest in paths_under(&fixture, format!("{folder}/generations")).await {
        fixture.store.put(&manifest, "cut".into()).await.unwrap();
    }
    fixture.restore(Vec::new()).await;
    assert_eq!(believed_list(&new_node(&fixture)).await.len(), 1);
    let [problem] = fixture.catalog.rebuild_findings().await.unwrap().problems.try_into().unwrap();
    assert!(problem.contains(&folder), "{problem}");
    assert!(newest.is_listed(&fixture.catalog).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unsealed_label_with_another_version_than_its_name_holds_up_no_recovery() {
    let (fixture, lengths) = (Fixture::with_one_member().await, Sample::lengths(0, 1));
    let upload = lengths[0].begin_run(&fixture.catalog).await;
    let path = format!("labels/{upload}/{:020}", 1).into();
    let flip: Damage = |text| Some(text.trim_end().replace(r#""version":1}"#, r#""version":0}"#));
    damage(&fixture, &path, flip).await;
    fixture.restore(Vec::new()).await;
    let [Entry { label, .. }] = believed_list(&new_node(&fixture)).await.try_into().unwrap();
    assert_eq!((label.readers, label.is_held), (Some(Vec::new()), true));
    assert_eq!(fixture.catalog.rebuild_findings().await.unwrap().problems.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_claim_whose_label_is_lost_with_its_pointer_is_private_and_held_under_its_latest_name() {
    let (fixture, sample) = (Fixture::with_one_member().await, Sample::new(1));
    sample.upload(&fixture.catalog).await.unwrap();
    fixture.catalog.relabel_named(sample.id, None, &user("ada"), &named("incident")).await.unwrap();
    let (claim, label) = held_for_tim(&fixture, &sample).await;
    for path in [label, format!("pointers/{}/label", claim.folder).into()] {
        fixture.store.delete(&path).await.unwrap();
    }
    fixture.restore(Vec::new()).await;
    assert_reported(&fixture, &claim).await;
    let Label { name, readers, is_held, .. } = label_of(&fixture, &claim).await;
    assert_eq!((&*name, readers, is_held), ("incident", Some(Vec::new()), true));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flipped_bit_in_an_unsealed_pointer_changes_no_label() {
    let (fixture, sample) = (Fixture::with_one_member().await, Sample::new(1));
    let catalog = &fixture.catalog;
    sample.upload(catalog).await.unwrap();
    let (claim, _) = held_for_tim(&fixture, &sample).await;
    let pointer = format!("pointers/{}/label", claim.folder).into();
    let flipped = (claim.label.version ^ (1 << 50)).to_string();
    fixture.store.put(&pointer, flipped.into()).await.unwrap();
    fixture.restore(Vec::new()).await;
    assert_eq!(catalog.clean(0).await.unwrap().problems, [""; 0]);
    assert_eq!(label_of(&fixture, &claim).await, claim.label);
    let changed = catalog.relabel_named(sample.id, None, &user("ada"), &hold(false)).await.unwrap();
    assert_eq!(changed.label.readers, claim.label.readers);
}
