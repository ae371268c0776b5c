# S192. An archive of sources could keep an executor busy for hours

**How it showed.** By reading, in three ways. `tar` reads a sparse file in a time that grows with the square of its list of holes, which may have millions. A line of many megabytes of spaces was trimmed again
for each instruction on it. And gzip's empty blocks yield no byte that [S3](s3-sparse-source-file.md)'s limit could count: 5 MiB of them took 14 s on a busy machine, and an ELF file may have 256 MiB.

**The fix.** A sparse file with more holes than its header has room for is passed over. Each line is read once. Unpacking has the five seconds that the debug information has.

**The tests** (`app/symbols/src/sources.rs`). `a_sparse_file_with_a_long_list_of_holes_is_passed_over`, `a_line_is_read_once_however_many_places_it_has` and `nothing_is_unpacked_after_the_deadline`.

**The cost.** An executor that stands still for five seconds while it unpacks gives lines without their text.
