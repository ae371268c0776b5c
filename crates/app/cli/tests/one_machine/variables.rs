//! `sources --variable` shows a value by its type.

use std::ops::ControlFlow;

use contrail_machine::{Channel, InstructionCount, Time};
use contrail_recording::{
    Message, Messages, Options, RetentionOrder, Saving, TrafficReader, TrafficWriter,
    create_folder, record_and_save,
};

use crate::questions::{KIT, RECORD, built};

#[test]
fn a_double_is_shown_as_a_number_and_an_untyped_variable_as_bytes() {
    let source = "volatile double rate; int main(void) { rate = 1.08; }";
    let folder = built(source, &[]);
    folder.ok(&format!("{RECORD} rec"));
    let told = folder.ok("contrail sources rec --variable rate");
    assert!(told.contains("\n    1.08, of type double\n"), "{told}");
    let variable = &folder.json("contrail sources rec --variable rate --json")["variable"];
    assert_eq!([&variable["value"], &variable["type_name"]], ["1.08", "double"]);

    folder.ok(&format!("riscv64-unknown-elf-strip --strip-debug shop.elf && {RECORD} untyped"));
    let told = folder.ok("contrail sources untyped --variable rate");
    assert!(told.contains(r#"    "H\xe1z\x14\xaeG\xf1?"  (its type is unknown"#), "{told}");
}

#[test]
fn a_variable_has_no_value_at_a_time_that_has_expired_or_is_not_saved() {
    let source = "#include <contrail.h>\nvolatile int count; \
                  int main(void) { for (char byte; contrail_recv(&byte, 1).length;) count++; }";
    let (folder, mut traffic) = (built(source, &[]), Vec::new());
    let mut writer = TrafficWriter::new(&mut traffic).unwrap();
    for second in 1..=500 {
        let time = Time(second * 1_000_000_000);
        writer.write(&Message { time, channel: Channel(100), bytes: vec![0] }).unwrap();
    }
    writer.finish().unwrap();
    // A message that breaks off leaves the run unfinished.
    traffic.push(0);
    let (saving, saved) = (Saving::continuous(Box::new(|_| {})), InstructionCount(u64::MAX));
    let (keep_from, key_period) = (InstructionCount(2000), Default::default());
    saving.retention.set(Some(RetentionOrder { keep_from, saved, key_period }));
    let (store, elf) = (create_folder(&folder.path("rec")), std::fs::read(folder.path("shop.elf")));
    let (mut traffic, options) =
        (TrafficReader::new(&traffic[..]).unwrap(), Options::checkpoint_every(500));
    let carry_on = &mut |_| ControlFlow::Continue(());
    _ = record_and_save(store.unwrap(), &elf.unwrap(), &mut traffic, &options, carry_on, saving);

    let ask = "contrail sources rec --variable count --json --at";
    assert_eq!(folder.json(&format!("{ask} 00:08:00"))["variable"]["value"], "480");
    folder.fails(&format!("{ask} 00:00:03"), 2, &["has expired before"]);
    folder.fails(&format!("{ask} 00:09:00"), 2, &["saved only up to 1970-01-01T00:08:20"]);
    folder.fails("contrail events rec --inputs 1", 2, &["input 1 has expired"]);
    let search = "contrail events rec --contains absent --json";
    let found: serde_json::Value =
        serde_json::from_str(&folder.fails(search, 1, &["lacks a part of the wanted"])).unwrap();
    assert!(found["kept_from"].is_object() && found["expired_before"].is_string(), "{found}");
}

#[test]
fn a_variable_has_no_value_at_a_time_whose_work_is_saved_only_in_part() {
    let source = "#include <contrail.h>\nvolatile int state; \
                  int main(void) { char byte; contrail_recv(&byte, 1); for (;;) state++; }";
    let folder = built(source, &[]);
    let (store, elf) = (create_folder(&folder.path("rec")), std::fs::read(folder.path("shop.elf")));
    let message = Message { time: Time(7), channel: Channel(100), bytes: vec![0] };
    let (mut traffic, options) = (Messages::new([message]), Options::checkpoint_every(10_000_000));
    let until_saved = &mut |_| match folder.path("rec/manifest").exists() {
        true => ControlFlow::Break(()),
        false => ControlFlow::Continue(()),
    };
    let saving = Saving::continuous(Box::new(|_| {}));
    _ = record_and_save(store.unwrap(), &elf.unwrap(), &mut traffic, &options, until_saved, saving);
    folder.fails("contrail sources rec --variable state --at 7", 2, &["while the guest computes"]);
}

#[test]
fn a_field_of_a_virtual_base_is_found_in_the_running_program() {
    let folder = built("int main(void) {}", &[]);
    folder.write(
        "shop.cc",
        "struct Named { int id = 1, name = 2; }; struct Shop : virtual Named { int stock = 3; }; \
         struct Brand : virtual Named { int rank = 4; }; struct Chain : Brand, virtual Shop {} chain; \
         void *volatile kept; int main() { kept = &chain; }",
    );
    folder.ok(&format!("'{KIT}/c++' -g -o shop.elf shop.cc && {RECORD} rec"));
    for (name, value) in [("name", "2"), ("stock", "3"), ("Shop::Named::id", "1")] {
        let answer = folder.json(&format!("contrail sources rec --variable chain.{name} --json"));
        assert_eq!(answer["variable"]["value"], value, "{name}");
    }
}
