//! Turns canonical text into lines of JSON, without ever holding a row.

use bytes::Bytes;

/// Writes what serialising a [`contrail_api::JsonRow`] for each row would.
#[derive(Debug, Default)]
pub struct JsonRows {
    /// Of the number that the text so far has left unfinished.
    digits: Vec<u8>,
    /// That number ends a run whose first has been written.
    is_run: bool,
}

impl JsonRows {
    /// Takes the next bytes of canonical text, which are trusted, and may be cut anywhere.
    pub fn convert(&mut self, canonical: &[u8]) -> Bytes {
        let mut text = Vec::with_capacity(3 * canonical.len());
        let mut write =
            |pieces: [&[u8]; 3]| pieces.iter().for_each(|it| text.extend_from_slice(it));
        for &byte in canonical {
            if byte.is_ascii_digit() {
                self.digits.push(byte);
                continue;
            }
            if byte == b'\t' {
                write([br#"{"sink":""#, &self.digits, br#"","sources":["#]);
            } else if !self.is_run {
                write([br#"[""#, &self.digits, br#"",""#]);
            }
            match byte {
                b',' => write([&self.digits, br#""]"#, b","]),
                b'\n' => write([&self.digits, br#""]"#, b"]}\n"]),
                _ => {}
            }
            self.is_run = byte == b'-';
            self.digits.clear();
        }
        text.into()
    }
}
