"""`scripts/contain`, under which the tests run."""

import subprocess
import time
from pathlib import Path

import pytest

CONTAIN = Path(__file__).resolve().parents[1] / "scripts/contain"
# Like a cluster's supervisor, it leaves its session and has a daemon. That holds the output open.
LEAVE_A_DAEMON = "setsid -f sh -c 'sleep 600 & echo started; wait'"


def start(script, *options):
    words = [CONTAIN, *options, "sh", "-c", f"{LEAVE_A_DAEMON}; {script}"]
    return subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


@pytest.mark.parametrize("ending, status", [("exit 0", 0), ("exit 3", 3), ("kill -9 $$", 137)])
def test_the_status_is_the_commands_and_nothing_outlives_it(ending, status):
    process = start(f"read line; {ending}")
    assert process.stdout.readline() == "started\n"
    process.communicate(timeout=120)
    assert process.returncode == status


def test_a_command_that_ignores_its_stop_is_killed_with_its_daemon():
    process = start("trap '' TERM; echo started; sleep 600")
    assert [process.stdout.readline() for _ in range(2)] == ["started\n"] * 2
    process.terminate()
    process.communicate(timeout=120)
    assert process.returncode == 143


def test_a_hang_fails_even_if_the_command_then_exits_with_0():
    process = start("trap 'exit 0' TERM; sleep 600 & wait", "--deadline", str(int(time.time())))
    process.communicate(timeout=120)
    assert process.returncode == 124
