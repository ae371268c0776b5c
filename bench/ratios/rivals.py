"""On one core: the native build, QEMU, DataFlowSanitizer, the oracle, and Contrail itself."""

import os
import shutil
import subprocess
from functools import partial
from pathlib import Path

from harness import side_by_side
from questions import late_outputs

ROOT = Path(__file__).resolve().parents[2]
GUESTS = ROOT / "guests"
# The options of guests/kit/build, whose calls QEMU does not know.
FOR_LINUX = """riscv64-unknown-elf-gcc -march=rv32im -mabi=ilp32 -O2 -funsigned-char -Ikit
    --specs=picolibc.specs --picolibc-buildtype=release -ffunction-sections -fdata-sections
    -nostartfiles -T kit/guest.ld kit/start.S kit/heap.c ../bench/rivals/linux.c""".split()
# Like the `data` policy, this passes nothing from an address to what is loaded through it.
SANITIZED = """-fsanitize=dataflow -mllvm -dfsan-combine-pointer-labels-on-load=false
    -Wl,--wrap=contrail_recv.dfsan,--wrap=contrail_send.dfsan ../bench/rivals/dataflow.c""".split()


def build(bench, name, command, compiler="cc"):
    sources = [path.relative_to(GUESTS) for path in sorted(GUESTS.glob("routing/*.c"))]
    command = [*command, "-o", bench.scratch / name, *sources, "common/text.c"]
    subprocess.run(command, cwd=GUESTS, env={**os.environ, "CC": compiler}, check=True)
    return bench.scratch / name


def record(bench, recording, program):
    """Records the traffic again, with as many checkpoints."""
    copy, facts = bench.scratch / "again", recording.facts
    spacing = facts["instructions"] // facts["checkpoints"] + 1
    traffic = ["--traffic", recording.folder.with_suffix(".traffic"), "--checkpoint-every", spacing]
    run = bench.time([bench.options.contrail, "record", program, *traffic, "--out", copy, "--json"])
    run.sha256 = bench.json("info", copy)["output_sha256"]
    shutil.rmtree(copy)
    return run


def measure(bench):
    recording = bench.routing()
    serve = partial(bench.time, source=recording.folder.with_suffix(".traffic"))
    backward, backward_answer = recording.incident("slow-route")
    forward, forward_answer = recording.incident("leaked-card")
    native, qemu, sanitizer, recorder, replay, one_core, (oracle, _) = side_by_side(
        partial(serve, [build(bench, "native", ["kit/build", "--native"])]),
        partial(serve, ["qemu-riscv32", build(bench, "linux", FOR_LINUX)]),
        partial(serve, [build(bench, "sanitized", ["kit/build", "--native", *SANITIZED], "clang")]),
        partial(record, bench, recording, build(bench, "guest", ["kit/build"])),
        partial(bench.timed, "replay", recording, {}),
        partial(bench.timed, "engine", recording, backward, "--jobs", 1),
        partial(bench.oracle, recording, late_outputs(bench, recording)),
    )
    outputs = recording.facts["output_sha256"], "the recording's outputs"
    bench.check("native build", native, *outputs)
    bench.check("qemu-riscv32", qemu, *outputs)
    bench.check("DataFlowSanitizer", sanitizer, *outputs)
    bench.check("recording", recorder, *outputs)
    bench.show("plain replay", replay)
    bench.show("the oracle, backward from late outputs", oracle)
    bench.check("cold backward, one core", one_core, backward_answer, "the incident")
    run = bench.timed("engine", recording, backward)
    all_cores = bench.check("cold backward", run, backward_answer, "the incident")
    run = bench.timed("engine", recording, forward)
    bench.check("cold forward", run, forward_answer, "the incident")

    cores = bench.options.cores
    bench.target("plain replay / native", replay.seconds / native.seconds, at_most=2.5)
    bench.target("recording / plain replay", recorder.seconds / replay.seconds, at_most=1.3)
    speed_up = one_core.seconds / all_cores.seconds
    bench.target(f"one core / {cores} cores", speed_up, at_least=22 * cores / 32)
