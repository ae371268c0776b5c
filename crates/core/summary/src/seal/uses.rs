//! Files each use of a tag by the tag's neighbourhood.
//!
//! Uses come in the order of time, and their tags are all over memory. Once filed, each bucket can
//! be numbered and sorted inside the processor's cache. They are kept in the part of the log that
//! has been swept, because fresh memory costs more than the work.

use crate::{
    prefetch::{CACHE_LINE_BYTES, prefetch},
    tag::Tag,
};

/// What is used, and its user. It has the type of an entry in the log.
pub(super) type Use = [Tag; 2];

/// The log, as it turns into chunks of uses from its end down.
pub(super) struct Store<'a> {
    pub(super) entries: &'a mut Vec<Use>,
    /// The entries below this are still needed.
    pub(super) unswept: usize,
    /// The entries from this on have been given out.
    taken: usize,
}

pub(super) struct Buckets {
    /// For each bucket, where its next use goes. At the start of a chunk, it needs a new one.
    ends: Box<[u32; BUCKETS]>,
    /// For each bucket, its index among those in use, counting from 1.
    places: Box<[u16; BUCKETS]>,
    /// Each bucket that is in use, and where its chunks start. A small epoch pays only for these.
    used: Vec<(u32, Vec<u32>)>,
}

/// How many tags a bucket covers. A word is filed with its bytes.
pub(crate) const BUCKET_TAGS: u32 = 1 << 17;
const BUCKETS: usize = (u32::MAX / BUCKET_TAGS) as usize + 1;
const _: () = assert!(BUCKETS <= u16::MAX as usize);
const CHUNK: usize = 64;

impl Store<'_> {
    pub(super) fn new(log: &mut Vec<Use>) -> Store<'_> {
        let unswept = log.len();
        log.resize(unswept.next_multiple_of(CHUNK), [Tag::CLEAN; 2]);
        Store { taken: log.len(), entries: log, unswept }
    }

    fn take_chunk(&mut self) -> usize {
        if self.taken >= self.unswept + CHUNK {
            self.taken -= CHUNK;
            return self.taken;
        }
        self.entries.extend([[Tag::CLEAN; 2]; CHUNK]);
        self.entries.len() - CHUNK
    }
}

impl Buckets {
    pub(super) fn new() -> Buckets {
        let ends = vec![0; BUCKETS].try_into().expect("the length is right");
        let places = vec![0; BUCKETS].try_into().expect("the length is right");
        Buckets { ends, places, used: Vec::new() }
    }

    pub(super) fn reset(&mut self) {
        for (bucket, _) in self.used.drain(..) {
            (self.ends[bucket as usize], self.places[bucket as usize]) = (0, 0);
        }
    }

    #[inline(always)]
    pub(super) fn file(&mut self, store: &mut Store<'_>, tag: Tag, user: u32) {
        let bucket = (first_byte(tag) / BUCKET_TAGS) as usize;
        let mut end = self.ends[bucket] as usize;
        if end.is_multiple_of(CHUNK) {
            end = self.add_chunk(store, bucket);
        }
        store.entries[end] = [tag, Tag(user)];
        self.ends[bucket] = end as u32 + 1;
    }

    /// The buckets that are not empty, in no order.
    pub(super) fn in_use(&self) -> impl Iterator<Item = u32> {
        self.used.iter().map(|&(bucket, _)| bucket)
    }

    /// Where a bucket's uses lie in the store, in the order of filing.
    pub(super) fn chunks(
        &self,
        bucket: u32,
    ) -> impl DoubleEndedIterator<Item = std::ops::Range<usize>> + Clone {
        let end = self.ends[bucket as usize] as usize;
        let used = self.used.get(self.place(bucket as usize));
        used.map_or(&[][..], |(_, chunks)| chunks).iter().map(move |&start| {
            let start = start as usize;
            start..if end.wrapping_sub(start + 1) < CHUNK { end } else { start + CHUNK }
        })
    }

    /// Visits a bucket's chunks in the order of filing, and fetches each before its turn.
    #[inline(always)]
    pub(super) fn visit(&self, entries: &mut [Use], bucket: u32, visit: impl FnMut(&mut [Use])) {
        visit_chunks(self.chunks(bucket), entries, visit);
    }

    #[inline(always)]
    pub(super) fn visit_back(
        &self,
        entries: &mut [Use],
        bucket: u32,
        visit: impl FnMut(&mut [Use]),
    ) {
        visit_chunks(self.chunks(bucket).rev(), entries, visit);
    }

    /// Starts to read every bucket again, for [`Buckets::take`].
    pub(super) fn rewind(&mut self) {
        for (bucket, chunks) in &mut self.used {
            self.ends[*bucket as usize] = 0;
            chunks.reverse();
        }
    }

    /// What has become of the next use that was filed under this tag's bucket.
    #[inline(always)]
    pub(super) fn take(&mut self, uses: &[Use], tag: Tag) -> Use {
        let bucket = (first_byte(tag) / BUCKET_TAGS) as usize;
        let mut next = self.ends[bucket] as usize;
        if next.is_multiple_of(CHUNK) {
            let place = self.place(bucket);
            next = self.used[place].1.pop().expect("each use is taken once") as usize;
        }
        self.ends[bucket] = next as u32 + 1;
        uses[next]
    }

    /// A hint that [`Buckets::take`] will soon be called for this tag.
    #[inline(always)]
    pub(super) fn prefetch(&self, uses: &[Use], tag: Tag) {
        prefetch(uses, self.ends[(first_byte(tag) / BUCKET_TAGS) as usize] as usize + 1);
    }

    #[cold]
    fn add_chunk(&mut self, store: &mut Store<'_>, bucket: usize) -> usize {
        if self.places[bucket] == 0 {
            self.used.push((bucket as u32, Vec::new()));
            self.places[bucket] = self.used.len() as u16;
        }
        let (start, place) = (store.take_chunk(), self.place(bucket));
        self.used[place].1.push(start as u32);
        start
    }

    /// For an empty bucket, this is past the last that is in use.
    fn place(&self, bucket: usize) -> usize {
        usize::from(self.places[bucket]).wrapping_sub(1)
    }
}

/// The tag itself, unless it is a word.
#[inline(always)]
pub(super) fn first_byte(tag: Tag) -> u32 {
    let word = tag.0.wrapping_sub(Tag::FIRST_WORD.0);
    let is_word = word < Tag::FIRST_UNION.0 - Tag::FIRST_WORD.0;
    std::hint::select_unpredictable(is_word, word.wrapping_mul(4), tag.0)
}

#[inline(always)]
fn visit_chunks(
    chunks: impl Iterator<Item = std::ops::Range<usize>> + Clone,
    entries: &mut [Use],
    mut visit: impl FnMut(&mut [Use]),
) {
    let mut later = chunks.clone().skip(2);
    for chunk in chunks {
        let ahead = later.next().unwrap_or_default();
        for index in ahead.step_by(CACHE_LINE_BYTES / size_of::<Use>()) {
            prefetch(entries, index);
        }
        visit(&mut entries[chunk]);
    }
}
