"""Runs a command, and prints only the most memory that it and its children held together, in MiB.

The kernel keeps a peak only for each process, so the sum is sampled. A child's pages of files are
left out of the sum: they are the program, which the parent's count, and the page cache.
"""

import glob
import resource
import subprocess
import sys
import time


def read(path):
    try:
        with open(path) as file:
            return file.read()
    except OSError:
        return ""


def kibibytes(pid, fields):
    lines = read(f"/proc/{pid}/status").splitlines()
    return sum(int(line.split()[1]) for line in lines if line.startswith(fields))


command = subprocess.Popen(sys.argv[1:], stdout=subprocess.DEVNULL)
peak = 0
while command.poll() is None:
    children = "".join(map(read, glob.glob(f"/proc/{command.pid}/task/*/children"))).split()
    held = sum(kibibytes(child, ("RssAnon", "RssShmem")) for child in children)
    peak = max(peak, held + kibibytes(command.pid, "VmRSS"))
    time.sleep(0.001)
print(max(peak, resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss) >> 10, end="")
sys.exit(command.returncode)
