//! What a stream resumes from is not trusted.

use contrail_graph::link::stream::Named;

use super::*;

/// Of a run in three epochs, with a snapshot after the first.
struct Begun {
    summaries: Vec<Summary>,
    epochs: Vec<Epoch>,
    /// How much of the first epoch's packed names comes before the snapshot.
    bytes_before_snapshot: usize,
}

impl Begun {
    fn new(seed: u64) -> Begun {
        let guest = Guest::random(seed, 1500);
        let cuts = [1, 2].map(|third| guest.history().instructions.0 * third / 3).into();
        let summaries = summaries(&guest, Policy::Index, &cuts);
        let (mut namer, mut epochs, mut bytes_before_snapshot) = (Namer::default(), vec![], 0);
        for summary in &summaries[..2] {
            let mut epoch = name(&mut namer, summary).unwrap();
            if epochs.is_empty() {
                bytes_before_snapshot = epoch.named.pack().len();
                namer.add_snapshot(&mut epoch.named).unwrap();
            }
            epochs.push(epoch);
        }
        Begun { summaries, epochs, bytes_before_snapshot }
    }

    fn publish(&self, objects: &InMemory) -> Tip {
        self.epochs.iter().fold(Tip::default(), |tip, epoch| add(tip, epoch, objects).unwrap())
    }

    /// Resumes, and links the last epoch.
    fn finish(&self, tip: &Tip, objects: &InMemory) -> Result<Tip, Error> {
        let epoch = name(&mut Namer::resume(tip, objects, 1 << 30)?, &self.summaries[2])?;
        add(tip.clone(), &epoch, objects)
    }
}

fn name(namer: &mut Namer, summary: &Summary) -> Result<Epoch, Error> {
    let prepared = Layout::default().prepare(summary, None)?;
    Ok(Epoch { named: namer.name(&prepared.transfer, 1)?, prepared })
}

fn add(tip: Tip, epoch: &Epoch, objects: &InMemory) -> Result<Tip, Error> {
    let (layout, start) = (Layout::default(), tip.span().end);
    let written = layout.write(epoch, &format!("segment-{start}"), objects)?;
    let mut publisher = Publisher::resume(tip, objects)?;
    publisher.add(written)?;
    publisher.index(layout, &format!("index-{start}"), objects)?;
    Ok(publisher.publish(objects)?.tip)
}

#[test]
fn a_stream_that_resumes_from_damaged_objects_fails_or_makes_the_same_graph() {
    let (mut random, mut refused_snapshots) = (StdRng::seed_from_u64(1), 0);
    for begun in (0..10).map(Begun::new) {
        let objects = InMemory::default();
        let (tip, sound) = (begun.publish(&objects), objects.contents().clone());
        let expected = begun.finish(&tip, &objects).unwrap();
        for (name, object) in sound.iter().flat_map(|named| [named; 12]) {
            *objects.contents() = sound.clone();
            match random.random_range(0..4) {
                0 => _ = objects.contents().remove(name),
                1 => objects.put(name, object[..object.len() - 1].to_vec()).unwrap(),
                _ => objects.put(name, changed(object, &mut random)).unwrap(),
            }
            let outcome = begun.finish(&tip, &objects);
            let is_intact = objects.contents().get(name) == Some(object);
            if name.contains("names") && !is_intact {
                assert!(is_refused(outcome), "{name}");
                refused_snapshots += 1;
            } else {
                assert!(outcome.as_ref().is_ok_and(|tip| *tip == expected) || is_refused(outcome));
            }
        }
    }
    assert!(refused_snapshots > 100, "{refused_snapshots}");
}

/// A forged snapshot may lie, so the graph is not looked at.
#[test]
fn no_snapshot_crashes_a_stream_though_its_hashes_are_good() {
    let (mut random, mut refused, mut linked) = (StdRng::seed_from_u64(1), 0, 0);
    for mut begun in (0..20).map(Begun::new) {
        let packed = begun.epochs[0].named.pack();
        let (before, snapshot) = packed.split_at(begun.bytes_before_snapshot);
        for _ in 0..300 {
            let forged = [before, &changed(snapshot, &mut random)].concat();
            let Ok(named) = Named::unpack(&forged) else { continue };
            begun.epochs[0].named = named;
            let objects = InMemory::default();
            match begun.finish(&begun.publish(&objects), &objects) {
                Ok(_) => linked += 1,
                Err(Error::Damaged(_)) => refused += 1,
                Err(error) => panic!("{error}"),
            }
        }
    }
    assert!(refused > 1000 && linked > 100, "{refused} refused, {linked} linked");
}

#[test]
fn no_tip_crashes_a_stream_that_resumes_from_it() {
    let (begun, objects, mut random) =
        (Begun::new(1), InMemory::default(), StdRng::seed_from_u64(1));
    let tip = begun.publish(&objects);
    let (sound, mut refused) = (postcard::to_stdvec(&tip).unwrap(), 0);
    for _ in 0..3000 {
        if let Ok(tip) = postcard::from_bytes(&changed(&sound, &mut random)) {
            refused += usize::from(is_refused(begun.finish(&tip, &objects)));
        }
    }
    assert!(refused > 1000, "{refused}");
}

#[test]
fn names_that_do_not_fit_the_memory_are_not_restored() {
    let objects = InMemory::default();
    let tip = Begun::new(1).publish(&objects);
    let needed = Namer::resume(&tip, &objects, 1 << 30).unwrap().memory_bytes();
    assert!(matches!(Namer::resume(&tip, &objects, needed - 1), Err(Error::WantsMemory)));
}
