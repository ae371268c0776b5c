//! Composes a message from words and numbers, without the cost of `std::fmt`.

#[derive(Debug, Default)]
pub(crate) struct Outbox(Vec<u8>);

/// Text, a number in decimal, or a tuple of pieces with nothing between them.
pub(crate) trait Piece {
    fn append_to(self, bytes: &mut Vec<u8>);
}

impl Outbox {
    pub(crate) fn put(&mut self, piece: impl Piece) {
        piece.append_to(&mut self.0);
    }

    pub(crate) fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub(crate) fn clear(&mut self) {
        self.0.clear();
    }

    /// Removes and returns all but the first `length` bytes.
    pub(crate) fn split_off(&mut self, length: usize) -> Vec<u8> {
        self.0.split_off(length)
    }
}

impl Piece for &[u8] {
    fn append_to(self, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(self);
    }
}

impl Piece for &str {
    fn append_to(self, bytes: &mut Vec<u8>) {
        self.as_bytes().append_to(bytes);
    }
}

impl Piece for u32 {
    fn append_to(self, bytes: &mut Vec<u8>) {
        itoa::Buffer::new().format(self).append_to(bytes);
    }
}

impl<A: Piece, B: Piece> Piece for (A, B) {
    fn append_to(self, bytes: &mut Vec<u8>) {
        self.0.append_to(bytes);
        self.1.append_to(bytes);
    }
}

impl<A: Piece, B: Piece, C: Piece> Piece for (A, B, C) {
    fn append_to(self, bytes: &mut Vec<u8>) {
        ((self.0, self.1), self.2).append_to(bytes);
    }
}
