"""Measures the speed targets, each as a ratio of two figures from this run, and checks every answer."""

import argparse
import os
import signal
import sys
import tempfile
import traceback
from pathlib import Path

import cluster
import machine
import rivals
import search
from harness import Bench

SECTIONS = {
    "rivals": rivals.measure,
    "machine": machine.measure_routing,
    "index": machine.measure_index,
    "guests": machine.measure_guests,
    "blowup": machine.measure_blowup,
    "growth": machine.measure_growth,
    "cluster": cluster.measure,
    "search": search.measure,
}


def parse_options():
    parser = argparse.ArgumentParser(prog="bench/targets", description=__doc__)
    add = parser.add_argument
    add("sections", nargs="*", metavar="SECTION", help=f"of {', '.join(SECTIONS)} (default: all)")
    add("--instructions", type=float, default=1e11, help="of the routing server (default: 1e11)")
    add("--guest-instructions", type=float, default=1.7e10, help="of other guests (default: 1.7e10)")
    add("--seed", type=int, default=1)
    add("--cores", type=int, default=len(os.sched_getaffinity(0)), help="(default: all)")
    add("--memory", metavar="SIZE", help="for one process (default: as in `contrail query`)")
    add("--patience", type=int, default=7200, metavar="SECONDS", help="for any one command")
    add("--folder", type=Path, help="keep recordings and the oracle's answers here, for next time")
    add("--contrail", type=Path, required=True, help="the program to measure (default: this tree's)")
    options = parser.parse_args()
    for name in set(options.sections) - set(SECTIONS):
        parser.error(f"there is no section {name}")
    return options


def main():
    options = parse_options()
    # This unwinds like Ctrl-C, so that the cluster stops and the recordings go.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    failed = []
    with tempfile.TemporaryDirectory(prefix="contrail-targets-") as scratch:
        bench = Bench(options, Path(scratch))
        for name in options.sections or SECTIONS:
            print(f"\n== {name}", flush=True)
            try:
                SECTIONS[name](bench)
            except Exception:
                traceback.print_exc()
                failed.append(name)
    print(f"\n{bench.checked} answers checked; missed: {'; '.join(bench.missed) or 'nothing'}")
    if failed:
        sys.exit(f"these sections failed, or gave a wrong answer: {', '.join(failed)}")


main()
