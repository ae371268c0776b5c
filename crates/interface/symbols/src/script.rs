//! Where an interpreter stands in its script. Only the guest knows, so it is asked.
//! `guests/kit/README.md` defines the function that it must have.

use contrail_api::{Code, Crash};
use contrail_machine::Address;

use crate::{Symbols, printable};

const FUNCTION: &[u8] = b"contrail_script_stack\0";

impl Symbols<'_> {
    pub fn script_stack_function(&self) -> Option<Address> {
        let name = |offset: u32| self.names.get(offset as usize..).unwrap_or_default();
        let found = self.functions.iter().find(|it| name(it.name_offset).starts_with(FUNCTION));
        found.map(|symbol| Address(symbol.address))
    }
}

/// `written` is what that function wrote. The innermost frame comes first.
pub fn script_stack(written: &[u8]) -> Vec<Code> {
    let frame = |line: &[u8]| {
        let mut fields = line.splitn(3, |&byte| byte == b'\t').map(printable);
        let (line, function, file) = (fields.next()?.parse().ok(), fields.next()?, fields.next()?);
        Some(Code { function: Some(function), file: Some(file), line, text: None })
    };
    written.split(|&byte| byte == b'\n').filter_map(frame).take(Crash::FRAMES_MAX).collect()
}
