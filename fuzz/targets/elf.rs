#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    (contrail_fuzzing::ELF.run)(bytes);
});
