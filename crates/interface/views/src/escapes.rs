//! Bytes as people type them.

/// Reads the escapes that the commands print: `\n`, `\r`, `\t`, `\\` and `\x1b`.
/// Any other backslash stands for itself, as it does in the web page.
pub fn unescaped(written: &str) -> Vec<u8> {
    let (mut rest, mut bytes) = (written.as_bytes(), Vec::new());
    while let [first, ..] = *rest {
        let (byte, len) = match *rest {
            [b'\\', b'n', ..] => (b'\n', 2),
            [b'\\', b'r', ..] => (b'\r', 2),
            [b'\\', b't', ..] => (b'\t', 2),
            [b'\\', b'\\', ..] => (b'\\', 2),
            [b'\\', b'x', high, low, ..] => {
                hex::decode([high, low]).map_or((first, 1), |decoded| (decoded[0], 4))
            }
            _ => (first, 1),
        };
        bytes.push(byte);
        rest = &rest[len..];
    }
    bytes
}
