//! Answers as CSV, and in files. The Python client's tests read the Parquet, with other libraries.

use contrail_machine::{Channel, Time};
use contrail_recording::{Message, TrafficWriter};

use crate::harness::Folder;

/// Holds `rec`, in which a guest adds up all that it receives, and sends one byte of the sum.
fn with_sum_of(messages: impl IntoIterator<Item = Vec<u8>>) -> Folder {
    let folder = Folder::new();
    let source = "#include <contrail.h>
        int main(void) {
            static unsigned char bytes[4096], sum;
            for (unsigned length; (length = contrail_recv(bytes, sizeof bytes).length);)
                while (length--) sum += bytes[length];
            contrail_send(&sum, 1, 9);
        }";
    folder.write("sum.c", source);
    let mut traffic = TrafficWriter::new(Vec::new()).unwrap();
    for (time, bytes) in (1_500_000_000..).zip(messages) {
        traffic.write(&Message { time: Time(time), channel: Channel(7), bytes }).unwrap();
    }
    folder.write("traffic", traffic.finish().unwrap());
    folder.write("all.json", "{}");
    let build = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../guests/kit/build");
    folder.ok(&format!("{build} -o sum.elf sum.c"));
    folder.ok("contrail record sum.elf --traffic traffic --out rec");
    folder
}

#[test]
fn a_run_is_split_between_its_events_whose_text_is_quoted() {
    let folder = with_sum_of([b"a,\"b\"\n".to_vec(), b"\xff\x03".to_vec()]);
    folder.write(
        "q.json",
        r#"{"sources": [{"events": [0, 0], "bytes": [2, 9]}, {"events": [1, 1]}]}"#,
    );
    let table = |options| folder.ok(&format!("contrail query rec --spec q.json {options}"));
    assert_eq!(table("--format csv"), "sink,source_first,source_last\n0,2,7\n");
    let sink = r#"0,0,1970-01-01T00:00:01.500000001Z,9,"""?""""#;
    let texts = [r#""""a,\""b\""\n""""#, "\"\"\"\u{fffd}\\u0003\"\"\""];
    let expected = format!(
        "\u{feff}sink,source_first,source_last,sink_event,sink_offset,sink_time,sink_channel,sink_text,\
         source_event,source_offset,source_time,source_channel,source_text,\
         sink_bytes_cut,source_bytes_cut\n\
         0,2,5,{sink},0,2,1970-01-01T00:00:01.500000000Z,7,{},0,0\n\
         0,6,7,{sink},1,0,1970-01-01T00:00:01.500000001Z,7,{},0,0\n",
        texts[0], texts[1]
    );
    assert_eq!(table("--format csv --with-events"), expected);
}

#[test]
fn sqlite_imports_every_text_whole() {
    let texts = ["A\0order 4471", "=1+1", "0171", "Köln", "a,\"b\"\r\nc\r", "a;=1\\"];
    let folder = with_sum_of(texts.map(Vec::from));
    folder.ok("contrail query rec --spec all.json --format csv --with-events --out a.csv");
    let import = r#"sqlite3 -json :memory: '.import --csv a.csv a' \
        "select source_text ->> '$' as source_text from a where sink = '0'""#;
    let record = |text: &str| serde_json::json!({ "source_text": text.replace('\0', "␀") });
    assert_eq!(folder.json(import), serde_json::json!(texts.map(record)));
}

#[test]
fn a_spreadsheet_finds_no_formula_or_number_in_a_text_whichever_separator_it_expects() {
    let texts = ["=1+1", "4111222233334444", "0171", "Köln", "a;=1\t \"@2\r\n-3;4; +5"];
    let folder = with_sum_of(texts.map(Vec::from));
    let table = "contrail query rec --spec all.json --format csv --with-events";
    assert!(folder.ok(table).starts_with("\u{feff}sink,"));
    assert_eq!(folder.ok(&table.replace("csv", "spreadsheet")), folder.ok(table));
    assert_eq!(
        Vec::from_iter(folder.ok(&format!("{table} | cut -d, -f13 | tail -n +2")).lines()),
        ["=1+1", "4111222233334444", "0171", "Köln", r#"a\u003b=1\t \""@2\r\n-3;4\u003b +5"#]
            .map(|text| format!(r#""""{text}""""#))
    );
}

#[test]
fn a_table_says_how_much_of_a_text_it_cut() {
    let folder = with_sum_of([1024, 1500].map(|len| vec![b'x'; len]));
    let table = "contrail query rec --spec all.json --format csv --with-events";
    assert_eq!(folder.ok(&format!("{table} | cut -d, -f15")), "source_bytes_cut\n0\n476\n");
}

#[test]
fn more_events_than_are_held_at_once_are_each_listed_once() {
    let folder = with_sum_of((0..70_000).map(|_| b"xy".to_vec()));
    folder.write("apart.json", r#"{"sources": [{"bytes": [1, 1]}]}"#);
    for (query, offset) in [("all.json", 0), ("apart.json", 1)] {
        let command = format!("contrail query rec --spec {query} --format csv --with-events");
        let listed = folder.ok(&format!("{command} | cut -d, -f2,3,9 | tail -n +2"));
        let record = |event| format!("{},{},{event}\n", 2 * event + offset, 2 * event + 1);
        assert!(listed == (0..70_000).map(record).collect::<String>(), "{query}");
        assert_eq!(
            folder.ok(&format!("{{ {command} | head -c 7; }} 2>&1 || true")),
            "\u{feff}sink"
        );
    }
}

#[test]
fn a_file_is_replaced_only_by_a_complete_answer() {
    let folder = with_sum_of([b"x".to_vec()]);
    let query = "contrail query rec --spec all.json";
    assert_eq!(folder.ok(&format!("{query} --out answer; cat answer")), "0\t0\n");
    folder.fails(&format!("{query} --with-events"), 2, &["--format csv or parquet"]);
    folder.fails(&format!("{query} --out missing/answer"), 2, &["cannot write missing/answer"]);
    folder.fails(&format!("rm -r rec; {query} --format parquet --out answer"), 2, &["rec"]);
    assert_eq!(folder.ok("cat answer; ls -A | grep -c partial || true"), "0\t0\n0\n");
}

#[test]
fn a_sink_that_is_no_output_has_no_event() {
    let folder = with_sum_of([b"x".to_vec()]);
    folder.write("q.json", r#"{"state": {"memory": [[0, 2147483647]]}}"#);
    let table =
        folder.ok("contrail query rec --spec q.json --sequential --format csv --with-events");
    let (header, records) = table.split_once('\n').unwrap();
    assert!(header.starts_with("\u{feff}sink,source_first,source_last,source_event,"), "{header}");
    assert!(
        records.ends_with(",0,0,0,0,1970-01-01T00:00:01.500000000Z,7,\"\"\"x\"\"\",0\n"),
        "{records}"
    );
}
