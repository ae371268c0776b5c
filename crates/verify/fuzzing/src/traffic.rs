//! A traffic file is refused, or else is read so that it can be written back the same.

use contrail_recording::{TrafficError, TrafficReader, TrafficWriter};
use contrail_testkit::Guest;

pub(crate) fn run(file: &[u8]) -> bool {
    copy(file).inspect(|copy| assert_eq!(copy, file)).is_ok()
}

pub(crate) fn samples() -> Vec<Vec<u8>> {
    (0..8).map(|seed| Guest::random(seed, 200).traffic).collect()
}

fn copy(file: &[u8]) -> Result<Vec<u8>, TrafficError> {
    let (mut reader, mut writer) = (TrafficReader::new(file)?, TrafficWriter::new(Vec::new())?);
    while let Some(message) = reader.read_message()? {
        writer.write(&message).expect("what can be read can be written");
    }
    writer.finish()
}
