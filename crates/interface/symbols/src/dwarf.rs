//! Functions, lines and variables from DWARF, for a few instructions.
//!
//! The walk reads each unit once, holds only a few at a time and never recurses, and a [`Meter`]
//! limits what each step reads. A general symbolizer indexes the whole file, and promises none of this.

use std::ops::Range;

use contrail_api::Code;
use gimli::{AttributeValue, CfaRule, DwAt, Expression, Operation, constants as dw};

use super::{
    Access, Sites, Statics,
    entries::{Entry, Unit, for_each_unit},
    frames::Frames,
    meter::{Meter, Reader},
    printable,
    sections::Sections,
    storage::Storage,
    types,
};

struct Walk<'s, 'a> {
    sites: &'s mut Sites,
    statics: Statics,
    frames: Frames<'a>,
    meter: &'a Meter,
}

/// A function or a block whose entries are being read.
struct Scope<'a> {
    entry: Entry<'a>,
    /// The instructions in it whose variables are wanted.
    covered: Vec<u64>,
}

/// The file is malformed, or time is up.
struct Stop;

const DEEPEST_SCOPE: usize = 256;
/// Of the calls by which one instruction was inlined, only so many of the outermost are kept.
const MOST_INLINED_CALLS: usize = 24;
const MOST_STATICS: usize = 1 << 16;
/// A line program may define files as it goes.
const MOST_FILES_IN_A_UNIT: usize = 1 << 16;

/// Fills in the `sites`, and returns the globals that it met on the way.
pub(super) fn read(sections: &Sections<'_>, sites: &mut Sites) -> Statics {
    if sites.is_empty() {
        return Statics::new();
    }
    let meter = &Meter::start();
    let mut walk =
        Walk { sites, statics: Statics::new(), frames: Frames::of(sections, meter), meter };
    for_each_unit(sections, meter, |unit| {
        _ = walk.scopes(unit);
        _ = walk.lines(unit.raw());
    });
    walk.statics
}

impl<'a> Walk<'_, 'a> {
    fn lines(&mut self, unit: gimli::UnitRef<'_, Reader<'a>>) -> Result<(), Stop> {
        self.check_time()?;
        let mut rows = unit.line_program.clone().ok_or(Stop)?.rows();
        let mut before: Option<gimli::LineRow> = None;
        while let Some((header, &row)) = rows.next_row()? {
            self.check_time()?;
            if header.file_names().len() > MOST_FILES_IN_A_UNIT {
                return Err(Stop);
            }
            let Some(last) = before.replace(row).filter(|last| !last.end_sequence()) else {
                continue;
            };
            for (_, site) in self.sites.range_mut(last.address()..row.address().max(last.address()))
            {
                site.code.file = last.file(header).and_then(|file| path_of(unit, header, file));
                site.code.line = last.line().and_then(|line| line.get().try_into().ok());
            }
        }
        Ok(())
    }

    /// Inner scopes come later, so their names win.
    fn scopes(&mut self, unit: &Unit<'a>) -> Result<(), Stop> {
        let (mut entries, mut scopes) = (unit.raw().unit.entries(), Vec::<Scope<'a>>::new());
        while let Some(entry) = entries.next_dfs()? {
            self.check_time()?;
            scopes
                .truncate(scopes.partition_point(|scope| scope.entry.raw.depth() < entry.depth()));
            match entry.tag() {
                dw::DW_TAG_subprogram
                | dw::DW_TAG_inlined_subroutine
                | dw::DW_TAG_lexical_block
                    if scopes.len() < DEEPEST_SCOPE =>
                {
                    let entry = unit.entry(entry);
                    let mut covered = self.covered_by(&entry)?;
                    self.note_function(&entry, &covered);
                    covered.retain(|pc| self.sites[pc].wants_variables);
                    scopes.push(Scope { entry, covered });
                }
                dw::DW_TAG_variable | dw::DW_TAG_formal_parameter => {
                    let variable = unit.entry(entry);
                    self.note_static(&variable);
                    for &pc in scopes.last().map_or(&[][..], |scope| &scope.covered) {
                        self.note_local(&variable, &scopes, pc)?;
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn note_function(&mut self, entry: &Entry<'a>, covered: &[u64]) {
        let Some(name) = covered.first().and_then(|_| entry.name()) else { return };
        let unit = entry.unit.raw();
        let file = unit.line_program.as_ref().and_then(|program| {
            let file = program.header().file(entry.number(dw::DW_AT_call_file)?)?;
            path_of(unit, program.header(), file)
        });
        let line = entry.number(dw::DW_AT_call_line).and_then(|line| line.try_into().ok());
        for &pc in covered {
            let site = self.site(pc);
            let function = site.code.function.replace(name.clone());
            if entry.tag() != dw::DW_TAG_inlined_subroutine {
                site.inlined_into.clear();
            } else if site.inlined_into.len() < MOST_INLINED_CALLS {
                site.inlined_into.push(Code { function, file: file.clone(), line, text: None });
            }
        }
    }

    /// A function's range may be too long, as when the linker has shortened hand-written code. So of
    /// two that claim an instruction, the one that starts later has it.
    fn covered_by(&mut self, entry: &Entry<'a>) -> Result<Vec<u64>, Stop> {
        let (mut ranges, mut covered) =
            (entry.unit.raw().die_ranges(&entry.raw)?, std::collections::BTreeSet::new());
        while let Some(range) = ranges.next()? {
            self.check_time()?;
            for (&pc, site) in self.sites.range_mut(addresses(range)) {
                if entry.tag() == dw::DW_TAG_subprogram {
                    site.function_start = site.function_start.max(range.begin);
                }
                if range.begin >= site.function_start {
                    covered.insert(pc);
                }
            }
        }
        Ok(covered.into_iter().collect())
    }

    fn location_at(
        &self,
        entry: &Entry<'a>,
        attribute: DwAt,
        pc: u64,
    ) -> Result<Option<Expression<Reader<'a>>>, Stop> {
        let mut list = match entry.raw.attr_value(attribute) {
            Some(AttributeValue::Exprloc(location)) => return Ok(Some(location)),
            Some(other) => entry.unit.raw().attr_locations(other)?,
            None => None,
        };
        while let Some(item) = list.as_mut().map(|list| list.next()).transpose()?.flatten() {
            self.check_time()?;
            if addresses(item.range).contains(&pc) {
                return Ok(Some(item.data));
            }
        }
        Ok(None)
    }

    fn note_static(&mut self, variable: &Entry<'a>) {
        if self.statics.len() < MOST_STATICS
            && let Some(Storage(pieces)) = Storage::of(variable)
            && let Some(name) = variable.name()
        {
            self.statics.extend(pieces.iter().map(|it| (it.address, (name.clone(), it.offset))));
        }
    }

    /// This knows variables that lie in registers, whole or in pieces, or on the stack.
    fn note_local(
        &mut self,
        variable: &Entry<'a>,
        scopes: &[Scope<'a>],
        pc: u64,
    ) -> Result<(), Stop> {
        let Some(location) = self.location_at(variable, dw::DW_AT_location, pc)? else {
            return Ok(());
        };
        self.check_time()?;
        let Some(name) = variable.name() else { return Ok(()) };
        let is_alone =
            |operations: &mut gimli::OperationIter<_>| matches!(operations.next(), Ok(None));
        let mut operations = location.operations(variable.unit.raw().encoding());
        let access = self.site(pc).access;
        let within = |at: i64, start: i64| {
            types::within(variable, &name, access?.bytes_from(at.checked_sub(start)?)?)
        };
        while let Ok(Some(operation)) = operations.next() {
            let accessed = match (operation, access) {
                (Operation::Register { register }, _) if register.0 < 32 => {
                    self.site(pc).registers.insert(register.0, name.clone());
                    let access = access.filter(|access| access.base == register.0);
                    access.and_then(|it| types::through(variable, &name, it.bytes_from(it.offset)?))
                }
                (Operation::FrameOffset { offset }, Some(access)) if is_alone(&mut operations) => {
                    self.in_frame(scopes, pc, access).and_then(|at| within(at, offset))
                }
                (Operation::RegisterOffset { register, offset, .. }, Some(access))
                    if register.0 == access.base && is_alone(&mut operations) =>
                {
                    within(access.offset, offset)
                }
                (Operation::Piece { .. }, _) => None,
                _ => break,
            };
            let site = self.site(pc);
            site.accessed = accessed.or(site.accessed.take());
            self.check_time()?;
        }
        Ok(())
    }

    /// An access's offset from its function's frame base. GCC's base is the caller's stack pointer,
    /// and clang's is a register.
    fn in_frame(&self, scopes: &[Scope<'a>], pc: u64, access: Access) -> Option<i64> {
        let function = &scopes.iter().rfind(|it| it.entry.tag() == dw::DW_TAG_subprogram)?.entry;
        let location = self.location_at(function, dw::DW_AT_frame_base, pc).ok()??;
        let mut operations = location.operations(function.unit.raw().encoding());
        let (register, offset) = match (operations.next().ok()??, operations.next().ok()?) {
            (Operation::Register { register }, None) => (register, 0),
            (Operation::RegisterOffset { register, offset, .. }, None) => (register, offset),
            (Operation::CallFrameCFA, None) => match *self.frames.rules_at(pc)?.cfa() {
                CfaRule::RegisterAndOffset { register, offset } => (register, offset),
                CfaRule::Expression(_) => return None,
            },
            _ => return None,
        };
        access.offset.checked_sub(offset).filter(|_| register.0 == access.base)
    }

    fn site(&mut self, pc: u64) -> &mut super::Site {
        self.sites.get_mut(&pc).expect("only wanted instructions are covered")
    }

    fn check_time(&self) -> Result<(), Stop> {
        if self.meter.renew() { Ok(()) } else { Err(Stop) }
    }
}

impl From<gimli::Error> for Stop {
    fn from(_: gimli::Error) -> Stop {
        Stop
    }
}

fn path_of<'a>(
    unit: gimli::UnitRef<'_, Reader<'a>>,
    header: &gimli::LineProgramHeader<Reader<'a>>,
    file: &gimli::FileEntry<Reader<'a>>,
) -> Option<String> {
    let text = |name| Some(printable(unit.attr_string(name).ok()?.slice()));
    let (folder, name) = (file.directory(header).and_then(text), text(file.path_name())?);
    let path = std::path::Path::new(&folder.unwrap_or_default()).join(name);
    Some(path.strip_prefix(".").unwrap_or(&path).display().to_string())
}

fn addresses(range: gimli::Range) -> Range<u64> {
    range.begin..range.end.max(range.begin)
}
