//! A link on which pings wait behind data, and reads behind each other, costs only time.

use contrail_client::Client;
use contrail_machine::{Channel, Time};
use contrail_query::{Query, Selector};
use contrail_recording::{Message, Messages, Recording, Side};
use rand::{Rng, RngCore, SeedableRng, rngs::StdRng};
use tokio::task::block_in_place;

use crate::harness::{Site, assert_answer};
use crate::proxy::Proxy;

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_and_a_search_end_over_a_thin_link() {
    let site = Site::start(1).await;
    // Its one row takes seconds, and no ping is answered meanwhile.
    let mut random = StdRng::seed_from_u64(1);
    let lengths = Vec::from_iter((0..120_000).map(|_| random.random_range(5..200)).chain([1]));
    let message = |length| Message { time: Time(0), channel: Channel(1), bytes: vec![1; length] };
    let traffic = &mut Messages::new(lengths.into_iter().map(message));
    let recording = site.record(&contrail_testkit::tally_elf(), traffic, 1 << 30).await;
    let id = site.client.submit(&recording, &Query::default()).await.unwrap().id;
    let expected = site.client.answer(&id).await.unwrap();
    let client = Client::new(&Proxy::start(&site, 30_000).await.settings).unwrap();
    assert_answer(&client, &id, &expected).await;

    // Its chunks are more than a node holds for one user, so some are refused while the others come.
    let noise = (0..1600).map(|time| {
        let mut bytes = vec![0; 1 << 16];
        random.fill_bytes(&mut bytes);
        Message { time: Time(time), channel: Channel(1), bytes }
    });
    let needle = Message { time: Time(1600), channel: Channel(1), bytes: b"the needle".into() };
    let elf = contrail_testkit::plodding_echo_elf(1 << 16, 1);
    let id = site.record(&elf, &mut Messages::new(noise.chain([needle])), 1 << 30).await;
    let client = Client::new(&Proxy::start(&site, 4_000_000).await.settings).unwrap();
    let recording = Recording::open(client.recording_store(id.parse().unwrap())).await.unwrap();
    let hits = recording.search(Side::Inputs, &Selector::everything(), b"the needle");
    assert_eq!(
        block_in_place(|| Vec::from_iter(hits.map(|hit| hit.unwrap().event.number.0))),
        [1600]
    );
}
