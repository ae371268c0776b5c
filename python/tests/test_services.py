"""Questions about several recordings, on a real cluster."""

import struct
import subprocess
import time
from pathlib import Path

import pytest
from conftest import ROOT, Run

import contrail

CONTROL = 2**32 - 3
CUSTOMERS = 60
"""More than the server lists at once."""


def traffic(messages: list[tuple[int, str]]) -> bytes:
    heads = (struct.pack("<QII", 10**18, channel, len(text)) for channel, text in messages)
    return b"TRAFFIC1" + b"".join(head + text.encode() for head, (_, text) in zip(heads, messages))


@pytest.fixture(scope="module")
def client(cluster: Path, folder: Path, run: Run) -> contrail.Client:
    """`relay-back` passes a feed's prices to `relay-front`, and that passes each to a customer."""
    build = [f"{ROOT}/guests/kit/build", "-o", "relay.elf", f"{ROOT}/web/tests/relay.c"]
    subprocess.run(build, cwd=folder, check=True)
    back = [
        (CONTROL, "open 100 198.51.100.7 5000 10.0.0.2 7000 1\n"),
        (CONTROL, "open 101 10.0.0.1 5001 10.0.0.2 7000 1\n"),
        *[(100, "price 9999;")] * CUSTOMERS,
    ]
    front = [(CONTROL, "connected 100 10.0.0.2 7000 10.0.0.1 5001 1\n")]
    for index in range(CUSTOMERS):
        opening = f"open {101 + index} 192.0.2.{index % 2} {4000 + index} 10.0.0.1 80 1\n"
        front += [(CONTROL, opening), (100, "price 9999;")]
    for name, messages in {"relay-back": back, "relay-front": front}.items():
        (folder / "relay.bin").write_bytes(traffic(messages))
        destination = ["--upload", name, "--label", "kind=relay", "--cluster", str(cluster)]
        run("record", "relay.elf", "--traffic", "relay.bin", *destination)
    return contrail.connect(cluster)


def test_a_reply_is_followed_back_to_another_services_feed(client: contrail.Client) -> None:
    front = client.recording("relay-front")
    reply = next(front.search("9999", side="output"))
    with pytest.raises(contrail.ContrailError, match=r"198\.51\.100\.7.*the option `outside`"):
        front.follow(reply, "9999").events()
    with pytest.raises(contrail.ContrailError, match="is no peer"):
        front.follow(reply, "9999", outside="customers")
    flow = front.follow(reply, "9999", outside="198.51.100.7")
    [origin] = flow.events()
    assert (origin.recording_name, origin.peer) == ("relay-back", "198.51.100.7:5000")
    legs = {(leg.recording_name, leg.fate, leg.into_name, leg.bytes) for leg in flow.legs}
    assert legs == {
        ("relay-front", "crossed", "relay-back", 4),
        ("relay-back", "unrecorded", None, 4),
    }
    assert client.flow(flow.id).groups("peer") == {"198.51.100.7": 1}
    assert len(list(flow.events(crossings=True))) == 2
    with pytest.raises(contrail.ContrailError, match="goes across services"):
        list(client.answer(flow.id).rows())

    onward = client.recording("relay-back").follow(
        origin, labels={"kind": "relay"}, since=10**18, outside=["192.0.2.0/24", "10.0.0.0/8"]
    )
    assert onward.groups("peer") == {"192.0.2.0": 1}
    with pytest.raises(ValueError, match="not of relay-front"):
        front.follow(origin)


def test_a_search_covers_every_recording_that_fits_or_raises(client: contrail.Client) -> None:
    names = [event.recording_name for event in client.search("9999", names="relay-*")]
    assert (
        sorted(map(str, names)) == ["relay-back"] * 2 * CUSTOMERS + ["relay-front"] * 2 * CUSTOMERS
    )
    assert len(list(client.search(labels={"kind": "relay"}, peer="192.0.2.1"))) == CUSTOMERS // 2
    with pytest.raises(contrail.ContrailError, match="nothing was searched"):
        list(client.search("9999", names="relay-*", since="2026-03-02"))
    assert list(client.search("9999", names="relay-*", expect=["relay-back", "relay-front"]))
    with pytest.raises(contrail.ContrailError, match="those that match: relay-middle"):
        list(client.search("9999", names="relay-*", expect="relay-middle"))


def test_a_flow_into_what_is_not_saved_raises_unless_a_part_will_do(
    client: contrail.Client, cluster: Path, folder: Path, run: Run
) -> None:
    """`short-back` breaks off before it sends the price that `short-front` passes on."""
    back = traffic([(CONTROL, "open 101 10.0.1.1 5001 10.0.1.2 7000 1\n")]) + b"\0"
    front = [
        (CONTROL, "connected 100 10.0.1.2 7000 10.0.1.1 5001 1\n"),
        (CONTROL, "open 101 192.0.2.1 4000 10.0.1.1 80 1\n"),
        (100, "price 1700;"),
    ]
    record = [
        "record",
        "relay.elf",
        "--traffic",
        "relay.bin",
        "--cluster",
        str(cluster),
        "--upload",
    ]
    (folder / "relay.bin").write_bytes(traffic(front))
    run(*record, "short-front")
    (folder / "relay.bin").write_bytes(back)
    with pytest.raises(subprocess.CalledProcessError):
        run(*record, "short-back", "--continuous")

    recording = client.recording("short-front")
    flow = recording.follow(next(recording.search("1700", side="output")))
    assert not flow.complete
    assert [(leg.fate, leg.into_name) for leg in flow.legs] == [("unsaved", "short-back")]
    with pytest.raises(contrail.ContrailError, match="short-back, whose saved part ends too early"):
        flow.events()
    assert flow.groups("peer", partial=True) == {"10.0.1.2:7000": 1}
    for name in ["short-front", "short-back"]:
        run("recordings", "delete", name, "--cluster", str(cluster))


def test_a_secret_that_reaches_another_customer_is_a_leak(
    client: contrail.Client, cluster: Path, folder: Path, run: Run
) -> None:
    messages = [(CONTROL, "open 100 192.0.2.1 4000 10.0.0.1 80 1\n"), (100, "to=ann card=1111\n")]
    messages += [(CONTROL, "open 101 192.0.2.2 4000 10.0.0.1 80 1\n"), (101, "to=bob\n")]
    (folder / "leaky.bin").write_bytes(traffic([*messages, (100, "to=ann card=2222\n")]))
    destination = ["--upload", "leaky", "--cluster", str(cluster)]
    run("record", "relay.elf", "--traffic", "leaky.bin", *destination)
    leaky = client.recording("leaky")
    [leak] = leaky.leaks(r"card=(\d+)", field=r"to=(\w+)")
    assert (leak.kind, leak.owners, leak.recipients) == ("certain", ["ann"], ["bob"])
    assert (leak.input.text, leak.output.peer) == ("to=ann card=2222\n", "192.0.2.2:4000")
    assert len(list(leaky.leaks(r"card=(\d+)"))) == 2
    assert len(list(leaky.query({}, matching=r"card=(2+)").rows())) == 4
    question = ["--secret", r"card=(\d+)", "--field", r"to=(\w+)", "--cluster", str(cluster)]
    assert "A secret of ann reached bob" in run("leaks", "leaky", *question)

    watch = client.watch("leaky", r"card=(\d+)", field=r"to=(\w+)", from_start=True)
    deadline = time.monotonic() + 300
    while not (alerts := [alert for alert in watch.alerts() if alert.kind == "leak"]):
        assert time.monotonic() < deadline, "the watch finds nothing"
        time.sleep(0.1)
    assert [(one.input, one.output) for one in alerts] == [(leak.input.number, leak.output.number)]
    assert [one.id for one in client.watches()] == [watch.id]
    watch.delete()
    assert client.watches() == []
