//! Tells early that a graph will not fit its budget.

use serde::{Deserialize, Serialize};

use crate::tuning::{LINK_FORECAST_MARGIN, LINK_SAMPLE_DIVISOR};

/// The bytes of something that has been made for some epochs, and the instructions of those.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Weight {
    bytes: u64,
    instructions: u64,
}

impl Weight {
    pub(super) fn add(&mut self, bytes: u64, instructions: u64) {
        self.bytes = self.bytes.saturating_add(bytes);
        self.instructions = self.instructions.saturating_add(instructions);
    }

    /// The forecast for a run of this length, if that is sure or very likely to pass `bytes_max`.
    pub(super) fn excess(self, run: u64, bytes_max: u64) -> Option<u64> {
        // An epoch that is made again is counted again, so only the ratio is true.
        let forecast = (self.bytes as f64 / self.instructions as f64 * run as f64) as u64;
        let is_sure = self.bytes.min(forecast) > bytes_max;
        let is_likely = self.instructions >= run / LINK_SAMPLE_DIVISOR
            && forecast / LINK_FORECAST_MARGIN > bytes_max;
        (is_sure || is_likely).then_some(forecast)
    }
}
