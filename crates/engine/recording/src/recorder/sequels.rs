//! A service whose recording ends before its run does.
//!
//! The service goes on, and so does all that a later manifest needs of the whole run: the hash of the
//! outputs, and the write maps. Only their chunks are thrown away. A *sequel* is a new recording that
//! begins at a key checkpoint, just as one does whose start has expired.

use std::{
    mem,
    ops::ControlFlow,
    sync::Arc,
    thread::{Builder, JoinHandle},
    time::{Duration, Instant},
};

use contrail_jit::Native;
use contrail_machine::{End, Fault, InstructionCount};
use object_store::ObjectStore;

use super::{
    Limits, Notice, Options, Progress, Recorder, SLICE_INSTRUCTIONS, Saving,
    draft::Committer,
    retention::Starts,
    world::{Interruption, Timer},
};
use crate::{
    Error, Manifest, Recording, Side, Stamp, Start, Traffic, storage::Storage, tail::OpenChunks,
    uploader::Uploader,
};

const REVIEW_PERIOD: Duration = Duration::from_millis(250);

/// Gives a service's later recordings their places. The guest waits for both calls.
pub trait Sequels {
    /// Asked again and again once a recording has stopped.
    fn has_room(&mut self) -> bool;

    /// An empty store, and a continuous way of saving.
    fn begin(&mut self) -> (Arc<dyn ObjectStore>, Saving);
}

/// The thread that waits for the last writes of a recording, since its disk may hang.
type Closing = JoinHandle<Result<(), Error>>;

/// Like [`record_and_save`](crate::record_and_save), but a live guest is recorded again once there is
/// room, and at once if its clock must go back. Gives the last recording, unless any has stopped early.
pub fn record_service(
    store: Arc<dyn ObjectStore>,
    elf: &[u8],
    traffic: &mut dyn Traffic,
    options: &Options,
    progress: &mut dyn FnMut(Progress) -> ControlFlow<()>,
    saving: Saving,
    sequels: &mut dyn Sequels,
) -> Result<Recording, Error> {
    Recorder::new(store, elf, traffic, options, Some((saving, Limits::DEFAULT)))?
        .record(progress, Some(sequels))
}

impl Recorder<'_> {
    /// Runs a live guest to its end, whatever becomes of its recordings.
    pub(super) fn serve(
        &mut self,
        progress: &mut dyn FnMut(Progress) -> ControlFlow<()>,
        mut sequels: Option<&mut dyn Sequels>,
    ) -> Result<Manifest, Error> {
        if sequels.is_some() {
            self.set_review_timer();
        }
        let (mut closings, mut first_stop) = (Vec::new(), Ok(()));
        let last = loop {
            self.world.watches_clock = sequels.is_some();
            let stop = match self.run(progress) {
                Ok(End::Fault(Fault::CutShort)) => None,
                Ok(end) => {
                    self.world.calls.traffic.note_end(end);
                    break self.finish(end);
                }
                Err(Error::Cancelled) => break Err(Error::Cancelled),
                Err(flaw @ Error::Traffic(_)) => break self.finish_early(flaw),
                Err(reason) => Some(reason),
            };
            let saved = self.holding_up(Recorder::save_last);
            first_stop = first_stop.and(stop.clone().map_or(saved, Err));
            let writer = self.world.uploader.writer().clone();
            let closing = self.close_recording()?;
            let mut can_begin = || {
                closing.is_finished() && sequels.as_mut().is_some_and(|sequels| sequels.has_room())
            };
            if let Some(reason) = stop
                && let Some(end) = self.run_unrecorded_until(&mut can_begin)
            {
                self.world.calls.traffic.note_end(end);
                // The service's port must not wait for the disk.
                _ = self.world.calls.traffic.finish();
                closings.push(closing);
                break Err(reason);
            }
            closings.push(on_own_thread(move || {
                let outcome = closing.join().expect("it does not panic");
                writer.tell(Notice::Closed);
                outcome
            })?);
            let (store, saving) = sequels.as_mut().expect("only they bring reviews").begin();
            // The clock may have gone back while nothing was recorded.
            self.world.calls.traffic.set_clock_back();
            self.holding_up(|recorder| recorder.begin_sequel(store, saving))?;
        };
        let closed = closings.into_iter().map(|it| it.join().expect("it does not panic"));
        closed.fold(first_stop, Result::and).and(last)
    }

    /// Unlike a save, a review is also due while the guest is idle.
    pub(super) fn set_review_timer(&mut self) {
        let limit = Instant::now() + REVIEW_PERIOD;
        self.world.next_review = Some(Timer { after: InstructionCount(0), limit });
    }

    fn close_recording(&mut self) -> Result<Closing, Error> {
        let discarding = Uploader::discarding(&self.world.uploader.writer().storage);
        let (mut committer, uploader) = self.switch_to(discarding)?;
        on_own_thread(move || {
            let _for_the_last_draft = uploader;
            committer.close().map(drop)
        })
    }

    fn switch_to(&mut self, uploader: Uploader) -> Result<(Committer, Uploader), Error> {
        let committer = Committer::start(uploader.writer().clone())?;
        Ok((
            mem::replace(&mut self.committer, committer),
            mem::replace(&mut self.world.uploader, uploader),
        ))
    }

    /// Gives the guest's end, if that comes first.
    fn run_unrecorded_until(&mut self, can_begin: &mut dyn FnMut() -> bool) -> Option<End> {
        (self.world.next_checkpoint, self.world.next_interim_save) = (None, None);
        self.world.watches_clock = false;
        self.world.patience = Some(Timer { after: InstructionCount(0), limit: Duration::MAX });
        let (native, mut slice_end) = (Native::of(self.machine.program()), 0);
        loop {
            let until = self.maps.next_stop(self.machine.cpu.instructions);
            let unscheduled = &mut ();
            let mut observer = native.marking(&mut self.maps.marker, unscheduled);
            let is_review_due = match self.machine.run(until, &mut self.world, &mut observer) {
                Ok(None) => self.world.overdue(&self.machine.cpu, Instant::now()).is_some(),
                Err(Interruption::Due(_)) => true,
                Ok(Some(end)) => return Some(end),
                Err(_) => return Some(End::Fault(Fault::Stopped)),
            };
            let now = self.machine.cpu.instructions;
            self.maps.follow(now, &mut self.world.uploader);
            self.forget_ended_chunks();
            if now.0 >= slice_end {
                slice_end = now.0 + SLICE_INSTRUCTIONS;
                if self.world.calls.traffic.has_lost_patience() {
                    return Some(End::Fault(Fault::Stopped));
                }
            }
            if is_review_due {
                self.set_review_timer();
                if can_begin() {
                    return None;
                }
            }
        }
    }

    fn forget_ended_chunks(&mut self) {
        let now = Start::at(&self.machine.cpu, 0);
        self.world.inputs.drop_before(now, Side::Inputs);
        self.world.outputs.drop_before(now, Side::Outputs);
        self.maps.drop_before(now.instructions);
        self.world.uploader.count_as_dropped(self.world.uploader.ever_listed_bytes());
    }

    fn begin_sequel(&mut self, store: Arc<dyn ObjectStore>, saving: Saving) -> Result<(), Error> {
        let world = &mut self.world;
        world.inputs.draft(OpenChunks::End, &mut world.uploader);
        world.outputs.draft(OpenChunks::End, &mut world.uploader);
        self.maps.draft(&mut world.uploader);
        self.forget_ended_chunks();

        self.starts = Starts::new(saving.retention.clone());
        self.world.latest_event = saving.latest_event.clone();
        let slack = self.limits.expect("a service is saved as it goes").live_slack;
        self.switch_to(Uploader::new(&Storage::new(store), Some(saving), slack))?;
        self.store_program();
        (self.saved, self.tails) = (self.machine.cpu.instructions, 0);
        self.world.uploader.stamp = Some(Stamp::Lasting(self.saved));
        self.start = self.checkpoints.begin_again(&mut self.machine, &mut self.world.uploader);
        self.schedule.taken(self.saved, self.checkpoints.count());
        // A recording can be saved only once its guest has moved.
        self.world.calls.traffic.rouse();
        Ok(())
    }
}

fn on_own_thread(
    work: impl FnOnce() -> Result<(), Error> + Send + 'static,
) -> Result<Closing, Error> {
    Builder::new().name("closing".into()).spawn(work).map_err(Error::host)
}
