"""Runs a command, and prints only the most memory that it and its children held together, in MiB.

The kernel keeps a peak only for each process, so the sum is sampled. A child's pages of files are
left out of the sum: they are the program, which the parent's count, and the page cache.

With TMPFS set to a folder, the sum takes in the files there, and those of its file system that the
command has open.
"""

import glob
import os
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


def kibibytes_of_files(pid, folder):
    files, device = {}, os.stat(folder).st_dev
    for path in glob.glob(f"/proc/{pid}/fd/*") + glob.glob(f"{folder}/*"):
        try:
            file = os.stat(path)
        except OSError:
            continue
        if file.st_dev == device:
            files[file.st_ino] = file.st_blocks // 2
    return sum(files.values())


tmpfs = os.environ.get("TMPFS")
# A mapped file on a tmpfs shows as shared memory, and must not count twice.
fields = "RssAnon" if tmpfs else ("RssAnon", "RssShmem")
command = subprocess.Popen(sys.argv[1:], stdout=subprocess.DEVNULL)
peak = 0
while command.poll() is None:
    children = "".join(map(read, glob.glob(f"/proc/{command.pid}/task/*/children"))).split()
    held = sum(kibibytes(child, fields) for child in children)
    held += kibibytes_of_files(command.pid, tmpfs) if tmpfs else 0
    peak = max(peak, held + kibibytes(command.pid, "VmRSS"))
    time.sleep(0.001)
print(max(peak, resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss) >> 10, end="")
sys.exit(command.returncode)
