//! Buffers that go round, because touching fresh memory costs more than filling it.

use std::sync::{Arc, Mutex};

use bytes::Bytes;

/// Clones share one stock, which is never larger than the most that were in use at once.
#[derive(Clone, Debug, Default)]
pub(crate) struct Buffers(Arc<Mutex<Vec<Vec<u8>>>>);

struct Lent {
    bytes: Vec<u8>,
    home: Buffers,
}

impl Buffers {
    pub(crate) fn empty(&self) -> Vec<u8> {
        self.0.lock().ok().and_then(|mut spares| spares.pop()).unwrap_or_default()
    }

    /// The buffer comes back when the last clone is dropped.
    pub(crate) fn lend(&self, bytes: Vec<u8>) -> Bytes {
        Bytes::from_owner(Lent { bytes, home: self.clone() })
    }
}

impl AsRef<[u8]> for Lent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        self.bytes.clear();
        if let Ok(mut spares) = self.home.0.lock() {
            spares.push(std::mem::take(&mut self.bytes));
        }
    }
}
