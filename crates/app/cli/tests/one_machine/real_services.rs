//! Real services, built from Debian's source with no change, and driven by their own clients.

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    thread,
    time::Instant,
};

use serde_json::Value;

use crate::{
    as_on_linux::reset,
    harness::Folder,
    live::{Recorder, only_event},
    programs::{built_by, sources_of},
};

fn start(folder: &Folder, options: &str) -> Recorder {
    Recorder::start_with(folder, &Vec::from_iter(format!("--out rec {options}").split(' ')))
}

fn finish(recorder: Recorder, folder: &Folder) {
    recorder.stop();
    assert_eq!(folder.json("contrail info rec --json")["exit_code"], 0);
    folder.ok("contrail replay rec");
}

/// The bytes that each of these inputs gave to an answer.
fn marked(inputs: &[Value]) -> Vec<String> {
    let of_input = |input: &Value| {
        let bytes = hex::decode(input["hex"].as_str().unwrap()).unwrap();
        let runs: Vec<[usize; 2]> = serde_json::from_value(input["marked"].clone()).unwrap();
        runs.iter().map(|&[first, last]| String::from_utf8_lossy(&bytes[first..=last])).collect()
    };
    inputs.iter().map(of_input).collect()
}

#[test]
fn redis_serves_its_benchmark_and_a_sum_is_traced_to_its_terms() {
    const REQUESTS: usize = 6000;
    let folder =
        built_by(r#"$kit/examples/redis/build "$($root/scripts/debian-source redis)" guest.elf"#);
    folder.write("redis.conf", "save \"\"\ndbfilename depot.rdb\n");
    let forgetful =
        "contrail record guest.elf --listen 127.0.0.1:0 --out failed -- redis.conf 2>&1";
    let told = folder.ok(forgetful);
    assert!(told.contains("ended by itself") && told.contains("No such file"), "{told}");

    // Redis cannot keep its promise to save, so it must not make it.
    let options = ["--out", "refused", "--file", "redis.conf", "--", "redis.conf"];
    let recorder = Recorder::start_with(&folder, &options);
    for _ in 0..8 {
        assert_eq!(recorder.connect().ask("save").trim_end(), "-ERR");
    }
    // The failures must leave its heap sound.
    assert_eq!(recorder.connect().ask("set stock 1").trim_end(), "+OK");
    recorder.stop();

    let began = Instant::now();
    let recorder = start(&folder, "--file redis.conf --scratch . -- redis.conf");
    let place = format!("-h 127.0.0.1 -p {}", recorder.address.port());
    let ask = |command| folder.ok(&format!("redis-cli {place} {command}"));
    assert_eq!(ask("set stock 40000"), "OK\n");
    folder.ok(&format!("redis-benchmark {place} -q -t set,get,zadd -r 1000 -n {}", REQUESTS / 3));
    assert_eq!(ask("incrby stock 711"), "40711\n");
    assert_eq!(ask("config get dbfilename"), "dbfilename\ndepot.rdb\n");
    assert_eq!(
        ask("eval 'return 6 * 7' 0") + &ask("save") + &ask("flushall async"),
        "42\nOK\nOK\n"
    );
    // Time passes while Redis computes, however often it has asked the time before.
    let mut client = recorder.connect();
    let pipeline = "ping\n".repeat(40) + "eval 'for slowly = 1, 1e7 do end return 7' 0\n";
    client.socket.write_all(pipeline.as_bytes()).unwrap();
    while client.line().unwrap() != ":7" {}
    assert!(ask("slowlog get 1").contains("slowly"));
    finish(recorder, &folder);
    let seconds = began.elapsed().as_secs() as usize;

    assert!(!folder.path("depot.rdb").exists());
    assert_eq!(marked(&sources_of(&folder, "--contains :40711", "40711")), ["40000", "711"]);
    let name = sources_of(&folder, "--channel 100-999 --contains depot.rdb", "depot");
    assert_eq!(
        (marked(&name), &name[0]["channel_info"]["line"]),
        (vec!["depot".into()], &2.into())
    );

    // Redis asks the time six times for each request, and its timers about 160 times a second.
    let readings = folder.json("contrail events rec --inputs --channel 4294967295 --all --json");
    let count = readings["events"].as_array().unwrap().len();
    assert!(count < 7 * REQUESTS + 200 * seconds, "{count} in {seconds} s");
}

#[test]
fn memcached_serves_from_four_threads_and_a_value_is_traced_between_them() {
    let folder = built_by(
        r#"$kit/examples/memcached/build "$($root/scripts/debian-source memcached)" \
           "$($root/scripts/debian-source libevent)" guest.elf"#,
    );
    let recorder = start(&folder, "-- -t 4");
    let servers = format!("--servers={}", recorder.address);
    // Each connection goes to the next thread.
    for key in ["a", "b", "c", "d", "e"] {
        folder.write(key, format!("lorry {key}"));
        folder.ok(&format!("memccp {servers} {key}"));
    }
    assert_eq!(folder.ok(&format!("memccat {servers} c")).trim_end(), "lorry c");
    assert!(folder.ok(&format!("memcstat {servers}")).contains("threads: 4"));
    finish(recorder, &folder);

    let sources = sources_of(&folder, "--contains 'lorry c'", "lorry");
    let stored = only_event(&folder, "rec --inputs --contains 'lorry c'");
    assert_eq!(
        (marked(&sources), &sources[0]["number"]),
        (vec!["lorry".into()], &stored["number"])
    );
}

#[test]
fn nginx_serves_files_and_proxies_and_a_header_is_traced_to_its_line() {
    let folder = built_by(
        r#"$kit/examples/nginx/build "$PROGRAM" "$($root/scripts/debian-source nginx)" guest.elf
           mkdir site; seq 400000 >site/long.txt"#,
    );
    let upstream = TcpListener::bind("127.0.0.1:0").unwrap();
    let (upstream_address, site) = (upstream.local_addr().unwrap(), folder.path("site"));
    let configuration = format!(
        "daemon off; master_process off; events {{}}
        http {{
            add_header Depot Rotterdam;
            server {{ listen 80; sendfile on; root {}; }}
            server {{ listen 81; location / {{ proxy_pass http://{upstream_address}; }} }}
        }}",
        site.display()
    );
    folder.write("nginx.conf", configuration);
    let path = folder.path("nginx.conf").display().to_string();
    let mut recorder = start(
        &folder,
        &format!(
            "--listen 127.0.0.1:0=81 --file {path} --file site --scratch /usr/local/nginx \
             --connect {upstream_address} -- -c {path}"
        ),
    );
    let (files, proxy) = (recorder.address, recorder.next_address());
    let pricer = thread::spawn(move || {
        let answer = |body: &str| {
            let mut socket = upstream.accept().unwrap().0;
            assert!(BufReader::new(&socket).lines().any(|line| line.unwrap().is_empty()));
            socket.write_all(format!("HTTP/1.0 200 OK\r\n\r\n{body}").as_bytes()).unwrap();
            socket
        };
        drop(answer("price 4711"));
        reset(answer("half a pri"));
    });
    let curl = "curl --silent --show-error --fail --noproxy '*'";
    folder.ok(&format!("{curl} http://{files}/long.txt | cmp - site/long.txt"));
    assert_eq!(folder.ok(&format!("{curl} http://{proxy}/quote")), "price 4711");
    assert!(!folder.run(&format!("{curl} http://{proxy}/quote")).status.success());
    pricer.join().unwrap();
    finish(recorder, &folder);

    let price = sources_of(&folder, "--contains 'price 4711'", "price 4711");
    assert_eq!(marked(&price), ["price 4711"]);
    assert_eq!(price[0]["channel_info"]["peer"], upstream_address.to_string());
    let reply = &only_event(&folder, "rec --outputs --contains Rotterdam")["number"];
    let told = folder.ok(&format!("contrail sources rec --output {reply} --text Rotterdam"));
    assert!(told.contains(&format!("  file {path}:3  ")) && told.contains("of 1 input"), "{told}");
}
