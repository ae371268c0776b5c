//! TLS that the recorder ends or begins for its guest.

use crate::{
    harness::Folder,
    live::Recorder,
    programs::{ROOT, built_by, texts},
};

const SOURCES: &str = "crates/app/cli/tests/one_machine/linux";

fn serve() -> (Folder, Recorder) {
    let folder = built_by(&format!("$kit/cc -o guest.elf $root/{SOURCES}/relay.c"));
    for name in ["stranger", "certificate"] {
        let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        folder.write(&format!("{name}.pem"), made.cert.pem());
        folder.write("key.pem", made.signing_key.serialize_pem());
    }
    let options = ["--out", "rec", "--tls-certificate", "certificate.pem", "--tls-key", "key.pem"];
    let recorder = Recorder::listening_on("127.0.0.1:0,tls", &folder, &options);
    (folder, recorder)
}

#[test]
fn clients_of_a_tls_listener_get_every_byte_and_an_unannounced_end_is_a_reset() {
    let (folder, recorder) = serve();
    folder.ok(&format!("python3 {ROOT}/{SOURCES}/tls_client.py {}", recorder.address.port()));
    recorder.stop();
    assert_eq!(texts(&folder, "--inputs --channel 102"), "cut short");
    assert_eq!(texts(&folder, "--contains unencrypted"), "");
    let notices = texts(&folder, "--inputs --channel 4294967293 --matches '(eof|reset) 10'");
    for notice in ["eof 100", "eof 101", "reset 102", "reset 103"] {
        assert!(notices.contains(notice), "{notices}");
    }
    folder.ok("contrail replay rec");
}

#[test]
fn a_flow_crosses_tls_between_two_recorders_and_a_strangers_certificate_is_refused() {
    let (folder, recorder) = serve();
    let port = recorder.address.port();
    let dial = |trusted: &str, host: &str, out: &str| {
        folder.ok(&format!(
            "echo card 4111 | SSL_CERT_FILE={trusted}.pem contrail record guest.elf --stdio \
             --connect {host}:{port},tls --out {out} -- {port} 2>&1"
        ))
    };
    assert!(dial("certificate", "localhost", "client").starts_with("hello\ncard 4111\n"));
    for told in
        [dial("stranger", "localhost", "untrusted"), dial("certificate", "127.0.0.1", "misnamed")]
    {
        assert!(told.contains("failed\n") && told.contains("invalid peer certificate"), "{told}");
    }
    recorder.stop();
    assert_eq!(texts(&folder, "--inputs --contains 4111"), "card 4111\n");
    let flow = folder.ok("contrail sinks client --input 0- --text 4111 --across --among rec 2>&1");
    assert!(flow.contains("rec"), "{flow}");

    let record = "contrail record guest.elf --out no --listen 127.0.0.1:0";
    folder.fails(&format!("{record},tls"), 2, &["needs --tls-certificate"]);
    let files = "--tls-certificate stranger.pem --tls-key key.pem";
    folder.fails(&format!("{record},tls {files}"), 2, &["cannot use the certificate"]);
    let files = "--tls-certificate certificate.pem --tls-key key.pem";
    folder.fails(&format!("{record} {files}"), 2, &["needs a --listen ADDRESS,tls"]);
}
