//! The place for what one task makes, and how the text in a row of those reaches the client.

use std::collections::VecDeque;

use contrail_scheduler::{
    AnswerParts, Blob, Output, Part, PlanContext, TaskId,
    tuning::{PARTS_PER_STATUS_MAX, TEXT_PER_STATUS_MAX},
};

#[derive(Clone, Debug, Default)]
pub(crate) struct Slot {
    pub(crate) task: Option<TaskId>,
    pub(crate) is_done: bool,
    /// Its results other than text.
    pub(crate) blobs: Vec<Blob>,
    /// The parts of its text that the client lacks. Their offsets count from the start of the slot.
    pub(crate) parts: VecDeque<Part>,
    pub(crate) text_bytes: u64,
    /// What the other parts took on their workers' disks.
    pub(crate) taken_blob_bytes: u64,
}

impl Slot {
    /// It is done if it has blobs, and none of them is a file.
    pub(crate) fn of_lasting_blobs(blobs: Option<Vec<Blob>>) -> Slot {
        let blobs = blobs.filter(|blobs| blobs.iter().all(|blob| blob.stored().is_none()));
        Slot { is_done: blobs.is_some(), blobs: blobs.unwrap_or_default(), ..Slot::default() }
    }

    pub(crate) fn has_begun(&self) -> bool {
        self.is_done || self.task.is_some()
    }

    /// Ignores any output but text.
    pub(crate) fn add_text(&mut self, output: Output) {
        if let Output::Text { blob, length } = output {
            self.parts.push_back(Part { offset: self.text_bytes, length, text: blob });
            self.text_bytes = self.text_bytes.saturating_add(length);
        }
    }

    pub(crate) fn finish(&mut self) {
        (self.task, self.is_done) = (None, true);
    }

    /// Its results and its parts.
    pub(crate) fn contents(&self) -> impl Iterator<Item = &Blob> {
        self.blobs.iter().chain(self.parts.iter().map(|part| &part.text))
    }

    pub(crate) fn clear(&mut self, context: &mut PlanContext) {
        std::mem::take(self).contents().for_each(|blob| context.delete(blob));
    }

    /// Deletes the parts that the client has, given that the slot's text begins at `offset` of the answer. Returns whether
    /// the client has all of that text.
    pub(crate) fn deliver(&mut self, offset: u64, context: &mut PlanContext) -> bool {
        let bytes_taken = context.bytes_taken();
        while let Some(part) =
            self.parts.pop_front_if(|it| offset.saturating_add(it.end()) <= bytes_taken)
        {
            self.taken_blob_bytes = self.taken_blob_bytes.saturating_add(part.text.len());
            context.delete(&part.text);
        }
        self.is_done && self.parts.is_empty()
    }

    pub(crate) fn unread_bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.text.len()).fold(0, u64::saturating_add)
    }
}

/// `slots` have the rest of the answer, from `offset` on. It lists as many parts as one status holds.
pub(crate) fn list_parts<'a>(
    mut offset: u64,
    slots: impl IntoIterator<Item = &'a Slot>,
) -> AnswerParts {
    let (mut parts, mut inline_bytes) = (Vec::new(), 0);
    for slot in slots {
        for part in &slot.parts {
            if parts.len() < PARTS_PER_STATUS_MAX && inline_bytes < TEXT_PER_STATUS_MAX {
                inline_bytes += if part.text.stored().is_none() { part.text.len() } else { 0 };
                parts.push(Part { offset: offset.saturating_add(part.offset), ..part.clone() });
            }
        }
        if !slot.is_done {
            return AnswerParts { parts, bytes: None };
        }
        offset = offset.saturating_add(slot.text_bytes);
    }
    AnswerParts { parts, bytes: Some(offset) }
}

/// Whether tasks may begin on text that the client does not need yet, given that it has yet to take that of `slots`.
pub(crate) fn may_write_ahead<'a>(
    slots: impl Iterator<Item = &'a Slot>,
    context: &PlanContext,
) -> bool {
    let unread = slots.map(Slot::unread_bytes).fold(0, u64::saturating_add);
    unread < context.limits().unread_text_bytes.saturating_mul(context.cores())
}
