"""No default or limit of the client may leave out a part of an answer unnoticed."""

import signal
import ssl
import struct
import subprocess
import textwrap
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path

import httpx
import pytest
from conftest import PROGRAM, ROOT, Run

import contrail

START = 1_772_431_200_123_456_789
"""2026-03-02 06:00:00.123456789"""
MESSAGES = [
    b"pier-9",
    b"key=kf_",
    b"live",
    b"_90210 kf_live_90210",
    b"tide" + b"." * 2000 + b"tide",
]
ECHO_IN_HEX = """#include <contrail.h>
int main(void) {
    static unsigned char in[4096], out[8192];
    for (struct contrail_message got; (got = contrail_recv(in, sizeof in)).length;) {
        for (unsigned at = 0; at < 2 * got.length; at++)
            out[at] = "0123456789abcdef"[at % 2 ? in[at / 2] & 15 : in[at / 2] >> 4];
        contrail_send(out, 2 * got.length, got.channel);
    }
}"""


@pytest.fixture(scope="module")
def echo(folder: Path, run: Run) -> Iterator[contrail.Recording]:
    """A guest that sends each of `MESSAGES` back in hex. They come a minute apart."""
    (folder / "echo.c").write_text(ECHO_IN_HEX)
    subprocess.run([ROOT / "guests/kit/build", "-o", "echo.elf", "echo.c"], cwd=folder, check=True)
    messages = (
        struct.pack("<QII", START + minute * 60 * 10**9, 7, len(text)) + text
        for minute, text in enumerate(MESSAGES)
    )
    (folder / "traffic").write_bytes(b"TRAFFIC1" + b"".join(messages))
    run("record", "echo.elf", "--traffic", "traffic", "--out", "echo")
    command = [PROGRAM, "ui", "echo", "--jobs", "2"]
    with subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE, text=True) as server:
        assert server.stdout
        try:
            yield contrail.connect(server.stdout.readline().strip()).recording("echo")
        finally:
            server.send_signal(signal.SIGINT)


def test_the_default_policy_follows_a_table_and_is_named(echo: contrail.Recording) -> None:
    answer, path = echo.influence(echo.event("input", 0)), echo.explain(0, 0)
    assert len(list(answer.rows())) == 12 and path
    for shown in (repr(answer), repr(path), str(answer.to_pandas().attrs)):
        assert "table" in shown and "not followed" in shown
    assert (answer.policy, path.policy, echo.query({}).policy) == ("table", "table", "data")


def test_every_occurrence_of_a_text_is_followed(echo: contrail.Recording) -> None:
    (excerpt,) = echo.search("tide")
    assert excerpt.text.endswith(".…") and echo.event("input", 4).text.endswith(".tide")
    table = echo.influence(excerpt, "tide").to_pandas(events=True)
    assert len(table) == 16 and set(table.source_bytes_cut) == {2008 - 1024}


def test_a_split_text_is_found_and_followed_from_any_part(echo: contrail.Recording) -> None:
    key = "kf_live_90210"
    touched = {one.number: len(list(echo.influence(one, key).rows())) for one in echo.search(key)}
    assert touched == {1: 26, 2: 26, 3: 52}


def test_a_split_text_is_followed_though_it_is_too_long_to_search_for(
    echo: contrail.Recording,
) -> None:
    text = "90210tide" + "." * 1500
    assert len(list(echo.influence(echo.event("input", 4), text).rows())) == 2 * len(text)


def test_an_upper_bound_of_time_covers_all_of_its_last_unit(echo: contrail.Recording) -> None:
    moments: list[datetime | str] = [datetime(2026, 3, 2, 6, 1, 0, 123456), "06:01"]
    for moment in moments:
        assert [one.number for one in echo.search(side="input", since=moment, until=moment)] == [1]


@pytest.mark.parametrize("token", ["", 'token = ""', 'token = "a\\nb"'])
def test_settings_with_no_usable_token_are_refused_at_once(tmp_path: Path, token: str) -> None:
    settings = f'nodes = ["https://localhost"]\nca_certificate = ""\n{token}'
    (tmp_path / "client.toml").write_text(settings, encoding="utf-8-sig")
    with pytest.raises(contrail.ContrailError, match="contrail login"):
        contrail.connect(tmp_path / "client.toml")


def test_an_authority_may_be_indented_and_a_path_in_its_place_is_named() -> None:
    some_authority = httpx.create_ssl_context().get_ca_certs(binary_form=True)[0]
    indented = textwrap.indent(ssl.DER_cert_to_PEM_cert(some_authority), "    ")
    spaced, commented = indented.replace("\n", "\n\n"), "# Für alle\n" + indented
    for text in [indented, spaced, commented, "\ufeff" + indented]:
        contrail.Client(["https://localhost"], "token", text)
    for text in ["/etc/contrail/ca.pem", ""]:
        with pytest.raises(ValueError, match="`ca_certificate` must hold"):
            contrail.Client(["https://localhost"], "token", text)


def test_a_rerun_shows_the_replies_that_differ(echo: contrail.Recording, folder: Path) -> None:
    assert echo.rerun(folder / "echo.elf").differences == []
    changed = echo.rerun(replace=[("tide", "time")], input=4)
    assert [(it.kind, it.input) for it in changed.differences] == [("reply", 4)]
    assert changed.differing["replies"] == 1 and changed.end == "exit"
    with pytest.warns(UserWarning, match="no input has 'absent'"):
        echo.rerun(replace=[("absent", "")])
    with pytest.warns(UserWarning, match="budget"):
        assert echo.rerun(instructions=10).end == "over_budget"
    with pytest.raises(contrail.ContrailError, match="is no guest"):
        echo.rerun(b"#!/bin/sh")
